# Bug 3009: a simulation's job gave no warning after its training was cancelled

**How it showed.** The simulation ran for 15 s with no training, and its job said only that it had finished.

**Who found it.** Independent review and testing.

**Cause.** It warned only if it had no feeders, and those end only at a close.

**Fix.** It warns unless the run was open at the simulation's end, and the feeders then handed everything over in time.

**Cost.** None.

**Test.** The case "cancel the training" in `tests/slurm/test_draws.py`.
