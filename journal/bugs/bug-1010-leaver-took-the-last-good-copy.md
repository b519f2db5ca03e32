# Bug 1010: a trainer with no stager left a damaged checkpoint behind

**How it showed.** The stager died, the only checkpoint rotted, and the trainer was closed. It warned and exited with 0. [Bug 123](bug-123-trainer-left-a-damaged-checkpoint.md) had left this open, as N8.

**Who found it.** Independent review and testing.

**Cause.** With no answer from the keepers, a trainer went by the commit that it had once heard of.

**Fix.** It then reads the checkpoint itself, from a disk in sight or from any keeper. While it finds no good copy it stays, so that a stager that comes back can have it save again. When its wait ends, `close` raises.

**Cost.** One read of the checkpoint, in that trainer's memory. A trainer that reaches neither a keeper nor a keeper's disk now waits, for a minute with no stager or else `leave_timeout_s`, and fails, though the checkpoint may be sound.

**Test.** `test_with_no_stager_a_trainer_does_not_leave_a_damaged_checkpoint_behind` in `tests/system/test_leaving.py`.
