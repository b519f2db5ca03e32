# Bug 836: weights correct an overload's first 30 s poorly

**How it showed.** In the simulator, an early burst left a bias of 0.14 after weighting, where it had left 0.04. Totals stay within 4%.

**Who found it.** An independent tester.

**Cause.** The fix of [bug 801](bug-801-light-load-is-shed.md). A backlog that has waited for 30 s is thinned to a small share, so a few samples stand for all of it.
That was some 25 samples for 15 steps, and each of four stagers chose its own by luck. So one step was stood for twice, and the next not at all.

**Fix.** The backlog is thinned step by step, and the stagers share their luck (`ReplayBuffer.thin_backlog_to`). Each rounds its count by the same draw, made from the run's seed and the step,
and shifted by its place among the stagers. Together they then leave a whole number of samples of each step, at least one, and each sample's chance is still exact. No message is needed.
If there are more steps than samples to leave, neighbouring steps are joined. Over 8 seeds the weighted bias is 0.005 to 0.013.

**Wrong guess.** That steps could be told apart by their numbers alone, with as many samples left of each. The simulator's ranks begin at different steps, and the bias rose to 0.27 to 0.40.
Steps are now counted from the first of that rank to reach the stager, and a larger step leaves more. Where stagers differ on that first step, as after a restart, the weights are unbiased but noisier.

**Cost.** What is left of a backlog is from half to twice the usual amount. A stager keeps one number for each rank that it has heard from.

**Tests.** `test_the_chances_correct_for_a_burst_before_anything_is_shed_too` in `tests/simulator/test_fair_over_time.py` is the burst as it was before 801's fix, with the same limits on bias and totals.
It lacks the limit on waits, which that run does not meet (p99 is 21 to 24 s). The run ends while its load is in doubt, so its drain trains on the backlog, as a light load's must: that is a cost of 801's fix.
`test_stagers_that_each_keep_less_than_a_sample_a_step_together_stand_for_every_step` is in `tests/stager/test_replay_buffer.py`.

**Later.** Where steps had to be joined, the shared draw could leave nothing at all. Each stager now leaves whole samples there: see [true chances](../true-chances.md#the-backlog).
