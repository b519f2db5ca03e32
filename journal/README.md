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

**Bugs with a test** are in [the known issues](../docs/known-issues.md): what is left of 460 can give a wrong answer, and has no fix that we know of. 706, 822, 860 and 862 break other promises. 747 and 824 have no test.

**Faults that were seen, and have no test**

- With 2,048 stagers and 8,192 feeders, [a start did not end in 60 s](control.md): the keepers replaced their leader 21 times, by a rule that was not traced.
- With 25 M parameters on 64 machines, [a link that is slow from the start](own-links.md) was taken for a cut, and the run kept 0.57 of its pace. Slow nodes have been found sooner since, but that run was not repeated.
- Seed 8807 of the outside check fails D6: four samples are `no_target`, where the judge expects `target_dropped`. Their rank was killed in their target's step. By our reading the judge is wrong, since a step matched by id is a target only once the rank has left it. That is not proved.
- A trainer that was interrupted twice just as a retrain replaced it said that the run had closed without it (`check --seed 11 --seconds 50 --faults retrains`, R4). Nothing was lost.
- One teammate once never returned from its last `step`, in early code under heavy load ([teams](teams.md)). Under DDP, an error that the loop catches in `backward` ends the team. A retrain loads the whole state in every teammate.
- [Attached runs](several-runs.md) lose samples as `lagged` to each other while their feeder is short of processor time. What ended before a run was attached reads `open` there, not `not_offered`. Their marks in a ring lie outside `memory_mb`.
- Optimizer state in files or native code, or a number in a closure that first changes after the third step, is found only by a repeat or a peer. A count or timer that a step keeps in a global is refused, though it may be harmless.
- An earlier release's run whose held-out stretch is too short for its pairs holds out almost no new pairs. If it puts old steps again, another kind may train on an old held-out target.
- A burst's *fresh* samples are still too few; only [replays](replay-weights.md) make up for that, and they raised a toy model's loss outside the burst by 1.3 to 3 times. An overload's first 30 s are held in full, so they set the peak memory and the longest waits.
- A rank that never puts a second step keeps its warmed pages until it closes. Once, on crowded cores, shedding seemed to begin [a minute late](arena.md).
- From about 300 stagers a throttled leader is not replaced. A stager that is paused 18 ms in every 20 is not sidelined. One of a node's several trainers is struck only at the round's end.
- With five or more nodes, an even split goes back to the last checkpoint. `headrace run` ends the simulation at a mistake in a program's first minute. Ensembles cannot run as two jobs.
- For particles matched by id, `plan` allowed 201 MB of ring where 268 were used on busy cores. For teams it is far too low on the time beyond the passes, and its rates for GPUs and checkpoints are reasoning.

**Missed targets.** [Performance](../docs/performance.md) has the current figures.

| Subject | What is missed | Entry |
|---|---|---|
| A calm version | Every ratio to DDP, and a stager's processor time. The copy of the state in small runs is not hidden. | [one pass](one-pass.md) |
| Thin links | Both ratios with int8 | [int8](int8.md), [slices](cheap-slices.md) |
| Bad links and weather | The fleet's share and its ratio to DDP. One bad link gave 1.84 on 16 cores, and over 2 before. The worst grey fault met its target in one run, within the noise. | [strikes](strikes.md), [slow nodes](slow-nodes.md) |
| Teams | Memory and joining. No run of two teams at 1 B has finished. | [teams](teams.md) |
| Uneven work | The shares with ragged samples, huge samples and jitter, a starved trainer's busy share, and the easy regions' loss. In short runs, with snapshots and when accumulating, the longest waits and the bias by time too. Accumulating doubled a toy model's loss at equal time, so its gain does not count. | [huge samples](huge-samples.md), [accumulating](accumulating.md) |
| Several runs, and followers | A rank's time with four runs, narrowly; the followers' cost and lag | [several runs](several-runs.md), [following](following.md) |
| Scale | The leader's load, the modelled pace with faults, the bias by rank, the cutting of tiles, and `stream` and `topology`, which were not run again | [control](control.md), [modelled links](modelled-links.md), [own links](own-links.md), [cutting](cutting.md) |
| Held-out loss | One evaluation is off by up to 0.28. The mean of ten meets 0.1. | [carry-over](carry-over.md) |
| Size | `src/` has 75,000 lines. It was to be near 55,000 before the new features, and was not. `make test` takes about 27 minutes, against 25. | |

**Not built:** tagged sums (strikes go by the leader's plans), the keepers' votes, relays that sum up their rows, striped links, and the GPU's faster path. The outside check knows nothing of teams or attached runs, nor `plan` of attached runs or network cards.

**Not checked on the present code:** any GPU; 5,000 fresh seeds of the simulator, and 20 of the outside check; the mutants; `benchmarks check` and `soak`; 44 of the teams' 200 mixes; a full-rate slice; 54 of the 166 old bugs' scripts; the oldest PyTorch that we declare.
Strikes and followers have no mutant or TLA+ model. The ten single plants of `tests/check/test_planted.py` do not assert that nothing else is reported. `test_fair_over_time.py` still judges some reasons only from second 36, and accepts 0.75 for a burst's share.

## Every entry

One file for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses.
"Measured before the design" marks figures from short studies made in January 2027 on a 32-core EPYC virtual machine,
before any of this code; trust their ratios only. [bugs.md](bugs.md) lists the earlier bugs and what found them, each later one has its own file in `bugs/`, and [words.md](words.md) translates the older entries' names.

| About | Entries |
|---|---|
| Samples | [tickets](tickets.md), [ring](ring.md), [sharing-the-ring](sharing-the-ring.md), [native-clients](native-clients.md), [ways-in-without-guesses](ways-in-without-guesses.md), [crowded-steps](crowded-steps.md), [cutting](cutting.md), [windows](windows.md), [boxes](boxes.md), [ensembles](ensembles.md), [bridge](bridge.md), [bridge-ending](bridge-ending.md), [particles-across-boxes](particles-across-boxes.md), [takeover-stock](takeover-stock.md), [adios2-plugin](adios2-plugin.md), [keep-rate](keep-rate.md), [fair-over-time](fair-over-time.md), [rotating-links](rotating-links.md), [hops](hops.md), [few-trainers](few-trainers.md), [slow-simulations](slow-simulations.md), [relay-tree](relay-tree.md), [carry-over](carry-over.md), [small-batches](small-batches.md), [arrears](arrears.md), [replay-weights](replay-weights.md), [first-step](first-step.md), [huge-samples](huge-samples.md), [several-runs](several-runs.md) |
| Gradients | [streamed-round](streamed-round.md), [finishing-together](finishing-together.md), [rounds](rounds.md), [two-computations](two-computations.md), [calm-version](calm-version.md), [bad-links](bad-links.md), [slow-networks](slow-networks.md), [slow-nodes](slow-nodes.md), [rows-and-gaps](rows-and-gaps.md), [racks](racks.md), [replicas](replicas.md), [told-not-guessed](told-not-guessed.md), [pure-stager](pure-stager.md), [late-gradients](late-gradients.md), [overlap](overlap.md), [streaming-gradients](streaming-gradients.md), [stepping-ahead](stepping-ahead.md), [sharded-optimizer](sharded-optimizer.md), [teams](teams.md), [bf16](bf16.md), [int8](int8.md), [cheap-slices](cheap-slices.md), [gpu](gpu.md), [learning](learning.md), [examples](examples.md), [held-out](held-out.md), [frameworks](frameworks.md), [habits](habits.md), [one-pass](one-pass.md), [strikes](strikes.md), [accumulating](accumulating.md) |
| The optimizer's step | [early-step](early-step.md) |
| Deciding a version without waiting for etcd | [keepers-votes](keepers-votes.md) |
| Network cards | [stripes](stripes.md) |
| Resuming | [resuming](resuming.md), [first-and-replaced-weights](first-and-replaced-weights.md) |
| What is durable | [durable-state](durable-state.md), [streamed-checkpoints](streamed-checkpoints.md), [etcd](etcd.md), [slow-syncs](slow-syncs.md), [ledger](ledger.md), [open-ranges](open-ranges.md), [ledger-rate](ledger-rate.md), [export](export.md), [compaction](compaction.md), [unknown-in-reports](unknown-in-reports.md), [stored-runs](stored-runs.md), [retraining](retraining.md) |
| Watching | [watching](watching.md), [tracing](tracing.md), [planning](planning.md), [diverging](diverging.md), [following](following.md) |
| Plumbing | [tree](tree.md), [splitting-the-trainer](splitting-the-trainer.md), [long-vectors](long-vectors.md), [wire](wire.md), [relay-and-tls](relay-and-tls.md), [arena](arena.md), [memory-setting](memory-setting.md), [launcher](launcher.md), [one-lifecycle](one-lifecycle.md), [two-jobs](two-jobs.md), [start-numbers](start-numbers.md), [honest-success](honest-success.md), [slurm](slurm.md), [keeper-machines](keeper-machines.md) |
| Finding bugs | [simulator](simulator.md), [model-checking](model-checking.md), [mutants](mutants.md), [one-check](one-check.md), [observer](observer.md), [promises](promises.md), [outside-checks](outside-checks.md), [high-water-marks](high-water-marks.md), [hostile-input](hostile-input.md), [disk-sweep](disk-sweep.md), [steady-tests](steady-tests.md) |
| Speed | [measuring-goodput](measuring-goodput.md), [measuring-the-step](measuring-the-step.md), [measuring-the-weather](measuring-the-weather.md), [goodput](goodput.md), [sst-peer](sst-peer.md), [handoff](handoff.md), [stream-speed](stream-speed.md), [allreduce-speed](allreduce-speed.md), [stragglers](stragglers.md), [overload](overload.md), [uneven](uneven.md), [first-seconds](first-seconds.md), [topology](topology.md), [scaling](scaling.md), [full-size](full-size.md), [cost-of-credit](cost-of-credit.md), [cost-of-fixes](cost-of-fixes.md), [performance-history](performance-history.md) |
| Many faults at once | [many-faults](many-faults.md) |
| A large grid under faults | [stale-statuses](stale-statuses.md) |
| Scale | [control](control.md), [modelled-links](modelled-links.md), [own-links](own-links.md) |

`patches/` keeps the code of the designs that lost; each entry says which commit its patch applies to.
