# Bug 542: an evaluation left its change in a buffer that is not persistent

**How it showed.** A running scale with `persistent=False` had the held-out batches in it, and so they reached the gradients.

**Who found it.** Independent review and testing.

**Cause.** Buffers were put back to the version's, and a version has only the persistent ones.

**Fix.** An evaluation puts the others back itself (`trainer/state/unsaved_buffers.py`). If a layer has exchanged one for another tensor, its attributes go back too, since a cache may have its length there.

**Cost.** Each evaluation copies those buffers to the host and back. A cache that only evaluation needs is built each time.

**Test.** `test_buffers_that_are_not_persistent_are_put_back_too` in `tests/trainer/test_evaluation.py`.

**Tried by a second tester.** The fix emptied some caches and left them marked as full: one that is filled in place, one whose mark is a new attribute, and one whose mark is in a parent layer.
It also wrote to every such buffer, which crashed the trainer if one lay in a read-only mapping.
Now only a buffer that has changed goes back, and with it the attributes of its layer and of those that contain it. So an attribute that such an evaluation sets on the model goes back too.
Tests: `test_a_cache_that_an_evaluation_fills_is_not_left_empty_and_marked_as_full` and `test_a_constant_buffer_is_not_written_to` in `tests/trainer/test_evaluation.py`.

**Tried by a second tester, again.** In eight real launches, each evaluation grew a cache that training used too. It was right in every pass.
