# Bugs, and what found them

The [known issues](../README.md#known-issues) list the open bugs by number, and each bug that was fixed since that review has its own entry, `bugs/bug-NUMBER-name.md`.
In those entries, K or N and a number stands for a fault that this project's own documents had admitted, and W and a number for a check that had been weakened. This page has the earlier bugs.

[guarantees.md](../docs/reference/guarantees.md#what-is-not-promised) has the limits that are meant.

## Seen, and not fixed

The [known issues](../README.md#known-issues) are the list. These are smaller, or were seen once and never traced:

- **A salvage waits for a check that has been made** (the simulator's seed 5106, when [the leader's new order](leaders-order.md) was merged). Two nodes pause just after they compute version 4, and the only node that goes on to 7 dies.
  Neither was told the digest of 4, so both say that they have checked only 3, and `Checkers.holding_up_commit` keeps 4 from being committed. Training stood still for the 10 s that the simulator allows.
  By the code, the wait ends after `wait_for_node_s`, and nothing is lost. `status` wrongly says that a trainer is catching up. The leader could hold their `behind` digests against the record itself.
- **An overloaded run's first steps are all kept, until the trainers' pace is known.** The longest gaps fall in that flood. At [full size](full-size.md),
  ranks dropped 2 to 3% of a short run's samples at their deadline, and selection bias reached 0.13 with 10 M parameters.
- **A start that is starved of cores was biased:** on 8 cores `overload` [missed twice in three](outside-checks.md#overload-missed-on-bias), at 0.086 and 0.055. That was before [808](bugs/bug-808-first-seconds-mix.md) was worked on.
- A cut among stagers [stops training for up to 5 s](bugs/bug-813-cut-among-stagers.md) in the simulator, while its sides are found. Before that fix, one on an overloaded machine [lasted all of its 16 s](outside-checks.md#chaos-with-a-layered-model).
- Where sizes vary from step to step, a whole mesh fares worse than plain samples in a ring that is too small: 44% kept against 94%, at worst.
- A step hook that is reproducible at the first update, and not later, is outvoted, or dismisses the trainers after five or more even splits over 15 s. So does a burst of passing faults that lasts as long, though [new trainers may try at once](bugs/bug-745-passing-splits.md).
- **The ADIOS2 plugin [depends on the layout of ADIOS2 2.12's objects](adios2-plugin.md#what-adios2s-interface-for-plugins-leaves-out).**
- A bridge reads each field, and each end of a periodic halo, by a request of its own. From a writer with several blocks in one process each took
  about 25 ms, however small, on a busy machine. A stream that no bridge ever read is in no record.
- The scaling benchmark's keepers took two minutes or more to list every fate of a full-size window, through `Ledger.fates`.
- In `protocol/`, some words still have two meanings (share, state, donor, update), and some things two words (slice and piece, row and group).

## Finding a fixed one

| Found | Parts |
|---|---|
| Under faults | [the simulator](#the-simulator); [the observer, on real processes or separate machines](#the-observer-on-real-processes-or-separate-machines); [keepers, late starts and missed ends](#keepers-late-starts-and-missed-ends); [starts that left no record](#starts-that-left-no-record); [bad links](#bad-links); [hostile input](#hostile-input) |
| By soaks and benchmarks | [a fourth checkpoint file](#a-fourth-checkpoint-file); [a stager's memory stayed at its high-water mark](#a-stagers-memory-stayed-at-its-high-water-mark); [a rank's memory stayed high](#a-ranks-memory-stayed-high); [a run's first seconds](#a-runs-first-seconds) |
| By reading | [the keeper, stager and trainer](#the-keeper-stager-and-trainer); [the ways in](#the-ways-in); [slurm, moves and held-out samples](#slurm-moves-and-held-out-samples); [left over from the reviews](#left-over-from-the-reviews) |
| By using it in odd ways | [odd workloads](#odd-workloads); [odd training loops](#odd-training-loops); [odd streams, arrays and settings](#odd-streams-arrays-and-settings); [kinds that share a step](#kinds-that-share-a-step); [a run's life](#a-runs-life); [watching, and loss scaling](#watching-and-loss-scaling) |
| By running the tests | [tests that timed out on a busy machine](#tests-that-timed-out-on-a-busy-machine); [on two cores](#on-two-cores); [the examples](#the-examples); [tests that were wrong](#tests-that-were-wrong) |

## Fixed: found under faults

### The simulator

Found by `tests/simulator/`, which keeps these seeds as tests. See [simulator.md](simulator.md).

| Bug | Found by | Fix |
|---|---|---|
| **A gradient that was in a version was called missed, and its samples were trained on again.** One swap carried a version and a record of the state before it; the record's callback sent out orders before the books had the version. It needed no fault. | P5, P2 and the audit, in 11 of the first 500 seeds (17) | A version's callback runs first in its swap |
| **Samples reported as `rolled_back` were replayed into versions that survive**, by stagers that outlived a restore | P2 (12); the observer too | Every order names the latest restore; stagers forget what was first used after its checkpoint, and revoke dealt replays |
| A stager crashed when a round was planned while its whole group was quiet | An exception, in 9 of the first 40 seeds (1) | A quiet member waits for nobody |
| A joiner was sent the last *published* checkpoint labelled as the current version, and gave up, blaming the user's model | Recovery (425) | The checkpoint to load comes from the same head as the version |
| A trainer half as fast, with batches too small to shrink, never contributed: it took each late offer for a sign that it was in step | Recovery (199) | Only an offer that has been told it counts is in step |
| A round whose only bundle came from diverged weights never ended, so the run never drained | Recovery (2943) | The state goes on record, and stagers turn such bundles down at once |
| A stager with no trainer kept its samples for ever if its neighbours' batches had shrunk: their appetite looked like a full buffer's | Recovery (1878) | The keeper says who is hungry, by fill alone |
| A trainer leaving at a restored version waited 10 s for a commit that could not come | Recovery (3321) | It is let go at once |
| A healed replica could be sent a snapshot older than the version that it had held | P3 (23) | Stagers know each trainer's furthest version, and ask for that or later |
| With the ring's table too full to record a rewind, drops were counted under the old incarnation and the new one's were unaccounted for | P1 (44) | Incarnations queue for a slot, each with its own tally |
| With the table full and the run stopped, a receipt said `run_ended` and the ledger `ring_full` | P1 (113) | Both say `ring_full` |
| **Healthy stagers were all declared lost** when the beat quickened after a slow spell: their silence was counted from the last beat answered, and no other had been sent | Recovery (2407) | Silence is counted from the first beat left unanswered |
| A stager that learnt of the close by knocking exited without a word to its trainers, who waited for ever; so did one whose offer came after its stager had gone | Recovery (2407); reading | It dismisses them, with an error if a verdict is unknown; otherwise a dismissal means "missed" |
| Drops that a running rank had counted with its table full stayed open when the run closed, though its feeder was up | P1 (274) | The feeder writes that count down as it signs off |
| When rounds waited for samples, a trainer could start late in every one and never contribute: the wait that it is granted was counted from the round's opening, long past | Recovery (1899; the one failure in 20,000 seeds) | It is counted from the first offer |
| A loop that fetched ahead and had missed waited for ever in a drain, holding the last fresh samples: it was due replays at the next version, which needed its gradient | Recovery (3014622) | A miss makes it due at once: at first only in a drain, and always since [709](bugs/bug-709-sits-out-for-ever.md) |
| **A stager that slept through one restore, a commit and a second restore replayed samples that the first had rolled back.** An assignment names only the latest restore, whose checkpoint was later than those samples' versions. | Writing down why I13 holds; no seed had reached it. See [mutants.md](mutants.md#the-hole). | If that checkpoint is of a version that it never heard of, it forgets all that was used after the last commit that it knew |
| **A trainer whose stager had died was told that an applied gradient had missed,** if 8,192 other trainers had gradients applied before it asked. The log state had forgotten it, and took that for a miss. | Reading I5; `test_orphaned_gradient.py` | The trainer says which version its gradient builds on, and the log state keeps the latest version of which it has forgotten a trainer. Where it cannot know, the trainer gets an error that points to the ledger. The leader could read the answer there itself, but does not yet. |
| The monitor reported a mean with one copy where the layout had one stager. The monitor was wrong: the other had been declared dead 0.8 s before, but its link had come back, and it answered every heartbeat until the new layout ended them. For 50 ms after the next heartbeat it still counted as prompt. | I9 (2500177); `test_single_copy.py` | The monitor leaves out a stager whose death the pointer named before the plan, and no other |
| A stager whose fresh samples ran out exactly at the end of a batch gave no replays in the drain, if it had not been short for 24 versions | Reading; `test_last_samples.py` | Serving fresh samples notes the version too |
| A burst of passing faults got the refusal that is meant for a step that is not reproducible: with short rounds, five even splits came within 1.6 s | Recovery (413857, 414176, 50464); `test_burst_of_splits.py` | The splits must also have gone on for 15 s, so such a step now wastes that much training before it is refused. Waiting longer between tries was rejected unmeasured, since it delays every recovery. |
| Over slow links, a node that was paused could be in no version for 4 or 5 rounds after it caught up, or miss 3 in a row. The round under way as it woke had left it out, so it asked for that mean only after the decision, and late; a broken link could lose the request or its answer; and the next version ended the wait. | `test_lockout.py` over 16 seeds, in 8 pauses of 640; `test_returning_stager.py` | It asks at once (8 of 640 still), and again after a broken link (4 of 640). Its row's owners send it the mean as soon as it answers (0 of 640). |
| A trainer that left just after its replica went wrong waited 10 s for a commit that could not come | Recovery (20147) | It has nothing to save, and is let go at once |

### The observer, on real processes or separate machines

| Bug | Fix |
|---|---|
| A snapshot's load died with its stager's diary, while the gradients that followed it were committed | Loads also travel with the trainer's next contribution |
| An active keeper cut off from every stager, but not from its peers, never handed over: no version for 12 s | It says that it is deaf, and a standby that trainers are calling takes charge |
| A one-way cut between two halves of the stagers stopped versions for as long as it lasted. Stagers were shunned one at a time, and each came back before the next was found. | `protocol/run/membership.py`: one end of every gap, kept together |
| In that cut, slices resent over a half-open link counted as progress, so the attempt was never given up (found by `tests/simulator/test_cuts.py`, written for the last two) | Only new slices count |
| A shunned stager was named no donor, so its trainer recomputed on an old version 341 times | Donors go by who answers; no batch is dealt to a trainer that is behind |
| A stager cut off from both of its heads, but not from the keeper, was declared lost | It is made a head |
| After a stager's restart, batches with nothing to replay were filled with fresh samples, beyond the declared share (found by the goodput benchmark's checks) | Such batches are short |
| With fewer links than stagers, a direct step left one stager in eight out (found by a test that failed now and then) | Turns of half a share; none left out in 80 steps |
| The active keeper kept each checkpoint's bytes in a reference cycle, some 28 of them between collections: 511 MB with a 4 MB model | No closures on that path |
| Every keeper listed every segment in memory, for 7 MB an hour (suspected in the soak, and found with `tracemalloc`) | Only checkpoints are listed |
| A keeper grew by 7 to 9 MiB on taking charge, and kept that (the second soak). Every swap left two reference cycles, which waited for a collection that comes only every 50,000 objects. Trimming the heap alone saved 1 MiB, and collecting young objects often made it 17. | The cycles are gone, and the step is 1.5 to 2.3 MiB. Ended terms are collected within 30 s. |
| That collection stopped the keeper in charge every 30 s: for 4.3 ms (8.3 at most, and 0.3 more to trim the heap) with the state of 512 stagers and 4,096 feeders alone in a process, and for 7 to 23 ms in a small run on a full machine. Each found 3,100 objects, nearly all in cycles left by storing and reading segments. | Those cycles are gone. A keeper that stays in charge collects only after 5,000 new objects. Through four minutes of kills, two keepers in charge each collected once, and neither grew by more than 0.4 MiB while in charge. |
| After power loss everywhere, the restore waited 3 s instead of 1 (14 machines). A restarted stager joined in a term's first 80 ms, before its dead namesake could be found silent, so that one stayed a member and might have had a replica. | A stager that was never heard, and whose namesake has joined, is lost as soon as it is silent. In the simulator, with `lost_after_s = 20`, the next version came after 1.6 to 1.8 s, not 12.5 to 12.8. |
| etcd went from 18 threads to 28, and from 73 MiB to 82, in the same soak | `GOMAXPROCS=4` and `GOGC=50`: after three minutes, 10 or 11 threads and 50 MiB, against 26 to 29 and 63 to 70 |
| A trainer that was only jittery had its batches shrunk to a third | It takes two misses in a row |

The simulator had missed the cuts because it asked for progress only after healing.

### Updates that were interrupted

Once replays kept rounds going without a gap, the test of a trainer that is interrupted every 37 ms failed in 2 of 5 runs on a busy machine.
An update that Ctrl-C had cut short counted as a change made by the training loop, and a few in a row turned the trainer away.
The replica is still reloaded, but that is no longer counted. The test is unchanged.

### Keepers, late starts and missed ends

| Bug | Found by | Fix |
|---|---|---|
| No version for 7.3 s when a keeper was killed while another rejoined from an empty disk. The roll call counted the running learner towards its bare majority, so the voter that was needed waited 6 s. | The observer (chaos seed 7) | Learners rank last in the roll call; see [etcd.md](etcd.md) |
| etcd's client port kept silent connections for ever, unlogged. Either port kept one that trickled bytes. | Attacking every port; reading | The keeper hung up on them, and now only reports them; see [hostile-input.md](hostile-input.md) |
| One stranger in 200 was never hung up on. The kernel gives one source port to calls to different places, so it passed for etcd's own gateway. | That test, failing once in many runs | Both ends of the connection had to match. That code is gone. |
| A feeder that started late got a ring only at the rank's next call, up to a whole step later | Reading | The rank also listens, and the feeder takes the ring through `/proc` |
| Such a feeder then kept two sockets for each rank: the one by which it found the ring, and the rank's own | Counting a restarted feeder's sockets: 46 for 20 ranks, against 26 | It closes the first when the second comes |
| With a slow disk, a keeper logged "No keeper has a good copy" of a checkpoint that the others had deleted because a later one was committed | A run with a slow disk | It is an error only if that checkpoint is still the latest when the answers are in |
| A feeder, stager or trainer that was frozen or cut off while the run closed waited for ever, without a word | Reading | It ends if a keeper's directory shows the close, and else logs what it waits for |
| A keeper killed before it had reopened a closed run was restarted without `--resume` | Reading | The launcher passes it until the disk shows that close undone |
| With most keepers' disks lost, only their logs said so, and `headrace run` waited for ever | Reading | It is `error` in `status`; `run` and `stop` fail with it. The keepers stay up, or two empty ones would found a new cluster. |

### Starts that left no record

| Bug | Found by | Fix |
|---|---|---|
| **P1: a restarted rank's puts were in no open range,** if it died with its feeder before their first page was filed | Chaos seed 305 | [open-ranges.md](open-ranges.md) |
| P1: the same, for a rank that had finished and then started on another rank's node | Kills aimed at the first fix | A finished rank is in doubt like any other |
| P1: the same, if the rank's first feeder reported its end late | Kills aimed at the second fix | Feeders say which segment a rank outlived |
| P1: with `simulation.ranks` left at 0, a rank whose feeder never reached a keeper was in no open range | The simulator (201664) | [One range for every rank never heard of](open-ranges.md#ranks-that-nobody-declared) |
| After the close, the launcher ended a rank that had finished and was writing its own output, if an earlier incarnation of it had an open range | Reading | It goes by the latest incarnation |

### Bad links

The numbers are in [bad-links.md](bad-links.md).

| What went wrong | The fix |
|---|---|
| A cut left a decided version in pieces, and everything since the last commit was undone with every trainer alive | What they hold is committed first, so one version is undone |
| Shunned stagers came back every 4 s and stalled the rest, whether or not they could reach them | They stay out while they cannot fetch what they missed |
| When round trips jumped to 200 ms, each group head was replaced before it could answer. Training stopped for good, or every stager was lost. | While a whole row is silent, each head has longer than the last |
| Checkpoints and snapshots were given up at a fixed time, so below about 10 MB/s a large one never arrived | Only a transfer that stands still is given up |

### Hostile input

Found by `tests/hostile/`, or by reading the code in order to write it. See [hostile-input.md](hostile-input.md).

| Bug | Found by | Fix |
|---|---|---|
| A `Stop` with a NaN or negative patience closed the run | Random messages | Ranges on fields, checked in decoding |
| An order whose layout lacked the stager crashed it | Random messages | Such an order is ignored |
| A `Dismiss` on any link from a head ended the stager | Reading; random messages catch it | Only in answer to a `Knock` |
| Promises of payloads used up a stager's shared memory, and crashed it | An aimed attack | Large or unfit payloads arrive in private memory |
| A block of 2<sup>64</sup> - 1 empty samples crashed a stager | An aimed attack | A lot's count is checked |
| Slices from the far future displaced the real ones, and versions stopped | An aimed attack | They are ignored, and the planned attempt is never evicted |
| Questions whose answers were never read grew a keeper by 320 MB and a stager by 778 MB | An aimed attack | One question at a time; two batches a trainer |
| A page with a negative rank would crash the keeper | Reading; an aimed attack catches it | Ranges on fields |
| A stager took a snapshot from a trainer that it had not asked | Reading | It is ignored |
| One senseless page made the whole ledger unreadable, and could unpack without bound | A hostile file | It is a violation in the audit; unpacking is capped |
| Unsigned roll calls were dropped without a word | Attacking every port | They are logged |

## Fixed: found by soaks and benchmarks

### A forked reader hung

A child that was forked after its parent had read the ledger's archive waited for ever on DuckDB's threads, which it did not have. `topology` found it. Each process now has a database of its own.

### A fourth checkpoint file

Soak 1001 saw four files in two keepers' checkpoint directories, for one reading, where it allows three. After a cut, one checkpoint took
seconds to reach a second keeper. The interval counts from the asking, so the next was due at once and followed in 0.14 s, before
the old files were removed. Now a timed checkpoint comes no sooner than 1 s after the last, or half an interval if that is less. One for a
trainer that leaves, or for the run's end, still does not wait. The soak's rule is unchanged.

### A stager's memory stayed at its high-water mark

This failed soak 3001, at 5fa1fac. While its trainer was paused for 9 s, a stager went from 93.6 to 115.4 MiB, against a limit of 102.3,
and stayed there. It had kept a second log's worth of updates for that trainer, in shared memory that never returned a page.
Now it does, except under a CUDA trainer: see [arena.md](arena.md).

### A rank's memory stayed high

This failed soak 6000, at aee8ad7: from 45.7 to 68.7 MiB, against a limit of 52.0. malloc had kept the room of one of the observer's own arrays,
as it does with no producer at all. The observer now maps those, and its rule is the same. The Python producer made malloc keep 3 MiB more, and now
copies through a smaller temporary. See [high-water-marks.md](high-water-marks.md).

### A run's first seconds

Found by the `overload` benchmark on 8 cores, and the last by odd workloads. [first-seconds.md](first-seconds.md) has the numbers.

| Bug | Fix |
|---|---|
| The audit called P1 broken when a rank had only waited for a core | Ranks record those waits; it prints both figures and judges as the promise does |
| The keep rate stayed at 1 while the rings overflowed, if the stagers read too slowly to fill their buffers | What is overdue in the rings counts as fill |
| A trainer's mix over a slow window was rougher than a shuffle's | Blocks are picked evenly by kind, rank and age |
| The keep rate wandered if a few huge samples filled the buffers | Such buffers are followed more slowly |

## Fixed: found by reading

### The keeper, stager and trainer

Found by reading the keeper, stager and trainer with users' loops in mind. Each was first shown on the code as it stood,
the first four by `tests/system/test_accidents.py`.

| Bug | Shown by | Fix |
|---|---|---|
| **A changed replica was committed under its version's digest, and no trainer could ever join again.** `on_version` changed a weight and raised; the way out saved it unchecked | The next trainer: "A snapshot changed on being loaded" | The replica is checked after `on_version`, and after any exception |
| **Samples were corrupted** after a stager hung up on a live trainer's bad frame, and reused the memory that it had lent | Wrong bytes in 5 steps | The link is down only once the trainer has hung up, and the trainer forgets its batches first. An offer that is still there follows it to its new link |
| **All training since the last commit was undone** if the stream ended while the only replica was evaluating for more than 8 s | 320 of 320 samples `rolled_back`, with no fault | The last commit waits for an attached trainer, until a stop's patience ends |
| Ctrl-C in `step` or `batches`, if caught, could leave training stuck for ever | A trainer interrupted every 37 ms | Any exception drops the link, and the next call attaches afresh |
| A tied vote on a version's state gave up on the other replicas after 80 ms, so a wrong step beat five right ones | Seed 190; `tests/keeper/test_vote.py` | A split vote waits for `lost_after_s` more |
| **With two replicas, a wrong optimizer step could become the version:** a tie went to whoever had voted first | `test_a_wrong_step_in_one_of_two_replicas_is_undone` | A tie trusts nobody, and the next version restores the last commit. A replica that goes wrong more often than commits come then stops progress, loudly, until it is removed or a third joins. |
| Accumulating gradients over several batches silently trained on the last alone | 240 of 320 samples `skipped` | The ledger was right, so: a warning, and the way to do it in `docs/api.md` |

Tried, and found sound: two trainers of 400 MB with steps of 30 s; both evaluating for a minute in mid-run; four on two
stagers with bfloat16, breaking out and asking for other sizes, with 86 views of old batches kept and none changed.

### The ways in

Found by reading the cutting, the compiled clients and the bridge, and by following their guides.

| Bug | Shown by | Fix |
|---|---|---|
| **Paired particles silently got other particles' targets** when rows changed and their number did not | 19 of 399 steps in the fbpic example; `tests/meshes/test_matching.py` | A pair without tiles must declare `match`, and the feeder finds rows by id; see [cutting.md](cutting.md) |
| **A vast halo round cells of no bytes crashed the feeder**, and would have crashed each heir of the ring | It asked for 16 PiB | A cell counts as at least a byte towards a sample's limit, in both producers |
| One large sample held the feeder's event loop: 256 MB for 0.2 to 3.3 s, with up to 1.6 GB of indices. Four times that is allowed, and 5 s of silence loses a feeder. | `test_a_large_sample_is_cut_in_many_turns...` | Slabs of 2 MB; see [cutting.md](cutting.md) |
| A hostile ring that understated its bunches' size had any amount cut as one block; and lots that were vast once cut overflowed the feeder's counts | `test_a_lot_that_understates...`, `test_lots_that_would_be_vast...` | The size comes from the recipe, and has a cap |
| Feeders that reported vast bursts added up to an order that no stager could decode, and all were lost | `test_vast_bursts_do_not_add_up...` | The sum has a cap |
| Attributes that C accepted could outgrow their limit as the feeder rewrote them (`1e15`), and the whole kind was then `corrupt` | `test_attributes_that_grow...` | Only the rank applies the limit |
| A bridge reserved for its first step alone, so waiting pairs, late kinds and more particles met fresh memory | Reading | It reserves again as the need grows |
| The guide's program for "C and C++" did not compile as C++ | Following it | A test builds and runs it as both, with pkg-config and with CMake |

### Slurm, moves and held-out samples

Found by reading. The tests are in `tests/slurm/`, `tests/etcd/test_move.py`, `tests/system/test_held_out.py` and
`tests/trainer/test_evaluation.py`.

| Bug | Fix |
|---|---|
| **A time limit undid all since the last periodic commit if the trainer was busy validating,** with minutes to spare. A patience of 0 was the only way to end draining, and also ended the wait for that trainer | `Stop` says the two apart. The wait lasts for 80% of the time left. |
| **A job killed while draining for its time limit made the next one a success that simulated nothing:** it finished that closing, and exited | A pause leaves a mark, and the next job begins again after the closing |
| A run that was draining after `headrace stop` was requeued at the time limit, and resumed | Only a pause is requeued |
| With `squeue` silent, the job waited two minutes for it, and then took itself to have ten left | It waits 10 s, and takes itself to have two minutes |
| **A node that Slurm had given up on, but that still ran, took the requeued job for its own and requeued it,** while its keeper held the lock | It finds itself outside the job, and ends |
| Locks that hold only on one node went unnoticed, so a surviving keeper could have shared its directory with a new one | Each job of several nodes tries the lock from all of them |
| Keepers' directories that had been emptied but not removed, as by a purge of scratch space, **began the run again from fresh weights** | A mark outside them says that it had begun |
| Keepers started at their old addresses after a move that was cut short | They refuse, until it is made again |
| **Another `held_out_share` or `seed` was accepted on resuming,** so a held-out step that was put again could be trained on, and an export named the wrong samples | Keepers note both. Keepers, stagers, launchers and readers refuse a change, where a keeper's directory is in sight. |
| An `evaluate` that drew random numbers shifted those of training | The global states are put back |

Found when the tests ran in pytest's default directory, whose longer path made Slurm fail. See [slurm.md](slurm.md#when-has-the-simulation-finished).

| Bug | Fix |
|---|---|
| **A simulation that was never launched had "finished":** `srun` exited with 0, and the job closed the run for good and ended as `COMPLETED` | Every task must also have been seen to exit. Otherwise the start has failed, and counts against `--restarts`. |
| The checks of the shared file system and its locks trusted the same exit code. Found by reading. | Each node must print that it passed |

`.ci/run` was run on a minimal Debian 12 from `debootstrap`, up to `make`: it installed 352 packages in about a minute,
asked nothing, and left no process.

### Left over from the reviews

| What went wrong | The fix |
|---|---|
| A rank that started after `seed` was edited, under a living feeder, would have had its samples given the wrong indices | The ring's key includes the seed |
| Seeds 200832 and 201713 said that no feeder was lost, where the keeper had rightly given up two that later heard of the close and exited | The check was wrong, and now counts those as lost if the run ended amid faults |
| A paused feeder woke to the close, and signed off before it took a waiting ring, whose samples were then in no open range (simulator seed 17063) | It first takes all that wait. The first fix was a wait of 50 ms, which a second pause could have defeated. |
| A put of 3,000 fields of no bytes took 1.5 s or more, in one chunk | A chunk has at most as many values as it may have bytes |

## Fixed: found by using it in odd ways

### Odd workloads

Found by about 60 small runs of unusual models, arrays and settings, most written from the documents alone, and each judged against
its own record of puts and batches.

| Bug | Found by | Fix |
|---|---|---|
| If the latest version's loss was NaN or infinite, with finite gradients, `head.json` held a null and could not be read. A run that closed so had no audit and no export, and a restarted keeper took it for no note. | A loop that reports such a loss | The file spells those numbers out |
| A buffer in SI units, such as a running mean density of 10<sup>19</sup>, had 2,200 of 2,208 samples dropped as `non_finite`: its square overflowed | A model that normalises its input | Only a buffer's size is checked; none were dropped |
| Two trainers that changed different huge or infinite elements of one buffer each got a part of their value | Reading, for that fix | Each element has its own weight, which doubles a floating buffer's part of the vector |
| A rank that outran its ring's table lost 5% of a run's samples, yet the audit showed every rank 100% used, and `--sample` said that there was no such sample | 20,000 tiny steps in a tight loop | The audit names such ranks, and gives those samples' fate |
| Under overload, ranks that put one sample a step had 6% used, and those that put 600 had 13%. A stager took a lone sample's ticket to be uniform up to 1, though it had won below the keep rate, and evicted it first. | Very uneven ranks, and `Ledger.bias()` | A ticket counts as the least share at which it wins: 14.0% and 13.3%, in one run |
| A 15 s stream had not drained after 70 s: two trainers sat idle while one that was 20 times slower worked through its stager's stock | Trainers of three speeds | Once no more samples are coming, its stager hands them on: 37 s. |
| That worked only within a group, missed a slow trainer whose batches had not shrunk yet, and let two slow ones pass blocks to and fro | Review; five trainers in groups of two had not drained an 8 s stream after 33 s | The keeper names those that need four times the median for a batch, and a taker in another group if need be: 18 s |
| **Replay was uniform over blocks, not samples.** A rank that offered 92% of all samples had 49% of the replays; huge samples that were 2% had 15%. | One heavy rank among five of one sample a step; mixed sizes | Equal arcs of all seen samples: 92.1% |
| Under a greatest age, ranks with small lots had 64% used and a heavy one 29%: each open block gave as many samples, so large ones expired half used | Uneven ranks and `max_age_s` | Blocks give in proportion to their sizes: 28% and 29% |
| With samples of 8 bytes the keep rate swung between 0.21 and 1, and tenths of the run had 21% to 51% used. The controller took the blocks' overhead for room. | Tiny samples, small buffers | Stagers report the payload's share: it settles at 0.30 |
| A heavy rank with a long step, or a dump at every thirtieth step, always met the keep rate at its highest: 61% used, against 51% and 55% for the rest | Different periods | A rare kind's demand is measured by its own period, and the controller looks back over the longest period that matters: 53% against 50%, and 56% against 54% |
| A TorchScript model with a buffer crashed the constructor | `torch.jit.script` | Its table of buffers is only indexed |
| Each version's gradients overwrote the last, so an optimizer that kept `p.grad` was refused as not reproducible | An optimistic SGD | The memory is used again only if nothing refers to it; a GPU hands out a copy (run on a CPU only) |
| An optimizer that kept a basis from `eigh` was refused too: a load made it row-major, and products rounded differently | One like SOAP | A snapshot keeps a matrix transposed |
| Adafactor gave other bits on a trainer whose `step` was inside `autocast` than on one that was catching up | Reading | The optimizer steps outside autocast |
| Buffers loaded between `Trainer()` and the loop were left out of version 0, and a warm-up's gradient was added to the first | Reading | The loop starts from the model as it is then, with no gradient |
| A scale that went from 1 to 10<sup>-9</sup>, or a minimum from 10<sup>10</sup> to 0.003, became 0: the change was rounded to float32 | Comparing with one process | An element that shrinks 16-fold travels as its value |
| A buffer first made in a forward pass was not shared, and no new trainer could load the checkpoint. An integer one that became floating was rounded. | The same | Both raise at the first step |
| A step hook that added noise to the gradient split two replicas at every version: 3,128 of 3,136 samples were rolled back | Such a hook | PyTorch's CPU generator is seeded from the update |
| Reading `optimizer.state[p]` for a weight with no state yet counted as corruption | Reading | Empty entries are left out |
| A thread that fetched batches ahead, or closed the trainer, crashed in `poll` | Such threads | The first is refused in plain words, and `close` waits for the other thread's call |
| With master weights or Lookahead, a trainer with other initial weights counted as another model. A wrapper of two optimizers with no `state` crashed the constructor. | Such optimizers | The trial overwrites all state that has a weight's shape |
| A learning rate set by hand was undone without a word | Reading | The trainer warns |
| `batches`, `LocalRun` and fields' names refused NumPy's scalars, and a number in `env` killed the supervisor's thread | Passing them to every call | They are converted |

### Odd training loops

| What was wrong | Found by | Now |
|---|---|---|
| A step hook that took a large tensor's mean, on two trainers with different numbers of threads, had 3,096 of 3,136 samples rolled back, and the run never stopped | Such a hook | The fifth even split with no commit between stops the run, and an outvoted replica says so. Hooks stay out of the trial: one that logs, or counts steps, would see steps that never were. |
| A compiled `optimizer.step` diverged after the compiler's limit on recompiling, which each trainer reaches at another time | Such a step | It is run uncompiled |
| A `uint16`, `uint32` or `uint64` buffer that changed raised. A `float64` one beside `float32` weights was refused near 1e38, and lost changes under 1e-45. | Such buffers | Unsigned ones are written as bits. Small `float64` ones travel in 13 lanes; a `float64` vector would have doubled the whole model's traffic. |
| A loop that changed its weights or scheduler *after* `step` was never stopped, as each offer reset the count. Alone for 25 s, it kept no sample. | Shrinking weights after each step; `scheduler.step` after every tenth | The count also runs on if every step is followed by a change, or the same checkpoint is loaded again |
| After `load_state_dict(assign=True)` nothing was trained, and the checkpoint that was committed could not be loaded | That call, after making the `Trainer` | Parameters that were replaced, moved or converted raise at the loop's start, the first step and every save |
| After `close`, a new `Trainer` on the same optimizer was refused as another model, since its trial began from trained state | Leaving and joining in one process | It takes the first one's result |
| `trainer.step` inside a compiled function crashed in the compiler. In inference mode it left a batch that could not be trained on. | Such loops | Headrace's calls run outside both |
| `SparseAdam` and `Adam` wrapped as one were refused, and the hooks of wrapped optimizers saw the trial's steps | Such a wrapper | Optimizers are looked for inside it |
| A last trainer that `multiprocessing` had forked ended without committing, since such a process skips `atexit` | Returning from its function | It is closed by `multiprocessing`'s own finalizers too |
| `add_param_group` in mid-run ended in PyTorch's `ValueError` from the reload, and `close` hid why it could not commit | Those calls | Both say why |

### Odd streams, arrays and settings

Found with small writers in Python, C++ and Fortran, each compared byte for byte with what arrived.

| Bug | Found by | Fix |
|---|---|---|
| Uninitialised memory went in as samples, if a global array's blocks overlapped by as much as they left out | Two such blocks | The bridge checks where they lie, not only their sizes |
| Any `uint8` or `int8_t` array ended the bridge with a traceback: ADIOS2's bindings take its greatest value for text | One array of each dtype | It then asks for the blocks one by one |
| An openPMD species with an 8-bit record ended the bridge in a step with no particles | The same | `char` attributes are read |
| A mesh with no `tile` that grew was cut into overlapping tiles of its first size | A growing mesh | It is refused |
| An empty block or mesh with a `tile`, a variable with 64 KB of attributes, or a `step` kept in an array of one, ended the bridge | Each of them | They are left out |
| Ctrl-C or SIGTERM to a bridge that was joining crashed the simulation, inside ADIOS2, 3 times of 3 | Killing bridges at random | Those signals wait until the writer has answered |
| Steps discarded just where a stream went back to an earlier step had the reason `restart` | Reading | A rewind is not a restart |
| A complex component such as `cells%psi` arrived with other cells' bytes, or crashed the rank, if the type's size was no multiple of the component's. gfortran 12 rebuilds a descriptor wrongly on entering a procedure. | Random derived types, under ASan | The constructors are in C, and read the caller's descriptor |
| Fortran's `xv(6, 0:n - 1)` was refused for `n = 0`, since gfortran gives it the size -1 | 360 random arrays and sections | Sizes are at least 0 |
| With `ranks = 2147483647`, reading the ledger took 17 GB before it was stopped; `LocalRun` could not write `inf` | Each setting at its limits | At most 2<sup>22</sup> ranks; TOML's own word |

### Kinds that share a step

See [sharing-the-ring.md](sharing-the-ring.md).

| Bug | Found by | Fix |
|---|---|---|
| **A ring too small for a step starved the later kind:** 100% against 20%. In Python and C. | Two kinds of 2.5 MB in 3 MB | The step's room is planned (`producer/test_room.py`) |
| **P1: a Python step with 4,000 kinds took 0.9 s,** and one in C 0.3 s | Many kinds | A put's work has a bound, and time is kept back for the puts to come. A stated limit remains. |
| Room was held for kinds that came at random, so an empty ring dropped samples as `ring_full`. Python also kept a kind due at a time that it had since given up; C did not. | Reading the plan | No more is held than would make the step the largest yet |
| Reading the kernel's count of waits let go of Python's interpreter lock three times. Beside a busy thread a small put took 11 to 16 ms at the median, and up to 53. | A second thread | The lock is kept: 6 ms, and up to 16, on a busy machine |
| A feeder's heir counted the header's tally again in the status: 850 offered for 500. The ledger was right. | Reading the feeder | The ring says how much of it is recorded |
| A part that was scaled up to the room left, and rounded by chance, took what a whole kind had been granted, so that neither was kept | `test_room.py` failed once | A part is only scaled down |
| Kinds that came in alternate steps, each needing over half the deadline, lost samples as `deadline` for good: each step kept time for the other. So did the step after a large dump. **And of two large kinds that came together at every third step, the second never got any time.** In Python and C. | A new kind in every step; then reading | Each kind is expected by its own period |
| **P1:** the clock was read only after 256 samples that had to be converted, however long each took | Lists of long plain lists | After 8 |
| A view such as `x[["b", "a"]]` was refused with NumPy's words, which named neither the field nor the fix | Odd dtypes | Both are named |
| Likewise time: kinds that came at random were often due together, and cut the one that came as `deadline` | Reading the budget | No more is owed than the longest step has needed. That cures puts of under half the deadline; longer ones are still cut in 5 steps of 80. |
| A cut array with over 31 axes was dropped as `corrupt` | Odd arguments | It is refused at the call |
| Puts that a full ring could only count read as `open`, and were in no total, until the rank put again or ended | An idle rank | The feeder writes the count down as it grows |

### A run's life

Found by starting, stopping, copying and damaging small runs from the command line.

| Bug | Found by | Fix |
|---|---|---|
| A launch that ended while draining left the run to close under the next launch's simulation, which was killed at step 130 of 200. 83% was dropped as `run_ended`, and `headrace run` exited with 0. | A training script with a typo, then put right | `LocalRun` sees that close through first, and opens the run again |
| A copy of a run directory, launched beside the original, had its ranks' 349 samples trained into the original's model | `cp -a` | The launcher claims the secret on its machine |
| With etcd's data gone, `headrace run` waited for ever and printed nothing | Deleting it; listing three keepers for a run of one | It ends with the keepers' error |
| Just after a closed run was launched again, `status` said `closed`, and `stop` returned at once and stopped nothing | A script that stops what it has resumed | `LocalRun` starts the ranks, and returns, once the run is open |
| With `checkpoint/` deleted under two running keepers, nothing was ever committed again. With `logs/` deleted, the next restart ended the whole run. | `rm -r` | They are made again |
| Under `ulimit -f` or `-v` a stager ended in a traceback. With a full disk, `status` advised restarting keepers that were all up. | Low limits; a small tmpfs | Each names its cause |
| Keepers on consecutive ports of one host were accepted, though each needs three | `init --keepers` | Refused |
| `export -o .` ended in a traceback, and so did four verbs in a directory whose path is not UTF-8 | Odd paths | One sentence |
| **A trainer restarted after `seed` was edited gave its samples the wrong indices.** Only keepers and stagers checked it, and only where a keeper's directory was in sight. | Editing `run.toml` under a live run | Trainers and feeders check too, and the links' key depends on the seed and the held-out share |
| With the checkpoint spoilt on all keepers, the error went when the dismissed trainers did, and `status` said to start some. `wait` could miss it, and waited for ever. | Flipping a bit in each copy | It stays until there is a good copy or a replica |
| With one segment spoilt on all keepers, nothing was logged, and `export` refused a good checkpoint | The same | Keepers log it, and `export` reads only the head and the checkpoint |
| With a wrong secret, `status` and `stop` said to start the keepers. A feeder with no free descriptor said that its ranks had the wrong secret. | Those slips | Each names its cause, and roles lift their soft limit on descriptors |
| With `run.keepers` edited by hand, a run waited for ever, and `status` blamed the disk. With one address changed it ran, on an etcd of four seats and three members. | Shortening, reordering and renaming the list | Each keeper notes the list, and refuses another |
| With all of etcd's directories put back from old copies, only a log said why nothing happened | Doing so | It is the run's `error` |
| A keeper whose directory was deleted ran on and stored nothing, while the run was called healthy | `rm -r` | It exits, and is refilled when it starts again. It leaves its head there, so that keepers who all lose theirs stop with an error. |
| **A plain AdamW was refused as not reproducible, in 4 starts of 870 on two threads.** When threads share a process's first call of MKL's vector math, one of them can get square roots that are off by 0.03%: in 6 of 2,741 processes on two threads, and 37 of 1,514 on six. | A trainer that was restarted in a test of something else | One root is taken on one thread first: 0 of 3,153 |
| With `--resume` on one keeper of three, another could take charge and dismiss everybody, and the first waited alone | Doing so | Pulses carry the wish. It counts only with keepers that have not seen the run open, so a late one cannot undo the next close. |
| While etcd could not run, `headrace run` printed nothing. On a disk with no room for `run.toml` it ended in a traceback, and left an empty secret that every later try refused. | A small tmpfs | It says how long no keeper has been in charge, and what room is left. A secret that cannot be written is removed. |

Then the simulation's side, with 40 random declarations checked against a plain reference, and the Parquet export
against the ledger. Those held. These did not (`tests/producer/test_unruly.py`):

| Bug | Found by | Fix |
|---|---|---|
| **P1: the ledger counted 70 of 100 offered samples.** When a full ring twice counted equally large kinds of one step, the second row was taken for a repeat. | Reading `Ledger.unrecorded` | The row has the ring's serial |
| **P1: with 2,000 kinds, a step blocked for 0.67 s, and with 4,000 for 3.5 s.** Each put looped over all the step's kinds, and all unsettled puts. | A kind for each patch of a mesh | Running sums, and fewer looks: 0.2 to 0.5 s with 2,000, on a busy machine. With 4,000 the calls alone still take up to 0.9 s in Python, and 0.4 s in C. |
| **P1: after one slow step, a rank with many whole kinds dropped most of them as `deadline` for many light steps.** Each that had got no time claimed all of it, and only a few were corrected a step. In Python and C. | The same probe | Guesses are forgotten if a kind got no time in a step that left half of it unused |
| `audit --sample` hid a step's `ring_full` fate if another incarnation or kind had that step on record | Reading | It tells both |
| An empty mesh was refused if it had `ghosts`, or another axis shorter than the tile | A rank with no cells | It has no samples |
| **P1: a list of 20,000 plain lists blocked for 0.8 s** | Odd arguments | The clock is read every 256 samples, not every 16,384 |
| A put that Ctrl-C interrupted left the ring's slots and room half booked, for a simulation that went on | An exception at each call within a put | The next put works both out again from what was published |
| Threads that shared a Python `Producer` lost puts, with no error. So did a put during which a signal's handler closed it. | Four threads, a kind each | A lock; and that put raises |

### Long lists

NumPy reads a Python list in one call, so a sample of 10 million numbers blocked for 1.5 s or more. Refusing long lists would have been simplest, but a list
that grows would then end a simulation at some late step. So it is read 4,096 values at a time, with a look at the clock between, and the same put
returns in 0.41 s, dropped as `deadline`. Its dtype is then unknown, so it settles no schema.

The first version looked at the clock only within lists of over 4,096 values. A reviewer blocked it for 2.7 s with 300 lists of just that size, and showed that
bad offsets and misspelt fields now passed as drops. Both are mended (`tests/producer/test_lists.py`). What is left: the unread part of a list is not checked, a lot
that is wholly unread is recorded with 0 bytes, and a list that mixes unlike types, such as numbers and strings, can be promoted otherwise than by NumPy in one call.
Two puts that used to pass now raise: an empty list under field names that are not its kind's, and a `range` for a kind that is cut or paired.

### Watching, and loss scaling

| Bug | Found by | Fix |
|---|---|---|
| `status` folded a ledger of any size whenever no keeper answered | Reading | Only the end of a large one is read; see [watching.md](watching.md) |
| A finished run's worst block was 173 ms where the live run had shown 269 ms, and the audit passed a `close` of over a second | Using it | The ledger gets the ring's own maximum; see [watching.md](watching.md#figures-of-a-finished-run) |
| After a long drain, a finished run's average rates were seven times too high | Using it | They go by the versions' own times |
| With the keepers paused, `status` said that nothing was used and 69% rolled back | Pausing them | Silence is not taken for a crash |
| A change of keeper was a red alarm, with the advice to start the keepers | A live run of 256 trainers | `handover`, for 15 s |
| Just after it, the worst block was 0 ms, and the advice to start the simulation | The same | The chronicle has the worst block; feeders get 5 s to be heard |
| With steps of 20 s, the verdict was first "Wasting samples" and then "no bottleneck", with half of the samples piling up | The same | It waits for two steps |
| "The last three steps" were never more than 10 minutes | Reading | Looks are kept further apart |
| On a machine with only the secret, a finished run turned into "Not started" as its keepers exited. So did a wrong secret, frozen keepers and a missing `head.json`. | Using it | The last view is kept; each of the others has its own message |
| A terminal that is not UTF-8 got a traceback, and a trainer's name could steer one that is | Using it; reading | Such characters are replaced |
| Anybody on the machine could give the dashboard threads without limit | Reading | The oldest of 64 connections makes room |
| **With a loss scaler, good batches were trained on at scales down to 2^-8,** where float16 underflows. A sample with a finite loss and a NaN gradient went back to the buffer, and halved the scale whenever it came up. | Reading; a run catches it | The same batch is tried again at once |

## Fixed: found by running the tests

### Tests that timed out on a busy machine

Three times, two or three tests of whole runs ran out of their 120 s while other work held the load at 60 to 150 on 32 cores
(3a1136e, 7f16a42, f10d250). Versions kept coming, but seconds apart, and etcd logged no slow sync. Twice we put it down to waiting
for cores, and then to the test processes' own threads. But a machine that is three times overbooked does not explain thirty times
slower, and in the same runs the ranks kept their pace.

The launcher set `MKL_NUM_THREADS` to a share of the cores even when the user had set `OMP_NUM_THREADS=1`, and PyTorch prefers the
former. So those trainers had five threads each, and every operation waited for the last of them to get a core. The other
variables now follow the user's. No test was changed.

### On two cores

`make test` was run on two cores of a busy machine, under `taskset`, at b2463b2, and chose one worker. It took 58 minutes:
990 tests passed, 44 needed a GPU and one failed. `slurm`, `stager`, `system`, `trainer`, `watch` and `wire` were also run on
two other cores, after the first fix below, and there one more failed.

**A short simulation could lose everything, with no fault.** In the test of an ensemble of bridges, one bridge put its two steps, closed
and exited before its feeder was listening. The ledger said so, with an open range from step 0, but a light load must lose nothing.
`LocalRun` started ranks and feeders together, and a closing rank offers its ring only until its deadline. With cores to spare the
feeder had won that race. The rank may not wait longer, so the launcher now starts ranks once their feeders listen, as the one
for Slurm already did. It waits 20 s at most. Whoever starts the processes by hand must still start feeders first.
`tests/system/test_late_feeder.py` delays a feeder by 3 s: 5 of 10 samples arrived before, and all do now.

**The page's test assumed more than the live figures promise.** It killed a stager and waited for `dropped: lost`, and on two cores
2 of 7 runs waited in vain. In the one that we traced, the ledger had 176 lost samples and the keeper's running totals had none.
Those count what the stager's last page said it held, and a page goes every 0.25 s, in which time these small buffers empty and fill.
The test now slows the trainers until the buffers stay full, and only then kills. It asserts what it did before, and passed 10 of 10.
The totals are as they were: such samples stay "in flight" in the live view until the run ends. The docs call that "slightly off".

Two benchmarks sized their pools by the machine's cores, and now go by those they may use.

### The examples

The Fortran example's loss reached 0.03 and then jumped to 1.7 now and then, so its test failed when a jump fell on the last
versions. Its learning rate never decayed. Now it does.

### Tests that were wrong

- The Slurm tests kept `slurmd`'s spool under pytest's directory. With the default one, the path of PMIx's socket had 108 bytes,
  one too many, and three tests failed. They had passed with a shorter `--basetemp`. The spool is now in the site's own `/run`.
- The Slurm time-limit test asserts that the buffers were too full to drain, but its overload depended on the machine being
  slow: on a quiet one everything drained, and it failed. Its trainers are now slower, and it waits for more samples than they can
  take in the time allowed.
- A bridge's test sent `SIGSTOP` and went on at once. On a busy machine the writer ran long enough to hand over the step that was
  meant to be cut off: the ledger has it a second before the kill. The test now waits for both processes to have stopped.
- The test that kills everything listed a trainer that had left and was still exiting, and failed if it was gone a moment later.
  It now waits for that exit.
- The observer's short fault run asserted one restore, which version 0 always is. It now asks for two.
- The FNO test waits for ten versions that both trainers are in, and on a fast machine got nine of 1,851. The simulation made 29 samples a second, and
  versions came no faster with two trainers than with one: they were starved, and took turns. No round waits for a trainer that has no batch.
  The test now holds them until both have a backlog, with the same count, limit and seed. A second reader planted a wrong mean, and one bundle a round: the old
  test and the new caught both. It is looser in one way: at some speeds the old one might have caught rounds that never wait. Neither does so reliably; the simulator does.
  That reader also noticed that this test seldom sees batches of unequal size.
- The test of a commit that the disk forgot failed once, and then in 8 of 72 trials. The test was right, and the observer's P4 check was blind: it knew a commit by its
  number alone, and the run that had forgotten three commits reached the same three numbers again. P2, P3 and P5 did fail those runs. P4 now also fails if a commit's number has two
  states, and catches all eight from their kept records. The test is unchanged. No earlier verdict changes, since P3 already failed any such run.
- A step of tiny blocks that found every buffer empty overflowed the only trainer's stager, though others had room. With nothing in stock the keeper took
  blocks to have no overhead, and so took the step to fit. It now remembers the last share that it saw. The simulator had hidden this: scaling down `dealer.MB` also shrank
  the window for handovers a thousandfold, so its buffers never ran empty. Once the window came from the buffer's own capacity, the test of a step
  that is too large failed on 8 seeds of 8. With the fix it passes on all 8, and it is unchanged.

## A restarted feeder's demand counted twice

A dead feeder's last report stayed in the keeper's sum until it was declared lost, beside its successor's report of the same ranks. For five seconds the
demand was too high, three times so after two restarts, and the keep rate too low. Full buffers hid it. Once the stock was limited in time, it
made a light load in `tests/meshes` look like an overload. A report now counts only until another feeder of its name is first heard.

## Two files of the launcher could be read by other users

The hostile test found `simulating` readable by anybody, since both launchers made it with the default mode. One function now makes it, with mode 0600.
The test looked only at a live run. Once it looked again after the close, it found `exits.json` too. The ledger's archive was never exposed: it is inside a keeper's private directory.

## The Slurm test of a drain that is cut short lost its premise

It waited for 25,000 staged samples, but under overload stagers now hold only a second or two of training. Trainers that are slow from the start do not help, since the stock
shrinks to suit them, and trainers that stop altogether count as absent, which ends the drain for another reason. So they now slow down in steps, once the simulation has been warned:
nothing is thinned during a drain. The test checks that more is staged than they can take in 30 s, and that they did train during the drain.

## A compactor outlived its keeper

The observer found one still running after the run had closed. A compactor exits when its input closes, but it reads that only once it has loaded its libraries,
which is slow at low priority on a busy machine. A keeper now kills it, and waits for it, as it exits. After a SIGKILL to the keeper that delay remains.

## Three tests that failed on a busy machine, and were changed

The system was not changed for any of these, so none of them shows a fault to be fixed.

| Test | What it saw, at a load of about 45 | The change |
|---|---|---|
| A feeder that is killed or paused, in `tests/meshes` | `keep_rate` drops: 11.9 MB/s were offered, and training used 7.3 | `stock = "memory"` |
| Eight MPI ranks, through a pause and a kill | A third of the samples thinned: 8.96 MB/s against 8.86, after a backlog | `stock = "memory"`, and `keep_rate` is no longer allowed |
| The documents' code | `deadline` drops, after raw blocks of 506 and 666 ms, of which 114 and 129 were not waits for a core | Such drops are allowed after such a block |

A second reader found the first two wrong for a starved machine, but their replacements less strict, since they no longer run the default stock. A simulator test now meets
those accidents with the default. That reader thought a fault of the system unlikely, and could not exclude one. The third was reviewed for the README's example only, and was then extended to the other pages.
