# Bug 234: a disk that was full for seconds ended a Slurm job with no commit

**How it showed.** The run's file system was full for 18 s. A member that had exited with 0 was run again and given up. Then the batch script died of `OSError`, and all training since the last checkpoint was undone.

**Who found it.** An independent tester.

**Cause.** A task's epilog could not write its note. The notes for the next start were written with no handler, and the job committed only for its own errors.

**Fix.** An epilog that cannot write leaves an empty file. A start that finds no room waits, and says so in the job's log, while `status` names the full disks. Any other `OSError` commits first, and ends in a sentence.

**What is left.** With no inode left either, a finished simulation still counts as failed, and is run again.

**Test.** `tests/slurm/test_full_disk.py`.

**Tried by a second tester.** With the disk kept full for 20 s, which is no race, an ensemble and a single simulation both completed. But `status` blamed etcd's files,
which was [bug 239](bug-239-full-disk-passes-for-damage.md).
