# Bug 706: many blocks through the plugin held a step for over a second

**How it showed.** With 2,000 blocks of each of 80 variables, the plugin took 1.2 s a step or more, and handed over nothing.

**Who found it.** Independent review and testing.

**Cause.** Only copying heeded the deadline. A late block still cost a system call and dozens of allocations, and each variable's blocks were searched, sorted and checked anew.

**Fix.** Blocks that lie alike share their description, and an array that lies as the one before it is not searched, sorted or checked again. A late block is not probed. A late box has no fields of its own:
an earlier one of its size stands in, and the C client does not compare its schema. With the turns of [bug 806](bug-806-plugin-takes-turns.md), the same writer takes about 400 ms in its first steps on a busy machine, and then about 200 ms, and hands over what fits.

**Cost.** The plugin reads a variable's name and selection from ADIOS2's internals, and checks that layout as it opens. A mistake in a late block, such as a changed dtype, is found only once a block with it is in time.

**Test.** `test_a_block_that_there_is_no_time_for_is_counted_and_costs_little` in `tests/plugin/test_short_of_time.py`. It counts allocations, under a clock of the writer's own. The same clock gives the
overlaps' use of unexcused time a test, `test_time_in_which_the_rank_was_frozen_costs_no_overlapping_block`.

**Narrowed.** A late block that lies as another variable's is no longer described or kept: see [crowded steps and slow notes](../crowded-steps.md).

**What is left is a stated limit.** `python -m benchmarks plugin` gave these ms of processor time for a step. Each is the range of four steps, in one run on overloaded cores.

| `Put`s in a step | ADIOS2's null engine | A plugin that does nothing | What ours adds to that | Samples used, of 15,600 |
|---|---|---|---|---|
| 390,000 | 210 to 252 | 207 to 249 | 206 to 344 | 470 |
| 780,000 | 486 to 498 | 498 to 527 | 142 to 368 | 106 |
| 1,560,000 | 954 to 1,059 | 838 to 988 | 299 to 393 | 43 |
| 3,120,000 | 1,532 to 1,916 | 1,583 to 1,828 | 556 to 636 | 0 |

Two more runs at 1,560,000 added 285 to 578. So a `SetSelection` and a `Put` cost 0.6 µs with no engine at all, and no plugin can hold a step of a million to 500 ms.
Ours adds up to 200 ms of copying, and 0.15 µs for each `Put`; a profile gave 0.14. That part is **not** ADIOS2's: every drop is reported, so each block is compared with the other variables' and counted.

| To go further | |
|---|---|
| Remember which runs of blocks are out of turn and alike | It could save at most a fifth of the step, in a program that keeps 0.3% of its samples. Not built. |
| Stop comparing once the time is up | A variable in other blocks would be miscounted in the ledger. |
| Refuse such a program | It would lose all its samples, and still spend ADIOS2's four fifths. |
