# Bug 733: a stop did not end an ensemble's own driver

**How it showed.** After `headrace stop`, `headrace run` waited while a loop over `Producer(member=...)` simulated all its remaining members for nobody.

**Who found it.** A tester from outside.

**Cause.** The reaper looked up only the rank's number in member 0, which had finished.

**Fix.** Where the launcher has not chosen the member, the process has finished only if its rank has in every member.

**Cost.** None. With `simulation.ranks` at 0, a driver that is between two members at the close cannot be told from one that has finished, and is waited for.

**Test.** `test_a_stop_ends_a_driver_that_has_finished_only_its_first_member` in `tests/cli/test_last_exits.py`.
