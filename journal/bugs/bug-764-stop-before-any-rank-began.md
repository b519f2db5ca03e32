# Bug 764: with no ranks declared, a stop did not end a simulation that was setting up

**How it showed.** In a directory that `headrace init` had made, the simulation went through all its steps into the closed run, and the launcher waited for it.

**Who found it.** An independent tester.

**Cause.** With `simulation.ranks` at 0, a rank that was never heard of is not unfinished, and so had done its part.

**Fix.** If no rank of this launch has opened a Producer by the close, the simulation is ended. Beside ranks that put, one that never has is still waited for, as it may be writing the simulation's own output.

**Cost.** One reading of the ledger's summary, if a rank still runs 3 s after the close.

**Test.** `test_so_it_does_one_that_has_not_begun_though_no_ranks_are_declared` in `tests/cli/test_last_exits.py`.

**Tried by a second tester.** The finder's script passes, and without the fix the test waits until it is timed out. The other tests of stops and last exits pass.
