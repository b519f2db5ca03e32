# Bug 2019: a burst was dropped from a nearly empty ring

**How it showed.** With `ring_mb = 2000`, 70% of a burst of 480 MB was dropped as `ring_full`.

**Who found it.** Independent review and testing.

**Cause.** A rank used only 64 MB of its ring, or three steps. No document said so, and no setting changed it.

**Fix.** A rank may fill all that `ring_mb` or `memory_mb` allows. With neither set, it may fill an eighth of its share, or as much as before.

**Options.** The whole share in every case would be simpler. But by default that is a quarter of the node, which a dead feeder would then take from a simulation that may need it. An eighth is about what the feeder already touches ahead of a first step.

**Cost.** In an outage a ring takes more memory than it did. An attached run that lags still gives way at half of the old limit (`ring/claims.py`).

**Test.** `test_a_burst_of_small_steps_may_fill_all_that_the_settings_allow`, for Python and C.
