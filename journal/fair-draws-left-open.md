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

## A second look

These options were weighed on paper, and none was built. Each bug has a script in `tests/known`.

| Bug | Option | Why not |
|---|---|---|
| 4002 | Set aside every saved sample that a killed stager may have served again | The new model would lose the run's whole past for the sake of a flag. |
| | Serve those as replays | The ledger would call samples `rolled_back` that the model has learnt. |
| | Note each use in a file beside the save | The last batch, and format 6, stay in doubt. |
| | Ask the ledger | It is exact, also for format 6. But every stager would read the whole ledger, outside `memory_mb`. A keeper that answers for a list of puts is the design to try. |
| 8016 | The new stager counts the old arena against its buffers | It would load the saved samples into a tiny reservoir, and lose the rest. |
| | It empties the old file, but for stamped slots | A trainer may yet read a batch or a snapshot there, and would get zeros. |

**`thinned` under a light load on crowded cores** did not repeat in one run of the meshes' test on one core beside twelve busy loops. By the code it takes 30 s in which the trainers really are slower than the load, so it is a case of N102.

**`test_under_overload_replays_take_no_time_from_fresh_samples` fails by chance.** Over 96 seeds, a run used 1,333 fresh samples with replays and 1,339 without, with deviations of 71 and 93. So the ratio over 24 seeds is 0.995, give or take 0.018, and is below the test's 0.97 about once in twelve. It now has [96 seeds](steady-tests.md).
The mean hides two effects. In the first 10 s replays gain 9%, and in the last 10 s they cost 5%: 831 against 877. That cost was not traced.

**The keep rate can creep up under long validations.** With one set of draws, `test_validations_hide_no_overload[5-15]` failed: the rate held at about 0.35 for 50 s, and then rose to 0.8 in 25 s. It came with the [shorter turns](bugs/bug-n89-first-thinning.md), and went with later changes elsewhere. It was `Horizon._tried_intake`, and is [fixed](bugs/bug-keep-rate-crept-up.md).
