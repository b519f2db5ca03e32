# Bug 2034: an interrupted retrain took over, with roles started by hand

**How it showed.** `retrain --from scratch` was interrupted while its trainer was starting. That took over seconds later, and all training was undone.

**Who found it.** Independent testing.

**Cause.** Only a launcher's order could be withdrawn.

**Fix.** The command tells the leader its id, which stagers hear in their assignments, and they dismiss its trainers. Machines need share no file system for that. It then waits, as with a launcher, until no takeover can come, and reports one that came too soon to stop.
The command also leaves a file in the run's directory, which a trainer heeds.

**A second fix.** At first the leader only remembered the id, so a trainer that could not see that file still took over after a change of leader. The last 16 ids are now in the log state.
`test_the_trainer_of_a_retrain_that_was_called_off_is_dismissed` in `tests/protocol/test_retrain.py` shows it.

**Cost.** The interrupted command takes 5 s to end. `Ask` and `RunWeights` have a field more each.

**Test.** `test_with_no_launcher_an_interruption...` in `tests/cli/test_retrain_command.py`, and that of [5017](bug-5017-retrain-reported-another-files-takeover.md).
