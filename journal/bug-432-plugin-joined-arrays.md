# Bug 432: the plugin made up halos and positions in a joined array

**How it showed.** At a seam between blocks, a halo repeated the block's edge, where the array has the next block's cells. Blocks that were joined along a later axis had positions along the first, and with no `tile` a part of a row passed for a row.

**Who found it.** Independent review and testing.

**Cause.** The plugin treated a joined array as a local one, whose blocks have no neighbours.

**Fix.** A block remembers its joined axis. Along it, the block counts as a part of its array, so the rules for the seams of a global array apply, and a rank's blocks lie end to end.

**Cost.** A `halo` without `ghosts`, or `periodic`, along the joined axis is refused even for a lone block: no rank can tell that no other adds to the array.

**Test.** `test_nothing_is_made_up_at_the_seams_of_a_joined_array` and `test_joined_blocks_lie_along_their_axis` in `tests/plugin/test_calls.py`.

**What is left.** With several ranks, `position` counts from the rank's own first block, as the guide now says. The place in the whole array depends on the other ranks' sizes, and the plugin waits for no other rank.

**Tried by a second tester.** The positions of several ranks are still wrong. A rank cannot learn the lower ranks' sizes without waiting for them. To refuse would end the one use that a joined array has,
and a rank cannot tell whether the run's other ranks add to its array or write their own. A fix needs the sizes to meet downstream, before a sample gets its position.
