# Samples that span ranks

**The problem.** A tile had to lie inside one rank's box, but neural operators take the whole field. On an MPI turbulence code, an FNO that saw only ranks' slabs had 1.6 times the error.
The only way round was a gather in the simulation, which blocks it.

**The decision.** Each tile has one owner, and the owner's feeder pulls the other cells from the rings in which they lie. `producer/spanning.py` specifies the rank's side, and `feeder/spanning.py` opens the rest.

## Who joins the pieces

The figures in this table are modelled.

| | Every holder pushes to a stager | **The owner's feeder pulls** |
|---|---|---|
| Bytes moved: a whole field; tiles | 1; 1 | 2; 1.02 to 1.10 |
| A feeder's dials in a step of tiles | 360 or more | Its usual ones, and 23 to 76 |
| A field on 4,096 nodes | 4,096 dials into a loop that sums gradients | 4,096 from one feeder, 16 at a time |
| A feeder dies | What it had sent is in doubt, so samples die | Its heir lends again |
| Unfinished samples lie in | A new buffer in each stager | The rings |
| The ledger | A new identity and a migration | Three new reasons |

A fixed owner would let one core limit the run, so a tile's anchor is drawn anew at each step. If each holder drew for itself which steps to copy, no field would be whole:
64 ranks that can each copy 60 to 100% of steps give 5 in 10 million, against 60% by one draw.

## What changed from the prototype

A prototype of 557 lines gave exact samples on real processes. These parts of it were wrong or missing.

| Subject | The prototype | Now, and why |
|---|---|---|
| When a box is freed | Once the boxes of each rank's *latest* step added up to the domain | Cells are counted step by step. With moving boxes, two nodes at different steps can add up to the domain while a third is unheard. |
| Boxes that do not fit | Only an owner noticed | The count does, with a signature beside it. No owner sees a gap or an overlap of whole tiles. And ranks that all forget their `origin` have just the right number of cells. |
| A box that is not copied | Left no trace of where it lay | It leaves its sizes and origin. Otherwise one that had just moved was `piece_missing` after seconds, and seemed to be a gap. |
| An heir | Lent every unsettled entry | It skips chunks that were freed. An entry outlives its data until its rows are durable, so that could have sent another step's bytes. |
| Rewinds | Counted for the rank | Counted for the kind. A rank that puts another kind in between sees rewinds that its neighbours do not. |
| Patience | Ran from the start | It runs only while the leader is heard, and once every known rank has left the step. A slow rank or an absent leader drops nothing. |
| Lenders' timer | Freed a box after twice the patience | None. With no stager for a minute it would drop a light load. The count gives up a step that stays short. |
| A gap's sentence | None | It is held back while a lender is away, or every failed node would be called a gap. |
| A rank with no free slot | Not tried | Its tally counts as progress, such a step is given up at once, and only copied boxes keep their slots. In two of the simulator's seeds, short steps held every slot for the whole patience, which made the next steps short. |
| A window that cannot fit | Was begun anyway | None is begun. In a third seed its first steps kept every slot from the other kinds, and gave no sample. |
| Settling | With the next batch of rows | With the last. A loan ends with no row, so a rank's last entries stayed for good. |

**Half a ring.** Boxes that only other nodes need may take half of a ring. I first freed them as soon as they took more. With rings of 12 to 16 steps and a mark that lags by 30, that gave 394 whole fields of 400,
where waiting gives 209. But the rank then never felt a shortage, so no loss was in any chance. And when feeders read in bursts, they freed boxes before anyone could ask: 64 of 400.
A box must now have waited for half the patience. That leaves the rule to marks that stand still.

**`chance`.** A rank writes its *cover*, the odds that it began a window at that step. The owner takes the least among the boxes that it used, and drops the sample if the draw was above it.
So a lender that is short of time or room, or has an old keep rate, is allowed for exactly. With 16 ranks that could afford 0.5 to 0.88, every sample had the chance 0.5.

What a full ring stops is in no chance. In the 209 above, the ring came back in bursts, the rank's share returned to 1 each time, and the sum of `1 / chance` was 0.52 of what was offered.
All regions lose the same steps, and the ledger counts them as `ring_full`.

**An older fault.** One more byte in an event batch moved the simulator's draws, and a test of stalled links then failed. Calls that came late had filled the leader's places,
and the next one made it drop its feeder's working link. A parent now keeps the link on which a feeder still reports.

## What a second tester found

Twenty runs of real processes crossed such kinds with windows, held-out steps, a rewind, restarted ranks, a resume, an ensemble, an attached run, `max_age_s`, TLS, a stop, fields of 64 MB, and killed or paused ranks, feeders, stagers and keepers.
No sample had a wrong byte. Under a tenfold overload the sum of `1 / chance` was 1,424 of 1,500, from 146 samples. 28 kinds of odd input were each taken, or refused with a sentence. Four things were wrong:

- [Many small fields were given up while they stood in line](bugs/fields-given-up-in-line.md).
- [Borrowed cells were not charged to the node's memory](bugs/borrowed-cells-beyond-memory.md).
- [An heir missed a target's step at which its rank had no box](bugs/heir-misses-a-target-with-no-box.md).
- [A rank whose *first* box came 12 s late cost 13 of 40 fields](bugs/late-first-box.md) (N141). Later in a run, 8 s cost nothing, since the rank is then known.
  The census could wait while it has seen fewer ranks than the settings name. But a rank that is restarted alone, or one that never puts the kind, would then hold every ring for good, so I thought that it needed a second and longer patience. Half a ring proved to be bound enough.

**In the outside check** ranks fail, restart and go back one at a time, after which their boxes rightly join with no others. Making them one MPI job would have changed what every fault does.
So they stay independent, which tests that two starts or attempts never mix, and `check/cluster/relaunch.py` starts them again together once a fault is over. They keep in step, and agree on their last step, through a small file.
In seeds 7 and 9, every `piece_missing` had a box that was never put in its history. The few `piece_dropped` came as the keep rate jumped, since ranks then disagree about which steps to copy.

Seed 37 broke D17 and D5, on cores so crowded that ranks waited for one in 88% of their calls' time. A feeder with two ranks and three runs fell tens of seconds behind its rings.
Each rewind begins a history in which that feeder is unknown until it has read so far, so the others gave their steps up: that is N141 again. Its own unjoined puts went as `lagged` ([N142](lagging-runs.md#boxes-that-are-not-yet-joined-n142)). The judge excuses neither.
Such seeds now have C ranks beside the Python ones, as the others do. Seed 7 passed so, with 30 s of faults.

**Seed 37 still broke D17 (N180),** after both fixes: 86 samples were `piece_missing` with no cause in the records. It ran on three cores, whose ranks waited for one in 84% of their calls' time, and was cut off as it exported its last attached run, so that one was not judged.
The samples that the judge named are of a rank alone on its node, and all ranks had put their steps within about 2 s of each other. Another feeder had two ranks and all the runs. [It was taken for gone](bugs/slow-lender-taken-for-gone.md).
One more sample was `lagged` with room for copies to spare. Reading the code gave one way to that: a target that had not been copied counted as still in the ring. That is mended and tested, but the seed was not run again.

## Speed

`python -m benchmarks span`, on four cores of a busy machine. [The performance page](../docs/performance.md#moving-samples) has the current figures.

| Change | Before | After |
|---|---|---|
| A put of 64 KB over one with no domain: keep each box's checks, and make no draw when all is kept | 1.23 | 1.10, 1.13 |
| Joining 16² over plain cutting: hold other boxes only against the tiles that the own box leaves unfinished; wrap round, and do not repeat, beyond the box | 0.41 | 0.60, 0.69 |

The second row also has a mended measurement: checking the bytes between blocks had emptied the caches for the joined tiles alone. It did nothing for 32³, at 0.44 before and 0.46 after.
There the boxes are six tiles wide, and a third of all cells belong to a neighbour. Those are read three times: in vain with the own box, then from theirs, and in the paste.

**The roofline** is plain cutting itself: the same bytes from the same rows, each copied once. Only a seam along the fastest axis splits a row in two.
The table has milliseconds of processor time for 400 MB of 32³ tiles, on a busy machine, from one run each. Plain cutting took 119 to 134, of which 87 to 99 were native.

| | Finding the pieces | Native copying | Python round it | Ratio |
|---|---|---|---|---|
| Read the own box, and patch the seams | | | | 0.43 |
| Read each piece straight into its place (`patches/paste-each-piece.patch`) | 37 | 105 | 78 | 0.36 to 0.49 |
| **One table of parts for each box, and one native call for each block** | 15 | 80 | 23 | 0.79 |

I had blamed the three readings. Ending them brought the copying to the roofline and gained nothing: 660 pieces each needed a reader, and 3,520 calls.
So NumPy now finds what a box has of all tiles at once, with no loop over the ways of cutting, and `_tiles.c` walks that table. Lenders group the same table into pieces.

On a quiet machine of 32 cores, three runs of each in turn:

| | Before | After |
|---|---|---|
| 32³ | 0.46 to 0.50 | 0.84 to 0.92 |
| 16² | 0.69 to 0.74 | 0.77 to 0.80 |
| 128² | 0.82 to 0.84 | 1.01 |
| 4,096 lenders | 2.10 to 2.36 s | 2.25, 2.26 and 2.92 s |

What stands in the way for 16² is the bookkeeping, at 0.16 µs for each tile of 1.6 KB: a quarter of the time. These figures are of one node. Pieces from other nodes, and coarsened ones, are still pasted by NumPy.
One field from 4,096 lenders costs its owner 0.55 ms a lender, which was not profiled.
