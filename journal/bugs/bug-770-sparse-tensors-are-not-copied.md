# Bug 770: sparse tensors broke the copy of the state, and some loads

**How it showed.** A frozen sparse parameter ended the first update with `nbytes is not defined`. A sparse buffer that `after_step` changed was refused as not reproducible.
A trainer whose CSR buffer had another number of entries than the run's, as an unseeded random graph has, could not load.

**Who found it.** A tester who did not write the code.

**Cause.** The copy took every parameter for dense, and left sparse buffers out. PyTorch's `copy_` refuses compressed tensors of unequal numbers of entries.

**Fix.** Sparse tensors are cloned for the copy. One function puts them back and loads them, and exchanges the storage where the numbers differ.

**Test.** `tests/trainer/test_foreign_parts.py`.
