# Bug 7004: the plugin blocked for 4 s on a slab of boxes

**How it showed.** 1 x 160 x 160 boxes took 4 s a step, and no sample arrived.

**Who found it.** Independent review and testing.

**Cause.** The search for overlaps swept along one axis, chosen by the global shape. All of a slab's boxes start alike there.

**Fix.** It halves the space wherever the blocks themselves part best, until 32 are left.

**Test.** `test_a_slab_of_boxes_is_searched_for_overlaps_in_time`.
