# The ledger as Parquet

**The problem.** `Ledger` holds every fact in memory, 14 times the ledger's size: 4.6 GB for 20 seconds of the target. An
export cannot do that. Nor can it write as it reads, since a restore or a loss in the last segment changes fates in the first.

- *Export the raw rows, and let SQL work the fates out.* The rules would exist twice, and the user's query would not be
  short. Not built.
- *Read the ledger once for each band of ranks.* No scratch file, but the time grows as the square of the size. Not built.
- **Sort the facts by lot on disk, and show them to the usual rules one lot at a time.** SQLite does the sorting. Python runs for
  each span, and NumPy spells spans out as samples: 92 M rows add 14 s to 107 s, and take 1.4 bytes each, with the benchmark's
  regular fates.

The facts leave memory after so many bytes of segments. On 20 seconds of the target, spans only, single runs on a busy machine:

| Spill after | CPU-seconds | Peak, MB |
|---|---|---|
| 2 MB | 186 | 489 |
| 2 MB, with the cycle collector off | 137 | 496 |
| **16 MB** | 113, 107 | 668 |
| 16 MB, with the cycle collector off | 92 | 680 |

The wrong guess was that small spills cost nothing. At the target all 32,768 ranks drain together, so every spill has a row
for each of them, however few facts are in it. The collector stays on: a fifth is not worth a change to the whole process.

This exporter has since been replaced by the one reader of [compaction.md](compaction.md).
