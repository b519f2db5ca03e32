"""A paused bridge blocks the simulation for as long as the pause lasts.

Promised (P1): the simulation is never blocked for more than 500 ms a step, closing included, with any other part paused.
Happens: a writer with the settings that the guide advises makes two steps and closes, while its bridge is paused.
It comes back only when the bridge does. The control, with no pause, does not wait.
Cause: SST's writer waits for a reader that freezes while a step is on its way, and on closing for every queued step.
No setting of SST bounds either wait.
"""

import signal
import subprocess
import threading
import time

import _tools as tools

import headrace
from tests.bridge.rig import Rig

PAUSE_S = 3.0


def blocked_s(scratch, pause):
    scratch.mkdir()
    with Rig(scratch) as rig:
        rig.launch(training=False)
        writer = rig.writer(QueueFullPolicy="Discard", QueueLimit=2)
        command = ["env", f"HEADRACE_RUN={rig.directory}", "HEADRACE_NODE=feeder-0"]
        bridge = rig.start(
            [*command, *rig.bridge('[kinds.fields]\ntake = ["phi"]')], stderr=subprocess.DEVNULL
        )
        writer.write()
        tools.until(
            lambda: headrace.status(rig.directory)["samples"]["offered"], "the bridge's first put", 20
        )
        waking = threading.Timer(PAUSE_S, bridge.send_signal, [signal.SIGCONT])
        if pause:
            bridge.send_signal(signal.SIGSTOP)
        waking.start()
        began = time.monotonic()
        writer.write(2)
        writer.close()
        waking.cancel()
        return time.monotonic() - began


def judge(scratch):
    if (control := blocked_s(scratch / "control", pause=False)) > PAUSE_S / 3:
        raise tools.CannotTell(f"the control took {control:.1f} s")
    took = blocked_s(scratch / "paused", pause=True)
    return took > control + 2 * 0.5, f"two steps and the close took {took:.1f} s (control: {control:.1f} s)"


tools.main(judge)
