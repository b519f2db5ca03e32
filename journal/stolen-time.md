# Stolen time

**Problem.** [Among 448 machines](where-the-time-goes.md) whose hosts took their cores away, a trainer kept 0.37 of the ideal pace with 1 M parameters, and 0.65 with 6 M (N90). Training stood still for up to 4.5 s with no fault (N58).
Could the leader choose better whom to wait for? **Only a little.** A large grid now lets a sum finish before it leaves a slow node out, which gains 6% at 1 M in a model, and nothing at 6 M. On the machines, the best choice of gradients would have gained 15%, with hindsight and at no cost.

## What the machines' records show

These are **measured,** from the logbooks of those runs. The first table is of the last calm run at 1 M, with the machines in tenths by their stolen time.

| Stolen, % | 1 | 12 | 26 | 33 | 48 |
|---|---|---|---|---|---|
| A batch begins, ms from the decision: half; nine in ten | 17; 35 | 21; 46 | 29; 72 | 36; 92 | 53; 133 |
| Its gradient is sealed | 525; 545 | 533; 569 | 547; 614 | 559; 645 | 593; 718 |
| The time in which a core stood still for over 20 ms, % | 0.0 | 0.0 | 0.3 | 0.4 | 1.7 |

So theft is no pause: the machine is slower. And it lasts. A machine's share correlates by 0.91 with that of a second later, and by 0.5 with that of 20 s later.

**The leader already finds those machines.** Those that it had relieved after 10 s were losing 40% of their time, and the median machine 13%.
We replayed each round's seals with more of them left out, chosen by their last few rounds. The rest of each round was kept as it was, so this leaves out what the sum would gain or lose.

| Gradients a second, over those of the run | 1 M, the last run | 1 M, the first | 6 M |
|---|---|---|---|
| 8 more left out | 1.01 | 1.02 | 1.00 |
| 16 | 1.00 | 1.04 | 0.98 |
| 32 | 0.98 | 1.03 | 0.94 |
| 64 | 0.94 | 0.96 | 0.88 |
| The best choice for each round, known beforehand | 1.15 | 1.15 | 1.04 |

**The standstills were the leader's own doing.** In six runs at 1 M it dropped 63 plans because a stager was slow, 53 of them in a run's first three rounds.
It judged every 0.3 to 0.5 s, and the sum that then ended such a round mostly took 0.3 to 0.7 s. So each second sum was given up shortly before its end, up to six times in a round.
Among 128 machines that happened twice in six runs, and never twice in a round.

## The model

`python -m tests.simulator.capped --weather stolen --nodes 96 --parameters 1e6 --compute-s 0.5 --gbit-s 0.7` draws each machine's share from the measured ones (`tests/simulator/theft.py`).
Its stager is stopped for that share of the time, in spells of some milliseconds, and its link slows with the square of what is left. The spells' length and the square are guesses. Messages still cost no processor time, and the leader's machine loses none.

With 448 nodes and one seed, a version took 1,080 ms and 0.94 of the gradients counted. On the machines it was 1,032 ms and 0.91, from the fifth version on.
That run dropped no plan for a slow stager, and took five minutes. With 96 nodes most seeds drop several, as many as four in a round, so the designs were raced there.

## The race

**Modelled,** with 96 nodes, over the first twelve versions of the theft, on seeds 3 to 11. The code before keeps 0.47 of a plain loop's pace. `patches/rules-for-stolen-time.patch` has every design, for 61d505b6, each under its letter.

| Design, each by itself | Pace over that before: mean (least to most) | Plans dropped for a slow stager | The longest gap, ms: mean |
|---|---|---|---|
| As before | | 3.6 | 1,467 |
| A. A second sum is given as long as the round has wasted (eight seeds) | 0.99 (0.95 to 1.06) | 3.9 | 1,370 |
| D. As A, and every sum is first given the time of a second sum and a sum's end | 1.04 (1.01 to 1.07) | 1.7 | 1,391 |
| Q. As A, and every sum is first given twice what a healthy link may hold a slice up | 1.05 (0.92 to 1.12) | 0.7 | 1,338 |
| Z. Nobody is judged in mid-round. A thin link could then hold a round up for long. | 1.04 (0.98 to 1.11) | 0 | 1,355 |
| F. One verdict sidelines all who have been late in that round | 1.02 (0.94 to 1.07) | 2.8 | 1,376 |
| B. A standstill is not taken for the usual gap (N235) | 1.01 (0.97 to 1.08) | 2.9 | 1,373 |
| R. A second sum is guessed to cost at least a sum's end | 1.00 (1.00 to 1.03) | 3.7 | 1,454 |
| E. A wait for a relieved node counts for every trainer that it holds up | 1.00 (0.95 to 1.02) | 3.7 | 1,475 |
| M. A node is relieved at its first late slices, up to a quarter of them | 0.99 (0.93 to 1.01) | 3.6 | 1,477 |
| O. A node goes down one step at a time, as in a small grid | 0.99 (0.90 to 1.05) | 4.2 | 1,362 |
| N. No gradient is struck from a plan | 0.99 (0.93 to 1.10) | 2.9 | 1,371 |
| K. Changes of plan are spaced by half the grace | 0.99 (0.91 to 1.08) | 2.7 | 1,494 |

Any change moves the draws, and so one seed's pace by about 4%. Only D, Q and Z stand out from that. Twelve seeds were begun, but many runs of the first three did not end in the time allowed.

### The second race

The drops on the machines mostly came before any second sum had been timed. So G joins D and Q: nobody is judged until the sum has had the longer of their two times, plus what the round has wasted.
It ran on new seeds, and in other weathers. Runs that did not end in the time allowed are left out, with their pairs.

| Pace over that before: mean (least to most) | Seeds | G | The rule |
|---|---|---|---|
| 96 nodes, 1 M, stolen time | 14 | 1.04 (0.95 to 1.14) | **1.06** (0.97 to 1.16) |
| 72 nodes, 6 M and 2.5 s of compute, stolen time, seven versions | 6 | **0.95** (0.84 to 1.01) | 1.00 in each |
| 72 nodes, 1 M: a thin link, a lossy one and a pause every 2 s | 4 | 0.98 (0.90 to 1.04) | 0.99 (0.97 to 1.00) |
| 72 nodes, 25 M: one link falls to a twentieth | 3 | 1.08 (1.00 to 1.23) | 1.00 in each |
| 72 nodes, 1 M: the leader is killed | 1 | 1.00 | 1.00 |
| 8 nodes, 1 M, those three faults (G with B) | 3 | **0.89** (0.86 to 0.94) | It does not apply |
| 8 nodes, 25 M, likewise | 3 | 0.92 (0.79 to 1.15) | It does not apply |

G lost at 6 M, even in runs where no plan was dropped either way. Presumably it found the slow machines later, since a judgement in mid-round also counts towards their debts. And among 8 nodes one that looks slow usually is.
Adding K to G, or bearing silences for twice as long (S), gained nothing that stood out.

**The rule.** Stagers are judged as often as before. But among more than 64, one that is found slow is sidelined only once the round is decided, as long as the sum may still finish (`Waiting.left_alone_until`).
It may until it has had as long as a second sum would take, plus what the round has wasted. So each drop about doubles the next sum's time, and a node that really is slow costs one more second sum's time. Cuts and pauses are found by other rules.

In the first row it dropped 0.6 plans a run for slow stagers, against 3.6. A run's longest gap was 1,237 ms on average, against 1,489, and the worst was 1,585 against 2,504.
The rule was written after G had run on these seeds, and nothing in it was fitted to them. These are a run's first versions, where the machines had most drops, so a long run gains less.

Two frozen cases ran once with the rule, and not again without it. `thin_512_pause_2` kept 0.851 of a plain loop's pace (0.858 when last run; target 0.76). `percent_512_1m` kept 0.964 of the pace of 8 calm nodes (0.929; target 0.92).

**N235** was [mended later](bugs/bug-n235-standstill-is-taken-for-the-usual-gap.md). B gains no pace, and it moves every seed with more than four stagers.

## The lossy link (N84)

We ranked each round's senders by their second slowest transit, as the leader heard them. The runs' records do not name the lossy node. We took the one that sent most segments again, after the one with the thin link.

| 6 M, with faults | Its rank among senders | Its row's rank, latest first, for the row sums |
|---|---|---|
| 128 machines, the 11 rounds until it was relieved | 1st to 3rd | Among the latest 3 of 16 in 6 rounds |
| 448 machines, 14 rounds | 4th to 248th; the median is 35th | Among the latest 3 of 30 in none |

Among 448 it was no worse than dozens of healthy machines, and held no round up, so the leader was right to leave it. Among 128 a rule by rank would have found it in three rounds.
Rounds there with no dropped plan took 2.80 to 2.96 s before it was relieved, but for one of 4.25 s, and 2.74 to 2.86 s after. That is about the 3% that every node is allowed, so nothing was changed.

## What stands in the way of each target

| Target | Now | What stands in the way, and how we know |
|---|---|---|
| On 512 machines, 0.93 of the ideal pace in calm | 0.37 to 0.41 at 1 M, and 0.65 at 6 M, among 448 | Processor time, on machines that lose theirs. At 1 M a version used 0.8 s of a machine's two cores, samples and tunnel included. The target leaves 0.58 s for it, which a machine that loses 30% does not have, and one in six lost that much. Of 1,032 ms, 537 pass until the median seal, 260 until the last, 40 until the close and 195 in the sum's end and the swap. No choice of gradients gains over 15%. What is left is cheaper messages, or a sum that needs no owner in every row. |
| There, 0.9 with faults | 0.29; 0.51 | The same, and each pause costs a second sum: 0.6 to 1.1 s at 6 M |
| No gap over two versions in calm | 2.2 versions at 1 M; 1.3 at 6 M | Second sums, most of them in the first three rounds. The rule above is for that, and has not run on machines. |
| 1.5 s more when the leader or a row is killed | 0.5 and 0.3 among 128; 1.6 and 2.9 among 448 | Not traced. That run also dropped 18 plans for slow stagers. |
| A bias by rank of 0.05 | 0.05 to 0.11 | [The opening flood](where-the-time-goes.md#the-bias-by-rank-n92) |
| 128 sockets | Up to 140 | They are a stager's, or once the leader's. Which links they were was not recorded. |
| The leader's tail at 2,048, 3 times that at 8; its thread half busy | 3.35; 0.51 | [Reading the rows' reports](offers.md#what-stands-in-the-way) |
| The modelled pace at 2,048 | Not known | [The model itself](slices-by-the-grid.md#what-is-left): it had not started after seven minutes |

**No machines were borrowed for this.** A run of 512 training machines needs three keepers and 56 simulation machines as well, which is 571, and no more than 500 were lent.
The 448 cost 611 core-hours, so 512 would cost about 700, and 171 were left. Those would have paid for 128 machines, where the standstill that the rule mends did not show.

## Wrong guesses

- That theft comes as pauses. Under 2% of even the worst machines' time did.
- That more stragglers should be sidelined, since the round waits 260 ms for them. The next ones are nearly as late, and which is last changes with each round.
- That A, which had been written for N58, would be enough. It spares only second sums, and in the model most drops are a round's first.
- That not to judge in mid-round is the same as not to act on it. G lost 5% at 6 M.
- That finding all the slow ones in one verdict would end the cascade. It still dropped 2.8 plans a run.
