# Bug 120: init overwrote the user's job.sbatch

**How it showed.** `headrace init .` in a project with a `job.sbatch` of its own replaced it, and exited with 0.

**Who found it.** Independent review and testing.

**Cause.** `write_script` did not look. Nor did the export, which wrote its draft over any `OUTPUT.new`.

**Fix.** `init` takes the first free name of `job.sbatch`, `job-2.sbatch` and so on, and prints it. The export's draft has a fresh name.

**Test.** `test_init_writes_its_batch_script_beside_the_users_own` and `test_an_export_touches_no_file_but_its_output` in `tests/cli/test_users_files.py`.
