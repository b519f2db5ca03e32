# Sharing a step among its kinds

## The ring

**Problem.** Each put took all the room that it could. With 3 MB for two kinds of 2.5 MB, the first had 100% used and the second 20%.

| Option | |
|---|---|
| At each put, leave the later kinds their proportion, as the deadline does | Not built. A kind of one large sample never fits its proportion. Rounding by chance cures that, but still favours the first put. |
| Always take turns | Not built. Fair in the long run, but each step's mix swings between 100 : 20 and 20 : 100. |
| Serve whichever kind has waited longest, and let the others wait for it | Not built. Pairs hold room until their target comes, so all could wait for ever. |
| **Plan the step when it begins: one part for all, rounded by chance, in a drawn order** | Chosen: `producer/room.py`, `clients/c/src/room.c`. Three kinds that each fill 5/6 of the ring keep 38% to 42% each. |

Holding room for a kind that then does not need it would drop samples that used to be kept. So a kind is planned for only once it has been
put twice, and only at its own period. And room that came back between the puts of the last step is expected again.
That was not enough: kinds that come at random are often due and absent, and cost the one that did come 40% in an empty ring. So no more is
held than would make the step the largest yet.

On real runs with that 3 MB ring, Python and C alike, as shares used of the first kind and the second:

| The second kind is | First | Second |
|---|---|---|
| As the first | 60% | 59% |
| Whole | 46% to 56% | 47% to 64% |
| Of a size drawn anew in each step, from 5 to 60 samples, as is the first | 68% to 71% | 57% to 58% |
| A pair, of 1.1 MB a step | 64% to 71% | 10% to 17% |

The first plan got the last two wrong. It gave 78% and 51%, as a put that had grown still took its planned part. And it gave the pair nothing, twice over:
the first kind's bytes counted against the pair's room for two, and its target was granted gaps too small to use.

What is left:

- A pair needs two steps' luck, so it fares worse than other kinds. And only the later kinds' sizes are guesses, which favours the first a little.
- A kind's first two puts, and one that breaks its period, get only a part of what the others leave. One that stops holds its room for one more step, unless another takes its place.
- A put that is somebody's target is never held back, since two steps' samples would be lost.
- If a feeder is slower than its rank for good, small kinds can keep the ring too full for a large whole one.
- The table of 8,192 slots holds 3,968 small puts. A kind's boxes take turns for it, but [whole kinds do not](bugs/bug-840-thousands-of-kinds.md).

## The deadline

Time was kept for whatever the last step had. That cut kinds that alternate, and kept nothing for two that come together at every third step. So it too
goes by each kind's period now. Unlike room, time is still kept for a kind that comes at random and is absent, if the kinds due need more than the deadline.

## Thousands of kinds

Both libraries summed over all kinds at each put, and C also searched a list for the kind's name. They now keep running sums; turns have 256 places,
which kinds share if there are more. Python also rings the feeder, and looks for room that has come back, only now and then late in a long step.
Time on a core, on a machine with a load of 40 to 60:

| | Before | After |
|---|---|---|
| C, a step of 4,000 kinds, called from Python | 249 to 335 ms | 41 to 80 ms |
| Python, one of 3,000 plain puts with no feeder, best of five | 107 us | 70 us |
| The same, past the deadline | 66 us | 42 us |
| Python, a step of 4,000 plain kinds | 400 to 579 ms | 316 to 464 ms |
| Python, a step of 4,000 whole kinds | 381 to 613 ms | 302 to 597 ms |

A put past the deadline is not free, and cannot be: it must still refuse wrong arguments, and publish which samples it dropped. So a limit remains, and
[The reference](../docs/reference/simulation.md#limits) states it. It is not enforced, since it depends on the processor, and a refusal would raise into a simulation that P1 would have held for.
A kind is put once a step, so there is no such case as thousands of puts of one kind.
