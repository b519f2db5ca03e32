# The clock cut the small samples off packed batches

**How it showed.** Three trainers on three nodes used `accumulate` with its default, on ragged samples, in an overload. The samples that were cut off had a mean of 177 rows, and those that were served 335.
The smallest fifth was then used 0.67 times each, and middling ones 0.76 times. With no `accumulate` that was 0.81 and 0.81.

**Who found it.** A tester who had written none of the code.

**Cause.** `accumulate` expects each sample to take the same time. In a batch that is only drawn, those that have been computed say nothing about the rest, so it is fair to stop at any point.
A packed batch has a fixed total. If its large samples come first it seems late, and just then the rest are small.

**Fix.** A packed batch has no time at which it is due. The samples that were still cut off, while batches were not packed, had a mean of 366 rows against 346, and the uses were 0.70 and 0.68.
Each figure is from one run of 30,000 samples, on a busy machine. With `seconds=` the mean that was cut off was 330 against 337, so that is left as it was.

**Wrong guess.** That the packer puts small samples last, which a shuffle would mend. The last quarter of a batch had the largest.

**Cost.** A packed batch that is slow by chance is computed whole, as it was before the clock.

**Test.** `test_a_packed_batch_is_not_ended_by_the_clock_which_would_cut_off_its_small_samples`.
