# Bug 3041: a team's validation counted each case twice

**How it showed.** With two teammates and a plain loader of 100 cases, a synced sum and a `SumMetric` gave 200.

**Who found it.** Independent testing.

**Cause.** Lightning's sampler is off, so each teammate runs all cases. TorchMetrics, and since bug 3037 `sync_dist=True`, then summed over the team.

**Fix.** Teammates compare digests of their batches and of the result. If both agree, the result counts once.

**Options and wrong guesses.** Turning the sampler on is what DDP does, but a score that is logged without `sync_dist` would then silently cover a part of the cases. Going by the batches alone breaks a module that divides each batch itself. Going by each of a metric's states alone would divide two trainers' sum by one's count. The first digest passed over all but tensors, so a divided validation of dataclasses counted half, as independent testing found.

The second took every object and NumPy array for different, so an undivided validation of those counted twice. The digest is now of the batch's pickle, which covers all that an object holds.

**Cost.** A digest of each of a validation's batches, with whatever they refer to.

**What is left.** A validation that draws other random numbers in each teammate is summed over them, as it really is two. So is one whose batches cannot be pickled, or pickle otherwise in each process, as a set of strings does. A module that divides each batch itself, and logs a sum that comes out equal, has it counted once along `"data"`, unless it has turned Lightning's sampler off, as it must under DDP. No rule could tell that: `len(cases[rank::2])` and an undivided `len(cases) / 2` give the same batches and the same values, and need different sums.

**Test.** The validation in `tests/team/fit.py`, and `tests/trainer/test_team_validation.py`.

**Closed.** The script declares `validation=`, and the digests are deleted: see [the frameworks' entry](../frameworks-told.md). The test is `tests/team/test_validation.py`.
