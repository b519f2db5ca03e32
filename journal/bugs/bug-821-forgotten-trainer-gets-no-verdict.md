# Bug 821: a trainer that the log state had forgotten got no verdict

**How it showed.** A trainer's stager died with its gradient, and 8,192 other trainers had gradients applied before it came back. It got an error, and was not told what had become of that gradient.

**Who found it.** The project's own developers (K32).

**Cause.** The leader answered from the log state alone, which is bounded.

**Fix.** A gradient can be only in the version after its base, so the leader reads that version in the ledger, from the segments or the archive (`keeper/old_versions.py`).
The error is left only for a record that is lost on every keeper.

**Cost.** That trainer waits while the leader reads, one file at a time and in a thread, the segments since that version or one part's events.

**Test.** `test_a_trainer_that_the_log_state_has_forgotten_is_told_by_the_ledger` and the two after it in `tests/protocol/test_orphaned_gradient.py`.
