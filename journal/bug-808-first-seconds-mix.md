# Bug 808: in a run's first seconds a trainer's samples came mostly from one rank

**How it showed.** With two equal ranks, a trainer's mix over the first ten seconds was outside 0.35 to 0.65 for one simulator seed in eight. The test's own two seeds passed by luck, and one failed
once another fix had changed the order of events.

**Who found it.** Independent review and testing.

**Cause.** The first steps were sent to whichever stagers had joined, each from one feeder, and their trainers then replayed those samples. Less so, a batch's parts were rounded in the order in which
blocks had come, so that one rank's could all be rounded down.

**Fix.** Before a run's first version, the leader gives the feeders the layout only once it has stood still for half a second, or three seconds after its first stager. A batch's parts are rounded in order of rank.
Over 24 seeds the mean of the worst bias fell from 0.11 to 0.06.

**Cost.** A new run's first steps wait in the rings for 0.5 to 3 s more. A stager that joins later than that starts with later steps, as before.

**Test.** Seeds 200 and 240 of `test_the_shuffle_crosses_racks_and_training_outlives_one` in `tests/simulator/test_racks.py`.
