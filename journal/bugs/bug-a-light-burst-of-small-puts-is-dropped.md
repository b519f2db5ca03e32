# A light load of many small puts was dropped as `ring_full`

**Who found it.** Testing the fix of 8106, which caused it.

**How it showed.** Under `memory_mb = 256`, 40 ranks made 900 small puts each, every 40 s. Of 72,000 samples 26,610 were dropped. 4689f869 dropped none, and its feeder peaked at 185 MB with the rings.

**Cause.** Waiting puts were cut to a third of the free memory once the oldest had waited 2 s. That feeder needed about 4 s just to read a step.

**Fix.** Until the next step is due, they may have two thirds (`feeder/backlog.py`). Once they overflow even that, they are cut back to a third, which leaves room for the records of the drops. Nothing of that load is dropped now.

**What failed.** I first gave that room only while blocks were leaving. But a feeder that is behind with its rings cuts no block for seconds, so that changed little. And without the cutting back, steps of 67,200 puts with no stager took the feeder and its rings to 305 MB under 256.

**Left.** A step whose puts need more than two thirds of the free memory, at 3 kB each, still loses its last ones, if it takes over 2 s to read.

**Test.** `test_a_long_steps_puts_get_twice_that_room_until_the_next_step_is_due` in `tests/fanout/test_claims.py`.

**Cost.** Those steps with no stager now take 260 MB, against 246. One run of each. On crowded cores, in two runs of 8106's script side by side, the feeder took 343 MB against 257, and 196 against 174; 4689f869 took 498. So 8106 stays open. Dropping a light load was judged the worse of the two.
