# Bug 8106: objects took a feeder and a stager past memory_mb

**Who found it.** Independent review and testing.

**How it showed.** 192,000 waiting puts took a feeder to 498 MB under a limit of 256. Short ragged samples took a stager to 600 MB under 400.

**Cause.** Only the samples' bytes were counted, and a constant for each block.

**Fix.** A block costs its index too: 8 bytes a sample for each ragged field, and 144 a column, beyond a usual kilobyte. The stager now takes 320 MB. A waiting put costs 3 kB. Once those take a third of what the rings are not using, and the oldest has waited 2 s, the latest are dropped as `ring_full`. [One step's puts get two thirds.](bug-a-light-burst-of-small-puts-is-dropped.md) With all of that room the feeder still took 279 MB, beside 72 MB of rings. To stop reading the rings instead would have kept records from the ledger, and pairs from their targets. **Left:** a block's record of its uses is not charged, and borrowed cells draw on the same room as waiting puts.

**Test.** `tests/stager/test_batching.py` and `tests/fanout/test_claims.py`.

**Cost.** A buffer, and a save that is limited by `carry_over_mb`, hold fewer such samples.
