# Overlapping the exchange with compute

**Verdict: we do not overlap.** It gives 1.4 to 1.8 times the goodput and a worse model after the same wall time.

## The problem

In the default workload a trainer spends about as long in `step` as it does computing, so goodput is under half of the
ideal. If `step` returned at once the two would overlap, but every gradient would be one version stale. Measured before the
design, at equal *rounds*, that raised held-out error from 17.2 to 21.5, or to 18.6 with extrapolated weights. Would nearly
twice the rounds pay for it?

## What was built

[patches/stale-gradients.patch](patches/stale-gradients.patch) applies to commit f316c55, and has the drivers too. With
`training.stale = "always"`, `step` waits only for the offer before, applies that version, and returns. The keeper accepts
a bundle whose digest is the current version's or the one before's, never across a restore, and the audit checks that.
*Extrapolated* takes the gradient at w(v) + (w(v) - w(v-1)), on a copy of the model in the user's loop.

`python -m benchmarks staleness never:.032 always:.006:.3 always+x:.012:.95` runs the turbulence example on the real system:

- Four ranks hold a half, a quarter and two eighths of the plasma. They offer a fixed 15,360 samples a second, three times
  what eight trainers could take with free communication. Batches are 64, half replayed.
- Compute is padded to 50 ms. **The exchange is mostly simulated**: this model's is short, so the keeper delays each
  decision by 40 ms. That makes the two about equal, which is the best case for overlap.
- The window is 30 s. The learning rate falls by the clock, to 0 at its end, so the schedule fits each variant's own rounds.
- The variants of a seed ran side by side, on a busy 32-core machine. Every run passed the audit.

## Loss at equal wall time

Seeds 0, 1 and 2. Loss is held-out error x1000. Goodput is fresh samples a second, taken as half of those in versions.

| Each at its best settings (Adam's rate, beta1) | Loss | Worst region | Versions | Goodput |
|---|---|---|---|---|
| **No overlap** (0.032, 0.9) | 20.1, 20.6, 21.5 | 61.3, 63.6, 66.0 | 278, 293, 291 | 2369, 2494, 2478 |
| Overlap (0.006, 0.3) | 26.2, 27.4, 27.1 | 73.3, 77.5, 77.7 | 497, 537, 537 | 4232, 4563, 4564 |
| Extrapolated (0.012, 0.95) | 21.9, 22.6, 22.6 | 64.1, 67.2, 68.4 | 493, 535, 533 | 4185, 4543, 4535 |

| All at the example's settings (0.004, 0.9) | Loss | Worst region | Versions | Goodput |
|---|---|---|---|---|
| No overlap | 30.0, 30.9, 29.6 | 80.4, 83.4, 82.0 | 273, 272, 285 | 2324, 2316, 2427 |
| Overlap | 29.7, 30.4, 29.1 | 79.2, 81.8, 79.7 | 487, 483, 522 | 4146, 4111, 4441 |
| Extrapolated | 24.9, 26.4, 25.5 | 70.9, 75.2, 74.5 | 483, 481, 520 | 4106, 4098, 4423 |

The settings were chosen in one process, on a fourth seed (`python -m benchmarks retune`). No overlap ran a little
below its best rate there, to be safe. The first four columns are at beta1 0.9:

| Loss at a rate of | 0.004 | 0.008 | 0.016 | 0.032 | Best of 16 to 24 settings | Best of 3 to 6, four times as long |
|---|---|---|---|---|---|---|
| Not stale, 290 rounds | 29.9 | 24.7 | 22.0 | 20.5 | 20.0 | 16.0 |
| Stale, 550 rounds | 28.5 | 27.7 | 37.5 | 322 | 26.2 | 19.7 |
| Extrapolated, 550 rounds | 24.7 | 22.5 | 22.9 | 52.8 | 21.9 | 16.6 |
| Not stale, 550 rounds: a free exchange | 23.1 | 20.2 | 18.8 | 17.7 | 17.7 | not run |

Staleness cuts the best learning rate about fivefold, and that costs more than the extra rounds give.

## Goodput on the default workload

One run each, of 25 s in place of 60, at that commit, with its pauses and no injected delay. Other work took about ten of
the 32 cores in both. The harness read each outcome one step later, and all of its checks held.

| | MB/s | Share of the ideal | Median gap between versions | Participation |
|---|---|---|---|---|
| No overlap | 615 | 0.46 | 93 ms | 0.99 |
| Overlap | 846 | 0.63 | 64 ms | 0.98 |

So even overlap did not reach 0.7 here. It cannot hide copying the batch, the digests or the optimizer's step.

## Why not

The job is an accurate model; goodput stands in for that only while a sample is worth the same either way. With each
variant tuned, overlap's loss is 26 to 33% higher, and 5 to 9% higher with extrapolation, on every seed. It would also cost:

- **The API.** `step` could no longer return its own batch's outcome, and a learning rate that works elsewhere could diverge.
- **The promises.** A gradient would be valid for two versions, so "applied at most once" would rest on the stager's
  bookkeeping as well as on the version number. "It learns" would need extrapolation, so two more copies of the weights.

## Limits

- **The verdict depends on tuning.** At the example's rate, extrapolated overlap wins by 14 to 17%, and plain
  overlap ties. But that rate is far too low for so short a run, and only the stale variants cannot raise it much. So a model
  whose rate is capped by something else may gain from extrapolated overlap. We tried one small model, with Adam.
- The last row of the tuning table is the prize for a faster exchange, which costs no staleness. We follow that instead.
- The patch has met pauses, but no crash, restore or partition.
