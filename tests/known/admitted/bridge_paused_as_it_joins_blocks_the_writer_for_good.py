"""A bridge that is paused as it joins, and then killed, leaves its writer blocked.

Promised (P1): the simulation is never blocked for more than 500 ms a step, with any other part paused or killed.
Happens: a bridge calls a writer with the settings that the guide advises, and is paused. The writer's next step waits
for it, and still does long after the bridge has been killed. In the control the bridge is woken instead.
Cause: SST's writer answers a new reader as it ends a step, and then waits with no timeout for that reader's reply. The
end of the reader's connection does not release it. That is inside ADIOS2, where none of Headrace's code runs.
"""

import select
import signal
import subprocess
import time

import _tools as tools

from tests.bridge.rig import Rig
from tests.bridge.test_harm import alone, has_called
from tests.bridge.test_skips import NEVER_WAIT, freeze

WAIT_S = 15


def ends_its_step(scratch, bridges_fate):
    scratch.mkdir()
    with Rig(scratch) as rig:
        writer = rig.writer(**NEVER_WAIT)
        writer.write()
        bridge = rig.start(alone(rig), stderr=subprocess.DEVNULL)
        tools.until(lambda: has_called(writer), "the bridge to call the writer")
        time.sleep(1)  # it has asked to join, and the answer comes with the next step
        freeze(bridge)
        print(file=writer.process.stdin, flush=True)
        time.sleep(2)  # the writer has answered
        bridge.send_signal(bridges_fate)
        if not select.select([writer.process.stdout], [], [], WAIT_S)[0]:
            return False
        if not writer.process.stdout.readline():
            raise tools.CannotTell(f"the writer exited with {writer.process.wait()}")
        return True


def judge(scratch):
    if not ends_its_step(scratch / "control", signal.SIGCONT):
        raise tools.CannotTell("the control's writer did not end its step")
    if ends_its_step(scratch / "killed", signal.SIGKILL):
        return False, "the writer went on once its bridge was killed"
    return True, f"the writer had not ended its step {WAIT_S} s after its bridge was killed"


tools.main(judge)
