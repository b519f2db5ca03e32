# Ordinary files were refused (8104)

**Found by** independent review and testing.

**How it showed.** A BP file whose last step was done again; FBPIC's particles; Smilei's fields; files that each have `x` and `y`; a constant in Fortran's order.

**Cause.** The replay had its own rule for repeated steps, trusted a constant's `shape`, gave all HDF5 that says openPMD to openPMD-api, and joined files before it chose among their arrays.

**Fix.** A repeated step is a rewind, by the bridge's `Rewinds`. A species' constant of one row or no shape has its arrays' rows, and a mesh's in Fortran's order lies as the nearest array does, in the bridge and the plugin too. HDF5 is read through h5py. Each file is asked only for what is taken. See [the design](../replay-only-reads.md).

**Test.** tests/replay/test_series.py; `test_a_step_that_is_saved_again_begins_another_attempt`; the constants in tests/plugin/twins.py.

**Cost.** A `step` dataset that repeats a number by mistake is no longer refused.
