# Bug 461: samples of a shape that was put no more were never replayed

**How it showed.** A kind changed its shape half way, as it does when the next job has another tile. In batches of 3 and of 32, none of the last 800 replays was from the first half, and nothing was reported as forgotten.
An evaluation has one shape too, and still claimed all steps.

**Who found it.** A tester who did not write the code.

**Cause.** A batch has one shape of each kind, and its fresh samples chose it. Other replays were drawn in place of those that did not fit.

**Fix.** Once a kind has had two shapes, a batch first draws one replay, at the odds of `replay_share`. If no fresh sample has its shape, the batch is of that shape alone, and later batches replay that much less.
An evaluation of such a run names only the steps of the eras that it drew from. Making each misfit wait for a batch of its shape would be exact, but leaves batches short, down to one sample.

| Shapes, one after another | Mean batch, of 128: before, after | Share replayed: before, after | Time for a draw, ms: before, after |
|---|---|---|---|
| 4 | 110, 126 | 0.50, 0.50 | 0.4, 0.3 |
| 40 | 39, 115 | 0.50, 0.54 | 0.6, 0.9 |
| 400 | 8, 72 | 0.48, 0.59 | 0.6, 7.4 |

**Test.** `tests/stager/test_replay_share.py` and `test_unlike_samples.py`.
