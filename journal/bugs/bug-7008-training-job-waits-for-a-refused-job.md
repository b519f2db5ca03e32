# Bug 7008: a training's job waited for ever if the simulation's job was refused

**How it showed.** The simulation's program was misspelt, and its job failed at once. The training's job idled, and requeued itself to idle again.

**Who found it.** Independent review and testing.

**Cause.** A simulation's job entered itself in `starts.json` only after its checks.

**Fix.** It records any refusal there, unless another simulation is running or queued. The training's job says in its log that it is waiting for one.

**Cost.** None. A job that never gets as far as its options, or that ended before the training's was submitted, is still waited for, as the guide says.

**Test.** The case "refusal" in `tests/slurm/test_draws.py`.
