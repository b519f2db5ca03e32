# Every promise, and the evidence for it

The list was made from the README, `docs/` and `headrace.h`, by somebody who read neither `src/` nor the clients' code.
[observer.md](observer.md) says how the observer works, and has its earliest runs. [outside-checks.md](outside-checks.md) has every run since, with its figures.

## The present state

The [known issues](../README.md#known-issues) are what is open now, and [outside-checks.md](outside-checks.md#the-whole-check-at-commit-71b68f3d) ends with the latest checks.
The rest of this section is from before those bugs were listed, and much of it has since been fixed.

In [the fifteenth round](outside-checks.md#the-fifteenth-round-the-check-as-one-command), at 2a7bfb3, **every promise held on real processes, and one simulated seed of 1,500 [dropped samples under a light load](outside-checks.md#seed-3122400-failed).**
That check ran at 0.3 of its scale, on one machine. Earlier:

At 432a5b3, in [the twelfth round](outside-checks.md#the-twelfth-round-at-commit-432a5b3), **P2 to P5 held in every run of the observer, and every gauge was flat in its two soaks. P1's bound failed in two runs of fifteen.**
The round has since been rewritten. [The thirteenth check](outside-checks.md#the-thirteenth-round-the-streamed-round-at-commit-b8ffa76) found no violation of P1 to P5 in it, on an overloaded machine and with no soak.
It did find [lock-outs and stranded samples](outside-checks.md#what-the-simulator-found), and [slow recoveries](outside-checks.md#chaos-with-a-layered-model). From before, these are left open:

| What | Seen |
|---|---|
| **Four blocks of 515 to 609 ms** | [Chaos seeds 12008 and 12009](outside-checks.md#seeds-12008-and-12009-failed), when the host suspended the machine. Probably not ours, but that is not proved. |
| **The `overload` benchmark misses its target for the trainers' bias** | [Twice in three](outside-checks.md#overload-missed-on-bias) on 8 cores, in the warm-up: 0.086 and 0.055, against 0.05. On 32 cores, never in three. [Three earlier runs](first-seconds.md) met it, but one of those missed on selection bias. |
| **A rank's arguments alone can break P1's bound** | [Thousands of kinds in a Python step](sharing-the-ring.md#thousands-of-kinds), or an object that NumPy is slow to convert. [Long lists](bugs.md#long-lists) no longer do. The promise was narrowed. |
| **A step hook that is not reproducible is not refused at the start** | It is outvoted, or stops the run. P3 was narrowed to say so. |
| A stager with a CUDA trainer keeps its peak of memory | [By design](arena.md) |
| **A second process with a living rank's number, which dies with its feeder, leaves puts in no open range** | 7 trials of 12, against P1 as first stated. It is not fixed: the promise was narrowed, and [guarantees.md](../docs/reference/guarantees.md#what-is-not-promised) excepts it. No staged sample is affected. |
| So does a rank on a node from which no feeder ever reaches a keeper, if it was also heard of elsewhere and the reader cannot see that feeder's trace | With the trace it [held in 32 trials of 32](outside-checks.md#a-feeder-that-never-reached-a-keeper); the 23 that closed without a crash had no range when read without it. It is excepted too, and affects no staged sample. |
| After a feeder's death, a rank that ran undisturbed elsewhere often gets a needless range | [326 aimed trials of 600](outside-checks.md#needless-ranges), then 36 of 60 |
| Chaos now and then misses a target | In the seventh round two seeds of 30 did, one for recovery and one for healed goodput. Nothing was changed for them. Of the 126 since, two missed healed goodput, on crowded machines. |

[bugs.md](bugs.md#seen-and-not-fixed) has the faults that were found in other ways and are not fixed.

## How to read the list

The last column of each table names the runs in which the check was made and held.

| Evidence | |
|---|---|
| chaos | `python -m benchmarks chaos --seed N`: about 28 faults on real processes, at 3x overload, under the observer |
| soak | `python -m benchmarks soak --seed N`: 30 minutes and 45 faults, with gauges that must stay flat |
| machines | The observer on [fourteen separate machines](outside-checks.md#fourteen-machines), through partitions and losses of power |
| by hand | [Runs with small clients of their own](outside-checks.md#by-hand), which are not in the repository |
| Tests | The observer does not check it. The only evidence is tests under `tests/`, or benchmarks, by the feature's author. They were not read or run again for this list. |

**The checks can fail.** `tests/observer/test_planted.py` and `test_planted_inside.py` plant bugs against the five promises.
`test_ways_in.py` plants stale cells, a shifted origin, lost attributes and a C put
that ignores strides in a real run. It plants twelve more defects in a real run's records, ledger and tables.
`test_levels.py` leaks memory, descriptors and checkpoints.

## The five promises

| Promise | Check, from the clients' records | Evidence |
|---|---|---|
| P1 At most 500 ms a step, opening and closing too, whatever else is dead or paused | A stopwatch round each call, `declare` included, less freezes and waits for a core | chaos, soak, machines |
| P1 The same for steps of gigabytes | Not checked: the largest observed step is under 100 MB | Tests: `producer/test_limits`; the `handoff` benchmark |
| P1 The audit excuses only the waits for a core that the kernel counted, and gives the raw block too | Not checked: the observer uses its own stopwatch | Tests: `producer/test_stopwatch`, `ledger/test_audit` |
| P1 Overload and failure never raise | Any exception in a rank, or failed C call, is a violation | chaos, soak, machines |
| P1 The arrays may be reused at once | They are spoilt as `put` returns, and all that is delivered is verified | chaos, soak, machines |
| P1 A wrong argument raises at once, and nothing is half put | Not checked | Tests: `producer/test_conformance`, `clients/test_programs` |
| P1 Offered = used + held out + dropped, with true reasons, also after a crash | Receipts against the ledger, index by index. A reason that arose beyond the rank is held only to being possible. | chaos, soak, machines |
| P1 A light load drops nothing | A run at 0.2 of capacity | `observer/test_planted` |
| P1 What never left its node is an open range | None without a fault, and none over a receipt that was marked staged; every put that the ledger lacks is in one | chaos, machines. [Seed 305](outside-checks.md#seed-305-failed) found puts in none, and passes since the fix. |
| P1 A rank that starts and dies with its feeder has the range `(rank, 0, 0)`, even if that feeder never reached a keeper but its successor did | Every receipt against the closed ledger | [Aimed kills](outside-checks.md#the-aimed-kills-a-third-time). It holds since two fixes, but **fails for two processes with one rank,** for which it is no longer promised. |
| P1 So it has if that feeder had no successor, by its trace. One that left idle gives none. | Every receipt against the ended ledger | [32 aimed kills](outside-checks.md#a-feeder-that-never-reached-a-keeper). The idle exit was not checked from outside: `system/test_late_feeder`. |
| P1 A long Python list heeds the deadline, and arrives exact or is reported | A stopwatch; receipts, batches and the ledger | [178 puts](outside-checks.md#long-lists). That its unread part is not validated was not checked. |
| P1 A rank on record has no such range unless a feeder ended without signing off | None with no fault, or if the first feeders lasted. | `observer/test_planted` |
| P1 A rank that ran on through a feeder's loss has no such range | A bystander in each aimed kill | [**Not always**](outside-checks.md#needless-ranges); tests: `ledger/test_unheard` |
| P1 Drops follow the declared policy | `uniform` as bias below; `weighted` by the shares kept and used | by hand; tests, for `max_age_s` |
| P2 Used means in a surviving gradient | The used set is solved from witness coordinates, and must equal the ledger's | chaos, soak, machines |
| P2 One state a sample; a loss names its process; none unaccounted for | Fates cover each lot once, and nothing is fresh twice | chaos, soak, machines; but for the puts in no open range, above |
| P3 One bit pattern a version; two sides never both advance | Our own hashes of weights, buffers, optimizer and scheduler | chaos, soak, machines |
| P3 +1, or a recorded load | Each process's moves, against the ledger's events | chaos, soak, machines |
| P3 A corrupted replica is never summed or saved | A trainer changes its own weights; its pattern must be in no version | chaos |
| P3 An optimizer that is not reproducible is refused, and a plain one is not | Not checked | Tests: `trainer/test_replica`, `trainer/test_first_step` |
| P3 Step hooks that are not reproducible are outvoted, or stop the run at the fifth even split | Not checked | Tests: `simulator/test_splits` |
| P3 With every trainer alive, a cut undoes at most the version that it strands | Not checked: the observer does not bound what a restore undoes | Tests: `simulator/test_cuts` |
| P3 A wrong step is outvoted, and a tie goes back to the last commit | One replica's step is spoilt, of two and of three | by hand |
| P4 A commit that was seen survives power loss, and the loss of any one node | Each is in the surviving history, with the hashes that it had | chaos, machines |
| P4 Commits move forward, at the interval | No trainer's view goes back; a calm stretch has a third of those due | chaos, soak |
| P4 With no good copy, stop loudly | Every copy is spoilt | `observer/test_planted` |
| P5 Whole, rightly weighted, in at most one version; the trainer is told | Each coefficient, against outcomes and the ledger | chaos, soak, machines |
| P5 Crashes, a reused name, two under one name, none and back | The same, under those faults | chaos |

## What the job implies

| Promise | Check | Evidence |
|---|---|---|
| No sample reaches a disk | A marker in every sample is searched for; feeders and stagers may write no other file | chaos, soak, machines |
| Bytes, dtype, shape and grouping arrive exact | Every byte follows from its identity: ragged, empty, strided, Fortran order | chaos, soak, machines |
| Few sockets | Peaks from `/proc`, against 32 + 16 √nodes. At 9 to 14 nodes that shows a leak, and not the growth. | chaos, soak, machines; growth: the `topology` benchmark |
| Memory, descriptors, etcd and the checkpoints stay flat | Read from the system for 30 minutes. Fixed limits too. | soak: the last eight, such as [these](outside-checks.md#the-twelfth-round-at-commit-432a5b3); etcd peaked at 66.97 MiB, and the ledger grew by about 2 MiB a minute on each keeper. [Each round](#the-rounds) names its failed soaks. |
| A stager's memory goes back after a burst, unless a GPU pins it | Its resident memory, and the blocks of its shared file | [Two bursts in soaks](outside-checks.md#what-is-newly-promised); tests, for pinning and for the wait: `system/test_memory`, `stager/test_ebb` |
| A paused trainer holds up to `update_log_mb` more | The same. The floor of 16 updates was not checked. | The same two bursts |
| Memory stays flat with no trainers too; logs are bounded | Only the fixed limits, for up to 9 s without trainers | The `overload` benchmark |
| Killed processes leave nothing | No process, and nothing in `/dev/shm` | chaos, soak |
| A 2 s pause costs the others little | The longest gap between versions is reported, and judged only against 10 s | machines; the `straggler` benchmark |
| A trainer half as fast contributes | It must have a gradient applied | chaos |
| What is kept is unbiased, or the bias is reported | By position in a put, and `Ledger.bias()` against the verified fates. By rank and kind only without faults. | chaos, soak, machines |
| Each trainer's mix is unbiased over short windows | Not checked | The `goodput` benchmark; `overload`, which [**misses it in the first seconds**](outside-checks.md#overload-missed-on-bias) |
| It learns as well as offline | Not checked | The `learning` benchmark |
| A node moves a small multiple of the model in a round | Not checked | The `allreduce` benchmark |
| It lasts: restarts, the end of a job, status and a fate cost the same after a day | Not checked | The `ledger` benchmark, at one minute and ten; [compaction](compaction.md) |
| It recovers with restarts alone | New versions after each fault, and every trainer contributes in the end | chaos, soak, machines |
| Every connection proves the secret; nothing is unpickled | Not checked | Tests: `hostile/` |
| Closed to strangers: no relay or borrowed port gives a model, a sample or a command; `tls = "all"` covers packets | Not checked | Tests: `hostile/test_relay`, `hostile/test_other_user`, `wire/test_hostile`. Strangers can still [use up etcd's descriptors](outside-checks.md#the-tests-changed-since-283ceb9-read-by-somebody-else). |
| Honest success: exit 0 needs a simulation that ended well and an applied gradient; a `step` with no gradient or an ambiguous batch raises; `stop` has a deadline | Not checked | Tests: `cli/test_endings`, `slurm/test_jobs`, `system/test_outstanding` |

## The streamed round

"Layered" is `python -m benchmarks chaos --layered`, and "seeds" the simulator's from 3,000,000: see [the thirteenth round](outside-checks.md#the-thirteenth-round-the-streamed-round-at-commit-b8ffa76).

| Promise | Check | Evidence |
|---|---|---|
| What is summed is `.grad` as it stands at `step` | Loops accumulate, or give their hooks wrong values and correct them; only the final pattern may be in a version | layered, seeds. Shared or unused parameters, a scaler and `torch.compile`: tests only, `trainer/test_streaming` |
| Stepping ahead, or with the mean in place, gives the same bits as a plain step | All three are in one run, and each trainer's weights, optimizer and update are hashed at every version | layered |
| A node's trainers are summed there, and each is whole and rightly weighted | The witnesses, in every layer | layered, seeds |
| I1 to I9 of [the protocol](../docs/protocol.md#invariants), through pauses and crashes in every phase | P2 to P5 | seeds, layered; tests: `model/` |
| I10 Memory is not used again too soon | The simulator spoils freed memory | seeds; `simulator/test_late_copies`. Not on a GPU. |
| I11 No lock-out: at most 2 misses in a row, and back within 3 rounds of catching up | Scripted pauses, with a short and a long exchange | `simulator/test_lockout`. [**The second bound is missed**](outside-checks.md#what-the-simulator-found) after 3 pauses of a node in 160, over slow links. |
| Up to four batches may be outstanding, and a gradient that an update overtook misses | The weights at the forward pass against those at the step | seeds; tests: `system/test_outstanding`. [The last samples can be stranded.](outside-checks.md#what-the-simulator-found) |
| A batch keeps to `max_bytes` | Every batch is measured | seeds |
| `chance` is each sample's true probability; training on after the stream; the copies of the model on a node | Not checked | Tests and benchmarks: `stager/test_buffer`, `system/test_training_on`, `step` |
| The ring uses release and acquire order on ARM | Not checked, and never run on such hardware | Tests, under qemu-user |

## The ways in and out

| Promise | Check | Evidence |
|---|---|---|
| Tiles with halos, ghosts, wrapping and a last tile moved back; bunches; `position`; `attributes` | Each cell's value follows from its coordinates, and trainers work out every sample alone. Two axes only. | chaos, soak, machines |
| A pair's target is the same tile, `target_after` steps on | Likewise; and the target's put is on record, in that incarnation and at that origin | chaos, soak, machines |
| With `match="id"` a target is that particle's, or zero and not `@matched` | Ids are shuffled, come, go and double at each step; trainers work out every row alone | by hand |
| `no_target` and `target_dropped` are true | Against the later step's receipt | chaos, soak, machines |
| Whole arrays are copied all or not at all | No receipt both keeps some and drops for time or room | chaos, soak, machines |
| Kinds that overrun the deadline take turns | Not checked | Tests: `producer/` |
| The C library does what `Producer` does | Half of the ranks call it, and all checks apply. A fault aimed inside its `put` strikes just after it. | chaos, soak, machines |
| Fortran does the same, and its axes arrive reversed | Array sections, component axes, tiles and ids | by hand |
| The library never aborts on misuse, and needs no MPI or Python | Not checked | Tests: `clients/test_programs` |
| A held-out step is in no gradient, applied or not, through rewinds and restores | No batch of any `step` has a rank's step that was scored, or that the ledger calls held out | chaos, soak, machines |
| The share is as set; what was scored ends as `held_out` | Among staged steps, to six sigmas; scored samples' fates | chaos, soak, machines |
| A held-out loss is the trainers' mean; evaluating changes no version | Against their recorded scores; P3's hashes, with batch normalisation in the model | chaos, soak, machines |
| The Parquet tables say what happened | Every sample, span, version, contribution, commit and open range, against the verified ledger. Closed runs only, with no filter. | chaos from seed 104, machines |
| The bridge puts whole steps, and reports those that it skips | For each bridge, each step written is one whole lot or in one gap. A global ADIOS2 array only. | by hand; tests, for openPMD |
| `headrace move` keeps each commit | Everything is killed, moved to other loopback addresses and started, twice a run | by hand |
| A Slurm job restarts, requeues and resumes | Not checked | Tests: `slurm/` |
| Under Slurm a simulation has finished only once every task was seen to exit; one that cannot be launched is restarted | Not checked | Tests: `slurm/test_jobs` |
| `LocalRun` starts ranks once their feeders listen, so a very short simulation is heard | Not checked | Tests: `system/test_late_feeder` |
| `unfinished_ranks()` names those that have not ended | Not checked | Tests: `ledger/test_unheard` |
| The worst block includes opening and closing, and is the same in status, the ledger and the audit | Not checked: the observer uses its own stopwatch | Tests: `watch/test_figures` |
| A finished run's rates are averages over its updates, without the time for which it was closed | Not checked | Tests: `watch/test_figures` |
| Buffers are averaged by samples, huge elements too | P3's hashes show that replicas agree, not that the mean is right | Tests: `trainer/test_replica` |
| What is too large to sum is `non_finite`; a load on a GPU holds the optimizer's state twice | Not checked. Chaos sends only NaN. | |
| The ring's first bytes name its layout | Both libraries were used in the runs | Tests, for a wrong one: `producer/test_limits` |
| The promises hold on GPUs; an overflow is `missed`; another kind of processor is refused | Not checked | Tests: `gpu/`, most of which need a GPU |
| Status names the keeper in charge, the groups and the commit | Faults are aimed by it, but its answers are not judged | Tests: `watch/` |
| Status answers through faults, is marked when stale, and is exact in the end | Its version against the trainers'; its commits never go back, and survive | by hand |
| Verdicts, metrics and TensorBoard agree with the ledger; the dashboard needs its token | Not checked | Tests: `watch/` |
| The demo, the examples, `headrace plan` and the figures in the documents | Not checked | Tests: `examples/`, `cli/`; [performance.md](../docs/performance.md) |

## Boxes, windows, loaders and compaction

A word in the last column is an option of `python -m benchmarks chaos --also`. `python -m benchmarks check` runs them all, and
[the fifteenth round](outside-checks.md#the-fifteenth-round-the-check-as-one-command) has the runs. `tests/observer/test_newer_paths.py` plants 13 defects against these checks.

| Promise | Check, from the clients' records | Evidence |
|---|---|---|
| A kind may be put several times in a step, each put with its own size and origin, and indices count on | Two or three boxes a step, in a changing order, from Python and from C. Each receipt's `first` is held to the rank's own count, and trainers work out each tile's box, bytes and position from its index. Not thousands of puts, and not a ring that is out of records. | `boxes` |
| Each box is copied whole or not at all, and a crash leaves out only whole boxes, in an open range | Receipts against the ledger, box by box. A box that was used or marked staged must be on record. | `boxes` |
| A scalar arrives with each sample of its put, in its dtype, and has targets too | An `int`, a `float` and an `int16`, which differ by box and step | `boxes` |
| `axes` makes channels-first arrays keep their order | Fields with a channel axis and without | `boxes` |
| A window has the same tile of each later step, found by origin, and is whole or dropped | Three targets, two steps apart, verified byte by byte. One box is missing now and then, and another changes its size. Not with `match="id"`. | `boxes` |
| `no_target`, `target_dropped` and `held_out_overlap` are true | None may be given if every target was put, was copied, or was trained on | `boxes` |
| No step is both in a held-out window and in one that is trained on | The steps of every window in a gradient, against those that were scored or that the ledger calls held out | `boxes` |
| With a `Loader`, a bare `step` credits the batch that the loop was last given, through restores too | The records name what the transform returned, and P2 holds the ledger to that | `loaders` |
| A loop that fetches ahead by itself keeps P2 and P5, and its fillers are in no version | The witnesses | `loaders` |
| The promises hold under Lightning and Accelerate | The framework drives the loop and the step, with two batches prefetched, and every check applies. Not their loggers, clipping, precision or validation. | `lightning`, `accelerate` |
| A version's metric is the mean over the gradients in it that gave one | A random number with six steps in ten, against the witnessed members | `habits` |
| No version is logged by two main trainers | Each trainer's `is_main` at each update. How soon another takes over is not checked. | `habits` |
| The moving average and `ProgressLR` are the same on every replica, and survive a restore | Both are in P3's and P4's hashes. That they have the right values is not checked. | `habits` |
| A run that is resumed with another rate takes it up at the next update, and the committed version stays what it was | After a crash of everything: each update's rate, and P4's hashes. The new scheduler's own count is compared only from that update on. | `habits`, in a third of the seeds |
| Compaction changes no fate and loses no commit, whatever crashes | It runs about every 5 s, so every check reads the archive. Keepers are killed and paused, and disks lose power, fill or go back, as a new file of the archive appears. Not shrinking. | `compaction` |
| The promises hold with `tls = "all"` | Every check | `tls` |
| `RunningNorm` | Not checked | Tests: `trainer/test_habits` |
| Credit holds samples back while gradients are exchanged | Only that no promise breaks: it is on in every run | Tests: `stager/test_gate` |
| Ensembles: a failed member stops no other, a second launch runs what is left, and held-out members are in no gradient | Not checked | Tests: `cli/test_ensembles`, `producer/test_members` |
| The ADIOS2 plugin puts exact samples, keeps P1, and never stops its simulation for a mistake | Not checked | Tests: `plugin/` |

## Odd use

Apart from the first two rows, the observer does not check these.

| Promise | Record or test |
|---|---|
| `LocalRun` reopens a closed run before it starts ranks, even one cut short while draining | Chaos resumes after crashing everything, but not in a drain. `cli/test_verbs` |
| Puts that a full ring could only count are listed by `unrecorded()` and the audit, also while the rank idles | The observer holds closed ledgers to every receipt, but was not shown to reach this case. `ledger/test_fates`, `producer/test_unruly`, `producer/test_ring`, `producer/test_limits` |
| Threads may share a `Producer`; an interrupted put is whole or absent; a handler may only close | `producer/test_unruly` |
| A put costs at most about 0.1 ms, so 2,000 kinds fit a step | The same tests that the cost does not grow, but not the time. [4,000 kinds can break P1](sharing-the-ring.md#thousands-of-kinds). |
| Trainers start from the model as the loop finds it; a second thread is refused, but may close | `system/test_in_process` |
| Several optimizers as one; hooks get the same random numbers; no pickling; late buffers are refused; one that is not persistent is not shared; buffers keep their digits | `trainer/test_replica` |
| A copy of a run is not launched beside it | `cli/test_supervision` |
| After the close a trainer may work on | `cli/test_verbs` |
| One that idles is then killed; the launcher and the keeper's log name a full disk | No test was found then. Now `cli/test_verbs`, with 1 s for the 20, and `cli/test_full_disk` |
| A masked array loses its mask; one keeper's `--resume` is enough | Likewise: `producer/test_conformance`, `system/test_missed_end` |
| Kinds share a ring or a deadline that is too small, whatever their order | `producer/test_room`, `producer/test_limits`. [Not among thousands of kinds](bugs/bug-840-thousands-of-kinds.md). |
| A loop that keeps changing its weights is stopped | `simulator/test_meddling` |
| A new `Trainer` may join with a trained optimizer; a compiled step runs as written; small `float64` buffers keep their range; a wrapped `SparseAdam` works | `trainer/test_replica`, `system/test_loops` |
| A process with another seed is refused, and so is an edited list of keepers; a run whose ledger is damaged can still be exported | `system/test_mishaps`, `producer/test_faults` |
| The bridge refuses holes, leaves out empty blocks, and puts signals off while it joins | `bridge/test_parts`, `bridge/test_formats`, `bridge/test_skips`. [SIGKILL then crashes its writer](bugs.md#seen-and-not-fixed). |
| Through the ADIOS2 plugin, samples arrive exact, and a paused or killed feeder never blocks a writer for 500 ms | `plugin/test_adios2`, `plugin/test_openpmd`. [With openPMD-api itself, only by hand](adios2-plugin.md#openpmd). |
| A Fortran array may be empty | `clients/test_programs` |

## The rounds

Each was made by somebody new, who had not read the code.

| Round | Commit | What failed | What came of it |
|---|---|---|---|
| [First](outside-checks.md#the-first-round) | Several | Two short trials of the soak; one chaos seed missed a target | The soak's rule was changed twice, and one change was [later found looser](outside-checks.md#changed-tests-read-by-somebody-else) and tightened |
| [Second](outside-checks.md#the-second-round-at-commit-f10d250) | f10d250 | [The soak](outside-checks.md#the-second-soak-failed), on three gauges; five chaos seeds missed a target | The keeper's memory and etcd's threads were mended |
| [Third](outside-checks.md#the-third-round-at-commit-5819b60) | 5819b60 | [Chaos seed 305](outside-checks.md#seed-305-failed): puts in no open range, against P1 | [Mended](open-ranges.md) |
| [Fourth](outside-checks.md#the-fourth-round-at-commit-b2463b2) | b2463b2 | A short soak, on a feeder's memory; five chaos seeds missed a target | [The gauge was wrong](outside-checks.md#why-that-soak-failed) |
| [Fifth](outside-checks.md#the-fifth-round-at-commit-daea59a) | daea59a | [Aimed kills](outside-checks.md#kills-aimed-at-a-ranks-start) broke P1 in two cases | One was mended, and one excepted |
| [Sixth](outside-checks.md#the-sixth-round-at-commit-478dde9) | 478dde9 | [Aimed kills](outside-checks.md#the-aimed-kills-again), in a third case; [soak 1001](outside-checks.md#seed-1001-failed), on the checkpoints' peak | Both mended |
| [Seventh](outside-checks.md#the-seventh-round-at-commit-5fa1fac) | 5fa1fac | [Soak 3001](outside-checks.md#seed-3001-failed), on a stager's memory; two chaos seeds missed a target | [The memory was mended](arena.md) |
| [Eighth](outside-checks.md#the-eighth-round-at-commit-aee8ad7) | aee8ad7 | [Soak 6000](outside-checks.md#seed-6000-failed), on a rank's memory | [It was the observer's own](high-water-marks.md) |
| [Ninth](outside-checks.md#the-ninth-round-at-commit-90dc661) | 90dc661 | [Soaks 8001 and 8003](outside-checks.md#seeds-8001-and-8003-failed), on etcd's memory; one chaos seed missed a target | [Mended](high-water-marks.md#the-cure) after the tenth |
| [Tenth](outside-checks.md#the-tenth-round-at-commit-3501414) | 3501414 | [Soak 9002](outside-checks.md#seed-9002-failed), on etcd's memory; [the `overload` benchmark](outside-checks.md#overload-failed) | [The memory](high-water-marks.md#the-cure) was mended, and [the first seconds](first-seconds.md) in part |
| [Eleventh](outside-checks.md#the-eleventh-round-at-commit-c02ffbe) | c02ffbe | [`overload`](outside-checks.md#overload-missed-on-bias), on the trainers' bias; [two aimed kills](outside-checks.md#sixty-more-aimed-kills), in an excepted case; one chaos seed missed a target | Left open |
| [Twelfth](outside-checks.md#the-twelfth-round-at-commit-432a5b3) | 432a5b3 | [Chaos seeds 12008 and 12009](outside-checks.md#seeds-12008-and-12009-failed), on P1's bound, as the machine was suspended | Left open |
| [Thirteenth](outside-checks.md#the-thirteenth-round-the-streamed-round-at-commit-b8ffa76) | b8ffa76 | [Lock-outs, and a run that did not drain](outside-checks.md#what-the-simulator-found); [chaos seed 14003 was stuck, and 14001 slow to recover](outside-checks.md#chaos-with-a-layered-model) | Three causes of lock-out were mended; the rest is open |
| [Fourteenth](outside-checks.md#the-fourteenth-round-at-commit-fe3d005) | fe3d005 | Nothing in three chaos runs; in the simulator, [a trainer's mix as a run starts](outside-checks.md#a-trainers-mix-is-uneven-as-a-run-starts) | Left open |
| [Fifteenth](outside-checks.md#the-fifteenth-round-the-check-as-one-command) | 2a7bfb3 | [A simulated light load dropped samples](outside-checks.md#seed-3122400-failed); two runs missed healed goodput, and one the time for recovery | Left open |

## Where the documents narrowed the goals

A promise that was narrowed is still owed. All of these are in *guarantees*, unless another file is named. Those marked † are allowed by the project's goals too.
The table is as it stood at commit ef7119d, and many of its limits have since been ended. README.md#known-issues has those that are left.

| Goal | The documents' limit | Rows |
|---|---|---|
| P1, 500 ms | Time in which the rank is frozen or waits for a core is left out †, and so is `reserve` †. The plugin's first `Open` with `reserve_mb`, and `headrace_free`, have no bound. | B1, B6 |
| P1, 500 ms | It holds for about 2,000 puts a step in Python, and not for objects that NumPy is slow to convert. Blocks of 609 ms were seen, and not explained for certain. | B1 |
| P1, 500 ms | With the bridge it starts at the bridge: a frozen one stalls the simulation, and a killed one can crash it (guides/adios2-and-openpmd.md). | A8, B1 |
| P1, every drop reported | Records that never left their node are only an open range †. Steps dropped with a full ring are only a count, and a stream's skipped steps are in no count of samples (ledger.md). | D2, A7 |
| P1, every drop reported | There is not even a range for a known rank that came and went with no live feeder, after the end or after a resume; for a second process with one rank's number; or in a copy without `logs/` (ledger.md). | D2 |
| P1, a declared policy | First steps are over-represented; bursts, slow spells and ranks that cannot keep up are under-represented. A light load has dropped samples when trainers' speeds varied. | D7, D9, Q5 |
| P2 | Live counts can be off, and a fate can change until the close. Held-out samples are neither used nor dropped, but a third end. Samples are not replicated †. | F4, F8, L3 |
| P3 | A wrong optimizer step becomes the version if its replica is alone, or the others are paused. A step hook that is not reproducible is not refused at the start. | V7, V8 |
| P3, P5 | One decided version can be undone with every trainer alive, if all stagers are lost or cut from each other, or a rack fails (protocol.md). So can all since the last commit, if the only replica is away for `lost_after_s` while a newcomer waits (reference/training.md). | V11 |
| P4 | One keeper is one copy, and is the default of `headrace run`. Under Slurm all keepers are as safe as the one file system. Some double faults with an old disk cannot be detected. | C1, C2 |
| P4 | One keeper's directory may be behind the others (ledger.md). | C7, C11 |
| P5 | A trainer gets an error, not a verdict, if the run closes while it is cut off, or 8,192 others had gradients applied meanwhile (troubleshooting.md). Trainers must be alike, and after the first has joined no other settings are taken. | G4, V14 |
| No stall at scale | It has run at 13 GB/s of the 300, on no GPU and no real interconnect (README.md). A paused keeper has cost 1.7 s, a cut among stagers 5.3 to 16 s, and one run at full size stood for 38 s. | Q11, R2, R3 |
| Bounded; closed to strangers | A stager with a CUDA trainer keeps its peak. Strangers can stall etcd and block a restart. Samples and gradients are not encrypted by default †. SST authenticates nobody (guides/adios2-and-openpmd.md). | Q10, Q12, Y3, Y4, Y5 |
| Held out; intact | A held-out step is still the target of an earlier pair, which may be trained on. A masked array loses its mask (both in reference/simulation.md). | H1, I1 |

The fixes since then have brought these, each to keep data from being lost:

| Goal | The documents' limit | Rows |
|---|---|---|
| It recovers by itself | After a reboot or a long outage, every keeper must be heard, or `headrace go-on` be run. | R1 |
| No straggler tail | A pause of most trainers stalls the rest. A silent node with the only current replica stalls them for up to `wait_for_node_s`. | R2, R3 |
| P4 | A commit may be half an interval late while one replica alone has computed it. The waits for a replica have ends, after which its training is undone. | C4, V11 |
| P4 | With no stager, or no leader for 8 s, a trainer whose version is committed leaves with only a warning. | C12 |
| P1, 500 ms | A freeze of the rank is inferred, and does not count towards `deadline_ms`. | B1 |

## Which test checks which promise

| Promise | Simulator | Judge | Tests |
|---|---|---|---|
| P1 | `p1` | `pace` | `producer/test_ring`, `test_faults`, `test_conformance`; `system/test_stream` |
| P2 | `p2` | `ledger`, `reasons`, `buffers` | `ledger/test_fates`; `stager/test_replay_buffer` |
| P3 | `p3` | `versions` | `trainer/test_replica` (refusing an optimizer); `protocol/test_vote`; `system/test_accidents` |
| P4 | `p4` | `commits` | `ledger/test_reading`; `check/test_planted` (no good copy); `etcd/`; `slurm/` (a requeue on other hosts) |
| P5 | `p5` | `gradients` | `system/test_membership` |
| Held out | `held_out` | `held_out` | `system/test_held_out`; `ledger/test_held_out`; `trainer/test_evaluation` |
| It remembers | `test_carry_over` | `remembering` | `protocol/test_remembering`; `stager/test_whole_run`; `system/test_carry_over` |
| No disk, nothing left | | `check/cluster/gauges.py` | |
| Exact bytes | | `samples` | `producer/test_conformance`; `trainer/test_batch` |
| Tiles, bunches and pairs | | `samples`, `reasons` | `meshes/`; `producer/test_declared` |
| Windows | `test_windows` | | `windows/`; `producer/test_chains` |
| The Parquet tables | | `tables` | `ledger/test_export`; `system/test_export` |
| It lasts; compaction loses nothing | `test_compaction` | | `ledger/test_archive`; `storage/test_ledger_repair`; `system/test_compaction`; `python -m benchmarks ledger` |
| Flat over time | | `python -m benchmarks soak` | |
| Few sockets, bounded | | `processes`, at up to 16 nodes | Growth with scale is only measured, by `python -m benchmarks topology` |
| The secret; no pickles | | | `hostile/`; `transport/test_hostile` |
| It recovers | Progress after healing | `check/story.py` | `simulator/test_cuts` |

`python -m benchmarks chaos` deals the check's aimed faults one by one, and times each recovery. Each is aimed at one moment drawn by chance,
so most pairs of fault and moment are left to the simulator. Neither cuts between the processes of one node, loses data on more than one keeper, or moves etcd's wall clock.
