# N92: the opening flood was not trained on evenly by rank

**How it showed.** On separate machines the bias by rank was 0.05 to 0.13 in short runs, nearly all of it in the first steps, which are kept whole. On one machine, with 30 stagers, the heaviest fifth of the ranks had 0.36 of step 3 used, and the lightest 0.16.

**Who found it.** The project's own documents.

**Cause.** Every feeder sent at one pace, so a heavy rank's samples came many seconds after a light one's. What came after its step had been thinned met far less competition. And while they had not come, the light ranks had the trainers to themselves: with [the gate on](../gate-stays-on.md) and nothing else changed, that gave a bias of up to 0.13 the other way.

**Fix.** A feeder has links in proportion to its load, and thins what still waits in its rings once the overload is proved. Both are in `feeder/`, with their tests: see `journal/opening-flood.md`.

| Real processes, 30 to 45 s from the start | Bias by rank | By chance |
|---|---|---|
| 30 stagers | 0.012, 0.011, 0.014, 0.016 | 0.012 |
| The same, each capped at 170 Mbit/s | 0.017 | 0.014 |
| At 300 Mbit/s, with four ranks 8 times as heavy | 0.025 | 0.012 |
| 8 stagers, two hops, 48 feeders, 200 Mbit/s | 0.039, 0.029, 0.024, **0.062** | 0.02 |

**What failed,** in that last case:

- A late block passes with the share of its step that the stager has kept so far (`patches/late-blocks-fare-as-their-step.patch`): 0.031 and 0.033. That had been the planned cure. But feeders now leave a late block no more than the keep rate, so late ranks get too little rather than too much, and a stager cannot give back what never came.
- A light feeder has one link and not two: 0.025, 0.034 and 0.024. That is no clear gain, and a single link waits for any stager that pauses.

**What is left.** Where links barely carry what training uses, trainers take whatever comes first, and light ranks get up to twice the heavy ones' share of the first steps.

**Cost.** None in format. A feeder's assignment has two more numbers.
