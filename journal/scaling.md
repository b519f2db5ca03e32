# Weak scaling on separate machines, and how well `headrace plan` foresaw it

**The problem.** On one machine, hundreds of processes share 32 cores and there is no network, so it cannot say whether
a trainer's goodput holds up as machines are added. The aim: at 128 trainers, at least 0.8 of what it is at 8.

**The answer is 0.91** at 3501414 (the worst run at 128 over the best at 8: 0.87). At 9a13d2f, on other machines, it was
0.89 (0.86). Nothing was tuned for it.

## What was run

`benchmarks/scaling/main.py` with `workloads/scaling.toml`: 1 M parameters, 500 ms of compute, batches of 128 samples of
64 KB with half replayed, and 3x overload in a step every 2 s, for 44 s. Each trainer has 8 feeders, each a process with
one rank of uneven load. Every run is judged by the goodput harness's checks. The raw figures are in
`benchmarks/results/scaling.json`.

The machines were AMD EPYC virtual machines with no shared file system: 2 cores for each trainer and each of three
keepers, and 4 for every 32 feeders. A round trip took about 1 ms. Traffic went through tunnels that use the machines' own
cores, so it is slower than on a real network; speeds vary between runs, and processors by up to twofold. The six runs at
8 and 32 ran at the same time, on disjoint machines with keepers of their own. Those at 128 ran one after another.

## Results, at 9a13d2f

Each cell has all three runs. A *round* is the shortest time that any trainer spent in `step` for a version, since whoever
offers last waits for nobody; the table has each run's median. It includes the decision in etcd and a step of Adam, and
shares the network with samples. Gloo's figure is taken the same way, on the same machines when idle, for a bare
all-reduce of 4 MB with lazy connections.

| Trainers | 8 | 32 | 128 |
|---|---|---|---|
| Goodput a trainer, MB/s (8.39 with free communication) | 7.45, **7.55**, 7.65 | 7.05, **7.14**, 7.25 | 6.58, **6.73**, 6.74 |
| Round, ms | 48, **49**, 52 | 55, **60**, 61 | 59, **60**, 62 |
| Gloo, ms | 38, **38**, 39 | 103, **109**, 116 | 409, **837**, 1,000 |
| The median trainer's time in `step`, ms | 51, 53, 55 | 67, 70, 71 | 72, 74, 79 |
| Longest gap between versions, ms | 586, 587, 905 | 877, 912, 1,080 | 1,148, 1,240, 1,853 |
| Participation | 1, 1, 1 | 0.988, 0.998, 1 | 0.994, 0.994, 1 |
| Longest block of a rank, ms (raw) | 19 (94) | 53 (125) | 114 (238) |
| Promises held | all | all | all |

Gloo is the faster at 8. Its ring's time grows with the machines, and the grid's hardly does. Its three runs at 128 came
in a row and each was slower than the last, for no reason that we found, so lean on the best of them.

**What is lost at 128 is in the tail.** The median version takes 20 ms longer than at 8, which costs 4%. The rest is slow
rounds: in the first run, 13 of 72 took from 140 to 650 ms, and in all but one of them every gradient was there. No
trainer machine averaged more than 0.42 of a core. We did not trace those rounds. Once the plan is made a round needs
every owner, so one late packet or one descheduled machine delays all, and that is our guess.

A trial at 8 on another set of such machines (8f0c648) gave 7.26 MB/s, with a round of 70 ms against Gloo's 133. So
Gloo's time differed 3.5-fold between two sets of machines. The kernels default to BBR, which Headrace's sockets leave
for Cubic since after that trial; in the trial, Gloo took as long under Reno (130 to 139 ms on its first rank).

## Again, at 3501414

The same workload on a new set of such machines, with no faults. One run at 8 came first, alone, and then the three at 128.
The other two at 8 and the three at 32 ran last, at the same time. These nine are all that were made. Each cell is in the
order of the runs.

| Trainers | 8 | 32 | 128 |
|---|---|---|---|
| Goodput a trainer, MB/s | 7.34, **7.13**, 5.97 | **6.84**, 6.48, 6.86 | 6.58, 6.39, **6.48** |
| Round, ms | 58, **73**, 141 | **83**, 104, 81 | 99, 105, **101** |
| Gloo, ms | **96**, 91, 586 | 249, 388, **261** | 1,214, 1,270, **1,259** |
| Longest gap between versions, ms | 665, 684, 1,588 | 1,064, 1,006, 801 | 893, 1,220, 952 |
| Participation | 1, 0.997, 0.994 | 0.997, 1, 1 | 1, 1, 1 |
| Longest block of a rank, ms (raw) | 66 (101) | 62 (146) | 142 (186) |
| Promises held | all | all | all |

**The ratio rose only because 8 fell further than 128.** Goodput is 4 to 6% lower at every size, and a round takes 1.4 to 1.7
times as long. Gloo, which has none of our code in it, takes 1.5 to 2.5 times as long, so we suspect the machines. Their
hosts were crowded: stolen time was 3% of busy time on the median trainer machine, and 43% on the worst. But 9a13d2f was not
run beside it, so a slowdown of our own is not ruled out. The third run at 8 had machines of its own, on which Gloo took six
times as long as on the other eight.

## At c02ffbe, at 8 and 32 only

The same workload on a third set of such machines, with no faults. The three runs at 8 came first, at the same time, on
disjoint machines. The three at 32 followed one another on the same trainer machines, 24 of which had served at 8. These six
are all that were made. **128 was not run**, so the ratio above is still that of 3501414, and these runs are not in
`benchmarks/results/scaling.json`.

| Trainers, commit | 8, 3501414 | 8, c02ffbe | 32, 3501414 | 32, c02ffbe |
|---|---|---|---|---|
| Goodput a trainer, MB/s | 7.34, **7.13**, 5.97 | 7.23, 6.94, **7.22** | **6.84**, 6.48, 6.86 | 6.77, **6.77**, 6.86 |
| Round, ms | 58, **73**, 141 | 64, 87, **67** | **83**, 104, 81 | **87**, 90, 86 |
| Gloo, ms | **96**, 91, 586 | 72, 124, **116** | 249, 388, **261** | 407, **397**, 393 |
| Longest gap between versions, ms | 665, 684, 1,588 | 671, 1,179, 1,151 | 1,064, 1,006, 801 | 797, 766, 803 |
| Participation | 1, 0.997, 0.994 | 0.998, 0.997, 0.997 | 0.997, 1, 1 | 1, 1, 1 |
| Longest block of a rank, ms (raw) | 66 (101) | 63 (179) | 62 (146) | 82 (171) |
| Promises held | all | all | all | all |

**No change in goodput shows.** The medians moved by 1%, up at 8 and down at 32, which is less than the runs differ. At 32 it
is 0.94 of what it is at 8, against 0.96 before. The ranks' longest raw blocks are longer at both sizes, and we did not trace
them. The hosts were crowded again: stolen time was 2 to 6% of busy time on the median trainer machine, and 40% on the worst.
3501414 was not run beside it, so a change of a few percent could hide here.

The gap in this table and the last is the longest that any one trainer saw. In the table for 9a13d2f it is that of the run as
a whole, which is shorter: here 650, 718 and 647 ms at 8, and 761, 705 and 712 at 32.

## A pause and a destruction, at 128

One trainer machine was frozen for 2 s at 5.6 s, when nothing is shed yet and the buffers are about to overflow. Another
was destroyed with its disk at 20 s, under the steady overload. A version usually takes 575 ms.

| | 9a13d2f | 01e7b5e |
|---|---|---|
| Goodput, MB/s, for each of all 128, counting nothing from the destroyed one | 6.61 | 6.71 |
| The others' longest gap around the pause, ms | 957 | 961 |
| and in the 8 s after the destruction, in which it is declared lost and the groups change | 866 | 792 |
| and in the whole run | 1,218 | 1,977 |
| The paused trainer was in a version again after | 1.5 s | 1.0 s |
| Samples reported `lost` | 1,682 | 1,649 |
| Promises held | yes | yes |

Runs without faults have gaps as long, so these bound what the faults cost and do not measure it. The second run's longest
came at 37 s, when slices from a third machine stopped arriving and the keeper went on without it. The first run was given
too little time to start: only 735 of 1,024 feeders had joined at the last look before the window, and ranks dropped 3,189
samples at their deadline. The destroyed machine's records went with it, so what the ledger says it used is checked only
against the sizes of its batches, and against every other fate.

## The plan against the runs

`cli/plan.py` walks the real routes. Its constants come from loopback, and were fixed at 8f0c648, before any of these runs;
they have not been refitted. It was given 2 Gbit/s and 0.9 ms, which had been seen on such machines before. Each cell is
predicted / measured at 9a13d2f.

| Trainers | 8 | 32 | 128 |
|---|---|---|---|
| Round, ms | 61 / 49 | 73 / 60 | 92 / 60 |
| Goodput a trainer, MB/s | 7.49 / 7.55 | 7.32 / 7.14 | 7.08 / 6.73 |
| Not used, of what the window offered | 70.3% / 70.0% | 70.9% / 71.6% | 71.9% / 73.3% |
| Sockets of a stager | 41 / 41 | 47 / 47-68 | 71 / 71-82 |
| of a feeder | 11 / 12-13 | 23 / 24-25 | 40 / 41-43 |
| of a keeper | 38 / 31-32 | 50 / 44-45 | 66 / 60-62 |
| of etcd | 28 / 24-36 | 28 / 28-34 | 28 / 28-32 |
| Memory of a trainer node, MB | 914 / 895-924 | 914 / 893-925 | 914 / 892-928 |
| of the fullest keeper | 94 / 162-170 | 94 / 143-158 | 94 / 162-164 |
| of a feeder with its rank, on average | 97 / 86 | 97 / 86 | 97 / 86 |

- **The round is 22 to 54% too long, and yet goodput is up to 5% too high.** Two errors cancel in part. The model adds up
  stages that really overlap, at a link speed that was not measured on these machines; and it has no tail and no spread
  among the offers. The tail grows with the machines, so expect it to flatter larger runs.
- The drop rate is an easy mark here, since 500 ms of compute all but sets it.
- A stager's sockets were exact in six runs of nine, and up to 45% higher in the others. Routes that move round a quiet
  member need links of their own, which the model leaves out. A rank was seen with 2 sockets, not 1.
- The fullest keeper needs about 70 MB more than predicted. The last row agrees by luck: the measurement includes the
  rank's interpreter and arrays, and only the touched part of its ring.

## Predictions for the target: not measured

`headrace plan RUN_DIR --batch 512`, with three keepers and `unseen_mb = 8192`; 8 ranks and 1.46 GB a node every 20 s;
25 Gbit/s and 0.1 ms.

| Predicted | 4,096 x 512 | | 16,384 x 2,048 | |
|---|---|---|---|---|
| Parameters; compute | 1 M; 50 ms | 100 M; 500 ms | 1 M; 50 ms | 100 M; 500 ms |
| Sockets: stager, keeper, feeder | 119, 98, 47 | the same | 215, 162, 47 | the same |
| Memory, GB: trainer node, simulation node | 9.6, 1.3 | 15.9, 0.6 | 9.6, 1.1 | 15.9, 0.6 |
| Round, ms | 50 | 2,070 | 70 | 2,680 |
| Goodput, GB/s | 86 | 3.3 | 287 | 10.8 |
| Dropped | 71% | 98.9% | 76% | 99.1% |

- **The default buffers do not suit the target.** With `unseen_mb = 256` the first column falls to 7.8 GB/s, and `plan`
  says to raise it to at least 2,827.
- At 100 M, 1.6 s of each round is the replica's own passes over the model on one core, scaled up from 1 M. An accelerator
  would change that, and the model knows of none.
- At 4x a stager needs 1.8 times the sockets, and more than 128.
- The model caps a stager at 600 MB/s of samples, from its CPU time on loopback. That leaves no room above the 586 that
  keeping up with the whole stream would need.
