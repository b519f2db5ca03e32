# Bug 742: beside busy Python threads, small puts blocked a step

**How it showed.** Beside two busy threads, 1,000 ragged puts took seconds. After [the fixes of 705](bug-705-many-puts.md), a first step still took 510 to 590 ms now and then.

**Who found it.** Independent review and testing.

**Cause of what was left.** Copying stopped with about 50 ms of the deadline in hand. The late puts need only 15 ms of processor time, but the interpreter is taken from them every 5 ms,
and which thread gets it next is a matter of chance.

**Fix.** A step holds back sixteen times what a small put has lately taken, where it held three, and still at most half the deadline (`HELD_PUTS` in `producer/budget.py`).
With no busy thread that is about 2 ms. Beside two, first steps now take 320 to 410 ms (8 runs), where they took 300 to 480 (12 runs, none of which passed the bound).

**Cost.** Beside busy threads, or where small puts take milliseconds for another reason, a step stops copying up to 160 ms sooner.

**What is left.** Python gives no bound on a wait for the interpreter. With enough busy threads, or one that keeps it in a long call, even puts that did nothing would take over 500 ms.

**Test.** `test_puts_that_wait_for_the_interpreter_leave_time_for_the_late_ones_to_wait_too` in `tests/producer/test_late.py`.

**A limit.** It is now described with its remedy in [the reference](../../docs/reference/simulation.md#limits), and its script is gone.

**One more try, as N79.** Such a step loses the interpreter only about 13 times, but for up to 157 ms each, as the busy threads hand it to each other. With a switch interval of 0.2 ms, eight steps took 95 to 478 ms beside two threads, against 127 to 547,
but 391 to 1,374 beside six. That would change a setting of the simulation's and still give no bound, so it was left out.
