# Bug 539: `RunningNorm` scaled a constant channel by a rounding error

**How it showed.** A channel that was 0.1 in every sample was normalised to values of up to 1, and the final model turned 0.11 into millions.

**Who found it.** Independent review and testing.

**Cause.** The first version's mean came back from the float32 vector slightly off. The next batch took that for a spread.

**Fix.** The extremes are exact, so they say whether a channel has been constant. It is then centred on that value and not scaled, unless its spread is too wide for rounding, as when a script has set it.

**Cost.** A few more operations on each channel's statistics in a forward pass.

**Test.** `test_a_constant_channel_is_not_scaled_by_the_rounding_of_its_mean` in `tests/trainer/test_habits.py`.
