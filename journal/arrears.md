# What gathers while training stands still

**Problem.** In [`late_start`](uneven.md) a first batch takes 60 s, and 0.97 of that minute's samples were dropped with memory free. When training began the load was in doubt,
so the minute was *backlog* and was drawn last. After 30 s the backlog was thinned, since "its steps have had their share". These had had none.

## Options

| Option | |
|---|---|
| Begin the patience later, or make it longer | The minute is still drawn last, and is dropped later. Not built. |
| Train on it first | The next minutes are then the backlog, and are lost in its place. Not built. |
| Keep it, and draw it only when nothing newer waits | Meets the figure in name only: under overload it is never drawn. Not built. |
| Keep the share that the other steps get, and drop the rest | The fairest by time. But that share is not known for 30 s, and a drop cannot be taken back. Not built. |
| **Set it apart, never thin it, and give it a fading share of the batches** | Chosen: `stager/samples/arrears.py`, with a second `UnseenQueue` |

- **Each stager judges by itself,** by how long it has had samples and no new version: over 10 s, and over four times the usual. The leader could not see a stall that is its own absence.
- **The share** is a half at first, and fades so that its sum is the stall's length: the training that those steps would have had. Then 3% uses up the rest. It fades smoothly because the keep rate must follow it.
- **The leader** leaves that share out of the supply, but judges the load against the whole intake. Otherwise arrears would make a load of 0.9 an overload.
- **Arrears have thresholds of their own.** A thinning that spares them must not lower their chances.

| | Before | After |
|---|---|---|
| `late_start_dropped`, one run on four shared cores | 0.97 | 0 |
| The share of that minute that was trained on, in the 50 s that the case leaves | | 0.23; of later steps, 0.37 |
| Simulator, 2x for 90 s with trainers 30 s late: the same after a whole drain | | 1.00; 0.26 to 0.56 |

**Cost.** In the end the stall has more than its share of the fresh samples, by the factor of the overload. [Replays](replay-weights.md) lean the other way. That run's drain took 47 s.
The memory is held for long. A stager that starts after the stall does not know of it, and thins what it is handed of it. A stall of under 10 s is treated as before.

**The drain was wrong at first,** as a second tester found. It dropped what was left as `run_ended` after 30 s, most of which had gone to newer samples. At 5x, with trainers 14 s late in a run of 22 s,
the first steps then had 0.2 of their samples used and the last 0.6, and the chances did not say so. Now only the time on arrears alone counts, and the rest is sieved as a backlog is:
all steps have 0.5 to 0.62, and the chances make each up to 1.0. That drain takes 57 s in place of 31.

## The keep rate after an outage

Reproduced in the simulator: at 3x, trainers are 25 times slower for 90 s, and then well. The keep rate should return to 0.35.

| Seconds since | 4 | 12 | 20 | 30 | 32 | 38 |
|---|---|---|---|---|---|---|
| Before | 0.019 | 0.06 | 0.11 | 0.43 | **0.015** | 0.03 |
| After | 0.022 | 0.12 | 0.37 | 0.46 | 0.35 | 0.34 |

We had blamed `DRY_GROWTH` alone. But the stagers kept their old intake for 16 of the *slow* batches, so as soon as a stock had built up the rate fell back to it.
They now forget it after six batches in a row that come three times as quickly, and the growth rises from 1.25 to 2 a step. The two were not measured apart. Seed 82027, in which it was first seen, was not rerun.

Also, the time before the first put counted as a light load, and earned patience. On a busy machine one overload was therefore not shed for all of its 60 s.

## A drain that kept all its arrears

On a crowded machine `tests/fanout/test_running.py` twice drained for over 120 s, on the arrears of a start of 14 s. We first blamed the load alone.
But ranks that have ended report no step, so the leader lifts its limit, and may do so before the run drains. The stagers then took the run for one that was not overloaded.
They now go by the last time that the ranks were seen stepping. In the simulator, at 10x and with a standstill of 15 s, the drain took 139 s before and 33 s after.
