# Bug 706: many blocks through the plugin held a step for over a second

**How it showed.** With 2,000 blocks of each of 80 variables, the plugin took 1.2 s a step or more, and handed over nothing.

**Who found it.** Independent review and testing.

**Cause.** Only copying heeded the deadline. A late block still cost a system call and dozens of allocations, and each variable's blocks were searched, sorted and checked anew.

**Fix.** Blocks that lie alike share their description, and an array that lies as the one before it is not searched, sorted or checked again. A late block is not probed. A late box has no fields of its own:
an earlier one of its size stands in, and the C client does not compare its schema. With the turns of [bug 806](bug-806-plugin-takes-turns.md), the same writer takes about 400 ms in its first steps on a busy machine, and then about 200 ms, and hands over what fits.

**Cost.** The plugin reads a variable's name and selection from ADIOS2's internals, and checks that layout as it opens. A mistake in a late block, such as a changed dtype, is found only once a block with it is in time.

**Test.** `test_a_block_that_there_is_no_time_for_is_counted_and_costs_little` in `tests/plugin/test_short_of_time.py`. It counts allocations, under a clock of the writer's own. The same clock gives the
overlaps' use of unexcused time a test, `test_time_in_which_the_rank_was_frozen_costs_no_overlapping_block`.

**What is left.** Each drop is reported, so each `Put` is still counted, at about a microsecond. Some hundreds of thousands in a step can pass 500 ms.
A cheaper count would only raise that number. The one bound is to refuse such a program, which would lose all of its samples to spare it some time, so that was not done.

**Narrowed, and still open.** A late block that lies as another variable's is no longer described or kept: see [crowded steps and slow notes](../crowded-steps.md).
