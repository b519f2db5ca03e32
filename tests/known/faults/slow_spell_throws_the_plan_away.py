"""3018. After a step with time for under eight boxes, the next keeps its first boxes and says that their chance was 1.

Promise: a sample's `chance` includes the odds of the rank's draws (docs/reference/simulation.md).

What happens: the planner is given 600 boxes of 80 ms each, and from step 3 on of 2 ms. The control begins with 8 ms.

Cause: `TimeBudget._scale_of_guesses` (producer/budget.py) has too few puts to go by, and forgets all needs.
"""

from random import Random

from _rig import CONTROL, main

from headrace.producer.budget import TimeBudget


def check(_):
    budget, random, certain = TimeBudget(0.4), Random(0), set()
    for step in range(8):
        need_s = 0.002 if step > 2 else 0.008 if CONTROL else 0.08
        for series in map(str, range(600)):
            budget.note_whole(series)
            if (
                (has_time := budget.allowance_s(series) >= need_s)
                and step > 1
                and budget.odds(series, None) == 1
            ):
                certain.add(step)
            budget.spent_s += has_time * need_s
            budget.note_need(series, has_time * need_s, 1.0 if has_time else None, 1 << 20)
        budget = budget.next_step(random, 0.0, step + 1, set())
    return bool(certain), f"the chance was 1 in the steps {sorted(certain)}"


main(check)
