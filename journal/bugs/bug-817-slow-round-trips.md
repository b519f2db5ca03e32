# Bug 817: when round trips jumped to 400 ms, healthy stagers were declared lost

**How it showed.** In the simulator, eight nodes train and every link then takes about 200 ms each way. In seed 3, three of them were lost with their samples.

**Who found it.** The project's own developers ([bad-links.md](../bad-links.md#heads-that-were-never-given-time)).

**Cause.** Patience is learnt on the fast network, so the whole row looked silent at once, and the leader hung up on both of its relays. That threw away the answers that were on their way,
which alone could have raised the patience. A new relay must be dialled and must dial its row, which took longer than its trial.

**Fix.** A silent relay keeps its link until two others have answered on theirs (`keeper/relays.py`). The late answers then arrive, and the patience grows.
No stager was lost in 25 further runs of 4 to 24 stagers, with round trips of 0.4 to 1 s.

**Cost.** While members are silent the leader has up to six links to a row, where it had two.

**Tried by a second tester.** Feeders had the same fault, which is [bug 834](bug-834-slow-round-trips-lose-a-feeder.md). With that mended, nobody was lost in 60 runs of two stagers at round trips of 0.6 and 1 s.

**Test.** `test_nobody_is_lost_when_round_trips_jump` in `tests/simulator/test_healthy_stagers.py`.
