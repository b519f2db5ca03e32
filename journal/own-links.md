# 64 nodes with a link each

## The questions, written before the machines were borrowed

[The full-size runs](full-size.md) put four nodes behind each link, and a trainer kept 0.67 of its pace among 8. One machine cannot say what it keeps with a link of its own:
64 trainers of 25 M parameters need about 150 cores, and the simulator's model of links has no TCP and no processors.

1. Does a trainer keep its pace among 64 nodes, against 8, at 1 M and 25 M parameters: calm, and with a node paused, one slow and one lossy? What does the peer keep?
2. At 10 M parameters, do the gaps with no fault (bug 747) and the bias by rank of 0.13 still show?

The smallest cluster for that has 64 training machines of 3 cores, three keepers, and eight simulation machines for the 512 feeders of the second question. The runs with 8 nodes use the same machines.

## The runs

All figures here are **measured, from one run each.** The machines were virtual, with tunnels that use their own cores, and differ in speed. Each trainer's link was capped at 800 Mbit/s.
The workloads were `machines-1m.toml` (500 ms of compute, 40 s) and `machines-25m.toml` (3 s, 60 s), at 4ad74be1. With *faults*, one link had a tenth of its speed and another lost 5% of what it sent,
both from before the start, and a node paused for 2 s in every 10. The cluster was held for 32 minutes, which is 124 core-hours. `benchmarks/results/own-links.json` has the runs.

| Parameters | Nodes | Goodput a trainer, MB/s | Over 8 calm nodes | Median gap, ms | Longest | Bias by rank | The peer's version, ms |
|---|---|---|---|---|---|---|---|
| 1 M | 8 | 0.877 | | 594 | 627 | 0.009 | 641 |
| | 64 | 0.851 | 0.97 | 602 | 681 | 0.010 | 1,667 |
| 1 M, faults | 8 | 0.659 | 0.75 | 616 | 1,348 | 0.009 | 1,330 |
| | 64 | 0.851 | 0.97 | 584 | 668 | 0.011 | 2,089 |
| 25 M | 8 | 1.04, and 1.05 † | | 3,773 | 3,899 | 0.006 | 4,032 |
| | 64 | 0.979 | 0.94 | 4,090 | 4,353 | 0.011 | 5,573 |
| 25 M, faults | 8 | 0.114 | **0.11** | Two versions | 45,296 | 0.149 | over 23,000 |
| | 8 † | 0.47 | **0.45** | 4,158 | 13,201 | 0.019 | |
| | 64 † | 0.602 | **0.57** | 5,926 | 8,865 | 0.009 | over 24,000 |

† For 90 s, at 5a0e440c merged with 2b2052c9, which has the fix below.

The five promises held in every run of Headrace but one, which cannot be judged: the second with faults and 8 nodes at 25 M was collected before two of its machines had written their records, so its goodput lacks a trainer.
"No straggler tail" did not hold with faults at 25 M. No process had over 65 sockets, where the peer's had 132.

**The peer's goodput at 64 is not known.** Its readers were still opening their streams when three of its four windows began, so the table has only its compute plus its median `step`. It was tuned for 16 nodes, and not again.
Its first two runs never began, since three machines waited for process ids that they could not get. The benchmark's own reading of the ledger had stopped working too, which a rehearsal on one machine found.

## What they showed

**A link of its own is enough, in calm.** So the 0.67 at full size owed much to shared links, though 64 nodes cannot show that it owed all.

**A node that was slow from the start was never found slow.** It was judged against the quickest recent round, and had held up every one. Twice the compute time now caps that yardstick.
The pace with faults at 25 M is still far from the target of 0.9. Among 64 nodes the lossy one was relieved only after 37 s. The slow one never was: it was taken for a cut link, and quarantined. We did not trace the rest.

**Bug 747 did not show.** `scaling.toml` with 10 M parameters and 512 feeders had a longest gap of 2.2 s, where the median was 1.7. That was one run of 24 versions, at an eighth of the size, so the bug stays open.

**The bias by rank is the opening flood's.** In that run it was 0.075, where chance gives 0.027.

| Steps | Keep rate | Share of what was used | Bias by rank | By chance |
|---|---|---|---|---|
| 0 to 3, each by itself | Up to 1, under a tenfold overload | 55% | 0.11, 0.16, 0.27, 0.32 | 0.05 to 0.09 |
| From 4 on, together | 0.05 to 0.09 | 45% | 0.022 | 0.040 |

We had guessed that heavy ranks drop more in a flood. It is the other way: of the heaviest fifth's samples 10.1% were used, and of the lightest fifth's 8.1%. Presumably theirs are still arriving when the rest have been evicted.

## The second visit's questions, written before the machines were borrowed

3. A link that is slow from the start has since been dealt with, in the model and in namespaces. Neither has 64 trainers of 25 M parameters on real TCP. Does a trainer now keep 0.9 of its pace with the three faults? What is the peer's goodput, given time to open its streams?
4. Only if that holds: at 512 nodes with a link each, what is the pace, and does bug 747 show at 10 M parameters, now that the leader is no longer overwhelmed? 64 nodes did not show it before either, so they cannot say.

The third needs 64 training machines of 2 cores, three keepers and one simulation machine. The fourth needs 512.
