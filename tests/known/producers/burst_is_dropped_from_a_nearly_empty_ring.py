"""A short burst of small steps is dropped as `ring_full`, though the ring may be thirty times as large as it is.

Promise: "A burst or a warm-up looks just like that at first, so nothing is dropped until the load has been too heavy
for 30 s, or the stagers' memory is full" (docs/concepts.md). `stock = "memory"` "drops nothing until `unseen_mb`
is nearly full", and `ring_mb` is "the most that one rank's ring may grow to" (docs/configuration.md). Against
`ring_full`, docs/troubleshooting.md and `status` say to raise `ring_mb` or `memory_mb`.

What happens: with a trainer up and idle, `ring_mb = 2000` and `stock = "memory"`, a rank puts 4 MB a step: a step in
0.2 s, but 100 of them at once, as a code does that writes out a cache or resolves an event. That is 400 MB.
Most of the burst is dropped as `ring_full`, as a run of whole steps. No value of `ring_mb` changes that. The same
befalls the first steps of a plain `headrace run` at 4 MB in 20 ms, and any stream while its feeder restarts.
The control first calls `reserve`, of which the documents say only that it makes puts fast.

Cause: `Rank.put` in src/headrace/producer/rank.py (and `make_room` in clients/c/src/rank.c) lets the ring grow only
to 64 MB or three steps, whichever is more. A put that finds that full is dropped, though `most_bytes` is far off.
No page of docs/ tells of this limit.
"""

from _rig import AWAIT_TRAINER, IS_CONTROL, fates, init, main, python, run

SIMULATION = (
    AWAIT_TRAINER
    + f"""
import numpy as np, headrace

with headrace.Producer() as out:
    if {IS_CONTROL}:
        out.reserve(500 << 20)
    x = np.ones((16, 256, 256), np.float32)
    for step in range(120):
        out.put(step, x=x)
        time.sleep(0 if 10 <= step < 110 else 0.2)
"""
)


def check(tmp):
    init(tmp, simulation={"ring_mb": 2000}, staging={"stock": '"memory"', "unseen_mb": 2000})
    outcome = run(tmp, python(tmp, "simulate.py", SIMULATION), env={"BATCH": "32"})
    met = fates(outcome.run)["default"]
    unseen = 120 - len({sample["step"] for sample in outcome.samples})
    line = f"of 480 MB in all, with ring_mb = 2000, the ledger has {dict(met)}; {unseen} of 120 steps reached no trainer"
    return (1 if met["ring_full"] else 0 if met["used"] == 120 * 16 else 2), line


main(check)
