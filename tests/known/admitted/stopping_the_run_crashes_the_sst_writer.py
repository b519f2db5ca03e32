"""Ctrl-C on `headrace run`, while its bridge is joining, crashes the user's simulation.

Promised: training never stalls the simulation, and failure never raises into it. The guide says that a bridge that
is *killed* as it joins crashes its writer, and that Ctrl-C, SIGTERM and SIGHUP are put off to prevent it.
Happens: a writer answers a new reader only at the end of its next step. If that is more than 3 s away (the brief's
steps take 20 s), the launcher itself follows its SIGTERM with SIGKILL, and the writer dies at its next step.
The control ends the run in the same way after the bridge has joined.
Cause: bridge/stream.py, `_ends_put_off`, defers the signal for as long as `Open` waits, while launch/supervisor.py,
`Supervisor._end_all`, kills after TERM_GRACE_S = 3. The crash is in ADIOS2's `WriterParticipateInReaderOpen`.
"""

import contextlib
import signal
import subprocess
import sys
import time

import _tools as tools

LOOPBACK = {"NetworkInterface": "lo", "DataTransport": "WAN"}


def write(name):
    """A plain ADIOS2 program with the settings that the guide advises. It makes a step for each line of input."""
    sys.modules["torch"] = None
    import adios2
    import numpy as np

    library = adios2.Adios()
    io = library.declare_io("output")
    io.set_engine("SST")
    io.set_parameters(
        LOOPBACK | {"RendezvousReaderCount": "0", "QueueFullPolicy": "Discard", "QueueLimit": "2"}
    )
    with adios2.Stream(io, name, "w") as stream:
        for _ in sys.stdin:
            stream.begin_step()
            stream.write("phi", np.ones((8, 8), "f4"), [8, 8], [0, 0], [8, 8])
            stream.end_step()
            print(flush=True)


def writers_exit(scratch, lets_it_join):
    import psutil

    scratch.mkdir()
    (scratch / "bridge.toml").write_text(
        '[kinds.fields]\ntake = ["phi"]\n[sst]\n' + "".join(f'{k} = "{v}"\n' for k, v in LOOPBACK.items())
    )
    with tools.Processes() as processes:
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        writer = processes.start(tools.me("write", scratch / "stream"), **pipes)

        def step():
            if writer.poll() is None:
                print(file=writer.stdin, flush=True)
                writer.stdout.readline()
                time.sleep(0.3)

        step()
        bridge = " ".join([*tools.HEADRACE, "bridge", str(scratch / "stream"), str(scratch / "bridge.toml")])
        launcher = processes.start(
            [
                *tools.HEADRACE,
                "run",
                scratch / "run",
                "--simulation",
                bridge,
                "--training",
                " ".join(tools.me("train")),
            ],
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
        called = lambda: any(c.status == "ESTABLISHED" for c in psutil.Process(writer.pid).net_connections())
        tools.until(called, "the bridge to call the writer")
        time.sleep(1)
        for _ in range(3 * lets_it_join):
            step()
        launcher.send_signal(signal.SIGINT)
        with contextlib.suppress(subprocess.TimeoutExpired):
            launcher.wait(20)  # a step of the simulation
        for _ in range(3):
            step()
        if writer.poll() is None:
            writer.stdin.close()
        launcher.wait(30)
        return writer.wait(30)


def judge(scratch):
    if control := writers_exit(scratch / "control", lets_it_join=True):
        raise tools.CannotTell(f"the control's writer exited with {control}")
    code = writers_exit(scratch / "joining", lets_it_join=False)
    return code != 0, f"after Ctrl-C on `headrace run`, the simulation exited with {code} (control: 0)"


tools.main(judge, write=write, train=tools.train_plainly)
