# Bug 751: in Fortran, a field of `psi%im` stops gfortran 12

**How it showed.** `headrace_field("im", psi%im)` ended in an internal compiler error.

**Who found it.** Independent review and testing.

**Cause.** The cure of [bug 410](bug-410-fortran-components.md) needs a `target` argument of assumed rank, and gfortran 12 crashes on a part of a complex array there.

**Not fixed.** The crash is in the compiler, so the module cannot even name the fix, which is `aimag(psi)`. An argument of assumed shape compiles, but its temporary looks like a variable, and is gone before the put.
That would trade an error at compile time for wrong or refused values of every `particles%x`.

**Cost.** None. **Test.** Only the known issue's.

**A limit.** It is now described with its remedy in [the reference](../../docs/reference/simulation.md#limits), and its script is gone.
