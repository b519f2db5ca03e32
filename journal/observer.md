# Checking the promises from outside

**The problem.** The ledger, the outcomes and `headrace audit` are all written by the system, so they agree with each
other even when they are wrong. `observer/` was written from the promises and the public documents, without reading
`src/`. It supplies the simulation, the model and the optimizer, and treats every report as a claim.

## What is promised, and how it is checked

| Promise | Check |
|---|---|
| P1 at most 500 ms a step, opening and closing too | A stopwatch round the calls, less run-queue time and freezes. The raw figure is reported as well. |
| P1 nothing raises into the simulation | Any exception in a rank is a violation. |
| P1 the arrays may be reused at once | They are overwritten as `put` returns, and every delivered sample is verified. |
| P1 offered = used + dropped, with true reasons | Each receipt lists each index once; the ledger has every lot and no other, and gives the receipt's reason. Also read after a crash of everything, before the resume. |
| P1 a light load drops nothing | A run at 0.2 of the trainers' capacity. |
| P1 open ranges | None without a fault, and never over a sample that was marked staged. |
| P2 used means in a surviving gradient | The used set is worked out from the witnesses, and must equal the ledger's, version by version. A replayed sample counts as used. |
| P2 exactly one state | Fates cover each lot once; nothing is fresh twice in the surviving history; totals add up; nothing is in flight or unaccounted at the end. |
| P2 dropped is not the remainder | A loss names a process, and needs a fault. `rolled_back` needs a version that was rolled back. |
| P3 one bit pattern a version | Our own hashes of weights, buffers, optimizer and scheduler, after each move and before each forward pass, and of each applied gradient. Two sides that both advanced would differ here. |
| P3 +1, or a recorded load | Each process's moves, against `trainer.version` and `trainer_events()`. The ledger's numbers have no gap. |
| P3 a corrupted replica is never summed or saved | A trainer changes its own weights; its pattern must be in no version, and it must contribute again. |
| P4 a commit that was seen survives | Each is in the ledger and in the surviving history. Keepers' disks are ext4 images that lose unsynced writes. |
| P4 resuming is exact | A restore has the hashes of the version that it names; the final checkpoint has those of its version. |
| P4 forward only, at the interval | Each trainer's view never goes back; calm stretches have at least a third of the commits due. |
| P4 stop loudly | Every copy is spoilt: the run must fail, and make no version. |
| P5 whole, rightly weighted, at most once | Each coefficient, in every coordinate, is 0 or the batch's share to 1e-4, and only in the version after its base. |
| P5 the trainer is told | Each outcome, and the ledger's contributors, against the coefficients. NaN must be refused, and nothing sound may be. |
| Intact | Every byte of every delivered sample follows from its identity: Fortran order, strides, ragged, empty. |
| No disk | Each sample carries a marker, which is searched for in the run directory; feeders and stagers may write no file elsewhere. |
| Few sockets, bounded | Peaks from `/proc`, twice a second, against fixed limits; no process and nothing in `/dev/shm` is left. |
| Unbiased | The used share by position in a put, always; by rank and kind, without faults. With faults too, the report of bias must be true. |
| No straggler tail | The longest gap between versions is reported for each fault. A trainer half as fast must contribute. |
| It recovers | After each fault new versions must come, and in the end every trainer must contribute. |

[promises.md](promises.md) has the full list, and [outside-checks.md](outside-checks.md) the later runs. Not checked here: how sockets and bytes grow with scale (eleven nodes can only show a leak), how well the model learns, each trainer's
mix over short windows, wrong arguments, and the refusal of an optimizer that is not reproducible.

## Decisions

- **A periodic witness.** Keeping a few thousand coordinates of each version would cost about 12 KB a version and trainer,
  and would miss a fault in the others. Instead 120,000 coordinates repeat a pattern of 251: the trainer checks that the
  mean is still periodic, and records one period (1 KB), plus the worst one if it is not. One wrong coordinate shows.
- **Updates without a hook.** A step hook would keep a trainer from reading the mean in place and from stepping ahead. In `observer/layered.py` the witnesses'
  first beta is 0, so Adam's first moment is exactly the last gradient, and every trainer is a witness. Those that do have a hook confirm it at each step.
- **No clocks in the checks.** "Resumes from the latest commit" seems to need an order between processes. It does not: a
  commit that was skipped is missing from the surviving history. So records from skewed machines can simply be pooled.
- **Intent, then result.** A put or a step with no result may have happened or not. A version that every trainer died
  too soon to record is taken from the ledger, if its contributions were really offered on the version before.
- **Moments by standing still.** A signal from outside cannot aim at a put that lasts a millisecond. The script stops at
  the moment (by a timer signal, inside `put` and `step`), tells the injector, and goes on once the fault has struck. A
  fault whose moment did not come is labelled `any`; one that did not land (no packet dropped, no process stopped, no
  sync delayed) is not counted.
- **One doomed keeper a run.** Only the loss of one node's data is promised, and repair cannot be seen from outside, so
  all emptied, old and corrupted disks of a run are the same keeper's.
- **A slow disk is `strace`'s delay on `fsync`**, since etcd makes its system calls without libc, out of a shim's reach.
  For the same reason etcd's wall clock is never skewed; its monotonic clock is, by a time namespace.

## What it found

`python -m benchmarks chaos` on seeds 1 to 10, in 17 runs, while the system was being fixed: 439 faults landed, 376 of
them at the moment aimed for. No sample was unaccounted for, and the longest block was 32 ms (4.0 s raw, in a rank that
was paused inside `put`). The machine was shared, and often fully busy.

| Seed | Faults | Violations in the last run | Longest recovery, s | Healed goodput | Earlier runs |
|---|---|---|---|---|---|
| 1 | 27 | 0 | 1.5 | 1.18 | Bugs 1 and 2; then bug 3, with goodput 0.69 |
| 2 | 29 | 0 | 3.2 | 1.03 | |
| 3 | 27 | 0 | 2.6 | 1.23 | Bug 1 |
| 4 | 28 | 0 | 1.5 | 1.00 | Bug 1 |
| 5 | 29 | 0 | 1.2 | 0.88 | Stuck (see below); then bug 3 |
| 6 | 28 | 0 | 1.6 | 0.96 | |
| 7 | 28 | 0 | 7.3 | **0.62** | Stuck (see below) |
| 8 | 29 | 0 | 3.2 | 0.98 | |
| 9 | 28 | 0 | 3.2 | **0.65** | |
| 10 | 28 | 0 | 3.3 | 0.97 | |

1. **P2: a sample reported as `rolled_back` was used.** A stager that outlived a restore went on replaying samples of the
   undone versions into surviving ones. The audit passed, since receipts name only fresh samples. Fixed.
2. **P3: a trainer went back**, from version 1335 to 1328, by being healed from an older snapshot. Fixed.
3. **P3: a load was never recorded**, though the trainer's next gradients were committed: the record died with its
   stager. Loads now travel with the next contribution.
4. **Slow, not wrong:** with one keeper rejoining from an empty disk and the active one killed, no version came for 7.3 s.

The goodputs below 0.8 miss the target. They appear to measure the machine: the median round of two independent runs
rose and fell together by the wall clock, between 64 and 139 ms. The result now says how busy the machine was.

The two stuck runs were our own doing: the source was edited under them, and restarted processes spoke a newer protocol.
Run the benchmark from a copy that nobody is editing.

`tests/observer/test_planted.py` plants ten bugs (a slow put, a lost gradient, other weights, a skipped version, a disk
that forgets a commit, a gradient applied twice, a lost slice, a wrong weight, a flipped bit, a spill to disk). Each is
caught under its own promise. Those are planted at Headrace's edge. Five more patch its own code, and must be caught by a
check other than its audit: a ring that makes a put wait (P1), a buffer that keeps used samples as unseen (P2), a stager
that hands out other bits (P3), a commit that is announced and never stored (P4), an owner that adds a bundle twice (P5).

## Checks that were changed

- **"A load never goes back"** fired as bug 2. The promise allows any recorded load, so it was replaced for a while with
  "never trains at an older version than it has held". The system was then fixed, and the first check was put back. Seed
  6 and the first runs of seeds 3, 4, 5 and 7 had the weaker one.
- **Bias by rank and kind** fired on records that a test had cut short. It holds only without faults, and a machine named
  by `--truncated` now counts as a fault. No real run was affected.
- Before they ever fired, two checks were fitted to `docs/ledger.md`: after a crash of everything, the surviving history
  ends at the last commit; and the audit's complaint about raw blocking time is left to our own P1 check, if our raw
  figure was over the limit too.
- After the first two runs, the workload was made harder: trainers added for a fault are sent away again, because they had
  piled up to 13 and thinned the overload.

A second reader, who wrote none of them, held three changes against the promises:

- **Loads:** the check is again the first one, byte for byte, and is stricter than P3.
- **Bias:** the change is sound, since a lost machine is a fault. But under faults nothing had ever checked that bias is
  *reported*, so `Ledger.bias()` is now held to the verified fates. That new check fired once, on a lot in an open range,
  which the report leaves out as its keep rate never left the node. Such lots may now be counted or not.
- **`tests/system/simulation.py` waits for its feeder** if it is going to rest. No promise says how soon a sample is
  staged, no assertion changed, and `test_separate_machines.py` still starts a rank first and allows no drop. The limit
  that it works round is now in `docs/guarantees.md`.

Two false alarms were mended:

- A step that a rank dropped whole, with only a count (`Unrecorded`), was called unaccounted for. The observer now asks
  for its fate, and holds the totals to it.
- The run below first showed 8,823 violations, all in two versions. Cut-off trainers had offered 563 and 371 times on one
  base, and that many patterns explain any 251 numbers. Beyond 125, the solver now starts from the claimed contributions,
  and searches all the others if anything is left over. The same records were then checked again.

## On separate machines

Give each machine its own copy of the run directory (with the settings of `observer/run.py`), the same `OBSERVER_WORKLOAD`,
and an `OBSERVER_RECORDS` directory that survives power loss (or set `OBSERVER_SYNC=1`). Then, and after each power loss:

```
python -m observer.machine RUN_DIR keeper|simulation|training --index I --machines N --host ADDRESS
```

Inject faults by any means, and note their times. `python -m observer freeze` stops a keeper just after a commit, so that
a slow power switch finds it there. Before destroying a trainer's machine, pause it and copy its records; else name it
with `--truncated HOST`. To end, `touch $OBSERVER_RECORDS/orders/finish` where the ranks are, and `headrace stop`. Gather
the records and the keepers' directories, point that copy's `run.toml` at unused loopback ports, and run:

```
python -m observer check RECORDS --run RUN_DIR
python -m observer recovery RECORDS --faults faults.json
```

**One run, at commit 29154c1:** 14 virtual machines of 2 cores with no shared file system (3 keepers, 3 with two ranks each,
8 with a trainer each), 3x overload, 25 faults in 13 minutes. Their network is tunnelled, and their speeds vary.

No check failed. Of 2,987,182 samples 546,057 were used and none was unaccounted for, over 9,277 versions and 360 commits.
The longest block was 7.6 ms raw, the most sockets 32, and no sample was on any remaining disk.

| Fault | Longest gap between versions during it, s | Next version after it, s | Every trainer back, s |
|---|---|---|---|
| Even split, the active keeper without a quorum, 12 s | 0.20 | 0.02 | 2.1 |
| Three stagers cannot send; cannot hear, 9 s | 0.08; 0.08 | 0.03; 0.01 | 2.0; 1.6 |
| Feeders cannot send to stagers; two cannot hear, 9 s | 0.32; 0.08 | 0.05; 0.01 | 0.7; 0.03 |
| Active keeper isolated; cannot send; cannot hear; paused, 8 s | 0.23; 0.62; 0.59; 0.27 | 0.05 at most | 0.07 at most |
| Standby keeper cannot send; cannot hear, 8 s | 0.63; 0.09 | 0.05 at most | 0.07 at most |
| A trainer's machine paused, 2 s; 8 s | 0.18; 0.12 | 0.07 at most | 0.25; 3.1 |
| A simulation machine paused; all paused, 8 s | 0.97; no progress | 0.62; 0.16 | 1.8; 0.3 |
| No keeper can send to stagers, 9 s | no progress | 4.1 | 4.1 |
| **Half the stagers cannot send to the others, 9 s** | **no progress** | 4.5 | **over 10** |
| **Active keeper cut from the stagers alone, 12 s** | **no progress** | 0.95 | 2.6 |
| Power lost everywhere; just after a commit; twice, the second in recovery | | 7.3; 7.2; 6.5 | 9.1; 8.3; 8.3 |
| A staging machine destroyed; the active keeper's, both replaced empty | 1.2; 0.66 | | 9.2 |
| Power lost everywhere just after a commit, and the active keeper destroyed | | 9.2 | 10.9 |

After a power loss the times count from starting the processes, so they include importing PyTorch. Each restore was of
the latest commit. The last one had only two keepers to read from, one of which had been refilled a minute before.

The checks asked for progress only after healing, so they passed three things that this run showed (see below for the repeat):

1. An active keeper that reaches the other keepers, but no stager, does not hand over.
2. With half the stagers cut one way from the rest, the keeper drops one suspect after another and never finds a set that
   works. Afterwards one trainer missed 341 times on one version, and came back only after the next fault.
3. When every stager had been declared lost and returned, 24 versions were undone although all the trainers were alive.

## The check repeated after the last fixes

By somebody who had written neither the system nor the observer, again without reading `src/`.

### What was added

Seeds 1 to 10 draw what they did. Later seeds reach paths that those never took:

- **Large steps**, of 41 KB tiles once a second. In a trial 80% of the blocks went in one hop.
- **A 4 MB model**, which `headrace plan` cuts into six slices, where the small one has two.
- **A bfloat16 wire.** A coefficient is then held to 2e-3, not 1e-4. One sample in 200 still shows.
- **Three cuts of 16 s in every run:** half the stagers cannot send to the rest; the active keeper is cut from the stagers, one
  way or both; no keeper can send to them. During the first two, no gap between versions may exceed 10 s.

### Checks that had been changed, read again

| Change | Finding |
|---|---|
| The solver starts from the claimed contributions | As strict: an unclaimed one leaves a remainder, and a false claim gets a coefficient of 0. But with 251 claimed it would have explained anything, so it now refuses more than 125. |
| Lots in open ranges may be left out of the report of bias | Too loose: any count between two bounds passed. A lot must now be left out whole, and not if it was marked staged. The records of the 14 machines still pass. |
| `test_strangers.py` no longer exempts etcd | Stricter. It needs `pidfd_getfd`. |
| The goodput benchmark expects no commits while every trainer is dead | Sound, but time outside the window was excused too, and overlaps twice. Both are mended. |
| The simulator breaks trainers' links, and ties each excuse to its message | Stricter. The draws changed, so seeds that once failed no longer replay their first schedules. |

Three tests failed at times, and none was changed:

- **The planted lost slice.** When every trainer lost it in one version, the observer said so in other words. It now names the part.
- **A large step goes to every stager.** The test was right. With 2 links to 8 stagers, each step from the third on skipped
  one stager on average (184 trials); with 16 links, none (60). After the fix none was skipped in 8 trials of 8 steps.
- **The goodput benchmark's honest run** once had 99 fresh samples in replayed ones' places. We did not diagnose it;
  commit 4520cd0 has since changed how the replay share is kept.

### Chaos

Two short trials came first, with no violation: seed 14 (4 faults, healed goodput **0.78**) and seed 15 (3 faults, 0.87).
Then **at commit 01e7b5e**, one run a seed, four at a time, on a machine that other work kept busy:

| Seed | Large, or wire | Faults | Violations | Longest recovery, s | Healed goodput | Machine busy before and after, % |
|---|---|---|---|---|---|---|
| 21 | model | 28 | 0 | 2.4 | 1.80 | 98, 61 |
| 22 | steps, model | 28 | 0 | 4.7 | 1.86 | 98, 67 |
| 23 | steps, model | 29 | 0 | 2.6 | 2.03 | 98, 61 |
| 24 |  | 28 | 0 | 2.7 | 1.66 | 98, 65 |
| 25 | bfloat16 | 28 | 0 | 3.2 | 0.86 | 60, 64 |
| 26 | steps | 29 | 0 | 2.3 | **0.58** | 56, 90 |
| 27 | steps | 28 | 0 | 5.3 | **0.55** | 55, 99 |
| 28 | model | 28 | 0 | 4.1 | **0.66** | 56, 99 |
| 29 | model | 28 | 0 | 4.5 | 2.64 | 100, 88 |
| 30 | steps, model, bfloat16 | 28 | **1** | 3.9 | 0.88 | 100, 100 |
| 31 | steps, model | 28 | **1** | 2.6 | **0.70** | 100, 100 |
| 32 |  | 29 | 0 | 2.7 | 1.00 | 99, 100 |
| 33 |  | 28 | 0 | 2.7 | **0.63** | 100, 98 |
| 34 | steps | 28 | 0 | 2.7 | 1.13 | 100, 98 |
| 35 | steps, bfloat16 | 29 | 0 | 1.8 | 1.13 | 90, 84 |
| 36 | model | 27 | 0 | 2.3 | 0.92 | 86, 99 |

451 faults landed, 392 at the moment aimed for, over 19,762 versions and 9.2 million samples. None was unaccounted for, and
P1 to P5 held. The longest block was 109 ms (4.0 s raw). The longest gap was 4.7 s in 16 cuts among the stagers, and 2.9 s
in 16 of the active keeper.

1. **Bounded: a keeper grew to 511 MiB, and another to 408**, against a limit of 400. It took no fault: the active keeper
   held every checkpoint's bytes until Python's next full collection, about 28 of them. With a collection forced each
   second it stayed under 140. The small model had hidden this. Fixed in 19306d4.
2. **Two versions were undone with every trainer and stager alive** (seed 22). Half the stagers were cut from the rest just
   as a version was decided, and no trainer got it. The ledger told the truth, so no check fired. Not fixed; it is now in
   `docs/guarantees.md`. Seeds 29 and 30 had the case that was known already, in which every stager is declared lost.

**At commit 19306d4**, the two seeds that had failed, and two new ones. No keeper passed 162 MiB.

| Seed | Large, or wire | Faults | Violations | Longest recovery, s | Healed goodput | Machine busy before and after, % |
|---|---|---|---|---|---|---|
| 30 | steps, model, bfloat16 | 28 | 0 | 3.1 | 1.09 | 78, 58 |
| 31 | steps, model | 28 | 0 | 2.7 | 1.05 | 78, 62 |
| 37 | model | 28 | 0 | 2.3 | **0.70** | 78, 88 |
| 38 | steps, model | 29 | 0 | 3.3 | 1.00 | 78, 62 |

Healed goodput missed 0.8 in 6 of these 20 runs, and was over 1.6 in 5. In four of the misses the machine had got busier,
and in two it was saturated throughout. So these runs neither show that target met, nor that the system misses it.

Seven more seeds ran on the same `src/`, three and then four at a time. Their only company was the overload benchmark,
which is steady; it ended about a minute into the last four. That makes 311 faults after the last fix, with no violation.

| Seed | Variant | Faults | Violations | Unaccounted | Longest recovery, s | Healed goodput |
|---|---|---|---|---|---|---|
| 41 | small, float32 | 29 | 0 | 0 | 3.18 | 1.04 |
| 42 | steps, float32 | 28 | 0 | 0 | 3.55 | 1.19 |
| 43 | steps, float32 | 28 | 0 | 0 | 2.56 | 1.00 |
| 44 | model, float32 | 29 | 0 | 0 | 3.79 | 0.94 |
| 45 | model, bfloat16 | 27 | 0 | 0 | 1.74 | 1.04 |
| 46 | both, float32 | 28 | 0 | 0 | 2.29 | 1.02 |
| 47 | both, float32 | 29 | 0 | 0 | 3.28 | 1.08 |

### Fourteen machines again, at commit 19306d4

The same machines' sizes and workload as before, for four and a half minutes. No check failed. Of 876,426 samples 161,819
were used and none was unaccounted for, over 2,879 versions and 108 commits. The longest block was 6.4 ms raw, the most
sockets 39, and no sample was on a disk that we searched, which was all but the destroyed keeper's.

| Fault | Longest gap between versions during it, s | Next version after it, s | Every trainer back, s |
|---|---|---|---|
| Half the stagers cannot send to the others, 16 s | **6.0** (67 versions, where 220 were due) | 0.10 | 4.5 |
| Active keeper cut from the stagers alone, 16 s | 2.2 | 0.05 | 0.06 |
| Even split, the active keeper without a quorum, 12 s | 0.20 | 0.01 | 2.1 |
| Power lost everywhere just after a commit | | 6.0 | 7.3 |
| A staging machine paused for 24 s, then destroyed | 0.22 | 0.05 | not replaced |
| Power lost everywhere just after a commit, and the active keeper destroyed | | 8.2 | not replaced |

Both stalls of the first run are gone, though the one-way cut is still slow. The only restores followed the power losses,
each of the commit that had just been seen.
