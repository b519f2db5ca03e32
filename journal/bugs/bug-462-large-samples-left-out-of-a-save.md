# Bug 462: samples larger than `carry_over_mb` were left out of a save in silence

**How it showed.** An eighth of the samples were each larger than the file. None was saved, the save counted as whole, and the smaller kind stood for those steps, so nothing was called forgotten.

**Who found it.** A tester who did not write the code.

**Cause.** The writer passes over what does not fit, which was meant for the last few pieces of a full file.

**Fix.** The bound stands. `status` and the audit name the kinds and the setting, and the save does not replace the one before.

**Test.** `tests/stager/test_unlike_samples.py`.
