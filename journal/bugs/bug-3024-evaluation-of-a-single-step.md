# Bug 3024: with 32 equal ranks, each evaluation was of one step

**How it showed.** The loss of an unchanged model swung with five to six times the spread of random draws. Replays bunched likewise.

**Who found it.** Independent review and testing.

**Cause.** A draw took evenly spaced places on a circle in order of rank, and so met every rank at the same step. One rank with many boxes met every step at the same box.

**Fix.** `Circle.runs` first turns each *cell*, which is what one rank has of one spacing, by its own luck. Ranks keep their exact shares. The script's spread is now 9.6, where random draws give 10.2.

**What failed.** A random place in each spacing, whatever its rank, failed the test that a batch of four has two ranks equally.

The new draws also failed a test of batch sizes, in 2 of 40 seeds. That was a fault of `Cost.largest_s`: a half batch with more bytes hid what a whole one had taken, so a slow trainer got a whole one again. It now goes by both.

**Cost.** Three more bisections for each part of a batch's replays. It was not timed.

**Test.** `tests/stager/test_fair_evaluations.py`. And `test_a_half_batch_with_more_bytes_does_not_hide_what_a_whole_one_took`.
