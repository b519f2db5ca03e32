# Bug 437: a window in Fortran order moved along the wrong axis

**How it showed.** A mesh with `dataOrder` "F" moved along z, and its samples' `position` moved along x.

**Who found it.** Independent review and testing.

**Cause.** Such a mesh lists `gridGlobalOffset` and `gridSpacing` with the fastest axis first. Neither the bridge nor the plugin read `dataOrder`.

**Fix.** Both reverse the two lists for such a mesh when they place its window. The attributes still arrive as they were written, with `dataOrder` among them.

**Cost.** None.

**Test.** `test_a_window_in_fortran_order_lists_its_fastest_axis_first`, in `tests/bridge/test_changes.py` and in `tests/plugin/test_calls.py`.

**Tried by a second tester.** Through the plugin, a window that moved over two steps had the right positions in both orders, with a block that does not start at 0. The bridge's side was only read.
