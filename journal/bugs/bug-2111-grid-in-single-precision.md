# A grid in single precision made sound particles strays (2111)

**Found by** independent review and testing.

**How it showed.** With a float32 `gridSpacing` and a foil on a seam, all eight fields were dropped as `corrupt`.

**Cause.** The plugin allowed only for the rounding of `position`.

**Fix.** It allows for single precision if `positionOffset` has it, or if the spacing, corner or unit looks rounded to it. A number of eight bits or fewer, such as 0.5, counts as exact, or nearly every grid would.

**Test.** `test_a_grid_in_single_precision_makes_no_strays`.

**Cost.** None.
