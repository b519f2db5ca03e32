# Bug 407: several bridges paired tiles across a change of the mesh

**How it showed.** A bridge whose share of rows stayed the same gave tiles of the old grid targets on the new one.

**Who found it.** Independent review and testing.

**Cause.** The feeder compared only the size and origin of the share.

**Fix.** A bridge gives the whole array's layout with each put, and that is part of what a put must share with its target.

**Cost.** None. Those pairs are dropped as `no_target`, as with one bridge.

**Test.** `test_no_bridge_pairs_tiles_across_a_change_of_the_whole_mesh` in `tests/bridge/test_pairs.py`.
