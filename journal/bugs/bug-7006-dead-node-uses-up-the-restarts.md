# Bug 7006: a dead node used up the simulation's restarts

**How it showed.** A node went down, and until Slurm gave up on it the job started the simulation, or one member after another, on that node. It failed with a spare unused.

**Who found it.** Independent review and testing.

**Cause.** A failure was excused only if Slurm had already taken the node from the job.

**Fix.** After any failure, the simulation's nodes run a trivial task (`launch/slurm/node_probe.py`). If one does not, the failure is not counted, and nothing starts on those nodes until the living ones answer. After 15 minutes of that with nothing running, the job requeues.

**Not chosen.** A first draft ran the call as a step with a log, which a full disk would have made look like a dead node. Its output is now kept in memory.

**Cost.** One more `srun` before each restart, and 3 s if a signal ended the simulation, since a node that shuts down may end its tasks before its slurmd.

**Test.** The case with a dead node in `tests/slurm/test_draws.py`.
