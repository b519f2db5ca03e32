# Does less processor time make a shorter version, on machines?

**A little.** On 448 machines a stager's processor time for a version fell by half. The median version fell by 7% in calm, but the mean not at all: 734 ms against 736, which is 1.37 times the limit. With faults the mean fell by 10%.
**The fall from [2.3 times the limit](where-the-time-goes.md) is not the new code's.** The control makes 1.37 on these machines too. Their hosts stole 4% of the cores, where the last ones stole 12 to 18%.
**One pair of stagers that cannot reach each other halves the pace.** That happened unplanned, in three runs of ten.

Every figure is **measured, from one run,** on virtual machines whose tunnels use their own cores. Speeds vary between runs, and the cores by a factor of 3 between machines. `benchmarks/results/shorter-versions-on-machines.json` has every run.

## The questions, written before the machines were borrowed

[The last runs](where-the-time-goes.md) left a version of 1 M parameters at 2.3 times the limit on 448 machines, and 4.1 with kills. Since then a stager's processor time has been cut, on one machine.
That machine has no capped links, tunnels or long columns, and its 30 stagers share their cores. So it cannot say:

1. Does the processor time that is saved shorten a version where links and cores are real: calm, with faults, and with kills?
2. Do larger blocks and messages cost anything there: the share of gradients that count, the bias by rank, a rank's longest step, or the pace of 8 nodes?
3. What does SST into DDP keep with faults, once it has had time to open its streams?
4. At the largest size, what holds a version up now, in the opening flood and after it?

128 training machines are the fewest that run the code of large grids with room to spare, so they come first. 448 follow once, and only if those runs can be read and show no fault that would spoil them.
The machines, caps, workloads, faults and kills are those of the last runs. The control is 47755d6b, on the same machines.

| Training machines | Cores in all | Core-hours a minute | At most | The runs, by priority |
|---|---|---|---|---|
| 128 | 332 | 5.5 | 230 | Links. The control and the peer at 1 M: calm, faults. The new code at 1 M: calm, faults, kills. Draws of 8 nodes, old beside new. |
| 448 | 1,104 | 18.4 | 630 | Links. 1 M: calm, faults, kills. 6 M: calm, faults. 1 M for 100 s. The control at 1 M, calm. |

No ledger is read on the machines while a run is timed, as it was last time.

## The runs

The 128 machines cost 162 core-hours, and the 448 cost 589. Three runs were added to the plan at 448: both runs with faults were repeated, since the first had met a cut, and the control ran with faults.

### 448 training machines, 3,584 feeders

The new code is 374137ff. The limit is 538 ms at 1 M, and 2,655 at 6 M. The last column is for one version.

| | A version, ms | Over the limit | Its median | Counted | Goodput, MB/s | Longest gap, s | Bias by rank | A rank's longest step, ms | A stager's processor, ms |
|---|---|---|---|---|---|---|---|---|---|
| 1 M, calm, *the control* | 736 | 1.37 | 725 | 0.908 | 2,308 | 0.9 | 0.028 | 370 | 258 |
| 1 M, calm | 734 | 1.37 | 673 | 0.920 | 2,298 | 1.9 | 0.034 | 388 | 134 |
| 1 M, calm for 100 s | 757 | 1.41 | 707 | 0.954 | 2,306 | 2.3 | 0.008 | 983 | 138 |
| 1 M, faults, *the control* | 819 | 1.52 | 765 | 0.890 | 1,926 | 1.7 | 0.045 | 289 | 287 |
| 1 M, faults and a cut | 1,666 | 3.10 | 729 | 0.906 | 940 | 4.2 | 0.051 | 318 | 256 |
| 1 M, faults | 739 | 1.37 | 726 | 0.925 | 2,263 | 1.0 | 0.033 | 520 | 139 |
| 1 M, kills | 773 | 1.44 | 684 | 0.940 | 2,206 | 2.2 | 0.035 | 280 | 141 |
| 6 M, calm but for a cut | 5,182 | 1.95 | 6,037 | 0.881 | 645 | 6.6 | 0.052 | 371 | 660 |
| 6 M, faults and a cut | 7,648 | 2.88 | 6,163 | 0.826 | 430 | 17.4 | 0.131 | 275 | 884 |
| 6 M, faults | 3,223 | 1.21 | 3,088 | 0.918 | 1,001 | 4.0 | 0.055 | 555 | 516 |

In the control's run with faults, one simulation machine had lost most of its links by the end. The new code's had two such links down.
In the run of 100 s, versions took 757 ms in the first 40 s and 760 after, and a stager's processor 140 and 137 ms. So the opening flood no longer shows in the pace. The control's calm run took 795 ms in its first 16 s, and 702 after.

| Target | Last time | The control | Now | |
|---|---|---|---|---|
| 1 M, calm: at most 1.4 times the limit | 2.3 | 1.37 | 1.37; 1.41 over 100 s | At the line, with no gain in the mean |
| 1 M, faults: 1.8 | 3.1 | 1.52 | 1.37; **3.10** with a cut | Met, unless a link is cut |
| 1 M, kills: 2 | 4.1 | Not run | 1.44 | Met |
| 6 M, calm: 1.15 | 1.35 | Not run | **1.95,** with a cut | **Missed.** It has no run without one. |
| 6 M, faults: 1.3 | 1.7 | Not run | 1.21; **2.88** with a cut | Met, unless a link is cut |
| The gap at a kill: a usual version and 1.5 s, so 2.18 s | 4.5 | Not run | 1.35 for the leader; **2.21** for a row | **Missed** by 30 ms |
| The bias by rank: 0.05 | 0.11 | 0.028, 0.045 | 0.008 to 0.035 at 1 M; **0.055** at 6 M; up to **0.131** with a cut | **Missed** at 6 M, and with a cut |
| A rank's longest step: 500 ms | 718 | 370 | **983** | **Missed** in three runs of eight |
| 128 machines, goodput over the peer's, calm: 1.45 | 1.2 | 1.34 | **1.36** | **Missed** |
| The same with faults: 2 | Not known | 2.7 | 2.9, 3.1 | Met |

### 128 training machines, 1,024 feeders, 1 M

The limit is 534 ms. 3afbbcae has the larger blocks and messages. ba7c41c7 adds the gate that stays on, one hop and thinning in the rings, and 11e4d0d0 notices deaths and pauses sooner.

| | A version, ms | Over the limit | Its median | Counted | Goodput, MB/s | Longest gap, s | Bias by rank | A rank's longest step, ms | A stager's processor, ms |
|---|---|---|---|---|---|---|---|---|---|
| calm, *the control* | 668 | 1.25 | 643 | 0.960 | 774 | 1.0 | 0.047 | 246 | 211 |
| calm, 3afbbcae | 640 | 1.20 | 618 | 0.973 | 810 | 0.9 | 0.035 | 227 | 134 |
| calm, ba7c41c7 | 643 | 1.20 | 634 | 0.959 | 785 | 0.8 | 0.030 | 197 | 121 |
| faults, *the control* | 739 | 1.38 | 672 | 0.930 | 662 | 1.9 | 0.059 | 273 | 246 |
| faults, ba7c41c7 | 683 | 1.28 | 642 | 0.924 | 706 | 1.2 | 0.027 | 1,194 | 149 |
| faults, 11e4d0d0 | 654 | 1.22 | 645 | 0.947 | 763 | 0.8 | 0.024 | 168 | 127 |
| kills, ba7c41c7 | 655 | 1.23 | 630 | 0.951 | 764 | 1.0 | 0.025 | 196 | 123 |
| kills, 11e4d0d0 | 673 | 1.26 | 631 | 0.941 | 746 | 1.2 | 0.026 | 200 | 130 |

Ten draws of 8 nodes ran side by side. The control's five took 603 to 657 ms a version, and those of ba7c41c7 took 597 to 640. Their bias by rank was 0.015 to 0.039, and 0.028 to 0.043.

| [The peer](sst-peer.md#behind-a-slow-link) | A version, ms | Goodput, MB/s | A rank's longest step, ms |
|---|---|---|---|
| Calm, as last time | 953 | 537 | 1,477 |
| **Calm, with no preload and less stock** | **907** | **577** | 92 |
| **Faults, likewise** | **2,181** | **243** | 112 |
| The same, with BBR | 2,251 | 242 | 106 |

Files were copied to the machines during the third of those. Two earlier calm runs do not count, since their ranks had not opened in time.

### The promises

P2 to P5 held in all 28 runs of Headrace. **P1 did not, in four.**

| Run | Calls over 500 ms | The longest | That machine meanwhile |
|---|---|---|---|
| 448, 1 M, 100 s | 8 of 186,368 | 983 ms, in `close` | 57% stolen, and a core stood still for 0.48 s (N75) |
| 448, 1 M, faults | 1 of 78,848 | 520 ms, in `close` | 66% stolen (N75) |
| 448, 6 M, faults | 1 of 53,760 | 555 ms, in a put | 58% stolen (N75) |
| 128, faults, ba7c41c7 | 1 of 22,528 | 1,194 ms, in opening | 8% stolen, while 64 processes started on 2 cores (N160) |

## Where the time goes: 448 training machines

[The last table](where-the-time-goes.md#the-table-448-training-machines-3584-feeders) defines the rows. Its versions took 1,246, 1,635 and 2,185 ms at 1 M, and 3,558 and 4,470 at 6 M.

| | 1 M, calm, the control | 1 M, calm | 1 M, faults, the control | 1 M, faults | 1 M, kills | 6 M, a cut | 6 M, faults |
|---|---|---|---|---|---|---|---|
| **The pace** | | | | | | | |
| a version, ms | 736 | 734 | 819 | 739 | 773 | 5,182 | 3,223 |
| the limit, ms | 538 | 538 | 538 | 538 | 538 | 2,655 | 2,655 |
| the share of gradients that counted | 0.908 | 0.92 | 0.89 | 0.925 | 0.94 | 0.881 | 0.918 |
| the share of the limit's pace | 0.664 | 0.674 | 0.584 | 0.673 | 0.654 | 0.451 | 0.756 |
| the longest gap, ms | 916 | 1,861 | 1,746 | 968 | 2,212 | 6,578 | 4,014 |
| bias by rank | 0.028 | 0.034 | 0.045 | 0.033 | 0.035 | 0.052 | 0.055 |
| most sockets | 121 | 115 | 122 | 116 | 116 | 121 | 116 |
| links, MB/s: least; median; most | 36; 92; 99 | 36; 92; 99 | 36; 92; 99 | 36; 92; 99 | 36; 92; 99 | 36; 92; 99 | 36; 92; 99 |
| checks that failed | none | none | none | blocking | none | none | blocking |
| **Measured on the machines** | | | | | | | |
| the optimizer's step, ms: median | 5 | 4 | 5 | 4 | 4 | 13 | 12 |
| a fixed loop on one core, ms: least; median; most | 4.8; 7.8; 14.4 | 4.8; 7.8; 14.4 | 4.8; 7.8; 14.4 | 4.8; 7.8; 14.4 | 4.8; 7.8; 14.4 | 4.8; 7.8; 14.4 | 4.8; 7.8; 14.4 |
| clocks agree to within, ms | 2 | 122 | 1 | 2 | 2 | 2 | 1 |
| **A version's phases, ms from the last decision: 50%; 90%; last** | | | | | | | |
| batch | 22; 37; 76 | 13; 19; 58 | 19; 33; 81 | 16; 22; 56 | 16; 23; 58 | 33; 97; 322 | 26; 48; 141 |
| compute | 526; 541; 584 | 515; 524; 566 | 523; 539; 588 | 519; 527; 564 | 519; 527; 570 | 2,532; 2,573; 2,772 | 2,529; 2,553; 2,657 |
| seal | 531; 556; 614 | 520; 533; 582 | 530; 552; 620 | 523; 537; 591 | 523; 536; 596 | 2,545; 2,591; 2,843 | 2,543; 2,577; 2,780 |
| row sum | 579; 609; 657 | 551; 575; 607 | 589; 631; 674 | 555; 580; 622 | 551; 579; 616 | 5,238; 5,249; 5,549 | 2,630; 2,745; 2,881 |
| column sum | 545; 649; 680 | 487; 603; 644 | 563; 668; 725 | 511; 621; 672 | 515; 616; 645 | 5,283; 5,402; 5,883 | 2,239; 2,878; 3,060 |
| mean back | 703; 709; 744 | 656; 664; 691 | 757; 780; 824 | 694; 705; 739 | 662; 677; 695 | 6,000; 6,052; 6,424 | 3,086; 3,102; 3,202 |
| the leader: closed | 645 | 609 | 677 | 633 | 614 | 5,216 | 2,874 |
| the leader: proposed | 708 | 661 | 757 | 716 | 675 | 6,017 | 3,075 |
| the leader: decision | 725 | 673 | 765 | 726 | 684 | 6,037 | 3,088 |
| told | 742; 747; 770 | 681; 683; 698 | 771; 788; 827 | 731; 734; 758 | 698; 702; 707 | 6,043; 6,050; 6,086 | 3,093; 3,097; 3,157 |
| delivered | 748; 755; 781 | 684; 688; 711 | 777; 812; 865 | 733; 738; 769 | 702; 710; 729 | 6,053; 6,118; 6,424 | 3,098; 3,117; 3,203 |
| step | 755; 764; 792 | 688; 695; 735 | 788; 823; 876 | 739; 746; 791 | 709; 717; 752 | 6,068; 6,133; 6,441 | 3,112; 3,134; 3,235 |
| **Other phases, ms: 50%; 90%; last** | | | | | | | |
| start-up, until a trainer holds version 0 | 4,465; 5,014; 7,229 | 4,157; 5,498; 8,406 | 3,900; 4,950; 10,529 | 3,800; 4,863; 13,495 | 3,947; 5,252; 8,139 | 4,350; 5,096; 7,221 | 6,122; 6,263; 9,748 |
| the first burst's delivery, at a keep rate of 1 | 18,099; 19,947; 21,015 | 10,426; 14,655; 17,531 | 36,055; 53,310; 56,687 | 27,045; 52,310; 55,109 | 8,798; 11,418; 13,676 | 5,017; 13,840; 15,511 | 24,971; 54,697; 67,069 |
| a later burst's | 999; 1,296; 1,677 | 787; 1,333; 1,771 | 11,406; 30,650; 34,670 | 18,877; 30,464; 33,079 | 657; 954; 1,337 | 519; 755; 1,223 | 635; 32,921; 37,015 |
| a commit (among commits) | 1,616; 1,755; 1,818 | 1,443; 1,949; 2,165 | 1,402; 1,714; 1,736 | 1,127; 1,385; 1,412 | 1,462; 1,574; 1,619 | 3,958; 7,697; 8,665 | 5,303; 6,054; 6,341 |
| the close, from the window's end | 18,566; 18,730; 18,902 | 17,030; 17,195; 19,045 | 20,106; 20,383; 20,957 | 18,524; 18,672; 19,602 | 13,577; 13,780; 13,919 | 20,134; 20,442; 20,587 | 21,093; 21,357; 32,458 |
| **A rank's step of puts, ms: typical; slowest 1%; longest** | | | | | | | |
| less waits for a core | 3; 52; 370 | 3; 46; 388 | 3; 53; 289 | 3; 46; 520 | 3; 42; 280 | 3; 23; 371 | 3; 38; 555 |
| raw | 89; 1,450; 5,629 | 75; 1,318; 4,292 | 92; 1,310; 6,191 | 78; 1,076; 7,289 | 77; 1,135; 5,266 | 71; 366; 1,668 | 70; 597; 2,698 |
| **A trainer's time up to the 90%, %** | | | | | | | |
| left out of the version | 7.5 | 4.1 | 9.1 | 5.5 | 3.8 | 0.8 | 0.6 |
| waiting for a batch | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.0 | 0.1 |
| computing, while its slices go out | 64.3 | 66.3 | 58.4 | 64.8 | 65.3 | 44.5 | 74.2 |
| waiting for the others' gradients | 13.9 | 12.0 | 15.9 | 14.4 | 12.2 | 42.8 | 11.3 |
| sending and summing | 9.8 | 14.5 | 12.5 | 10.4 | 15.3 | 10.9 | 12.9 |
| on disk: etcd's swap | 1.8 | 1.5 | 2.0 | 3.0 | 1.5 | 0.6 | 0.4 |
| waiting to be told | 1.8 | 0.9 | 1.1 | 1.1 | 1.1 | 0.1 | 0.2 |
| computing the optimizer's step | 0.8 | 0.6 | 0.7 | 0.7 | 0.7 | 0.2 | 0.4 |
| **The training machines, %** | | | | | | | |
| cores: the stager | 17.5 | 9.1 | 17.1 | 9.2 | 9.2 | 6.3 | 7.9 |
| cores: the trainer | 1.7 | 1.6 | 1.5 | 1.6 | 1.7 | 1.0 | 1.1 |
| cores: the rest of the machine, with any tunnels | 20.8 | 14.6 | 20.6 | 14.8 | 14.6 | 11.5 | 14.2 |
| cores: stolen by the host | 4.6 | 3.8 | 4.6 | 4.4 | 3.9 | 3.5 | 4.0 |
| cores: waiting for the disk | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| segments sent again | 0.1 | 0.0 | 0.1 | 0.0 | 0.0 | 0.1 | 0.1 |
| links in use, inwards | 33.7 | 24.7 | 33.0 | 25.4 | 24.5 | 20.9 | 27.7 |
| **Why the last was last, %: a fault; a slower machine; more work; waiting for others** | | | | | | | |
| batch | 0; 65; 4; 31 | 0; 69; 10; 22 | 5; 59; 15; 21 | 0; 58; 4; 38 | 0; 85; 4; 11 | 0; 50; 0; 50 | 0; 92; 0; 8 |
| seal | 0; 61; 8; 31 | 0; 75; 4; 22 | 5; 54; 8; 33 | 0; 76; 7; 18 | 0; 79; 6; 15 | 0; 62; 0; 38 | 0; 83; 0; 17 |
| row sum | 0; 43; 10; 47 | 0; 37; 6; 57 | 0; 46; 5; 49 | 0; 38; 4; 58 | 0; 34; 6; 60 | 0; 62; 0; 38 | 0; 50; 0; 50 |
| mean back | 0; 49; 4; 47 | 0; 53; 14; 33 | 5; 41; 15; 38 | 0; 38; 2; 60 | 0; 43; 13; 45 | 0; 38; 0; 62 | 0; 58; 0; 42 |
| any machine | 0; 31; 4; 64 | 0; 29; 5; 66 | 1; 31; 8; 60 | 1; 31; 5; 64 | 0; 30; 3; 66 | 0; 29; 0; 71 | 1; 29; 0; 70 |
| **The leader's choices** | | | | | | | |
| versions whose plan changed in the last fifth of the compute, or later, % | 22 | 18 | 49 | 40 | 26 | 88 | 42 |
| plans dropped | 0 | 1 | 16 | 4 | 2 | 7 | 7 |
| nodes that were ever relieved | 48 | 36 | 56 | 43 | 39 | 4 | 7 |

## What stands in the way

1. **A cut between two stagers costs a stall every few seconds.** The leader waits 1.8 to 3.1 s for slices that do not come, leaves the stager out, and takes it back after 1 to 4 s (`Quarantine`, which the control has too).
   At 1 M, two stagers were left out eight and five times, and 7 of 21 versions took 2.7 to 4.2 s. At 6 M one pair stalled six of eight versions, and a first run with faults stood still for 17 s.
   The network's own report named both machines at 1 M, and one of the pair at 6 M. For the third run we have only the leader's log. The control met no such cut, so we have not shown that it does the same.
2. **The 6 M model in calm was not measured without a cut.** With faults, its four quickest whole versions took 2,753 to 2,944 ms, where the target is 3,053. Those after the first in which a plan was dropped took 3.8 to 4.0 s.
3. **One late slice holds up a version.** Four of the calm run's 51 took 1.1 to 1.9 s, which is most of the gap between its mean and its median. In each, the plan had changed after 400 ms and every row's sum was done by 660 ms. Then one root's sum came 0.4 to 1.2 s later, with no stall of its cores.
   We could not tell a TCP timeout from the first packet on an idle tunnel. The control's longest gap was 0.9 s, against 1.9, and one run each cannot say whether the new code makes this likelier.
4. **The last machine, and the sum's end.** In the median calm version nine in ten have sealed at 533 ms and the last at 582, which is a slower machine three times in four. The leader closes at 609, proposes at 661 and has decided at 673.
   The processors are no limit: seven tenths of their time is not used. To make 1.45 times the peer's goodput at 128, a version must take about 605 ms, where it takes 643.
5. **A killed row** stalled its version for 2.2 s, with two plans dropped. We did not trace it further.
6. **The bias at 6 M.** Its window has only 13 steps. At 1 M the bias fell from 0.034 to 0.008 when the window was 100 s, so presumably the opening flood causes it.
7. **A rank's longest step** goes with its host's steal, but for the one opening.
8. **Behind bad links, samples still arrive late.** With faults a later burst took 19 s to reach half the stagers, against 0.8 s in calm, and 11 s for the control. At 128 it took 0.9 s. The lossy link was found after 5 to 9 s at 1 M, and after 42 s at 6 M.

## Wrong guesses

- That half the processor time would make a much shorter version. On machines with little steal, the control is no slower in the mean. Whether the saving helps under heavy steal is still open: no such machines were drawn.
- That the peer's streams were slow to open. Its ranks were [importing PyTorch](sst-peer.md#behind-a-slow-link).
