"""An attached run whose stager is paused keeps asking for everything, which costs the first run its busiest rank.

Promise (docs/guides/several-models.md): "a slow, paused or dead run cannot fill the ring ... The other runs and the
simulation go on", and "a slower run gets a fair draw". check/promises.md, M2: a run that is paused "costs the others no
sample as `lagged` or `ring_full`". docs/configuration.md: a ring "should hold what the rank keeps of a step or two".

What happens: one rank puts ten times as many boxes as the others. Its ring holds four steps of what the first run
keeps, and 0.4 of a whole step. The attached run's stager is paused before that run has begun to shed, so its keep rate
stays at 1, though it takes nothing. For as long as that lasts, the ranks try to copy all their boxes, the first run
loses those of the busy rank as `ring_full`, and it is trained on mostly the other ranks.

Cause: keeper/flow/admission.py `Admission._steer` leaves the keep rate as it is while there is no stager, and
ring/claims.py `RingClaims.steer` gives the ring the highest rate of any run whose keepers speak, even one that has
been dropping everything as `lagged`.

The control leaves the stager running.
"""

import os
import signal
import time
from collections import Counter
from pathlib import Path

import numpy as np
from _rig import CONTROL, CannotTell, main, note, steps, until

BOXES, EVERY_S, JUDGED_S = (300, 30, 30, 30), 0.5, 30


def simulation():
    import headrace

    outs, x = [headrace.Producer(rank=rank) for rank in range(len(BOXES))], np.ones((1, 8192), "f4")
    note("ready")
    for step, _ in steps(200, EVERY_S):
        for out, boxes in zip(outs, BOXES):
            for _ in range(boxes):
                out.put(step, x=x)
        note("step", step=step)


def judge(run):
    run.init(simulation__ranks=len(BOXES), simulation__ring_mb=4, staging__memory_mb=2000)
    run.services()
    run.trainers([0], BATCH=16, COMPUTE_S=0.1)
    run.attach("other", BATCH=16, COMPUTE_S=0.1, QUIET=1)
    run.program("simulation", "s0", simulation, HEADRACE_LOCAL_RANKS=len(BOXES))
    until(60, lambda: run.notes("ready") and run.status("other").get("ranks"), "the ranks")
    run.order("go")
    time.sleep(5)
    for pid in () if CONTROL else run.family(run.processes["other"].pid):
        if b"stager" in Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0"):
            os.kill(pid, signal.SIGSTOP)
    until(90, lambda: run.status().get("keep_rate", 1) < 0.5, "the first run to shed")
    time.sleep(15)
    first, before = run.notes("step")[-1]["step"], run.status()["samples"]["dropped"].get("ring_full", 0)
    time.sleep(JUDGED_S)
    last, full = (
        run.notes("step")[-1]["step"],
        run.status()["samples"]["dropped"].get("ring_full", 0) - before,
    )
    time.sleep(5)
    used = Counter()
    for each in run.served():
        used[each["rank"] > 0] += each["n"] * (first < each["step"] <= last)
    busy, others = used[False] / BOXES[0] / (last - first), used[True] / sum(BOXES[1:]) / (last - first)
    if not others:
        raise CannotTell("the first run has not trained")
    return full > 0.05 * used.total() or busy < 0.7 * others, (
        f"in {JUDGED_S} s the first run used {used.total()} samples and lost {full} as ring_full; it used {busy:.1%} of "
        f"the busy rank's, and {others:.1%} of the others'; the other run's keep rate is "
        f"{run.status('other').get('keep_rate')}"
    )


main(judge)
