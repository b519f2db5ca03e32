"""A bridge whose writer does not answer hangs for ever, in silence, past `wait_s` and `silence_s`, deaf to SIGTERM.

Promised (docs/guides/adios2-and-openpmd.md): after `silence_s` "with no step the bridge dies, by SIGALRM. Set it if the
writer's node could vanish"; `wait_s` bounds the wait for a writer; a mistake gives a sentence that names the fix (O11).

What happens: a bridge calls a running writer, whose node freezes (SIGSTOP here) before that step's end. The bridge
stays in `Open` with an empty log, and ignores SIGTERM and Ctrl-C.
The control's writer is not frozen.

No fault is needed if the bridge has adios2 2.13, which `pip install 'headrace[bridge]'` allows: its SST cannot speak
with the 2.11 inside openPMD-api's wheel, so the guide's own example hangs like this. ADIOS2 prints "this likely means
a version mismatch", but nobody gets to see it. The argument `openpmd` shows that, where 2.13 is installed.

Cause: `SstStream._open` (src/headrace/bridge/stream.py) sets no alarm around `Open`, and puts signals off during it;
`VerboseLog` sends ADIOS2's standard error to a file in memory; `_check_adios` accepts any 2.x from 2.12 on.
"""

import os
import signal
import subprocess
import sys
import time

import _common as common

OPENPMD = """
import json, sys, numpy as np, openpmd_api as io
settings = {"adios2": {"engine": {"parameters": {"NetworkInterface": "lo", "DataTransport": "WAN"}}}}
series = io.Series(sys.argv[1] + ".sst", io.Access.create_linear, json.dumps(settings))
for step in range(5):
    iteration, values = series.snapshots()[step], np.ones((16, 16), "f4")
    iteration.meshes["rho"].reset_dataset(io.Dataset(values.dtype, values.shape))
    iteration.meshes["rho"][:, :] = values
    iteration.close()
series.close()
"""
PLAIN = """
import sys, time, numpy as np, adios2
adios = adios2.Adios()
io = adios.declare_io("output")
io.set_engine("SST")
io.set_parameters({"NetworkInterface": "lo", "DataTransport": "WAN", "RendezvousReaderCount": "0"})
with adios2.Stream(io, sys.argv[1], "w") as stream:
    time.sleep(5.5)
    for _ in stream.steps(5):
        stream.write("rho", np.ones((16, 16), "f4"), [16, 16], [0, 0], [16, 16])
"""
FILE = """
wait_s = 6
silence_s = 6
[kinds.fields]
tile = [16, 16]
[sst]
NetworkInterface = "lo"
DataTransport = "WAN"
"""


def check(tmp):
    (tmp / "bridge.toml").write_text(FILE)
    write = common.python(tmp, "writer.py", OPENPMD if "openpmd" in sys.argv[1:] else PLAIN, tmp / "sim")
    read = [
        sys.executable,
        "-m",
        "headrace",
        "bridge",
        tmp / "sim",
        tmp / "bridge.toml",
        "--run",
        tmp / "run",
    ]
    if (made := common.command_line("init", tmp / "run"))[0]:
        return 2, f"could not tell: {made[1]}"
    with (tmp / "log").open("w") as log, subprocess.Popen(write, env=os.environ | common.ENV) as writer:
        try:
            while not (tmp / "sim.sst").exists():
                if writer.poll() is not None:
                    return 2, "could not tell: the writer failed"
                time.sleep(0.1)
            with subprocess.Popen(read, env=os.environ | common.ENV, stdout=log, stderr=log) as bridge:
                try:
                    if not sys.argv[1:]:
                        time.sleep(4.5)
                        writer.send_signal(signal.SIGSTOP)
                    code = bridge.wait(30)
                except subprocess.TimeoutExpired:
                    bridge.terminate()
                    time.sleep(3)
                    deaf = " and then ignored SIGTERM" if bridge.poll() is None else ""
                    said = (tmp / "log").read_text()
                    return (
                        1,
                        f"with wait_s and silence_s at 6 the bridge hung for 30 s{deaf}; it said {said!r}",
                    )
                finally:
                    bridge.kill()
        finally:
            writer.kill()
    return 0, f"the bridge exited with {code}: {(tmp / 'log').read_text().strip()[-300:]!r}"


common.main(check)
