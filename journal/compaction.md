# A ledger that lasts

**The problem.** At the target the ledger grows by 51 GB an hour, 1.1 M rows a second. The reader held 14 times the ledger's
size in memory and read 3 to 6 MB a second. Every node of a job opened it at the close, and every keeper read all of it at each start.

## What the archive holds

- *Final fates, for lots that are settled.* Smallest, but no lot is ever known to be settled: a silent feeder can return with old
  pages, and "everything has crashed" is the reader's conclusion. It would need a second path for facts that come late. Not built.
- **The claims themselves, as columns, sorted by lot.** Nothing filed later makes one untrue, so compaction needs no notion of
  settled, and the same code judges a part and a fresh segment. Only shrinking needs finality, and a commit gives it.

## Who compacts

- *Every keeper for itself.* No change to the head, but three times the work, and copies that differ byte for byte, so that
  repair could not go by digest. Not built.
- **The active keeper, in a process of its own; the files are stored twice and named in the head.** The vault, repair and the rule
  "any copy that matches will do" then hold unchanged. A thread would share the interpreter lock with the rounds.

A keeper deletes a segment only when its own disk has the whole archive and a head that names it. So whichever disk is lost, the
newest head that is left leads to files that are left. `tests/simulator/test_compaction.py` checks that after every deletion.

## Where the rules run

- *In SQL.* Overlapping ranges with an order of strength need range joins and windows, and the simulator would pay for DuckDB in
  each of its 500 seeds. Not built.
- **DuckDB finds and reads the rows, and NumPy applies the rules to a batch at a time.** A ledger with no archive never imports
  DuckDB. The first reader rejected "one cell a sample"; the cells here are the pieces between claims' ends.

Before the old reader and exporter were deleted, both were compared with the new on 159 simulator seeds with faults: each
whole and compacted, and cut off at two random segments, as live and as crashed. Every call and table agreed, row for row, but
for the order of `unrecorded.parquet`, which was then mended. Two differences are known. `Bias.asked` is summed in another order in a large ledger, so
its last bits can differ. A row with a number beyond 63 bits is now a flaw that fails the audit.

## The end of a job

A launcher needs to know which ranks ended and which trainers trained. The keeper's books now keep that, and the closed head carries it.

## The first figures

Single runs at commit 16208da, on 18 cores of an EPYC that other work had **oversubscribed, mostly about four times** (load 30 to 120).
CPU-seconds are inflated by that too. The build of ten minutes was too slow there, so it was stopped at 400 s and that ledger closed.
[performance.md](../docs/performance.md#the-ledger) has later ones, and the next section says what changed.

| | Target | 60 s | 400 s | |
|---|---|---|---|---|
| `audit_speed` | ≥ 4 | 1.8, with 45 CPU-s | 4.2, with 337 CPU-s | Met at 400 s; **missed** at 60 s, where it got 1.4 cores |
| `audit_peak_gb` | ≤ 8, and within 1.5 times | 1.38 | 1.45 | Met |
| `fate_s`, for the first, middle and last step | ≤ 2 | 3.5, 3.5, 4.8 | 2.4, 2.4, 2.3 | **Missed**, though it does not grow |
| `restart_read_mb` | ≤ 100 | 17 | 17 | Met. With no mark, 168. |
| `shrunk_gb_h` | ≤ 5 | 0.58 | Not measured | Met |
| The archive with all detail, GB an hour | | 10 | 10 | The segments were 51 |
| The export of spans | | 1.8 times real time, in 1.3 GB | Not measured | |

- `restart_read_mb` is of the keeper's copy of the ledger alone, on a run that has closed. Nearly all of it is the scrubber's first 16 MB.
  A live keeper also reads what was filed since its mark, and one that takes charge reads back about 10 s for the chronicle.
- The benchmark's lots are used in order of ticket and none is dropped, which flatters `shrunk_gb_h`.
- **`headroom` was not measured at the full size:** twice the 4,096 feeders could not all connect in 20 s under that load. At a quarter
  of the size it was 2.16, for the decisions, and 3.9 for the keeper, with no round behind and every row read back.

**Where a fate's time goes.** Into the 37 MB of segments that are not compacted yet: one thread inflates and decodes them, at about 30 ms a MB.
With those compacted too, the same question took 1.1 s (at a lower load, about 30). So compacting the rest as a run closes would meet the target for
closed runs, and decoding segments on several threads would for live ones. The second was built later. Tried on the way:

| | Nanoseconds a row |
|---|---|
| The native decoder, numbering lots through a Python dictionary | 275 |
| **With a table of its own in front, one cache line a lot** | 150 in a whole read, 67 alone |
| Inflating with **zlib** | 100 |
| with ISA-L, which is not worth a dependency | 70 |

The wrong guess was that inflating would cost the most. It was cache misses, since a page's rows are spread over 32,768 lots.

## Keeping up with twice the target

**The problem.** A part of 2.5 s, which is 35 MB and 3 million claims, took 1.8 s on one thread: inflating 0.33, scanning 0.38, Python for each
event batch 0.25, and sealing 0.85. The same decoding of the uncompacted segments was most of a fate's time.

- *Several compactor processes, a part each.* The summary passes from each part to the next, and fates would gain nothing. Not built.
- *Threads round zlib and the old scanner.* A call lasts 15 µs, too short to hand the interpreter lock over. Not built.
- **One native call inflates and scans 4 MB or more, without the lock.** Which event batches and receipts count can be told without opening
  them, so the fold admits segments ahead, and applies them in order when their chunk is decoded. The price is that the decoder links zlib.

| Change, each on top of the last | Seconds a part, alone | `headroom` of compaction |
|---|---|---|
| Before | 1.8 | 0.9, by CPU time at a quarter of the size |
| Decoding on threads, and writing the Parquet file beside the rest of sealing | 1.1 | 1.21, with the writers on the same 8 cores |
| Gathering the sorted columns on threads | 0.9 | 1.38 likewise; 2.05 with the writers on other cores, and 0.98 at twice the rate |
| Dictionaries only for the lists (0.27 to 0.19 s, and 3% smaller); four files stored at once | 0.8 to 0.9 | 1.8, in a run with a stall of 1.5 s |
| **Making the next generation while the last is stored,** which took 0.1 to 0.3 s | the same | 2.25, and 1.15 at twice the rate |

With its own low priority, on cores that nothing else was crowding, it gave 2.18 in one run.
The last row's compactor had the keepers' priority, because the machine was full of other work. `headroom` for compaction is by the clock, since
the compactor has several threads. By CPU time it is still 1.2: the work was spread, and hardly lessened.

What did not help: delta encoding (no faster than the dictionaries, and 10% larger), larger parts (2.0 s for 4.75 s), a higher `mmap` threshold, and huge pages.
`BYTE_STREAM_SPLIT` wrote in 0.16 s, but was not taken for so little, since readers' support of it for integers is recent.

**A fate** took 1.65 to 2.15 s after that, with 71 MB uncompacted. Python's collector cost 0.2 s of it, and merging and joining other ranks' claims 0.5 s. So the
commands collect rarely, and `headrace ledger fate` has the decoder drop other ranks' claims: 1.05 to 1.4 s. Compacting the rest at the close was not built,
since it does nothing for a live run. Parts now also note their ranks and last segment. Without those, ranks that take the same steps one after
another, as an ensemble's do, made each fate and each compaction read every earlier part.

**The compactor's memory** had three causes of growth.

- Each generation read the whole backlog to follow the chain, and held up to 256 MB of it. It now reads 64 bytes of each segment, and keeps the names of the oldest.
- The new threads made it grow by over 100 MB a generation, to 1.6 GB. The wrong guess was a reference cycle; collecting changed nothing, nor did
  Arrow's allocator. It was glibc's arena for each thread. With one arena it stays at 0.5 GB, and is no slower.
- An event batch may inflate to 1 GB. `RLIMIT_DATA` would count address space that the libraries only reserve, so the keeper watches the resident size, and ends it at 4 GiB.

## What is left

- **The headroom of 2.25 is thin, and needs idle cores.** With its cores full of other work the compactor fell behind. Segments then stay and nothing is lost, but
  the disk fills at 51 GB an hour and a fate takes longer. Next would be to write one part while the next is decoded, and to shrink apart from compacting.
- A fate of a rank that takes the same step in many incarnations reads the parts of each. Ranks that drift apart have [an index](bugs/bug-814-cost-of-one-fate.md).
- The benchmark's 4,096 feeders mostly join in about 10 s. On a loaded machine they twice took over 20 s, and once 47 s, with links refused as silent. That was not traced.
- The manifest lists every part, about 38,000 a day at the target unless they shrink. A keeper goes through it [in slices](bugs/bug-823-manifest-holds-the-loop.md), more rarely the longer it is.
  That has not been timed at such a size.
- A compactor that hangs without dying is noticed only when the term ends.
- `headrace run` and the Slurm job's first process still ask for the overview at the end, for the verdict. That reads at most a small ledger, or the last 10 s or so of a large one.

## How it runs

Each time that 32 MB of segments have been filed (`ledger.compact_after_mb`), or 512 segments, the leader has them
*compacted* into one more **part** of the archive. A process of its own does that, at low priority unless it has fallen behind, and no round waits for it.

| File | Holds |
|---|---|
| A part's claims (Parquet) | A row for each put, with every range of its priorities that a row or a receipt names |
| A part's events | Its versions with their contributions, commits, scores, trainers' events and so on |
| The summary | What a fate rests on besides its put's claims: who was lost, which versions were restores, each incarnation |
| The manifest | The names of all these. The commit pointer names it. |

The archive holds what the records say, not fates, so a restore, a loss or a late event batch changes fates as it always did. Of the
segments it leaves out only what was there for watchers and for the keeper's own log state.

1. The compactor writes new files, which nothing names yet.
2. The keeper stores each on a majority of the keepers, as it does a segment.
3. One swap of the commit pointer names the new manifest.
4. Each keeper fetches what it lacks. It deletes the segments and replaced files 10 s or more later, and only if it has read a good copy of the whole
   archive on its own disk, its own `head.json` names it, and etcd has confirmed the commit pointer.

A crash before step 3 leaves some files that the next keeper's clean-up deletes, and the segments are compacted again. If
compaction fails, the keeper's log says why, the segments stay, and it tries again in 30 s. Step 1 of the next generation may
overlap steps 2 and 3 of this one, but generations are named strictly in order.

**What the compactor needs.** At the target's rate it keeps a little under one core busy, in bursts on up to 6 threads, and holds about 0.6 GB.
A backlog takes no more memory than that of its largest part: the compactor works off at most 8 parts in a generation, one at a time, each of at most
twice `compact_after_mb` or 16 million ranges. Shrinking takes about as much as an audit. If it ever holds over 4 GiB, the keeper ends it and logs that.
It needs the native decoder to keep up with the target, and says so in the keeper's log if that was not built (it takes a C compiler and zlib's headers).

**Shrinking.** By default all detail is kept. With `ledger.shrink_after_s`, parts older than that keep each sample's state and
reason, and lose its version: `Fate.version` is `None`, the tables have a null, and `--versions` does not find it. Totals, bias, open
ranges, the process that a crash loss names, and the list of versions with their contributions stay as they were. Parts shrink up to 16 at a
time, in the course of a compaction, and only once a commit has put their versions beyond any restore. It cannot be undone.

**Checking the copies.** Every keeper reads its copy over and over at `ledger.scrub_mb_s`, with a minute's rest between passes, and
replaces a damaged file with another keeper's. If none has it, the log names it, and it stays where it is. `mark.json` says up to which segment the
copy was whole and where the scrubber is, so a restart reads only what was filed since. Files that have gone missing are
seen from the directory's listing, and fetched at once.
