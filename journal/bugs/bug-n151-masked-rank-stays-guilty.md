# Bug N151: beside a rank that had blown up, sound ranks with masked NaN stayed guilty

**How it showed.** After a spell of refused gradients, two sound ranks lost up to all 5,760 of their later samples as `non_finite`.

**Who found it.** Independent testing.

**Cause.** All guilty sources shared one batch, which the truly bad one always spoilt.

**Fix.** Every eighth trial of the guilty is of one source alone, in turn. In four runs the sound ranks then lost 0, 0, 0 and 43 samples.

**A wrong guess.** Every second trial lost none, but with four bad ranks it refused about 250 gradients, against a bound of 220.

**What is left.** Until its turn comes, such a rank loses its tainted samples. With many guilty ranks that takes long.

**Test.** `test_masked_ranks_are_cleared_after_a_spell_of_refusals_though_another_stays_guilty`.
