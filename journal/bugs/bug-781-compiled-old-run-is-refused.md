# Bug 781: an earlier release's run of a compiled model with a constant buffer was refused a resume

**How it showed.** The unchanged script was told that it "does not reproduce the run's known step".

**Who found it.** A tester who did not write the code.

**Cause.** Two changes met. Compiling is no longer in a model's structure, so another structure was let through if the vector had the same length. And constant buffers are no longer in the vector.

**Fix.** In such a run the load alone decides, as it compares every name and shape.

**Test.** `tests/protocol/test_first_weights.py`.
