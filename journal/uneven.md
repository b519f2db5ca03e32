# Measuring uneven work

**Problem.** The other benchmarks give every trainer the same work and the simulation a steady pace. `python -m benchmarks uneven` has
log-normal sample sizes, four slow trainers of sixteen, compute that follows bytes, heavy ranks that move, restarts and a slow simulation.
`benchmarks/workloads/uneven.toml` and the way of measuring were frozen before the system was changed for them.

## Choices

- **Capacity** is the fresh half of a full batch over each trainer's own compute time, summed: 25.6 MB/s. Replays never count.
- **A batch is capped at the bytes of 16 mean samples.** The peer takes 16 samples, and so does code whose `batches` has no `max_bytes`.
- **The drain is cut off after five steps.** With an endless one, buffers that never fill would use everything, and show no bias however late.
- **`time_bias` and `size_bias` include chance.** The first is over single steps. The second is the worse of samples and bytes in eight bins,
  since a count of samples hardly shows the loss of the few largest.
- **`trainer_bias` is the worst restart,** of a node or of a stager alone. The second is harder: the trainer is there for the very first blocks.
- **`rejoin_ratio` holds the trainers back** until every process is up, or those that import PyTorch first would load before the clock starts.
  One transfer is measured, over plain TCP on the same 100 Mbit/s links.
- **`--only` uses windows of 30 s.** The first steps then weigh twice as much, so `time_bias` is nearly double that of a whole run.
- The peer has pieces of two samples and sends its first step whole. Its trainers waited 0.3 ms for a batch (median), so no setting of SST can
  gain it much: its time goes in waiting for the heaviest batch.

## Before

At 6c76d7e, one run of each case with windows of 60 s, on 18 cores of a shared machine. Its load was about 10 for calm, peer and churn, and over 120 for the rest.

| Figure | Target | Before |
|---|---|---|
| `goodput_share` | at least 0.7 | 0.501 |
| `peer_ratio` | at least 1.4 | 1.01 (12.85 and 12.71 MB/s) |
| `discarded_share` | at most 0.05 | 0.160 |
| `size_bias` | at most 0.05 | 0.036 |
| `time_bias` | at most 0.05 | 0.447 |
| `p99_wait_steps` | at most 4 | 31.9 |
| `trainer_bias` | at most 0.1 | 0.27 after a stager's restart, and 0.12 after a node's |
| `churn_kept` | at least 0.88 | 1.03 |
| `rejoin_ratio` | at most 5 | 8.8 (9.15 s, and 1.04 s for one transfer) |
| `starved_busy_share` | at least 0.8 | 0.29 |

Every case kept the promises. `churn_kept` is over 1 by noise: one node of sixteen away for a few seconds costs less than two runs differ by.

## After

At 674994e, one run of each case with windows of 50 s, on a 32-core EPYC that ran nothing else. That machine allows no capped links, so `rejoin_ratio` is from one run on the shared machine.

| Figure | Target | After |
|---|---|---|
| `goodput_share` | at least 0.7 | 0.721 |
| `peer_ratio` | at least 1.4 | 1.57 |
| `discarded_share` | at most 0.05 | 0.009 |
| `size_bias` | at most 0.05 | 0.005 |
| `time_bias` | at most 0.05 | 0.035 |
| `p99_wait_steps` | at most 4 | 2.87 |
| `trainer_bias` | at most 0.1 | 0.036 |
| `churn_kept` | at least 0.88 | 0.941 |
| `rejoin_ratio` | at most 5 | 3.5 |
| `starved_busy_share` | at least 0.8 | **0.703**: see [slow-simulations](slow-simulations.md#results) |

Every case kept the promises. The two tables are from different machines, so trust the ratios in them more than the rates.

## Whole snapshots, uneven compute and the first minute

Headrace was tuned to the workload above, so more were frozen before any work on them: `uneven-large.toml`, `uneven-jitter.toml`, and the cases in
`benchmarks/uneven/cases.py`. These first figures are from one run each at or near 0d300a8e, on 4 to 12 cores of a shared machine.

| Case | Figure | Headrace | SST into DDP |
|---|---|---|---|
| `large`: snapshots of 10, 34 and 96 MB, two to a batch | Share of capacity; discarded; bias by size | 0.40; 0.41; 0.42 | 0.51 |
| `single`: one to a batch | The same | 0.17; 0.50; 0.52 | 0.37 |
| `jitter`: a log-normal spread of 0.3, here for 45 s | Share of capacity | 0.53 | 0.56 |
| `burst`: five times the overload for 6 s of 60 | Its share of batches, replays included, over its share of what was offered | 0.34 | |
| `late_start`: a first batch of 60 s | The share of that minute's samples that is dropped before the run ends | 0.97 | |
| `first_step`: a light load, with no memory reserved | The first step's longest block, over the longest of a later step | 7.9 | |

- The `large_` figures are the worse of `large` and `single`. Compute follows bytes.
- Batches of one replayed only 0.13 of their samples, where half was asked, which would pass for goodput. So in those two cases goodput is capped at half of
  all bytes applied. The peer's batches of one take turns to be fresh and replayed. The 0.13 did not come again: 40 s of `single` at 985c2d6c replayed 0.56.
- In `jitter`, each batch draws its own factor. A loop that accumulates must keep that, and the batch's size and time.
- **A wrong guess.** `late_start` first asked the run what it had dropped just as the first batch ended, and stopped 10 s later. It read 0, because the
  stagers drop that minute's samples only later. The window is now 100 s, and the ledger is read afterwards.

## Where the time goes

The share in `calm` had gone from 0.72 to 0.69, on different numbers of cores. Run in turn on 22 cores, with windows of 36 s, 674994e gave 0.691, 0.700 and 0.710, and 07a60e96 gave 0.679, 0.684 and, on a busy host, 0.644.
So about 0.02 was lost. The likely cause is that an overload is now shed only after 30 s: until then four times the bytes reach the stagers, which took 65 to 78 s of processor time in place of 44 to 50.
The bias by time rose too, from 0.05 to 0.07 or 0.08.

The benchmark now prints each case's account of the trainers' time.

| `calm` | Computing | Waiting for the last gradient | From that to the next batch | Missed, and the ends |
|---|---|---|---|---|
| The two quiet runs | 0.67, 0.69 | 0.16, 0.18 | 0.15, 0.11 | 0.03, 0.02 |
| The simulator, whose exchange takes 30 ms | 0.74 | 0.17 | 0.08 | 0.01 |

**The roofline.** These are the shares for 16 trainers whose batches are cut perfectly, with a spread of 0.1, from 100,000 drawn rounds. They bound a starved trainer's busy share too.

| The exchange, ms | 0 | 10 | 20 | 30 | 55 |
|---|---|---|---|---|---|
| Waiting for all, or the best fixed deadline | 0.841 | 0.818 | 0.796 | 0.776 | 0.729 |
| A leader that knows every gradient's time beforehand | 0.852 | 0.828 | 0.805 | 0.784 | 0.735 |

The real exchange, with the optimizer's step, took 45 to 60 ms. **So the target of 0.80 is missed, and no policy reaches it until that is under 20 ms.** Perfect cuts would gain about 0.04.

**Tried, and not kept.** Slow trainers had 0.71 of a batch where 0.65 would be right, since the leader's time is the longest of several guesses. Aiming lower by each trainer's own spread
took the share of computing from 0.736 to 0.737, in two seeds of the simulator: the smaller batches cost what the shorter wait gained.

## A round, by cause

This is one run of `calm` at 814f7303, for 36 s on 16 quiet cores, with a share of 0.708. The benchmark knows what each batch would take without its noise, which tells bad cuts from bad luck.

| Mean ms of a round | `calm` | `starved`, whose busy share was 0.670 |
|---|---|---|
| Computing | 297 | 294 |
| The luck of the unluckiest of 16, if all batches were equal; on paper | 56 | 55 |
| The rest of the wait: unequal batches and starts | 14 | 35 |
| The usual exchange, with the optimizer's step | 40 | 37 |
| Slower exchanges, and waiting for a gradient that is then left out | 12 | 7 |

`--trace` splits the exchange. Counted from the last gradient, the last process had its slices at 10 ms, the whole mean at 19, the decision at 30, the update at 34 and its next batch at 45. No stage dominates.
In `starved` the longest batch of a round was 362 ms before its noise, against 329. The simulator shows a likely cause: a sample too large to cut is replayed often from a young reservoir.

**The largest cause is the noise, and nothing that Headrace does behind a plain loop removes it.** These shares are on paper, with perfect cuts and 40 ms of exchange.

| Design | Share | Why not |
|---|---|---|
| As it is: the roofline | 0.756 | |
| The optimizer's step hidden behind the decision | 0.774 | That is `step_ahead`, which [costs cores and memory](early-step.md). |
| A lucky trainer gets a second, small batch on the same version | 0.825 | `step` would have to return before its outcome is known. |
| Three quarters of a batch, and then as much as there is time for | 0.845 | The loop must ask for it, by [accumulating](accumulating.md#smaller-last-parts), and the frozen one does not. |

So `goodput_share`, `peer_ratio` and `starved_busy_share` stay missed.

**Tighter cuts were tried again, and not kept.** A model of 16 trainers with the real fit of costs ran 48 seeds. The simulator's seeds differ by 0.01, so four of them tell little.

| Change | Model | Simulator, 4 seeds | 12 seeds |
|---|---|---|---|
| None | 0.725 | 0.735 | 0.735 |
| Every cost known exactly | 0.730 | | |
| A: the level from a clipped mean, and less quick to follow the last five | 0.725, each by itself | 0.737 | |
| B: twice the room is drawn, to fill gaps | 0.726 | 0.738 | |
| C: a huge sample's partner is the smallest | 0.727 | 0.731 | |
| D: the leader's time is within 0.5% of the best | 0.725 | 0.731 | |
| A and B (`patches/steadier-cuts.patch`) | | | 0.743 |
| A to C | | 0.740 | 0.745 |
| All (`patches/tighter-cuts.patch`) | 0.732 | 0.749 | 0.749 |

Both patches are for d9fc05cb. In real runs of 60 s, A and B gave 0.687, 0.698 and 0.673, against 0.695, 0.687 and 0.685 without. They ran at the same time, with three more runs on the same 32 cores.
The bias by time was 0.050 to 0.063 against 0.047 to 0.054, and it rose in the simulator too. So the simulator's gain did not show, and its cost may be real.

The first patch also mends a slip that B brought to light. A trainer's largest batch is taken to be the one with most bytes, which may have few samples. If its cost follows the samples, it can then get one whole batch that it should not.

Three later cases, with a model of 32 M parameters, have [an entry of their own](mid-size-cases.md).
