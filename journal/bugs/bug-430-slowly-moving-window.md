# Bug 430: a window that moved by less than a cell was paired across the move

**How it showed.** With a move of 0.35 cells an output, two pairs in three had a target that lay elsewhere than its input.

**Who found it.** Independent review and testing.

**Cause.** The offset was rounded to whole cells for the origin, and only the origin kept steps apart.

**Fix.** What a put shares with its target now includes the exact `gridGlobalOffset` of each of its records, in the bridge and in the plugin.

**Cost.** A window that moves in every step has no pairs at all, however slow it is. Its samples are dropped as `no_target`.

**Test.** `test_a_window_that_moves_by_less_than_a_cell_has_no_target`, in `tests/bridge/test_changes.py` and in `tests/plugin/test_calls.py`.
