# Cutting whole arrays in the feeder

**Problem.** Simulations have meshes and particle arrays, not rows of samples. Cutting 1.46 GB into tiles in ticket order
took 490 ms when measured before the design, and a plain copy 90-128 ms. So the cutting cannot be in `put`.

All other figures here are from a shared 32-core virtual machine with a load of 15 to 125, in CPU time unless said.

## Who does what

The rank copies its arrays in their memory's order, behind a head of sizes and strides. That is all that a client in C has
to repeat. The feeder cuts each block as it sends it, at most four between two turns of its event loop. It adds each sample's
position as one more field, so stagers and the ledger know nothing of meshes.

**A copy is all or nothing.** The first part of a mesh is a part of space, so keeping it would be the filter that
[tickets](tickets.md) exist to prevent. Slabs from a random start would be fair, but their tiles are no range of tickets, which is all that
the ledger records. Neither was built. The price is threefold:

- Under overload the whole mesh is still copied, unless no ticket wins at all.
- A mesh that never fits the deadline or the ring yields nothing. A cold ring loses whole steps: with 1.46 GB and no `reserve`, the
  first three puts stopped at 401-402 ms, and the fourth was kept.
- Sharing the deadline in proportion would give two large kinds too little each, for ever. So they take turns.

**A step waits for its target in the ring.** A copy in the feeder would die with it, and need a bound of its own. Having the rank offer
a pair only once it is complete is simpler still, but the last steps would then vanish without a record. The feeder counts the two
uses of each copy, and its successor makes the same pairs from the unsettled entries.

A ring too small for the wait first filled with waiting steps, and then had no room for their targets. Now a step that is
nobody's target leaves room for one that is. A test with 16 slots found this.

**The last tile is moved back**, not padded, where the tile does not divide the mesh. Every value is then real, and no loss needs a
mask. Cells in the overlap are seen twice.

## The inner loop

GB/s of tiles out of a 256 MB `float32` mesh, with a halo of 2, in blocks of 1 MB. Medians of three.

| NumPy indexes | 32^3 | 128^2 | 16^2 |
|---|---|---|---|
| Each cell | 0.41 | 0.72 | 0.37 |
| Each row of a sliding window, and the halo's cells | 0.40 | 0.93 | 0.47 |
| Each tile of a sliding window (wrong at edges) | 2.1 | 3.7 | 2.0 |
| `core/_runs.c` on rows (wrong at edges) | 1.8 | 3.1 | 1.9 |
| **Each row as one item of a void dtype** (wrong at edges) | 2.5 | 4.3 | 2.5 |

The second was written first, on the guess that rows must beat cells. In 3D it gained nothing. Whole windows cannot wrap, and in a rank's piece of 128^3
most tiles touch an edge. Void rows wrap for free along every axis but the densest, where they are split in up to three runs.
Being right at the edges cost about half of the figure above.

### In C

The target became four times the feeder's rate. `core/_tiles.c` takes a table of offsets for each axis, joins adjacent cells into runs, and asks for rows before it needs them.
It also writes a Fortran-ordered tile straight in C order, where NumPy made a second pass. It replaced the plan of void rows, so without a compiler each cell is indexed again (0.2 to 0.4 GB/s).
GB/s of CPU time in the kernel alone, one run each, on a loaded Xeon whose plain copy of a bunch reaches 3.8 GB/s:

| Rows asked for ahead | 32^3 | The same, Fortran | 128^2 | 16^2 |
|---|---|---|---|---|
| One | 1.83 | 0.97 | 3.79 | 1.05 |
| 2 KB | 2.82 | 1.40 | 3.91 | 1.43 |
| 6 KB; 16 KB | 2.67; 2.66 | 1.38; 1.33 | 3.59; 3.71 | 1.43; 1.32 |
| **6 KB, into the second cache** | 3.23 | 1.31 | 4.05 | 1.64 |
| The same on huge pages, which a ring cannot count on | 3.82 | 1.43 | 4.74 | 1.69 |

We guessed that page walks were most of the cost; huge pages show them to be a sixth. With 2 KB ahead, `benchmarks cutting` went from 0.90 to 1.58 GB/s for 32^3 tiles with a halo, from 0.68 to 0.99 in Fortran order,
and from 0.58 to 0.90 for 16^2. About 0.3 ms of Python for each block of 1 MB is now nearly half of the time. **Four times is missed,** and one core cannot reach it here: sending is another copy, so even free cutting would give under 2 GB/s.

### Corners in place of tables

The kernel now gets only the tiles' corners, and finds their cells itself. What is the same for every block is worked out once for each array, in a `TileReader`. Rows are asked for ahead from one tile into the next.
A Fortran tile is written in the target's order, four rows at a time, through a transposition in registers. Full bunches take the same kernel. These were made together; the rows show where each matters.
`benchmarks cutting --steps 3`, GB/s of CPU time, one run each on the loaded Xeon:

| | Tables | **Corners** | And short rows copied inline (`patches/short-rows.patch`, against a40bb33b) |
|---|---|---|---|
| 32^3 | 2.41 | 2.34 | 2.76 |
| 32^3, halo 2 | 1.61 | 2.10 | 2.11 |
| The same, Fortran order | 0.98 | 2.03 | 1.89 |
| The same, a strided view | 1.37 | 2.24 | 2.20 |
| 16^3 x 4 components, halo 2 | 1.72 | 2.98 | 2.83 |
| 128^2, halo 2 | 1.71 | 3.14 | 2.78 |
| 16^2, halo 2 | 0.83 | 1.39 | 1.46 |
| Bunches of 1,024 x 8 | 3.01 | 3.39 | 2.70 |
| The same, Fortran order | 1.23 | 2.65 | 2.38 |

We guessed that a call of `memcpy` for each row of 80 bytes held 16^2 back, but doing without it gained nothing. Such a row touches two or three cache lines, so 1.39 GB/s of tiles reads 2.2 to 3.3 GB/s of memory, and bunches, which are plain copies, reach 3.4.

A feeder also lets go of a block as soon as its link has it, and not at the answer, so that `malloc` can give the next the same pages. That gain was not measured.

### Fewer instructions for each row

**Wrong guess:** that memory held 16^2 back. A bare loop in C over the same rows, in the same order, reaches 2.9 GB/s, and only reading them 3.3. That is the roofline, and the kernel had half of it.
Each row misses the caches and the TLB, so what counts is how many rows the processor has in flight, and every instruction between two rows lowers that.
GB/s for 16^2 with a halo of 2, on the Xeon at a load of about 80. Each is the median of three, in turn with the first row.

| | The kernel | With its Python |
|---|---|---|
| Corners, as above | 1.45 | 1.15 |
| Only: tiles that cross no edge share one table of rows | 1.61 | 1.25 |
| Only: a loop for short rows, 16 bytes at a time | 1.79 | 1.38 |
| Both | 1.93 | 1.46 |
| **Both, with the number of moves a constant** | 2.31 | 1.65 |

At a load of 30, the whole went from 1.54, 1.78 and 1.37 to **2.37, 2.11 and 2.03.** So the target of 2 is just met there, and missed on a crowded machine. 32^3 gained a sixth, Fortran tiles nothing, and no shape lost.

These gained 4% or less, and were dropped: sorting a block's tiles by address, and asking two or four tiles ahead (both in the bare loop); prefetching the target; finding the corners axis by axis. Prefetching into the first cache lost a quarter.

## Large samples

A block is at least one sample, and openPMD's meshes are by default one sample each. Indexing 256 MB in one call took 0.2 to 1.2 s
in three dimensions and 3.3 s in one, where there is an index for each cell. A thread would have kept the loop turning, but the simulator
could not run it. So a field of more than 1 MB is sliced instead, 2 MB at a time, and is not copied at all if it already lies in C order.
The longest call was then 20 ms. Before the target's pages were touched in order it was 0.7 s: one thin side of a halo faulted them all in.
The block's checksum is still one call, as for samples that are not cut.

A first put into fresh memory cannot be rescued. `declare` knows no sizes and is not exempt from the bound, and faulting each piece in with one
`madvise` hardly helped: 173 and 192 ms for 256 MB, against 184 and 232. So every guide's program now calls `reserve`.

## Which particle is which

Pairs were first made row by row, and a step was dropped if its size differed. In fbpic's moving window, 47 of 399 steps were dropped so,
and 19 had the same size but other electrons, with nothing to say so. A warning in the guide protects only those who read it. So a pair without
tiles must now declare `match`: a field of ids, or `"@row"`. There is no default.

**A particle with no later row is marked, not left out.** The rank counts a step's samples before the later step exists, and its receipt and
the ledger are ranges of those. Leaving particles out could empty a sample, and would hide from the trainer which ones left. An id that occurs
twice in either step is marked too, since any choice would be a guess.

**A hash table, not a sort.** One `argsort` of 30 million shuffled ids took 3.5 s and cannot be interrupted; 5 s of silence loses a feeder.
The table is filled and read 16,384 ids at a time, with the pair's first block. One run each, in wall time at a load of about 16, with an id
and six `float32` a particle:

| Particles | Matching, s | With all the cutting, s | Longest call, ms |
|---|---|---|---|
| 1 million, shuffled | 0.16 | 0.26 | 2.3 |
| 30 million, in the same order | 6.0 | 6.8 | 6.5 |
| 30 million, shuffled | 6.9 | 11.0 | 8.2 |
| 30 million, `"@row"` | | 0.42 | 0.4 |

On a running system, 30 million shuffled particles were put in 37 ms; all 7,325 bunches were used, and no target was wrong.
fbpic now loses only its last step.

The price: a feeder matches only about 5 million particles a second, however few bunches are kept, and its other lots wait meanwhile. It takes 17 to 25
bytes a particle for one pair at a time, and keeps 4 until the pair is sent. Particles that change rank are not found: that would need an exchange among feeders.

## `python -m benchmarks cutting`

256 MB, two runs; each figure is a median of five steps. The plain copy is `np.copyto` into a resident array of the same order.

| | Put over plain copy | Cutting, GB/s | Longest block, ms |
|---|---|---|---|
| 32^3 | 1.29, 1.10 | 1.2, 1.6 | 2.3 |
| 32^3, halo 2 | 1.13, 1.03 | 1.2, 1.4 | 2.3 |
| The same, Fortran order | 1.19, 1.06 | 1.0, 1.0 | 2.4 |
| The same, a strided view | 1.22, 1.00 | 1.1, 1.4 | 2.3 |
| 16^3 x 4 components, halo 2 | 1.18, 1.02 | 1.7, 1.9 | 1.3 |
| 128^2, halo 2 | 1.25, 1.02 | 1.9, 2.3 | 2.3 |
| 16^2, halo 2 | 1.19, 1.09 | 0.9, 1.0 | 3.7 |
| Bunches of 1,024 x 8 | 1.32, 1.09 | 4.7, 5.3 | 0.7 |
| The same, Fortran order | 1.21, 1.16 | 2.0, 2.3 | 1.7 |

**A real feeder is slower than that.** A reserved put of 1.46 GB took 130-296 ms of wall time. (One took 433, as the script let go of an
earlier ring in the same statement; it did not recur in four runs without that.) The feeder then spent 3.8-5.2 s to cut and send its 2.17 GB of 32^3
tiles, about 0.5 GB/s, in 22 MB of its own memory. That is four times what the target node offers, but a fifth of one hop's speed with uncut
samples. About a fifth of the time is page faults on each block's fresh memory: with `malloc` told to keep it, 2.7-3.6 s.

Puts that are not cut, before and after, three runs each: 62-72 and 65-76 µs for 16 KB; 27.4-29.1 and 27.7-30.5 ms for 256 MB.
