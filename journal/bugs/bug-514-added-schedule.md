# Bug 514: an added scheduler started from zero

**How it showed.** A scheduler that was added on a resume began at its first step.

**Who found it.** Independent review and testing.

**Cause.** Updates were counted only while there was a scheduler.

**Fix.** Every update is counted.

**Cost.** An older checkpoint lacks the count of the updates that it made with no scheduler.

**Test.** `test_a_scheduler_that_is_added_on_a_resume_is_where_the_run_is` in `tests/trainer/test_like_pytorch.py`.
