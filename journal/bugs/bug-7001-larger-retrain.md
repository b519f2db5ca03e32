# The history kept a retrain to a larger model from committing

**How it showed.** Sixteen checkpoints of 45 MB left 196 MB. A retrain to 270 MB waited for ever, and no round was planned meanwhile.

**Who found it.** Independent review and testing.

**Cause.** The spare room was sized by the old model, and only a commit thinned the history.

**Fix.** That of [bug 2013](bug-2013-full-disks.md). Nothing is given up for a model that would not fit even then, so a retrain that must be called off costs no checkpoint on a disk that tells its room.

**On a shared disk** that first went wrong in two ways, which a second tester found. Each keeper made room for its own copy alone, so all 15 checkpoints went for a model of which two copies could never fit.
And where two would fit, three were written at once, and all failed. A keeper now reckons with all the copies that a commit needs on its file system, and while that is full the leader asks for no more than those.

**Test.** `test_only_what_a_checkpoint_needs_is_given_up`, and the next, in `tests/etcd/test_room.py`.
