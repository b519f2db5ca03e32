# Bug 428: in Fortran, `transpose(cells%density)` sent another component

**How it showed.** The trainer got the type's first component under the name `density`, and the put's status was 0.

**Who found it.** Independent review and testing.

**Cause.** gfortran 12 makes no temporary for this expression. It passes a descriptor of `cells` itself, with swapped strides and the element size of a whole cell. The check of [bug 410](bug-410-fortran-components.md) compared the span with that size, and found them equal.

**Fix.** `headrace_check_span` compares the span with the size of the field's own dtype. So `put` refuses the field, and says to write `(transpose(cells%x))`, which arrives. The descriptor does not say which component is meant, so the right values cannot be had without the parentheses.

**Cost.** The `transpose` of a first component, or of `psi%re`, is refused too, though its address happens to be right.

**Test.** `test_fortran_components_arrive_and_their_arrays_are_unharmed` in `tests/clients/test_programs.py`.

**What is left.** In `associate (a => transpose(cells%x))`, gfortran 12 gives `a` a wrong address and a span of one number. The program itself then reads wrong values from `a`, and a put sends just those.
With `x` as 1 to 4 and `y` as ten times that, a program that does not use Headrace at all reads 1, 2, 10 and 20 from `transpose(cells%y)`. So the sample has the bytes that the program gave it.
That is the compiler's bug and none of ours, and the descriptor is that of any plain array, so it cannot be refused either.

**Tried by a second tester.** Of 41 ways to write an array, gfortran 12 passed five wrongly before the fix, and those are refused. Of the right ones, only the `transpose` of a first component is newly refused.
