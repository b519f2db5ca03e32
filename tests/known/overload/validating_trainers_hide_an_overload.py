"""An overload is never found if the trainers spend their time in short validations, so the buffer only grows.

Promise: `stock = "steps"` "holds a few steps' worth, so that samples are fresh and all times are used alike, once
the overload has lasted 30 s" (docs/configuration.md); buffers stay flat when the simulation outpaces training
by three times.

What happens: with default settings and no fault, a loop trains for 3 s and then validates or logs for 7 s, over
and over. The rank puts a little less than the loop takes while it runs, so nearly three times what it takes in
all. The keep rate stays at 1, the stager's memory grows with every step (up to `unseen_mb`, by default a fifth of
the node), each sample waits longer than the one before, and the drain takes as long as the backlog. In the
control the loop is as slow over all, but evenly so: the backlog is thinned, and the keep rate falls.

Cause: stager/metrics.py, `IntakeMeter.tick`, counts a pause as at most `LONGEST_GAP` (3) batches, however often it
recurs. keeper/flow/horizon.py, `Horizon._steer`, calls a load heavy only if it is above that intake, and does not
look at whether the stock keeps growing.
"""

import time

from _rig import CONTROL, CannotTell, Run, main, memory

SECONDS, STEP_SAMPLES = 100, 100


def check(top):
    run, busy = Run(top), top / "busy"
    run.keeper(), run.service("feeder", "s")
    stager = run.service("stager", "t")
    run.trainer(0, "t", size=32, compute="0.4" if CONTROL else "0.1", busy=str(busy))
    run.await_trainers(1)
    run.rank(0, "s", seconds=SECONDS + 10, puts=f"[('x', {STEP_SAMPLES}, 65536)]", wait="1")
    began, readings = time.monotonic(), {}
    while (t := time.monotonic() - began) < SECONDS:
        busy.touch() if t % 10 > 3 and not CONTROL else busy.unlink(missing_ok=True)
        readings.setdefault(int(t // 20) * 20, sum(memory(stager)[1]))
        time.sleep(0.1)
    status = run.status()
    if not status.get("live") or not (samples := status["samples"])["used"]:
        raise CannotTell("nothing was trained on")
    waiting = samples["offered"] - samples["used"] - sum(samples["dropped"].values())
    return waiting > 25 * STEP_SAMPLES, (
        f"after {SECONDS} s at {samples['offered'] / samples['used']:.1f} times what training took, "
        f"{waiting / STEP_SAMPLES:.0f} steps' worth were unseen and the keep rate was {status['keep_rate']:.2f}; "
        f"the stager's shared MB by second: {readings}"
    )


main(check)
