# Bug 123: the last trainer left while its checkpoint was damaged

**How it showed.** Training rested at a committed version, every copy of the file was damaged, and the trainer closed before a keeper next read it. `close` returned, and the only good state went with the process.

**Who found it.** Independent review and testing.

**Cause.** A trainer left as soon as it knew its version to be committed, however long ago. Keepers read the checkpoint every 5 s at most, and before the close, but not before a trainer goes.

**Fix.** `Leave` is answered by `Checked`. If the trainer's version is saved already, its stager names it among its `leavers`, and the leader reads the checkpoint afresh. If no keeper in reach has a good copy,
the trainer is told so, and is asked to save again at once. It raises if that fails. A commit that is still to come needs no such look, since it is checked as it is written.
Every trainer is treated so, as none can know that it is the last. The TLA+ models have no files that can be lost, and are unchanged.

**What is left.** If the stager is gone, or no leader answers for 8 s and the time to read the file, a trainer whose version is committed leaves with a warning. Nobody could take its state then.

**Cost.** Leaving at a saved version takes a heartbeat or two and one read of the checkpoint, and up to those 8 s while the keepers are down. `Status` and `Assignment` have a new field each, and the protocol is 4.

**Test.** `test_it_is_saved_again_before_the_last_trainer_leaves` in `tests/protocol/test_lost_checkpoint.py`.

**Tried by a second tester.** Trainers left in quick succession, alone and beside a partner, and while the stager or keepers were paused or killed. None raised or hung. The mutant of the new guard is killed.
