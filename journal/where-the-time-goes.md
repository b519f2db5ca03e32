# Where the time goes, on machines

**With 448 training machines, a version of 1 M parameters takes 2.3 times the limit, and one of 6 M takes 1.35 times.** With 128 it is 1.3 and 1.05 times.
The machines mostly wait for a few whose hosts take their cores away. The leader cannot cut those off, since a change of plan repeats the whole sum.
Every figure is **measured, from one run.** Speeds vary between runs, and the cores by a factor of 2.6 between machines. `benchmarks/results/where-the-time-goes.json` has every run that could be judged.
[Later runs](shorter-versions-on-machines.md) have the newer table. On machines with less steal, much the same code took 1.37 times the limit.

## The questions, written before the machines were borrowed

Nothing has run on separate machines since [the new slices](slices-by-the-grid.md) and [the leader's new order](leaders-order.md). One machine of 32 cores cannot hold 128 trainers with real slices, and the model of links has no TCP and no processors.

1. With a link of its own for each node, what share of an ideal all-reduce's pace does a trainer keep, among 128 and among 512? Which phase holds the rest, and which machines are last?
2. What do a slow link, a lossy one and a pausing node cost? Are the two bad links found, and are healthy nodes left alone?
3. How long is the gap when the leader, or a whole row, is killed as a step's samples arrive?
4. Do the standstills with no fault (N58) and the bias by rank (N92) still show?
5. What does SST into DDP keep, when it is tuned for that size?

128 training machines are the fewest that run the code of large grids with room to spare. They come first, with 1,024 feeders. 512, with 4,096 feeders, follow only if those runs can be read.

The runs on 128 could be read, and left one more question for 512:

6. Does a stager's processor time for its 240 slices of 16 KB then set the pace, so that half as many would be quicker?

A cluster of more than 500 machines was refused. The largest run with a link for each node that fits has 448 training machines, three keepers, and 49 machines for its 3,584 feeders.

## The runs

| | |
|---|---|
| Machines | Virtual. A training machine has 2 cores and a link that is capped at 800 Mbit/s, through a tunnel that uses those cores. A quiet round trip takes 1 to 3 ms. |
| Work | `full-1m.toml` (0.5 s of compute, 40 s) and `full-6m.toml` (2.5 s, 52 s; its exchange is a fifth of that). Eight feeders a trainer, a threefold overload, and a checkpoint every 20 s. |
| Faults | One link at a tenth and one that loses 5%, both from the start, and a node paused for 2 s in every 10 |
| Kills | The leader with its etcd member, and later a whole row's processes, each 0.3 or 0.4 s into a burst |
| The limit | The compute, plus what an ideal all-reduce cannot hide behind the backward pass, on the links as [measured beforehand](fair-yardstick.md). It has no leader, delay, samples or optimizer. The cores are no limit on average: a third of them is used. |
| 8 nodes | Four draws for each model, from the 128 machines, before the changes below: 605 to 652 ms, and 2,915 to 2,939 |
| Cost | 219 core-hours for 128 machines, and 611 for 448 |

## The table: 448 training machines, 3,584 feeders

`python -m benchmarks scaling table` made it, at 577c9409. A version's phases are medians over the versions, among the machines whose gradients counted. *Column sum* is a root's last sum, so it comes early at a root of the last layers.
*Closed* is when the leader stops waiting for gradients, and *proposed* when the mean is held twice. *Delivered* needs both the mean and the decision.

| | 1 M, calm | 1 M, faults | 1 M, kills | 6 M, calm | 6 M, faults |
|---|---|---|---|---|---|
| **The pace** | | | | | |
| a version, ms | 1,246 | 1,635 | 2,185 | 3,558 | 4,470 |
| the limit, ms | 536 | 536 | 536 | 2,644 | 2,644 |
| the share of gradients that counted | 0.866 | 0.892 | 0.878 | 0.876 | 0.87 |
| the share of the limit's pace | 0.373 | 0.292 | 0.215 | 0.651 | 0.514 |
| over 8 calm nodes | 0.445 | 0.349 | 0.257 | 0.769 | 0.607 |
| the longest gap, ms | 2,723 | 5,509 | 4,481 | 4,483 | 7,586 |
| bias by rank | 0.049 | 0.081 | 0.113 | 0.077 | 0.07 |
| most sockets | 140 | 126 | 128 | 129 | 137 |
| links, MB/s: least; median; most | 58; 91; 100 | 58; 91; 100 | 58; 91; 100 | 58; 91; 100 | 58; 91; 100 |
| checks that failed | blocking | none | blocking | none | blocking |
| **Measured on the machines** | | | | | |
| the optimizer's step, ms: median | 5 | 5 | 5 | 14 | 13 |
| a fixed loop on one core, ms: least; median; most | 5.8; 9.4; 15.1 | 5.8; 9.4; 15.1 | 5.8; 9.4; 15.1 | 5.8; 9.4; 15.1 | 5.8; 9.4; 15.1 |
| clocks agree to within, ms | 2 | 2 | 6 | 2 | 5 |
| **A version's phases, ms from the last decision: 50%; 90%; last** | | | | | |
| batch | 21; 41; 162 | 20; 47; 156 | 23; 65; 229 | 34; 78; 242 | 30; 72; 353 |
| compute | 525; 549; 697 | 524; 556; 664 | 525; 577; 750 | 2,540; 2,589; 2,788 | 2,536; 2,586; 2,861 |
| seal | 537; 572; 780 | 538; 582; 801 | 539; 606; 896 | 2,559; 2,624; 2,913 | 2,554; 2,627; 3,003 |
| row sum | 629; 746; 881 | 648; 755; 1,021 | 972; 992; 1,368 | 2,685; 2,788; 3,013 | 3,154; 3,179; 3,598 |
| column sum | 764; 863; 1,005 | 793; 960; 1,178 | 1,038; 1,297; 1,521 | 2,353; 2,923; 3,284 | 3,252; 3,411; 4,116 |
| mean back | 1,021; 1,040; 1,196 | 1,195; 1,221; 1,456 | 1,544; 1,579; 2,002 | 3,311; 3,356; 3,605 | 4,153; 4,176; 4,427 |
| the leader: closed | 860 | 927 | 1,129 | 2,978 | 3,197 |
| the leader: proposed | 1,075 | 1,218 | 1,568 | 3,303 | 4,153 |
| the leader: decision | 1,166 | 1,239 | 1,597 | 3,354 | 4,191 |
| told | 1,178; 1,187; 1,324 | 1,247; 1,255; 1,448 | 1,602; 1,613; 1,844 | 3,359; 3,370; 3,525 | 4,196; 4,204; 4,277 |
| delivered | 1,182; 1,196; 1,347 | 1,252; 1,267; 1,493 | 1,607; 1,626; 2,002 | 3,367; 3,405; 3,751 | 4,203; 4,224; 4,512 |
| step | 1,189; 1,210; 1,378 | 1,258; 1,286; 1,540 | 1,614; 1,648; 2,119 | 3,382; 3,436; 3,802 | 4,218; 4,255; 4,588 |
| **Other phases, ms: 50%; 90%; last** | | | | | |
| start-up, until a trainer holds version 0 | 8,980; 11,829; 19,047 | 4,549; 5,570; 8,683 | 5,495; 6,193; 11,773 | 5,748; 6,506; 12,919 | 7,601; 8,016; 9,762 |
| the first burst's delivery, at a keep rate of 1 | 43,684; 45,626; 47,741 | 51,615; 55,037; 55,236 | 48,830; 52,111; 55,413 | 29,809; 33,422; 36,102 | 47,784; 58,141; 60,802 |
| a later burst's | 21,013; 23,315; 25,573 | 23,310; 31,047; 33,204 | 16,706; 25,448; 33,282 | 2,002; 3,643; 6,068 | 11,450; 24,163; 30,476 |
| a commit (among commits) | 1,702; 2,150; 2,312 | 1,428; 1,824; 2,031 | 2,355; 2,551; 2,624 | 5,501; 8,566; 9,449 | 4,566; 9,283; 12,099 |
| the close, from the window's end | 20,154; 20,351; 21,325 | 18,528; 18,733; 19,473 | 19,276; 19,498; 20,299 | 18,923; 19,175; 20,861 | 23,677; 23,898; 34,391 |
| **A rank's step of puts, ms: typical; slowest 1%; longest** | | | | | |
| less waits for a core | 3; 55; 587 | 3; 61; 332 | 3; 64; 530 | 4; 52; 435 | 3; 53; 718 |
| raw | 49; 614; 2,038 | 49; 678; 4,136 | 49; 715; 4,483 | 45; 410; 1,742 | 42; 482; 1,788 |
| **A trainer's time up to the 90%, %** | | | | | |
| waiting for a batch | 0.1 | 0.1 | 0.1 | 0.1 | 0.0 |
| computing, while its slices go out | 36.4 | 31.1 | 26.5 | 68.8 | 59.0 |
| waiting for the others' gradients | 28.3 | 36.2 | 37.5 | 12.5 | 16.4 |
| sending and summing | 17.7 | 23.4 | 28.8 | 9.3 | 18.6 |
| on disk: etcd's swap | 6.1 | 1.4 | 1.3 | 2.9 | 1.0 |
| waiting to be told | 0.8 | 0.6 | 0.5 | 0.3 | 0.2 |
| computing the optimizer's step | 0.5 | 0.5 | 0.4 | 0.5 | 0.4 |
| left out of the version | 10.1 | 6.7 | 4.9 | 5.7 | 4.3 |
| **The training machines, %** | | | | | |
| cores: the stager | 15.3 | 14.6 | 13.5 | 11.9 | 11.8 |
| cores: the trainer | 1.3 | 1.1 | 1.0 | 1.5 | 1.3 |
| cores: the rest of the machine, with any tunnels | 18.6 | 17.1 | 15.3 | 15.2 | 16.0 |
| cores: stolen by the host | 12.5 | 15.7 | 18.5 | 13.5 | 11.8 |
| cores: waiting for the disk | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| segments sent again | 0.0 | 0.1 | 0.1 | 0.1 | 0.1 |
| links in use, inwards | 27.4 | 23.8 | 21.7 | 29.6 | 31.5 |
| **Why the last was last, %: a fault; a slower machine; more work; waiting for others** | | | | | |
| batch | 0; 85; 4; 12 | 0; 95; 5; 0 | 0; 100; 0; 0 | 0; 92; 0; 8 | 0; 90; 0; 10 |
| seal | 0; 92; 8; 0 | 5; 95; 0; 0 | 0; 100; 0; 0 | 0; 100; 0; 0 | 0; 100; 0; 0 |
| row sum | 0; 88; 4; 8 | 0; 91; 0; 9 | 0; 93; 7; 0 | 0; 85; 0; 15 | 0; 80; 0; 20 |
| mean back | 0; 92; 4; 4 | 9; 86; 0; 5 | 0; 100; 0; 0 | 0; 92; 0; 8 | 0; 70; 0; 30 |
| any machine | 0; 39; 13; 48 | 1; 50; 7; 42 | 0; 51; 9; 40 | 0; 47; 1; 52 | 1; 42; 1; 57 |
| **The leader's choices** | | | | | |
| versions whose plan changed in the last fifth of the compute, or later, % | 88 | 59 | 86 | 23 | 90 |
| plans dropped | 2 | 14 | 16 | 3 | 8 |
| nodes that were ever relieved | 83 | 90 | 105 | 46 | 24 |

A machine counts as *slower* if over a tenth of its cores was stolen in that version, or its link or core was 1.3 times slower than the median's. It has *more work* if it moved 1.3 times the median's bytes. The rest count as waiting.
A trainer's first batches have nothing to replay and are half as large, which costs the share that counted about 0.02 at 1 M and 0.06 at 6 M.
Each keeper's machine read one run's ledger while the next run started, which may have slowed all runs but the first.

**The promises.** P2 to P5 held in every run. **P1 did not, in five of the eight runs of 448 and in one of 128.** At 448, eleven of about 580,000 steps took 0.50 to 0.72 s, each while the host stole 45 to 73% of that machine's cores (N75).
The judge excuses no steal. At 128, one rank took 1.4 s to open, in the first run on new machines, with next to no steal. We did not trace that (N160).

## What was changed, on 128 machines

| Share of the limit's pace (over 8 nodes) | Before | After | Longest gap, s | Plans dropped |
|---|---|---|---|---|
| 1 M, calm | 0.66 (0.78) | 0.71 (0.85) | 1.0; 1.0 | 1; 0 |
| 1 M, faults | 0.69 (0.81) | **0.67** (0.80) | 1.0; 1.3 | 36; 14 |
| 1 M, kills | 0.67 (0.79) | | 1.3 | 3 |
| 6 M, calm | 0.83 (0.98) | 0.90 (1.05) | 4.5; 3.2 | 3; 0 |
| 6 M, faults | 0.69 (0.82) | 0.80 (0.94) | 4.6; 4.2 | 38; 7 |
| 6 M, kills | 0.74 (0.87) | | 5.5 | 3 |
| 10 M with 0.5 s of compute, calm | | 0.92 | 2.0 | 0 |

The first three changes below ran together, so what each gains is read from the leader's records. A *redo* is the summing and spreading that a new plan repeats (`round/sum_times.py`).

| Cause | Change | By itself |
|---|---|---|
| The leader guessed 2 ms for a redo of 170, and let its guess only double each time. It also judged by progress that stagers had reported long before. | One redo teaches the cost, and the clock says how much of it is still hidden | At 1 M, late changes of plan fell from 71% of versions to 38%. Rounds with one took about 850 ms, and without 650. |
| After one pause the leader gave up 25 live stagers in one round, one after another, and each began another redo. Presumably their pulses stood behind its slices. | A redo is left to finish | That round had taken 4.6 s. At 6 M with faults, no later round had over two drops, but for the first. |
| Pulses were due sooner than a slice's usual transit | They are spaced by it | Not seen apart |
| Most silences were shorter than the redo that ended them | Each is borne for as long as giving up would cost | Only in the runs of 448, which have no run without it |
| Equal transits in two rounds were taken for one report | A report goes by its version | Only the simulator has equal times |

**Modelled,** at 577c9409, `thin_512_pause_2` keeps 0.858 of a plain loop's pace, against 0.842. The other cases of 512 were not run again.

## What else was tried, at 1 M in calm

| | Machines | A version, ms | Share of the limit's pace | Stolen, % |
|---|---|---|---|---|
| As it is: slices of 32 KB | 128 | 704 | 0.71 | 5.7 |
| Slices of 64 KB (`MOST_SHRINKING = 2`) | 128 | 697 | 0.73 | 4.6 |
| As it is: slices of 16 KB | 448 | 1,246 | 0.37 | 12.5 |
| Slices of 32 KB (`MOST_SHRINKING = 4`) | 448 | 1,075 | 0.44 | 16.7 |
| A delay weighs more until an eighth are sidelined, and not until an eighth are relieved (`_stake`) | 448 | 1,389 | **0.32** | 17.0 |
| With [rows' offers](offers.md), at d812abd1 | 448 | 1,122 | 0.41 | 17.0 |

**None of this shows a gain.** In the first run of 448, the leader's machine lost 28% of its cores and its swap took 90 ms. In the other three it took 20 to 50, and their median versions were 1,041, 1,044 and 1,048 ms.
Larger slices were a little ahead both times, though the stager's processor time did not fall. They need a race of several runs.

## The peer

Each simulation machine fed only its own few trainers, which spares SST the mixing and most of its streams. DDP had a hook that sums in rows and columns (`benchmarks/harness/gloo.py`).

| 128 machines, 1 M, calm | A version, ms | Share of the limit's pace |
|---|---|---|
| Gloo's ring, one bucket | 3,705 | 0.15 |
| A grid, buckets of 1 MB | 1,385 | 0.39 |
| **A grid, one bucket** | **909** | **0.59** |

So Headrace's 0.71 is 1.2 times the tuned peer's, which also blocked a rank for 1.6 s. Earlier ratios of 3.5 were against the ring, and with faults.
**The peer's pace with faults, at 6 M and at 448 is not known.** With faults it had not opened its streams in time. At 448, with two ranks a trainer, it made one version in 20 s, for a reason that we did not trace.

## What stands in the way

1. **A straggler cannot be cut off cheaply.** At 448 and 1 M, nine in ten have sealed after 572 ms, and the last after 780. To leave it out costs a redo of 0.2 to 0.7 s, so the leader waits. In 92% of versions it was a slower machine, as 39% of all were.
   Sidelining more of them lost, above. Only a sum from which one gradient can be taken without spreading the mean again would change this: see [tagged sums](many-faults.md#tagged-sums).
2. **The sum's end goes at its slowest owner's pace:** 215 ms from the close, where the links need 25. Every slice passes through one owner in each row.
3. **Standstills (N58).** In a round that is held up, each judgement sidelines somebody and drops the plan, and the redo makes the next stagers look slow. That came up to six times in a round, mostly in a run's first three.
   `patches/judge-a-redo-later.patch` gives a plan as long as the round has wasted. By itself it gained nothing, and [a wider rule](stolen-time.md#the-race) was built. A first round can also drop 30 plans, since nothing has been timed yet.
4. **The leader's machine.** Twice the standbys replaced a slow leader before the window, and once within it, which took 3.2 s. Killing it cost 0.5 s more than a usual version at 128, and 1.6 at 448. Killing a row cost 0.3 and 2.9.
5. **The lossy link (N84)** was found after 2 to 3 s at 1 M on 128 machines, and after 15 s on 448. At 6 M it was found after 38 s once, and twice never. Its transits are 1.5 to 2.5 times the usual, as those of many healthy machines here are.
   Of the 16 nodes that were relieved in the calm run of 128, 15 were among the 30 with most steal.

### The bias by rank (N92)

With 10 M parameters on 128 machines it was 0.079, and nearly all of it is in the opening flood.

| Step | Keep rate | Share used, by fifths of the ranks, lightest first |
|---|---|---|
| 0 | 1 | 0.59, 0.50, 0.44, 0.41, 0.42 |
| 1 | 1 | 0.22, 0.21, 0.22, 0.24, 0.34 |
| 3 | 1 | 0.11, 0.11, 0.13, 0.16, 0.31 |
| 4 | 0.05 | 0.042, 0.041, 0.039, 0.040, 0.042 |
| 19 | 0.10 | 0.099, 0.098, 0.098, 0.098, 0.098 |

The table above shows that the flood's last samples arrive 30 to 45 s after they were put. **Reasoned:** those are the heavy ranks', and they come after their steps were thinned. `UnseenBuffer._sift` then gives them a whole allowance of their own.
The [earlier patch](own-links.md#the-bias-by-rank-is-still-there) was aimed at overflows, and this run had none. A late block should pass with the share of its step that the stager has so far kept. That was not built.

### `plan`

| A version, ms: predicted; measured | 8 | 128 | 448 |
|---|---|---|---|
| 1 M | 584; 605 to 652 | 571; 704 | 597; **1,246** |
| 6 M | 2,662; 2,915 to 2,939 | 2,680; 2,788 | 2,713; **3,558** |
| 10 M | | 1,351; 1,593 | |

That is for links of 82 MB/s and a round trip of 1.7 ms. It was not refitted: the quickest rounds at 128 took 590 ms, and the rest of the error is stragglers, of which it says that it knows nothing.

## Wrong guesses

- That the leader's tail or the links would be the limit. At 128 the swap and the telling took 13 ms, and the links were under half full.
- That a late burst could be told from a handover by its hop. It cannot after the first, so the runs of 128 have no figure for deliveries.
