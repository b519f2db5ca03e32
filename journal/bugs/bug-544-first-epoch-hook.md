# Bug 544: after a restart, Lightning's first epoch hook sees epoch 0 (open)

**How it showed.** A module froze a layer from epoch 2 on, in `on_train_epoch_start`. Resumed at version 171, it trained that layer for a whole epoch.

**Who found it.** An independent tester.

**Cause.** With `limit_train_batches`, Lightning fetches nothing ahead. The `Trainer` is made at the first batch, so the version is not known yet when that hook runs.

**Fix.** None was tried. The strategy could join the run before `on_train_start`. It would then miss what hooks load or set up to the first batch, and Lightning begins its loaders again in any epoch but 0, so it needs care.

**Cost.** None.

**Test.** `tests/known/training/lightning_first_epoch_hook_sees_epoch_0_after_a_restart.py`, which is expected to fail.
