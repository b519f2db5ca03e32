# A tile, its particles and its parameters

**The problem.** Inverse problems and closures pair a patch of the mesh with the particles in it, and with the run's parameters. Every array of a cut kind had to lie on the mesh, so both were refused.

**Shared arrays** are scalars with a shape. They lie in the head of the chunk, so pairs, windows and the comparison of a domain's boxes needed no change.

**Particles** are copied whole by the rank, with a field of integer cells. The feeder sorts each box once, by counting, and gathers rows as it cuts a block (`feeder/particles.py`). With a `domain`, a lender sends the rows of the asked tiles after their cells, in the same pages.

| Question | Chosen | Rejected |
|---|---|---|
| Where a particle is | Cells that the user gives | Positions need the spacing, the staggering and a rule for rounding, each a guess. |
| Who sorts | The feeder, and only a box that some kept sample needs | The rank has 500 ms. |
| How | Counting, in slabs of 131,072, with one plain sort of key and row together in each | One `argsort` of a box is a call of seconds, in which the feeder is taken for lost. |
| What is sorted | An index, of 4 bytes a particle | Sorted copies would read faster, but double the memory, also where 1 tile in 32 is kept. |
| A cell outside the box | The feeder drops the put, and names the cell | The rank could refuse at once, but only by reading every cell within its deadline. |
| A window's targets | One ragged field, and `@counts` | A field for each of up to 256 targets |

## Speed

`python -m benchmarks span --only copying`: 8 million particles of 40 bytes in three fields, from the ring to the last block, in processor time on a busy machine. The target was 10 million a second.

RATES

**What stands in the way** is the memory's latency. To fetch one row of one field from a random place took 22 to 38 ns by `take`, and 27 to 39 by the native gather, which prefetches. That was my wrong guess: it gained nothing, and is not used.
So three fields in no order cost about 95 ns a particle before any sorting. Indexing rows as single items took twice as long as `take`.

## What is left

- The sort's index, and as much again while it runs, is not charged to `simulation.memory_mb`. Borrowed particles are, but only once a lender has answered, since nobody knows their number before.
- With a `domain`, an heir that meets a freed box cannot tell its cells' bytes from its particles', so the bytes that it reports as offered are too few. The counts of samples are right.
