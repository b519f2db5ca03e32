# The keep rate in samples, by each node's demand

**The problem.** Four kinds of plain traffic trained wrongly: ranks with shapes of their own ([5103](bugs/bug-5103-many-shapes-choke-the-keep-rate.md)), members that put once ([5104](bugs/bug-5104-short-members-are-never-shed.md)),
a few large samples among small ones ([5105](bugs/bug-5105-mixed-sizes-swing-the-keep-rate.md)), and short members ([5106](bugs/bug-5106-members-first-steps-get-most.md)).
The leader divided an intake in bytes by the demand of the ranks that still ran, and took any batch for the trainers' pace.

**The rule.** The keep rate follows what whole batches would take, against each node's demand, in samples. Bytes are for memory alone: `Throttle`, blocks, windows and credit.

## A node's demand

| Option | Verdict |
|---|---|
| All that the node's rings had in a window of time | Not built. Ranks with steps of 20 s at unlike phases would give a noisy reading, where each rank's own rhythm is exact. |
| Each rank's rhythm, and a window for those that are too new to have one | Not built. Members in lockstep would still make the demand dip in their first step, and their second would meet the rate at its highest. |
| **Berths: a new rank carries on the rhythm of one that has gone** (`feeder/node_demand.py`) | A run of lasting ranks is measured as before. |

A berth that has changed hands counts by beats of at least 2 s, since members come unevenly, or put all their steps at once. A vacant berth counts only if it has changed hands before, so the demand of a rank that ends for good goes at once.
**A wrong guess:** I first counted by beats after any change of hands. A lasting rank's demand then fell to half for a moment after its restart, as its first beat was read as a step. A restart now leaves its wait out, and goes on by steps.

## Many shapes

A batch has one shape of each kind, so batches are whole only if enough of each shape waits.

| Option | Verdict |
|---|---|
| Count a short batch as whole | Not built. Where no shape ever comes twice, batches stay short for good, and a true overload would be shed only by memory. |
| Lengthen the leader's period by the number of shapes | Not built. The patience and every correction would slow down with it. |
| Leave out of the stock a batch's *fresh* places for each further shape | The script still showed its bug: 2,967 of 12,800 dropped, at 0.61 of the trainers' pace. In the simulator, 32 shapes at a load of 100 filled 0.88 of the places. Replays of other shapes get batches of their own, so a fresh batch needs all its places. |
| **A whole batch for each further shape, up to 256 batches of training** (`Gathering`) | Nothing dropped. 32 shapes at a load of 3 fill 0.99 of the places, against 0.42 before. |

The intake is measured only while more than that waits. **Cost:** that case's drain took 19.5 s, against 4, and samples wait about as long.

## What changed beside it

A stager's window for handovers is in bytes, and its level in samples. My first version took an empty stager's samples for one byte each, so its first handover was one block. It now offers its room until a block has come.

The test of a restarted stager's mix then failed, at 0.27 and 0.25 against a limit of 0.25. Over eight seeds it gave 0.06 to 0.23 before this work, and 0.07 to 0.27 in the middle of it. A giver counted what it handed over as drawn,
and so favoured the put that came next. With that mended, the same seeds give 0.03 to 0.20.

## Random traffic

`python -m tests.simulator.traffic` draws loads from 0.3 to 100, one to four trainers, 3 to 32 ranks, steps of 0.25 to 3 s, up to 32 shapes, a kind of large samples, a hot rank, bursts and members of 1 to 10 steps. Each runs for 180 s.
Places and biases are counted from 60 s on, and a bias is given less what chance alone would leave.

The cases of `tests/simulator/test_traffic.py`, with one trainer for 100 s:

| Traffic | Before | Now |
|---|---|---|
| 32 shapes, load 3: places filled | 0.42 | 0.99 |
| Members that put once, load 10: drain; sum of 1 / `chance` | Over 300 s; 0.41 by then | 3.5 s; 0.99 |
| Members of five steps, load 10: bias by step | 0.075 | 0 |
| One sample in 100 is 5,000 times as large, load 3: places filled; bias by time | 0.87; 0.127 | 1.02; 0 |

27 seeds were drawn: 0 to 18 as the work went on, and on the last code 3 and 11 again, with eight overloaded ensembles (49, 73, 79, 83, 104, 116, 123 and 134).

| Target | The worst draw |
|---|---|
| Under 0.8 of the pace, nothing is dropped | Nothing, in all eight such seeds |
| At least 0.9 of the fresh places are filled | 0.96: seed 3, with 32 shapes, bursts and a load of 100 |
| A bias of at most 0.05 | By time, **0.069**: seed 11. The next is 0.037, in seed 134. By rank, a member's step and kind, under 0.005. |
| The sum of 1 / `chance` is what was offered | 0.993 to 1.01 |

**The miss.** Seed 11 has large samples every 24 s, with nearly all the bytes. The period is the longer of the cycles by samples and by bytes, so the reserve is 17 s of training. While that is built up the rate is 0.05, and afterwards 0.032, in a run of under eight periods.
To go by samples alone would end that. But trainers whose time goes by bytes stand still for each such dump, and the stock must cover it, so that needs a race first.

Memory was not read in these draws, and none of them ran on real processes.

## What is left

- **Shapes that never recur.** If a stager gets fewer samples of each shape than a batch has, ever, batches stay short. The keep rate then follows those short batches, and thins within each shape, where it should drop whole shapes. This is by reasoning, and was not run.
- **The memory's own rate** (`Throttle`) is still steered in bytes, and was not tried with mixed sizes in a small buffer.
- **Trainers that are limited by bytes** now need about 10 s to follow a change in the samples' size, as those that are limited by samples did before.
