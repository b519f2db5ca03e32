# Bug 413: the plugin paired tiles across a change of the mesh

**How it showed.** With blocks of a fixed size, tiles of the coarse grid had targets on the fine one.

**Who found it.** A tester from outside.

**Cause.** A block was known by its start and size alone.

**Fix.** The global array's shape is part of what it must share with its target.

**Cost.** None. Those pairs are dropped as `no_target`.

**Test.** `test_a_block_has_no_target_on_another_grid` in `tests/plugin/test_calls.py`.
