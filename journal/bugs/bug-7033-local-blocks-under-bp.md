# Bug 7033: with `MarshalMethod = BP`, a bridge died on any local array

**How it showed.** It ended at the first step with a `ValueError` that named no fix.

**Who found it.** Independent testing.

**Cause.** It read each block's start as integers, and under BP that of a local block is empty.

**Fix.** Such a block has no corner, which local arrays never needed.

**Test.** `test_local_blocks_arrive_with_the_older_marshalling`.
