# Bug 5004: accumulate left out a batch's last part

**How it showed.** Batches of 100 in parts of 64 were all cut to 64, though no time was given.

**Who found it.** Independent review and testing.

**Cause.** The loop ended when the next whole part did not fit.

**Fix.** The last part has the rest, with or without `seconds`. A rest of one sample would make batch norm raise in scripts that ran before, so the part before gives up a sample. If that has only two, it takes the third in, provided that three are allowed or the model has batch norm: a second tester found that case.

**Cost.** A compiled model sees one more shape, unless the part's size divides an exact batch's.

**Test.** `test_with_time_to_spare_every_sample_is_computed` in `tests/trainer/test_accumulation.py`.
