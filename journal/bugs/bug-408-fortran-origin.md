# Bug 408: in Fortran, `origin=axis%first` gave wrong positions

**How it showed.** Samples had another component's bytes as their position.

**Who found it.** Independent review and testing.

**Cause.** `origin` was `class(*)`, to which gfortran 12 passes the address of the records.

**Fix.** `declare` and `put` are generic, for origins of 32 and 64 bits.

**Cost.** An origin of 16 bits no longer compiles. Programs must be compiled again.

**Test.** `test_fortran_components_arrive_and_their_arrays_are_unharmed` in `tests/clients/test_programs.py`.
