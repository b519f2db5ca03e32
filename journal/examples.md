# Examples with third-party physics

**The problem.** Until now Headrace had carried only a generator of our own. Examples on published codes must learn
something that can be checked, in a minute, on a machine of any speed. All figures are from a busy machine.

## The models

Offline, on two hw2d runs, with one seed each; how many times better than persistence on a third run:

| Model | Steps x batch | CPU-s | |
|---|---|---|---|
| **GELU, width 24, kernels 5-3-3-3** | 600 x 16 tiles | 6.0 | 35 |
| GELU, width 24, five kernels of 3 | the same | 8.6 | 31 |
| Products of channels, like the Poisson bracket; width 16, 5-3-3-3 | the same | 5.0 | 41 |
| **FNO, width 8, 40 modes** | 600 x 4 boxes | 14.5 | 8.8 |
| FNO, width 12, 32 modes | the same | 26 | 7.9 |
| Separable FNO, width 12, 48 modes | the same | 16 | 9.0 |

The plain ones won: the others gain too little for what a reader would have to understand.

## The parameter scan

Offline, on 13 members, with 60 CPU-seconds and one seed each. These are mean squared errors on a held-out member with c1 = 0.35, where persistence has 6.5, 11.2 and 14.9.

| Trained on | t = 1 | t = 2 | t = 4 |
|---|---|---|---|
| **Four steps of 0.5, in batches of 2** | 0.15 | 0.41 | 1.7 |
| The same in batches of 1 | 0.13 | 0.36 | 1.5 |
| One step of 0.5, in batches of 8 | 0.10 | 0.49 | 3.5 |
| Four steps of 0.5, without c1 | 0.17 | 0.52 | 2.2 |
| Four steps of 1 | 0.62 | 1.2 | 3.1 |

Rollouts lose on the first steps and halve the error at t = 4. Batches of 2 were kept so that a batch can mix fresh and replayed windows.
A sample is the whole box: a tile would need a halo of 20 cells for four steps. c1 stops at 1.2, about where RK4 with this time step would become unstable.

- **Persistence is a weak rival for long rollouts.** Once the fields have decorrelated, its error is twice that of predicting zero. So the picture shows both.
- **The default stock shed 56% of the windows,** as four members leave their spin-up together and put for a few seconds. With `stock = "memory"` none was shed,
  and the error at t = 2 for c1 = 0.13 was 0.95 and not 1.48. The first run was on a much busier machine, so not all of that is the setting's.
- **The scoring crawled,** for minutes a member, until it too was held to one thread. It runs outside the launcher, which does that for the rest.

The test runs four short members. In four runs its model was 4.5 to 7.8 times better than persistence after four steps, and the test asks for 2.
A wrong c1 made the error 20 to 48% larger.

## A test that does not depend on speed

The simulation runs a fixed number of steps, and in the hw2d test the stagers can hold all of them, so every machine trains
on the same samples. Only the number of versions varies, since batches shrink when training is ahead. So the learning rate
falls as 1 / (1 + version / 150) and aims at no last version. With two ranks, the CNN was 23 times better than persistence with
everything on 2 cores, and 27 times with both ranks on one core. The test asks for 5.

## What the codes showed

- **Numba ignores `OMP_NUM_THREADS`.** Four hw2d processes each started 32 threads, and a step took 1 s instead of 2.2 ms.
  The launcher now sets `NUMBA_NUM_THREADS` too.
- **Pairing particles by row can be silently wrong.** Of 399 pairs of steps in fbpic's moving window, 333 had the same
  electrons and 47 another number, which Headrace drops. But 19 had the same number and other electrons. The example first
  masked by id. Now a paired kind must declare `match`; see [cutting.md](cutting.md).
- **A batch could not list its fields**, which made generic code awkward. `samples.names` does.
- **Wrong guess: that the FNO would break the replicas.** Complex parameters, Tucker factors, group and batch norms and the
  `_metadata` entry all saved, loaded and digested alike at the first try. Only the export to safetensors refused that entry.

## Installing

The `examples` extra adds about 580 MB and 27 s to an environment that has PyTorch, and pulls in no other PyTorch and nothing
of CUDA. neuraloperator requires wandb, and wandb 0.32 requires opentelemetry 1.43 or later, while torchft needs 1.39.1.
Installing the `peers` extra afterwards left both importable, but `pip check` failing. wandb 0.28.1 needs no opentelemetry, so
`constraints.txt` stops there. The extra itself has no cap, since only the benchmarks need torchft.

## The scan's figures for each held-out member

The table has the mean squared error of the three fields, as *model / persistence*, over eight rollouts of each held-out member. Those are for `SEED=0`, as is the picture.
In brackets is how many times better than persistence the model was: the least and the most for seeds 0, 1 and 2.

| Held-out c<sub>1</sub> | t = 0.5, one step | t = 2, as trained | t = 4 | t = 12 |
|---|---|---|---|---|
| 0.13 | 0.154 / 4.38 (25-29) | 0.95 / 16.4 (14-18) | 4.06 / 22.1 (4.6-5.4) | 22.3 / 29.0 (1.2-1.3) |
| 0.35 | 0.048 / 2.08 (39-43) | 0.25 / 10.6 (38-43) | 1.02 / 14.3 (12-14) | 13.5 / 16.8 (1.2) |
| 0.62 | 0.026 / 1.22 (39-56) | 0.15 / 7.49 (41-62) | 0.68 / 11.2 (14-20) | 10.2 / 13.8 (1.3-1.4) |

- **It beats persistence at every step, but has no skill beyond t = 7 to 10.** From there, predicting zero everywhere has the smaller error.
  Persistence is itself worse than that from about t = 1.5, so the last column shows only that the rollouts stay bounded.
- **It uses c<sub>1</sub>.** Told one that is wrong by a factor of 4, its error at t = 2 is 3 to 10 times larger.
- **This is interpolation.** Each held-out c<sub>1</sub> lies between others that were trained on. Nothing here tests one beyond the scan.

A run took 160 to 190 s on a busy machine, made about 2,000 versions, and blocked no rank for more than 30 ms. Of 2,904 windows, 2,457 were used and
351 held out. The other 96 are each member's last four, which are dropped as `no_target`. Every audit passed.
