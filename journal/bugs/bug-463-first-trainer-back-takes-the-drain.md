# Bug 463: the first trainer to come back in a drain kept all its samples

**How it showed.** Three trainers were killed, and came back after the stream's end. One used all 2,563 samples that were left, over 1,700 versions, while the others replayed only the job before.
So that job had 0.77 of the replays, for a true share of 0.31, and the loss of one saved file took the whole of the later one.

**Who found it.** A tester who did not write the code.

**Cause.** Stagers with no trainer hand their samples to the first that has one. Stocks were evened only once half of the consumers had measured their intake, which one with no samples never can.

**Fix.** Only those that have samples are waited for.

**Test.** `tests/protocol/test_last_samples.py`.
