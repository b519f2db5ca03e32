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

