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

## The second visit's runs

**A trainer does not keep 0.9 of its pace, so 512 nodes were not run.** Each row is one **measured** run, with the same links, faults and workloads, and 90 s at 25 M. The cluster was held for 33 minutes, which is 83 core-hours.
Training machines had 2 cores, where the first visit's had 3, so the two visits cannot be compared closely. The commit was e3393679, or for ‡ 1233ecd2 merged with f8a56891. Both have the fix for slow links.

| Parameters | Nodes | Goodput a trainer, MB/s | Over 8 calm nodes | Median gap, ms | Longest | The peer's goodput | Checks that failed |
|---|---|---|---|---|---|---|---|
| 1 M | 8 ‡ | 0.887 | | 585 | 651 | | |
| | 64 | 0.724 | **0.82** | 677 | 1,192 | | **P1** |
| 1 M, faults | 64 ‡ | 0.654 | **0.74** | 699 | 1,061 | 0.144 | |
| | 64 | 0.615 | **0.69** | 687 | 2,008 | | |
| 1 M, bad links for 20 s, the leader killed at 32 s | 64 | 0.578 | 0.65 | 670 | 1,772; 1,498 at the kill | | |
| 25 M | 8 ‡ | 1.066 | | 3,884 | 4,250 | | |
| | 64 | 0.877 | **0.82** | 4,413 | 6,120 | | |
| 25 M, faults | 8 ‡ | 0.371 | **0.35** | 6,527 | 13,466 | | |
| | 64 ‡ | 0.491 | **0.46** | 6,577 | 14,402 | 0.21, from two versions | **The ending** |
| | 64 | 0.623 | **0.58** | 5,625 | 8,517 | | **The ending** |

The peer had opened its streams this time, and was still tuned for 16 nodes. At 1 M it blocked a rank for 31 s. Headrace dropped no sample at a deadline, and no process had over 70 sockets.
`benchmarks/results/own-links-2.json` has the runs.

- **P1.** One step took 926 ms, or 550 less its waits for a core. The 64 ranks shared one machine, whose host took its cores away 22 times in that second, for 20 to 60 ms each. That is like [bug 824](bugs/bug-824-blocked-as-the-host-suspends.md), and no more proved.
- **The ending.** Both times, the trainer behind the slow link was far behind at the close. It did not get the last checkpoint before the keepers exited, and raised the error that says so. The run itself closed whole. This is [bug 790](bugs/bug-790-late-trainer-finds-no-keeper.md).
- **Why 25 M misses.** The slow link is now left out within 14 s. But the lossy node owned slices for 35 to 44 s, and counted for 50 to 62 s. In the first run the standbys also found the leader slow, for a reason that we did not trace, and its successor had to find both nodes again.
- **Why 1 M misses.** In the second run, eight nodes besides the two with bad links were relieved, most for falling silent; four of the pauses fell in that window. The first third made about two thirds of the later goodput.
- **Calm is 0.82, where it was 0.94 to 0.97.** We do not know how much of that is the missing core, and how much the code.

**A mistake.** The first two runs with 8 nodes ran side by side with one secret, and the benchmark wrote no `id` in `run.toml`. Their ranks put into each other's feeders, and the checks failed both. It now writes one, and they were run again. The product's part in it is [bug 470](bugs/bug-470-runs-with-no-id-mix.md).

**A warning.** Stagers printed NumPy's "invalid value in cast" as they noted the fields' ranges. The benchmark's samples are random bits, so some are signalling NaNs, which warn as they are widened. NaNs were already left out of the ranges, so no figure was wrong. The cast is now silent.

### The bias by rank is still there

These had 24 nodes, 192 feeders and 10 M parameters, side by side on different machines. Chance gives 0.027.

| | Bias by rank | Of steps 0 to 3, each | Share used, of the heaviest fifth of ranks; of the others | Dropped as `ring_full` |
|---|---|---|---|---|
| As it is | **0.083** | 0.10, 0.18, 0.27, 0.28 | 10.3%; 7.7 to 7.8% | 0.09% |
| A late block faces the overflows that it missed | **0.100** | 0.09, 0.15, 0.22, 0.24 | 10.2%; 6.6 to 7.7% | 0.14% |

In a buffer by itself, blocks that came as a flood ended were kept nine times as often as the rest of their step, and three times with the change. On machines it did not help, so late arrival is at most a part of the cause.
It is `patches/late-blocks-face-overflows.patch`, for 1233ecd2. The runs at e3393679 had it too.

### `plan` against these runs

| A version, ms | Measured median | Predicted for 800 Mbit/s | For 560 |
|---|---|---|---|
| 8 nodes, 1 M | 585 | 553 (-6%) | 561 (-4%) |
| 8 nodes, 25 M | 3,884 | 3,187 (-18%) | 3,733 (-4%) |
| 24 nodes, 10 M | 1,789 | 1,379 (-23%) | 1,712 (-4%) |
| 64 nodes, 1 M | 677 | 570 (-16%) | 583 (-14%) |
| 64 nodes, 25 M | 4,413 | 3,580 (-19%) | 4,575 (+4%) |

One number explains most of the error: the exchange gets about 0.7 of a link's nominal speed. That was the better of two values tried on these rows. On the first visit's four calm rows, which had no part in the choice, it is off by -6%, -3%, -1% and +12%.
`plan` itself is unchanged, since it takes a measured speed, and these caps are a tunnel's.

## The third visit's questions, written before the machines were borrowed

5. Calm fell from 0.94 to 0.97 on the first visit to 0.82 on the second. Was that the code or the machines? Only the two commits, in turn on the same machines, can say.
6. On these links the lossy node was found late, and healthy ones were relieved. Namespaces show the first but not the second, and the model of links has no TCP. What do the transits of healthy, busy and lossy nodes look like here, and does a rule that weighs the load tell them apart?

That needs 64 training machines of 2 cores, as on the second visit, three keepers and one simulation machine.

## The third visit's runs

**The fall in calm was not the code.** These are **measured,** one run each, in turn on the same machines. The cluster was held for 27 minutes, which is 64 core-hours.

| Calm, 64 nodes | Goodput a trainer, MB/s: 4ad74be1 | The newer code | Median gap, ms: 4ad74be1 | The newer code |
|---|---|---|---|---|
| 1 M, against 9bbe41e4 | 0.821 | 0.812 | 610 | 621 |
| 25 M for 60 s, against 7e780afd § | 0.905 | 0.901 | 4,477 | 4,082 |

Nor was it mostly the cores. At 1 M, three draws of machines with 2 cores gave 0.724, 0.812 and 0.681, and the one with 3 gave 0.851. In the poorer draws the same few machines were relieved in run after run, though we had not slowed them.
[Crowded links](crowded-links.md) answers the sixth question.

**A mistake.** We gave the cluster back before reading that the last fetch had left the keepers out. So the two runs marked §, and two with faults, have only their trainers' records, and were not judged.

## The fourth visit's questions, written before the machines were borrowed

7. With the rules as they now stand, what does a trainer keep at 1 M and 25 M, over several runs and beside the peer? The third visit had one run of each draft.
8. Its run with the leader killed had gaps of 13.8 and 9.7 s, and we lost the leader's side of it. Why did they come?

That needs the same 68 machines.

## The fourth visit's runs

Each figure is one **measured** run, at 7507a194, with 90 s at 25 M. *Before* is 3c10b762, run in between. The cluster was held for 47 minutes, which is 110 core-hours.
`benchmarks/results/own-links-3.json` has the runs of both visits that were judged. The leader also wrote each of its judgements to a file.

| Parameters | Nodes | Goodput a trainer, MB/s | Over 8 calm nodes | Before | Median gap, ms | Longest | The peer's goodput |
|---|---|---|---|---|---|---|---|
| 1 M | 8 | 0.838 | | | 608 | 759 | |
| | 64 | 0.681 | **0.81** | | 685 | 1,095 | |
| 1 M, faults | 64 | 0.642, 0.668 | **0.77, 0.80** | 0.75 | 676, 678 | 1,210, 1,058 | 0.183 |
| 25 M | 8 | 1.073 | | | 3,803 | 3,900 | |
| | 64 | 0.855 | **0.80** | | 4,467 | 5,677 | |
| 25 M, faults | 64 | 0.627 ¶, 0.700 ¶, 0.750 | **0.58, 0.65, 0.70** | 0.62, 0.54 | 5,240, 5,009, 4,920 | 8,830, 6,050, 6,187 | 0.186, from three versions |
| The same, and the leader killed; at 6cf5e07c | 64 | 0.545 | **0.51** | | 5,482 | **15,398** | |

The five promises held in every run but the two marked ¶, which could not be judged. No process had over 70 sockets, where the peer's had 132. The peer was still tuned for 16 nodes.

- **The close is slow.** Bug 790 no longer shows. But the close now waits for the last checkpoint to cross the slow link, which took 87 s with 64 nodes and 86 s with 8, where its 302 MB need 30 s.
  That stager's fetches from other stagers go on meanwhile, and left it a fifth of the link at first. The benchmark gave up on the runs marked ¶ after 90 s. Later runs were given 300, but that only hid the slow close, so the limit is 90 again.
- **On these machines 64 nodes lose more in calm than the faults add.** Against 64 calm nodes, the faults leave 0.94 and 0.98 at 1 M, and 0.73 to 0.88 at 25 M.
- **The gap at a change of leader** is traced in [crowded links](crowded-links.md#what-is-left). The third visit's other gap, of 13.8 s, did not come again, and is not explained.

**512 nodes were not run,** since the rest does not hold: the pace with faults misses 0.9 already at 64, and [the leader's load](control.md) misses its target. So bug 747, the sockets at that size and the bias by rank under a flood stay open.
These workloads have one rank a trainer and no flood, and their bias by rank was at most 0.014.
