# Bug 410: in Fortran, a field of `particles%x` corrupted `particles`

**How it showed.** If the array was allocatable or a pointer, each `headrace_field` moved its base address on. The simulation computed with the wrong members, and `deallocate` aborted. A section of a pointer to a component put other bytes (K9).

**Who found it.** A tester from outside. The project's own developers had found K9.

**Cause.** The code that gfortran 12 makes in the caller. These are the ways to declare the argument, and what it does with `particles%x`:

| The argument | What is passed |
|---|---|
| Any array with a descriptor, in a `bind(c)` procedure | The right address, which is also written into the caller's own descriptor |
| A pointer, or `class(*)`, in a Fortran procedure | The address of `particles`, with nothing to tell the component by |
| `target`, in a Fortran procedure | A temporary copy with the right values, also for K9 |

**Fix.** With gfortran the constructors take the last form. A temporary is known by its lower bound of 0, and `descriptor.c` keeps a copy of it for the step. Other arrays and their sections are still read where they lie, and other compilers still take a pointer.

**Cost.** A component is copied twice before the put, outside the deadline, and with `-Ofast` once on the stack. Its field holds the values of when it was made, and is refused in a second step. gfortran no longer refuses an argument without `target`: an expression is copied safely, but an allocatable function result looks like a variable, and is freed before the put. `psi%im` stops gfortran 12 with an internal error, and `aimag(psi)` must stand for it. Programs must be compiled again. The test of shapes allowed no temporary at all, and now allows them for components only.

**Test.** `test_fortran_components_arrive_and_their_arrays_are_unharmed` in `tests/clients/test_programs.py`.

**Tried by a second tester.** Of 24 ways to declare the argument (pointer or target, each intent, volatile, asynchronous, assumed rank or shape, with and without `bind(c)`), none is free of both the corruption and these costs. `intent(inout)` refuses a function's result, but also every `intent(in)` array. Assumed shape compiles `psi%im`, but its temporary looks like a variable. K9 was only half fixed: gfortran passes no temporary for a pointer that another procedure associated, so `x(2:)` still put other bytes. `put` now refuses such a pointer, which it knows by the span in gfortran's descriptor, and says to write `(x(2:))`. That also refuses the whole `x`, which used to arrive rightly, since the two cannot be told apart. The same test shows it. Each put also walked all of its step's copies, and now only a new step does.
