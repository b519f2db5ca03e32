# Holding samples out

**The problem.** The training loss cannot say whether the model generalises, and a stream cannot be split beforehand.
A share of it must be kept from every gradient, with no code per sample, and scored without making stragglers.

## What is held out

- *The worst tickets of each lot.* They are the first to be shed, so overload would leave none. Not built.
- *The best tickets.* Under overload they become a far larger share of what is kept, and all of it in the end. Not built.
- *Stripes of tickets.* Fair under overload, but the lottery is keyed by incarnation. After a rewind the same tile has
  another ticket, and is trained on. Tiles share halos too, so neighbours give a held-out one away. Not built.
- **All that a rank puts for a step.** It has none of those faults, no block is split, and ranks know nothing of it.
  The price is coarseness: a run of 20 steps on one rank has one held-out step at 5%, or none.

Since [bug 405](bugs/bug-405-held-out-pairs.md) all the ranks of a simulation share one draw, so read "members" for "ranks" below.

So the steps must be spread well. The table has the standard deviation of the share that is held out, in points, for a
declared 5%: the median and the worst over 30 usual intervals between outputs, from 1 to 10,000 steps, with 300 seeds each.

| Ranks × outputs | A hash | A lattice, by the golden ratio | **A lattice, searched for** |
|---|---|---|---|
| 1 × 100 | 2.1, 2.4 | 0.8, 5.7 | 0.7, 1.3 |
| 8 × 20 | 1.7, 1.9 | 0.8, 3.4 | 0.6, 2.5 |
| 4 × 100 | 1.1, 1.2 | 0.35, 2.9 | 0.28, 0.9 |
| 64 × 100 | 0.27, 0.29 | 0.04, 0.19 | 0.04, 0.17 |

The wrong guess was the golden ratio. It is best for consecutive steps, but at the worst of those intervals 41% of ranks had no
held-out step in 100 outputs. The multiplier in use is the one of 60,000 random ones that leaves the smallest holes over those
intervals. Some other interval will resonate with it: the chance stays exact then, and the steps come in clumps.

With one draw for a whole simulation, such a clump can be the whole run. So steps from 1,000 on are dealt among four lattices, by a fifth. For 100 outputs and a declared 10%,
over all seeds and every interval up to 10,000:

| | One lattice | A hash | **Four lattices** |
|---|---|---|---|
| Runs that hold nothing out | 2% | 0.003% | 0.008% |
| The most that a run holds out | 100% | 27% | 56% |
| Standard deviation at the usual intervals, in points: median and worst | 0.8, 2.0 | 3.0, 4.6 | 1.4, 3.4 |

That still held out far too much at a few intervals ([bug 832](bugs/bug-832-resonant-interval.md)), so those steps now turn by a sum over their digits.
Random tables were searched for those that keep 100 outputs within 5 points at the intervals 1, 2, 10, 64, 500 and 1,000, and then for the fewest runs that hold nothing out.
That is 0.001% of them. No run of 200 outputs holds out over 22.5%, and the standard deviation at 28 round or binary intervals is 1.5 points in the median, and 2.8 at worst.

Stretches keep their one lattice, which resonates only if puts are some dozens of stretches apart.

## When it is scored

Four trainers that sleep 60 ms a batch and 20 ms an exam; milliseconds a version, in two runs on a busy machine:

| | First run | Second run |
|---|---|---|
| Nothing held out | 68.1 | 78.6 |
| **All at every 20th version** | 69.2 | 79.2 |
| Each at every 20th, at a phase of its own | 80.4 | 79.9 |
| All at every version | 87.1 | 83.7 |

No gradient missed a round in any of them. The machine's load changed by more than most of these differences, so they show
only that the default costs little. It was chosen by argument: at phases of their own, many trainers would delay or
miss every round, and each version's loss would rest on one batch. Together they delay one round in 20, by less than a
forward pass, because the exam is scored while the gradients are summed.

## What the demo found

Live status first showed the newest version's loss as soon as one trainer's score was in: 0.092, where the mean of all six came to
0.033. It now waits until the newest has 80% of the samples of the one before.
