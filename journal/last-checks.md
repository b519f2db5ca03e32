# The last checks

## The outside check

[Its own journal](outside-checks.md#seeds-27201-to-27220-at-commit-7369b1a0) has each failure's cause.

| Code | Result |
|---|---|
| 7369b1a0, just before the release 29413084 | 18 of 20 new seeds passed. One found a fault in the check's own team. The other, 27217, found bugs 7037, 3051 and 2054. |
| 29413084 | Three ensembles showed 3051. Two also met [a fault of the check](outside-checks.md#an-ensemble-that-ends-amid-the-faults). |
| Since that release, with stricter judges | [Those three passed](outside-checks.md#the-ensembles-again). Seed 27217 found [one more bug](outside-checks.md#a-feeder-that-dies-as-it-takes-a-ring), and passes with its fix. |
| 1cdc1144 | 19 of seeds 64001 to 64020 passed, and 6, 37 and 42, which have two nodes. 64014 found samples lost with a feeder named `unknown`, which is fixed. |
| 76a8de68 | 27217, 731401, 731403, 731406 and 64014 passed, and 19 of seeds 64101 to 64120. **64112 broke D5:** one member's 1,572 samples were dropped as `ring_full` during a fault of the keepers. The guide to ensembles allows that, and the judge knows no such cause. Whether that node's memory was really full has not been confirmed, and the judge is unchanged. |

All those runs had crowded cores, which can hide a two-node run's stall from R2 and R3.

**A second reader's open points on the changed judges and tests:**

- D5 excuses an attached run's drops until 10 s after its recovery from a fault, so for up to 70 s, where it was 10 s after the fault. It is far stricter before a fault, but a slow recovery now lengthens its own excuse.
- H5 no longer sees too few draws from a stretch that was wholly lost. `begin` in `check/story.py` ignores its timeout for the feeders. The ledger's judge still raises if a settled run with no fault has no ending.
- A sleep of 501 ms in a put is no violation of the audit's, so only B1 sees it.
- No test of real processes calls `retrain(source="best")`, though one exports the best.
- [The fix for one hiccup](slow-nodes.md#one-hiccup-was-charged-twice) is partial: a slice that is first seen at the decision is still charged in full. Only `test_lockout` covers it.
- Some new tests of real processes ran 5 to 13 times on crowded cores, and not 20: the benchmarks' tiny runs, the new Slurm tests, `test_long_validation`, `test_main` and `test_rare_shapes`.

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
