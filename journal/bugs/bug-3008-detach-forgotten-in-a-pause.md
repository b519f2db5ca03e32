# Bug 3008: `detach` was forgotten in a pause

**How it showed.** `headrace detach` succeeded while the attached job waited in the queue. That job then attached itself again.

**Who found it.** Independent review and testing.

**Cause.** With no keeper alive, `detach` left no mark for launchers.

**Fix.** It always leaves the mark of a stop. A job that only trains now heeds that mark too: after a requeue with no close, no keeper had heard of the stop, and it trained on.

**Cost.** None.

**Test.** `test_a_run_that_is_detached_while_it_is_down_is_stopped_too` in `tests/cli/test_outcome.py`, and `test_a_stop_that_no_keeper_has_heard_ends_a_job_that_only_trains` in `tests/cli/test_lifecycle.py`.
