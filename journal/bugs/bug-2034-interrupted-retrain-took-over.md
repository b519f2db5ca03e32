# Bug 2034: an interrupted retrain took over, with roles started by hand

**How it showed.** `retrain --from scratch` was interrupted while its trainer was starting. That took over seconds later, and all training was undone.

**Who found it.** Independent testing.

**Cause.** Only a launcher's order could be withdrawn.

**Fix.** The command tells the leader its id, which stagers hear in their assignments, and they dismiss its trainers. Machines need share no file system for that. It then waits, as with a launcher, until no takeover can come, and reports one that came too soon to stop.
The leader only remembers it. So the command also leaves a file in the run's directory, which a trainer heeds.

**What is left.** A trainer that cannot see that file, and reaches its loop only after the command has ended and the leader has changed, still takes over.

**Cost.** The interrupted command takes 5 s to end. `Ask` and `RunWeights` have a field more each.

**Test.** `test_with_no_launcher_an_interruption...` in `tests/cli/test_retrain_command.py`, and that of [5017](bug-5017-retrain-reported-another-files-takeover.md).
