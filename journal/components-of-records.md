# A Fortran put of a component

**The problem.** gfortran 12 copies `particles%x` before `put` is entered, so no deadline bounds it (N81). With `-Ofast` the copy is on the stack, and `psi%im` crashes the compiler (N73).
That copy is also [the cure of bug 410](bugs/bug-410-fortran-components.md), since every way that avoids it passes a wrong address. So the component must not be the argument.

| Option | Verdict |
|---|---|
| `headrace_view(particles, particles(1)%x)`, a result that holds the address and strides | Not built. If `particles` is itself a temporary, the view outlives it, which is [bug 416](ways-in-without-guesses.md) again. And an empty array has no `particles(1)`. |
| An offset in bytes and a dtype, given by the user | Not built. Fortran has no `offsetof`, and a wrong number would send wrong values. |
| A list with an entry for each field, as `component_axes` is | Needs a placeholder for plain fields, and a slip of one place goes unseen. |
| **The records go to `put`, and `headrace_component("x", p, p%x)` says which part** | Chosen. It holds an offset, a dtype and a shape, and no address. The array is an argument of `put`, and lives as long. |

A scalar's component is passed by its own address, also `z%im`. Whatever else is passed, such as an expression, an allocatable's contents or another record's component, lies outside `p` and is refused.

**Measured.** Twelve components of 8 million particles, at `-O2` with no feeder, by `cpu_time` round the call, in turns on a crowded machine.

| | ms | Samples kept |
|---|---|---|
| `particles%c(i)` | 1,600, 1,782, 1,765 | 425,958, 305,816, 349,504 |
| `components=` | 405, 402, 407 | 546,100, 349,504, 382,270 |

**What is left.** A program that still writes `particles%x` pays for the copy, and nothing in the call shows that it did. Two types of one size cannot be told apart.
The standard does not let `type(*)` take a type with bound procedures. `class(*)` would, but gfortran 12 passes that a wrong address for a component.
