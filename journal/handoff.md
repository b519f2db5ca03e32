# A native gather for `put`

**Problem.** A put should cost at most 1.5 times a plain copy, and cost 2.4 ([ring.md](ring.md)). glibc writes past the
cache only in copies far larger than a sample; in smaller ones it first reads every line that it is about to overwrite.

All figures are from a shared 32-core Xeon virtual machine that was busy, so they are CPU time unless said.

## Options

1 GiB into shared memory in ticket order, in C, ms, one run each. One `memcpy` of it all took 104-106.

| Copy of each sample | 64 KB | 1 KB |
|---|---|---|
| `memcpy` | 220 | 298 |
| SSE2 streaming stores | 136 | 374 |
| The same, prefetching into the next sample | 118 | 241 |
| The same, four pages at a time, as glibc does | 115 | 304 |
| **AVX2 streaming stores, prefetching** | 106 | 188 |
| AVX-512 | 109 | 182 |

Huge pages for the ring (`MADV_COLLAPSE`) took that to 98 and 160, but made reserving four times as slow. Asking glibc to
stream through its tunables works too, but changes the simulation's own copies.

So `core/_runs.c` is one function that copies runs of bytes. It serves dense and ragged fields, samples larger than a
chunk, and the trainer's batches. `pip install` builds it if it can; otherwise, and for arrays that are not contiguous,
NumPy does as before. Hashing while copying was left out: the feeder chooses the blocks, after the copy.

| A put of 730 MB over a plain copy, one run | NumPy | Native |
|---|---|---|
| 64 KB | 2.6 | 1.24, and 1.46 in another |
| 4 MB; 10 MB | 2.3; 2.4 | 1.2; 1.1 |
| Ragged, 64 KB on average | 2.8 | 1.2 |
| 1 KB | 3.1 | 1.9 |
| Ragged, 1 KB on average | 6.3 | 2.6 |
| 256 bytes | 5.0 | 2.8 |

The first native version took 2.9 at 1 KB. It added up the sizes of samples that are all alike, and looked only one
sample ahead. **Small samples still miss 1.5**: the copy alone is 1.7 at 1 KB, as each sample starts with a cache miss.

## `python -m benchmarks handoff`

1.46 GB of 64 KB samples a step, wall time of the slowest rank with nothing excused, one run each.

| | Plain copy, ms | Put, ms | Ratio (median) | Longest, feeder paused | And dead |
|---|---|---|---|---|---|
| 8 ranks, NumPy | 23-34 | 45-64 | 1.94 | 159 | 59 |
| 8 ranks | 31-37 | 27-37 | 0.96 | 215 | 46 |
| 1 rank | 119-235 | 141-154 | 1.09 | 400 | 401 |

The puts of 400 ms are the deadline at work: one step is reserved, so with the feeder away the next ones touch fresh
memory, and what does not make it is dropped and reported.
