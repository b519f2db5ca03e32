# Bug 581: under FSDP2, teammates that used different layers summed one's gradient with the other's

**How it showed.** A model had two heads of one size, and chose between them by the sample. With AdamW, a team of two was ended as "not reproducible", since each head's moments were in only one trainer. Nothing refused the gradient itself.

**Who found it.** A tester who did not write the code.

**Cause.** FSDP2 lays out whichever gradients a trainer has, one after another, and sums those vectors. It does so without Headrace too, but a team deals a rare kind of sample to only some of its trainers.

**Fix.** A `step` is refused unless all teammates have gradients for the same weights. `set_reduce_scatter_unused_params` was rejected: it gives zeros to a weight that nobody used, which then decays, and does not help layers that are sharded by themselves.

**Test.** `tests/team/test_habits.py`.
