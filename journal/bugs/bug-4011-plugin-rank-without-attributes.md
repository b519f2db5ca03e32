# Bug 4011: a rank with no attributes misplaced its particles

**How it showed.** With `attribute_writing_ranks`, rank 1 delivered 11.0 for a particle at 1.1e-05 m.

**Who found it.** Independent review and testing.

**Cause.** A missing `unitSI` counts as 1, and only a variable-based series was seen to lack its attributes.

**Fix.** A rank that has blocks of a series, but not the attribute `/openPMD`, is refused in any encoding. It cannot ask rank 0, since the plugin waits for nobody.

**Cost.** Such a rank's meshes are refused too. They had no units and no constant components.

**Test.** `test_a_rank_of_a_series_that_writes_no_attributes_is_refused`.
