"""Under overload, a window of particles is dropped if its box is empty in a later step, though they are in another.

Promise: "The keep rate never breaks a window: a step that it sheds is still copied if an earlier one needs it", and
with `match="id"` a row is found "in whichever of the rank's puts of the later step it lies"
(docs/reference/simulation.md). `target_dropped` is for a step that "the rank had no time or room for".

What happens: a beam passes through a rank's four boxes, one a step, and all four are put, three of them empty. Windows
have three targets. The trainer is slow, so the keep rate falls. From then on most windows that a receipt called kept
are dropped as `target_dropped`, though no put was dropped for time or room. In the control the beam stays in one box.

Cause: `Rank.put` in src/headrace/producer/rank.py (and `carry_out` in clients/c/src/rank.c). The empty put takes its
box's chain (`Chains.take`), copies nothing, and so never passes it to `Chains.extend`. With the chain gone, the next
step is nobody's target, and the keep rate sheds it. `Chains.begin_step` keeps a chain only if its box is not put at all.
"""

from _rig import AWAIT_TRAINER, IS_CONTROL, fates, init, main, python, run

SIMULATION = (
    AWAIT_TRAINER
    + f"""
import numpy as np, headrace

ids, x, short = np.arange(1024), np.ones((1024, 6), np.float32), 0
with headrace.Producer() as out:
    out.declare("beam", bunch=1024, target_after=1, targets=3, match="id")
    for step in range(1000):
        for box in range(4):
            rows = 1024 if box == (0 if {IS_CONTROL} else step % 4) else 0
            dropped = out.put(step, kind="beam", id=ids[:rows], x=x[:rows]).dropped
            short += dropped.get("deadline", 0) + dropped.get("ring_full", 0)
        time.sleep(0.02)
open("short", "w").write(str(short))
"""
)


def check(tmp):
    init(tmp, staging={"unseen_mb": 4})
    outcome = run(tmp, python(tmp, "simulate.py", SIMULATION), env={"BATCH": "4", "PAUSE_S": "0.2"})
    met, short = fates(outcome.run)["beam"], int((tmp / "short").read_text())
    line = f"{short} puts had no time or room, and {met['target_dropped']} windows were dropped as target_dropped: {dict(met)}"
    if not met["keep_rate"] or short:
        return 2, line
    return (1 if met["target_dropped"] else 0), line


main(check)
