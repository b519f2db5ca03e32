# The ring between a rank and its feeder

**Problem.** A rank must get rid of 1.46 GB within 500 ms whatever the rest of the run is doing, and every drop must
reach the ledger, also when the feeder dies. `docs/ring.md` has the format.

## Options

| Option | Numbers | |
|---|---|---|
| A send queue in the rank, as in ADIOS2 SST | Measured before the design: a reader paused for 2 s blocked the writer for 1.9 s, even under `Discard` | No |
| An I/O thread in the rank | Measured before the design: 0.15 GB/s beside pure Python, against 2.95 GB/s in its own process | No |
| Fresh shared memory for each step | Measured before the design: 1.2-2.4 s for 1.46 GB, against 90-128 ms when pre-faulted | No |
| A file that grows and is mapped again | Measured before the design: 650-760 ms into memory that is resident but newly mapped | No |
| One sparse memfd of the greatest size, mapped once | Below | Chosen |

Capacity is then only a number in the rank's allocator: three times its largest step, from 64 MB to `ring_mb`.

A true circular buffer was rejected on paper: one block waiting on a frozen stager would dam everything behind it. Data
comes back by the chunk and slots by the put, in any order. Slots are kept until their rows are durable, which makes the
ring the feeder's write-ahead log at no extra cost.

## Measured

One rank puts 1.46 GB with no feeder, on a shared 32-core EPYC virtual machine with a load of about 6. The deadline is
400 ms. A plain copy beside each put took 132-179 ms, and once 320 ms.

| Samples | Reserved | Put, ms | Kept |
|---|---|---|---|
| 64 KB | yes | 322, 335, 324 | all |
| Ragged, 4,096 rows of 16 bytes | yes | 376 | all |
| 1 KB | yes | 400, 400 | 0.81, 0.76 |
| 64 KB | no | 399, 398 | 0.39, 0.41 |
| Ragged, 8 rows of 16 bytes | no | 398 | 0.15 |
| 64 KB, Fortran order | no | 392 | 0.07 |
| One sample | no | 401 | none |

The deadline holds, but **the aim of 1.5 times a plain copy is missed: it is 2.4.** The first guess was the permuted
order of reading. That is the smaller part (ms, two or three runs each):

| Copy into the ring | glibc's defaults | Streaming stores from 32 KB |
|---|---|---|
| One `memcpy` | 124, 122 | 131, 131 |
| 4 MB at a time, in order | 238, 234 | 132, 134 |
| 64 KB at a time, in order | 243, 240 | 155, 156 |
| 64 KB at a time, in ticket order | 311, 291, 313 | 160, 160, 159 |

glibc bypasses the cache only for very large copies, so any copy that stops to look at the clock costs double. The right
column is the same code under
`GLIBC_TUNABLES=glibc.cpu.x86_non_temporal_threshold=0x8000:glibc.cpu.x86_rep_movsb_threshold=0x8000`, and is 1.2 times a
plain copy. That setting changes the simulation's own copies too, so the library does not ask for it. This is the profile
that would justify a small native gather with streaming stores. Touching each page after `MADV_POPULATE_WRITE` gained
little (284, 291). The native gather has since been written: see [handoff.md](handoff.md).

## Memory order

The C library always stored with release order and loaded with acquire order. The Python library and the feeder used plain `memoryview` items, which
have that order on x86 only, and nothing refused to start elsewhere. On ARM a feeder could have seen `published` before the sample's bytes, and
checksummed stale ones; or a rank could have overwritten a chunk that was still being read. This was found by reading.

| Option | |
|---|---|
| Refuse everything but x86-64 | Shuts out Grace Hopper. Kept only as the fallback. |
| Call libatomic through `ctypes` | Needs no compiler, but a library that may be absent, and a foreign call for every word. Not built. |
| Fences at the few places that publish | Recovery also relies on the order of `sent` and `sender`, and of the tally's words. One forgotten place would be silent. Not built. |
| **An array type in C whose every load acquires and every store releases** | Chosen: `core/atomics.py`. It stands in for the `memoryview`. A load and a store take 24 ns together, against 27 (x86, a shared machine). |

`tests/producer/test_aarch64.py` cross-compiles both libraries, finds `stlr` and `ldar` in them, and runs the conformance tests on Debian's Python for ARM
under qemu-user. **That shows no weak ordering:** qemu gives its guest the host's order, so on x86 a missing fence would pass. Nothing has run on a real ARM processor.

ARM kernels often have pages of 64 KiB, and the data began at an odd multiple of 4 KiB. The `madvise` by which a put gives memory back would then have raised into
the simulation. The names' region is now 60 KiB larger, which aligns the data. That too was found by reading, and no such kernel was tried.

## Known limits

- `close` does not unmap, because that could take longer than the deadline. The feeder empties a finished ring instead.
