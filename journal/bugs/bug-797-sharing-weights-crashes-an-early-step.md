# Bug 797: sharing the weights can crash an early step

**Open.**

**How it showed.** A replica with `step_ahead=True` died of SIGSEGV when `model.share_memory()` came just after a mean had arrived. We did not try it in a whole run.

**Who found it.** Independent review and testing.

**Cause.** PyTorch frees a storage's old memory when it moves it to shared memory, even if NumPy has a view of it. The early step's thread reads such views while the script runs.
It only reads them, and a result is used only if the hashes of what was read are right, so no wrong version can come of it.

**Options, none built.** Waiting for the thread before the script runs would undo the early step. Giving the weights memory of our own would cut off the views that a script already holds.
PyTorch's lock around the move is private.

**Test.** `tests/known/training/sharing_weights_crashes_an_early_step.py`.
