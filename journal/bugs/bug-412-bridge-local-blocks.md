# Bug 412: the bridge gave local blocks each other's targets

**How it showed.** When another patch became the empty one, each was paired with its neighbour.

**Who found it.** A tester from outside.

**Cause.** Empty blocks are left out, so the put kept its size and origin.

**Fix.** The rows of every block are part of the layout of [bug 407](bug-407-bridges-across-a-resize.md).

**Cost.** At such a change all the kind's pairs are dropped as `no_target`, also those of blocks that stayed.

**Test.** `test_local_blocks_do_not_get_each_others_targets` in `tests/bridge/test_pairs.py`.
