# Bug 749: in Fortran, fields of components are copied outside the deadline

**How it showed.** A put of 12 components of 8 million particles held its step for over 500 ms.

**Who found it.** Independent review and testing.

**Cause.** The cure of [bug 410](bug-410-fortran-components.md). gfortran 12 passes `particles%x` rightly only as a temporary. The caller's own code fills that, and the module then copies it.

**Not fixed.** The first copy is over before any code of ours runs, so no deadline can bound it. Each of the 24 ways to declare the argument that were tried for bug 410 either has that copy, passes a wrong address,
or corrupts the simulation's own descriptor. To bound only the second copy would move the size at which a step is late, and leave the bug.

**Cost.** None. **Test.** Only the known issue's.

**A limit.** It is now described with its remedy in [the reference](../../docs/reference/simulation.md#limits), and its script is gone.
