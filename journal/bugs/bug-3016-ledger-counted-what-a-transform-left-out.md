# Bug 3016: the ledger counted samples that a transform left out

**How it showed.** A transform returned `x[mask]`. The ledger called 1,280 samples used, of which 601 were in a gradient. The documents admitted it, as N35.

**Who found it.** Independent review and testing.

**Cause.** A gradient is credited to its whole batch.

**Fix.** Such a transform is refused, before that batch's step. `loop/left_out.py` follows its calls of PyTorch, and refuses it if all that it returns comes from choices among the rows, and some sample is in none.
Going by the result's length would also have refused transforms that pack, mix or transpose the samples. Reporting single rows as dropped would be a new feature.

**What is left.** A choice that is made in NumPy, in a Python loop, among several kinds, or after a call that may move the first axis is not seen. Nor is one in the training loop itself. The first version also refused the documented masking of rows that have no target, so a transform that reads `@matched` is let through. A second tester then had four sound transforms refused, since ragged fields, writes in place and trips through NumPy were not followed. They now count as all the samples.

**Cost.** Each of a transform's calls of PyTorch passes through Python once more.

**Test.** `tests/trainer/test_left_out.py`.

**Now a stated contract:** see [the argument](../undetectable-scripts.md).
