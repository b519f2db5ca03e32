# Bug N87: a cut among stagers stopped all training for seconds

**How it showed.** With 16 simulated stagers cut into three sides, no version came for 2.9 s, which is 14 rounds. The longest that had been seen was 6.1 s.

**Who found it.** The project's own documents.

**Cause.** The leader knew only who lacked whose slices, at the earliest stage. So it found the sides by attempts that stalled, one after another, for up to five stalls.

**Fix.** A stager whose attempt stands still hails its row and column, and the leader keeps the best side at once. [Hails](../hails.md) has the figures and the options.

**Cost.** One more message, `Hail`, and one more field in a status.

**Test.** `tests/simulator/test_reach.py` and `tests/protocol/test_reach.py`.
