# Bug 861: under overload, the first step and the last whole one get more than their share

**How it showed.** Two cases of `tests/simulator/test_fair_over_time.py` went over their bound of 0.05 on the distance between the used and the offered mix by step, after unrelated changes had moved the simulator's random draws.
The first guess was mere noise. But the same two steps were high on most seeds, at d9f578cf too.

**Causes.**

1. The first step of a flood is alone for a while, and the backlog was then drawn in proportion to what was left, so its head start was never made up.
2. When shedding began, the backlog was thinned only while the stock was over its limit. The last step that ranks had kept whole was too young to count as backlog at that moment, so all of it was trained on.

| Change | Flood, seeds 0 to 3 | Lasting overload | Sum of inverse chances, over the truth |
|---|---|---|---|
| None | 0.059, 0.035, 0.016, 0.040 | 0.053, 0.036, 0.033, 0.052 | 0.97 to 1.03 |
| The backlog is told apart for a quarter period longer | the same | 0.053, 0.036, 0.033, 0.053 | the same |
| Of two picks, the put that has had the smaller share | 0.025, 0.011, 0.022, 0.008 | 0.057, 0.036, 0.041, 0.053 | the same |
| Both, and the backlog is thinned whatever the stock | the same | 0.038, 0.028, 0.033, 0.045 | **0.66 to 1.07** |
| **Those three, but no sample is sifted twice** | the same | 0.045, 0.028, 0.033, 0.046 | 0.97 to 1.03 |

The fourth row sifted the few survivors again at each tick, until a handful stood for thousands.

**Left.** In a lasting overload the first two steps still get about 1.3 times their share, and the third 0.6: the load is not in doubt until then.
