# Samples that span ranks, from C, Fortran and the plugin

**The problem.** Only a Python rank could declare a [`domain`](spanning.md), and the codes that have thousands of ranks are compiled, or write through ADIOS2.
All ranks of a field must also decide alike, whatever their language: one that copies other steps costs every sample.

**The decision.** `clients/c/src/{domain,spanning}.c` follow `producer/spanning.py`. Fortran only reverses one more list. The plugin turns its steps into the same puts.

## How we know that the twins agree

| Check | What it holds |
|---|---|
| The table of 30 cases, through C, Fortran and the plugin | Each sample against NumPy. The ranks and their rings are real, and the feeders are the simulator's, so a case takes about a second. |
| The same puts into C and Python, entry by entry | Counts, cover, rewinds, reasons and what is copied: at changing keep rates, through rewinds, and short of room or slots |
| WarpX | Whole fields against its own HDF5 files |

**The second check found a fault in Python.** With 1,200 boxes a step and too few slots, C's cover fell to 0.28, and Python's stayed at 1. Its short way for a put with no slot never said that the step was cut.
So the last 232 boxes were lost in every step, and in no `chance`. And in both twins, a box that owned no sample did not count. Now any awaited box does.

My first form of that check used a real Python producer. It differed for another reason: 1,200 puts made Python short of time, and not C. The Python twin's clock now stands still.
Shortage of time therefore has no exact twin test. It enters by the same share as room does, and a test holds C's puts against the common draw.

C takes the root for its cover by Newton's method, since `pow` would add libm to every simulation. After rounding to single precision, it has equalled Python's in every entry of those tests.
It keeps the steps that *began* windows, and not Python's set of awaited ones, so that a put needs at most one more word, which is reserved before anything changes.

## The plugin

**A rank with no block** must still put the kind, or its last tiles have no target and it misses rewinds. But an empty put needs the fields' types, which only a block shows.

| Option | Why or why not |
|---|---|
| Make empty blocks from the IO's variables | A rank need not define those that it does not write. |
| Put nothing until the first block | Its count of rewinds is then too low, so it never joins. And it has not copied the targets of windows that others began. |
| **That, but count the rewinds meanwhile, and copy every step of the first window's span** | Chosen. To copy more is always safe. After the first block, the C library takes a put with no fields. |

**A step with no block anywhere** looks the same to that rank, and many programs write their fields only every few steps. The census took such a step for a gap: it held the mark for the whole patience, and named a cell.
It now passes a step in which all known ranks are done and none has a box, once an earlier step has been counted.

**Turns** choose blocks by their numbers on one rank, so no field would be whole. A common draw cannot replace them: a step's number may be written after its blocks, and a rank that cannot gather one step cannot gather any.
So these variables take no turns. Their time counts against the others' turns with no further rule, since those aim at 0.8 of the allowance, whoever spends it.

**A repeated step** was told apart only in each box's identity, which a kind with a domain does not have. Its first box of an attempt is now `part` 0, and the C library does the rest.

**Overlaps** within a rank are settled as before. A block that lies inside another is a correction, and goes into it. Blocks that overlap in part stay two boxes, so they are reported just as if two ranks had them.

**A moving window is refused.** Its offset is in `position`, which would leave the domain, and each box's identity keeps a pair from spanning a move. It would need the offset as a scalar, and a rule for the pairs.

## WarpX

conda-forge's builds, 23.08 to 26.10, all lack MPI, so that one ran as one rank with 24 boxes. For four ranks, 26.12 was built from its unchanged source, against conda-forge's ADIOS2 2.12.1 with Open MPI.
Each run gave 10 pairs of 11 outputs, and all 100 arrays and times equalled the HDF5 files. That held with two boxes on four ranks, in the file-based and the variable-based encoding. WarpX itself refuses the group-based one with BP5.
The longest step blocked a rank for 26 ms, less its waits for a core, on a busy machine. These meshes are tiny, so that says nothing about speed.

## The bridge keeps its own way

It does not assemble anything: ADIOS2 gives it any rows of the global array. Each bridge reads its slab with a halo. Counted, a `domain` would remove 6 lines: `with_halo`, and the two of `_read_mesh` that call it and make the halo into ghosts.
The 7 lines that share the rows out would stay. It would add at least as many as it removed, for the declaration, an empty put from a bridge with no rows, and a branch for the cases below. So it is not less code, and it would cost more:

- A bridge is restarted by itself, and then has another `HEADRACE_START`. SST also skips other steps for each bridge. Today that costs one slab's tiles, and would then cost every sample that touches it.
- Moving windows, meshes that change their shape and stacked local blocks work today, and have no domain. So the old way would have to stay beside the new.
- A whole field would cross the network once more.
