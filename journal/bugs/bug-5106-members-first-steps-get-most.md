# Bug 5106: each member's first steps were trained on most

**Who found it.** Independent review and testing.

**How it showed.** Long after shedding had begun, steps 0 to 2 of each member were used 2.4 times as much as steps 5 to 9.

**Cause.** A new ring's keep rate is 1 until its feeder has taken it. And the demand dipped whenever members changed, so the rate jumped.

**Fix.** The feeder applies the run's rate to what a ring took before it was first steered, and seats keep the demand steady ([5104](bug-5104-short-members-are-never-shed.md)). All ten steps are now used 1,174 to 1,188 times. To apply the rate to every put would have made receipts and the ledger disagree at each fall of the rate. A first put that the ring or the deadline cut is left as it is, so that its receipt's reasons hold.

**Test.** `tests/producer/test_ring.py`, and `tests/simulator/test_traffic.py`.

**Cost.** The ledger may call `keep_rate` what such a put's receipt calls kept. The judges allow that for those puts alone.
