# Bug 734: a stop that the keepers had agreed to was forgotten

**How it showed.** A run was draining with no trainer. `headrace stop --no-wait` exited with 0, the leader was killed, and the run never closed.

**Who found it.** A tester from outside.

**Cause.** A stop's terms reach etcd with the next segment, and no segment was filed without an entry.

**Fix.** New terms are filed even with no entry. Until that segment is published the status has `stop_pending`, and `stop(wait=False)` does not return.

**Cost.** One segment, which may be empty, for each stop that changes the terms.

**Test.** `test_a_stop_that_was_agreed_to_outlives_the_leader` in `tests/protocol/test_idle_log.py`.
