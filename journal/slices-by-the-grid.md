# Slices by the grid, and faults among hundreds

**Problem.** In [the model of capped links](fair-yardstick.md), 512 nodes with 1 M parameters on thin links kept 0.55 of a plain loop's pace, where 8 kept 0.84. Faults made almost no difference to that.
Every figure here is **modelled,** from one seed, unless it says otherwise.

## The roofline

Each link must carry two models. Beyond that, the slice that is written last makes a *trip*: it is copied `hops = width + rows − 2` times on its way to its root, one copy after another, and as often back.
At 512 nodes, 4 MB had 16 slices, so the trip was 23 MB, or six models. Each slice also costs a stager four messages.

With a slice for every stager, the trip is at most one model in any grid, and all links have the same load. That was the rule already, and two limits on it were wrong (`core/layout.py`).

| Limit | Now | Why |
|---|---|---|
| The least slice was 128 KB | Beyond 32 stagers it shrinks with the square of the hops, to 16 KB | A small model then has a slice for every stager, up to about 256 |
| There was no limit on the roots | 32 turns of a row | The trip is then under a tenth of the exchange, and messages grow as the row's length and not as N |

Up to 32 stagers, the cut is as it was.

## The options

These are from a model with every slice, the real `Routes`, 60 µs a message and no leader. Each is the ms from the backward pass's end until all have the mean, with the number of slices. Thin is 560 Mbit/s, and fast 16 Gbit/s.

| | Nodes | Ideal | Before | 32 turns, rounded down, with graded first turns | Small slices for 2 × hops, growing fourfold | 32 turns down to 1 MB, in any grid |
|---|---|---|---|---|---|---|
| Thin, 1 M | 8 | 29 | 83 (8) | **184** (4) | 83 (8) | 83 (8) |
| | 64 | 32 | 96 (30) | 63 (60) | 57 (66) | 57 (66) |
| | 512 | 33 | **415** (16) | 60 (240) | 60 (240) | 60 (240) |
| Fast, 1 M | 512 | 5 | 21 (16) | 22 (240) | 22 (240) | 22 (240) |
| Thin, 10 M | 8 | 698 | 869 (25) | 703 (76) | 869 (25) | 722 (49) |
| | 64 | 823 | 954 (66) | 933 (192) | 955 (97) | 954 (66) |
| | 512 | 839 | 876 (304) | 850 (513) | 848 (512) | 848 (512) |
| Thin, 25 M | 8 | 604 | 922 (41) | 664 (128) | 922 (41) | 663 (105) |
| | 64 | 919 | 1,430 (133) | 1,295 (193) | 1,452 (127) | 1,307 (199) |
| Fast, 25 M | 8 | 8 | 13 (41) | 10 (128) | 13 (41) | 13 (105) |
| | 64 | 8 | 13 (133) | **19** (193) | 17 (127) | 13 (199) |
| | 512 | 8 | 22 (512) | 23 (513) | **35** (609) | 22 (512) |
| Fast, 100 M | 8 | 19 | 35 (113) | 31 (129) | 35 (113) | 29 (145) |
| | 64 | 20 | 27 (265) | **60** (199) | **44** (223) | **32** (331) |
| | 512 | 21 | 83 (512) | 74 (529) | 73 (705) | 83 (512) |

Where the last column's cut is the same as another's, its figure was copied. **The chosen cut** is the last column's at 1 M and at 512 nodes, and otherwise the old one.

The last column gains 7 to 12% of a version on full links among 8 nodes, and was built first (`patches/smaller-slices-in-small-grids.patch`, for the commit that adds it). It was **measured** on loopback, on a quiet machine of 32 cores, three times in turn.
With 1 MB on 16 trainers it had 12 slices for 8, and `allreduce` took 24.6, 25.3 and 24.0 ms against 23.4, 22.5 and 24.1. The runs of 25 M and 64 MB were mostly cut off before they printed a time, but used 3% more processor time.
So it was dropped for small grids. It needs a whole race, on loopback and on capped links.

At 2,048 nodes, 100 M have 1,024 slices where they had 2,048. That halves a stager's messages.

- **16 turns** were slower on full links: 1,368 ms against 1,082, at 25 M on 512 thin nodes. The few roots have too much to do.
- **A least slice of 32 KB or 11 KB,** at 1 M on 512 nodes, took 77 and 53 ms on thin links, and 15 and 28 on fast ones. The cut does not know the links' speed, so 16 KB is between.
- **Threads** went by the mean slice, which the last column would have cost 25 M on 64 nodes. They now go by the largest.

## Where the time went after a pause

With the cut alone, the leader's marks were traced through runs of 128 to 512 nodes. A pause that is found within 25 ms, during the backward pass, costs nothing. The losses had four causes.

| Cause | Change | In the traces |
|---|---|---|
| The leader turned alert only at the second pause, and each lossy node's hiccups ended that. Pauses were then found by heartbeats, after 0.3 to 0.7 s. | A pause counts for as many times more as heartbeats are rarer. One stager's repeated hiccups count once. | After the first 2 s, pauses were found within 30 ms |
| A lossy node took three to seven rounds to be sidelined, and meanwhile each vain accusation of it dropped a plan | Among more than 64, a delay counts N/64 times, and a node goes down both steps at once | Five lossy nodes of 512 were out after 3.0 s. Before, one was after 3.9 s. |
| A sidelined node was let back after four rounds, since its late slices are mostly cancelled before anybody times them | That term is N/64 times as long, which costs the same share of the gradients | At 256 nodes, the same three had gone out and come back every 2 s |
| A failed plan changed the routes, which took back a node that had just woken. It began late, and was awaited as it had just missed. | With 24 partial sums or more, it stays out for that round | One round had taken 639 ms for 550. `percent_512_1m` rose from 0.866 to 0.880. |

The first three were run together.

## The frozen cases

| Case | Before | Now | Target |
|---|---|---|---|
| `thin_8`: share of a plain loop | 0.842 | 0.842 | 0.84 |
| `thin_512_pause_10` | 0.548 | 0.860 | 0.82 |
| `thin_512_pause_2` † | 0.534 | 0.842 | 0.76 |
| `percent_512_1m`: over 8 calm nodes | 0.885 | 0.929 | 0.92 |
| `percent_512_100m` † | | 0.933 | 0.92 |

† Before the last change above, and before [hails](hails.md). No case was run on a second seed, and the changes were found on this one.
With 128 nodes on thin links and a pause every 2 s, the share was 0.79 both with the cut alone and with a draft of the first two changes.

## Wrong guesses

- **That slices should grow from the vector's start, each as large as what lies before it over `hops`.** That hides every trip on paper. But the last layer then has hundreds of messages, and on fast links those are the tail.
- **That small grids needed no change.** With 25 M on full links, 8 nodes lose 0.3 s to slices of 4 MB, and still do.

## What is left

- The first round with a pause still takes 1.6 to 2 s at 512 nodes with 1% in each fault, as heartbeats must find it.
- A pause in the last 50 ms of a round costs a second spread: 0.1 s on thin links.
- The price of the longer terms: a healthy node of 512 that is late by over 30 ms in two rounds out of three is left out for 32 rounds. No more than about an eighth are, but this has not met the jitter of real machines.
- The cases of 2,048 nodes have not been run. One had not finished starting after 7 minutes of a core and 6 GB.
