# Bug 414: the plugin handed over values that had been overwritten

**How it showed.** A block that was put again in its step arrived twice, once with its old values.

**Who found it.** A tester from outside.

**Cause.** The plugin never looked for overlaps.

**Fix.** `overlaps.cpp` gives each block the values of later ones, and leaves out a block that lies within another. Blocks of a kind with `ghosts` keep their own edges. A rank cannot see what other ranks overwrite.

**Cost.** A sweep over each variable's blocks, a comparison where they overlap, and a copy where they then differ.

**Test.** `test_the_value_that_was_put_last_arrives` in `tests/plugin/test_calls.py`.

**Tried by a second tester.** `tests/plugin/test_against_bp5.py` runs drawn programs under BP5 and under the plugin. It found that two arrays were refused if they had blocks of one start and different sizes in different orders (seeds 61 and 110): blocks are now matched by size too. Settling overlaps also compared the wall clock with a limit on the thread's own clock, so a rank that had once waited for a core would have had them dropped as `deadline`. BP5 itself has faults that the test steps around: a span can have the size of an earlier step's, or the engine of an earlier file, and in C++ it reads a column-major IO's memory selection as row-major.

**Ghosts, twice wrong.** With `ghosts`, every partial overlap at first counted as only ghosts, so inner cells that were put again kept their old values. The mend wrote all of the later block over the earlier once they shared an inner cell, ghosts too. A tester showed what that does to node-centred boxes, which share the node at their seam: 5 of 10 samples had a neighbour's stale ghost in an inner node. The mend's own test had expected that wrong value. Now only the later block's inner cells are written, and `test_so_it_does_where_blocks_overlap_by_more_than_their_ghosts` expects that. A block wholly within another is still a correction, edges and all.
