"""N74. After `headrace stop`, the launcher waits for a rank that had not begun to put, beside one that had.

Promise (docs/troubleshooting.md): `stop` "ends the stream, and under a launcher the simulation too".

What happens: rank 0 puts, while rank 1 is still setting up. The run is stopped and closes. Rank 1 then simulates
for nobody, and 15 s later the launcher still waits for it. In the control both had put, and both are ended.

Cause: with `simulation.ranks` at 0, `_still_setting_up` (launch/reaper.py) ends a rank that was never heard of
only if no rank was heard of.
"""

import contextlib
import subprocess

from _rig import CONTROL, command, init, launch, main, must, python, status, until

SIMULATION = """
import itertools, os, sys, time
import numpy as np, headrace

while os.environ["HEADRACE_RANK"] == "1" and not os.path.exists(sys.argv[1]):
    time.sleep(0.05)
with headrace.Producer() as out:
    for step in itertools.count():
        out.put(step, x=np.ones((32, 8), "f4"))
        began = time.process_time()
        while time.process_time() < began + 0.05:
            pass
        time.sleep(0.1)
"""


def check(top):
    run, ready = top / "run", top / "ready"
    init(run)
    if CONTROL:
        ready.touch()
    launcher = launch(run, "--ranks", 2, simulation=python(top, "simulate.py", SIMULATION, ready))
    until(lambda: (status(run).get("version") or 0) > 3, "training")
    must(command("stop", run))
    ready.touch()
    with contextlib.suppress(subprocess.TimeoutExpired):
        launcher.wait(15)
    return launcher.poll() is None, f"15 s after the close, the launcher's exit status is {launcher.poll()}"


main(check)
