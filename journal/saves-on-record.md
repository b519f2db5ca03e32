# Saved samples: what the record names, and what was tried against it

## The problem

Nine bugs had one root. Files were read and deleted by their names, a saved block knew only its last use, and "undone" was worked out in three places.
[Bug 1003](bugs/bug-1003-copy-of-a-run.md) has the record of a close, [bug 1002](bugs/bug-1002-kill-after-a-retrain.md) the rule for deleting, and [bug 2002](bugs/bug-2002-crash-after-a-retrain.md) the one rule for what is undone.

## Random histories

`tests/histories` plays closes, kills, full disks, retrains, restores, copies and backups against a model of what must be on disk and what may be fresh.
1,500 histories of eight jobs passed in one process, before the later fixes. A run of 30 histories of three jobs as real processes was stopped after at least ten had ended.
One of those failed, by the test's own mistake: it wanted status 0 of a job that had rightly trained on nothing. On cc3b1b97, the one seed that was tried, 22, loses 48 saved samples.

It varies no sample's shape, and so found none of the faults in [the first fix of bug 4016](bugs/bug-4016-pairs-of-two-horizons.md). Of checkpoints, it sees only that those listed are on a keeper's disk.

## Leads

| Lead | Verdict |
|---|---|
| Under overload, `SavedSamples` weighed ten steps at 6,292 for 9,000 | Not reproduced. In one run with 83% thinned, each ten steps weighed exactly 9,000. |
| Jobs are weighed by what was used, not offered | True, and fixed with [bug 3021](bugs/bug-3021-unequal-parts-of-an-era.md) |
| `own_draw` depends on `ranks` | True by reading, and left. It takes a run of the first formats with `held_out_steps`, whose `ranks` goes to or from 1. Such a run has no note of its first `ranks`. |

## A test that failed by chance, and what it showed

The test of uniform replays over five jobs failed at 4.1 standard errors of ten seeds, and later at 5.2 of twenty. Over 240 seeds no tenth of the run was off by more than 2.5%, but one run's tenth was off by 15%.
Each save had drawn its blocks blindly. It now spreads them evenly over the steps, which made that about 13%. Of eight sets of ten seeds one still passed four standard errors, so the test takes twenty.
