"""A simulation that puts its steps in bursts loses nearly all of them, while the trainers have nothing fresh.

Promise: "How much is kept is not a setting: it follows what training takes" (docs/configuration.md); `thinned`
means "A stager held more than training could soon take" (docs/troubleshooting.md); "What is kept ... match[es]
what was offered: by region, time, size and kind" (docs/reference/guarantees.md).

What happens: with default settings and no fault, a rank puts ten steps 0.1 s apart, every 15 s, which is about
three times what the trainer can take. Once the overload has been found, each burst is thinned to about one
second of training, though the buffer has room for thousands of bursts. For the rest of the 15 s the trainer
only replays, so it uses about a tenth of the fresh samples that it could. The control puts the same samples as
one step every 15 s, and half of each batch is fresh.

Cause: feeder/demand.py, `Rhythm.begin`, takes a smoothed gap between two steps for the stream's period, and in a
burst that falls to a fraction of a second. keeper/flow/horizon.py, `Horizon.update`, then allows a stock of
`step_s` and 1.7 periods of 2 s, and stager/samples/shuffle.py, `Shuffler._thin`, cuts it to `step_s` and 0.5 s.
Nothing notices that the stock runs dry after every thinning.
"""

import time

from _checker import join
from _rig import CONTROL, CannotTell, Run, main

CYCLE_S, CYCLES, JUDGED = 15, 8, 3


def check(top):
    run = Run(top, simulation__ranks=1, staging__carry_over_mb=0)
    run.keeper(), run.service("stager", "t"), run.service("feeder", "s")
    run.trainer(0, "t", size=32, compute="0.05")  # up to 320 fresh samples a second
    run.await_trainers(1)
    began = time.time() + 1
    if CONTROL:
        plan = {"puts": "[('x', 13000, 1024)]", "wait": str(CYCLE_S)}
    else:
        plan = {"puts": "[('x', 1300, 1024)]", "wait": f"0.1 if step % 10 < 9 else {CYCLE_S} - 0.9"}
    run.rank(0, "s", at=began, seconds=CYCLE_S * CYCLES - 0.1, **plan)
    run.await_close(CYCLE_S * CYCLES + 80)
    puts, wrong = join(run)
    first, end = began + CYCLE_S * (CYCLES - JUDGED), began + CYCLE_S * CYCLES
    puts = [put for put in puts if put["at"] >= first - 0.05]
    offered, used = sum(put["offered"] for put in puts), sum(put["fates"]["used"] for put in puts)
    served = [
        each for batch in run.notes("trainer") if first <= batch["at"] < end for each in batch["samples"]
    ]
    fresh = sum(each[5] for each in served)
    if wrong or used == offered or not served:
        raise CannotTell(f"no overload, or the records disagree: {wrong}")
    return fresh < 0.25 * len(served), (
        f"in the last {JUDGED} cycles {offered - used} of {offered} samples were dropped, while {fresh} of the "
        f"{len(served)} that the trainer took were fresh ({fresh / len(served):.0%}, where replay_share asks for 50%)"
    )


main(check)
