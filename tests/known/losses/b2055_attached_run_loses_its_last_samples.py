"""2055. An attached run whose stager pauses as the stream ends loses the samples that its feeder had kept for it.

Promise (docs/guides/several-models.md): the feeder "copies that run's samples out, the oldest first, and sends them when
the run is back".

What happens: the attached run's stager is paused for the last 3 s of a light load, and for 9 s more, which is well
within its `lost_after_s`. Those samples are dropped as `run_ended`. In the control the pause is as long, and ends 3 s
before the stream does.

Cause: the first run's close waits for the feeder's outlets, so an outlet gives up after 5 s in which nothing moved.
"""

import time

from _rig import CONTROL, HEADRACE, TRAINING, CannotTell, main, until

SIMULATION = """
import itertools, os, time, numpy as np, headrace
with headrace.Producer() as out:
    for step in itertools.takewhile(lambda _: not os.path.exists(os.environ["TOP"] + "/end"), itertools.count()):
        out.put(step, x=np.random.rand(8, 4).astype("f4"))
        time.sleep(0.05)
"""


def judge(site):
    import psutil

    import headrace

    site.init(lost_after_s=60)
    simulation, training = (
        " ".join(site.script(*each)) for each in (("rank", SIMULATION), ("train", TRAINING))
    )
    first = site.start(
        "first", [*HEADRACE, "run", site.run, "--simulation", simulation, "--training", training]
    )
    until(90, lambda: site.status().get("version"), "the first run to train")
    other = site.top / "other"
    launcher = site.start("other", [*HEADRACE, "run", other, "--attach", site.run, "--training", training])
    until(90, lambda: (site.status(other).get("version") or 0) > 40, "the attached run to train")
    stagers = [each for each in psutil.Process(launcher.pid).children(True) if "stager" in each.cmdline()]
    if not stagers:
        raise CannotTell("the attached run has no stager")
    stagers[0].suspend()
    time.sleep(3)
    if not CONTROL:
        (site.top / "end").touch()
    time.sleep(9)
    stagers[0].resume()
    time.sleep(3)
    (site.top / "end").touch()
    codes = first.wait(90), launcher.wait(90)
    totals = headrace.Ledger.open(other).totals()
    lost = totals["dropped"].get("run_ended", 0)
    return (
        lost > 0,
        f"the attached run dropped {lost} of {totals['offered']} as run_ended; the launchers gave {codes}",
    )


main(judge)
