# Bug 4022: a short rewind paired particles of two histories

**How it showed.** A simulation put every tenth step, and went back from 27 to 15. The step 20 that it threw away got the new 30 as its target.

**Who found it.** Independent review and testing.

**Cause.** Only a lower step is a rewind, and rows that are matched by id may be put any number of times in a step.

**Fix.** As a step ends, the feeder seeks 16 ids of each put in the later ones. Puts whose ids mostly come again are dropped as `no_target`.

**What failed.** At first a small put of a few repeated ids counted too. Now they must also be most of the rest of the step.

**Options.** The step before could take the last attempt as its target. But a program that wrongly numbers each box's particles from 0 would then get false pairs, so those rows stay unmatched.

**Cost.** One more pass over the ids of a step that has several puts, on the feeder's loop.

**What is left.** If the rank sheds the second attempt whole, the feeder never sees its ids.

**Test.** `test_particles_of_a_step_that_is_done_again_are_paired_only_from_its_last_attempt`, for Python and C.

**What the first fix broke,** as independent testing found. Its 16 probes were evenly spaced, and in a lattice of 64 by 64 all fell in the ghost column. So a sound box was dropped in every step. They now lie at random, and 512 must confirm them.

**A second attempt that is shed.** Its ids never reach the feeder, but its size does. A step that was done again has about twice the rows of its target, which is whole or no target at all. So a step with a shed put, and over 1.5 times its target's bytes, is `no_target` (`test_a_later_put_that_is_shed_may_be_another_attempt`). That costs the pairs of a step that is shed in part just as a third of the rank's particles leave.

Two exact rules were weighed. To drop every pair that a shed put follows would cost nearly all pairs of a rank with many boxes in an overload. To have the rank copy all later puts of such a step needs room for two whole steps, where one and a part do now, so a small ring would keep no pair.

Still missed: particles that grow by a third before the target, and a feeder's heir, which does not read the shed put again.

**What that rule broke,** as independent testing found. Under a keep rate nearly every step of several boxes is shed in part, so a rank whose particles were leaving lost over half of those steps' pairs. The cost above was no rare coincidence. Now the step must have 1.5 times its target's puts too, counting empty ones (`test_a_step_that_is_shed_in_part_keeps_its_pairs_as_particles_leave`). The loss remains where a third of the boxes go with the particles, and boxes that grow by a third hide an attempt.

**Two more cases,** from the same testing; both are older. Ids are sought only from the first put that keeps a sample, so an attempt's later boxes alone looked like a few ghosts. A put before that one now counts as unseen, and the step's size decides (`test_an_attempt_whose_first_boxes_are_only_targets_is_still_found`). And an attempt that breaks off at or before half of its rows still looks like ghosts, even under a light load. That is the price of the rule under "What failed", and is open.

**Tallies were taken out of the rule again.** A tally sums all kinds and several steps, so one counted put of particles beside a mesh's tiles passed for an attempt, and a steady rank lost up to 2,000 pairs. An attempt that gets no slots is missed, as before.

**Ended** by [being told](../repeated-steps.md), in place of the guesses above.
