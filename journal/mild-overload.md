# A mild overload, and the last step of a flood

A change in the timing of rounds moved two tests of `tests/simulator/test_fair_over_time.py` out of their bounds. Neither was bad luck alone. All figures are from the simulator, with 4 trainers, 4 ranks and steps of 2 s.

## At a load of 1.3, shedding began late (N170)

Stagers should thin under a quarter of what the ranks shed from the 36th second on. The test's seed had 1.45.

The patience of 30 s ran only once the stock had passed the reserve. At 3x that takes a step; at 1.3x it takes 5 to 12 s. The longer figure comes from a kind that is put at random in a third of the steps. It counts as the stream's cycle now and then, so the reading of a step goes from 2 s to 4.3 s and back, and the reserve went with it.

| | Seeds | First shed, s | Thinned over shed | Bias by time (at most 0.05) | Wait, p99, s (at most 8) |
|---|---|---|---|---|---|
| Before | 0 to 4 | 38 to 49 | 0 to 1.45 | 0.039 to 0.050 | 5.2 to 7.1 |
| The time that built the stock counts | 0 to 4 | 35 to 38 | 0 to 0.03 | 0.038 to 0.059 | 5.2 to 8.5 |
| And the usual step is the period, before the doubt too (lost) | 0 to 3 | 35 to 37 | 0 | 0.038 to 0.054 | 5.2 to 8.3 |
| In its place, the reserve goes by the usual step (chosen) | 0 to 7 | 35 to 38 | 0 | 0.027 to 0.043 | 5.0 to 7.0 |

The first change alone showed the second fault. While shedding, each odd reading doubled the reserve, and the keep rate went to 1 for three steps to fill it.

The time that counts is at most the stock over the excess of demand. Without that bound, trainers that are short of samples, and so measure too low an intake, would spend the patience while no stock gathers.
The limit above which stagers thin still follows the latest reading, since a step that has truly grown must fit under it.

**Wrong guess:** that stagers went on thinning beside the keep rate. They thinned the backlog once, late.

## After a short flood, the chances added up to 0.970

Four whole steps added up exactly. The short last one had 997 of 1,500, 1,259 of 1,500 and 656 of 1,000 in three seeds. Stagers round a step's survivors together, to a power of two, and that step's number lay between two powers, so they disagreed.
That is unbiased, but the draw comes from the run's seed, which the test's four runs share, so their mean was no better than one run.

Each stager had room to leave a sample of every step by itself, which is exact. It now does, and rounds with the others only where it has not. In those three seeds the chances then add up to 1.000 of all that was let in.

**Wrong guess:** that the test left out puts which came just after the stop. It does, and that makes 1.036 of one seed, but it was not the cause.

**Left:** where the steps outnumber a stager's survivors, stagers can still disagree on a step of an odd size.
