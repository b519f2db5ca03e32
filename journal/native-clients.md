# The C library and the Fortran module

**Problem.** Simulations are compiled MPI programs. They need a rank's side of the ring with the same bound and records
as the Python one, also when no other process is up. All that follows the ring stays in Python.

## How it learns its settings

It needs the seed, the deadline, the ring's size, the weights, and two keys derived from the secret.

| Option | |
|---|---|
| The feeder writes them into the ring | No. With the feeder late or never started, the first puts would draw tickets from the wrong seed, and the ledger would name the wrong samples. |
| A third, simpler file that `headrace init` derives | No. It goes stale when `run.toml` is edited, and a rank may start before anything could refresh it. |
| A TOML library | Debian 12 packages only C++ ones, which would put a C++ runtime in every Fortran program. |
| Read `run.toml` in C | Chosen: 130 lines that report each value with its path. Tests hold it against Python's reading, on five spellings and on 1,500 damaged files. |

Hashing is not ours to write. xxHash is compiled in from the system's header, so no node needs it at run time. HMAC comes
from the system's libcrypto, which is on any node that has SSH. Opening took 0.4-0.7 ms, with libcrypto already loaded.

## The copy

One rank puts 1 GiB into a reserved ring, with no feeder and a deadline of 400 ms. Milliseconds, three runs each, on a
32-core EPYC virtual machine with a load between 10 and 70. A plain copy beside them took 94-127 ms.

| | C | Python |
|---|---|---|
| Samples of 64 KB | 126, 130, 166 | 122, 113, 116 |
| Samples of 1 KB | 395, 381, 387 | 400 (kept 0.92), 205, 186 |
| Ragged samples of 128 bytes | 400-401, keeping 0.52-0.56 | 397-400, keeping 0.42-0.60 |
| A whole mesh | 116, 117, 118 | 104, 104, 101 |
| The same without its ghost cells | 135, 129, 125 | 170, 172, 168 |
| One 8-byte component of 32-byte particles (256 MiB) | 101, 101, 115 | 102, 100, 100 |

With `memcpy` in place of streaming stores, 64 KB samples took 216-312 ms and the mesh 184-230. **Samples of 1 KB are up to
twice as slow as from Python**, and in other runs lost as much as 38% to the deadline. Fetching ahead and a higher threshold
for streaming did not cure that, and the cause was not found. The longest put of any run was 403 ms.

A later look, from a C program, did not find that gap. 512 MB of 1 KB samples took 153 and 166 ms of CPU time from huge pages, which NumPy asks for,
and Python took 200. From `malloc`'s ordinary pages C took 256 and 306. The load was about 50, and other sizes varied twofold between runs.

## Fortran's arrays

Transposing would keep the order of the indices, but turn one plain copy into a strided one. Axes are reversed instead, as
HDF5 does. Strides come from the array's descriptor, so the compiler never packs a section outside the deadline.

A field is made before the put and must point at the real array. So it takes its array as a pointer, and an expression
does not compile. The price is the `target` attribute.

## What went wrong

- **gfortran 12 passed `particles%id` with the address of `particles`.** The wrong values arrived, and nothing failed but the
  comparison with NumPy. Of fourteen ways to declare the argument, one refuses temporaries, takes any rank and
  gets the address right: a pointer, in a `bind(c)` function. That needs gfortran 12, and for the strides a function written in C.
  A section of a pointer to a component was
  wrong in every way that compiled, and the guide warns of it. The compiler's own `q => p(2:)` is wrong too, and the result looks
  just like a pointer to the next component, so no module could detect it.
- **A kind that got no time could starve for good.** Its need was guessed as one deadline, while the kind before it had measured
  hundreds. Its share was then less than the other's last chunk. Python hid this by stopping a chunk early. Both now guess
  the largest need of the step.
- Giving up a chunk at the deadline could waste a kind's whole share on strided data. Chunks are now bounded in runs as well as
  in bytes, and are finished unless they are a single sample.
- GCC removed a function that only prefetched, as having no effect.
- Under `headrace run`, all the ranks of an `mpirun` would inherit `HEADRACE_RANK=0`. Hence `--mpi`.
- Python ignores `SIGXFSZ` and traps no floating-point error; a Fortran program may do neither. The library checks the
  limit on file size first, and never compares a NaN.
