# Bug 710: a fetch between the forward and the backward pass crashed the trainer

**How it showed.** With two trainers and a slow simulation, a loop that fetched its next batch before `backward` died there: "modified by an inplace operation".

**Who found it.** Independent review and testing.

**Cause.** While the loop waited for that batch, the other trainer made a version, and its update moved weights that the forward pass had saved. The gradient was rightly marked as overtaken, but autograd raised before the loop could be told.

**Fix.** While a gradient is suspended, updates and loads leave autograd's counts of changes as they were. The backward pass runs, and `step` returns `"missed"` without reading its result.
Putting the update off instead could wait for ever, since a trainer is handed a batch only at the newest version.

**Cost.** A fetch that has to wait in the middle of a gradient notes and restores one count for each tensor.

**Test.** `test_a_backward_pass_outlasts_a_version_that_comes_while_the_loop_fetches` in `tests/system/test_outstanding.py`.
