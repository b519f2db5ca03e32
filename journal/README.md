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

## Every entry

One file for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses.
"Measured before the design" marks figures from short studies made in January 2027 on a 32-core EPYC virtual machine,
before any of this code; trust their ratios only. [bugs.md](bugs.md) lists the earlier bugs and what found them, each later one has its own file in `bugs/`, and [words.md](words.md) translates the older entries' names.

| About | Entries |
|---|---|
| Samples | [tickets](tickets.md), [ring](ring.md), [sharing-the-ring](sharing-the-ring.md), [native-clients](native-clients.md), [ways-in-without-guesses](ways-in-without-guesses.md), [crowded-steps](crowded-steps.md), [cutting](cutting.md), [windows](windows.md), [boxes](boxes.md), [ensembles](ensembles.md), [bridge](bridge.md), [bridge-ending](bridge-ending.md), [particles-across-boxes](particles-across-boxes.md), [takeover-stock](takeover-stock.md), [adios2-plugin](adios2-plugin.md), [keep-rate](keep-rate.md), [fair-over-time](fair-over-time.md), [rotating-links](rotating-links.md), [hops](hops.md), [few-trainers](few-trainers.md), [slow-simulations](slow-simulations.md), [relay-tree](relay-tree.md), [carry-over](carry-over.md), [small-batches](small-batches.md) |
| Gradients | [streamed-round](streamed-round.md), [finishing-together](finishing-together.md), [rounds](rounds.md), [two-computations](two-computations.md), [calm-version](calm-version.md), [bad-links](bad-links.md), [slow-networks](slow-networks.md), [slow-nodes](slow-nodes.md), [rows-and-gaps](rows-and-gaps.md), [racks](racks.md), [replicas](replicas.md), [told-not-guessed](told-not-guessed.md), [pure-stager](pure-stager.md), [late-gradients](late-gradients.md), [overlap](overlap.md), [streaming-gradients](streaming-gradients.md), [stepping-ahead](stepping-ahead.md), [sharded-optimizer](sharded-optimizer.md), [teams](teams.md), [bf16](bf16.md), [int8](int8.md), [cheap-slices](cheap-slices.md), [gpu](gpu.md), [learning](learning.md), [examples](examples.md), [held-out](held-out.md), [frameworks](frameworks.md), [habits](habits.md) |
| Resuming | [resuming](resuming.md), [first-and-replaced-weights](first-and-replaced-weights.md) |
| What is durable | [durable-state](durable-state.md), [streamed-checkpoints](streamed-checkpoints.md), [etcd](etcd.md), [slow-syncs](slow-syncs.md), [ledger](ledger.md), [open-ranges](open-ranges.md), [ledger-rate](ledger-rate.md), [export](export.md), [compaction](compaction.md), [unknown-in-reports](unknown-in-reports.md), [stored-runs](stored-runs.md), [retraining](retraining.md) |
| Watching | [watching](watching.md), [tracing](tracing.md), [planning](planning.md), [diverging](diverging.md) |
| Plumbing | [tree](tree.md), [splitting-the-trainer](splitting-the-trainer.md), [long-vectors](long-vectors.md), [wire](wire.md), [relay-and-tls](relay-and-tls.md), [arena](arena.md), [memory-setting](memory-setting.md), [launcher](launcher.md), [one-lifecycle](one-lifecycle.md), [two-jobs](two-jobs.md), [start-numbers](start-numbers.md), [honest-success](honest-success.md), [slurm](slurm.md), [keeper-machines](keeper-machines.md) |
| Finding bugs | [simulator](simulator.md), [model-checking](model-checking.md), [mutants](mutants.md), [one-check](one-check.md), [observer](observer.md), [promises](promises.md), [outside-checks](outside-checks.md), [high-water-marks](high-water-marks.md), [hostile-input](hostile-input.md), [disk-sweep](disk-sweep.md), [steady-tests](steady-tests.md) |
| Speed | [measuring-goodput](measuring-goodput.md), [measuring-the-step](measuring-the-step.md), [measuring-the-weather](measuring-the-weather.md), [goodput](goodput.md), [sst-peer](sst-peer.md), [handoff](handoff.md), [stream-speed](stream-speed.md), [allreduce-speed](allreduce-speed.md), [stragglers](stragglers.md), [overload](overload.md), [uneven](uneven.md), [first-seconds](first-seconds.md), [topology](topology.md), [scaling](scaling.md), [full-size](full-size.md), [cost-of-credit](cost-of-credit.md), [cost-of-fixes](cost-of-fixes.md), [performance-history](performance-history.md) |

`patches/` keeps the code of the designs that lost; each entry says which commit its patch applies to.
