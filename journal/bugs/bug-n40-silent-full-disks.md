# Nothing said that full disks held up commits, or had cost checkpoints

**How it showed.** `waiting_for` was empty, and the history shrank with no line in any log.

**Who found it.** The project's own documents.

**Cause.** A keeper's refusal gave no reason, and the history had no way to the log.

**Fix.** [Heartbeats tell](bug-2013-full-disks.md) which disks are full, so `waiting_for` names them, and the verdict is "Not saving". The leader logs every checkpoint that a keeper gives up.
A small disk costs one at each commit, so that is logged only when fewer fit than before.

**Tests.** `test_status_says_which_disks_hold_up_commits` in `tests/protocol/test_room.py`, and `test_the_log_says_once_that_a_small_disk_costs_checkpoints` in `test_checkpoint_history.py`.
