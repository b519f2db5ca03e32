"""N38. In an attached run, a rank that had ended before the attaching reads as `open`.

Promise (docs/guides/several-models.md): "Earlier samples are `not_offered`."

What happens: while the first run's keeper is paused, rank 1 closes, its feeder restarts, and a run is attached. That
run's final ledger says of rank 1's samples that they may yet come. In the control the feeder does not restart.

Cause: `Attachment.ask_for_samples` reads the first run's endings once, and a feeder tells only of those that it saw.
"""

import os
import signal

from _rig import CONTROL, TRAIN, main, python, status, until

import headrace
from headrace.core.settings.attachments import wanting_samples

SIMULATION = """
import itertools, pathlib, sys, time, numpy as np, headrace

top = pathlib.Path(sys.argv[1])
with headrace.Producer() as out:
    for step in itertools.count():
        out.put(step, x=np.ones((32, 8), "f4"))
        if (top / f"finish-{out.rank}").exists():
            break
        time.sleep(0.1)
(top / f"closed-{out.rank}").touch()
"""


def check(top):
    one, two, simulation = top / "first", top / "other", python(top, "simulate.py", SIMULATION, top)
    with headrace.LocalRun(one, simulation=simulation, training=TRAIN, ranks=2) as first:
        until(lambda: status(one).get("samples", {}).get("used", 0) > 640, "the first run to train")
        os.kill(keeper := first.pids()["keeper-0"], signal.SIGSTOP)
        (top / "finish-1").touch()
        until((top / "closed-1").exists, "rank 1's close")
        if not CONTROL:
            os.kill(first.pids()["feeder-0"], signal.SIGKILL)
        with headrace.LocalRun(two, attach=one, training=TRAIN) as other:
            until(lambda: any(".starting" not in name for name in wanting_samples(one)), "the attaching")
            os.kill(keeper, signal.SIGCONT)
            until(lambda: status(two)["samples"]["used"], "the attached run to train")
            (top / "finish-0").touch()
            first.wait(60), other.wait(60)
    lot = next(lot for lot in headrace.Ledger.open(one).lots() if lot.rank == 1)
    state = headrace.Ledger.open(two).fate((lot.rank, lot.incarnation, lot.step, lot.kind, 0)).state
    return state != "not_offered", f"in the attached run, a sample of the rank that had ended is {state}"


main(check)
