# Finding a particle that has moved to another box

**Problem.** With `match="id"`, puts were paired by their order, and only that one put was searched. With one rank of WarpX, 496 of 960 rows had no target,
though no particle had left. The samples counted as used, and the rows that were lost were the fast particles.

The target has to be all of the kind's puts in the later step. The difficulty is that a rank never says that a step is over.

| When to send | Why, or why not |
|---|---|
| Once as many puts have come as in the step before | Wrong whenever a mesh refines. |
| At once, for a kind that has never had two puts in a step | Wrong for the one step in which it first has two. It is a guess. |
| Once every row has been found | A rank that loses one particle never gets there, and the feeder would have to match before it knows that it will send. |
| **Once the rank begins another step, or finishes** | Chosen. It costs one step of delay, and one more step in the ring. |

If a put of the later step was dropped, the pair is dropped too: otherwise the particles that went there would seem to have left the rank.
So the rank copies every box of a step that any window waits for, whatever the keep rate.

One hash table serves all of a step's boxes. With one for each pair of boxes, the work would grow with the square of their number.

**A wrong guess:** that `box` then no longer matters. The bridge and the plugin also change it at a rewind that the rank's own steps do not show, so particles of two histories
were paired. Its upper half now says which puts belong together, and its lower half is the place in the step.

**The outside judge did not know this rule** (seed 8807, D6). A rank was killed in a target's step, whose receipt said `ring_full`, and the pair was `no_target`. We first took that for the feeder's mistake.
But a full ring may copy a step as a target, and drop only its own samples. Twin runs show it: where the dead rank's pair is `no_target`, that of a rank which finishes is sent,
and a step that was not copied gives `target_dropped` in both (`tests/meshes/test_matching.py`). The judge now accepts `no_target` for particles whose target's step was their rank's last, unless it finished.

## Across ranks (N100)

Lending between feeders moves the bytes, but a particle lacks the three things that [a mesh's samples](spanning.md) get from their `domain`.

| Needed | A mesh has | Particles today |
|---|---|---|
| Whom to ask | The atlas of boxes | An id says nothing about place. |
| That the neighbour has copied the target's step | One draw for all ranks | Each rank draws for itself, so at a keep rate of 0.1 most targets are not there. |
| When to stop asking | The cells add up to the domain | A particle that was absorbed looks like one whose rank is late. |

| Option, all on paper | |
|---|---|
| Look in the other rings of the same node | Needs the common draw all the same. And whether a fast particle has a target would depend on the job's placement: a new bias. |
| Ask every lender for the missing ids | One absorbed particle costs 4,096 dials, for each put. |
| Meet at a home, by a hash of the id | Every feeder talks to every other, or through rows in two hops, and arrivals must be told from a step that may not have been copied. |
| Ask those who answered last time | It never learns that a particle has gone for good, so it guesses. |
| **Be told where the particles are, and how far they can go** | Chosen. |

### The first design, which was not built

1. `declare(bunch=, match="id", domain=, periodic=, reach=)`, where `reach` is the most cells that a particle moves in `target_after` steps. Each put gives its box's `origin` and `sizes`, even with no rows.
2. The rank follows `producer/spanning.py`, but owns its own bunches: the common draw, the cover, and its count of rewinds in `box`. The place in the step, which `box` has today, moves to the chunk's head. Python, C, Fortran and the plugin all change.
3. The feeder matches in its own rank's `Population` first, as now. If rows are left, it makes an assembly whose one tile is the put's box with a halo of `reach` for each target, so that volumes and signatures say when every neighbour has answered.
4. `WantPieces` gains the missing ids. A lender answers with the rows of those that it has, from a `Population` that it builds once for each step. An id that two boxes have stays unmatched.
5. The mark, the patience, half a ring and the reasons are unchanged. A dropped piece drops the put, for a partial answer would be this bug again.

A particle that goes beyond `reach` is still unmatched. With no `domain`, a member of several ranks should then be refused unless it says that particles stay on their ranks, since otherwise the default is still the biased one.
The traffic is the particles that cross, a few percent. The cost is that a step is copied by all ranks or by none, and that every lender hashes all of its ids. I reckon 350 lines in the feeder, and 150 on the ranks' side.

### What was built: the halo is the reach

Once [a tile could carry its particles](particles-in-tiles.md), all three needs were met already: such a kind has a `domain`, the common draw and the count of cells. And a tile's halo already names the boxes near it.
So `match` is now allowed there. Each box gives the particles of the tile *and its halo*, and `feeder/tile_targets.py` keeps the tile's own and looks their ids up among each target's.
No put, ring entry or message changed, and the ranks only check the declaration. It took about 200 lines of the feeder.

| Question | Chosen | Rejected |
|---|---|---|
| How far to look | The `halo`. A model that pushes particles needs those cells of the mesh anyway. | A `reach` of its own would be a new member of C's declaration, and a second set of boxes to wait for. |
| What a lender sends | The halo's particles at every step, also the first | To ask for the missing ids alone moves fewer bytes, but takes a second round, and a table of ids in each lender. |
| One table for each tile, or for a block | For a block. The key is the id plus a constant for each earlier tile, and the ids are then compared. | A particle lies in several tiles' halos, so with plain ids it would seem repeated. |
| No halo | Refused, unless the tile is the domain | Every particle that left its tile would be lost: a worse bias than the one that this mends. |

In 25 drawn cases of one to three axes, with boxes that change their edges and ranks at every step, every particle had every target. So had WarpX's, against its HDF5 output. The outside check has such a kind in its rich mixes; seed 16 passed with 234 of its samples used.

**Speed.** 4 million particles of 40 bytes in 8 boxes of a mesh of 128³, sorted by blocks of 8³, in pairs. It is the processor time of the simulator's feeders, from two runs on a busy machine.

| Millions a second | By place | By id | By id, with blocks sized as if the halos were sent |
|---|---|---|---|
| The whole field | 4.7 to 5.6 | 1.8 to 2.1 | |
| Tiles of 32³, halo 2 | 5.6 to 6.1 | 1.7 | 1.5 |
| Tiles of 16³ | | 0.8 | |
| Tiles of 8³ | 4.1 to 4.4 | **0.39** | 0.16 |

The last column is one run. No turn of the feeder took over 22 ms. Small tiles are slow since a tile of 8³ with its halo has 3.4 times its own particles, at both steps.
Before the blocks were sized anew, 60% of that case's time went into finding each box's rows, in NumPy calls for only six tiles at a time.

### What is left of N100

A `bunch` has no place, so there a particle that changes rank still has no target. The first design said that `status` gave that share. It did not: nothing showed the bias but the mask.
Now a feeder says so, once for each kind, in `status` and the audit, if the simulation may have several ranks. That is the count of one put, and no total for the run. It cannot tell an absorbed particle from one that moved.

To refuse bunches with ids on several ranks would end the bias by default. It was not done: it breaks programs whose particles do stay on their ranks, and a bridge has no `domain` to offer instead.
