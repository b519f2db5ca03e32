# 7037: a feeder crashed as a shared ring went

**How it showed.** In seed 27217, an ensemble with attached runs, one feeder died nine times of "dictionary changed size during iteration".

**Who found it.** The check from outside.

**Cause.** `Outlets._share_out` walked the rings while a laggard gave way. If that was the last claim on the ring of a rank that had gone, the ring was deleted under the loop. cc3b1b97 has the same loop.

**Fix.** It walks a copy, and passes over a ring that has gone.

**Cost.** None.

**Test.** `test_a_ring_may_go_as_its_last_laggard_gives_way`.
