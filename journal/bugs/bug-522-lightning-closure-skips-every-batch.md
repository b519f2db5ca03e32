# Bug 522: a module that ran Lightning's closure itself was never trained

**How it showed.** With `optimizer_closure(); optimizer.step()` every sample was dropped as `skipped`, and `fit` returned the untrained model. Stepping the optimizer inside Lightning's wrapper also passed over the shared step.

**Who found it.** A tester from outside.

**Cause.** The loss was taken from the closure that the step was given. A bare step gets one that returns `None`, which was taken for a `training_step` that had.

**Fix.** The strategy notes the loss as the backward pass begins. A step before `training_step` has run is refused. A batch that takes no step is skipped as it ends, and does not count in `global_step`; if the replica has changed meanwhile, that is refused.

**Cost.** A digest of the replica for each batch that is computed and takes no step. The strategy has a callback of its own during the fit.

**Test.** `test_a_module_that_runs_the_closure_itself_is_trained` and `test_a_step_that_cannot_be_shared_is_refused` in `tests/system/test_frameworks_as_alone.py`.
