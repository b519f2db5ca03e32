"""If a feeder is there as its rank finishes, and dies before that is in the ledger, the run never ends.

Promised: when the simulation ends the run drains, commits and closes; "Restarting processes is all it takes".

What happens: roles by hand, `simulation.ranks = 1`. The rank waits until its last receipt is `staged`. Its
feeder is paused, and the rank closes its Producer and exits with 0. The feeder is killed and started again.
The run stays `running` until the rank is run again, or somebody stops the run.

Cause: a rank leaves a note of its ending only if it finds no feeder (ring/endings.py). Otherwise "finished"
is only in the ring, which goes with the last of the two processes.

With `control`, the feeder is killed before the rank closes.
"""

import signal
import sys
import time

from _rig import CONTROL, HEADRACE, CannotTell, main, status, until

RANK = """
import os, sys, time, numpy as np, headrace
with headrace.Producer() as out:
    receipts = [out.put(step, x=np.ones((8, 4), np.float32)) for step in range(20)]
    while not all(receipt.staged for receipt in receipts):
        time.sleep(0.05)
    open(sys.argv[1] + "/staged", "w").close()
    while not os.path.exists(sys.argv[1] + "/finish"):
        time.sleep(0.05)
"""
PATIENCE_S = 20


def check(rig):
    rig.make_machines([], keepers=1)
    rig.simulation = [sys.executable, "-c", RANK, rig.notes]
    rig.start_keeper(0, rig.run)
    rig.start_workers()
    until(lambda: (rig.notes / "staged").exists() and status(rig.run).get("committed", 0) > 0, "training")
    rig.processes["feeder"].send_signal(signal.SIGSTOP)
    if CONTROL:
        rig.kill("feeder")
    rig.finish()
    if rig.exit_codes("rank") != [0]:
        raise CannotTell("the rank failed")
    if not CONTROL:
        rig.kill("feeder")
    rig.start("feeder", [*HEADRACE, "feeder", rig.run])
    end = time.monotonic() + PATIENCE_S
    while (phase := status(rig.run).get("phase")) in (None, "running") and time.monotonic() < end:
        time.sleep(0.2)
    if phase is None:
        raise CannotTell("no keeper answers")
    return phase == "running", f"the rank exited with 0, and the run is {phase} (waited up to {PATIENCE_S} s)"


main(check)
