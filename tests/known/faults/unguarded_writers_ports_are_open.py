"""6004. SST's ports are open in a simulation that is started by hand without `headrace guard`.

Promise (docs/reference/guarantees.md): strangers are kept out. One idle call to such a port holds the writer.

What happens, in a network of its own: an SST writer is started as a user would, and a caller with no secret
connects to its ports. In the control it is started under `headrace guard`.

Cause: SST listens on every interface, and nothing of Headrace's runs in such a process (transport/gate.py).
"""

import socket
from contextlib import suppress

import psutil
from _rig import CONTROL, HEADRACE, CannotTell, call, init, main, must, python, start, until

ADDRESS = "10.0.0.1"  # as another machine would call it: on loopback, the gate trusts this user
WRITER = """
import sys, time
sys.modules["torch"] = None  # which ADIOS2 would take seconds to load
import adios2

io = (library := adios2.Adios()).declare_io("io")
io.set_engine("SST")
io.set_parameters({"NetworkInterface": "lo", "RendezvousReaderCount": "0"})
with adios2.Stream(io, sys.argv[1], "w"):
    time.sleep(120)
"""


def check(top):
    init(top / "run")
    must(call(["ip", "address", "add", ADDRESS, "dev", "lo"]))
    guard = [*HEADRACE, "guard", "--run", top / "run"] * CONTROL
    writer = start([*guard, *python(top, "write.py", WRITER, top / "stream")], top / "log")
    until((top / "stream.sst").exists, "the stream to open", 30)
    sockets = psutil.Process(writer.pid).net_connections("tcp4")
    if not (ports := [each.laddr.port for each in sockets if each.status == psutil.CONN_LISTEN]):
        raise CannotTell("the writer listens on no port")
    answered = []
    for port in ports:
        with suppress(OSError), socket.create_connection((ADDRESS, port), 1):
            answered.append(port)
    return bool(answered), f"{len(answered)} of the writer's {len(ports)} port(s) took a call with no secret"


main(check)
