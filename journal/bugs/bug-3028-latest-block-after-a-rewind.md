# Bug 3028: after a rewind, the latest step's block stood still

**How it showed.** `headrace_block_last_seconds` stayed at 0.5 ms while puts took 10 to 22, until the simulation passed its earlier step.

**Who found it.** Independent review and testing.

**Cause.** The views took the highest step's bin for the latest step. In a long run that bin also covered many steps.

**Fix.** `Blocks.latest` is the worst block of the step that feeders reported last, and both views use it.

**What else was considered.** Going by each put, and not by each report, loses the worst rank: two feeders that each report steps 5 to 7 would make it start afresh.

**Cost.** One more field in the metrics history. Older records fall back on their highest step.

**Test.** `test_the_latest_block_is_of_the_step_that_was_put_last`.
