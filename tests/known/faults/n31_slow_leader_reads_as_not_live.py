"""N31. `headrace.status` calls a live run not live, if its leader takes over 1 s to answer.

Promise (docs/reference/status.md): `live` tells a running run from one that is down; and a run lives through a
pause of 2 s of any one process.

What happens: the keeper is paused for 2 s as `status` is asked. `live` is false, with no error, as for a run that
has crashed. The control has no pause.

Cause: `status_of` (client/client.py) asks once, for `REPLY_S`, and then reads the disk. `stop` waits longer.
"""

import os
import signal
import threading

from _rig import CONTROL, main, until

import headrace


def check(top):
    with headrace.LocalRun(top / "run") as run:
        until(lambda: headrace.status(top / "run")["live"], "a leader", 30)
        keeper = run.pid("keeper-0")
        waking = threading.Timer(2, os.kill, [keeper, signal.SIGCONT])
        if not CONTROL:
            os.kill(keeper, signal.SIGSTOP)
        waking.start()
        said = headrace.status(top / "run")
        waking.join()
        until(lambda: headrace.status(top / "run")["live"], "the leader's return", 20)
    return not said["live"], f"live: {said['live']}; error: {said.get('error')}"


main(check)
