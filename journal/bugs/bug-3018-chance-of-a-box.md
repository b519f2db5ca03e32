# Bug 3018: a box that won a draw said that its chance was 1

**How it showed.** With time for a quarter of one rank's boxes, the weighted mean was 0.19 for 0.5.

**Who found it.** Independent review and testing.

**Cause.** The feeder worked the chance out from one put alone.

**Fix.** A put's record has the odds of the rank's draws: for time, in a crowd, for a slot and for room. For time it is the part of the places in the order at which the put would have fitted. The plugin adds the part of the boxes that it could gather.

**A regression, found by a tester.** The odds of room first came from the plans too, and for pairs in a small ring were five times too low. Too many rules share the room to foretell it. So they are now the part of the kind's puts that got room in its last eight steps or so (`test_pairs_in_a_small_ring_tell_their_true_chance`).

**What is left.** The odds are estimates, so they are close and not exact. A first step has no plan, and a step that is lost whole has no sample to stand for it.

**Test.** `test_kinds_keep_like_parts_with_their_targets_and_true_chances`, and the crowded mesh beside it.

**A pace that recovers,** as a tester found. If the puts with a turn took under half of what was planned, all needs were forgotten, so the next step kept its first boxes at a chance of 1. Now the guesses shrink by as much as those puts did.
The test, `test_a_crowded_rank_whose_pace_recovers_still_draws_its_boxes_and_says_so`, is of Python's planner alone. With under eight turns in a step there is too little to go by, and the plan is still forgotten.
A first form of that test also slowed the pace fourfold. Three steps later, nothing from the last third of the boxes was kept. That was not traced.

**Under eight turns.** The plan is now kept there too: the guesses shrink to the mean need of those that had a turn. To scale by the ratio of those few would leave one wild guess, as from a pause, in force for many steps. The tests are `test_a_rank_that_had_time_for_few_boxes_claims_no_certainty_as_its_pace_recovers` and, for C, `test_after_steps_with_time_for_few_boxes_the_first_are_not_certain`.

**What the deadline cuts outside a draw** is in no chance, and is reported as bias: see [true chances](../true-chances.md#time-3018).
