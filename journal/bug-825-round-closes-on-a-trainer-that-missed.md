# Bug 825: a trainer that had just missed was told to begin, and then left out (partly fixed)

**How it showed.** After a pause of its node, a trainer was back in a version only after four rounds, where three are promised: one simulator seed in 40, before and after the other fixes.

**Who found it.** `tests/simulator/test_lockout.py`, once the fix for bug 808 had changed the order of events in its seed.

**Cause.** A stager did not count a trainer that had missed as one to wait for. So the leader, which had promised time to begin, closed the round as soon as the others had submitted, with that trainer's first message on its way.

**Fix.** A trainer that is ready is awaited after one miss too. None of the 40 seeds fails.

**Cost.** After a straggler's first miss, one round may wait for it as for any trainer that has not begun.

**Test.** `test_a_trainer_is_soon_back_after_one_pause`, for a node that is shared, with an exchange longer than the compute.

**Tried by a second tester.** In the simulator, a trainer or its node was paused, or the trainer killed or slowed, just after a miss. Only the paused trainer cost the others more than before, and only where it was
one of two: the longest extra wait rose from 0.13 to 0.24 s at a compute of 0.1 s. `tests/protocol/test_session.py` now shows the fix without a seed, and a mutant puts the bug back.

**What is left.** A trainer that is still applying updates is not awaited, though it has been told that it may begin. If it then begins in time, the round can close with that news on its way, and it misses a third
time in a row, against I11. It is in the next version. `lock_outs(0.02, HOMES["a node each"], "node", 91000)` in `tests/simulator/test_lockout.py` shows it. Awaiting a ready trainer after two misses does not cure it.
