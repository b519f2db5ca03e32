# Bug 818: under overload, a burst's steps get far less than their share

**How it showed.** At three times the intake, with five times that for 6 s of 30, the bias by time is 0.32, where the bound is 0.05.

**Who found it.** The project's own developers.

**Cause.** Samples are used within a few steps of their put, so each step gets about the same time of the trainers, however many samples it has.

**Why the fresh samples stay so.** Equal shares and a short wait cannot both be had in that run. The burst is 90 of 162 parts of what is offered, or 0.56. If no sample waits for over 8 s,
as `test_a_burst_is_thinned_and_the_chances_correct_for_it` requires, the burst can have at most 14 s of training. Trainers that are busy for the run's 30 s
then give it at most 0.47, so the bias is at least 0.09, whatever is kept and in whatever order it is drawn.
To train less on the first 10 s, one would have to know that a burst is coming: until then the run is the same as a steady one, whose trainers must not idle.

**What would do it.** Hold the keep rate through the burst, and train on its samples later: 24 s of them here, in a longer drain or at the cost of a tenth of the next four minutes.
The backlog of [801](bug-801-light-load-is-shed.md) could hold them. It was not built, since it gives up the bound on waits, and a change of load that lasts would be biased all the same.

**Fix.** [Replays make up for it](../replay-weights.md). `Ledger.bias` still reports the fresh samples' bias by stretch of steps.

**Test.** `test_replays_give_a_burst_its_share_of_the_batches` in `tests/simulator/test_fair_over_time.py`, and `tests/stager/test_replay_weights.py`.
