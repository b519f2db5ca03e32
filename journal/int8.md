# Eight bits on the wire

## The problem

At 25 M parameters, 500 ms of compute and 1 Gbit/s (`weather`'s `thin`), each of 8 nodes sends 176 MB of float32 a version, which takes 1.4 s. Nothing but fewer bytes helps.
With bfloat16, trainers computed for 0.443 to 0.456 of the time in six runs of 15 s, which is less than under DDP's 16-bit hook. Eight bits make it 45 MB, or 0.36 s: about the length of the backward pass.

## The format

A prototype had settled three things. A scale for each 128 values, with stochastic rounding, gave 0.999 to 1.002 of float32's held-out loss on the example; four bits gave 1.004 to 1.011.
Error feedback is out, since it puts one gradient in several versions, which breaks P5. And one value in each block that is 10,000 times the others raised the loss 3.6 to 4.2 times, so a guard is needed.

| Guard | For | Against |
|---|---|---|
| The prototype's: the block goes as bfloat16 | 1.000 with those outliers | A block has two sizes, and which one is known only after each sum. Slots, results, the log of updates, frames that are read in place and a GPU's copies all rely on fixed places. Each would need room for the worst case, and a compacting pass. The prototype had this guard only in its study of the loss, never on its wire. |
| **The same 128 bytes, read as small floats** | One size, so the protocol does not know of int8, except that slices end at blocks. It costs no bytes, so it can act early. | A guarded value keeps 2 to 4 bits of mantissa, not 7 |

- The guard acts when an eighth of the nonzero values are under one step. The prototype's waited for half.
- No block spans two parameters, so a bias is never rounded by its neighbour's scale.
- A sum's noise is a hash of its block's values and its place. A seed from the version or the attempt would have had to travel, and a repaired row would have had other bits.
  A trainer adds a new seed for each gradient, or one that never changes would always be rounded the same way.
- Flags and the statistics of buffers follow the blocks in float32.

## Held-out loss

`python -m benchmarks rounding`: eight trainers, 1,000 versions of Adam, the real writer and sums. Int8's loss over float32's:

| Model | Seeds 0, 1, 2 | Mean (target: 1.005 or less) |
|---|---|---|
| The example | 0.9995, 0.9999, 0.9998 | 0.9998 |
| An FNO on Burgers' equation | 1.0033, **1.0059**, 1.0012 | 1.0034 |
| A transformer on the same | **1.0051**, 0.9984, 1.0034 | 1.0023 |

These models have under 100,000 parameters. Nothing larger was trained.

### What the guard gains by itself

The same ratio for seed 0. For the outliers, each block's first value was multiplied before it was sent, and divided afterwards.

| | No guard | It acts at half | **At an eighth** |
|---|---|---|---|
| The example, outliers of 100 | 1.032 | 1.007 | 1.001 |
| of 10,000 | 1.94 | | 1.000 |
| of 10^8 | | | 1.002 |
| The FNO as it is | 0.997 | 1.000 | 1.003 |

So the prototype's threshold would miss the target at 100. We had expected the FNO to need the guard, since its gradients fall steeply with the mode. It does not, and may do a little better without: one seed cannot tell.

## The kernels

Nanoseconds of one core for a value, over 16 M values, on an AMD EPYC with AVX-512. Writing a float32 gradient into its slot takes 0.3.

| | Pack | Sum of four | Widen |
|---|---|---|---|
| C | 0.31 | 0.46 | 0.24 |
| C, every block guarded | 0.39 | 0.79 | 0.18 |
| NumPy | 11 | 15 to 18 | 1.5 |

So in C packing costs what the copy did. NumPy is right, and too slow to gain much: 0.28 s to pack 25 M values.

A GPU packs with plain PyTorch operations, several dozen for each 4 M values. They give the same bits on a CPU. **They have not been run or timed on a GPU.**

## Changing the wire

`status` advises int8 only once a run is under way, and a run used to refuse a trainer with another wire. Such a trainer has another fingerprint and the same structure, as one with other hyperparameters has,
and no checkpoint depends on the wire. So the refusal was deleted, and a run resumes on any wire.

## Speed: both targets are missed

With slices of up to 4 MiB, as float32 has: three runs of `thin` as frozen. The three systems ran at the same time, each on 10 cores of one machine. The first run lost cores to its host.

| Share of the time spent computing | Runs | Headrace's ratio to it | Target |
|---|---|---|---|
| Headrace with int8 | 0.478, 0.487, 0.497 | | |
| DDP | 0.274, 0.287, 0.287 | **1.70 to 1.75** | 2.4 |
| DDP with its 16-bit hook | 0.464, 0.484, 0.483 | **1.01 to 1.03** | 1.45 |

A version took 1.0 s, although its bytes need 0.36 s, so int8 was only 8% faster than bfloat16. Four nodes on four busy cores gave 1.77 and 1.03, which we first blamed on the cores.

### Smaller slices

Slices are cut by bytes, so 24 of this vector's 26 MB were in eight slices of 3 MB, one for each root. A hop to or from three row-mates then takes 72 ms, and the stages hardly overlap.
We timed a lower limit with `weather --only thin --systems headrace --seconds 15`, alternately, on 32 idle cores.

| Largest slice | Share of the time spent computing | Median gap between versions, ms | Stagers' processor time in the window, s |
|---|---|---|---|
| 4 MiB (2570e2a5) | 0.513, 0.510, 0.512 | 959, 983, 972 | 38, 43, 38 |
| **1 MiB (6c1b0e9b)** | 0.632, 0.636, 0.630 | 794, 783, 790 | 50, 48, 49 |

That gains 23% by itself, for about the same processor time a version. The limit is lower for int8 alone. A large model then has about as many slices as in float32, and the other wires are cut as before.
Int8 on fast links was not timed with it, and nor were still smaller slices.

One run of `thin` as frozen then gave 0.639, against DDP's 0.292 and 0.498 with its hook. The systems took turns on all 32 cores. Both targets need a share of about 0.72, or a version of 0.69 s in place of 0.78.
