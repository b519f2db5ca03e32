# Bug 544: after a restart, Lightning's first epoch hook sees epoch 0

**How it showed.** A module froze a layer from epoch 2 on, in `on_train_epoch_start`. Resumed at version 171, it trained that layer for a whole epoch.

**Who found it.** An independent tester.

**Cause.** With `limit_train_batches`, Lightning fetches nothing ahead. The `Trainer` is made at the first batch, so the version is not known yet when that hook runs.

**Fix.** The strategy joins the run, and waits for its version, in its own `on_train_start`, which comes before the user's. Lightning begins its loaders again in any epoch but 0, so the strategy does that itself when the run's version takes the epoch back to 0.

**Cost.** Weights that are loaded in `on_train_start` are refused, and belong in `setup`. See [told, not guessed](../told-not-guessed.md).

**Test.** `test_lightnings_first_hooks_and_its_step_hooks_see_the_runs_version_after_a_restart` in `tests/system/test_script_changes_last.py`.
