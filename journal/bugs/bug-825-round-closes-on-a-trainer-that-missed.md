# Bug 825: a trainer that had just missed was told to begin, and then left out

**How it showed.** After a pause of its node, a trainer was back in a version only after four rounds, where three are promised: one simulator seed in 40, before and after the other fixes.

**Who found it.** `tests/simulator/test_lockout.py`, once the fix for bug 808 had changed the order of events in its seed.

**Cause.** A stager did not count a trainer that had missed as one to wait for. So the leader, which had promised time to begin, closed the round as soon as the others had submitted, with that trainer's first message on its way.

**Fix.** A trainer that is ready is awaited after one miss too. None of the 40 seeds fails.

**Cost.** After a straggler's first miss, one round may wait for it as for any trainer that has not begun.

**Test.** `test_a_trainer_is_soon_back_after_one_pause`, for a node that is shared, with an exchange longer than the compute.

**Tried by a second tester.** In the simulator, a trainer or its node was paused, or the trainer killed or slowed, just after a miss. Only the paused trainer cost the others more than before, and only where it was
one of two: the longest extra wait rose from 0.13 to 0.24 s at a compute of 0.1 s. `tests/protocol/test_session.py` now shows the fix without a seed, and a mutant puts the bug back.

## The third miss

**How it showed.** In about one seed of twelve, with a slow exchange, a trainer still missed three times in a row after a pause of its node.

**Cause.** Three things. After two misses it was awaited only if it was known to have begun in time, and one that has just caught up begins late, with that news still on its way.
The wait was no longer than any other, which one slow status could outlast. And a partial sum that the leader first saw when it was sealed was not known to be from a trainer that had missed, so it was left out as not worth another attempt.

**Fix.** One rule replaces that (`LastChances` in `protocol/round/pacing.py`). From its second miss on, a trainer is awaited for twice the usual limit, whether or not it has begun, unless its gradients are slow.
A stager whose last word may be from just before that miss is awaited until it speaks. Each status now says how often its trainers have missed.

**Cost.** Two fields in `Status`. A round may take up to two gradients' time longer for such a trainer, and at most two rounds wait for one that does not begin.
I11 still rests on estimates of time: a status that is later than that limit means a third miss.

**Test.** `test_a_trainer_that_has_missed_twice_is_awaited_whatever_is_known_of_it` and the two after it in `tests/protocol/test_round.py`.

**A lost slice, found on the way.** In one seed of 58 more, a trainer was back only after five rounds. Its stager and a peer had dialled each other at once. It retired one link, and then had to break that, for a second copy of a slice (I10).
The peer had had its `Bye`, took the link to have ended well, and never sent its slice again. So the attempt stood still for 1.8 s, and the stager was quarantined.
Breaking a retired link now breaks the current one too (`tests/stager/test_crossed_links.py`).
