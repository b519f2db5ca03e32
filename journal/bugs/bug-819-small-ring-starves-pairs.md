# Bug 819: a small ring starved a kind with targets

**How it showed.** In a ring that holds two puts, none of a paired kind arrived, and 84% of a plain kind of the same size.

**Who found it.** The project's own developers.

**Cause.** A pair's first step lay in the middle of the ring, and the gap on each side was too small for its target. And a target drew lots for room like any other put, which wasted the room that its first step had held.

**Fix.** In both libraries, a large first step goes at the ring's far end. A target is granted its room first. In return it begins another window only with the chance that the
kinds without targets have of room in that step. That run now delivers 55% and 56%.

**Cost.** None where a step fits.

**What is left.** A large whole kind can still wait for good if small kinds never leave it a gap, as behind a feeder that is always late. Room is not saved up over steps.

**Test.** `test_a_pair_and_a_plain_kind_get_like_parts_of_a_ring_that_holds_two_puts` in `tests/producer/test_room.py`, for both libraries and both orders.

**A target that is its step's first put.** The new test failed now and then. In Python such a put had taken its chain before the step was planned, so it was not served first, and pairs got 0.72 against 0.48.
The plan now counts it. The test has five times the steps, and narrower limits that tell the two apart.

**Still open.** `tests/known/admitted/large_whole_kind_never_finds_a_gap.py` shows what is left: 0.85 of a small kind is kept, and none of a whole one. Saving room up over steps has not been tried.

**A limit.** It is now described with its remedy in [the reference](../../docs/reference/simulation.md#limits), and its script is gone.
