# An heir dropped windows whose rank had no box at a target's step

**How it showed.** In seed 16 of the outside check, a feeder was killed, and 18 samples that span ranks were then dropped as `no_target`. All their targets had been put, but at the last one their rank had no box.

**Cause.** Only a copied box is on loan, and so keeps its entry in the ring. A put with no box was settled at once. An heir reads only unsettled entries, so to it the rank had skipped that step.

**Fix.** A window holds its own rank's put at each target's step until its samples have left, as windows of every other kind do. That removed a special case.

**Test.** `tests/spanning/test_heirs.py`.
