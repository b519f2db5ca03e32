# A slow evaluation was lost at the close

**How it showed.** In the simulator, a score that came 8 s after the run began to close was in no record.

**Who found it.** The project's own documents.

**Cause.** A stager waited `lost_after_s` from when it had handed the samples out. If an evaluation takes longer than that, the time is up before the close begins.

**Fix.** It waits from the close, for as long as a save may take: `carry_over_s`, or less near a stop's deadline. Launchers already allow for that time.
The test's case of a trainer that never answers now sets `carry_over_s` to 5, and keeps its limit.

**Cost.** A trainer that freezes in an evaluation holds the close for 30 s, where it was 5.

**What is left.** An evaluation that takes longer still is lost, and so is a score whose stager dies before its next event batch is filed. Nobody was told that either was saved.
To save the second, a trainer would have to keep its scores until they are durable, and the ledger tell a repeat from another trainer's. That was not tried.

**Test.** `test_the_close_waits_a_while_for_a_score` in `tests/protocol/test_last_score.py`.
