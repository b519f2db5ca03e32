# bfloat16 on the wire

A large model's round is bound by bytes ([allreduce-speed.md](allreduce-speed.md)). Measured before the design,
gradients sent as bfloat16 learnt as well as float32: error 17.2 / 51.8 for both.

## Where to narrow

| Option | Verdict |
|---|---|
| Stagers narrow each slice as they send it | Not built. Shared memory would still carry float32, and each hop adds two passes in NumPy, which has no such type. |
| The whole vector is bfloat16 | Wrong: a counter's change of 1,001 would arrive as 1,000. |
| The trainer packs two gradients into each float32 element; flags and buffers follow, whole | Chosen. |

With the last, slicing, checksums, the log and catching up do not know of it: only `stager/sums.py` and
`trainer/gradients.py` do. A value is rounded three times (by its trainer, as a group's sum, and as the mean), or four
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
