# Bug 460: in Fortran, `a(0:*)` is put as empty, unless its kind has a tile

**How it shows.** The put succeeds, its receipt has `offered` at 0, and no sample arrives. It is what is left of [438](bug-438-fortran-assumed-size.md).

**Cause.** gfortran 12 gives it the bounds `0:-1`. So it does every empty copy of its own: `particles%x`, `2*x`, `dble(x)`, `pack(...)` and `x(indices)`.
At `-O0`, `-O2` and `-Ofast`, all other words of the descriptors were the same too, and either address may be on the stack.

**Narrowed.** The compiler knows what the library cannot. With `put` as a *generic* binding, gfortran 12, 14 and 16 refuse the call: "The upper bound in the last dimension must appear".
That holds for any bounds and any argument. It is more than the standard asks, so the check at run time stays, and `tests/clients/test_programs.py` fails if a compiler stops.

**What was left** was a program that passes the array to an `a(..)` of its own, and puts that. All three compilers give it and an empty copy the same `size`, bounds and `select rank` there.

| Option | |
|---|---|
| Take it as empty | The bug. We kept it for a while, since it shows at a program's first step. |
| Refuse at the close a kind that was always empty | It aborts a rank that lies in a vacuum, and misses a kind that two procedures put. |
| Ask every put of a copy to vouch for itself | It would show at the first step, but breaks each `dble(phi)` that is never empty. |
| A constant `may_be_empty=.true.` | A wrapper would pass it always, and `a(0:*)` would be silent again. |
| **Refuse just the put that is in doubt, unless it has `empty=(n == 0)`** | Chosen. Its offsets, or another array with no samples, say the same. The rule for kinds with a `tile` is gone. |

**Cost.** A sound program that lacks `empty=` meets the refusal in mid-run, as a rank runs out of particles. To abort the rank there would lose the rest of its stream.
So this one failure, without `stat`, is written once and makes the rank end as `aborted`, but its other puts go on.

**The same rule covers a last extent of -1,** which `a(*)` shares with `x(2:n - 1)` at n = 1. That was at first refused outright, which ended a sound rank's stream, and `empty=` did not help.

**Test.** `test_a_fortran_array_that_may_be_unbounded_is_empty_only_if_the_put_says_so`, in `tests/clients/test_programs.py`.
