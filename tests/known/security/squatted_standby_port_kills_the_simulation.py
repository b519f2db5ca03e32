"""If another user takes the port of one stopped keeper out of three, `headrace run` kills the simulation.

Promised: a stranger gains nothing "by taking a stopped process's port", and new versions come while "a majority of
keepers and one trainer are up" (docs/reference/guarantees.md).

What happens: a standby keeper dies once, and another user listens on its port. Training goes on with the other two.
But the standby exits with 2 four times in a row ("Cannot listen"), and about 5 s later the launcher ends every process,
the simulation included, with no commit. `headrace slurm` gives up only if most keepers fail.

Cause: `Supervisor._judge` (launch/supervisor.py) sets `failure` for any process that it gives up on, and
`LocalRun.closed` (launch/local.py) raises on that.
"""

import subprocess
import time

import psutil
from _common import *


def squat(port):
    say("waiting")
    while True:
        try:
            server = socket.create_server(("127.0.0.1", port))
            break
        except OSError:
            time.sleep(0.002)
    say(server.getsockname())
    sys.stdin.read()


def check():
    import headrace

    with workplace() as place:
        command = run_command(place, "--keepers=3")
        launcher = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        try:
            await_training(place)
            standby = (headrace.status(place / "run")["keeper"] + 1) % 3
            (keeper,) = [
                c
                for c in psutil.Process(launcher.pid).children()
                if f"--index {standby}" in " ".join(c.cmdline())
            ]
            with stranger(squat, tcp_ports(keeper.pid)[0]) as other:
                hear(other)
                keeper.kill()
                hear(other)
                began = time.time()
                until(lambda: launcher.poll() is not None, 25)
                code, took_s, steps = launcher.poll(), time.time() - began, len(times(place, "steps", began))
                going_on = times(place, "puts", time.time() - 3) and times(place, "steps", time.time() - 3)
        finally:
            launcher.terminate()
            launcher.communicate()
    if code is not None:
        return (
            True,
            f"`headrace run` killed the simulation and exited with {code} after {took_s:.1f} s, in which {steps} steps were trained",
        )
    return (
        not going_on,
        f"the run {'went on' if going_on else 'stood still'}, with {steps} steps in {took_s:.0f} s",
    )


main(check)
