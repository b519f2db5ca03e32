# Bug 8027: a wrapped NAdam was refused as not reproducible

**How it showed.** NAdam and Adam in one object were refused on a float64 model.

**Who found it.** Independent testing.

**Cause.** PyTorch's load casts NAdam's `mu_product` to the weight's dtype. That was undone only for the outermost optimizer, as only a wrapper knows where the others' states lie.

**Fix.** A hook on each wrapped optimizer overhears the state that it is given, which is then put in exactly.

**Cost.** None.

**Test.** `test_a_wrapped_optimizers_state_keeps_its_own_dtypes` in `tests/trainer/test_foreign_parts.py`.
