# Bug 716: editing `run.toml` kept the launcher from ending

**How it showed.** With `tls = "all"` put in for the next launch, this one never ended its stream.

**Who found it.** Independent review and testing.

**Cause.** The launcher read the file again for each request.

**Fix.** It reads it once.

**Cost.** None.

**Test.** `test_a_watcher_follows_keepers_that_have_moved_and_a_launcher_keeps_to_its_settings` in `tests/cli/test_failures.py`.
