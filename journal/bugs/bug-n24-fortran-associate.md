# Bug N24: in Fortran, a put inside `associate (a => transpose(cells%x))` sends other values

**How it showed.** The samples are not the transpose of `cells%x`, and the status is 0.

**Who found it.** The project's own documents, with [bug 428](bug-428-fortran-transposed-component.md).

**Cause.** gfortran 12 associates `a` with the wrong memory, before any call.

**Why no fix is possible here.** With `cells%y` as 10, 20, 30 and 40, the program's own `a(1, 1)` to `a(2, 2)` read 1, 2, 10 and 20, at `-O0` and at `-O2`. The descriptor has the address of `cells`, elements and a span of 4 bytes, and strides of 2 and 1.
That is word for word the descriptor of a plain array's transpose, which is sound. So the put sends exactly the values that `a` has in the program, and nothing that it is given leads to the others.

**Two leads beside it.**

- An array whose last upper bound is -1 was thought to pass for an assumed-size one. A fixed array, an allocatable, a pointer and its section, two components and a dummy argument, all with the bounds `-4:-1`, were each put with all four samples.
- With `match`, a scalar's target can come from another box. That is what [the reference](../../docs/reference/simulation.md#pairs) says: such a put is paired with all of the rank's later puts, and has no box of its own there. It is unchanged.

**Now a stated contract:** see [the argument](../undetectable-scripts.md).
