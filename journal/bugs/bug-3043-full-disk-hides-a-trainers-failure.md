# Bug 3043: a full disk hid a trainer's failure from its job

**How it showed.** A trainer filled the run's disk with its results, and exited with 1. The Slurm job was `COMPLETED`.

**Who found it.** Independent testing.

**Cause.** A node reported it only by a note with text, as in bug 7031.

**Fix.** An empty note is left in its place, and counts as a failure.

**Cost.** None.

**What is left.** A disk that is out of inodes takes no empty file either.

**Test.** `test_a_trainers_failure_is_noted_on_a_full_disk` in `tests/cli/test_notes_of_jobs.py`.
