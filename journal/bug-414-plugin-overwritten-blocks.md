# Bug 414: the plugin handed over values that had been overwritten

**How it showed.** A block that was put again in its step arrived twice, once with its old values.

**Who found it.** A tester from outside.

**Cause.** The plugin never looked for overlaps.

**Fix.** `overlaps.cpp` gives each block the values of later ones, and leaves out a block that lies within another. Blocks of a kind with `ghosts` keep their own edges. A rank cannot see what other ranks overwrite.

**Cost.** A sweep over each variable's blocks, a comparison where they overlap, and a copy where they then differ.

**Test.** `test_the_value_that_was_put_last_arrives` in `tests/plugin/test_calls.py`.
