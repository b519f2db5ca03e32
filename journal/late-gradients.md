# A late gradient: discard it, or apply it one version late?

**Verdict: discard it.** Applying it raises goodput by 1 to 32%, but gave a higher loss in all 15 pairs of runs, and two blew up.

## The problem

A round closes without its stragglers. We discard their gradients, put the samples back, and give smaller batches to a
trainer that keeps missing. That wastes compute. Measured before the design, at equal rounds, held-out error was 17.5 that
way and 18.2 with gradients applied one version late; but that gave no credit for the work saved.

## What was built

[patches/stale-gradients.patch](patches/stale-gradients.patch) applies to commit f316c55. A bundle that misses its round
is scattered again in the next, and the keeper accepts it if its digest is that of the version before. There are two forms:

- **Late, waits** (`training.stale = "wait"`): `step` waits for its verdict as ever, so a late trainer sits out a round.
- **Late, goes on** (`"go"`): `step` returns at the next version, so a slow trainer has a full batch in every round.

The experiment is [overlap.md](overlap.md)'s: uneven ranks, a fixed load of three times the ideal, 50 ms of compute, 40 ms
added to each decision in place of a large model, 30 s, and variants side by side on a busy machine. Two of the eight
trainers are odd. Each variant's learning rate is in brackets: for the late ones, the best of three in pilots on a fourth seed,
with slow trainers.

    python -m benchmarks staleness never:.032 wait:.024 go:.016 --trainers slow

## Results

Seeds 0, 1 and 2. Loss is held-out error x1000, goodput is fresh samples a second, and the shares are of applied samples.
Every run passed the audit.

| Slow: twice the time a sample | Loss | Worst region | Versions | Goodput | Stale | Odd quarter's share |
|---|---|---|---|---|---|---|
| **Discarded** (0.032) | 21.0, 22.7, 23.1 | 63.1, 68.1, 69.8 | 252, 245, 250 | 1835, 1793, 1824 | 0%, 0%, 0% | 12%, 13%, 13% |
| Late, waits (0.024) | 22.4, 107.6, 24.7 | 66.1, 167.9, 72.8 | 259, 259, 257 | 1929, 1811, 1917 | 14%, 22%, 14% | 14%, 15%, 14% |
| Late, goes on (0.016) | 24.6, 26.1, 25.7 | 69.6, 74.5, 73.9 | 278, 269, 278 | 2366, 2289, 2357 | 25%, 25%, 25% | 25%, 25%, 25% |

| Jittery: 30% of batches take 25 to 100 ms more | Loss | Worst region | Versions | Goodput | Stale | Odd quarter's share |
|---|---|---|---|---|---|---|
| **Discarded** (0.032) | 21.1, 23.1, 22.6 | 63.4, 69.3, 68.8 | 273, 240, 255 | 1853, 1696, 1764 | 0%, 0%, 0% | 6%, 10%, 8% |
| Late, waits (0.024) | 21.8, 23.8, 24.0 | 65.3, 70.8, 71.7 | 272, 239, 252 | 2190, 1923, 2022 | 6%, 6%, 6% | 21%, 20%, 20% |
| Late, goes on (0.016) | 23.8, 50.5, 26.3 | 68.1, 108.1, 75.2 | 288, 267, 271 | 2438, 2110, 2235 | 24%, 32%, 26% | 25%, 26%, 25% |

| Jittery again, with a safer rate for the late one | Loss | Worst region | Versions | Goodput | Stale | Odd quarter's share |
|---|---|---|---|---|---|---|
| **Discarded** (0.032) | 20.9, 22.0, 22.5 | 62.9, 66.7, 68.7 | 279, 280, 275 | 1899, 1920, 1876 | 0%, 0%, 0% | 6%, 7%, 6% |
| Discarded, batches never shrunk (0.032) | 20.4, 22.4, 22.4 | 62.0, 66.7, 67.8 | 265, 266, 261 | 2039, 2031, 1993 | 0%, 0%, 0% | 17%, 16%, 16% |
| Late, waits (0.016) | 22.1, 24.8, 23.2 | 65.3, 70.6, 69.3 | 278, 281, 274 | 2239, 2212, 2200 | 6%, 8%, 6% | 21%, 20%, 20% |

Leaving the blow-ups aside, the loss is 3 to 13% higher when the late trainer waits, and 11 to 17% higher when it goes on. The
more of a version is stale, the worse it is. Under overload a discarded gradient loses no data that matters: there are
always more samples than training can take.

## What surprised us

- **Lateness spreads.** In both blow-ups (107.6 and 50.5) more samples were stale than the odd quarter supplied, so healthy
  trainers had been late too. We did not trace those runs. The likely cause is a spell of noise in which most of each version
  was stale, at a rate that cannot bear that. A discarded gradient can cost only time.
- **If every trainer may go on, the run tips into full overlap and stays there**: 99% of samples were stale in our first
  trial. So in the runs above only the odd quarter may, which is knowledge that a real system would have to work out.
- **Smaller batches are the wrong cure for jitter.** The delay does not depend on the batch, so the odd quarter shrinks to
  6 to 10% of the samples. Never shrinking gave 6 to 7% more goodput at the same loss. Shrinking only when a trainer's usual
  time is too long should get that and still fit the slow ones; it is not built.
