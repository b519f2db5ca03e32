# Boxes that overlap on one node lost nearly every tile (2150)

**Found by** independent review and testing. It was never released.

**How it showed.** Two boxes of one node overlapped, and each had all of its own tiles. 148 to 160 of 220 tiles were dropped as `boxes_differ`, though the reference says that such a tile is sent as its box has it.

**Cause.** Since [2120](bug-2120-a-feeder-joins-few-puts.md), several boxes are held against the same tiles in one pass. Before, a finished tile was left out for the next box. Now it got its cells twice, which refuses the whole put.

**Fix.** If a pass would give a tile more cells than it lacks, none of it is taken, and the step's boxes go one at a time (`PutAssembly.take_local`). Otherwise no box of the pass has cells of a finished tile, so both ways agree.
Taking only the put's own box by itself would have missed a tile that a second box finishes and a third overlaps.

**Checked** against 47755d6b on 300 random layouts: one or two axes and nodes, with and without halos and targets. The totals or the cells sent differed in 137 before the fix, and in none after it.

**Test.** `test_a_finished_tile_is_sent_though_a_later_box_of_its_node_overlaps_it`, in `tests/spanning/test_faults.py`.

**Cost.** One comparison for each pass. Boxes that overlap cost a pass each, as they did before 2120.
