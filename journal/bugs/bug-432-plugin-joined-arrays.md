# Bug 432: the plugin made up halos and positions in a joined array

**How it showed.** At a seam between blocks, a halo repeated the block's edge, where the array has the next block's cells. Blocks that were joined along a later axis had positions along the first, and with no `tile` a part of a row passed for a row.

**Who found it.** Independent review and testing.

**Cause.** The plugin treated a joined array as a local one, whose blocks have no neighbours.

**Fix.** A block remembers its joined axis. Along it, the block counts as a part of its array, so the rules for the seams of a global array apply, and a rank's blocks lie end to end.

**Cost.** A `halo` without `ghosts`, or `periodic`, along the joined axis is refused even for a lone block: no rank can tell that no other adds to the array.

**Test.** `test_nothing_is_made_up_at_the_seams_of_a_joined_array` and `test_joined_blocks_lie_along_their_axis` in `tests/plugin/test_calls.py`.

## Several ranks

Each rank's `position` still counted from its own first block. The place in the whole array depends on the lower ranks' sizes, and a rank cannot learn those without waiting.

**Fix.** A rank does know whether there are lower ranks. Rank 0, of the simulation or of a member, is first in the array, so its positions are right. Any other refuses a joined array, in a line that names the ways out.
One is `kinds.NAME.local = true`, for the many loops that never read `position`: it asks for the positions of local blocks.

**Cost.** A joined array from several ranks needs that parameter, or the run fails. The true positions still come only through a global array or the bridge.
For the plugin to give them, the sizes would have to meet downstream, and each step's samples wait for the slowest rank.

**Test.** `test_only_a_members_first_rank_knows_its_place_in_a_joined_array` in `tests/plugin/test_calls.py`. In the test against BP5 each program is one rank among strangers, so the joined ones now set `local`.

**Tried by a second tester.** It held for empty blocks, for a rank whose joined array no kind takes, and for `local` along the second axis. A halo across a seam is still refused with `local`.
