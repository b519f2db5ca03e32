# Bug 315: an open dashboard said for good that a failed run had succeeded

**How it showed.** The simulation closed its producer and exited with 3. A dashboard, its metrics and `status --watch` that were already open said that the run had succeeded.

**Who found it.** Independent review and testing.

**Cause.** The launcher wrote `exits.json` some seconds after the close, and a watcher judged at its first sight of the close, once.

**Fix.** The launcher keeps that record from its start, under a lock. Until it is final, `succeeded` is `None` and `--watch` goes on. A watcher judges again whenever the record changes.
A launcher that was killed between the close and the last exit is a failure. Both launchers take their exit status from the same function.

**Cost.** `succeeded` comes later than the close, by as long as the user's programs work on. `exits.json` gains fields; an older one is read. A machine that does not share the run's directory still goes by the ledger alone.

**Test.** `test_a_named_trainer_is_waited_for_and_an_open_watcher_waits_for_its_exit` in `tests/cli/test_failures.py`.

**Tried by a second tester.** Ctrl-C after the close killed a trainer that was saving its results, and every view then said that the run had succeeded. That is now a failure, as a killed launcher is.
`tests/cli/test_last_exits.py` shows it, and also the verdict after a keeper's exit with 3.
