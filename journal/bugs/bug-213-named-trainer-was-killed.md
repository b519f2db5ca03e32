# Bug 213: a trainer with a name of its own was killed as it saved its results

**How it showed.** With `Trainer(name=...)`, the code after the loop was killed 3 s after the close, and the launcher exited with 0.

**Who found it.** Independent review and testing.

**Cause.** The reaper looked in the attendance for the name that the launcher had given.

**Fix.** A trainer that chooses a name writes it in `logs/NAME.names`, and the reaper looks for that too. It also says so when it ends an idle process.

**Cost.** A trainer that never contributed, but shares its name with one that did, is ended only after 20 s of idling.

**Test.** `test_a_named_trainer_is_waited_for_and_an_open_watcher_waits_for_its_exit` in `tests/cli/test_failures.py`.
