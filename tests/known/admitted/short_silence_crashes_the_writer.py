"""N71. A bridge's `silence_s` that is shorter than a step can crash a simulation that is not behind the gate.

Promised (P1): no failure of another part harms the simulation.
Happens: a bridge calls a running writer, and gives up before that ends its next step. The writer then answers a
reader that has gone. In the control it is behind the gate.
Cause: SST's writer does not survive a reader that dies as it joins (N55), and `silence_s` covers the joining.
"""

import signal
import subprocess
import sys

import _tools as tools

from tests.bridge.rig import Rig
from tests.bridge.test_harm import KINDS, NEVER_WAIT, alone


def judge(scratch):
    with Rig(scratch) as rig:
        command = alone(rig, f"silence_s = 2\n{KINDS}")
        guard = [*tools.HEADRACE, "guard", "--run", rig.directory] if "control" in sys.argv else []
        writer = rig.writer(through=guard, **NEVER_WAIT)
        writer.write()
        if (code := rig.start(command).wait(60)) != -signal.SIGALRM:
            raise tools.CannotTell(f"the bridge exited with {code}")
        try:
            writer.process.communicate("\n" * 5, timeout=20)
        except subprocess.TimeoutExpired:
            return True, "the writer did not end five more steps in 20 s"
        return writer.process.returncode != 0, f"the writer exited with {writer.process.returncode}"


tools.main(judge)
