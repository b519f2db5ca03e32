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
