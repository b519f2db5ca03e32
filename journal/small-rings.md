# A true sum of 1 / `chance` from a ring of a few copies

**The problem** ([5107](bugs/bug-5107-chances-of-pairs-in-a-small-ring.md)). A put that won its draw, and then found no room for itself or its target, was in nobody's odds. [Earlier tries](true-chances.md#a-ring-that-is-empty-after-each-cut-n99) changed the rank's draws, and mended none of the small rings.

| Option | Verdict |
|---|---|
| Refuse a ring that holds few copies | Not built. What is too few depends on how late the feeder is, which no first put knows, and an overload must never raise into the simulation. |
| Enlarge it | Not built. Its size is the user's limit, or the node's. |
| Lower the share until winners are not cut | Not built. Boxes draw apart, so the share would have to be so low that they seldom win together. Far less would be kept. |
| The feeder adds each lost winner's weight to the box's next samples | Built: the middle column. Still up to 0.16 short. |
| **From a loss on, the feeder balances all that the box offers against what its samples stand for** | The last column. |

The real rank and feeder, on a clock that stands still, for 600 steps. Each cell has the least and greatest of the boxes' sums, over what each offered. The part that is kept is the same in all columns.

| Boxes; the ring, in copies; the feeder's lateness | Kept | Before | Lost winners | **Balance** |
|---|---|---|---|---|
| One array; 1.6; 2 steps | 0.24 | 0.75 | 0.99 | 0.99 |
| One pair; 2.4; 1 | 0.21 | 0.39 | 0.90 | 0.97 |
| One pair; 2.9; 3 | 0.21 | 0.40 | 0.85 | 0.98 |
| Four pairs; 4.5; 1 | 0.14 | 0.51 to 0.80 | 0.84 to 1.07 | 0.87 to 0.98 |
| Four pairs, two steps apart; 9.5; 2 | 0.28 | 0.77 to 1.06 | 1.04 to 1.13 | 0.99 to 1.00 |
| Four windows of two; 9.5; 2 | 0.25 | 0.69 to 1.16 | 0.99 to 1.16 | 0.96 to 1.16 |
| 20 pairs; 50; 1 | 0.61 | 0.97 to 1.01 | 0.97 to 1.03 | 0.97 to 1.02 |

**Wrong guesses.** I took the lost winners for the whole error, and then blamed the limit on a box's debt. With a limit of 1,000 puts in place of 32 nothing changed. A pair keeps its draw for four steps, and the share answers to its losses meanwhile, so the share is not its odds either.

The balance first began at any loss, and went on through tallies. A crowded step's sums then fell to 0.68, since the feeder does not see the puts that are only counted. And after one slow step, boxes whose true odds were under a half got a chance of 1.
So only a lack of room, or a lost target, begins a balance, and a tally ends them all.

**What it is not.** Such a `chance` is no longer the odds of a draw. A lost step is stood for by the next ones of its box, which is right for sums over stretches longer than a few dozen steps. The weights of four boxes vary more: their deviation is 0.5 of their mean, against 0.14.

**What is left.** Winners that the deadline cuts, puts that find no record, ready-made samples, and kinds with a `domain` are still in nobody's odds. A box that never finds room has no sample to stand for it, and a balance dies with its feeder. The ledger counts all those drops as bias.

It is one piece of code for Python, C and Fortran. The ranks only tell a winner from a loser: a loser's odds in the ring are now 0.
