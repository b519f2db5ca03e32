# Holding only a few steps' worth of samples

## The problem

The keep rate stayed at 1 until the buffers were nearly full, and then held them at 0.7 of their memory. With large buffers that is minutes
of training. On [`uneven`](uneven.md), 0.68 of the first step was used and 0.01 of the last, and one sample in a hundred waited over 31 steps.
A drain took as long, and an outage lost it all. Smaller buffers are no answer: a light load needs the memory while its trainers start.

## The design

- **Each stager measures its intake** (`stager/metrics.py`): fresh bytes a second, counted only while it had a batch to spare. The keeper's
  own count of used bytes cannot tell slow training from a slow simulation, and it lags when trainers join.
- **The keeper decides that the run is overloaded** (`keeper/flow/horizon.py`) when a reserve has built up, and both the latest step and the mean of 16
  exceed the intake by a margin. Until then only memory limits the stock, so a light load keeps its bursts and its backlog.
- **It then steers the keep rate** so that 0.7 of a step is left when the next arrives. A step counts as at least 2 s or four batches.
- **Stagers thin what is more than a step above that** (`stager/samples/sampling.py`): the first steps, a burst, or what gathered in an outage.
- **Every sample carries its chance,** from its rank's share through each thinning that it outlived. A block's ticket at a stager is now an independent
  draw below that chance, and no longer one of its samples' tickets, so that the chance is exact after a handover too.
- **Samples that have waited two steps go first** (`stager/samples/sampling.py`). Until then picks are random, which mixes the ranks and steps.
- **Stocks are kept even in seconds of training** (`keeper/flow/balance.py`): by appetite, and by handovers to a stager that runs low. That one rule
  stocks a stager that has restarted with a sample of the others' stock, and evens out a drain. A stager that joins holds its first batch back for up to 0.7 s for it.

## What was tried

In the simulator: four trainers, four ranks out of phase, a step every 2 s, 29 steps. Bias is the total variation over single steps, chance included.

| At 3x overload, two seeds | Bias by time | Wait in steps, p99 |
|---|---|---|
| Hold the *peak* at 1.6 steps, and thin to that | 0.059, 0.061 | 3.9, 4.0 |
| Hold the *trough* at 0.7, thin to less, and hurry open blocks too | 0.042, 0.047 | 3.0, 2.9 |
| The same, with batches sized by cost | 0.039, 0.043 | 2.6, 3.7 |

**Whatever stock the run holds, its first steps must supply.** So the bias is about the stock over the run's length, however it is spread among
those steps. Thinning therefore leaves only a quarter of a step in reserve, and later steps make up the rest, a few percent each. The trough
is the better measure because ranks out of phase have hardly any peak, and would hold a step more for nothing.

| With the final design | Bias by time | Weighted by `1 / chance` | Wait in steps, p99 |
|---|---|---|---|
| 10x, a step every 0.5 s (in bins and waits of 2 s) | 0.026 | 0.006 | 2.4 |
| 1.3x | 0.039 | 0.002 | 2.7 |
| 3x, one trainer 1.6 times slower | 0.031 | 0.014 | 2.6 |
| 3x, with five steps five times as large | **0.32** | 0.015 | 2.6 |
| 3x, trainers 20 s late | **0.20** | 0.047 | **10.6** |
| 3x, no trainers for 15 s | **0.23** | 0.039 | **9.6** |
| 0.4x with a burst of five times; 0.7x with trainers 20 s late | nothing dropped | | 3.3; 17.5 (in 2 s) |

A bounded wait and equal shares cannot both be had where the load changes or training stops. The chance is for those cases.

## Wrong guesses

- *That a mild overload could wait until the stock was excessive.* At 1.3x eight steps were then kept whole, and the bias was 0.073.
- *That an empty stager should get far more of the new samples.* With ranks out of phase it then filled with one rank's. Its appetite now rises by a third at most.
- *That the average demand would do after a burst.* It stays high for five steps, and with little stock the trainers then starve. The keep rate
  follows the latest step while the stock is short. The first step after a burst is still shed as hard as the burst was.
- Drawing strictly the oldest first was not built. Trainers whose stocks differ by half a second would then train on different steps.

## What is left

A load that is light only while the machine is idle now loses samples within seconds of the machine's being starved, where the buffers
used to hide that. The first step is trained on before any rate is known, so it is used about twice as much as the rest.

Since then, [arrears](arrears.md) and [weighted replays](replay-weights.md) have taken over stalls and bursts. Two more changes were tried for the margin of a steady overload of 60 s, and gained too little to keep:

| 3x, seeds 0 to 2 | Bias by time |
|---|---|
| As it is | 0.046, 0.041, 0.033 |
| The newest steps go first from the run's start, before the load is in doubt | 0.044, 0.038, 0.029 |
| That, and the backlog is told apart for 1.6 periods in place of 1.25 | 0.045, 0.038, 0.029 |

In all three, one of the first two steps gets about 1.45 times its share and the third 0.55, for a cause that was not found.
