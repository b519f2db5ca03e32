# A held-out score that came after the close was lost

**How it showed.** In the simulator's seed 3001820, a slow trainer was still evaluating when the run closed, and its score was in no record.

**Who found it.** The project's own developers.

**Cause.** A stager signed off as soon as it heard that the run was closing.

**Fix.** It first waits for an evaluation that it has handed out, for `lost_after_s` or three batches' time from then, whichever is longer. A frozen trainer must not hold the close, so a score that takes longer is still lost.

**Cost.** The close may come that much later. The last commit does not wait.

**Test.** `tests/protocol/test_last_score.py`.
