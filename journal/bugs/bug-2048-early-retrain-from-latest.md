# Bug 2048: an early `retrain --from latest` began from scratch

**How it showed.** It was given before any trainer had joined. The old script then trained 500 versions, all of which the takeover undid.

**Who found it.** Independent testing.

**Cause.** The command turned `latest` into `scratch` if there was no commit as it began.

**Fix.** It stays `latest`. Only if the run still has no checkpoint when the new trainer is asked for weights does that offer its own.

**Cost.** None.

**Test.** `test_latest_is_that_of_the_takeover_though_there_is_no_commit_yet` in `tests/cli/test_retrain_command.py`.
