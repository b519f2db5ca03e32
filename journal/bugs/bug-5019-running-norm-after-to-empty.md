# A `RunningNorm` began from whatever was in memory

**How it showed.** Independent testing. A model was built on the meta device and materialised by `to_empty`, as FSDP2 advises. Its extremes were wrong, with no error.

**Cause.** The layer had no `reset_parameters`.

**Fix.** It has one. It is also sound after `to_empty` alone, since many scripts initialise only the layers that they know.

**Test.** The last in `tests/team/test_statistics.py`.
