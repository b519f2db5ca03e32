# Bug 5023: a retrain that changed one layer's dtype rounded another's moments

**How it showed.** Of two layers of one shape, the second was frozen in bfloat16. The first one's moments became bfloat16 for good, so RMSprop's mean square no longer decayed. Adam was refused.

**Who found it.** Independent testing.

**Cause.** The fix that let a retrain change dtypes found a moment's new dtype by its shape and old dtype. The last weight of that shape won. cc3b1b97 did not have this bug.

**Fix.** A moment follows its own weight, by its place in the optimizer's groups. That also covers scalar weights and Adafactor's factors. Only where a wrapper hides the place does the shape decide, and then only if all such weights agree.

**Cost.** None.

**Test.** `test_each_moment_follows_the_dtype_of_its_own_weight`.
