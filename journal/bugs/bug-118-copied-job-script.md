# Bug 118: a copy's job script trained the original

**How it showed.** A finished run was copied, to try a bold learning rate on the copy. `sbatch COPY/job.sbatch` trained the original, and replaced its good checkpoint.

**Who found it.** Independent review and testing.

**Cause.** `headrace init` wrote the directory's absolute path into the script.

**Fix.** The script names no path. It passes `"$0"`, and `headrace slurm` trains the run in whose directory the script lies. Slurm runs a spooled copy, so it is asked which file was submitted.
A `job.sbatch` that names one run and lies in another, as a copy of an older script does, is refused.

**Cost.** One more `squeue` at a job's start. A script that is kept outside its run must have the run's path put in, and says so.

**Test.** `test_a_job_trains_the_run_that_its_script_lies_in` in `tests/cli/test_users_files.py`, and `test_a_copys_script_trains_the_copy_and_leaves_the_original_alone` in `tests/slurm/test_jobs.py`.
