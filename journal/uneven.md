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
