"""A rank whose step is over the deadline keeps a good part of its mesh, and hardly a pair of its particles.

Promise: "Kinds share the deadline and the ring. If either is too small for a step, each kind keeps a like part of its
samples, whatever the order of the puts" (docs/reference/simulation.md).

What happens: a rank puts 60 boxes of particles (`match="id"`) and 700 boxes of a mesh, with time for only some.
Receipts keep a like part of both. But a pair needs all 60 puts of the next step, so nearly every bunch that was
copied is then dropped as `target_dropped`, and the model hardly sees a particle. The same befell 2,600 puts at the
default deadline. The control has the default deadline, which is enough.

Cause: `TimeBudget._draw_turns` in src/headrace/producer/budget.py (and `hr_next_budget` in clients/c/src/budget.c) draws
a turn for each put anew in each step. Unlike `Room` and `Turns`, it knows nothing of targets, nor that a kind that
is matched by id needs all of its puts or none. Windows of K tiles likewise keep the (K + 1)th power of their part.
"""

from _rig import AWAIT_TRAINER, IS_CONTROL, fates, init, main, python, run

SIMULATION = (
    AWAIT_TRAINER
    + """
import numpy as np, headrace

u, ids = np.ones((4, 4)), np.arange(60 * 16).reshape(60, 16)
with headrace.Producer() as out:
    out.declare("mesh", tile=(4, 4))
    out.declare("particles", bunch=16, target_after=1, match="id")
    for step in range(25):
        time.sleep(0.8)
        for box in range(60):
            out.put(step, kind="particles", id=ids[box])
        for box in range(700):
            out.put(step, kind="mesh", origin=(4 * box, 0), u=u)
"""
)


def check(tmp):
    init(tmp, simulation={"deadline_ms": 400 if IS_CONTROL else 70}, training={"max_replays": 0})
    outcome = run(tmp, python(tmp, "simulate.py", SIMULATION))
    kinds = [s["kind"] for s in outcome.samples if 3 <= s["step"] < 24]  # the first steps are learnt from
    mesh, particles = kinds.count("mesh") / (21 * 700), kinds.count("particles") / (21 * 60)
    line = f"{mesh:.1%} of the mesh was used, and {particles:.1%} of the particles: {dict(fates(outcome.run)['particles'])}"
    if not IS_CONTROL and not 0.03 < mesh < 0.95:
        return 2, line
    return (1 if particles < mesh / 3 else 0), line


main(check)
