# Bug 7008: a training's job waited for ever if the simulation's job was refused

**How it showed.** The simulation's program was misspelt, and its job failed at once. The training's job idled, and requeued itself to idle again.

**Who found it.** Independent review and testing.

**Cause.** A simulation's job entered itself in `starts.json` only after its checks.

**Fix.** It records any refusal there, unless another simulation is running or queued. The training's job says in its log that it is waiting for one.

**The first fix** caught only Headrace's own errors, and needed a sound `run.toml`. A tester got past it with a misspelt option, a stray quote and a slip in that file.

**Cost.** None. A job that never gets as far as `headrace slurm`, or that ended before the training's was submitted, is still waited for, as the guide says.

**Test.** The case "refusal" in `tests/slurm/test_draws.py`.
