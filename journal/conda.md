# conda-forge's Python

**Problem.** Under Miniforge, `pip install` succeeded and then every role died of an `AttributeError`. Those builds are made against a C library from before `memfd_create`, so `os` and `fcntl` lack it and the seals, on any kernel.

**How much is missing.** We compared the names in 13 standard modules between conda-forge's 3.11.17 and a 3.11.7 built here. It lacks 68, of which the source used 8, in 10 files. All were about files in memory.

| Option | |
|---|---|
| Use `os.memfd_create` where it exists, and the C library elsewhere | Two paths, of which each machine tests one |
| A native module | Ranks must work without a compiler |
| The system call by its number | A table for each processor, only to serve a C library older than 2.27, on which PyTorch's wheels do not load |
| **Always the C library, through `ctypes`** (`core/memory_files.py`) | One path |

`ruff` bans the missing calls in the source, and `tests/docs/test_conda.py` runs the tutorial on that Python.

**A wrong guess.** The test first looked for "conda-forge" in `python -VV`, which that build no longer prints. It now asks for `sys.base_prefix`.

**Tried since.** Under that Python, the tests of TLS and of followers pass, as do a team's restart, retrain and resume by `torchrun`, and two of the bridge's.
