# Making lost versions again

When every trainer died, the run went back to its last commit, though the stagers lived and had the updates. One step of samples that kill did that to all trainers within a second.

| `python -m benchmarks failures --only poison` | Versions undone | Deaths | Sound samples dropped |
|---|---|---|---|
| Before | 51 | 8 | 0 of 286 |
| With replays, and with [controls for the trials](bad-samples.md#trainers-that-die-anyway) | 0 | 9 | 0 of 286 |
| Target | 0 | 4 | |

These are one run each, on four cores of a very busy machine. That model's updates all fit in the log, so the whole gain is the replay's, and none is from the updates that are kept beside it.

## The replay

A trainer that has loaded an old version is a laggard, and laggards were already sent updates, checked against the record, waited for, and saved if they could get no further. So the leader only has to offer the checkpoint under its own number.
Whatever a version needs besides its update (buffers, the scheduler's progress, the hyperparameters' fingerprint) is what a laggard needs, and travels in the mean and the decision.

| Question | Chosen | Not chosen |
|---|---|---|
| When? | At the very moment when a restore would be proposed, so after the same waits, and after the checkpoint has been read | At once. It would spare the minute's wait for a silent node, but every story about those waits would have had to change. |
| Must all updates be there? | Only the first. The trainer gets as far as it can, and that is committed before the restore. | A test of the whole range is more code, and saves less. |
| What if the updates or the weights kill? | Eight tries for a version, and then a restore. None if a live trainer had to go back from the last step. | A commit after each replay would never undo anything, but would make such weights final. |
| A live trainer that has gone blank, as after an overflow | It may not go back (I12), so the run is restored as before. | |

One guard was missing for laggards too. A trainer with more updates to apply than fit in its backlog was given up after 3 s, however well it was getting on. It is now waited for while it owes an answer.

## Which updates are kept

The log has 256 updates, or 256 MB. That is 13 s at 20 versions a second, and two versions of a large model, against 30 s between commits.

| Option | |
|---|---|
| Commit sooner, when the log is half full | For a large model that is every version. It also overrules the user's interval. |
| A longer log on every stager | It is sorted at each version, and every stager pays for the same bytes. |
| Thin the log, so that stagers hold different parts of it | No more memory, but a trainer that pauses would find holes in its own stager's log. |
| **A store beside the log, with each update on two stagers** | Chosen. Its reach grows with the grid: 512 stagers that hold one update each cover 256 versions. |

Committed updates go one for one as new ones come, since freeing them at each commit would have the pages touched anew in every cycle. The sample buffers give up room only as the store grows.
The leader hears what is in the stores only while the run has no replica. What the store costs a large model's first rounds, in page faults, was not measured.

## Against a plain loop

Replays were run as real processes, and every version was worked out again in plain PyTorch from the recorded batches. The model had batch norm, a `RunningNorm`, a scheduler, an average and a step hook.
Every trainer was killed at once just after a commit, a resume at another rate and a retrain, and also as a retrain or a drain began. Each row is one run, on four cores of a very busy machine.

| Parameters, stagers | Wire | Also | Versions | Worst weight's error |
|---|---|---|---|---|
| 1,000 on 2 | float32 | A resume, a retrain, and a schedule that was edited | 724 | 6e-7 |
| 1,000 on 2 | float32 | Two retrains and a drain | 179 | 7e-8 |
| 10 M on 3 | float32 | Twelve pauses and two kills of stagers | 78 | 4e-6 |
| 10 M on 3 | bfloat16, under TLS | Two pauses and a kill | 52 | 4e-3 |
| 10 M on 3 | int8 | Stagers and keepers paused and killed | 51 | 2e-3 |

The plain loop does not round as the narrow wires do, so the last two rows would show only a gross error. No version had two sets of weights.

The int8 run found a bug (N225). Its second replay ended at version 7, though the stores had room for about 13. With a large model, stagers take turns to hold updates longer in their logs, so updates leave a log out of order.
The store took them as they came, so later ones filled it and left holes among the first. It now gives up its latest for an earlier one, and a like run got to version 14. The story of the bound had only one stager, which takes no turns.

## Left open

- A large model on few nodes does not fit: four nodes keep about six updates of 64 MB beside the newest three. The user can raise `update_log_mb`.
- **Deaths.** The shuffle brings a put to every node at once, so four nodes have had their four deaths before anything is known.
- **Bug 2017 stays.** Its update is in no memory that survives, so there is nothing to replay. Only more copies before each decision would end it, and every round would wait for those.

## Scores (N15)

A held-out score was in its stager alone until its event batch was durable. The trainer now keeps its last 256, and gives them to each stager that it attaches to. The stager sends the record's other fields with the samples, so a score survives even if its stager never read it.
Asking the leader which of the dead stager's batches were durable would have needed it to remember dead writers, and still counted a score twice if the second stager died too. Instead the ledger counts one score for each trainer and version.
At first the leader's live figures passed over copies, and the curve in `status` then differed from the ledger's. The leader now remembers the last version that each trainer scored, and takes only later copies. A copy that overtook its original would count twice there, though not in the ledger. Those ids add up to 12 bytes a trainer to each segment's swap, in a run that evaluates. A score still dies if its stager and its trainer both do.
