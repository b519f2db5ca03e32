"""If the launcher is killed outright, a simulation that a script runs under `timeout` goes on running.

Promised (docs/reference/commands.md): it "leaves no process behind".

What happens: the simulation's command is a script that runs it under `timeout`, which makes a process group of its own.
The launcher gets SIGKILL. The script dies, and the simulation runs on. With `control`, there is no `timeout`.

Cause: launch/parent_death.py, `guard` kills only the groups that the launcher made, and not their descendants.
"""

import os
import shlex
import signal
import sys
from pathlib import Path

from _rig import Place, conclude, last_lines, python, until


def is_rank(pid):
    try:
        return b"noted.py" in Path(f"/proc/{pid}/cmdline").read_bytes()
    except OSError:
        return False


with Place() as place:
    note = 'import os; open(f"{os.getpid()}.pid", "w").close()\n'
    place.write("noted.py", note + (place.path / "simulate.py").read_text())
    wrapper = "" if "control" in sys.argv else "timeout 120"
    script = shlex.join(["sh", "-c", f"{wrapper} {python('noted.py', 2400)}; echo done"])
    launcher = place.start("run", "run", "--simulation", script, "--training", python("train.py"))
    trained = until(lambda: place.status("run").get("version", 0) > 10, 40)
    pids = [int(path.stem) for path in place.path.glob("*.pid")]
    try:
        if not trained or not any(map(is_rank, pids)):
            conclude(2, f"The run did not start: {last_lines(launcher.said())}")
        launcher.kill()
        ended = until(lambda: not any(map(is_rank, pids)), 10)
    finally:
        for pid in filter(is_rank, pids):
            os.kill(pid, signal.SIGKILL)
if ended:
    conclude(0, "The simulation died with the launcher.")
conclude(1, "10 s after the launcher was killed, the simulation was still running.")
