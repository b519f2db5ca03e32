# Bug 333: from another machine, a healthy run was read as crashed

**How it showed.** A reader on a shared file system dialled a keeper's 127.0.0.1 on its own machine, and was refused. It reported samples as `lost` and `rolled_back`.

**Who found it.** A tester from outside.

**Cause.** A refused connection was taken for proof that the keeper was dead.

**Fix.** A run has not crashed while any keeper's lock in sight is held.

**Cost.** Whoever takes a lock now tries for 0.4 s, since a reader holds it for a moment. A file system whose locks are not shared between machines still misleads the reader.

**Test.** `test_a_keeper_that_shows_life_is_not_taken_for_a_crash` in `tests/ledger/test_reading.py`.

**Since then,** such a reader [says "unknown"](../jobs-are-told.md) if a job had `--no-locks`.
