# Bug 2141: samples expired while their batch gathered

**Who found it.** Independent review and testing.

**How it showed.** With `exact=True` and less than a batch within `max_age_s`, no version was made in 25 s, and 944 of 1,040 samples were `too_old`. A `max_age_s` under 0.7 s did the same without `exact`.

**Cause.** Only a buffer of several shapes asked whether its samples could wait. The waits for a mix and for a fuller batch never did.

**Fix.** A batch is due once the first sample of any shape has half of `max_age_s`. In both cases all samples are now used.

**Test.** `tests/stager/test_shapes.py`.

**Cost.** Such a first batch may be less well mixed.
