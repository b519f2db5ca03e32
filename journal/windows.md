# Windows of steps

**The problem.** A surrogate that is fed its own output must be trained on rollouts: a state with its next K. Headrace had only pairs. A user
could stack K + 1 steps and put that, but the rank would then keep its own history and copy each step K + 1 times.

All figures are from a shared 32-core virtual machine with a load of 20 to 30.

## One mechanism

The feeder already kept a step in the ring until its target came, and counted each copy's users. A window is the same with a list of targets,
so `feeder/windows.py` makes both. The declaration gains one word, `targets`. Left out, it gives a pair with no new axis, as before; `targets=1` has an axis
of one, so that a program can vary K.

- *A list of offsets,* such as `target_after=(10, 20, 80)`, is more general. But a step is then awaited by windows that share no other step, and the room that
  they need is no simple product. Not built: a trainer can ignore some of its K.
- *Joining steps in the stager* would send each step once, where now the network and the buffers carry K + 1 states a sample. But a sample would then
  depend on blocks that are shuffled to other nodes, shed and lost one by one. Not built. This is the largest cost of the design.

**The keep rate never breaks a window.** It draws among a window's first step's samples, and later steps are copied for as long as a window needs them.
Had each step been drawn for itself, a window would survive with the rate to the power of K + 1. The deadline does still act on each step: a put that
often misses it leaves few windows.

## A ring that is too small

For pairs, a step that was nobody's target had to leave room for two. For windows that would fill the ring with first steps. So the rank promises
K steps' room to each *chain* of overlapping windows, and one more to each box that arrives in the same step (`producer/chains.py`).

But a chain that has begun never ends by itself, so the first boxes of a step would keep the ring for good: a bias in space. Now, while another box is
refused, a chain ends after 8K steps, and its room is drawn for. Windows kept by each of four boxes, with room for two chains:

| | |
|---|---|
| Turns, with the rivals counted as those that asked in the last step (500 steps) | 446, 446, 0, 0 |
| **Turns, counting also the chains that have just ended** (4,000 steps) | 1,620, 1,776, 1,840, 1,876 |

The first looked right and did nothing: the two that had just ended were not expected, came first, and saw a place for each rival.
Turns cost a ninth of the windows. They were at first taken even among the chains of one box, which helps nobody, and an old test of pairs caught that.
With twelve boxes the counts were within 25% of their mean for K = 4, and within 8% for pairs, where the later boxes got a little more.

## Held-out windows

A held-out window shares K of its K + 1 states with each neighbour, so holding out single steps would score the model on what it was trained on.

- *Drop every window that overlaps a held-out one.* It needs no setting, but loses 2K windows for each that is scored: 40% of all at a share of 5% and K = 4.
  Other kinds, and other chains of the same kind, would still show those steps. Not built.
- *Let each kind's span set the stretch.* The stagers and the audit decide from a sample's identity alone, and know no declarations. Not built.
- **Hold steps out in stretches, and drop a window that crosses an edge,** as `held_out_overlap`. This is the purging of cross-validation for time series.
  The stretch is a setting of the run. One that is too short would leave nothing to score, in silence, so `declare` refuses it.

Pairs without `targets` at first kept their old rule, by which a held-out step could be an earlier pair's target: see [bug 405](bugs/bug-405-held-out-pairs.md).
States on the two sides of an edge are still alike, and a halo still shows the next rank's cells. Holding out whole members avoids both.

**Wrong guess: that the lattice for steps would do for stretches.** Its multiplier was searched for over many intervals between puts, and moves only 0.07 of a
turn from one number to the next. At a share of 0.3, four stretches in a row were held out. Of 379 seeds in the simulator, eight then had no new version
for 10 s. The golden ratio mended six. The other two had one rank and a stretch of 20 s, in which there is truly nothing to train on. Such
scenarios are still drawn, and a version is due 10 s after the faults, or 3 s after the first put that can be trained on if that is later.

## Speed

CPU time of one process that plays rank and feeder, in three runs. The mesh is 16 MB, in tiles of 16^3 with a halo of 2.

| | Put, ms | The ring's peak, in steps | Cutting, GB/s | The same, finding the tiles anew for each step |
|---|---|---|---|---|
| A pair, before there were windows | 1.1-1.4 | 2 | | 1.6-1.7 |
| A pair | 1.1-1.3 | 2 | 1.7-2.3 | 1.4-2.2 |
| K = 4 | 1.0-1.2 | 5 | 1.6-1.9 | 1.2-1.4 |
| K = 16 | 1.1-1.4 | 17 | 1.1-1.4 | 0.4-0.5 |

A block of 1 MB has only one such window of 16, and finding its rows cost more than moving them. So a block's steps now share one plan.
A paired put of 16 KB took 93-144 µs before and 97-179 µs after, in six runs each: the least of them differ by 4 µs, and the rest is the machine.

With `match="id"` each target is matched by itself, so the feeder's 3 to 5 million particles a second are divided by K. That was not measured.
