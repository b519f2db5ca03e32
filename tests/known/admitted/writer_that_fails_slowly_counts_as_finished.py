"""A simulation behind the bridge that takes over 10 s to fail counts as finished, and `headrace run` exits with 0.

Promised: exit 0 means that the simulation ended normally, or was stopped on request.
Happens: a writer that was started apart from the launcher raises inside its `with` block, spends 20 s on a last
dump of its state, and exits with 1. A writer on another node counts as finished however soon it fails.
Cause: ADIOS2's `Stream.__exit__` closes the stream whatever the exception, so only the exit status tells. The bridge
waits `EXIT_S` for that (bridge/stream.py), since a healthy writer may compute on for hours.
"""

import atexit
import shlex
import subprocess
import sys
import time

import _tools as tools

LOOPBACK = {"NetworkInterface": "lo", "DataTransport": "WAN"}


def write(name):
    sys.modules["torch"] = None
    import adios2
    import numpy as np

    atexit.register(time.sleep, 20)
    library = adios2.Adios()
    io = library.declare_io("output")
    io.set_engine("SST")
    io.set_parameters(LOOPBACK)
    with adios2.Stream(io, name, "w") as stream:
        for _ in range(3):
            stream.begin_step()
            stream.write("phi", np.ones((8, 8), "f4"), [8, 8], [0, 0], [8, 8])
            stream.end_step()
        raise FloatingPointError("the solver diverged")


def judge(scratch):
    import headrace

    sst = "".join(f'{key} = "{value}"\n' for key, value in LOOPBACK.items())
    (scratch / "bridge.toml").write_text(f'[kinds.fields]\ntake = ["phi"]\n[sst]\n{sst}')
    bridge = shlex.join([*tools.HEADRACE, "bridge", str(scratch / "stream"), str(scratch / "bridge.toml")])
    programs = ["--simulation", bridge, "--training", shlex.join(tools.me("train"))]
    with tools.Processes() as processes:
        writer = processes.start(tools.me("write", scratch / "stream"), stderr=subprocess.PIPE, text=True)
        launcher = processes.start([*tools.HEADRACE, "run", scratch / "run", *programs])
        if "diverged" not in (said := writer.communicate(timeout=90)[1]):
            raise tools.CannotTell(f"the writer did not get as far as its failure: {said[-300:]}")
        code = launcher.wait(60)
    if not headrace.Ledger.open(scratch / "run").totals()["used"]:
        raise tools.CannotTell("nothing was trained on")
    return code == 0, f"the simulation exited with {writer.returncode}, and `headrace run` with {code}"


tools.main(judge, write=write, train=tools.train_plainly)
