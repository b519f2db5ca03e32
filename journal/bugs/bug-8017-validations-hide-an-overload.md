# Bug 8017: short validations hid an overload

**How it showed.** A loop trained for 3 s in every 10, under 2.5 times what it took. After 100 s the keep rate was 1, and 60 steps waited.

**Who found it.** Independent review and testing.

**Cause.** The intake counted any pause as three batches, however often it came. Pauses of over 10 s also made arrears, which are never thinned.

**Fix.** `Pauses`, in `stager/intake.py`, takes three like pauses for a habit, until the next is overdue. The intake is less by their share of the time, and they make no arrears. The leader counts such a pause as the step, so that what gathers in one is not thinned, and goes by the last intake while the trainers are away.

**What failed.** To judge by the stock's growth alone was rejected on paper: after one long compile, both the stock and its troughs have grown, under a light load too.

**Cost.** One more field in a status. The stock of such a run is up to 2.7 pauses long.

**Test.** `tests/stager/test_intake.py`, and `test_validations_hide_no_overload` in the simulator.

**A second fault,** which the simulator showed with four trainers and pauses of 15 s. A stager hands its samples on while its trainer counts as gone, so it measured no pause, and its stock became arrears. That time now counts, and the leader sums the intake and stock of those that are away too.
