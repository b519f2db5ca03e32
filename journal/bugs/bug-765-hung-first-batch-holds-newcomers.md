# Bug 765: a trainer that hung in the run's first batch held up every newcomer

**How it showed.** The first trainer hung in its first batch, and the leader was killed. A second trainer, with random weights of its own, got no batch, and `status` gave no reason.

**Who found it.** An independent tester.

**Cause.** The new leader had seen no active trainer, so by the fix of [bug 363](bug-363-corrected-first-weights.md) the newcomer waited for its own weights to be taken. They never were, as the hung trainer kept a round planned.

**Fix.** That of [bug 242](bug-242-joiner-replaces-first-weights.md). The hung trainer counts as a holder, so the newcomer loads the run's weights and trains.

**Cost.** None beyond that fix's.

**Test.** `test_a_newcomer_trains_beside_one_that_hangs_in_the_first_batch_under_a_new_leader` in `tests/protocol/test_first_weights.py`. In the tester's script on real processes, the second trainer now trains.

**Tried by a second tester.** The finder's script passes on real processes.
