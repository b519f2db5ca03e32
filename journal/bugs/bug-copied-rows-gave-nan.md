# A team's rows of no weight made a sound gradient NaN

**How it showed.** A team of two had a batch of three rows, and a masked mean as its loss. In three of six runs the first trainer's loss was finite, the second's NaN, and the gradient was refused.

**Who found it.** Independent review.

**Cause.** A trainer that is left without rows got copies of the first one's first two, and a weight of 0. The mask can be empty on those two alone, and 0 times NaN is NaN. They could also lack a kind.

**Fix.** It gets all of the first one's rows, so its loss is finite if that one's is.

**Options.** Zeroing its gradient comes too late: DDP and FSDP have summed it during the backward pass.

**Cost.** That trainer computes as many rows as the first, for which it had to wait anyway.

**Test.** `dealt` in `tests/team/test_rows.py`.
