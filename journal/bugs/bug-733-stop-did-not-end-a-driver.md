# Bug 733: a stop did not end an ensemble's own driver

**How it showed.** After `headrace stop`, `headrace run` waited while a loop over `Producer(member=...)` simulated all its remaining members for nobody.

**Who found it.** A tester from outside.

**Cause.** The reaper looked up only the rank's number in member 0, which had finished.

**Fix.** Where the launcher has not chosen the member, the process has finished only if its rank has in every member.

**Cost.** None.

**Test.** `test_a_stop_ends_a_driver_that_has_finished_only_its_first_member` in `tests/cli/test_last_exits.py`.

**With `simulation.ranks` at 0.** A driver that is between two members at the close looks like one that has finished. But it shows itself as it opens the next member, which finds no feeder and leaves a note.
The reaper now looks at the notes every second, and counts a rank that has just started, and that the run never saw end, as unfinished. That costs a listing of `logs/` a second, in such ensembles only.
A driver that repeats members of an earlier launch is still waited for. The test is `test_a_stop_ends_a_driver_that_goes_on_to_a_member_that_nobody_declared`.
