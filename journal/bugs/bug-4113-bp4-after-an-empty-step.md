# After a step with no particles, BP4 gave other steps' sizes (4113)

**Found by** independent review and testing.

**How it showed.** Of 0, 100, 100, 100 and 40 particles, 0, 40, 100 and 100 arrived, and the replay failed. WarpX's own output was refused.

**Cause.** By random access, BP4 gives another step's shape for a variable that some steps lack.

**Fix.** As for 4112, the file is read step by step. See [the design](../replay-only-reads.md).

**Test.** `test_a_species_may_be_empty_in_some_steps`.

**Cost.** None was measured.
