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
| Unbiased | The used share by position in a put, always; by rank and kind, without faults. |
| No straggler tail | The longest gap between versions is reported for each fault. A trainer half as fast must contribute. |
| It recovers | After each fault new versions must come, and in the end every trainer must contribute. |

Not checked here: how sockets and bytes grow with scale (eleven nodes can only show a leak), held-out loss, each trainer's
mix over short windows, wrong arguments, and the refusal of an optimizer that is not reproducible.

## Decisions

- **A periodic witness.** Keeping a few thousand coordinates of each version would cost about 12 KB a version and trainer,
  and would miss a fault in the others. Instead 120,000 coordinates repeat a pattern of 251: the trainer checks that the
  mean is still periodic, and records one period (1 KB), plus the worst one if it is not. One wrong coordinate shows.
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

One known gap: a step that a rank dropped whole, with only a count (`Unrecorded`), would be reported as unaccounted for.
No run came near that.

## On separate machines

Start `python -m observer.simulation` and `python -m observer.training` as ranks and trainers, with Headrace's variables,
`OBSERVER_RECORDS` (a directory) and the same `OBSERVER_WORKLOAD` (see `observer/workload.py`) everywhere. Set
`OBSERVER_SYNC=1` if that directory can lose power. `touch $OBSERVER_RECORDS/orders/finish` ends a machine's ranks. Then
gather the records, and run `python -m observer check RECORDS... --run RUN_DIR`, and on each machine
`python -m observer scan DIRS...`. Copy a machine's records before destroying it, and name it with `--truncated HOST`.

So far the checker and its allowance for lost records have been tried only on one machine's records.
