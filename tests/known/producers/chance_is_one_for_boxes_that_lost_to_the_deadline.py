"""Where the deadline keeps only some of a rank's boxes, those that are kept say that their chance was 1.

Promise: `Samples.chance` is "the probability with which it was kept. A mean weighted by its inverse is that of all
that was put. It is 1 under a light load, and less wherever the keep rate, the policy's weights, a rank's deadline
or a stager's buffer thinned the stream" (its docstring). "For an exact estimate, weight each sample's loss by
`1 / chance`" (docs/reference/training.md).

What happens: two ranks put 2,000 tiles a step each, rank 0 with the value 1 and rank 1 with 0, so the true mean is
0.5. Rank 0 has them in 2,000 boxes, and time for only some, which the rank draws. Rank 1 has one array. Every
sample arrives with a chance of 1, so the weighted mean is as far off as the plain one. In the control both ranks
put one array, and the deadline is the same.

Cause: `HeldPut.__init__` in src/headrace/feeder/held_put.py works the chance out from the put alone, as `kept /
count`. Whole arrays are kept whole or not at all, so that is always 1. The odds of the rank's draws among puts
(`TimeBudget._draw_turns`, `Crowds`, `Room`, `Chains.admit`) are in no record, so the same holds for meshes that take
turns at the deadline, for crowded steps, and for a ring that is too small.
"""

from _rig import AWAIT_TRAINER, IS_CONTROL, fates, init, main, python, run

SIMULATION = (
    AWAIT_TRAINER
    + f"""
import numpy as np, headrace

with headrace.Producer() as out:
    out.declare("mesh", tile=(4, 4))
    boxes = 1 if out.rank or {IS_CONTROL} else 2000
    u = np.full((4 * 2000 // boxes, 4), 1.0 - out.rank)
    for step in range(10):
        time.sleep(1.5)
        for box in range(boxes):
            out.put(step, kind="mesh", origin=(4 * box, 4 * out.rank), u=u)
"""
)


def check(tmp):
    init(tmp, simulation={"deadline_ms": 100}, training={"replay_share": 0, "max_replays": 0})
    outcome = run(tmp, python(tmp, "simulate.py", SIMULATION), "--ranks", 2, env={"KEEP": "u"})
    met, got = fates(outcome.run)["mesh"], outcome.samples
    weights = [1 / sample["chance"] for sample in got]
    mean = sum(w * sample["fields"]["u"].mean() for w, sample in zip(weights, got)) / sum(weights)
    heavy = [sample["chance"] for sample in got if sample["rank"] == 0]
    line = (
        f"rank 0 had {len(heavy)} of 20000 tiles used, with chances from {min(heavy):.2f} to {max(heavy):.2f}; "
        f"the mean weighted by 1 / chance is {mean:.3f}, and that of all that was put 0.5; the ledger has {dict(met)}"
    )
    if not IS_CONTROL and len(heavy) > 14_000:
        return 2, line  # the deadline hardly bit
    return (1 if abs(mean - 0.5) > 0.06 else 0), line


main(check)
