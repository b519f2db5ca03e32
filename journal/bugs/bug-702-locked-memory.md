# Bug 702: a Python put raised if memory was locked

**How it showed.** After `mlockall`, `put` raised `OSError` some seconds after the load had fallen.

**Who found it.** Independent review and testing.

**Cause.** The kernel will not take locked pages back, and the `madvise` that offers them was not guarded.

**Fix.** The refusal is ignored, as in C.

**Cost.** A locked ring stays as large as it has been.

**Test.** `test_a_put_goes_on_if_the_kernel_will_not_take_memory_back` in `tests/producer/test_footprint.py`.
