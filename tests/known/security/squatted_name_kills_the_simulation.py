"""If another user holds a feeder's or stager's name for a few seconds, `headrace run` kills the simulation.

Promised: "Another user of the machine can block a feeder's or stager's restart ... the role exits with an error until
the name is free" (docs/reference/guarantees.md). And no failure elsewhere may harm the simulation (P1).

What happens: the stager dies once, and another user holds its abstract socket's name for 12 s. The stager exits with 2
four times in a row ("has a stager already"), which the launcher takes for a crash loop. It ends every process, the
simulation included, and commits nothing. Under Slurm, that node's role is never started again.

Cause: `serve` (stager/service.py) and `FeederService.__init__` (feeder/service.py) exit at once if the name is taken,
whoever has it, and `Supervisor._judge` (launch/supervisor.py) gives up after STRIKES such exits.
"""

import os
import signal
import subprocess
import time

import psutil
from _common import *


def squat(names, seconds):
    say("waiting")
    give_up_at, held = time.monotonic() + seconds, []
    for name in names:
        held.append(sock := socket.socket(socket.AF_UNIX))
        while time.monotonic() < give_up_at:
            try:
                sock.bind("\0" + name[1:])
                break
            except OSError:
                time.sleep(0.002)
    time.sleep(max(0, give_up_at - time.monotonic()))
    for sock in held:
        sock.close()
    say("done")


def check():
    with workplace() as place:
        launcher = subprocess.Popen(
            run_command(place), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
        )
        try:
            await_training(place)
            (stager,) = [c for c in psutil.Process(launcher.pid).children() if "stager" in c.cmdline()]
            with stranger(squat, abstract_names(stager.pid), float(os.environ.get("SQUAT_S", 12))) as other:
                hear(other)
                os.kill(stager.pid, signal.SIGKILL)
                hear(other)
            freed_at = time.time()
            until(lambda: times(place, "steps", freed_at) or launcher.poll() is not None, 40)
            puts, steps, code = (
                times(place, "puts", freed_at),
                times(place, "steps", freed_at),
                launcher.poll(),
            )
        finally:
            launcher.terminate()
            said = launcher.communicate()[1].strip().splitlines()[-1:]
    if code is not None:
        return True, f"`headrace run` killed the simulation and exited with {code}: {said}"
    return not (
        puts and steps
    ), f"once the name was free there were {len(puts)} more puts and {len(steps)} more steps"


main(check)
