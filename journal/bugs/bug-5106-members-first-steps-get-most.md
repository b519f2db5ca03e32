# Bug 5106: each member's first steps were trained on most

**Who found it.** Independent review and testing.

**How it showed.** Long after shedding had begun, steps 0 to 2 of each member were used 2.4 times as much as steps 5 to 9.

**Cause.** A new ring's keep rate is 1 until its feeder has taken it. And the demand dipped whenever members changed, so the rate jumped.

**Fix.** In an ensemble the feeder shows its rate in the name of a socket, which a rank reads as it opens, with no wait (`ring/rate_gauge.py`, and in C). Berths keep the demand steady ([5104](bug-5104-short-members-are-never-shed.md)). All ten steps are now used 1,344 to 1,354 times.

**What failed.** At first the feeder thinned what a ring had taken before it was steered. The steps were as even, but the ledger then called `keep_rate` what a receipt called kept, and the two must agree.

**Left.** A rank that is no member does not look, so the first put after its restart may be kept whole, at a true chance of 1. So may a member's, if its feeder is down.

**Test.** `tests/producer/test_members.py`, for Python and C; and `tests/simulator/test_traffic.py`.

**Cost.** A member's rank reads `/proc/net/unix` as it opens, for at most 20 ms of processor time. An ensemble's feeder has one more socket.
