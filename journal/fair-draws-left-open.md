# Faults of overload and of draws that stay open

Each was looked at again beside bugs 2026, 3022 and 8015. None of these was changed.

| Fault | Why it stays |
|---|---|
| N102: a load that would have passed is shed | Its script has twice the trainers' pace for 45 s. For the first 36 s nothing tells that from a lasting load, and lasting loads of 1.3 and of 3 times must be shed by then, as the documents say and `test_fair_over_time.py` holds. A rule by the stock has the same trouble: at 30 s the passing load's backlog is over three times that of the lighter lasting one. To shed nothing while memory is free is `stock = "memory"`. The shedding that once began a minute late was not traced; [8017](bugs/bug-8017-validations-hide-an-overload.md) is one way to that. |
| N109: a link's constant delay is not counted | No exchange of messages can measure it: see [830](bugs/bug-830-samples-outlive-max-age.md). The kernel's least round trip would bound it from above, and so make `too_old` untrue by as much. |
| N10: `lagged` on busy cores | The stager that lags has had no core for as long as half the ring lasts ([the measurements](several-runs.md)). Nothing that a stager or the leader steers can act in that time. |
| 8033: a small reservoir's mix of sizes | See below. |
| 4002: fresh once more, after a retrain and a kill | A stager learns a sample's uses from the save, which was written before them. Only the ledger has the later ones, and stagers do not read it. |

## A small reservoir

These are the errors in each size's share of the replays, over 120 reservoirs. Samples have 0.1, 0.34 and 0.96 MB, with shares of 0.625, 0.25 and 0.125.

| Room in MB | Small | Middle | Large |
|---|---|---|---|
| 1.0 | 0.031 | 0.012 | -0.043 |
| 1.2 | 0.060 | -0.018 | -0.042 |
| 1.5 | 0.003 | 0.011 | -0.015 |
| 2.0 | -0.011 | 0.009 | 0.003 |
| 4.0 | -0.003 | 0.001 | 0.002 |

So it shows only where one sample of each size does not fit at once. The sizes would then have to take turns, and each turn could begin only with a sample that has just been used.
That gives up the draw over the whole run for the mix of sizes, so it was not built.

## Leads

| Lead | Finding |
|---|---|
| A thinned backlog's weights were 200 times the usual, for a stated 100 | They are the backlog over what is left of it, and right. The documents' figure was wrong for a long backlog, and is gone. |
| `thin_to` left 0 to 7,045 for 20,000 | By the code, it drops whole blocks with known chances, so that is variance and no bias. It was not run again. |
| `ProgressLR(steps=)` in an ensemble | Fixed with [5020](bugs/bug-5020-ensembles-schedule.md). |
| `SavedSamples` has neither attributes nor member | No document says that it has. |
| `Samples.position` of an uncut pair | Not tried. |
