# Bug 542: an evaluation left its change in a buffer that is not persistent

**How it showed.** A running scale with `persistent=False` had the held-out batches in it, and so they reached the gradients.

**Who found it.** Independent review and testing.

**Cause.** Buffers were put back to the version's, and a version has only the persistent ones.

**Fix.** An evaluation puts the others back itself (`trainer/unsaved_buffers.py`). If a layer has exchanged one for another tensor, its attributes go back too, since a cache may have its length there.

**Cost.** Each evaluation copies those buffers to the host and back. A cache that only evaluation needs is built each time.

**Test.** `test_buffers_that_are_not_persistent_are_put_back_too` in `tests/trainer/test_evaluation.py`.
