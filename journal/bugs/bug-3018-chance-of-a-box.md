# Bug 3018: a box that won a draw said that its chance was 1

**How it showed.** With time for a quarter of one rank's boxes, the weighted mean was 0.19 for 0.5.

**Who found it.** Independent review and testing.

**Cause.** The feeder worked the chance out from one put alone.

**Fix.** A put's record has the odds of the rank's draws: for time, in a crowd, for a slot and for room. For time it is the part of the places in the order at which the put would have fitted. The plugin adds the part of the boxes that it could gather.

**A regression, found by a tester.** The odds of room first came from the plans too, and for pairs in a small ring were five times too low. Too many rules share the room to foretell it. So they are now the part of the kind's puts that got room in its last eight steps or so (`test_pairs_in_a_small_ring_tell_their_true_chance`).

**What is left.** The odds are estimates, so they are close and not exact. A first step has no plan, and a step that is lost whole has no sample to stand for it.

**Test.** `test_kinds_keep_like_parts_with_their_targets_and_true_chances`, and the crowded mesh beside it.
