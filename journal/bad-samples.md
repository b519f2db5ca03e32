# Samples that spoil gradients, and samples that kill trainers

The figures are from `python -m benchmarks failures --only nan poison`: four trainers on four stagers under a threefold overload, one run each, on three cores of a very busy machine. "Before" is the commit that this work began with.

## One rank puts NaN

A refused gradient dropped its whole batch, and the shuffle puts every rank in most batches. In the benchmark a light rank blows up, while another has NaN for land all along, which the script masks.

| | Before | After |
|---|---|---|
| Sound samples lost, of those used or refused | 0.42 (5,426) | 0.0014 (22) |
| Gradients refused | 38% | 4.3% |
| Samples used | 7,452 | 15,697 |
| The rank is named | No | Yes |

What was weighed:

| Way | Why not, or why |
|---|---|
| Search every put at the feeder | It costs every sound run a pass over its bytes, and cannot tell land from a blow-up. |
| Drop only the tainted samples of a refused batch, and serve the rest again | No sound sample is lost, but just as many gradients are. Under overload that is the same loss by another name. It is the first half of what was built. |
| After a few refusals, drop a rank's tainted samples as they arrive | It wastes no gradient, but drops samples untried. A spell of refusals for another cause would then cost an ocean model its coast for good. |
| Suspect a field, and not a rank | It scales better with many bad ranks, but cannot tell one rank's land from another's blow-up in the same field. |
| **Serve a suspect's tainted samples in batches of their own** | Chosen. Every drop is of a sample whose own gradient was refused, so the judges needed no change. It costs the gradients that those samples fill: the 4.3% above. |

The guilty have no queue of their own. They are drawn, given back and drawn again until they outnumber the rest of a draw, so memory, thinning, handovers and the drain treat them like any others.
The first refusal changes no later batch, or each stray overflow in an ocean model would have cost a trial for every rank in the batch.

A score works the same way, with the parts of one evaluation as the trials. A part is blamed only if another is finite, or else overflowed weights would empty the held-out reservoir of its land. If every part is tainted and fails, there is no score, unless a panel fails too and so shows that the weights are at fault.

Left open, and not measured:
- Each bad rank costs each stager two refusals and a trial. With hundreds of bad ranks among thousands that is hundreds of gradients, and a sound sample that meets three of them is dropped.
- A replay from an earlier job, whose NaN that job's script masked and this one's does not, still gets its batches refused.
- A stager that has found no rank guilty, such as one with no trainer, saves that rank's held-out samples. The next job's scores leave them out.

## One step's samples kill their trainers

Every sample of the heaviest rank's step 25 gets its trainer killed. Before, the run never recovered: each sample needed three deaths of its own, and its trial had other killers beside it, so that sound samples were convicted too.

| Rule | Deaths | Versions undone | Sound samples dropped | Was it over within the 62 s? |
|---|---|---|---|---|
| Before | 25 | 64 | 6 of 13 | No |
| Drop a put once two of its samples were fatal | 16 | 126 | 0 of 286 | No: the last death was after 68 s |
| Count trials for the put, whichever sample they have | 17 | 54 | 1 of 5 | The last death was after 49 s, with the put not dropped |
| **The same, with pure trials, and with handovers that carry the count** | 8 | 51 | 0 of 286 | Yes, after 16 s |
| Target | 4 | 0 | | |

Wrong guesses, all found in the simulator (`tests/protocol/test_fatal_put.py`):
- That a dead trainer's samples come straight back. The next batch mostly has others of the put, so a lone trainer died 11 times before two samples had three deaths each. Counting for the put made that 5.
- That any applied gradient can end a put's rest. The batch before the trial ended it, the trial was replaced before it had failed, and three trainers died 117 times.
- That something else can always be served. After a restore the reservoir may be empty. A stager now serves nothing until the next put, unless the run is draining.

Three trials are needed, where two would have given a lone trainer the target of four deaths. With two, one sample that kills and one unrelated kill would cost a whole put.

**Both targets are missed, and no rule about samples can meet them here.** The shuffle brings the put to every node in one round: the first four deaths came within 1.0 s in every run. That is the whole allowance of deaths, and every replica.

What would, as it seemed then ([the first has been built since](replaying-updates.md)):
- **For the versions:** load the last checkpoint, and apply the stagers' log of updates to it. The log already holds 256 updates of a small model. It changes when the leader restores (`protocol/recovery/restores.py`), needs a bound in case an update is what kills, and changes every test that counts on a restore.
- **For the deaths:** tell all stagers of a suspect at the first death, and try it on one. That still leaves the first wave, and would hold back all recent puts whenever two trainers are killed together. It was not tried.

## Trainers that die anyway

A put's rest ended at the first applied gradient, and its trial was the next batch. So trainers that always died at their second batch, as when Adam's moments fill the memory, failed every trial, and sound puts were dropped (N150). Both judges passed that, as they asked only for five deaths. They now also ask that the harness poisoned the put.

| Rule | |
|---|---|
| A longer rest, of a fixed length | It only moves the batch at which trainers must die to fool it. |
| Count a death once a later trainer has outlived it | A trial on an old trainer would wait for hours. |
| A rest before the first trial too | Two deaths by chance would idle a run of one rank until its next step. |
| **The second trial goes to a trainer with 4 gradients since the last death, and the third to one with 8. A death outside a trial voids the count.** | Chosen. No fixed batch can fail both, and a sick trainer beside a sound one never gets them. |

If trainers die at random in a share p of their batches, a sound suspect is dropped with a chance of about p^3 (1 - p)^12, which is at most 0.0006. That is worked out, and not measured.
With 25 real trainers that die at their second batch, 0 of 2,048 samples were dropped as `fatal_put`, in one run.

The simulator's trainers did not show the old bug at any of eight sizes, since there a first trial fell on a first batch. The story that shows the judge's new clause therefore plants the trials on the fatal batch.

## Weights that kill

Puts had controls, and single samples had none. Once lost versions were made again, weights that kill got nine deaths in a row, and whatever was in those batches was dropped as `fatal` (N226).
In the simulator, two spells of five deaths for each trainer cost 1 to 12 sound samples in five of six stories. They now cost none.

| Rule | |
|---|---|
| Fewer replays before the restore | It was the first thought, and cures nothing. A stager that still has the snapshot passes it on with no replay, so trainers that come back quickly died 30 times with no restore. Such weights may also be committed. And each try less undoes versions after a step that kills. So eight stay. |
| The leader says that the weights were at fault | It knows that only at a restore, which may not come. |
| Serve the trial at once, and count it only if it had a control | A sample that does kill would then take four deaths, at which a launcher gives up in a drain. |
| **A trial waits for one gradient since the last death. If there is nothing else to serve, it is served and does not count.** | Chosen. A sample that kills still takes three deaths, and a lone rank's run does not idle. |
| **The fourth death with no gradient between wipes the counts** | Chosen too. Without it a spell leaves many samples with two deaths, and the first death of the next spell convicts one. Puts stay suspects, so a step that kills is still found. |

In a drain with nothing to replay and nothing harmless left, a trial counts without a control, or the last sample could kill for ever. Weights that kill just then can still cost sound samples.

Those 30 deaths also ended in a stall for good. Resting suspects had filled the buffer, so the keep rate fell to nothing, and with nothing to replay no rest could end. A stager that is over half full, and has nothing else, now serves a resting suspect, in no trial.
I first blamed the search for harmless samples, which ends after eight batches, and lifted that limit. The stall stayed, and no story needed it lifted, so it is back.
If that put does kill, and there is nothing to replay, trainers now go on dying where they stood idle. That is loud, and ends with the first other samples or the drain.

The controls cost a step that kills nothing: twelve stories on one to four stagers had 96 deaths with them, and 97 without. One run of the benchmark, on two crowded cores, had 10 deaths, no version undone and no sound sample dropped.

**`poison_deaths` cannot be 4 by such a rule.** The first four deaths come in one round, before anything is known. To stop there, a put must be dropped on the word of one wave, with no trial. But one wave is also what a preemption, a bad driver or such weights look like, and its batches share many puts.
The least for a verdict with controls is that wave and three trials, so 7, if one stager judged for all.
