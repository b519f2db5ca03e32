# Bug 718: one passing error ended a Slurm node's processes for good

**How it showed.** A log could not be opened for 3 s. The node's supervisor ended everything, said nothing, and the job held its nodes to the time limit.

**Who found it.** Independent review and testing.

**Cause.** Any `OSError` ended the supervisor, and the node never looked.

**Fix.** A start that fails is that process's own failure: it is logged, and tried again. A node whose supervisor has ended exits with the reason.

**Cost.** None.

**Test.** `test_a_process_that_cannot_be_started_for_a_while_ends_no_other` in `tests/cli/test_failures.py`.
