# Replay in batches of one, two or three

**The problem.** A batch's fresh samples were `max(1, size - round(size * replay_share))`. Under overload and at a share of a half, a batch of 1 never replayed, and a batch of 3 replayed 67%.
On a ramp, the error on the first half was 0.79 with batches of 1, where it should be about 0.06. Large samples are just those that come in such batches.

**The choice.** The replays are rounded up or down at the right odds. Carrying the remainder from batch to batch would be exact, but two trainers on one node take turns, so one could get all the replays.

On that ramp, batches of 1, 2 and 3 now replay 50 to 52% at a share of a half, and batches of 2 replay 24% at a quarter.
With batches of 1 the early error is 0.09, against 0.71 with no replay. On crowded cores, with under half as many versions, it was 0.24.

**Samples of several shapes.** A batch has one shape for each kind, so its replays may not fit. What is missing is owed to the next batch.

| Rule for the debt | Result, with 20 shapes, batches of 3 and a share of 0.8 |
|---|---|
| What a whole batch was due, less what it got | With two shapes and batches of 32, no fresh sample was ever drawn again: a short batch of only replays ran up a new debt. |
| No new debt from a batch with nothing fresh | 0.64 replayed |
| The share of what the batch has, less what it got | 0.65. A batch of one replay is topped up with a fresh sample, for BatchNorm, and that was not counted. |
| **The same with that counted, and 64 more places tried for a sample that fits** | Within 0.025 of the share. The two changes were not measured apart. |

`tests/stager/test_replay_share.py` holds every size and share to this, also for batches that are cut by bytes.
