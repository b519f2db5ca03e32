# Replays and breakpoints in the outside check

**Problem.** `headrace replay` had tests of its own, but had never met a fault, a resume, a retrain, a team, an ensemble or an attached run.

| Option | Verdict |
|---|---|
| Run the command untouched, and judge only the trainers' batches and the ledger | It shows no receipts and no incarnations, so D1, D2, F1, F10 and L6 could not be judged. Not built. |
| One replaying rank among the check's own | Its neighbours would overload the run, so `--lose-nothing` could not be judged. Not built. |
| **Every rank writes its known samples to files and runs the command, whose `Producer` is wrapped** | Chosen. Every judge applies, and the number of samples that each put is due comes from the check's own rules. |

The wrapper reaches into the command in two places. It records each put's receipt, and it ends the files at SIGTERM, since the story decides how long a run lasts.
Half the ranks have HDF5 files and half `.npz`: 120 steps, with rows, tiles, matched particles and, as the mix has them, ghosts, weights, particles in tiles and kinds that span ranks.
A file has the same bytes in every epoch, so a trainer cannot see a pair of two epochs by its bytes. The judge can, since a target must have been put in the sample's incarnation.

The choice is the seed's remainder by 11, which has no factor in common with the other choices. For seeds 1 to 2,999, every mix with no replay and no breakpoint is what it was.
`--debug` is the launcher's, and the check has none. So it sets what that sets for the keepers, lowers `wait_for_trainer_s` to 2, and has the only replica stand in a step for 30 s.

## What the seeds found

They ran at the commits from 405c08e7 to 3886190d, two or three at a time on three cores, with up to 70 s of faults. Ranks waited for a core in 0.52 to 0.93 of their calls' time.

| Seed | Replay | It met | Result |
|---|---|---|---|
| 583 | Loses nothing | Whole fields, rich puts, `forget` | Only Q1, which had found the check's own files. They now lie where the search does not go. |
| 209 | Loses nothing | Teams, a resume that a node slept through, a rolling restart | The same |
| 121 | Loses nothing | An ensemble, whole fields, followers, a notice | Passed |
| 363 | Loses nothing | Two resumes, `forget` and a retrain | Passed |
| 253, with one attached run and one keeper | Loses nothing | A paused run, a lost node | Passed |
| 660, with no framework | Loses nothing | No fault | Passed: 9,859 used, and 387 with no target |
| 318 | Paced | An ensemble, teams, a resume, a restore | Passed |
| 396, with two stagers | Loses nothing | A breakpoint, a resume, a dozen other faults | G10, and R4 for the same step: N320 |
| 373, with one attached run and one keeper | Paced | Whole fields, a detach | D5 and R8 in the attached run: bug 2055, after N321 |
| 22, with no followers | Loses nothing | A breakpoint, a resume, two restores | Passed |
| 417, with one attached run and one keeper | Paced | An ensemble, faults in both runs | Passed |
| 583 again, with particles matched by id | Loses nothing | A grey node, `forget` | R4 and R5, both faults of the new rules: see below. It passed at 070fe5a8. |

**Two wrong guesses about the check.** One was that a replay's failure names a reason of the final ledger. `status` showed `link_lost` for a killed stager's samples, and `lost` once it was written off, so either now stands for the other.
The other was that SIGTERM always ends the stream. The check had started the ranks at different steps, they rightly failed for `piece_missing`, and the run rightly waited for them. With faults, such a run is now always ended by `stop`.

No replay that waited had a sample shed, and no trainer got a wrong one.

**N320** has nothing to do with replays. A trainer that fetches ahead held a batch through its stager's restart, and the check then tried a `step` with no gradient on it.
`step` did not look at the gradient of a batch that must miss, since an update may have cleared a sound loop's. The judge was not eased.
Now the replica notes when it clears a gradient that is there, and the loop's next `step` or `skip` wipes that note, as does a batch that is taken when none is held. With neither a gradient nor the note, `step` raises.
A closed trainer is let off, since a team's close can cut a backward pass short. The test is local, so a team needs no exchange for it.
To excuse every step after any clearing would not have mended this, as each update clears. Seed 396 was not run again.

**N321.** A replay's ranks do not wait for each other, and in seed 373 one ran three times as fast as two others. Its feeder was written off again and again, and still held samples at the end.
In a run of four plain ranks with one so fast, its feeder's share of a core rose from 0.06 to 0.26 in 100 s, while the others' stayed under 0.09. A fifth of that time was in `Loans.lending`, which lists every step of every attempt that the others have yet to reach.
That fits seed 373, but was not measured there. It is still open: a shorter list would save at most that fifth, and the census reads the later steps too, for `uncopied` and `is_beginning`.

**Found by reading, while Z3 was written.** `--lose-nothing` compared the counts of losses with those at its start. If the count of `lost` was unknown then, as it is for good in a ledger of over 16 MB, no later loss failed the replay.
It now goes by `lost_processes` wherever a count is unknown, and says that samples *may* have been lost. A count of `link_lost` that was unknown at the start still hides later ones.
Samples that a restore undoes do not fail it either, since `status` cannot tell those from a retrain's. The guide now says so.

## Gaps in the judges

| Gap | Now |
|---|---|
| D4 took any death of the node's feeder for the cause of `no_feeder` | Not if one feeder, with no fault or close meanwhile, staged puts from before that start and from after it. That needs no limit in seconds, which a slow start on crowded cores would pass. Only written records test the refusal. |
| F8 had no plant | It has one |
| `thinned` passed from a buffer that was full in bytes | With `stock = "memory"` none passes, and a real run with 8,691 `buffer_full` had none. Otherwise it stays: a full buffer can be thinned truly, and the rules for a limit in steps have never been tried on such runs. |
| D13 can miss a brief overload | It stays. The judge sees a keep rate only in its readings of `status`, so it can refuse a true drop. Mending that would be a new excuse. |
| D5 excuses an attached run for up to 70 s after a fault | It stays. A shorter limit [refused true drops](outside-checks.md#causes-that-the-judge-now-asks-for). |
| Q2 ended the holders of rings before it looked | There are no holders any more. What is left of bug 8039 needs a file system that hangs. |
