# bfloat16 on the wire

A large model's round is bound by bytes ([allreduce-speed.md](allreduce-speed.md)). Measured before the design,
gradients sent as bfloat16 learnt as well as float32: error 17.2 / 51.8 for both.

## Where to narrow

| Option | Verdict |
|---|---|
| Stagers narrow each slice as they send it | Not built. Shared memory would still carry float32, and each hop adds two passes in NumPy, which has no such type. |
| The whole vector is bfloat16 | Wrong: a counter's change of 1,001 would arrive as 1,000. |
| The trainer packs two gradients into each float32 element; flags and buffers follow, whole | Chosen. |

With the last, slicing, checksums, the log and catching up do not know of it: only `core/sums.py` and
`trainer/gradients/gradients.py` do. A value is rounded three times (by its trainer, as a group's sum, and as the mean), or four
if a node has several trainers. Sums are in float32, and ties go to even. Each sum is made once and copied, so all
replicas get the same bits. Whether a gradient is finite is tested before narrowing: read as float32, a pair would
hide a NaN in its lower half.

Narrowing at first took a second pass over the model, 35-48 ms for 64 MB. In chunks that stay in cache it takes 16-19.

## What it buys

One run on a shared machine, 32 trainers and 64 MB, where Gloo took 175 ms in float32:

| | Offer to update, ms | A stager's CPU, ms | Bytes sent, over the model's size |
|---|---|---|---|
| float32 | 295 (282-402) | 158 | 1.94 |
| bfloat16 | 207 (196-228) | 90 | 0.97 |

`python -m benchmarks precision` judges it by held-out loss at equal wall time: the turbulence surrogate widened to two
million parameters, 8 trainers of which two stall now and then. Only two pairs of 15 s were finished, on the busy machine:

| float32, bfloat16 | Versions made | Loss at 15 s | Loss at version 150 |
|---|---|---|---|
| Seed 0 | 154, 239 | 0.0303, 0.0269 | not taken |
| Seed 1 | 265, 239 | 0.0262, 0.0277 | 0.0305, 0.0316 |

A whole run at 5fa1fac, three seeds of 30 s on a quiet machine of 8 cores, agrees: bfloat16 made 1.00 of float32's versions, with 0.997
of its loss at equal time and 0.993 at an equal version.

Neither wins: the loss followed the number of versions, and that followed the machine's load. So float32 stays the
default, since it rounds nothing that the user did not ask for, and bfloat16 is for models whose step is mostly exchange.

## Native sums

In NumPy, adding bfloat16 pairs took nearly twice as long as adding the same parameters in float32, since each term
needs three passes. Once the bytes move outside the interpreter lock that is the hot spot, so `core/_sums.c` does each
operation in one pass and releases the lock. Milliseconds for 25 M parameters on one core, float32 / bfloat16, as the median
of three runs on a shared, busy machine (runs differed by up to a factor of two for native float32 scaling, and less elsewhere):

| | Before | Native | Its NumPy fallback | Before, on 1 MB in cache | Native, in cache |
|---|---|---|---|---|---|
| Sum of four terms | 22 / 40 | 17 / 9.5 | 32 / 46 | 11 / 32 | 7.1 / 6.2 |
| Mean of two terms | 22 / 27 | 12 / 9.1 | 18 / 35 | 7.9 / 24 | 6.4 / 7.0 |
| A trainer's scaled copy | 11 / 16 | 10 / 6.1 | 19 / 34 | 7.7 / 12 | 2.6 / 4.0 |
| Copying / widening the mean | 6.7 / 6.5 | 7.3 / 5.8 | 7.8 / 15 | 1.8 / 2.9 | 1.8 / 1.7 |

From memory, which is where a large model is, bfloat16 is now the faster in every row. On data that is already in cache
the rounding shows, and it can still be the slower by 1.4 ms. The fallback is slower than the old code, because it looks for NaNs in order to write
the same bits as the native half (which NaN a sum yields otherwise depends on the processor), and rounds without PyTorch.

The first native float32 mean was twice as slow as NumPy in cache: GCC had turned the load of the first term into a
`memcpy` through the stack. A pragma forbids that.
