# Huge samples, in batches of one or two

## The problem

With snapshots of 10, 34 and 96 MB, one takes 0.2, 0.6 or 1.8 s. A batch of one or two cannot be cut, and rounds closed without the long ones: half of the work was
thrown away, and the bias by size was 0.42 to 0.52 ([the workloads](uneven.md#whole-snapshots-uneven-compute-and-the-first-minute)). That broke the promise of an unbiased mix.

## Waiting for a heavy batch

Each announcement now has its batch's bytes. A round waits for a batch that has more bytes than another, if it takes about as long for each byte as the others do. So a slow trainer
is still left out. A trainer that has seen only small samples expects too little of its first large one, so the wait is also reckoned from the others' time for a byte.

## Like cost in the same round

Waiting alone makes every round as long as its largest sample. The designs were raced in a model of 6 trainers with 40 ms of exchange, 500 rounds each. Every stager draws a
*shortlist* fairly, and all of it is used in the end, so only the order changes. The figures are the share of the time that trainers compute.

| Who picks the round's time | List of 4 | 8 | 16 | 64 trainers, list of 16 | Log-normal sizes, list of 16 |
|---|---|---|---|---|---|
| Nobody: wait for all | 0.38 | 0.38 | 0.38 | 0.27 | 0.41 |
| The version's number, as a quantile of the true sizes | 0.64 | 0.76 | 0.89 | 0.66 | |
| The stagers' oldest samples, in turn | 0.68 | 0.78 | 0.85 | | 0.71 |
| The leader, for the most work a second | 0.76 | 0.84 | 0.85 | | 0.72 |
| **The leader, for the least idle share, the exchange aside** | 0.77 | 0.85 | **0.91** | **0.85** | **0.80** |

The version's number needs no message, but one stager that lacks a small sample lengthens the round for all, and they would have to agree on the quantiles. Counting the exchange favours long rounds,
which leaves nothing large to match the next with. For batches of two, neighbours in size (0.86 with a list of 8) did as well as any pair (0.86), and better than pairs as drawn (0.77).

## Real runs

One run each, on 4 cores of a busy machine. Each row adds to the one above.

| Change | Case | Share of capacity | Discarded | Bias by size |
|---|---|---|---|---|
| Before | `single`; `large` for 50 s | 0.17; 0.36 | 0.50; 0.41 | 0.52; 0.45 |
| Waiting and shortlists, whose samples no thinning takes, with a longer stock | `single`, for 70 and 60 s | 0.49, 0.67 | 0.03, 0.04 | 0.25, 0.085 |
| No thinning of a few samples; a full buffer judges its worst block as if it were the largest | `large`; `single` | 0.67; 0.63 | 0.055; 0.008 | 0.010; 0.071 |
| A full buffer judges a block by its own size again | `single`; `large` | 0.66; 0.65 | 0.009; 0.045 | 0.006; 0.024 |

**Thinning was biased too.** With a stock of three samples, a large one sets off the very thinning that drops it. A stock of up to eight samples is now left alone.

**That design missed the target of 0.85,** and [claims](#claims-in-place-of-a-fixed-list) replaced it. A reservoir of 256 MB holds about nine of these samples, and changes slowly. So one stager replays large samples for minutes while another has none, and no order
can match those. On paper that alone holds six trainers to about 0.8 of what the model gives. Choosing replays by size would mend it, and would bias them.

**Learning.** A small network was fitted to three synthetic functions, one for each size, with Adam at the better of two rates, and two seeds. In 1,200 steps of six samples, the held-out loss was 0.0137 and 0.0123
with one size in each step, and 0.0140 and 0.0129 with mixed ones. In the 692 steps that waiting for all allows in that time, it was 0.0165 and 0.0140. No real model was tried.

## Claims in place of a fixed list

A quiet machine gave 0.57 for `single`. `python -m tests.simulator.workloads` runs the frozen workloads through the real roles, with bytes scaled down and 30 ms of exchange. Moving a sample takes no time there.
Its trace of every stager's list, round by round, showed three causes.

1. **The shuffle evens out bytes,** so a stager that holds two large samples is sent nothing else. It runs dry of small ones, and forces long rounds on stagers that have only those.
2. **A reservoir of nine often lacks a size.**
3. **The intake was measured too low,** so fresh samples ran short. It counted only fresh bytes, and only while more were waiting.

Now a replay that is drawn only leaves its size class *owed* one, and a class may be replayed before it is owed. The leader adds up all stagers' claims, and names the time that serves most, less a cost for idleness.
A stager with too few large fresh samples thus replays more large ones, another fewer, and the sum stays true. Fresh samples go in the first round of their size.

Each figure is the mean of three seeds in the simulator, or of one where marked †. Rows 2 to 4 had early forms of the reservoir below, and the old intake.

| Design | `single` | `large` | In `single`: fresh share of bytes; bias by time; wait in steps, median and p99 |
|---|---|---|---|
| The list of 16 | 0.647 | 0.721 | 0.43; 0.125; 3.4, 14 |
| 24 more replays on it, and fresh samples first † | 0.79 | 0.90 | 0.51; 0.095; 1.3, 9 |
| Claims, with a cost of 4 for a batch's idleness † | 0.76 | 0.80 | 0.46; 0.091; 1.2, 7 |
| The same with 12 † | 0.80 | | 0.46; 0.143; 1.4, 9 |
| **With 16, and the intake from all applied bytes** | **0.885** | **0.897** | 0.49; 0.069; 2.5, 10 |
| That, but with the old reservoir | 0.81 | | 0.49; 0.104; 1.9, 10 |
| That, but with each claim held within 12 | 0.75 | | 0.45; 0.097; 2.0, 11 |

The longer list clogged with replays drawn from a young reservoir, and their bias by size was 0.20. It is `patches/long-shortlist.patch`, for 05fb3a0e.

**One real run of `single`,** on 4 cores of a busy machine, gave 0.772, with 0.018 discarded and a bias by size of 0.020. Its trainers computed for 0.80 of the time, and waited 0.06 for each other
and 0.11 for the exchange, which took 70 ms there. The bias by time was 0.098, and the p99 wait 13 steps. So **0.85 has not been shown.**

Over the frozen 120 s, with five runs side by side on 32 cores and `patches/steadier-cuts.patch`, `single` gave 0.826 and `large` 0.823. They discarded 0.017 and 0.012, with a bias by size of 0.028 and 0.024.
Their trainers waited 0.052 and 0.073 for each other, and 0.077 and 0.053 for the exchange. Misses and the window's ends took the rest. The exchange alone takes 0.03 more than in the simulator.

In the simulator's `single` the trainers compute for 0.90 of the time, wait 0.03 for each other and 0.05 for the exchange. So no policy can pass 0.95 there.
**The waits and the bias by time still miss 4 steps and 0.05.** A large sample waits for a large round, which comes every two steps on average, and in `large` every four.
Chance alone gives much of that bias, as a step has only 12 used samples.

## Held-out loss at equal time

The simulator played 400 s of each design through the real roles, and noted which samples went into each version. The turbulence example's model was then trained on just those versions, with its own rate, and its schedule stretched
over them. A snapshot stood for 64 fixed rows, from the time of its first use. Each size had its own radial region, so a round of one size sees one regime, which is the hard case. The edge is the hardest region.

Each figure is the held-out loss x1000, as the mean over regions, for one seed.

| Design | Versions | The large are the edge | The large are the core |
|---|---|---|---|
| `single`: rounds close without heavy batches | 856 to 896 | 31.1, 34.0, 30.5 | 25.1, 27.8, 26.4 |
| They wait, with no shortlist | 285 to 315 | 33.0, 32.6, 33.3 | 32.4, 31.4, 32.4 |
| **Claims** | 718 to 746 | **25.5, 26.9, 25.7** | **23.2, 24.4, 24.2** |
| A control: those samples, shuffled within 24 versions | The same | 23.6, 25.0, 23.8 | 22.3, 23.5, 23.0 |
| `large`: they wait, with no shortlist | 186 to 193 | 43.8, 43.0, 42.6 | 38.7, 39.7, 40.0 |
| **Claims** | 370 to 380 | **30.4, 30.5, 30.0** | **27.2, 28.9, 28.5** |
| The control | The same | 28.8, 29.5, 28.7 | 26.5, 28.0, 28.1 |

**So the gain counts.** At equal time the loss is 17 to 31% below that of waiting alone, and lower in every region. Rounds that close without the heavy batches do better only in some regions of the smaller sizes.

**A wrong guess.** The toy above had said that steps of one size cost nothing. Step for step they cost 2 to 8%, and up to 26% in an easy region. Twice the steps more than pay for that.
Where sizes differ so little that a shortlist gains only a few steps, and are tied to regimes all the same, it may not. That was not tried, and neither was training to convergence.

## The mix of sizes in a small buffer

[Bug 862](bugs/bug-862-full-buffer-favours-small-samples.md). A fixed correction depends on what else is going on, as the wrong guess below shows. So both buffers now count, for each class of sizes within a factor of two.

- **A full buffer** still drops by priority. Once the rest fit, the next goes too if its class has lost too little, while the largest block would find no room.
- **A reservoir of up to 64 single samples** lets go from the class that has kept most, and draws each class by how many it has had. The last of a class counts thrice, so that every stager can match a round.

The large samples' share, which should be 0.125, in one stager's real buffer. A mean sample is 0.27 MB, and a large one 0.96.

| Room, MB | Used, of twice the intake: before; after | Room, MB | Replayed: before; after |
|---|---|---|---|
| 2 | 0.074; 0.119 | 1.5 | 0.082; 0.111 |
| 4 | 0.099; 0.117 | 2.56 | 0.090; 0.125 |
| 8 | 0.112; 0.122 | 4 | 0.108; 0.128 |

A reservoir that one sample nearly fills still gives about 0.10, and so do the replays beside a stager's first 80 fresh samples, since large ones wait longer for their first use. One that also holds blocks of many small samples keeps the old rule.

## One kind in several shapes

Ranks may disagree about a kind's shape, as members of unlike resolution do. The shortlist paired such samples, which cannot share a batch, so a batch of two came with one. BatchNorm refuses that.
These are the share of such batches, and the share of the time for which trainers compute, in 1,200 batches from six real buffers with a `replay_share` of 0.5.

| Batches of two, of such a kind | Three shapes | Eight shapes |
|---|---|---|
| The shortlist as it was | 0.47; 0.59 | |
| It prefers pairs that fit (`patches/pairs-of-one-shape.patch`) | 0.003; 0.96 | 0.24; 0.52 |
| No shortlist (chosen) | 0.005; 0.42 | 0.02; 0.50 |

We chose the whole batch over the speed. With a kind for each shape, a run has both.
With no replays, a sample often has no partner in stock, shortlist or not: 0.07 to 0.09 of batches had one sample with three shapes, and 0.34 with eight and no shortlist.

So a sample that has no partner now waits while more are drawn, and the first two that fit and differ are served (`_pair_first`). It goes alone after 64 batches, or when nothing more can be drawn, so that a rare shape keeps its share.
These are the shares of batches of one, in 3,600 batches from one real buffer with eight samples in stock.

| | Three shapes | Eight shapes | Eight, with a `replay_share` of 0.5 |
|---|---|---|---|
| Before | 0.141 | 0.362 | 0.003 |
| Now | 0 | 0.009 | 0 |

In the last column, replays rose from 0.53 to 0.54 of what is served. Under overload, shapes with shares from 1/2 to 1/256 were still kept alike, within the noise.
A larger batch that is cut can still have a replay twice. That is a fair draw, and to leave one out could make a batch of one.

## Wrong guesses

- **"Evicting until the rest fit counts against large blocks, so judge each as if it were the largest."** In the reservoir this replayed large samples at 0.22 for a share of 0.125: one that holds a large block holds
  few, so each is drawn more often, and the old rule's bias cancels exactly that. In the unseen buffer it is right for one stager alone, but a real run then dropped 5% of the large and 14% of the small.
  The likely reason is that the shuffle evens out bytes, so a stager that takes a large block is sent less of the rest. The code is in `patches/as-if-largest.patch`, for 9cd34c63's parent.
  That the old rule's bias cancelled in the reservoir was wrong too: see the table above.
- **"The small reservoir is what keeps stagers from matching."** A model with that reservoir and independent arrivals gave 0.85, and the simulator 0.65. The rest was in the arrivals.
- **The first shortlist was all fresh,** since there was nothing to replay yet, and replays that left the reservoir while listed were not made up for. The run replayed 0.45, and failed its check of fair play.
- **A listed sample waits longer:** the median wait is 4 to 6 steps, where it was under 2.
