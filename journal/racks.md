# Rows within racks

Rows carry most of the gradients' bytes: with 32 nodes in rows of four, 48 times the model in a round, against 14 along columns. They were formed in
the order of joining. A stager now tells its rack, from `HEADRACE_RACK` or Slurm's topology.

| Option | Verdict |
|---|---|
| Arrange each rack by itself | Not built. A rack of 18 with rows of 16 makes two rows of 9, whose members stand in for the missing columns, with more work and sockets. Tiny racks need a rule of their own. |
| Sort everybody by rack at each change | Not built. One join could move hundreds. |
| **Keep the rows' lengths, and exchange a few members at each change** | Unequal, tiny and unknown racks need no special case |

Bytes between racks over those with racks ignored, counted from `Routes`, with nodes joining one at a time in random order. Each is the mean and
the worst of 30 orders, or of 2 for the larger two.

| Members moved for racks' sake, at each change | 4 racks of 8 | 13, 9, 5, 3, 1 and 1 | 8 of 18 | 16 of 32 |
|---|---|---|---|---|
| 0: only those that move anyway | 0.97, 1.14 | 0.97, 1.09 | 0.94, 0.95 | 0.93, 0.94 |
| 1 | 0.28, 0.39 | 0.45, 0.62 | 0.24, 0.25 | 0.28, 0.29 |
| **2** | 0.25, 0.27 | 0.43, 0.52 | 0.22, 0.22 | 0.06, 0.06 |
| Arranged from nothing | 0.24 | 0.44 | 0.22 | 0.06 |

The bound is as before: a join or a loss moves at most two others unless a row comes or goes, and a replacement in the same rack moves none.
The mean has risen, though. While 32 nodes join, each moves 1.0 others where it moved 0.4; for 512 it is 2.4 against 0.8.

**The shuffle.** Feeders spread blocks over all rows and know nothing of racks, so a row's mix is what it was.

**Failure.** A lost rack now takes whole rows and leaves the others whole. I9 counts nodes: the two rows that hold a mean may share a rack. Requiring two
racks would make every round wait for more than the quickest two rows, and losing the only holders undoes just one version ([bad-links](bad-links.md)). So I9 is unchanged.

On real processes, `python -m benchmarks networks --racks 4 --trainers 32 --conditions` counts at the router all that stagers send between racks. In one run of 8 s
that was 94 MB a version, against 268 with racks ignored: 0.35. But the run with racks made only 1.9 versions a second, against 7.3. The machine was shared, and 81% busy
against 62%. A second run, in which both halves met about the same load, made 4.5 and 4.4 versions a second. Its bytes were 108 MB against 272, which is 0.399 and
leaves the target of 0.4 no room. Neither run had a quiet machine.
