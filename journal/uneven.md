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
