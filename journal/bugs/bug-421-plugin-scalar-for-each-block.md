# Bug 421: through the plugin, every block got the last block's scalar

**How it showed.** A rank wrote a `LocalValue` `dx` for each of three boxes. All their samples had the third's, with no message.

**Who found it.** A tester from outside.

**Cause.** The engine kept one value for each name.

**Fix.** As in ADIOS2's files, a step keeps every `Put` of a local value, or of an array's blocks of one cell. A global value, or a cell that is put twice running, keeps its last.
Values that are all equal serve every block. Otherwise a block gets the one with its own place among the `Put`s. If their numbers differ, or the kind's arrays were put in different orders, that is a mistake, and so is a `step` with several values.

**Cost.** A program that corrects a local value by putting it again is now refused, or read as giving one to each block, which is what a file would hold.

**Test.** `test_a_scalar_that_is_put_for_each_block_arrives_with_its_own` and the two after it, in `tests/plugin/test_calls.py`.

**Tried by a second tester.** Cells that were equal once one had been corrected still counted as differing, and were refused unless there was one for each block. They now serve every block (`test_cells_that_are_equal_once_corrected_serve_every_block`).
A local value that is put twice for one block stays refused. The same calls come from a program with a value for each of two levels, whose kind takes the first, and there the last is wrong.
