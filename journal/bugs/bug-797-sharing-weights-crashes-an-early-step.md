# Bug 797: sharing the weights can crash an early step

**How it showed.** A replica with `step_ahead=True` died of SIGSEGV when `model.share_memory()` came just after a mean had arrived. We did not try it in a whole run.

**Who found it.** Independent review and testing.

**Cause.** PyTorch frees a storage's old memory when it moves it to shared memory, even if NumPy has a view of it. The early step's thread reads such views while the script runs.
It only reads them, and a result is used only if the hashes of what was read are right, so no wrong version can come of it.

**Fix.** The thread reads only *anchored* tensors (`trainer/optimizer/storages.py`). Such a tensor has a new storage, which borrows the same memory from the old one, so a move lets go of nothing but a reference.
A tensor that has another view cannot be anchored, since that view could free the memory under it. It is stepped in place until the view has gone.

**Other options.** Waiting for the thread before the script runs would undo the early step. Giving the weights memory of our own would cut off the views that a script already holds.
PyTorch's lock around the move is private.

**Cost.** A tensor that goes to shared memory during the loop keeps its old memory too.

**Test.** `test_weights_and_moments_may_go_to_shared_memory_while_they_are_stepped` in `tests/trainer/test_ahead.py`.
