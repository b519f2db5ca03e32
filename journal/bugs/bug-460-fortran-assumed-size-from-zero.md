# Bug 460: in Fortran, `a(0:*)` is put as empty, unless its kind has a tile

**How it shows.** The put succeeds, its receipt has `offered` at 0, and no sample arrives. It is what is left of [438](bug-438-fortran-assumed-size.md).

**Cause.** gfortran 12 gives it the bounds `0:-1`. So it does every empty copy of its own: `particles%x`, `2*x`, `dble(x)`, `pack(...)` and `x(indices)`.
At `-O0`, `-O2` and `-Ofast`, all other words of the descriptors were the same too, and either address may be on the stack.

**Narrowed.** The compiler knows what the library cannot. With `put` as a *generic* binding, gfortran 12, 14 and 16 refuse the call: "The upper bound in the last dimension must appear".
That holds for any bounds and any argument. It is more than the standard asks, so the check at run time stays, and `tests/clients/test_programs.py` fails if a compiler stops.

**What is left** is a program that passes the array to an `a(..)` of its own, and puts that. All three compilers give it and an empty copy the same `size`, bounds and `select rank` there.
A refusal would abort a sound rank in mid-run, as it runs out of particles, whereas this shows at a program's first step.
To refuse at the close a kind that was always empty would abort a rank that lies in a vacuum.

**Test.** `tests/known/samples/fortran_assumed_size_from_zero_is_put_as_empty.py`, which is expected to fail.
