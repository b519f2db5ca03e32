# Bug 808: in a run's first seconds a trainer's samples came mostly from one rank (partly fixed)

**How it showed.** With two equal ranks, a trainer's mix over the first ten seconds was outside 0.35 to 0.65 for one simulator seed in eight. The test's own two seeds passed by luck, and one failed
once another fix had changed the order of events.

**Who found it.** Independent review and testing.

**Cause.** The first steps were sent to whichever stagers had joined, each from one feeder, and their trainers then replayed those samples.

**Fix.** Before a run's first version, the leader gives the feeders the layout only once it has stood still for half a second, or three seconds after its first stager.
Over 24 seeds the mean of the worst bias fell from 0.11 to 0.07.

**What is left.** One seed of 40 is still over the bound: replays repeat the chance of a trainer's first few samples. Rounding a batch's parts in order of rank ended that, but small blocks then got
less of their share under a greatest age (0.87 against 0.90 over 16 seeds, and its test failed), so that was undone.

**Cost.** A new run's first steps wait in the rings for 0.5 to 3 s more. A stager that joins later than that starts with later steps, as before.

**Test.** Seeds 200 and 240 of `test_the_shuffle_crosses_racks_and_training_outlives_one` in `tests/simulator/test_racks.py`.

**Tried by a second tester.** A leader that took over before the first version withheld the layout again, so feeders hung up on their stagers, which leaves any block in flight in doubt.
It now waits only if the log has no stager yet: `test_a_new_leader_before_the_first_version_leaves_the_feeders_their_stagers`.
