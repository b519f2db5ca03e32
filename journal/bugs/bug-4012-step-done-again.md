# Bug 4012: a step that was thrown away got a target from the other history

**How it showed.** A writer put step 3, rejected it, and put it again. Through the plugin the rejected state was paired with step 4.

**Who found it.** Independent review and testing.

**Cause.** Only a lower step counted as a rewind. The bridge refused the same writer.

**Fix.** In both, a step that brings a kind again counts as a rewind. In the plugin the blocks must be in the same place, or have become empty, since several IOs may each write their own blocks of a step.

**Options.** The plugin could have refused, as the bridge did. But a code that writes its last step once more as it ends would then fail its run.

**Cost.** The bridge no longer refuses a `step` variable that stands still.

**Test.** The cases "a step that is done again" and "particles whose step is done again" of `tests/plugin/twins.py`, which `test_twins.py` runs through the bridge and the plugin.

**What was left.** A plugin's rank that made no `Put` in the second attempt took it for a second part: see the end.

**The fix lost the pairs of a step in two parts.** A tester let two IOs write their own particles of each step as local arrays: 36 of 72 arrived, none with a target, and the run exited with 0. Local places counted from 0 in each IO, so each second part looked like another attempt. (Under cc3b1b97 that writer's run failed; nobody found out why.) Now the IO tells the two apart wherever blocks are local or empty (`parts.h`), and the parts of a paired kind lie end to end. The IO's name alone would not do, since some programs declare one for each file: a new IO follows the one that had its turn in the step before. So an IO that first writes local blocks after the kind's first step is taken for a new attempt, which costs pairs, or, if it takes another's turn, for that one's successor. The test is `test_local_blocks_of_several_ios_are_parts_of_a_step_or_attempts_at_it`.

**The third round, with bug 4018.** Testers found attempts that were still missed: global rows that had moved, and a first step with an IO for each file. Now an IO that comes again in a step begins an attempt wherever its blocks lie. So does one that comes with no array, if it has one kind, writes the same single values, and does not end every step so. (Without the second condition, a tester's file of scalars cost every pair.) If the second step shows that each file has an IO, and two of the first step's differ only in digits, that step gets no targets. An IO that has written twice has no successor, so a new one beside it is a new part. The test is `test_a_step_that_is_done_again_leaves_the_first_attempt_no_target`.

These are guesses from what one rank sees, and some cases look alike. An IO of several kinds that comes again with no array is still taken for a part. A late IO still costs one step's pairs if its local rows are matched by id, and is taken for a successor if it comes before one that has written only once.

**An IO of several kinds.** It was spared because other ranks might be writing another of its kinds. Once this rank has had all of them in the step, its empty frame now begins an attempt too (`test_an_io_that_comes_again_with_nothing_begins_an_attempt_if_all_its_kinds_have_come`). Where the rank lacks a kind, two programs make the same calls on it: one whose other ranks now write that kind, and one whose other ranks do the step again. Only to wait for those ranks would tell, which the plugin must not do. To take it for an attempt always would cost the sound program its pairs.

**What that costs,** as independent testing found. Other ranks may also be writing an array that no kind takes. A writer with such a frame after every second step kept 32 of its 44 pairs, and with one in every step 42. An IO of one kind did so before. This rank cannot tell that frame from an attempt, and a false pair is worse than a lost one, so the rule stays and the loss is listed as bug 2053.

**Ended** by [being told](../repeated-steps.md), in place of the guesses above.
