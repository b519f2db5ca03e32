# A mean that is applied one version late

**Verdict: not built.** With half as many versions again, it still ends at a higher held-out loss on an FNO, and on a transformer in all but one run.

## The problem

Trainers [stand idle for half of the time](trainer-seconds.md). A late mean would hide the sum, the decision and part of the wait for the slowest. From that account it could make about 1.4 times as many versions a second, and at the very most 1.65.
It was to be built if it reached the same loss 10% sooner on both models. So it may need 1.25 times the versions, and at the very most 1.5.
[An earlier trial](overlap.md) was of one small perceptron, on waves that solve no equation.

## The trial

`python -m benchmarks late` runs offline, in under an hour of one core for each model. The data is forced two-dimensional turbulence from a spectral solver: 20 flows to train on and 4 held out, of 200 snapshots each, on 32 by 32 cells.
Both models predict the next snapshot, in batches of 32, under Adam with clipping and a rate that falls to 0 at the last version. Predicting no change gives a loss of 272.

Each way's rate and beta1 were tuned on one seed, at 1,000 versions in step and at 1,200 if late, until no neighbouring setting was better. *Extrapolated* takes the gradient at the old weights plus the last update. These are three other seeds.

| Held-out loss, times 1,000 | Rate; beta1 | 1,000 versions | 1,200 | 1,500 |
|---|---|---|---|---|
| An FNO of 0.2 M values, in step | 0.032; 0.8 | **36.9, 37.0, 36.4** | | |
| Late | 0.008; 0.5 | 50.0, 50.6, 50.6 | 47.5, 48.3, 48.2 | 45.1, 46.0, 45.4 |
| Extrapolated | 0.016; 0.9 | 42.8, 43.0, 42.6 | 41.0, 41.3, 40.9 | 39.2, 39.5, 39.2 |
| A transformer of 0.06 M, in step | 0.032; 0.9 | **114, 104, 111** | | |
| Late | 0.008; 0.5 | 129, 129, 129 | 126, 126, 126 | 123, 124, 123 |
| Extrapolated | 0.008; 0.9 | 123, 123, 123 | 121, 121, 112 | 118, 117, 100 |

Lateness lowers the best rate two to four times, as it did before, and more versions do not make up for that.

## Limits

- The models and the runs are small. A model whose rate is capped by something else may lose less: at a rate of 0.008 the FNO in step gave 41.3, and extrapolated 43.5 after 1,200 versions.
- The transformer's loss leaves a plateau near 120 at a time that depends on the seed, so its figures are noisy.
- The samples were shuffled, and nothing was streamed.
