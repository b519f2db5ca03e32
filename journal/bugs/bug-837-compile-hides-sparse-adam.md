# Bug 837: after any `torch.compile`, `SparseAdam` was not stepped ahead

**How it showed.** A test of `step_ahead` failed whenever a test that compiles had run before it in the same process. The log said that `SparseAdam` was not PyTorch's own.

**Who found it.** The project's own developers.

**Cause.** The compiler wraps the steps that it cannot compile, and that wrapper was taken for the user's.

**Fix.** It is known for PyTorch's own.

**Test.** `test_an_optimizer_of_pytorchs_is_still_known_for_one_after_something_was_compiled` in `tests/trainer/test_ahead.py`.
