"""Known bug N49: with the bridge, SST's ports listen on every interface and ask for no secret.

Promise (docs/reference/guarantees.md): "Every connection, etcd's included, proves that it knows the run's
secret ... The one exception to both is inside a team."

What happens: the writer and the bridge are both given `NetworkInterface = "lo"`, and the run's keeper is on
loopback. Yet a second machine can connect to two ports of the simulation and two of the bridge. It hangs up at
once. `control`: the same run with no bridge, of whose ports that machine can reach none.

Cause: bridge/stream.py, `SstStream`: ADIOS2's SST binds 0.0.0.0, and its only guard is the contact file.
"""

import subprocess
import sys

import _bridge
from _rig import CONTROL, init, launch, listeners, main, until, version

KNOCK = "import socket, sys; socket.create_connection(('10.77.0.1', int(sys.argv[1])), 2).close()"


def second_machine():
    """The start of a command that runs there."""
    holder = subprocess.Popen(
        ["unshare", "--net", "sh", "-c", "echo; exec sleep 200"], stdout=subprocess.PIPE
    )
    holder.stdout.readline()
    there = ["nsenter", "--net", "--target", str(holder.pid)]
    for where, command in (
        ([], f"link add here type veth peer name there netns {holder.pid}"),
        ([], "address add 10.77.0.1/24 dev here"),
        ([], "link set here up"),
        (there, "address add 10.77.0.2/24 dev there"),
        (there, "link set there up"),
    ):
        subprocess.run([*where, "ip", *command.split()], check=True)
    return there


def judge():
    there = second_machine()
    if CONTROL:
        init("run")
        launch("run")
        until(lambda: version("run") > 10)
    else:
        _bridge.start()
    ports = listeners()
    knock = [*there, sys.executable, "-I", "-S", "-c", KNOCK]
    reached = [
        by for _, port, by in ports if not subprocess.run([*knock, str(port)], capture_output=True).returncode
    ]
    bridges = sum(" bridge " in by for by in reached)
    return bool(reached), (
        f"a second machine could connect to {len(reached)} of the run's {len(ports)} ports: "
        f"{bridges} of the bridge's, and {len(reached) - bridges} of the simulation's"
    )


main(judge)
