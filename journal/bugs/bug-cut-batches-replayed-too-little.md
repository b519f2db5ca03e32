# Batches that were cut had too few replays while the reservoir was small

**How it showed.** The benchmarks' judge failed a short run: "39 fresh samples took places that were for replayed ones".

**Who found it.** CI, once, on a busy machine.

**Cause.** What does not fit a batch is carried over to the next, which then draws more. A replay that was drawn again while it was carried was left out, and nothing made up for it. With 30 samples in the reservoir that is one or two in each batch.
The judge rounds each batch's fresh share up, which hid it in long runs. A busy machine makes fewer batches.

**Fix.** `Batcher._draw_enough` owes those replays, as the shortlist already did. Over a trainer's first 16 batches with replays, the mean excess of fresh samples fell from 3.9 to 0.3.

**A wrong guess.** That the judge was wrong, since it allows for first batches of the mean size. They cost about 26 of its 32, so it is tight, but it was right that the rest leaned one way. It is unchanged.

**Cost.** None.

**Test.** `test_a_replay_that_is_drawn_again_while_it_is_carried_over_is_made_up_for`.
