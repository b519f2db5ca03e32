# What a pause costs the others

`python -m benchmarks straggler`. The figures here are from a shared 32-core machine with a load average of 15 to 85,
in short runs; [docs/performance.md](../docs/performance.md) has those from a quiet one.

## How it is measured

Trainers show their phase on a shared board. A pause is aimed at the phase that has had fewest, and counts for the one
in which it landed. Its delay is the longest wait of *any* other trainer for a version, during the pause or in the
second after it, less the median wait with no pauses. So a figure is a maximum over some 15,000 waits, and includes the
machine's own worst hiccup, which `noise_ms` shows. Keeper pauses freeze the etcd member too, and go on until a quarter
of them have hit an active keeper whose member led etcd.

The first version charged 1,928 and 1,963 ms to paused trainers. That was the benchmark's fault: the next victim's wait
began inside the last one's window. Now every trainer must reach another version between two pauses.

torchft's DDP wrapper failed an assertion on every replica when a sum timed out, so it is given one flat bucket through
`Manager.allreduce`. Its timeouts are those found before the design.

| Delay added, ms: median (worst) | Trainers | Pauses | Noise | Trainer | Node | Keeper |
|---|---|---|---|---|---|---|
| Headrace, at first; load 68 | 32 | 4 each | 195 | not valid | 126 (189) | 480 (750) |
| After the changes to failover; load 66 | 32 | 4-6 each | 113 | 143 (189) | 101 (159) | 313 (415) |
| Also without BBR ([allreduce-speed.md](allreduce-speed.md)); load 24 | 32 | 6 each | 71 | 53 (90) | 124 (150) | |
| DDP | 2 | 1 | 22 | | 1,968 | |
| torchft | 4 | 2 each | 10 | | 367 (368) | 1,929 (1,968) |

With a node paused every 5 s, goodput was 1.16, 1.01 and 0.90 of the calm stretch's in those three runs: the load moved
more than the pauses cost. A paused trainer costs the grace, a quarter of the compute time. A paused node costs the
keeper's patience, and at most one more sum. Neither needed a change.

## The keeper

The tail was etcd's. Three trainers, 20 to 40 pauses a run; run directories in memory, because on the shared disk calm
stretches had gaps of 600-770 ms, and the first three variants all had worst cases of 1.1-1.3 s.

| Delay added, ms | Median | Worst |
|---|---|---|
| Election after 300 ms; etcd's status probed every 100 ms | 455* | 834* |
| Probe every 20 ms while a call waits; give up all calls at a new term | 354* | 1,004* |
| Also election after 200 ms, heartbeat 20 ms | 304*; 329 | 672*; 673 |
| Also stay with a member whose call *we* gave up, and move to each new leader | 295 | 515 |

\* Side by side at a load of 60-85, where the calm round was 110 ms slower than usual, so these understate by as much.

The guess was that the worst cases were split votes. A log of every call showed otherwise: etcd had a new leader after
about 230 ms. The gateway then gave up the stuck swap, took that for a fault of its healthy member, and moved on to the
frozen one, for another 400 ms. With the last row, the longest gap between two decisions was 440 ms, a round included.

The shorter election has a price: a leader that stalls for 200 ms is replaced, and keepers more than about 20 ms apart
have not been tried. That costs time and never safety.
