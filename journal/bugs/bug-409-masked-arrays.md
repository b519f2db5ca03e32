# Bug 409: a masked array's fill values were trained on

**How it showed.** `put` took a masked array, and the trainer got 9.97e36 as data.

**Who found it.** The project's own developers (K13), and independent review and testing.

**Cause.** `np.asarray` drops the mask.

**Fix.** `put` raises if any cell is masked, also in a list's rows, and says how to fill them. A mask that hides nothing, as netCDF4 often gives, passes.

**Cost.** One pass over the mask. A simulation whose first masked cell comes late meets the error late.

**Test.** `test_masked_cells_are_refused_wherever_they_lie` in `tests/producer/test_lists.py`.

**Tried by a second tester.** An object that gives a masked array when it is read, as a netCDF4 variable does, still lost its mask, and so did the rows of a `deque`. Both are refused now, in the same test. Such an object still loses it two lists deep.

**Fixed at every depth.** The check looked at a list after NumPy had read it, and by then such an object's mask was gone. `put` now reads each array in a list itself,
once, and hands NumPy what it has checked. A single masked number in a list is refused too. That costs a pass over the types of a list's items. The same test shows it.
