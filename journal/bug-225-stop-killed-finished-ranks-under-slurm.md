# Bug 225: under Slurm, a stop killed ranks that were writing their output

**How it showed.** The ranks had closed their Producers, and `headrace stop` closed the run. The job killed them, and was COMPLETED. `headrace run` waits for such ranks.

**Who found it.** Independent review and testing.

**Cause.** The job ended every step of the simulation at the close.

**Fix.** It ends only those with a rank that is still open, or with none that was heard of since the step began. It waits for the others, and their exits count.

**Cost.** The batch script reads the ledger for each such step. It cannot see whether a rank is idle, so one that never exits holds the job until its limit; the job's output names the step, and `status` says that the launcher is waiting.

**Test.** `test_a_stop_waits_for_a_rank_that_writes_its_output_and_ends_one_that_still_puts` in `tests/slurm/test_endings.py`.
