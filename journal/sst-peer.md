# The peer: ADIOS2 SST into DDP

**Problem.** `stream` and `goodput` are ratios to what a user would build instead. A lazy peer would flatter them, so
this one (`benchmarks/sst/`) gets every advantage that we could think of.

| | What it is given |
|---|---|
| Shuffle | Each rank permutes its lot and gathers it, piece by piece, into one warm buffer. A piece is one SST step, dealt `RoundRobin`. A batch draws on 16 pieces or more, as ours does on 16 blocks. |
| Reading | A loader process for each trainer, because SST holds the interpreter. It fills batches in shared memory, three ahead, so the trainer copies nothing. |
| Overload | It is told the keep rate that we have to find. A full loader passes pieces over without reading them. |
| Memory | malloc never returns memory, and the heap is touched before the window. |
| DDP | One bucket, gradients as views of it, `TORCH_GLOO_LAZY_INIT=1`. In `stream` it has no model at all. |
| Spared | Checksums, authentication, a ledger, checkpoints, and any bound on sockets (132 in the default workload). |

Its gradient is ready only when the compute time is over, as ours is. A real backward pass would let DDP overlap some of
its exchange; the frozen workload has no such phase for either side.

## Settings tried

`stream` at 64 KB, one short run each. The machine was busy, so CPU says more than speed.

| | GB/s | CPU-s/GB | Cores used by others |
|---|---|---|---|
| **4 MB pieces** (three runs) | 8.2, 7.7, 7.0 | 2.07, 2.18, 1.88 | 2.5, 4.9, 15 |
| 2 MB pieces | 6.6 | 1.92 | 18 |
| 1 MB pieces | 8.4 | 1.97 | 12 |
| `SpeculativePreloadMode=ON` | 6.6 | 1.88 | 18 |
| `SpeculativePreloadMode=OFF` | 4.1 | 2.05 | 11 |
| `MarshalMethod=FFS` | 7.2 | 2.37 | 7 |

`--sst KEY=VALUE` tries others. For `goodput` they do not matter: its trainers waited 0.3 ms for a batch (median), and
the rest is DDP's step. The wheel has no MPI or RDMA, so both sides use TCP.

## What went wrong

- **`BeginStep` with a timeout of 0 sometimes never returned**, and DDP made 6 versions in 4 s. The writers now publish
  their step counts in shared memory, and a reader only asks for a step that is there. That favours the peer.
- **Writers crashed at start-up**, in four starts of four with 8 or more ranks. The first guess was a clash of ports, and
  the second that readers connected at once. In fact SST names a process by a random number seeded with its pid plus the
  time, so a reader took two writers for one. Opening in order of pid avoids it.
- `Discard` is not used: a reader cannot know which steps were discarded. With `Block` and a queue of eight steps of the
  simulation nothing is lost, but a reader that is paused can still block a rank: 523 ms in the small workload.

## On the layered workload

Here DDP overlaps its buckets with a real backward pass (`harness/gloo.py`), and takes one ordinary step of fused Adam. It makes its
links and lays out its buckets before the window opens. Mean ms a version for DDP alone, over 8 to 12 rounds each, on a shared 32-core EPYC:

| Bucket, MB | 4 | 8 | 12 | 16 | 20 | **25** | 28 | 44 |
|---|---|---|---|---|---|---|---|---|
| One link to each peer | 556, 557, 584 | 562 | 554, 567 | 559 | 567, 562 | **549, 557, 560** | 561, 557 | 589, 580 |
| Two | 564 | 568 | | 576 | | 563 | | |
| Four | 566 | 566 | | 562 | | 554 | | |

With 8 MB and two links, dialling every link at the start gave 566, BBR 570 and Reno 565, against 568. So nothing up to 28 MB differs by
more than the noise, and the peer keeps 25 MB, one link, lazy dialling and CUBIC.

A rank here keeps only 8 samples a step, so pieces are of one sample. Even so the first run's trainers had no batch for 1.0 s, because a
reader asks only for rounds of pieces that are complete. The peer now sends its first step whole, as Headrace does.

## On separate machines

`python -m benchmarks scaling machine --system peer` runs it with no shared file system (`scaling/peer.py`). The one simulation machine relays
the streams' contact files and counters over TCP. Machines that were started from one image would give SST twins, so each first uses up pids
until it is in a range of its own. 32 ranks on two cores need a `--start` that is 40 s ahead.

In network namespaces on one machine, with 16 trainers capped at 800 Mbit/s and `machines.toml`, DDP's step ended 495 ms after the backward pass
with buckets of 4 MB, which is one layer, and 881 ms after it with 25 MB. Those are medians of only four and two versions.

### Behind a slow link

With [faults on machines](where-the-time-goes.md#the-peer) the peer had not opened its streams in time. We found two things in its way.

**Its ranks imported PyTorch,** because ADIOS2's package does so if it can. On two cores, 32 of them then took 50 to 100 s and 6 GB to open, and two calm runs on machines missed their windows. `sst/bindings.py` prevents that, and 40 s were then enough.
The streams themselves take 0.19 s each, since SST's handshake waits four times for a delayed acknowledgement.

**Pieces were pushed.** A reader that is alone in its process has every piece pushed to it, whether it wants it or not. Behind a slow link, the opening flood then stands ahead of its first batch, and DDP waits for that.

In namespaces, with 4 trainers, 32 ranks, `full-1m.toml`'s three faults and one run of 20 s each:

| `--sst` | Versions | A version, ms | A rank's longest step, s |
|---|---|---|---|
| As it was | 2 | 4,652 | 12.9 |
| `unseen_mb=24` | 0 | | 12.0 |
| `SpeculativePreloadMode=OFF` | 8 | 2,479 | 4.0 |
| **Both** | 8 | **2,213** | 0.01 |
| Both, and BBR for Gloo | 9 | 2,156 | 0.03 |

`unseen_mb` keeps a loader's stock to little more than one burst, so that its link carries only what is trained on.
[On 128 machines](shorter-versions-on-machines.md) both settings won in calm too, and BBR gained nothing. So give the peer `--sst SpeculativePreloadMode=OFF unseen_mb=24` there.
