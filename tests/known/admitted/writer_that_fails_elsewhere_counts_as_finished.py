"""A simulation that fails out of its bridge's sight, as on another node, counts as finished, and `headrace run` exits with 0.

Promised: exit 0 means that the simulation ended normally, or was stopped on request.
Happens: a writer raises inside its `with` block, and exits with 1. The run is in a namespace of process ids of its own, which
stands for another node. In the `control` it is not.
Cause: ADIOS2's `Stream.__exit__` closes the stream whatever the exception, so only the exit status tells, and
bridge/writer_process.py can learn that only of a process that it sees.
"""

import shlex
import subprocess
import sys

import _tools as tools

LOOPBACK = {"NetworkInterface": "lo", "DataTransport": "WAN"}
UNSHARE = ["unshare", "--map-root-user", "--pid", "--mount-proc", "--kill-child"]


def write(name):
    sys.modules["torch"] = None
    import adios2
    import numpy as np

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

    apart = [] if "control" in sys.argv else UNSHARE
    if subprocess.run([*apart, "true"]).returncode:
        raise tools.CannotTell("this user may not make namespaces")
    sst = "".join(f'{key} = "{value}"\n' for key, value in LOOPBACK.items())
    (scratch / "bridge.toml").write_text(f'[kinds.fields]\ntake = ["phi"]\n[sst]\n{sst}')
    bridge = shlex.join([*tools.HEADRACE, "bridge", str(scratch / "stream"), str(scratch / "bridge.toml")])
    programs = ["--simulation", bridge, "--training", shlex.join(tools.me("train"))]
    with tools.Processes() as processes:
        writer = processes.start(tools.me("write", scratch / "stream"), stderr=subprocess.PIPE, text=True)
        launcher = processes.start([*apart, *tools.HEADRACE, "run", scratch / "run", *programs])
        if "diverged" not in (said := writer.communicate(timeout=90)[1]):
            raise tools.CannotTell(f"the writer did not get as far as its failure: {said[-300:]}")
        code = launcher.wait(60)
    if not headrace.Ledger.open(scratch / "run").totals()["used"]:
        raise tools.CannotTell("nothing was trained on")
    return code == 0, f"the simulation exited with {writer.returncode}, and `headrace run` with {code}"


tools.main(judge, write=write, train=tools.train_plainly)
