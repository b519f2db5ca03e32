# The journal

## The ten decisions that matter most

1. [Drop at random, at the source](tickets.md): at 3x overload the error was **17.9**, against 51 for dropping the newest and 17.2 for dropping nothing.
2. [A rank only copies into shared memory](ring.md), and waits for nobody: a send queue, as in SST, blocked the simulation for **1.9 s** of a reader's 2 s pause.
3. [Feeders rotate a few links through all the stagers](rotating-links.md): the worst trainer's mix was **0.04** from a perfect one, against 0.91 with fixed links.
4. [Half of each batch is replayed from the whole run](keep-rate.md): the error was **17.2**, against 30.9 with no replay and 16.5 offline.
5. [A round closes without its stragglers](rounds.md): a node's 2 s pause cost the others **174 ms**, against 2,030 under DDP.
6. [One swap of one key in etcd makes a version and names its samples](durable-state.md): it takes **2.4 ms**, and is part of why a small model is slower than under DDP.
7. [Gradients are summed during the backward pass](streamed-round.md): at 25 M parameters a version went from 1.55 times DDP's time to **1.10**.
8. [Batches are cut so that trainers finish together](finishing-together.md): with the other changes for [uneven work](uneven.md), goodput went from 1.01 times the peer's to **1.57**.
9. [The ledger keeps claims about ranges, compacted into Parquet](compaction.md): at full size it takes **10 GB an hour**, where it took 51.
10. [Every role runs in a seeded simulator](simulator.md): while real runs passed, **one simulated run in fifty** told a trainer that its applied gradient had missed.

The figures in 1, 2, 4 and 6 were measured before the design. Each entry gives its conditions.

## What is open

**Bugs with a test** are in [the known issues](../docs/known-issues.md): 460 and 566 can give a wrong answer, and 706, 818, 822 and 860 break other promises. 747 and 824 have no test.

**Faults that were seen, and have no test**

- Seed 943364 of the simulator, one of 2,320 fresh ones, fails its check of P4. A lone trainer's step gives two results, and its successor loads the version before a millisecond ahead of the restore.
  The undone version was never confirmed or committed. Whether the leader or the check is wrong has not been settled.
- One teammate once never returned from its last `step`, in early code under heavy load ([teams](teams.md)). Under DDP, an error that the loop catches in `backward` ends the team.
- A follower's count of lost samples may be many seconds old, and does not show its age.
- If a bridge's `--writer` fails at once, the other bridges wait out `wait_s`. Fortran leaves `errmsg` blank when a text is passed as an array.
- A launch that has never trained still ends its simulation when it gives up. Ensembles cannot run as two jobs.
- A keeper whose disk alone is slow is not replaced. A stager that is paused nine tenths of the time is not sidelined.
- With five or more nodes, an even split goes back to the last checkpoint. After much churn, heavy ranks get about 3% too little replay.
- For particles matched by id, `plan` allowed 201 MB of ring where 268 were used on busy cores.
- A run of d9f578cf with pairs, held-out steps and the default `held_out_steps` resumes, but its ranks can declare no more pairs.

**Missed targets.** [Performance](../docs/performance.md) has the current figures.

| Subject | What is missed | Entry |
|---|---|---|
| A calm version | Every ratio to DDP. The copy of the state in small runs is not hidden, and new moments are hashed in line. | [calm version](calm-version.md) |
| Thin links | Both ratios with int8, and a stager's processor time | [int8](int8.md), [slices](cheap-slices.md) |
| Bad links and weather | A throttled leader, a node that is always briefly paused, and the fleet's share | [slow nodes](slow-nodes.md) |
| Teams | Time at 25 M, the stager's cost, memory and joining. Nothing has run at 1 B. | [teams](teams.md) |
| Uneven work | Huge samples (with a bias by size of about 0.5), jitter, bursts, a late start and the first step. Only the workloads exist. | [uneven](uneven.md) |
| Held-out loss | One evaluation is off by up to 0.28. The mean of ten meets 0.1. | [carry-over](carry-over.md) |
| Size | `src/` has 69,700 lines, against 55,000 before new features. The manual has grown by an eighth. | |

**Not built:** strikes within rows, the keepers' votes, striped links, several models on one stream, `follow`, and the work on scale. `plan` and the outside check know nothing of teams.

**Not checked on the present code:** any GPU; the rest of 5,000 fresh seeds of the simulator, and 20 of the outside check; most mutants; `benchmarks check` and `soak`; the old bugs' scripts.
The TLA+ models lack the guards of bugs 562, 564 and 582, and the check that trusts the moments. Some rewritten tests have had no second reader, among them those of the Slurm jobs and
`test_leaving.py`, `test_memory_setting.py`, `test_separate_machines.py` and both `test_planted.py`. `test_fair_over_time.py` still judges some reasons only from second 36.

## Every entry

One file for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses.
"Measured before the design" marks figures from short studies made in January 2027 on a 32-core EPYC virtual machine,
before any of this code; trust their ratios only. [bugs.md](bugs.md) lists the earlier bugs and what found them, each later one has its own file in `bugs/`, and [words.md](words.md) translates the older entries' names.

| About | Entries |
|---|---|
| Samples | [tickets](tickets.md), [ring](ring.md), [sharing-the-ring](sharing-the-ring.md), [native-clients](native-clients.md), [ways-in-without-guesses](ways-in-without-guesses.md), [crowded-steps](crowded-steps.md), [cutting](cutting.md), [windows](windows.md), [boxes](boxes.md), [ensembles](ensembles.md), [bridge](bridge.md), [bridge-ending](bridge-ending.md), [particles-across-boxes](particles-across-boxes.md), [takeover-stock](takeover-stock.md), [adios2-plugin](adios2-plugin.md), [keep-rate](keep-rate.md), [fair-over-time](fair-over-time.md), [rotating-links](rotating-links.md), [hops](hops.md), [few-trainers](few-trainers.md), [slow-simulations](slow-simulations.md), [relay-tree](relay-tree.md), [carry-over](carry-over.md), [small-batches](small-batches.md) |
| One pass over the state | [one-pass](one-pass.md) |
| Gradients | [streamed-round](streamed-round.md), [finishing-together](finishing-together.md), [rounds](rounds.md), [two-computations](two-computations.md), [calm-version](calm-version.md), [bad-links](bad-links.md), [slow-networks](slow-networks.md), [slow-nodes](slow-nodes.md), [rows-and-gaps](rows-and-gaps.md), [racks](racks.md), [replicas](replicas.md), [told-not-guessed](told-not-guessed.md), [pure-stager](pure-stager.md), [late-gradients](late-gradients.md), [overlap](overlap.md), [streaming-gradients](streaming-gradients.md), [stepping-ahead](stepping-ahead.md), [sharded-optimizer](sharded-optimizer.md), [teams](teams.md), [bf16](bf16.md), [int8](int8.md), [cheap-slices](cheap-slices.md), [gpu](gpu.md), [learning](learning.md), [examples](examples.md), [held-out](held-out.md), [frameworks](frameworks.md), [habits](habits.md) |
| Several runs on one stream | [several-runs](several-runs.md) |
| A fair sample over time | [arrears](arrears.md), [replay-weights](replay-weights.md), [first-step](first-step.md) |
| Pauses | [strikes](strikes.md) |
| Resuming | [resuming](resuming.md), [first-and-replaced-weights](first-and-replaced-weights.md) |
| What is durable | [durable-state](durable-state.md), [streamed-checkpoints](streamed-checkpoints.md), [etcd](etcd.md), [slow-syncs](slow-syncs.md), [ledger](ledger.md), [open-ranges](open-ranges.md), [ledger-rate](ledger-rate.md), [export](export.md), [compaction](compaction.md), [unknown-in-reports](unknown-in-reports.md), [stored-runs](stored-runs.md), [retraining](retraining.md) |
| Watching | [watching](watching.md), [tracing](tracing.md), [planning](planning.md), [diverging](diverging.md) |
| Following | [following](following.md) |
| Plumbing | [tree](tree.md), [splitting-the-trainer](splitting-the-trainer.md), [long-vectors](long-vectors.md), [wire](wire.md), [relay-and-tls](relay-and-tls.md), [arena](arena.md), [memory-setting](memory-setting.md), [launcher](launcher.md), [one-lifecycle](one-lifecycle.md), [two-jobs](two-jobs.md), [start-numbers](start-numbers.md), [honest-success](honest-success.md), [slurm](slurm.md), [keeper-machines](keeper-machines.md) |
| Finding bugs | [simulator](simulator.md), [model-checking](model-checking.md), [mutants](mutants.md), [one-check](one-check.md), [observer](observer.md), [promises](promises.md), [outside-checks](outside-checks.md), [high-water-marks](high-water-marks.md), [hostile-input](hostile-input.md), [disk-sweep](disk-sweep.md), [steady-tests](steady-tests.md) |
| Speed | [measuring-goodput](measuring-goodput.md), [measuring-the-step](measuring-the-step.md), [measuring-the-weather](measuring-the-weather.md), [goodput](goodput.md), [sst-peer](sst-peer.md), [handoff](handoff.md), [stream-speed](stream-speed.md), [allreduce-speed](allreduce-speed.md), [stragglers](stragglers.md), [overload](overload.md), [uneven](uneven.md), [first-seconds](first-seconds.md), [topology](topology.md), [scaling](scaling.md), [full-size](full-size.md), [cost-of-credit](cost-of-credit.md), [cost-of-fixes](cost-of-fixes.md), [performance-history](performance-history.md) |
| Scale | [own-links](own-links.md) |
| Uneven batches | [huge-samples](huge-samples.md), [accumulating](accumulating.md) |
| Scale | [control](control.md), [modelled-links](modelled-links.md), [own-links](own-links.md) |

`patches/` keeps the code of the designs that lost; each entry says which commit its patch applies to.
