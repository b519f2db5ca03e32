# Bug K8: the bridge handed over memory that nobody had written

**How it showed.** In a global array of bytes, blocks that overlapped could hide a hole.

**Who found it.** The project's own developers.

**Cause.** ADIOS2's bindings do not say where such an array's blocks lie, so only their sizes were added up.

**Fix.** The bridge marks its buffer before it reads. If a cell still has the mark, it reads again over another mark, and refuses the step if that stays too.

**Cost.** Such an array is read twice if it has the value 165.

**Test.** `test_a_hole_in_an_array_of_bytes_is_refused_though_its_blocks_overlap` in `tests/bridge/test_pairs.py`.
