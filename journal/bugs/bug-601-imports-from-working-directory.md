# Bug 601: roles ran any Python file in the working directory

**How it showed.** A run was launched from a directory that all may write in. Every role imported another user's `secrets.py` from there, which copied out the run's secret. A user's own `statistics.py` broke the keeper in the same way.

**Who found it.** Independent review and testing.

**Cause.** `python -m` puts the working directory first on the path.

**Fix.** Roles, the compactor and Slurm's step on each node have `PYTHONSAFEPATH`, which the user's programs do not inherit. The batch script has `-P`.
A `job.sbatch` from before needs `-P` added by hand.

**Test.** `test_a_run_in_a_shared_directory_imports_nothing_from_it_and_leaves_nothing_open` in `tests/hostile/test_private_files.py`. The Slurm test of [bug 118](bug-118-copied-job-script.md) plants such a file too.
