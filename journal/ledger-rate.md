# The ledger at the target's rate

**The problem.** 4.6 M samples a second must be accounted for by one Python keeper and etcd, with a core's worth of
room to spare. `python -m benchmarks ledger` writes every row and receipt that 32,768 ranks, 4,096 feeders and 512 stagers
would, four rounds a second, through the real diaries, relay tree, keepers, disks and etcd, and reads them all back.
The rounds themselves are left out: a clerk in the keeper hands the scribe each round's bundles.

Headroom is 1 over the share of a core that a process needs. Decisions come one at a time, so for them it is 1 over the
share of the time that one is under way. Single runs, on a 32-core Xeon that was busy with other work:

| | Decisions | Keeper | etcd | Standby | Relay | Stager | etcd's memory | Disk, each keeper |
|---|---|---|---|---|---|---|---|---|
| Receipts in etcd with their version (10 s) | 0.36 | 2.5 | 1.2 | 6.2 | 6.5 | 105 | 384 MB | 200 GB/h |
| Receipts in a segment ahead of it, and lighter books (10 s) | 1.5 | 2.6 | 11.2 | 6.6 | 7.5 | 106 | 61 MB | 200 GB/h |
| Also 1 MB blocks, and compressed receipts (10 s) | 7.1 | 3.9 | 8.8 | 14.7 | 5.5 | 261 | 57 MB | 52 GB/h |
| The same (20 s) | 6.9 | 3.7 | 7.2 | 11.5 | 6.6 | 311 | 65 MB | 51 GB/h |
| The same, played twice as fast (20 s) | 3.0 | 2.4 | 6.7 | 7.4 | 6.3 | 145 | 65 MB | |

A feeder's headroom is over 1,000 throughout. The last row shows that the headroom is real: at 9.2 M samples a second no
round fell behind. The first row's code is in the history, before "File large receipts ahead of their version".

## Where receipts go

A version with its receipts was 6 MB, and only 13 of 40 rounds were decided in time. etcd also keeps its last 5,000
entries in memory, so the 384 MB were only the start.

- *Let the stager write its receipt in its diary, after the verdict.* Cheapest, and wrong: if the stager dies first, a
  version survives whose samples nobody can name. Not built.
- *Give receipts a new kind of file, which the version names.* Repair, reading and clearing up would all have had to learn it.
  Not built.
- **File them in an ordinary segment when the round is planned, and decide only once that segment is named.** The disks work
  while the gradients are summed, and if the sum is done first, one swap does both. Receipts that no version names are
  ignored, so an abandoned attempt needs no undoing. Under 32 KB they still travel with the version, so a small run pays no sync.

That makes a segment for each version, and the books went whole into etcd with each. Their bulk is the layout and the
4,608 writers' ids, which do not compress and seldom change. Those now have keys of their own, written when they differ.

## How large the rows are

The wrong guess was that the encoding mattered. What mattered was the number of blocks. A lot was cut so that it could
reach every trainer, which at the target meant blocks of 5 samples: 912,000 a second, with three rows and a receipt
each. A trainer that hears from hundreds of feeders has a fair mix without that, so beyond 256 feeders a lot's reach shrinks
in proportion, and blocks grow to their 1 MB.

| One stager's round | Bytes each | Microseconds each |
|---|---|---|
| Rows in msgpack | 44.4 | 0.10 |
| **with zlib, level 1** | 14.4 | 0.47 |
| with zlib, level 6 | 13.5 | 0.70 |
| in columns, with zlib, level 1 | 13.2 | 0.79 |
| A receipt's spans in msgpack | 28.4 | 0.09 |
| **with zlib, level 1** | 12.7 | 0.44 |

Columns gain little, because ten of the bytes are a rank and its random incarnation.

## What is left

- 51 GB an hour on each keeper is 3 bytes a sample, beside 1,080 TB of samples. [compaction.md](compaction.md) has since taken up this and the next point.
- Reading is not at this scale. Folding takes 2.7 CPU-seconds for each second of such a run (measured on the largest
  segment), in one process that holds every fact in memory. Lots are independent, so it could be split by rank. [export.md](export.md)
  has later figures.
- A feeder learns that its page is durable about 4.5 s later, because the relay tree beats once a second at this size.
