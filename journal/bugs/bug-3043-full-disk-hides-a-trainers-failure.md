# Bug 3043: a full disk hid a trainer's failure from its job

**How it showed.** A trainer filled the run's disk with its results, and exited with 1. The Slurm job was `COMPLETED`.

**Who found it.** Independent testing.

**Cause.** A node reported it only by a note with text, as in bug 7031.

**Fix.** An empty note is left in its place, and counts as a failure. That was not enough: a disk that is out of inodes takes no empty file either.
So the node's process also exits with a status that names the role, and `srun` hands that to the batch script with no disk.
The empty note stays, since `srun` gives only the highest status of all nodes, and a node that was killed has a higher one.

**Cost.** None. A failure is still hidden if the disk takes no file and another node's task is killed too.

**Tests.** `test_a_trainers_failure_is_noted_on_a_full_disk` and `test_a_failure_reaches_the_job_from_a_disk_that_takes_no_file` in `tests/cli/test_notes_of_jobs.py`.
On a real Slurm, a trainer that used up a tmpfs's 3,000 inodes and exited with 1 now fails its job.

**Ended** by [jobs that are told](../jobs-are-told.md).
