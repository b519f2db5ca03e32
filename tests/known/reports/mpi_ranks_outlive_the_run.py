"""After `headrace stop`, `headrace run --mpi` exits with 0 and leaves the simulation's ranks running for ever.

Promised (docs/reference/commands.md): it "leaves no process behind". `LocalRun`: "leaving ends every process".

What happens: the tutorial's kind of simulation runs under `mpirun -n 2`. It takes its rank from mpirun's variables
and never calls MPI_Init. After a stop the launcher sends SIGKILL to mpirun alone, and both ranks go on, as
children of init. SIGKILL or SIGHUP to the launcher leaves them too. Open MPI gives each rank a process group of
its own, and ends them only if it gets a signal that it can catch.

Cause: launch/supervisor.py, `Supervisor.end` and `_signal`, and launch/parent_death.py, kill only the child's own
process group, and with SIGKILL at once.
"""

import os
import shlex
import shutil
import signal
import sys
import time
from pathlib import Path

from _rig import Place, conclude, last_lines, python, until, wait

if not shutil.which("mpirun"):
    conclude(2, "There is no mpirun.")


def is_rank(pid):
    try:
        return b"noted.py" in Path(f"/proc/{pid}/cmdline").read_bytes()
    except OSError:
        return False


with Place() as place:
    note = 'import os; open(f"{os.getpid()}.pid", "w").close()\n'
    place.write("noted.py", note + (place.path / "simulate.py").read_text())
    mpirun = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n", "2"]
    simulation = shlex.join([*mpirun, sys.executable, "noted.py", "2400"])
    launcher = place.start(
        "run", "run", "--mpi", "--ranks", 2, "--simulation", simulation, "--training", python("train.py")
    )
    trained = until(lambda: place.status("run").get("version", 0) > 10, 40)
    pids = [int(path.stem) for path in place.path.glob("*.pid")]
    try:
        if not trained or len(pids) != 2:
            conclude(2, f"The run did not start: {last_lines(launcher.said())}")
        place.run("stop", "run")
        code = wait(launcher, 40)
        time.sleep(10)
        left = [pid for pid in pids if is_rank(pid)]
    finally:
        for pid in filter(is_rank, pids):
            os.kill(pid, signal.SIGKILL)
if code is None:
    conclude(2, "The launcher did not end.")
conclude(
    int(bool(left)), f"10 s after the launcher exited with {code}, {len(left)} of 2 ranks were still running."
)
