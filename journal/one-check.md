# One check from outside

**Problem.** Three checkers judged real processes: the observer (3,730 lines), `tests/outside` (4,170) and the harness's checks (390). Chaos had a second deck of faults (1,130).
Each knew a part: the observer had C ranks and the frameworks, chaos had power cuts and clocks, and `tests/outside` had the sharpest judge. A change to the API had to be made
in each, no run combined their parts, and `make test` never ran `tests/outside`.

| Option | Result |
|---|---|
| Keep the observer, and add the other faults | It solved for each gradient's coefficient, and refused when there were too many unknowns. Not built. |
| **Keep the cluster, model and judge of `tests/outside`; add the observer's ways in and chaos's faults** | Chosen. Each gradient has a column to itself, so nothing is fitted. |
| Judge the frozen workloads with it too | They have their own model and millions of samples, and must not change. Their checks only moved, to `judge/measured.py`. |

The join came to about 6,500 lines without tests, from 9,400. Every fault of both decks is there by name, and chaos deals its cards from the same list.
Each planted violation of the old checkers has a counterpart in `tests/check`. Two things went: the solver's own tests, and the observer's allowance for records
that a lost machine cut short. All records are now written on one machine, so a record that is cut short is always a violation.

## Where the judge was too kind

**Any `buffer_full` passed.** That hid [a new leader's thinning of the stock](takeover-stock.md). The ledger gives a drop no time, so the judge takes the moments at which `status` showed
the count rise, and works out the stock from the ranks' and trainers' records (D13). There must be a full buffer, or an overload with a few steps in stock and enough left until the next.
Seeds that end in 5 put in bursts, and change the leader twice at a peak. The first version missed two plants. It took the trainers' intake over a window that began before
they did, which lowered the limit by a third. And it put drops that `status` never showed into the drain, where a small stock is no evidence.
With the bug put back, and the feeders' first report held up for 0.5 s, seed 5 now fails at both takeovers: one left 41 samples for 5 s. Without that delay the feeders reported first, and the bug did not act.

**Any error exit passed for 40 s** when directories were away for 20. Now only a refusal that names the keepers does, and only while they are away.

**Seven seeds judged no pause,** since a pause counted only if it happened to fall in a calm spell. A pause now waits for one, and each overloaded seed begins with two.

**And once too harsh.** A keeper that was cut off through a close exited with 3, as documented: the others had left 2.5 s after the cut was mended, without hearing it.
That is excused if its own node was struck within 5 s of their exit. C11 still holds each keeper that exits with 0 to a whole copy.

Three more alarms were the check's own. A gradient that was not finite was rightly called missed, as an update overtook it after Ctrl-C. A count of losses was 14 s old, since `status` uses a reading
again for a while, so the story now waits for the next one. And one kind's share was 0.878 against a limit of 0.88, on a busy machine that had trained on only 322 of its samples, where
chance alone gives 6%. That limit stays, and such a run now lasts until 8,000 samples have been used. The same seed then gave 0.991.

## Four checks that had been eased

| Check | What had changed | Finding |
|---|---|---|
| `test_misses.py` | Up to 16 more seeds run, until every phase has been struck | As strict. All the first seeds still run, and each further one must keep every promise too. What may take longer is the test's own coverage, which still fails if a phase is never struck. |
| `simulator/story.py` | The 10 s to recover begin only once something that is not held out has been put | As strict where a version is possible. The allowance comes from the puts and the settings, and ends 3 s after the first usable put. With none, the old bound asked for a gradient from no sample. |
| The held-out share | From 6 sigma to the larger of that and 1.5 stretches | Both were wrong, and it is replaced: see below. |
| `test_fair_over_time.py` | Waits and the share of `buffer_full` were judged from second 36 | Weaker, and it cannot be restored: nothing is shed for the first 30 s, so that [a light load loses nothing](bugs/bug-801-light-load-is-shed.md). Those seconds now have bounds of their own: `buffer_full` takes only what exceeds 0.75 of the trainers' capacity, the median wait has the old limit of 8 s, and none is over 44 s. |

The first guess for that bound, the early steps' share of all that was shed, failed at 963 against 899: more than an even share is shed from the early steps.

Steps are held out in whole stretches, so their count is no binomial. These are for a sound draw, over 4,001 starting points, with a share of 0.15, stretches of 14 steps and 4 ranks:

| Stretches, up to | Most that the count is off | False alarms at 6 sigma | At 1.5 stretches |
|---|---|---|---|
| 30 | 1.95 | 8.1% | 0.4% |
| 300 | 2.40 | 0.8% | 1.6% |
| 1,000 | 3.05 | 0.3% | 2.9% |

H5 now counts stretches, and allows `1.25 + 0.75 log10(stretches)`, which no start exceeded up to 3,000, at shares of 0.15 and 0.25. That is tighter than 6 sigma from about 90 stretches, and looser below.
It also demands that no stretch has steps on both sides, so one misplaced step fails, where dozens passed before.

## The rules that came after

A wrong step is now made with the other trainers well, busy, paused or dead, and its bits may be in no version or export (V7). A change outside `step` must raise (V15). Keepers keep their
`--resume N` for ever, and it must open no later close (R13). A start that left no record is excused only on a node in doubt or by a range of its own rank, where any lost feeder used to excuse every rank (D2).
The running count of losses is true or unknown (L11). The grey faults are judged for safety only.
