# Does the stream teach as much as a disk would?

**Problem.** Every earlier figure for learning used a formula in place of a solver, or tiles, and none said what a user would lose by simply writing a subsample to disk.

**Decision.** `examples/mpi_fno` is a pseudo-spectral Hasegawa-Wakatani solver on MPI ranks, with a whole-field FNO. `python -m benchmarks science` trains it on the stream with default settings, and then offline on the very same fields:
from the same first weights, for as many updates of the same sizes. [The guide](../docs/guides/examples.md#whole-fields-from-an-mpi-solver) has the figures. Every sample that a trainer got was held against the ranks' own file, bit for bit.

## Making rollouts stable

A model that is trained on one step blows up in a long rollout, and the spectrum's error then measures only when. These are offline, with 1,500 updates on 3,000 windows, from one run each.

| | One-step error | The spectrum's error |
|---|---|---|
| The FNO alone | 0.049 | 3.6 |
| Noise in the input, up to 0.7 | 0.057 | 0.88 |
| **That, and the known viscosity applied exactly** | 0.059 | 0.24 |
| The viscosity, and every other input taken from the model's own last step | 0.064 | 0.32 |

## The benchmark ran twice

Both had seeds 0, 1 and 2, two ranks, and busy cores. Each cell has the three seeds.

| | Streamed | All on disk | 1 in 20 | 1 in 100 |
|---|---|---|---|---|
| Noise 0.7: one-step error | 0.055, 0.062, 0.061 | 0.050, 0.055, 0.058 | 0.051, 0.060, 0.059 | 0.072, 0.077, 0.080 |
| Its spectrum's error | 0.82, **9.96**, 0.11 | 0.39, 0.13, 0.15 | 0.27, 0.14, 0.17 | 0.16, 0.14, 0.17 |
| Noise 1.2: one-step error | 0.066, 0.075, 0.072 | 0.064, 0.067, 0.069 | 0.065, 0.072, 0.072 | 0.083, 0.092, 0.090 |
| Its spectrum's error | 0.25, 0.30, 0.31 | 0.46, 0.32, 0.34 | 0.40, 0.31, 0.33 | 0.42, 0.36, 0.41 |

**The first missed the spectrum's target by far:** 16 for 1.15, with 1.09 for the one-step error. One streamed model's rollout blew up, and another's and one offline model's had begun to.
We then raised the noise for all four trainings, once, and kept what came: 0.77 and 1.07. So that ratio was met only after a change made with the first result in hand.
More noise makes every model too smooth, so 0.77 does not say that the stream is better. Three seeds cannot say whether streamed models are less often stable either.

## What it shows

- **One window in 20 on disk is as good as the stream,** at a tenfold overload: 0.98 of its error. The trainers take one in 10, and windows that are five units of time apart are already nearly independent.
- **One in 100 is 1.24 times worse,** where a first trial with another model had 4.2. Here 300 whole fields are still much data for an FNO, which shares its weights over the box.
  The stream's gain is therefore where a disk takes far less than the trainers do. `plan --disk-gb-s` makes that comparison.

## Wrong guesses

- That a clock could set the overload. On crowded cores an MPI solver with 40 all-to-alls a step fell from about 200 steps a second to 20, and the overload to 5. Each side now waits for the other's progress.
- That the FNO could be wrapped in a module. neuraloperator adds an entry to its `state_dict` with no prefix, which the wrapper cannot load, under plain PyTorch too.
