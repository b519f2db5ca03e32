# The history kept a retrain to a larger model from committing

**How it showed.** Sixteen checkpoints of 45 MB left 196 MB. A retrain to 270 MB waited for ever, and no round was planned meanwhile.

**Who found it.** Independent review and testing.

**Cause.** The spare room was sized by the old model, and only a commit thinned the history.

**Fix.** That of [bug 2013](bug-2013-full-disks.md). Nothing is given up for a model that would not fit even then, so a retrain that must be called off costs no checkpoint on a disk that tells its room.

**Test.** `test_only_what_a_checkpoint_needs_is_given_up` in `tests/etcd/test_room.py`.
