# The last checks

## The outside check

**At 1c7fd446, 19 of 20 new seeds passed. At e942106a, a seed with twelve stagers passed, and three with attached runs failed.** Seven ran at a time on about 20 cores, beside other work. At 1121329d eleven ran at a time on 32, where ranks waited for a core in a third to nine tenths of their calls' time. The earlier rows ran two at a time on four cores.
Crowded cores can also hide a two-node run's stall from R2 and R3. [Its own journal](outside-checks.md) has earlier seeds.

| Seed | Commit | Result |
|---|---|---|
| 64112 | 2d90e66e | D5, for `ring_full`: [a fault of the judge](#a-ring-that-a-member-has-left) |
| 27217 | 2d90e66e | R1: the check never asked for an attached run's samples. That call gives up while the first run's ledger is being read, and only launchers repeated it. |
| 731401, 731403 | db785323 | Passed |
| 64112 | 38653fc1 | Passed, with no `ring_full` |
| 27217 | 38653fc1 | D5, for 51 samples: one reading of `status` took 13.6 s, and the judge knew no keep rate meanwhile. A rate now stands until the next reading, and those records pass. |
| 731406, 93001 | 75667583 | Passed |
| 37 | 75667583 | I9, D5, D17 and M2: [wrong particles in a run that lagged](#what-a-box-left-in-the-ring) |
| 13, with 15 s of faults and no resume | 3357b10d | D4 and D5. Feeders were up to 11 s behind, so samples were `lagged` [with no fault](several-runs.md), or met a keep rate from over 10 s after their put. It did not show N203. |
| 93002 | 3357b10d | Passed |
| 93003, 10 | 241caf28 | Passed |
| 37 | 241caf28 | None of its four earlier violations. D2, for 121 samples: [an attempt that began in a gap](#an-attempt-that-began-in-a-gap). That is fixed, and the seed has not run since. |
| 93004, 93005 | 8dd01982 | Passed |
| 93008 | c816bb8e | Passed |
| 93101 to 93120, 37, 27217, 731401, 731403, 731406 | 1121329d | Passed, each at its one run |
| 13 | 1121329d | G4, for one gradient that was not finite and was called missed. That looks like [a gradient that was given up unread](steady-runs.md#a-gradient-that-was-given-up-unread), and was not traced. |
| 94101 to 94120 | 1c7fd446 | 19 passed. 94104 failed H4: [trials that look like scores](#trials-that-look-like-scores). |
| 94121, with twelve stagers; 10; 27217 | e942106a | Passed |
| 396, 731401 | e942106a | R4 and Z2: [a fault of the judge](#a-replay-that-outlived-its-feeder). Their records pass the mended one. |
| 13 | e942106a | M2: at a fault of one run, two others lost 90 and 102 samples as `ring_full` (N372). Ranks waited for a core in 0.87 of their calls' time. |
| 37, 373 | e942106a | D5 for 229 and 166 samples of attached runs, the first of which were `run_ended`, as in bug 2055; and D17 for 9 and 1 (N372). Ranks waited in 0.83 and 0.77. |
| 13, 37, 373 | 94e35ce9, with the same package | Passed, alone on 32 cores, where ranks waited in 0.12 to 0.37. That points at the crowding, which excuses no loss, so the failures above stand. |

[Seeds with replays and breakpoints](replays-in-the-check.md#what-the-seeds-found) came later. Two failed by bugs 2055, N320 and N321, and three by faults of the check, which are mended. Those choices also change seeds 10, 731401, 93002, 93004, 93103, 93104, 93112 and 93114, which have not run since.

Each seed with faults now has one of the long faults too: a replay of lost versions, polite exits, forgetting, or one of the night's. Drawn by odds, they would have changed every old seed's faults, so they are put in between.

### Trials that look like scores

In seed 94104 two trainers of one node had died, so the held-out samples that they had been lent each got a trial. Three came at one version, and the judge allows one batch of a trainer's not to count.
The reported loss was exactly the mean of the 32 samples that do count. The judge was not eased, since a script cannot tell those batches apart either (N370). To mark them `is_repeat` would cure both, but the simulator's judge takes that mark to mean "scored before".

### A replay that outlived its feeder

In seeds 396 and 731401, ranks of a lossless replay ended while their feeder was dead. Their last 52 and 60 samples were counted as `no_feeder`, which D4 found true, and the next starts failed and named that reason, as they should.
The judge took every put that is only counted for shedding, and looked for a failure's cause only among the puts that are recorded. It now goes by the count's reason. A second reading found that this would pass a replay that finished well with such puts, so Z3 refuses that.

### What a box left in the ring

Seed 37 was the first run in which attached runs, kinds that span ranks and particles met. A run that lags copies its boxes out of the ring, and only the mesh's views moved to the copy.
Particles were still read from the ring, which the rank had written over: trainers got wrong ones, and others were dropped as `corrupt`. The sort's index was written there too. Reading for that kind of fault found the weights, which drew the wrong tiles.
`tests/puts/test_lagging.py` wipes the ring after each copy, and five of its eight cases failed before the fix.

The same run's `piece_missing` came mostly as two more runs were starting, and fits the slow lender that d131b5eb has since mended. Its `ring_full` began before the fault that M2 blames, and went on after it. Neither was traced further, and neither came in the next run.

### An attempt that began in a gap

A run that has signed off beside others passes over the ring's entries, and the ring marks where that gap began. The next feeder gave an open range to that incarnation and to the latest.
In seed 37 a rank went back inside the gap and again after it, so the attempt in between had its later steps on record, and nothing for its first nine. The first entry after a gap now says in which incarnation that ended.

### A ring that a member has left

Seed 64112's memory really was full. After a crash of everything the keep rate is 1, and with no stager its members left 20 to 66 MB each. By their receipts a node's rings then had about 192 MB, which is their share of `memory_mb`.
Paused keepers alone did not provoke it: the rings peaked at 27 MB. With the stagers down from the start, eight rings were dropped, and the kernel showed 194 MB on each one's node.

So the check reads an ensemble's rings from `/proc` twenty times a second, and the reason needs nine tenths of the limit while the feeder still has that ring. [The earlier rule](patches/ring-full-in-an-outage.patch) asked only for an outage.
A ring that has been emptied stays open until its records are durable, so the judge cannot tell the very moment of a drop.

That seed also once broke V11. All stagers died as version 225 was applied, and a fault that took that for health then killed all trainers but one. The mean had gone with the stagers, so nobody could compute 225 again, and V7 requires going back.

### A second reading of the changed judges and tests

| Found weaker | Now |
|---|---|
| H5 counted a stretch that was mostly trained on towards the held-out share, so its plant was caught only in runs of over 750 steps | Only whole stretches count |
| `forgotten` was true of any attempt at the named steps | Not of a repeat that the command must spare, nor of an attempt that began later |
| A weighted tile's own position was taken on trust, and only whole kinds' shares were compared | An index names one tile, and heavy tiles are used twice as often. Seed 10 used 795 where 794 were due. |
| Three tests of replays slowed the trainer that had just died. No replay was slow, and no blow fell inside one. | They slow the new one, and assert that it is still behind. That also kills the one survivor of the replay's three mutants. |

Found as strict: V11's exception for weights that overflowed, which C1 now forbids keeping; the mixes that `replayed` leaves out, whose updates do not fit; the stories without replays; the wait for two gradients;
and the bound on the sum of 1 / `chance` in `tests/puts`, which is wider only for a few samples a step. `test_fatal_put` has a larger buffer, as 17 of its put's samples were otherwise shed before the fifth death.

**Still open:**

- D5 excuses an attached run's drops until 10 s after its recovery from a fault, so for up to 70 s. A slow recovery lengthens its own excuse, and only R1 bounds it.
- H5 cannot see too few draws from a stretch that was wholly lost.
- A sleep of 501 ms in a put is no violation of the audit's, so only B1 sees it.
- No test of real processes calls `retrain(source="best")`, though one exports the best.
- [The fix for one hiccup](slow-nodes.md#one-hiccup-was-charged-twice) is partial: a slice that is first seen at the decision is still charged in full. Only `test_lockout` covers it.
- Some new tests of real processes ran 5 to 13 times on crowded cores, and not 20: the benchmarks' tiny runs, the new Slurm tests, `test_long_validation`, `test_main` and `test_rare_shapes`.

## A separate recorder and judge

**At c7801bbd, eight runs with 358 faults broke no promise that was checked.** The recorder and its judge share no code with `check/`, and were written from the guarantees and the manual. They are not kept here.

Each run had 3 keepers, 3 or 4 stagers with a trainer each, and 4 ranks on 2 feeders, in a network namespace on five crowded cores. Ranks used `put`, `put_boxes`, and pairs in a `domain`, and recorded each receipt and each sample's checksum.
Trainers recorded each batch, outcome, update and hash of their weights and momentum. Each gradient had coordinates of its own, so an update shows who is in it.
Ranks, feeders, stagers, trainers, keepers, the leader and all trainers at once were each killed, paused for 2 or 7 s, and sent SIGTERM. Everything was paused, and killed. Each run had a retrain and a resume.

| Runs | Faults in each | Offered | Used | Versions | Longest block, raw | Longest recovery |
|---|---|---|---|---|---|---|
| 2 | 24, one at a time | 406,470 | 10 and 16% | 2,244 | 125 ms | 8.7 s |
| 4, with 500,000 more parameters | 50: two at once, and one at each stop | 803,352 | 4 to 8% | 2,214 | 121 ms | 9.5 s |
| 2, like those | 55: also three keepers' directories deleted, in turn, and a second kill of everything | 431,598 | 7 and 8% | 1,591 | 118 ms | 10.0 s |

| Promise | What was checked |
|---|---|
| P1 | Each step's time in calls. No rank raised. Each sample of a receipt has a fate, with the receipt's reason, or lies in an open range. The ledger invents none. |
| P2 | The samples that the ledger calls used, and their versions, are exactly those of the surviving updates. None is fresh twice. `rolled_back` is true, and `lost` names a node that was struck. |
| P3 | One hash for each version, moves of +1, and no gradient from another base. Plain PyTorch, given the surviving updates, reaches the same bits at each version, and the export's. |
| P4 | No commit that `status` or a trainer showed went back, or was undone but by the retrain. That gave its checkpoint's bits a higher number. |
| P5 | Each gradient is whole, weighted by its samples, and in at most one version. Its outcome was true. |
| Others | Exact bytes, dtype, shape, position, halo and target. No held-out step is trained on. No sample in the run's directory before the close, and then only in `carry-over`. A resume replays the first job. Versions came again after each fault. |

The shares that were used differed by at most 0.7 points between ranks, and 1.2 between kinds. Six violations were planted, in each of two records, and all were seen: a sample's bytes, a hash, a gradient applied twice, a fate, a block and a commit.
The judge itself was wrong twice. It did not know that a saved sample which a retrain undid is used again without being `fresh`, as the guarantees say. And it counted its own kill of a stager as a bad exit.

**A ninth run, at e942106a, did not end, and was not judged.** It emptied the leader's disk, and waited until `status` showed all three keepers as `ok`, which took 3.3 s. Then it emptied a second. The first had not yet caught up, so the run stopped with "Most keepers have lost etcd's data".
That stop is right, as two disks were gone. But the `ok` was wrong: a new leader takes every keeper for well, and any trouble shows only after 3 s (N371). A keeper that has not been heard in this term, or says that it is catching up, should not be `ok`. That is not built.

**Not checked:** partitions, power loss, old or damaged disks, slow links; the cost of a pause; a light load; whether `buffer_full` and `thinned` were true; bias over time; sockets, memory and bytes moved; strangers; the quality of learning; long runs; launchers and their exit status; teams, GPUs, C, Fortran, the plugin and ragged fields.

### A second reading of the changes since 61d505b6

| Changed | Verdict |
|---|---|
| `is_true_failure`, a new excuse for a replay's exit | Too wide. It took a drop that is no loss, such as `no_target`; a loss of what was put later; and any long outage for gone trainers, even while others trained. All three are now refused, and seed 396's ten failures still pass. It still takes a loss from before that replay began, and "may have been" after any earlier blow but a trainer's. |
| `OWN_RANKS_ONLY` | As strict for other seeds. But the 2 seeds in 11 that replay have lost five faults and their C ranks, and one that is lossless under faults always ends by `stop`. No seed of `tests/check` is among them. |
| D4, D13, I1 and L6 | As strict, or stricter |
| The waits for notes in `tests/producer` | They no longer saw a call that returns without waiting for its note. A new test does, with no clock, for Python's opening and close. Nothing does for C's, or for the note of an overrun. |
| `test_outlasting.py` | It no longer saw the old feeder write an ending twice, and now does. |
| `test_room.py` | The same bounds over four times the steps could hide a poor start. The floor is checked at step 1,000 again. The ratio there is not, as chance could fail it. |
| `test_gateway.py` | It no longer saw a large swap get no more time, and now does. It cannot see a first deadline that is too short, which takes a clock. |
| `test_trace.py` | It no longer looked at a node whose gradient missed the round. That node's update must again follow the swap. |
| `test_meddling_loop.py` | Stricter, but it had lost the case of a finite gradient whose loss is NaN. That is back. |
| `stock = "memory"`, in `tests/meshes` and `tests/windows` | These three cannot see false shedding after a feeder's death. That takes a clock, so they stay. `tests/spanning/test_running.py` and D13 see it under the default. |
| Hypothesis's fixed examples | As strict in one run, but later runs search no further. The last bug took 1,500 examples, so search by hand now and then. |
| Seeding before each test | It blunts no test that we found. Two models that are built in turn still differ, and child processes are not seeded. A model that is built before a test's own `manual_seed(0)` would now be the twin of the next. A hook found such a call in three tests of `tests/trainer`, all before data and none before a model. The other folders were only read. |
| `test_giving_up.py`, `test_plain_twin.py`, and the waits in `tests/meshes` and `tests/fanout/test_running.py` | As strict, or stricter |

## The newest features, tried from their documents

At c9cffe8a, as real processes on four crowded cores, against values worked out in plain NumPy. Each case ran once. No sample had a wrong byte, position or target.

| Tried | Result |
|---|---|
| Particles matched by id: 33 random declarations, of 1 to 3 axes, periodic or not, with windows, coarsening, weights, two species, repeated and extreme ids, moving boxes and empty ranks | Right. Some also had a rewind with `forget`, held-out steps, a resume with saved samples, or an attached run that lagged. Under overload the sum of 1/`chance` was 0.99 to 1.09 for each weight. |
| The same through `headrace replay` of HDF5 on 1 to 4 ranks, and through the plugin on 3 | Right, for four and five declarations. openPMD was not tried. |
| `put_boxes` with windows, ghosts, shared arrays, odd strides, a rewind, `forget`, `wants`, an ensemble, an attached run and a killed feeder; from C with negative strides; from Fortran with sections and `components` | Right, and so were the receipts and the ledger's totals. |
| 100,000 boxes a step in Python, and 600,000 in C | The sum of 1/`chance` was 0.89 to 1.08 in most steps. It was 0 to 0.4 in the first two or three (807), and 0 to 0.75 in steps that were unexpectedly short of time or of records. With 20,000 windows, an attached run and a killed feeder, most steps were such. |
| 100,000 pairs in 1, 2, 10 and 100 calls | The audit's first step took 461, 559, 498 and 568 ms: **N341**. Later steps took at most 361. |
| A retrain just before the stream's end, with and without a stager's SIGTERM | **[N340](bugs/retrain-drops-a-bequest.md), now mended.** All 1,120 samples were then used again and saved. |
| An attached run of eight kinds with particles, whose stager was paused for 4.5 s | **2055:** 921 of 3,200 were `run_ended`, though its feeder served the first run for 7 s more. |
| Two samples and a step that kill; weights that kill, with and without a retrain | Just the guilty were `fatal` or `fatal_put`, and none under such weights. A run's only trainer was given up after two such samples within 35 s, and the run ended with that error. |
| `forget` from all ranks, from some, from one member, after a restart, and in a job with fewer ranks | `unsure_forgets` named the steps whenever a bad sample was left in the save. It also does if ranks name different steps. |
| A late gradient that is not finite, in a trainer and in one teammate | Always `"refused"`, or `"missed"` under a `GradScaler`, and teammates agreed. |

## Installing, and the last release's documents

| Check | Commit | Result |
|---|---|---|
| The tutorial with its drill, and the guide to its results, from a wheel that was built from the source archive | 0c566996 | Passed, in a new environment outside the checkout |
| The same from a `git+file://localhost/` URL, in another | 0c566996 | Passed |
| The 15 walks of 29413084's `tests/docs`, on that release's documents | 0c566996 | 14 passed. The bridge's example is refused for lack of `may_block_writer`, as CHANGELOG.md says. |
| That release's example of the plugin, and its `examples/fortran_mpi` | 90e001b5 | Refused for lack of `step` and of `whole`, as CHANGELOG.md says |

The rest of its code blocks and examples are today's, word for word, but for two that were not run: Slurm's `--only training` with no `--simulation-job`, and `LightningTeamStrategy` with no `validation`. CHANGELOG.md has a row for each.
Nothing that needs Slurm or a GPU was run, nor the physics examples. Both environments were given the CPU build of PyTorch first.

## The scripts of older bugs

**Of 373 scripts, three show a bug, and those are listed: 2023, 7014 and 8007. None is left that cannot tell.** All ran once at 61d505b6, on a very crowded machine: 330 were right, 5 showed, and 38 could not tell.
Of those 38, 3005 had timed out waiting for Slurm's requeue, and was right at its next two runs. Copies of the other 37 were mended, and each was right in the one run of its final form, on 61d505b6 or a later commit.

| Scripts | What they met | The copy |
|---|---|---|
| 108, both of 307, 310, 714 | `--resume` takes the close's number | gives it |
| 114, 115, 304 | An audit or export beside one keeper of three is refused | gives `--close 1`. In 304 the keeper that died early refuses with it and without. |
| 106, 117 | Earlier checkpoints are kept | sets `checkpoint_history_mb = 0` |
| 303, 804 | Of two nodes, one waits for the other (8044) | has three or four nodes |
| 1001, 1002 | An earlier job's samples are not `fresh` after a retrain | counts them as they are served |
| Two of 2020, and the particle in the next box | A kind that is matched by id needs `part` | numbers its puts |
| 403, 407 | Pairs need a `step` | gives `@count` |
| 4003, two of 4014, 7021, 603, 704, the moving window, the array of 2 GiB | The bridge refuses a writer that is outside the gate, or has ADIOS2 linked in | uses `--writer`, `headrace guard` or `may_block_writer` |
| 405 | Pairs need `held_out_steps` of 2 | sets it |
| 2028 | Pairs across a held-out stretch's edge are dropped: 8 to 15 of 120 | wants 90 pairs of a member where it wanted all. Its bounds on those held out are the same. |
| 2018 | A teammate's loop raises after another's signal | catches that, and still wants every version committed |
| 408, 814 | Fortran's `put` and an inner module have changed | follows them |
| 322, 514 | Another schedule is refused | passes `restart_schedule=True`, and so **expects something else**: a count that begins at 0 |
| 712 | Either standby may take charge, and the one with a hung disk gave way after a minute | hangs both, and watches for 42 s. The leader stayed at 48 MB through 233,000 puts. |
| 715 | A new run waits for all its keepers | waits for the commit after the right file is in place |
| 717 | The older release cannot read `run.toml` | takes the new keys out, and is refused at the handshake |

Two showed something that is by design:

- **7017** had no commit for 80 s, and made exactly 5 versions, in two runs. That was not starvation: it has two nodes, so it meets 8044. With three, the commit came after 15 s. The guide to teams promised more, and is corrected.
- **The solver that blows up** and goes back is still replayed, since [nothing is deleted at a rewind](../docs/guides/forgetting.md). With `out.forget`, none of the last 200 batches had those steps.

With `restart_schedule=True`, a loop reads a count of 0 at the version that it loaded, as in [bug 322](bugs/bug-322-scheduler-count-after-a-new-rate.md). That is now the schedule which it asked for, and the version's saved state keeps the old one.

**Three were right for the wrong reason,** since they take any failure for a refusal: 104 had a bare `--resume`, one of 317 a module that has moved, and 406 a writer outside the gate. Mended, they are right too.
They were found by reading each script's last line, so one that passes so without saying why would have been missed.

## The last whole check, at ee4dc825

The rest of this page is of the release before 29413084: what was run on the code with teams, followers and the new round, and what it found. **The whole check did not pass.** Bugs were fixed as the checks found them, so the rows are of several commits; ee4dc825 has all the fixes.

| Check | Commit | Result |
|---|---|---|
| `benchmarks check --seed 175528`: the soak, the hostile tests, and chaos with small models | 414a25b2 | All passed but one of the seven chaos runs, which met [bug 244](bugs/bug-244-history-fills-the-disks.md). That seed passed with the fix. |
| Chaos with layered models | 414a25b2; ee4dc825 | Two failed by bug 244, and the rest were ended or not begun. With the fix all seven passed, with 213 faults. Three missed the time for recovery, and four the goodput after it. |
| Damaged disks | 414a25b2 | 32 of 536 cases ran out of time. With the load halved, and bug 244 fixed, those 32 passed. |
| The adapters' tests | 414a25b2 | 206 of 207. The other asserted a count that load changes, and is now two tests. |
| Mutants | 414a25b2 | 7 of 142 survived. [Each now has a scenario](mutants.md) that kills it. |
| The simulator, from seed 175528 of each of five series | 414a25b2 | Two of the first 4,500 failed: 175727, by [a fault of the judge](simulator.md), and 2676396, by [bug 863](bugs/bug-863-restore-waits-for-failed-trainers.md). |
| The outside check, 20 seeds | bafda948 | [12 passed](outside-checks.md). Two of the others found bugs, and one a fault of the judge. Five looked starved of cores, and passed at 5967b1e9 under a quarter of the load. |
| The 166 scripts of older bugs | 414e4fb0; ee4dc825 | 158 were right, one of them at its second run. 322 and 514 now meet a documented refusal. One script each of 603, 712, 715 and 717 could not tell, twice. 605 and 807 failed twice: see below. |
| The teams' 200 mixes, against plain PyTorch | ee4dc825 | All passed |
| The 14 faults met with other programs | Just before ee4dc825 | All right |
| The tutorial from a wheel and from a git URL, and `make demo`, without root | dbadf44f | Passed |
| The programs in d9f578cf's documents | fe5e395e and earlier | They run, or fail as CHANGELOG.md says. Not run: Slurm, CUDA, the physics examples, and openPMD through the plugin. |

The script of 605 wants a put between a moment and the first step after it, and puts are 0.1 s apart. A copy that waits for both passes.
That of 807 wants each ninth of a rank's boxes used within 1.5 times of the others. On crowded cores the deadline dropped nearly all, and the shares were 0.03 to 0.05. On freer cores they were 0.08 to 0.11, and it passed.

### Wrong guesses

- **That the checks could share one machine.** Together they held 32 cores at a load of about 200. Each failure then had to be told from starvation.
- **That starvation explained the chaos runs too.** Their commits stopped at about version 35 because the history of checkpoints had filled the disks.
- **That a new leader's wait for all stagers had made a throttled leader cost more.** Alone on 32 cores and in turn, ee4dc825 kept 1.00, 0.97 and 0.96 of its calm pace, and 0.95, 0.89 and 0.98 without the wait.

### Tests that need free cores

At that load 2,325 of 2,329 tests of real processes passed. Two had samples `thinned` by a true overload, one drained for longer than its 120 s, and in the demo a killed stager came back only as the run closed, so its trainer ended with an error.
