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
