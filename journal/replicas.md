# Keeping replicas identical

**Problem.** Each trainer runs the user's own optimizer, yet a version must name one bit pattern, for any model. The digest
is taken twice a round, and all of this should fit in about 10 ms for 1 M parameters.

## What it costs

Medians in ms, one thread, Adam with a cosine schedule, one short run on a shared machine (the constructor was timed once):

| Parameters | Write gradient | Apply (bare `step()`) | Apply with clipping | Digest | Save | Load | Constructor |
|---|---|---|---|---|---|---|---|
| 1 M | 0.64 | 2.82 (2.37) | 3.89 | 0.58 | 6.4 | 4.1 | 68 |
| 27 k | 0.03 | 0.24 (0.21) | 0.28 | 0.13 | 0.8 | 0.6 | 8 |

A round is 4.6 ms at 1 M. So the digest is never cached, which would hide the very corruption that it is there to catch.

## Threads

Measured before the design: Adam is bit-identical across thread counts, and differs between fused and unfused. Measured here:

| | Distinct results |
|---|---|
| `x.square().sum()`, 1 M floats, on 1, 2, 3, 4 and 7 threads | 2 |
| `x.norm()`, the same | 1 |
| Adam in float32, bfloat16 or complex64, on 1, 3 and 7 threads | 1 |
| Adafactor in float32 | 1 |
| Adafactor in bfloat16 | 3 |

The guess that `norm` would differ was wrong, but nothing promises that it will not, and `sum` does. Clipping therefore sums
squares in float64 in a fixed order, for about 1 ms a million. Plain SGD, Adam and AdamW on contiguous float32 or float64 keep
their threads. Every other optimizer steps on one: slower for a large model, but the same everywhere.

## Buffers travel as changes

A mean of values would round a constant buffer differently in each round, spoil a counter above 2^24, and make a mask of
`-inf` look like a bad gradient. A mean of changes is exactly 0 for all of those. A running minimum that starts at `inf` has no
finite change, so there the new value is sent. Extra state (`get_extra_state`) cannot be averaged, and is put back after each pass.

## One check for "not finite" and "too large"

If the sum of squares is finite in float32, every element is below 1.9e19, so no sum over trainers can overflow. That is one
pass, where a test for finiteness and a maximum would be two.

## The trial

The constructor takes three known steps from known weights twice, the second time through a save and a load, and does not reset
the random generator in between. That refuses optimizers that draw noise, hide state outside `state_dict` or need a closure.
The digest that results is the fingerprint: it differs with the learning rate, schedule, clipping or arithmetic, and not with the seed.
It does depend on how many steps the optimizer and scheduler have already taken, so all trainers must start with equally new ones.

`Optimizer.load_state_dict` casts state to its parameter's dtype, which would round NAdam's `mu_product` for a bfloat16
parameter, and it keeps the file's strides. The replica puts back the saved dtypes and the parameter's strides afterwards.

Not tried: any device but the CPU.
