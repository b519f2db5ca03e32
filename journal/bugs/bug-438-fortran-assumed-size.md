# Bug 438: in Fortran, an assumed-size array is put as an empty one

**How it showed.** A subroutine put its dummy `a(n, *)`. Every put succeeded, no tile arrived, and the ledger had no drop.

**Who found it.** An independent tester.

**Cause.** Such an array has an extent of -1 on its last axis, and `descriptor.c` takes any negative extent for 0.

**Fix.** None. To refuse it, it must be told from an empty array, and under gfortran 12 it cannot be. A trial printed the descriptors and bounds of `a(4, *)`, of the section `x(:, i:i-2)`, and of a dummy and an allocated array with such bounds.
All were the same. So a refusal would stop a sound simulation whose rank has an empty interior, such as `x(:, 2:n-1)` with one cell.

**Cost.** None.

**Test.** `tests/known/samples/fortran_assumed_size_array_is_put_as_empty.py`, which is expected to fail.

**Ended.** A last extent of -1 is refused: see [the ways in](../ways-in-without-guesses.md).
