# Every step of a BP4 file had the last step's attributes (4111)

**Found by** independent review and testing.

**How it showed.** Seven of eight samples had the final `time`.

**Cause.** BP4 takes in all steps' attributes as it opens, unless `StreamReader` is set.

**Fix.** It is set. See [the design](../replay-only-reads.md).

**Test.** `test_each_step_of_bp4_has_its_own_attributes`.

**Cost.** None was measured.
