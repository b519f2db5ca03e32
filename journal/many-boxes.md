# One call for many boxes

**The problem.** Every put is checked and counted, so enough of them pass the 500 ms (N77, 7018). The ring has records for about 4,000. Nearly all the time of a crowded step goes to puts that are only counted.

| Option | Verdict |
|---|---|
| One record for the whole call, which the feeder cuts | It would keep more. But it changes the ring, and a box's target would have to be found within another record. |
| A list of boxes, each with its own fields and shapes | Each must then be checked, which is most of what a counted put costs now. |
| A declared most of puts a step, with a refusal beyond it | It stops a simulation that runs today, and the right number depends on the machine. |
| **Boxes of one shape. Those that may be copied or recorded are put singly, and the rest counted in runs** | Chosen. No decision is made twice: a run repeats what the put before it added to its step, and ends at the next winner or target. |

A kind with a `domain` is refused. Each of its boxes owns other samples, and a step with more boxes than the ring has records is lost whole anyway. Weights and particles differ from box to box too.

## Measured

Boxes of 8 × 8 cells with one field, by the thread's processor time. The machine's 32 cores had a load of about 100, so all figures are slow.

With no feeder and a full ring, so that all are only counted. The last three of twelve steps:

| Million boxes a second | Single puts | One call | Reading the origins alone |
|---|---|---|---|
| Python | 0.084 to 0.086 | 131 to 136 | 1,100 |
| Python, pairs | 0.036 to 0.058 | 1.0 | 2,500, from the cache |
| C | 1.7 to 3.4, from the next table | 100 to 102 | 1,100 |
| C, pairs | 1.0 to 1.7, likewise | 2.7 | 1,000 |

Unpaired boxes are eight to eleven times slower than that limit: each origin's range is checked, and each box has a draw.
A paired box is hashed, held against the step's others, remembered, and hashed twice more for its draw. In C that is two tables far larger than the cache, and in Python a string for each box. I did not profile further, since the ring keeps only a thousand of them.

In a run with a trainer, five steps each:

| | Boxes | ms a step | Kept in the last step |
|---|---|---|---|
| Python, single puts | 50,000 | 623 to **1,354** | 95 |
| One call | 100,000 | 145 to 324 | 776 |
| One call | 5,000,000 | 216 to 341 | 638 to 933 |
| One call, with a list | 500,000 | 151 to 447 | 205 to 461 |
| Python, single pairs | 50,000 | 902 to **1,273** | 61 |
| One call | 100,000 | 246 to 427 | 276 |
| One call | 200,000 | 215 to 486 | **2** |
| C, single puts | 1,000,000 | 297 to **595** | |
| One call | 1,000,000 | 11 to 23 | |
| One call | 10,000,000 | 101 to 194 | |
| C, single pairs | 1,000,000 | 596 to **1,022** | |
| One call | 1,000,000 | 302 to 384 | |

The run of the final code with only the new calls passed its audit: 84.5 million samples offered, none unaccounted, and a longest step of 477 ms less its waits for a core.

## Wrong guesses

**Equal receipts on a clock that stands still do not show a good share.** On the real clock, 100,000 pairs kept 0 to 2 a step. A step's first put freed the last step's set of boxes, which took 12 ms, and that passed for the time of a copy.
It was the step's only copy, so the share fell to 0.00003, and stayed for eight steps. The set is now freed after that put, and 263 to 289 are kept.
Making the pairs' draws for all boxes at once, with that change, took a step of 200,000 from 330 ms to 205.

At 200,000 the same still happens, by the 5 ms in which the first put takes back the last step's records. The second step holds back as much for counting as the first needed, copies only that one box, and learns its pace from it.

## What is left

Single puts are as before, so N77 and 7018 remain for programs that make them, and for boxes of many shapes. In C and Fortran the boxes must lie in one array.
In C, a box that is counted in a run has the `start` and `stride` of the one before. All its samples are dropped, so only their order differs.
