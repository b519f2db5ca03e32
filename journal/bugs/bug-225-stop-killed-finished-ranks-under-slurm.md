# Bug 225: under Slurm, a stop killed ranks that were writing their output

**How it showed.** The ranks had closed their Producers, and `headrace stop` closed the run. The job killed them, and was COMPLETED. `headrace run` waits for such ranks.

**Who found it.** Independent review and testing.

**Cause.** The job ended every step of the simulation at the close.

**Fix.** It ends only those with a rank that is still open, or with none that was heard of since the step began. It waits for the others, and their exits count.

**Cost.** The batch script reads the ledger for each such step. It cannot see whether a rank is idle, so one that never exits holds the job until its limit; the job's output names the step, and `status` says that the launcher is waiting.

**Test.** `test_a_stop_waits_for_a_rank_that_writes_its_output_and_ends_one_that_still_puts` in `tests/slurm/test_endings.py`.

**Tried by a second tester.** With `simulation.ranks` at 0, an ensemble's own driver that was between two members at the close looked finished. The job then waited while it simulated all the rest for nobody,
which is [bug 733](bug-733-stop-did-not-end-a-driver.md) again. The job now watches the ranks' notes as the reaper does, at the cost of a listing of `logs/` twice a second while it waits for such a step.
The test is `test_a_stop_ends_a_driver_that_goes_on_to_a_member_that_nobody_declared` in `tests/slurm/test_endings.py`.
