# Bug 6006: another user could hold up Accelerate's `save_state`

**How it showed.** Another account held the lock file in the folder of the save, and every `save_state` waited for it.

**Who found it.** Independent review and testing.

**Cause.** Trainers took turns by a lock in that folder, which is the script's and may be open to others.

**Fix.** The locks are in `turns/` in the run's directory, which only its owner can open. They moved there for [8004](bug-8004-accelerate-main-only-calls.md), which needed turns at files that have no folder of their own.

**Cost.** Trainers that do not share the run's directory take no turns.

**Test.** `tests/trainer/test_turns.py`.
