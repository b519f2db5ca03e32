# 4,096 x 512 on separate machines

The whole size ran, and every run that was judged kept the five promises. **Goodput a trainer was 0.67 of that of 8 nodes, against a target of 0.85.**

## The runs

All had `scaling.toml`: 1 M parameters, 500 ms of compute, a threefold overload, checkpoints and the ledger, for 44 s. There were 128 virtual machines of
4 cores with four trainer nodes each, 64 of 3 cores with 64 feeders each, and one for each keeper. Their traffic goes through tunnels that use their own cores.
When all sent at once, a machine received from 165 to 615 MB/s (median 360), which its four nodes share. `benchmarks/results/full-size.json` has every run.

| At a440781 | Nodes | Goodput a trainer, MB/s | With 8 nodes | Ratio of medians | Median gap, ms | Longest | Most sockets |
|---|---|---|---|---|---|---|---|
| **Three windows** | 512 | 4.18, 4.18, 4.36 | 5.01, 5.14, 6.28, 6.72, 7.23 | **0.67** | 931, 908, 901 | 1,581, 1,808, 1,236 | 120 |
| Traced, and the first on these machines | 512 | 3.61 | | 0.57 | 1,074 | 1,664 | 120 |
| Faults, below | 512 | 3.90 | | 0.62 | 929 | 1,648 | **135** |
| 10 M parameters | 512 | 0.79 | 3.10 | 0.26 | 3,601 | 10,707 | **166** |
| The same, traced; not judged | 508 | two versions | | | | 38,518 | |
| The same, traced, with the longer patience below | 508 | 1.03 | | 0.33 | 2,988 | 4,995 | **142** |
| bfloat16, and each machine a rack | 508 | 4.65 | 7.23, 7.34 | 0.64 | 811 | 1,532 | 104 |
| 0.1 M parameters | 508 | 5.43 | 7.67, 7.72 | 0.71 | 733 | 1,325 | 109 |

The runs with 8 nodes differ by their two machines, so the ratio could be put anywhere from 0.58 to 0.83. With 32 nodes, goodput was 5.58.
In the three windows the simulation offered 12.9 GB/s, 2.1 to 2.2 GB/s were trained on, and no rank was blocked for over 274 ms, less its waits for a core.
Counting those waits, with 128 processes on 3 cores, the longest was 1,596 ms.

**Faults.** The leader was killed with its etcd member 0.3 s into a burst. Two bursts later one machine was paused for 2.7 s and another destroyed with its four nodes.
The gaps were 1.65 s at the takeover and 1.58 s at the other two, where 0.93 is usual. 1,436 samples were reported `lost`. The audit and the harness's checks passed;
what the destroyed trainers used is checked only against the ledger's batch sizes.

**Sockets pass 128 when a member is missing.** Whoever stands in for it needs links to the roots of a second column. That is up to 31 more, and 10 M parameters have enough slices
for most of them. It still grows only as the square root.

## Why 0.67

A version takes 400 ms beyond its compute, against 150 with 8 nodes.

- **Every round waits for the slowest of 128 machines.** Each sends and receives 32 MB a round, which is 190 ms at the slowest one's rate and 90 at the median's.
  With 8 nodes, about half of those bytes never leave their machine. In the trace the median owner had its row's slices about 590 ms into a round, and the last 260 ms later.
- **A small model has few roots.** Each of 16 receives from 31 rows and answers them. With 0.1 M parameters there are three, which may be why that run gained so little.
- The first rounds meet the opening flood, and the window is short. Its first twelfth made half the usual goodput or less.

| Remedy | Result |
|---|---|
| Fewer bytes: bfloat16, and rows within machines | Tried. 11% more goodput at 508, but 16% more at 8 |
| Take slices away from slow owners | Not built. By the trace, being rid of the worst 8 machines altogether would save 120 ms, and the tail is broad: 32 would save 170. A stand-in's bytes also rise by half or more. |
| Sum within a machine first | One stager with four trainers does that already, but then there are 128 nodes and not 512 |

So we have not shown that the target can be met. `headrace plan` accounts for these rounds to within 2% from the links' speeds ([planning.md](planning.md)), and a real node would have a link of its own.

## With 10 M parameters, training stopped

One window had a gap of 10.7 s. When it was repeated with a trace, the second version took 38.5 s, and the leader dropped 71 plans.

The leader's patience was four times the ninth decile of the last two heartbeats' answers. During an exchange a few answers stand behind slices for much longer than that.
Among 500 stagers some always do, each suspicion drops the plan, and each new plan sends more slices. No smaller run had shown it.

Above 64 stagers, the patience is now also twice what the slowest 2% of them, and at least eight, have taken lately. One paused machine does not raise it.
In one window with that, two plans were dropped. The price is that a pause on a congested network is noticed later. The windows at 1 M parameters were made before this change.

Selection bias by rank was 0.13 in both judged windows at 10 M, against 0.03 at 1 M. We did not trace that. Much of what they trained on was kept in the opening flood, when heavy ranks drop more.

## Tracing the gaps

**The problem.** On 128 machines, gaps of up to 1.85 s between versions had come with no fault, and had never been traced ([scaling.md](scaling.md)).
We had guessed at a descheduled machine. So each machine now records when one of its cores stands still and when TCP times out
(`benchmarks/scaling/interference.py`), and the leader can trace a whole window (`--trace`).

The runs below had `scaling.toml`, with four trainer nodes on each virtual machine of 4 cores, and 64 feeders on each of 3 cores.
The first, with 128 nodes, had gaps of 1.86, 1.39 and 1.33 s, where the median was 0.77.

- **The guess was wrong.** No core of a trainer's or keeper's machine stood still for over 67 ms.
- **Slow rounds were those that met samples on the network.** They had up to 70 timeouts of TCP, against 0 to 5 in a calm round. Nearly every packet
  that was sent again had arrived the first time, so these were queues and not losses. Heartbeats stood in the same queues: the leader suspected
  healthy stagers, and dropped 18 plans in 50 rounds.
- **The longest were in floods,** when the keep rate was 1 under a threefold overload. One flood is the run's start. The other was a bug, and came in
  five of the seven runs with the old code at 32 nodes or more.

## Samples did not give way

The gate stopped *reading* samples during an exchange. That spares the event loop, which is what matters on one machine, but not the link.
Each of some 30 links could have 4 MB under way. The gate also opened after 150 ms, in the middle of these rounds, and it shut only with four
batches of fresh samples in stock, which is seldom so when a step arrives.

Now every answer gives its sender *credit*, and all of a stager's senders together have what it takes in 25 ms, or 2 MB. The gate stays shut for the
whole exchange, within bounds, and tells feeders meanwhile that it is alive. These ran one after another on the same machines, traced, with 128 nodes:

| | Goodput a trainer, MB/s | Median gap, ms | Longest gap, ms |
|---|---|---|---|
| Before | 5.31 | 730 | 1,174 |
| Credit, with the gate's old times | 5.51 | 734 | 988 |
| The longer gate, with unlimited credit | 5.51 | 720 | 1,012 |
| Both | 5.61 | 713 | 1,004 |
| Both, and the gate needs two batches in stock, not one (kept) | 5.81 | 690 | 858 |
| The same, with TCP's least timeout at 200 ms and not 20 | 5.62 | 710 | 873 |

Each is one run, and like runs differ by about 3%, so only the first row stands apart. In it and the fourth, a few ranks were late for the first step.
The last two had no plan dropped. With one batch in stock, a simulated run with tiny buffers lost 6% of its fresh samples to replays.

**The price.** A flood now waits in the rings, which grow, and new pages are slow on these machines. In the first steps ranks dropped two to four times
as many samples at their deadline: 1% of a run's at 128 nodes, and 2 to 3% at 512. The least credit also caps a stager at 100 MB/s over a round trip of 20 ms.

Not built: pacing each feeder over its step, which would slow every round a little instead of some a lot; and summing within a machine first,
which would help only where several stagers share one.

## A starved run flooded itself

A stager measures its trainers' intake only while it has a batch to spare. The first measurement is made in the opening flood, and was a third too
low. The trainers then starved, so they could not measure again. After 10 s the intake counted as unknown, and the keep rate jumped to 1.

| Change in `keeper/flow/horizon.py` | Why |
|---|---|
| With no known intake, the rate doubles each step until there is a stock | A jump floods, and the next measurement is too low again |
| The reserve is counted in whole rounds, and not in compute | With 10 M parameters it had been less than one batch |
| While the stock runs dry, the supply grows by a quarter each step | Without it, a run of 64 nodes stayed starved for most of its window: 1.3 MB/s, against 2.0 for the old code on other machines |

A first version doubled the rate once in four rounds, from 0.001. After faults, simulator seed 3000025 then starved for 40 s.

With 32 nodes and 10 M parameters, in turns on the same machines:

| | Goodput a trainer, MB/s | Longest gap, ms | A second flood |
|---|---|---|---|
| Before | 2.14, 2.17 | 2,612, 2,457 | both times |
| All but the last change | 2.17 | 2,375 | no |
| All | 2.42, 2.47 | 2,189, 2,265 | no |

## Found on the way

- **The audit failed a run for P1 wrongly.** A rank's opening took 567 ms, and the harness read from the kernel that 563 were waits for a core. The
  library excused 41, presumably because it lost its core inside its own reading of that count. A slow reading at a call's end is now repeated.
  Two versions also excused a slow reading at its start, and reviews refused both, since that wait cannot be shown to be the call's. The full-size runs had the first of them in their audit;
  the blocks given above are from the harness's own stopwatch.
- Asking for every put's fates took 110 s for 1,024 ranks, with a query for each rank. The reader now reads ahead across ranks too.
- One traced run at 128 is left out: five of its machines were given a start that was 10 s off.
