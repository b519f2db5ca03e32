# Large batches passed `staging.memory_mb`

**How it showed.** A batch could be as large as the buffers, and nothing counted it beyond the fifth that is held back.

**Who found it.** The project's own developers.

**Cause.** A served batch keeps its blocks in the stager while the buffer refills, and its trainer has copies of it, of the next and of the last.

**Fix.** The budget sets five times the largest batch aside for each trainer, and more for one that fetches further ahead. What passes a tenth of the samples' memory comes out of the buffers, down to a quarter of their size.
Under a `memory_mb` that the user has set, a batch that needs still more is cut, and the stager's log says so.

**Cost.** Large batches leave smaller buffers, for as long as the stager lives, and may be smaller than was asked for. The buffers give their pages back only after some seconds, and not at all beside a CUDA trainer, whose GPU may have pinned them.

**Test.** `test_large_batches_take_their_room_from_the_buffers_and_are_cut_to_fit` in `tests/system/test_memory_setting.py`, and `test_batches_that_have_room_fit_the_setting_too` in `tests/core/test_memory_budget.py`.
