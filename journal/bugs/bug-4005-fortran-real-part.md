# Bug 4005: in Fortran, `state%psi%re` sent all of `state%psi`

**How it showed.** The put's status was 0, and the trainer got complex numbers.

**Who found it.** Independent review and testing.

**Cause.** gfortran 12 leaves out the `%re` of a component. The descriptor is that of `state%psi`, word for word.

**Fix.** A put says how many of its arrays are complex, with `complex_arrays=`, and is refused if it has another number. A mere flag would let a real part through beside a complex array.

**What was tried.** With gfortran 12.2 at `-O2`:

| The dummy argument | For `state%psi%re` |
|---|---|
| `type(*)`, `class(*)` or `real`, of any rank | The complex array's descriptor |
| `real, dimension(:, :)` | Real, but with the complex array's strides, and the same address for `%im` |
| `type(*), contiguous` | A real copy. But the compiler would then copy every section too, outside the deadline. |

**Cost.** A program that puts complex arrays must add the argument. The module's library has a new `SOVERSION`, since its arguments changed.

**Test.** `tests/clients/mistakes.f90`.
