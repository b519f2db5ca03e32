# A way back: the history of checkpoints, and `retrain`

## The problem

Tried as a new user would, a wrong learning rate cost the whole run. Keepers deleted each checkpoint as the next came, so 30 s after a divergence no good
weights were left. Changing a setting took `headrace stop`, which ends the simulation too.

## The history

The commit pointer lists what is kept, so one swap changes the latest and the history together, and readers need no ledger. A list in the log state would
have kept the pointer small, but standbys, which must repair the files, read only the pointer. Hence the limit of 16.

| Question | Chosen | Rejected |
|---|---|---|
| Which goes first? | The one whose going leaves the smallest gap for its age. Over 5,000 commits, each that is kept is at most 4 times as old as the next. | Powers of two in the commit's number, which do not fit a bound in bytes |
| Which evaluation is a checkpoint's? | The first at or after it | The latest before it, which calls a checkpoint that has just diverged the best. One at the very version would need the trainers to know of a commit beforehand. |
| The bound | 10 GB or four checkpoints | My first default, a plain 10 GB, left a model of 1 B parameters with no history at all. |

## Who carries a retrain

| Option | |
|---|---|
| End the old trainers, then start the new with `replace_weights` | No new protocol. But a script that fails to start leaves no training, and the gap includes its start. |
| The leader records an order, and restores the earlier checkpoint | A second mechanism would be needed for files and other models. The order needs a lease, and a guess at which trainers are the new ones. |
| **The new trainers carry it, and one offers the chosen state as first weights** | Chosen. Every source takes the path of version 0. Nothing is durable until the one swap, so there is no step to recover from. It costs one more write of the checkpoint. |

Only the trainer that is asked to save reads the source. If each did as it started, 4,096 would call the keepers, and `latest` would be stale by the swap.
The same path resumes a run of 283ceb9, whose digests no trainer of today can reproduce.

The old trainers raise. A loop that merely ended would run the script's last lines, which may save the diverged model or stop the run.

## Samples

Moving undone samples to the unseen buffer looked obvious, and is wrong. They may fill the reservoir, so that buffer would shed most as a backlog, lower the
keep rate, and write a second fate for each. They stay in the reservoir's room, and take the place of replays.

A restore forgets whole blocks by their last use. That will not do here, as a block that straddles the checkpoint would be fresh twice in one history. So a
block notes each use, in 12 bytes, and a commit lists the versions that retrains have left out. A stager sorts its samples by those two alone, which is right
also if it slept through a retrain, or one brings an abandoned history back.

Shrunk records used to say "survived", for good. They now name the next version at which a history could fork.

Samples from an earlier job's files have no one owner: two stagers read each file, and two files may have one sample. I first let them go, which kept
"fresh at most once", but `--from scratch` in a later job then lost all of the earlier jobs for good. An owner chosen by hash would seldom be a holder. So
each holder serves them. The ledger gives each one fate, and the running totals say that they are least values.

## What it gains

`python -m benchmarks recover --seeds 2 3 4`, on 4 cores of a busy machine, with about 2,000 versions a run. Left alone, the diverged run ends at a loss of 20.

| | Seed 2 | 3 | 4 | Target |
|---|---|---|---|---|
| Held-out loss in the worst third, over a sound run's | 1.00 | 0.97 | 1.00 | 1.15 |
| The same in the last third | 1.16 | 1.20 | 1.08 | |
| Seconds with no version | 0.75 | 0.55 | 0.66 | 5 |
| Versions until the verdict | 16 | 14 | 14 | 50 |
| Versions undone | 321 | 324 | 164 | |
| Longest block, in ms | 27 | 19 | 26 | 500 |

The worst third is the first, which was trained on before the mistake, so that ratio flatters. The last third is probably worse because the schedule goes
back with the checkpoint, and has not finished decaying when the stream ends. `best` went back up to 215 versions before the mistake, further than it had to:
it goes by single evaluations, which are noisy.

## What the tests found

- Simulator seed 1600023: a snapshot that a stager was fetching for an old trainer went to a new one just after the swap, which was then dismissed as old.
- `tests/protocol/test_retrain.py` kills the leader, the stagers, the old trainers, the new, or all, at each of nine steps. It found nothing.
- The benchmark found two faults in [the verdict](diverging.md). Six retrains in two runs of the check from outside found none.
