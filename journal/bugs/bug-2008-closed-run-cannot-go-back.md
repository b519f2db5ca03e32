# A closed run with a damaged checkpoint could not go back

**How it showed.** The run was launched again, and its error advised `headrace retrain --from`. That needs an open run, and the launcher had ended it on that very error.

**Who found it.** Independent review and testing.

**Cause.** Four things ended it: the error once no rank ran, the dismissed trainers, which looked like a mistake in the script, the launcher's stop of a drain with no trainers, and the leader's own close of an empty stream.

**Fix.** If there is an earlier checkpoint, the error ends with a sentence that says that the launch stays open. The leader keeps it there for 30 s, and for as long as a retrain holds a checkpoint or is taking over.
All four go by that sentence, under both launchers. A stop still ends the wait.

Waiting for ever would hold a batch job's nodes for nobody. A retrain that waits on disk for the next launch would be more convenient, but is a new feature.

**Cost.** Such a launch fails 30 s later, and a simulation that is running is left to finish, as for any other error of the keepers.

**Tests.** `test_a_run_with_no_state_stays_open_a_while_for_a_retrain` in `tests/protocol/test_retrain.py`, and `test_a_run_that_awaits_a_retrain_is_neither_stopped_nor_given_up` in `tests/cli/test_lifecycle.py`.
