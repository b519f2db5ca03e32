# The speed of the sample path

**Problem.** `python -m benchmarks stream` asks for 1.25 times the speed of ADIOS2 SST ([sst-peer.md](sst-peer.md)), and at
most 3 times the CPU of one plain socket hop. The first runs gave 0.95 and 5.2.

## How it is measured

Eight feeders send to eight trainers in two groups, with three keepers. The ranks stay four batches ahead of the trainers,
so no rate has to be guessed, and the buffers are as full when the window closes as when it opens. A byte counts once it
has been compared and its gradient applied. CPU is that of every process, with etcd and the comparing (about 0.2 CPU-s/GB).
The plain hop is eight pairs of blocking sockets, moving arrays of 32 MB in frames of 1 MB.

Batches are 128 MB for both systems. With 32 MB, rounds were the limit: no role was busy for more than 62% of the time.

## What changed

64 KB samples, one short run each, on a shared 32-core Xeon virtual machine. Compare CPU, not speed: the other load varied.
The plain hop took from 0.64 to 0.82 CPU-s/GB, and SST from 1.8 to 2.2.

| | CPU-s/GB | Rank | Feeder | Stager | Trainer | GB/s (SST's) | Others' cores |
|---|---|---|---|---|---|---|---|
| At first, 32 MB batches | 2.82 | 0.30 | 0.65 | 1.16 | 0.61 | 6.1 | 3 |
| The same again | 3.34 | 0.34 | 0.76 | 1.40 | 0.71 | 4.8 (5.1) | 8 (20) |
| [Native gather](handoff.md), batches' memory reused, [one hop](hops.md) | 2.28 | 0.22 | 0.73 | 0.78 | 0.46 | 6.3 (8.0) | 11 (7) |
| 128 MB batches | 2.27 | 0.22 | 0.76 | 0.73 | 0.49 | 8.2 (8.2) | 3 (3) |
| Links to all eight stagers stay open | 1.69 | 0.17 | 0.63 | 0.50 | 0.33 | 8.5 (7.0) | 17 (15) |
| The same again | 2.01 | 0.19 | 0.75 | 0.60 | 0.41 | 10.3 (7.7) | 4 (5) |

Other sizes, one 2 s window each, after those changes:

| Samples | GB/s (SST's) | CPU-s/GB (SST's) | Over a plain hop |
|---|---|---|---|
| 4 MB | 12.8 (7.3) | 1.72 (2.06) | 2.0 |
| Ragged | 9.0 (7.0) | 1.78 (2.14) | 2.2 |
| 1 KB | 3.9 (6.5) | 3.11 (2.88) | 4.7 |

**At 1 KB we lost**, though others used 18 cores during our run and 6 during SST's. The benchmark's own comparing then takes
0.8 CPU-s/GB, and our trainer does that and the copy in one process, where the peer has two.

## What did not help

| Idea | Result |
|---|---|
| `sendfile` from the ring, in a plain hop | The sender took 0.42 CPU-s/GB against 0.27-0.29, and the receiver more too. With huge pages, 0.35 against 0.31-0.36. |
| Huge pages for ring and arena | No gain in a hop, and 2.3 s to fault in a GB against 0.5 |
| Prefetching a block before hashing it | 0.15 CPU-s/GB against 0.14 |
| Blocks of 2 or 4 MB | The feeder took 0.65 against 0.63-0.67. Likely the Python that is saved is lost again as the block outgrows the cache between its hash and its send. |
| Reads of 1 MB, not 256 KB | The stager took 0.55 either way |

`SO_RCVLOWAT` saved about a tenth of a plain hop, and has not been tried in the links.

## What is left

The feeder is the limit. By `perf`, 53% of it is the kernel (17% zeroing socket pages, 10% copying), 24% is the checksum,
which is the first to read the ring from memory, and 20% is Python. A feeder thus sends about 1.3 GB/s, and the target
needs 73 MB/s of each. A stager and its trainer take about 0.9 CPU-s/GB, or half a core at the 586 MB/s that is needed.

## The roofline

The targets are now 2 times SST's speed, and 2.5 hops. A byte is passed over six times, and once more by the benchmark. In CPU-s/GB, from `perf` in one run of `stream --nodes 2` on three cores of a busy Xeon, where a plain hop took 0.57:

| | Passes over the bytes | The rest of the kernel | Python and the rest |
|---|---|---|---|
| Rank | 0.24, into the ring, with its Python | | |
| Feeder | 0.15 checksum, from memory; 0.08 send | 0.21, of which 0.10 zeroes socket pages | 0.23 |
| Stager | 0.20 receive; 0.05 checksum, in the cache | 0.06 | 0.44, with its rounds |
| Trainer | 0.22 into the batch, with its step; 0.19 comparing | | |
| Keepers and etcd | | | 0.46 |
| All | 1.13 | 0.27 | 1.13 |

**The first two columns are 2.5 hops already.** So the target needs either no Python at all, or a pass fewer. The rank's copy is what frees the simulation, the checksums keep samples intact, and the trainer's copy is why a batch may be kept.
The keepers' cost goes by time and not by bytes, so it is ten times smaller at the rate of eight nodes.

Two more designs were tried, in turn, twice each. Neither gains enough for its price. The patch applies to a40bb33b.

| | Stager | Feeder | |
|---|---|---|---|
| **As it is** | 0.90, 0.87 | 0.73, 0.72 | |
| Blocks of 4 MB | 0.81, 0.80 | 0.68, 0.70 | 4% of the whole, for a coarser shuffle |
| `SO_RCVLOWAT` at a payload's rest (`patches/wake-for-whole-payloads.patch`) | 0.84, 0.88 | 0.68, 0.73 | Within the noise |

We guessed that the Python was a cost for each block, but a quarter as many blocks saved little of it. `core/_hashes.c`, which prefetches, would checksum cold blocks in 0.12 against 0.14: 1% of the whole.

## A slice of the full stream

`benchmarks/workloads/slice.toml` and `slice-large.toml` are for `goodput --workload`, and need about 128 GB. **The second has not run at its size.** One try at the same rate, in bursts of a quarter of the size, had three cores of a machine with a load of up to 93.
It made a version every 1.3 s where 0.92 would keep up, and was still draining when its 110 s ran out. So it gave no figures, and was not judged.

### Why it trained on half

A first run of `slice.toml` at its size gave 601 of 1,168 MB/s. These are single runs at 814f7303. The first two ran one after the other, in a new virtual machine of 32 EPYC cores.

| | MB/s, of those offered | Kept of each step | A version's median, ms | Stagers' CPU-s a GB |
|---|---|---|---|---|
| `slice.toml`, as the machine's first work | **505** of 1,168 | 1, 0.44, 0.44 | 1,225 | About 6 |
| Then the same rate, batches and model, in a step every 5 s, with `memory_mb = 20000` | **1,168** of 1,168 | All | 710 | 1.4 |
| A quarter of the bytes and of the model, every 20 s, on four busy Xeon cores | 292 of 292 | All | 661 | 3.3 |
| An eighth, likewise | 146 of 146 | All | 633 | 3.8 |

**Wrong guesses.** We suspected the keep rate, and then the copying of batches of 1 GB. But every drop was at the ranks' deadline, and trainers have time to spare: 920 ms a version would keep up.

**The cause is the first touch of memory.** In the first run, shared memory grew by a steady 0.45 GB/s while the kernel took three cores: about 6.5 CPU-s a GB, against 0.6 on a machine that has run for hours. Most likely the host backs each page only then.
So the stagers took in 9 GB of a step's 23 before the next came. The ranks found their reserved room still in use, had to touch new pages themselves, and met their deadline.
The second row differs in its bursts and buffers too, so it shows that the rate can be trained on, and not by itself that this cause is the only one.

Our part was that one thread warmed a stager's memory. Now up to four do, one for each GB that is lacking. Where a touch is cheap, one, two and four threads warm 1.8, 2.7 and 3.4 GB/s, for 0.57, 0.70 and 0.70 CPU-s a GB (medians of three, on four busy cores).
With it the quarter still uses every sample. **The full size has not run with it.** The margin there is thin: 32 ranks that reserved together touched only 1.5 GB/s, and 1.17 is needed.

The workloads also let each of two stagers aim for half of the same machine. They now give each the default of a node of 64 GB.
