# Bug 316: a dashboard that was started before a Slurm job called the run critical

**How it showed.** It said "Out of touch" for good, while the job trained.

**Who found it.** Independent review and testing.

**Cause.** Each job moves the keepers, and a watcher read `run.toml` once.

**Fix.** When no keeper answers, a watcher reads the file again, and takes it up if the keepers have moved or answer to it.

**Cost.** None.

**Test.** `test_a_watcher_follows_keepers_that_have_moved_and_a_launcher_keeps_to_its_settings` in `tests/cli/test_failures.py`.
