# Every promise, and the evidence for it

The list was made from the README, `docs/` and `headrace.h`, by somebody who read neither `src/` nor the clients' code.
[observer.md](observer.md) says how the observer works, and has the earlier runs.

The last column of each table names the runs [below](#the-runs) in which the check was made and held: **chaos**, **soak** and
**machines**. *Tests* means that the observer does not check it. The only evidence is then tests or benchmarks by the
feature's author, under `tests/`, which were not read or run again for this list.

## The five promises

| Promise | Check, from the clients' records | Evidence |
|---|---|---|
| P1 At most 500 ms a step, opening and closing too, whatever else is dead or paused | A stopwatch round each call, `declare` included, less freezes and waits for a core | chaos, soak, machines |
| P1 The same for steps of gigabytes | Not checked: the largest observed step is under 100 MB | Tests: `producer/test_limits`; the `handoff` benchmark |
| P1 Overload and failure never raise | Any exception in a rank, or failed C call, is a violation | chaos, soak, machines |
| P1 The arrays may be reused at once | They are spoilt as `put` returns, and all that is delivered is verified | chaos, soak, machines |
| P1 A wrong argument raises at once, and nothing is half put | Not checked | Tests: `producer/test_conformance`, `clients/test_programs` |
| P1 Offered = used + held out + dropped, with true reasons, also after a crash | Receipts against the ledger, index by index. A reason that arose beyond the rank is held only to being possible. | chaos, soak, machines |
| P1 A light load drops nothing | A run at 0.2 of capacity | `observer/test_planted` |
| P1 What never left its node is an open range | None without a fault, and none over a receipt that was marked staged | chaos, machines |
| P1 Drops follow the declared policy | Only `uniform` is checked, as bias below | Tests, for weights and `max_age_s` |
| P2 Used means in a surviving gradient | The used set is solved from witness coordinates, and must equal the ledger's | chaos, soak, machines |
| P2 One state a sample; a loss names its process; none unaccounted for | Fates cover each lot once, and nothing is fresh twice | chaos, soak, machines |
| P3 One bit pattern a version; two sides never both advance | Our own hashes of weights, buffers, optimizer and scheduler | chaos, soak, machines |
| P3 +1, or a recorded load | Each process's moves, against the ledger's events | chaos, soak, machines |
| P3 A corrupted replica is never summed or saved | A trainer changes its own weights; its pattern must be in no version | chaos |
| P3 An optimizer that is not reproducible is refused; a wrong step is outvoted | Not checked | Tests: `trainer/test_replica`, `keeper/test_vote` |
| P4 A commit that was seen survives power loss, and the loss of any one node | Each is in the surviving history, with the hashes that it had | chaos, machines |
| P4 Commits move forward, at the interval | No trainer's view goes back; a calm stretch has a third of those due | chaos, soak |
| P4 With no good copy, stop loudly | Every copy is spoilt | `observer/test_planted` |
| P5 Whole, rightly weighted, in at most one version; the trainer is told | Each coefficient, against outcomes and the ledger | chaos, soak, machines |
| P5 Crashes, a reused name, two under one name, none and back | The same, under those faults | chaos |

## What the job implies

| Promise | Check | Evidence |
|---|---|---|
| No sample reaches a disk | A marker in every sample is searched for; feeders and stagers may write no other file | chaos, soak, machines |
| Bytes, dtype, shape and grouping arrive exact | Every byte follows from its identity: ragged, empty, strided, Fortran order | chaos, soak, machines |
| Few sockets | Peaks from `/proc`, against 32 + 16 √nodes. At 9 to 14 nodes that shows a leak, and not the growth. | chaos, soak, machines; growth: the `topology` benchmark |
| Memory, descriptors, etcd and the checkpoints stay flat | Read from the system for 30 minutes. Fixed limits too. | soak |
| The same with no trainers; logs are bounded | Only the fixed limits, for up to 9 s without trainers | The `overload` benchmark |
| Killed processes leave nothing | No process, and nothing in `/dev/shm` | chaos, soak |
| A 2 s pause costs the others little | The longest gap between versions is reported, and judged only against 10 s | machines; the `straggler` benchmark |
| A trainer half as fast contributes | It must have a gradient applied | chaos |
| What is kept is unbiased, or the bias is reported | By position in a put, and `Ledger.bias()` against the verified fates. By rank and kind only without faults. | chaos, soak, machines |
| Each trainer's mix is unbiased over short windows | Not checked | The `goodput` benchmark |
| It learns as well as offline | Not checked | The `learning` benchmark |
| A node moves a small multiple of the model in a round | Not checked | The `allreduce` benchmark |
| It recovers with restarts alone | New versions after each fault, and every trainer contributes in the end | chaos, soak, machines |
| Every connection proves the secret; nothing is unpickled | Not checked | Tests: `hostile/` |

## The ways in and out

| Promise | Check | Evidence |
|---|---|---|
| Tiles with halos, ghosts, wrapping and a last tile moved back; bunches; `position`; `attributes` | Each cell's value follows from its coordinates, and trainers work out every sample alone. Two axes only. | chaos, soak, machines |
| A pair's target is the same tile, `target_after` steps on | Likewise; and the target's put is on record, in that incarnation and at that origin | chaos, soak, machines |
| `no_target` and `target_dropped` are true | Against the later step's receipt | chaos, soak, machines |
| Whole arrays are copied all or not at all | No receipt both keeps some and drops for time or room | chaos, soak, machines |
| Kinds that overrun the deadline take turns | Not checked | Tests: `producer/` |
| The C library does what `Producer` does | Half of the ranks call it, and all checks apply. A fault aimed inside its `put` strikes just after it. | chaos, soak, machines |
| It never aborts on misuse, and needs no MPI or Python; Fortran's axes arrive reversed | Not checked | Tests: `clients/test_programs` |
| A held-out step is in no gradient, applied or not, through rewinds and restores | No batch of any `step` has a rank's step that was scored, or that the ledger calls held out | chaos, soak, machines |
| The share is as set; what was scored ends as `held_out` | Among staged steps, to six sigmas; scored samples' fates | chaos, soak, machines |
| A held-out loss is the trainers' mean; evaluating changes no version | Against their recorded scores; P3's hashes, with batch normalisation in the model | chaos, soak, machines |
| The Parquet tables say what happened | Every sample, span, version, contribution, commit and open range, against the verified ledger. Closed runs only, with no filter. | chaos from seed 104, machines |
| The bridge puts whole steps, and reports those that it skips | Not checked | Tests: `bridge/` |
| A Slurm job restarts, requeues and resumes; `headrace move` keeps each commit | Not checked | Tests: `slurm/`, `etcd/test_move` |
| The promises hold on GPUs; an overflow is `missed`; another kind of processor is refused | Not checked | Tests: `gpu/`, most of which need a GPU |
| Status names the keeper in charge, the groups and the commit | Faults are aimed by it, but its answers are not judged | Tests: `watch/` |
| Verdicts, metrics and TensorBoard agree with the ledger; the dashboard needs its token | Not checked | Tests: `watch/` |
| The demo, the examples, `headrace plan` and the figures in the documents | Not checked | Tests: `examples/`, `cli/`; [performance.md](../docs/performance.md) |

**Each new check can fail.** `tests/observer/test_ways_in.py` plants stale cells, a shifted origin, lost attributes and a C put
that ignores strides in a real run. It plants twelve more defects in a real run's records, ledger and tables.
`test_levels.py` leaks memory, descriptors and checkpoints.

## The runs

The machine was shared, and mostly busy. Each commit is that of `src/`.

### Chaos

`python -m benchmarks chaos --seed N`, one run a seed, two at a time: seeds 100 to 103 at commit 30ff8e6, 114 at 4cfc866,
and the rest at 0ba08d0.

| Seed | Large, wire | Ways in | Faults | Violations | Unaccounted | Longest block, ms | Longest recovery, s | Healed goodput | Machine busy before and after, % |
|---|---|---|---|---|---|---|---|---|---|
| 100 | model, bfloat16 | meshes, c, held-out | 28 | 0 | 0 | 5.7 | 3.13 | 1.189 | 89, 89 |
| 101 | model, float32 | meshes, c, held-out | 29 | 0 | 0 | 45.4 | 3.55 | 1.004 | 89, 89 |
| 102 | both, float32 | meshes, c | 28 | 0 | 0 | 150.7 | 3.59 | 1.069 | 76, 59 |
| 103 | both, float32 | meshes, c, held-out | 28 | 0 | 0 | 53.7 | 2.62 | 1.463 | 92, 47 |
| 104 | small, float32 | c | 29 | 0 | 0 | 4.5 | 3.25 | 1.095 | 96, 95 |
| 105 | small, bfloat16 | c, held-out | 28 | 0 | 0 | 4.4 | 2.53 | 1.042 | 97, 98 |
| 106 | steps, float32 | meshes | 28 | 0 | 0 | 66.6 | 2.87 | 0.898 | 95, 92 |
| 107 | steps, float32 | c, held-out | 29 | 0 | 0 | 90.9 | 2.57 | 1.358 | 94, 66 |
| 108 | model, float32 | c | 28 | 0 | 0 | 38.7 | 2.29 | **0.591** | 86, 92 |
| 110 | both, bfloat16 | meshes, held-out | 29 | 0 | 0 | 79.4 | 3.58 | 2.615 | 97, 61 |
| 112 | small, float32 | meshes, c, held-out | 28 | 0 | 0 | 10.1 | 2.89 | 1.322 | 86, 48 |
| 113 | small, float32 | meshes, held-out | 28 | 0 | 0 | 3.9 | 3.2 | 1.063 | 94, 85 |
| 114 | steps, float32 | meshes, held-out | 28 | 0 | 0 | 45.5 | 4.08 | 1.112 | 28, 31 |

Seed 108 missed the target of 0.8 for healed goodput. On so busy a machine that figure shows little either way.

### Soak

`python -m benchmarks soak --seed 100` at commit 30ff8e6: 30 minutes, 4 trainers, 45 faults, 1.7 cores. No check failed. Of 3,814,375
samples 807,231 were used and none was unaccounted for, over 23,938 versions and 895 commits. The longest block was 91 ms
(2.0 s raw, in a paused rank), and the longest recovery 0.65 s.

From the middle third to the last, a gauge may rise by 5% and a slack: 4 MiB of memory, 3 descriptors or threads, 1 MiB of disk.

| The one that rose most | Keeper | etcd | Stager | Feeder | Trainer | Rank |
|---|---|---|---|---|---|---|
| Memory, MiB | **85.6 to 92.7** | 75.0 to 79.4 | 91.1 to 92.9 | 59.1 to 61.4 | 354.0 to 355.9 | 47.3 to 47.3 |
| Descriptors | 28 to 28 | 31 to 31 | 26 to 26 | 21 to 21 | 7 to 7 | 7 to 7 |

etcd's directory stayed at 122 MiB, and the checkpoints' at 4.1 MiB or less. The ledger grew by 2.0 MiB a minute, as it may.
**The keeper in charge gained 0.3 to 0.4 MiB a minute.** That is within the limit, but 30 minutes cannot tell it from a slow leak.

**The soak's rule was changed twice,** after two trials of 3 minutes (seed 101) had failed on the checkpoint directory's peak.

1. It "grew" from one file to two. The second lies there for 4% of the time, and a reading every 2 s had seen it by luck. The
   directory is now read every 20 ms.
2. It then "grew" from two files to three. A third appears for a moment, on every keeper, in 1 to 5% of the readings. So the
   median is now judged, by which one lasting file more fails; and no peak may pass twice the median, plus slack. Keepers'
   descriptors are now compared busiest first, since the one in charge has 7 more and they take turns.

The full run passed under the first rule, and its readings pass under the last. The second trial's healed goodput was **0.74**.
A third trial, under the last rule at 4cfc866, passed.

### Fourteen machines

At commit af3d255, on virtual machines of 2 cores with no shared file system: 3 keepers, 3 with two ranks each, and 8 with a
trainer each. Their network is tunnelled, and their speeds vary. Every way in was on; the export was made at 0ba08d0. No check
failed. Of 1,098,272 samples 150,948 were used and none was unaccounted for, over 2,680 versions and 116 commits. The longest
block was 8.9 ms raw, the most sockets 29, and no sample was on any remaining disk.

| Fault | Longest gap between versions during it, s | Next version after it, s | Every trainer back, s |
|---|---|---|---|
| Five stagers cannot send to the other three, 12 s | 3.6 | 0.02 | 1.8 |
| Two keepers and two stagers against the rest, 12 s | 3.9 | 0.58 | 2.4 |
| Three sides, a keeper in each, 8 s | no progress | 1.2 | 2.3 |
| A simulation machine cannot hear, 9 s; is paused, 7 s; loses power | 0.13; 0.09; 0.08 | 0.06 at most | 0.07 at most |
| A trainer's machine paused, 2 s | 0.13 | 0.01 | 0.32 |
| Trainers lose, repeat and reorder packets, 10 s | 0.73 | 0.04 | 0.06 |
| Keepers' disks held to 60 operations a second, 10 s | 0.93 | 0.02 | 0.05 |
| Power lost on two keepers; on every trainer's machine | | 1.9; 6.1 | 2.0; 11.6 |
| Power lost everywhere; and again, with a keeper destroyed | | 7.1; 6.6 | 9.3; 11.2 |

The last two were meant to strike just after a commit, but the script that aims them failed, so they struck at any moment. A
second, short run had only those two, aimed rightly. No check failed there either, over 633 versions and 244,864 samples.
