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

**The open bugs** are in [the README](../README.md#known-issues).

**What the cures for the known losses left, or cost:**

| Subject | What is left | Entry |
|---|---|---|
| A faulty node's step | It still rests on that node alone if every other is lost, has left or, among three or more, is cut from it; or if a stop's deadline passes | [unchecked steps](unchecked-steps.md) |
| Two nodes | A pause of one stops the other after a log of updates (8044). The check's R2 and R3 make no allowance for that. | [unchecked steps](unchecked-steps.md) |
| `chance` | It leaves out a put that wins its draw and is then cut, as in the first step of a shortage. A light kind is thinned with a rare heavy one. | [one share](one-share.md) |
| A moment that is corrupted in memory | Among several trainers it is found only in the next step, after the copy is overwritten, so that replica then needs a peer | [the round's end](round-end.md) |
| A rank that blows up | Its samples whose NaN the script masks are dropped with the others | [bad samples](bad-samples.md) |
| An attached run's last samples | The first run waits 15 s for them at most (2118) | [bug 2055](bugs/bug-2055-attached-runs-last-samples.md) |
| 2017, 2130 and N15 | Each is what is left when every holder dies together. The costs of a cure are computed, and not measured. | [when every holder dies](when-every-holder-dies.md) |
| An attached run's open range | It was seen once in the tests. One cause is mended, but is not shown to be that one. | [bug 2056](bugs/bug-2056-feeders-new-life-drops-a-ring.md) |
| A missed close | It takes `give_up_s` to end a process that can see no sign of it, and a trainer that sees no keeper's directory and comes too late raises | [bounded waits](bounded-waits.md) |
| Saves outside the run's directory | They grow until `prune` (1021). That is new. | [whose save](whose-run-and-whose-save.md) |
| "Best" | It is [an estimate across a resume](one-scale.md). After a spike in the loss it is within 5% of the truly best in only 73 to 80% of runs. | [comparing checkpoints](comparing-checkpoints.md) |
| A float32 gradient | Over 1e34 / samples it is refused | [physical units](physical-units.md) |
| What cannot be detected | 1007, 1009, part of 3010, 3016, N18, N19 and N24 | [disks](undetectable-disks.md), [scripts](undetectable-scripts.md) |
| Size | The cures were to remove more lines than they added, and did not: `src/` and `clients/` gained 4,900 lines and lost 2,600 | |

**Missed targets.** [Performance](../docs/performance.md) has the current figures.

| Subject | What is missed | Entry |
|---|---|---|
| A calm version | The ratios to DDP at 1 M, with real products and with a gradient that is known only at `step`; in some runs at 25 M too. A stager's processor time, and the copies of the model. With SGD or a fused AdamW on real models a step took 1.2 to 1.3 times DDP's. | [a native step](early-step.md), [stalls](calm-stalls.md), [votes](keepers-votes.md) |
| Thin links | Both ratios with int8 | [int8](int8.md), [slices](cheap-slices.md) |
| Bad links and weather | The fleet's share and its ratio to DDP, the bad link's ratio, and the worst grey fault | [strikes](strikes.md), [many faults](many-faults.md) |
| Teams | A version's time at 100 M. Memory, joining and the cost of commits at 1 B. Joining meets its target at 125 M. | [teams](teams.md) |
| Uneven work | The shares with ragged samples, huge samples and, in most runs, jitter; a starved trainer's busy share, and the easy regions' loss. With snapshots and when accumulating, the longest waits and the bias by time too. Accumulating raised a toy model's loss at equal time, so its gain does not count. | [uneven](uneven.md), [huge samples](huge-samples.md), [accumulating](accumulating.md) |
| Several runs | Nothing in the last three runs. Noise alone has put a rank's time with four runs over its target. | [several runs](several-runs.md) |
| Scale | At 2,048 stagers the leader's tail and its thread: see [offers](offers.md). The modelled pace at 2,048 was not run. On 448 machines, every pace with a cut (8113), the gap at a row's death, the bias at 6 M and a rank's longest step. Calm at 6 M has no run without a cut. Calm at 1 M is at the line, as the older code was on those hosts, which were quieter than [before](where-the-time-goes.md). On 128, the calm ratio to the peer. A lossy node (N84), `stream`, and the cutting of small tiles. | [what stands in the way](shorter-versions-on-machines.md#what-stands-in-the-way), [deaths and pauses](deaths-and-pauses.md), [stolen time](stolen-time.md#what-stands-in-the-way-of-each-target), [the leader's order](leaders-order.md), [slices](slices-by-the-grid.md), [own links](own-links.md), [cutting](cutting.md), [the stream](stream-speed.md) |
| A stager's processor time | Both ratios to 4689f869, and its tail. Gradients are half of it. Most of what is left is the interpreter's, with no hot spot. | [the cost of a version](cost-of-a-version.md), [slices in parts](slices-in-parts.md), [the gate](gate-stays-on.md) |
| Many tensors | A trainer's time beyond a plain loop's. What is left is mostly cache misses on PyTorch's records, and hooks. A group for each parameter gains little. | [many tensors](many-tensors.md) |
| Fast links | Half of tuned Gloo's rate, for a target of twice. libfabric was not begun. | [the exchange](exchange-roofline.md) |
| The trainers' pace | The three mid-size cases gain 1.26 to 1.41 on a shared machine, and 1.10 to 1.24 alone, for a target of 1.5. [What stands in the way](performance-history.md#what-stands-in-the-way-of-each-target) of each. The copies of the model, the stagers' Python and the worst phase's loss. Two of those targets lie beyond the roofline, and a late mean loses. | [a trainer's second](trainer-seconds.md), [a late mean](late-mean.md), [mid-size cases](mid-size-cases.md), [the round's end](round-end.md), [packing](packing.md) |
| A GPU | The faster ways' own tests have run on one, but no whole run has used them. So all are off, and no step was timed. | [a GPU's pace](gpu-pace.md) |
| Samples that span ranks | `put_ratio` at 64 KB is at its limit. Particles in no order miss 10 million a second ([particles](particles-in-tiles.md)). A moving window is not built. [Particles that change rank](particles-across-boxes.md#across-ranks-n100) have targets in tiles, at 0.4 to 2 million a second, but not in bunches. | [spanning](spanning.md), [from C](spanning-from-c.md) |
| Failures in the night | Fatal samples kill 5 to 7 trainers on a node, for a target of 4. The updates since the last commit do not fit for a large model on few nodes. | [bad samples](bad-samples.md), [replaying updates](replaying-updates.md), [leaving politely](leaving-politely.md) |
| The 500 ms | [One call for many boxes](many-boxes.md) takes only boxes of one shape, and no `domain`, and several such calls can pass it (N341). It is not in the outside check or the simulator. Opening still [waits for a slow file system](slow-opening.md) (N82). | |
| Rehearsing | The rollouts' spectrum met its target only at the second try. The outside check plays no replay of openPMD or BP, and no `out.forget`. | [stream or disk](stream-or-disk.md) |
| Held-out loss | One evaluation is off by up to 0.28. The mean of ten meets 0.1. | [carry-over](carry-over.md) |
| Tests | `make test` takes about 30 minutes, for a target of 20 | [steady tests](steady-tests.md#where-the-time-goes) |
| The outside check | Three seeds with attached runs failed on crowded cores (2118, 2116 and N372), and seed 13 once showed N203, [which is not traced](drain-with-samples-left.md). Giving up and `init --anew` are not in its mix. | [the last checks](last-checks.md) |
| Size | `src/` has 104,000 lines of Python. It was to be near 55,000 before the new features, and was not. | |

**Not built:** strikes that need no leader, and a level above the relays. [The GPU's faster ways](gpu-pace.md) are built, but off. The keepers' votes and tagged row sums are patches: the first is unsafe, and the second gained nothing.

**Not checked on the present code:** a GPU since 47755d6b, and several GPUs; 512 machines, and 448 whose hosts are busy; slices in parts with real teams or narrow wires; small tensors on ARM, or under a PyTorch before 2.13; the modelled grids of 512 and 2,048; on machines, [the gate that opens for a feeder that is short of room](bugs/bug-2149-shut-gate-drops-a-burst.md) and [the longer wait after a cut](bugs/bug-8113-a-cut-stager-is-tried-again-at-once.md); the slice of 5.9 GB nodes; teams at 1 B; `topology`; 20,000 seeds of the simulator; `python -m benchmarks check` as a whole. [The last checks](last-checks.md) says what was run, on which commit, and what failed.
Followers have no TLA+ model, the simulator streams no shares, and the outside check has one card a node. It reaches 150 of 245 promises. Its D13 can miss a brief overload, and accepts `thinned` from a buffer that is full in bytes unless `stock = "memory"`: [why both stay](replays-in-the-check.md#gaps-in-the-judges). The ten single plants of `tests/check/test_planted.py` do not assert that nothing else is reported.
`test_stripes.py` runs without detours. [N245](bugs/bug-n245-a-trickle-rests-a-sound-card.md) is mended on made-up readings only, so nothing checks on real sockets that detours leave a trickling link alone.
The outside check has too few stagers for slices in parts, and I8 does not hold a slice of the mean against its parts. It counts V9 as checked for a model that is too small to step ahead. `test_a_stagers_messages_grow_no_faster_than_its_row` counts parts: at 1 M, the slices more than double from 512 stagers to 2,048.
`test_fair_over_time.py` accepts 0.75 for a burst's share. Two tests were eased as they were written: replays may stray by 0.08 in a small reservoir (b46aaad0), and by 0.05 among eight shapes.

## Every entry

One file for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses.
"Measured before the design" marks figures from short studies made in January 2027 on a 32-core EPYC virtual machine,
before any of this code; trust their ratios only. [bugs.md](bugs.md) lists the earlier bugs and what found them, each later one has its own file in `bugs/`, and [words.md](words.md) translates the older entries' names.

| About | Entries |
|---|---|
| Samples | [tickets](tickets.md), [one-share](one-share.md), [true-chances](true-chances.md), [small-rings](small-rings.md), [keep-rate-in-samples](keep-rate-in-samples.md), [mild-overload](mild-overload.md), [spanning](spanning.md), [spanning-from-c](spanning-from-c.md), [particles-in-tiles](particles-in-tiles.md), [weights](weights.md), [wants](wants.md), [repeated-steps](repeated-steps.md), [attempts](attempts.md), [forgetting](forgetting.md), [rehearsing](rehearsing.md), [replay-only-reads](replay-only-reads.md), [no-holder-no-witness](no-holder-no-witness.md), [lagging-runs](lagging-runs.md), [saved-samples-are-not-fresh](saved-samples-are-not-fresh.md), [fair-draws-left-open](fair-draws-left-open.md), [rings-without-a-feeder](rings-without-a-feeder.md), [ring](ring.md), [sharing-the-ring](sharing-the-ring.md), [native-clients](native-clients.md), [ways-in-without-guesses](ways-in-without-guesses.md), [crowded-steps](crowded-steps.md), [many-boxes](many-boxes.md), [components-of-records](components-of-records.md), [slow-opening](slow-opening.md), [cutting](cutting.md), [windows](windows.md), [boxes](boxes.md), [ensembles](ensembles.md), [bridge](bridge.md), [bridge-ending](bridge-ending.md), [particles-across-boxes](particles-across-boxes.md), [takeover-stock](takeover-stock.md), [adios2-plugin](adios2-plugin.md), [keep-rate](keep-rate.md), [fair-over-time](fair-over-time.md), [rotating-links](rotating-links.md), [hops](hops.md), [one-hop](one-hop.md), [larger-blocks](larger-blocks.md), [opening-flood](opening-flood.md), [gate-stays-on](gate-stays-on.md), [few-trainers](few-trainers.md), [slow-simulations](slow-simulations.md), [relay-tree](relay-tree.md), [carry-over](carry-over.md), [small-batches](small-batches.md), [arrears](arrears.md), [replay-weights](replay-weights.md), [first-step](first-step.md), [huge-samples](huge-samples.md), [huge-samples-and-memory](huge-samples-and-memory.md), [packing](packing.md), [several-runs](several-runs.md) |
| Gradients | [streamed-round](streamed-round.md), [unchecked-steps](unchecked-steps.md), [physical-units](physical-units.md), [frameworks-told](frameworks-told.md), [finishing-together](finishing-together.md), [rounds](rounds.md), [two-computations](two-computations.md), [calm-version](calm-version.md), [bad-links](bad-links.md), [slow-networks](slow-networks.md), [slow-nodes](slow-nodes.md), [rows-and-gaps](rows-and-gaps.md), [racks](racks.md), [replicas](replicas.md), [told-not-guessed](told-not-guessed.md), [pure-stager](pure-stager.md), [late-gradients](late-gradients.md), [overlap](overlap.md), [streaming-gradients](streaming-gradients.md), [stepping-ahead](stepping-ahead.md), [sharded-optimizer](sharded-optimizer.md), [teams](teams.md), [bf16](bf16.md), [int8](int8.md), [cheap-slices](cheap-slices.md), [gpu](gpu.md), [gpu-pace](gpu-pace.md), [learning](learning.md), [stream-or-disk](stream-or-disk.md), [examples](examples.md), [held-out](held-out.md), [frameworks](frameworks.md), [habits](habits.md), [one-pass](one-pass.md), [strikes](strikes.md), [accumulating](accumulating.md) |
| The optimizer's step | [early-step](early-step.md), [round-end](round-end.md), [trainer-seconds](trainer-seconds.md), [late-mean](late-mean.md), [many-tensors](many-tensors.md) |
| Stalls, and no spare core | [calm-stalls](calm-stalls.md) |
| Deciding a version without waiting for etcd | [keepers-votes](keepers-votes.md) |
| Wrong reports | [true-reports](true-reports.md), [one-outcome](one-outcome.md), [success-on-committed-facts](success-on-committed-facts.md), [comparing-checkpoints](comparing-checkpoints.md), [one-scale](one-scale.md), [counting-copies](counting-copies.md), [fresh-evidence](fresh-evidence.md) |
| What cannot be detected | [undetectable-disks](undetectable-disks.md), [waiting-for-old-disks](waiting-for-old-disks.md), [undetectable-scripts](undetectable-scripts.md) |
| Network cards, and fast links | [stripes](stripes.md), [exchange-roofline](exchange-roofline.md) |
| Resuming, and missing a close | [resuming](resuming.md), [bounded-waits](bounded-waits.md), [first-and-replaced-weights](first-and-replaced-weights.md) |
| What is durable | [durable-state](durable-state.md), [streamed-checkpoints](streamed-checkpoints.md), [etcd](etcd.md), [replacing-a-keeper](replacing-a-keeper.md), [slow-syncs](slow-syncs.md), [ledger](ledger.md), [open-ranges](open-ranges.md), [ledger-rate](ledger-rate.md), [export](export.md), [compaction](compaction.md), [unknown-in-reports](unknown-in-reports.md), [stored-runs](stored-runs.md), [retraining](retraining.md), [whose-run-and-whose-save](whose-run-and-whose-save.md), [saves-on-record](saves-on-record.md) |
| Watching | [watching](watching.md), [tracing](tracing.md), [planning](planning.md), [diverging](diverging.md), [following](following.md) |
| Plumbing | [tree](tree.md), [splitting-the-trainer](splitting-the-trainer.md), [long-vectors](long-vectors.md), [wire](wire.md), [relay-and-tls](relay-and-tls.md), [gate](gate.md), [arena](arena.md), [memory-setting](memory-setting.md), [launcher](launcher.md), [one-lifecycle](one-lifecycle.md), [two-jobs](two-jobs.md), [start-numbers](start-numbers.md), [honest-success](honest-success.md), [slurm](slurm.md), [keeper-machines](keeper-machines.md), [jobs-are-told](jobs-are-told.md), [newer-slurm](newer-slurm.md), [a-night-alone](a-night-alone.md), [warned-ranks](warned-ranks.md), [bad-samples](bad-samples.md), [only-a-trial-convicts](only-a-trial-convicts.md), [leaving-politely](leaving-politely.md), [bequests-with-receipts](bequests-with-receipts.md), [reservoir-sweeps](reservoir-sweeps.md), [longest-turns](longest-turns.md), [silence](silence.md), [conda](conda.md) |
| Finding bugs | [last-checks](last-checks.md), [drain-with-samples-left](drain-with-samples-left.md), [when-every-holder-dies](when-every-holder-dies.md), [simulator](simulator.md), [model-checking](model-checking.md), [mutants](mutants.md), [one-check](one-check.md), [replays-in-the-check](replays-in-the-check.md), [observer](observer.md), [promises](promises.md), [outside-checks](outside-checks.md), [high-water-marks](high-water-marks.md), [hostile-input](hostile-input.md), [disk-sweep](disk-sweep.md), [steady-tests](steady-tests.md), [steady-runs](steady-runs.md), [excuses](excuses.md), [trainer-leads](trainer-leads.md) |
| Speed | [measuring-goodput](measuring-goodput.md), [mid-size-cases](mid-size-cases.md), [measuring-the-step](measuring-the-step.md), [measuring-the-weather](measuring-the-weather.md), [goodput](goodput.md), [sst-peer](sst-peer.md), [handoff](handoff.md), [stream-speed](stream-speed.md), [allreduce-speed](allreduce-speed.md), [stragglers](stragglers.md), [overload](overload.md), [uneven](uneven.md), [first-seconds](first-seconds.md), [topology](topology.md), [scaling](scaling.md), [full-size](full-size.md), [cost-of-credit](cost-of-credit.md), [cost-of-fixes](cost-of-fixes.md), [performance-history](performance-history.md) |
| Many faults at once | [many-faults](many-faults.md), [slices-by-the-grid](slices-by-the-grid.md) |
| Cuts among stagers | [hails](hails.md) |
| Slow nodes among crowded links | [crowded-links](crowded-links.md) |
| A large grid under faults | [stale-statuses](stale-statuses.md), [deaths-and-pauses](deaths-and-pauses.md) |
| Scale | [control](control.md), [measuring-the-tail](measuring-the-tail.md), [leaders-order](leaders-order.md), [offers](offers.md), [fair-yardstick](fair-yardstick.md), [modelled-links](modelled-links.md), [own-links](own-links.md), [where-the-time-goes](where-the-time-goes.md), [stolen-time](stolen-time.md), [cost-of-a-version](cost-of-a-version.md), [slices-in-parts](slices-in-parts.md), [shorter-versions-on-machines](shorter-versions-on-machines.md) |

`patches/` keeps the code of the designs that lost; each entry says which commit its patch applies to.
