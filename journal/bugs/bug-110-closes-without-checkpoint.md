# Bug 110: a run closed with success though its only checkpoint was gone

**How it showed.** Training rested at a committed version, and the file was damaged. The keeper logged that, dismissed the trainer that held the state, and the launcher exited with 0.

**Who found it.** Independent review and testing.

**Cause.** The schedule took a version for saved if the pointer named it, and never asked for the same version twice.

**Fix.** While no keeper in reach has the latest checkpoint and a trainer has its state, the version is not saved, and is asked for again. If the same file comes, its commit stands. If another file comes with the same state, that is committed, and the audit allows it.
The leader also reads the checkpoint once more before it dismisses the trainers. If it is gone and no trainer has it, the keeper exits with 3 (bug 114), and the launcher fails.
The TLA+ models have no files that can be lost, so they are unchanged.

**Cost.** The close takes one more heartbeat and one more read of the checkpoint.

**Test.** `tests/protocol/test_lost_checkpoint.py`.
