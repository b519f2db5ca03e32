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

**The target of 0.85 is missed.** A reservoir of 256 MB holds about nine of these samples, and changes slowly. So one stager replays large samples for minutes while another has none, and no order
can match those. On paper that alone holds six trainers to about 0.8 of what the model gives. Choosing replays by size would mend it, and would bias them.

**Learning.** A small network was fitted to three synthetic functions, one for each size, with Adam at the better of two rates, and two seeds. In 1,200 steps of six samples, the held-out loss was 0.0137 and 0.0123
with one size in each step, and 0.0140 and 0.0129 with mixed ones. In the 692 steps that waiting for all allows in that time, it was 0.0165 and 0.0140. No real model was tried.

## Wrong guesses

- **"Evicting until the rest fit counts against large blocks, so judge each as if it were the largest."** In the reservoir this replayed large samples at 0.22 for a share of 0.125: one that holds a large block holds
  few, so each is drawn more often, and the old rule's bias cancels exactly that. In the unseen buffer it is right for one stager alone, but a real run then dropped 5% of the large and 14% of the small.
  The likely reason is that the shuffle evens out bytes, so a stager that takes a large block is sent less of the rest. The code is in `patches/as-if-largest.patch`, for 9cd34c63's parent.
  **Still open:** a buffer of 30 mean samples that overflows for good, at twice the intake and with no shuffle, uses small samples at 0.665 for a share of 0.625.
- **The first shortlist was all fresh,** since there was nothing to replay yet, and replays that left the reservoir while listed were not made up for. The run replayed 0.45, and failed its check of fair play.
- **A listed sample waits longer:** the median wait is 4 to 6 steps, where it was under 2.
