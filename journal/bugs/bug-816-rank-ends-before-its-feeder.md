# Bug 816: a rank that ends before its feeder listens loses all that it put (partly fixed)

**How it showed.** A short rank put 100 samples and closed, and its feeder started just afterwards. None arrived. A test that did so inside a `LocalRun` hung once, and was then made to wait.

**Who found it.** The project's own developers.

**Cause.** A ring has no name, and lives only while some process holds it. `LocalRun` waited for its feeders only if it was to start the ranks itself.

**Fix.** `LocalRun` always waits until its feeders listen, and that test closes at once again. So no launcher of ours begins a rank before its feeder.

**Why the rest stays.** With roles that are started by hand, a close offers its ring for what is left of its deadline, and must then return. At that moment, a feeder that will come in a minute
cannot be told from one that never will. To serve the first, something must hold the samples after the rank has exited, and in the second case that thing stays for good:

| Holder | What it would break |
|---|---|
| A file | No sample reaches a disk |
| Named shared memory | Nothing is left behind: gigabytes would stay until the node is restarted |
| A process that the rank starts | No process outlives its launcher. Slurm also ends it with the rank's step. |
| The rank itself, as it exits | The simulation never waits for over 500 ms |

A holder with a time limit would narrow the gap and not close it. None was built. The loss is reported: the rank has an open range, and the verdict says *a rank never read*.

**Cost.** Entering a `LocalRun` that has no simulation takes as long as its feeders need to start.

**Test.** `test_a_rank_that_closes_as_soon_as_a_run_has_begun_loses_nothing` in `tests/system/test_in_process.py`.

**A limit.** It is now described with its remedy in [the reference](../../docs/reference/simulation.md#limits), and its script is gone.
