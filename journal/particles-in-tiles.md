# A tile, its particles and its parameters

**The problem.** Inverse problems and closures pair a patch of the mesh with the particles in it, and with the run's parameters. Every array of a cut kind had to lie on the mesh, so both were refused.

**Shared arrays** are scalars with a shape. They lie in the head of the chunk, so pairs, windows and the comparison of a domain's boxes needed no change.

**Particles** are copied whole by the rank, with a field of integer cells. The feeder sorts each box once, by counting, and gathers rows as it cuts a block (`feeder/particles.py`). With a `domain`, a lender sends the rows of the asked tiles after their cells, in the same pages.

| Question | Chosen | Rejected |
|---|---|---|
| Where a particle is | Cells that the user gives | Positions need the spacing, the staggering and a rule for rounding, each a guess. |
| Who sorts | The feeder, and only a box that some kept sample needs | The rank has 500 ms. |
| How | Counting, in slabs, with one plain sort of key and row together in each | One `argsort` of a box is a call of seconds, in which the feeder is taken for lost. |
| What is sorted | An index, of 4 bytes a particle | Sorted copies would read faster, but double the memory, also where 1 tile in 32 is kept. |
| Where the index lies | In the ring, in room that the rank leaves. Keys are worked out twice, and not stored. | The feeder's heap, as at first, was outside the node's memory setting. To charge it there, a sort would have to wait or be refused. |
| A cell outside the box | The feeder drops the put, and names the cell | The rank could refuse at once, but only by reading every cell within its deadline. |
| A window's targets | One ragged field, and `@counts` | A field for each of up to 256 targets |

## Speed

`python -m benchmarks span --only copying`: 8 million particles of 40 bytes in three fields, from the ring to the last block, in processor time on a busy machine. The target was 10 million a second.

| Millions a second, two or three runs each | First form | Blocks sized before gathering | And slabs of 16,384, keys of 32 bits | The same, on a still busier machine |
|---|---|---|---|---|
| Sorted by blocks of 8³, tiles of 16³ | | 10.8 to 10.9 | 10.0 to 12.7 | 11.8 to 14.8 |
| In no order, tiles of 4³ | 3.4 to 3.5 | 5.5 to 5.8 | 6.1 to 6.5 | **4.0 to 5.5** |
| In no order, tiles of 32³ | 8.8 to 9.8 | 7.5 to 8.2 | 8.0 to 8.9 | **5.1 to 8.2** |
| In no order, 16³ in 8 boxes | 7.9 | 7.2 to 7.4 | 7.7 to 8.7 | **4.3 to 5.9** |
| In no order, a whole field in 8 boxes | 3.2 to 13.0 | 7.9 to 15.7 | 7.2 to 12.4 | **7.8 to 10.7** |

With the index in the ring, on a machine that was busier again, the five cases gave 9.4 to 13.9, 4.7 to 6.4, 6.5 to 7.9, 4.8 to 8.5 and 5.1 to 15.9.
Only the first change is beyond the noise. The first form gathered a block, found it over 1 MB since tiles differ, and gathered it again.

**What stands in the way** is the memory's latency. To fetch one row of one field from a random place took 22 to 38 ns by `take`, and 27 to 39 by the native gather, which prefetches. That was my wrong guess: it gained nothing, and is not used.
So three fields in no order cost about 95 ns a particle before any sorting. Huge pages brought a row of 24 bytes only from 36 ns to 26. Indexing rows as single items took twice as long as `take`.

## Through the plugin

An openPMD program writes positions and no cells, and its blocks of particles are not its mesh's: WarpX writes one for each of its own tiles. So the plugin must find the cells, and deal the particles out to the rank's boxes (`clients/adios2/sorting.cpp`).

| Question | Chosen | Rejected |
|---|---|---|
| Where a particle is | openPMD's own attributes say so exactly. Any other program writes cells, as in C. | Parameters for the spacing would repeat what the stream says, and could disagree with it. |
| Who finds the box | The rank | For the feeder to do it, one put would hold all of a rank's particles, apart from its boxes: a second layout in the ring, for one way in. |
| A position that rounds into another rank's cell | The rank that wrote it keeps it, within 8 roundings of its type | A test with every particle on a cell's edge had some in no box of their rank, which would cost those boxes' samples. |
| A particle in no box | It goes with the particle before it, and the feeder reports it as for any client | To give the rank up would end a whole run for one particle. A search for the nearest box is slow just when all are strays, and would then be reported as `deadline`. |
| A rank with no `Put` of a species | A mistake, unless `skips_empty` is set | A program that writes particles only in every tenth step would give nine of ten samples with none. |
| Turns | Particles take none | Any block of them may be needed by any box. |

**A wrong guess:** that two outputs of one WarpX step are equal. Between two HDF5 outputs of the same step, 18% of the momenta differed in the last bit. So the test runs WarpX twice, with the same output once to the plugin and once to HDF5.
Besides the two cases in `tests/plugin/test_warpx.py`, the ids in every tile were right for three axes, a moving window, and a species that is empty until step 12, file-based and variable-based. All of that was one rank, since conda-forge's WarpX has no MPI. Four ranks of openPMD-api 0.17.1 itself were exact too, in both encodings, with positions in single precision, boxes that changed rank, and ranks with no box or no particles. The suite's three ranks only imitate its layout.

**Speed.** `EndStep` with six fields of 8 bytes in a mesh of 128³, in processor time on a busy machine, over four steps after the first:

| Particles | Boxes | Milliseconds |
|---|---|---|
| 1 million | 1 | 40 to 41 |
| 1 million, sorted by box | 64 | 47 to 50 |
| 3 million, sorted by box | 64 | 125 to 145 |
| 1 million, in no order | 64 | 94 to 97 |
| 20 million | 64 | It stops at 201 to 205 |

It was not profiled. A rank with more than fits loses every step, and not a share of them.

## What is left

- Borrowed particles are charged to `simulation.memory_mb`, but only once a lender has answered, since nobody knows their number before.
- With a `domain`, an heir that meets a freed box cannot tell its cells' bytes from its particles', so the bytes that it reports as offered are too few. The counts of samples are right.
