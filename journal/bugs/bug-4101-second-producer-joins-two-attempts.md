# Bug 4101: a second `Producer` had its boxes joined with the first one's

**How it showed.** Ranks that opened a new `Producer` to try again gave 12 of 81 whole fields with slabs of two attempts.

**Who found it.** Independent review and testing.

**Cause.** A history was named by a count of rewinds, which began at 0 in each `Producer`.

**Fix.** The process keeps each kind's history, by run, rank and start (`producer/histories.py`, `histories.c`). So a new `Producer` that goes back is a rewind like any other, and one that goes on stays with the other ranks. A count of openings would have parted a rank that alone opens again.

**Test.** `tests/spanning/test_histories.py`, in Python and C. Fortran uses the C library.

**Cost.** About 200 bytes in C for each rank and kind that a process has ever opened.

**Open.** A second *process* under the same `HEADRACE_START`, as in `mpirun sim || mpirun sim --restart`, begins with the first history again. If it puts a step while the old boxes of that step are still on loan, they can be joined. Nothing that all ranks share tells the two apart. A count by each feeder would differ between nodes after one feeder's restart, and then nothing would join.
