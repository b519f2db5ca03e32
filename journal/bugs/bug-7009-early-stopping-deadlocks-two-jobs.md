# Bug 7009: trainers that stopped early deadlocked an ensemble's two jobs

**How it showed.** The trainer left its loop by `break`. The simulation's job waited for a trainer, the training's for the simulation, and both failed in the end.

**Who found it.** Independent review and testing.

**Cause.** Members started only beside a live trainer.

**Fix.** The training's job records that its trainers have all exited well, and members then run on, as they do in one job.

**The first fix** also took that for having had a trainer, so a tester's script that exited before it made one let the simulation's job succeed. They must have made an update.

**Cost.** Two more fields in `exits.json`.

**Test.** The case "early stopping" in `tests/slurm/test_draws.py`.
