"""One connection that says nothing, from anybody, blocks a bridged simulation for as long as it stays open.

Promises (docs/reference/guarantees.md): P1, "The simulation is never blocked for more than 500 ms a step";
"Every connection, etcd's included, proves that it knows the run's secret ... The one exception to both is
inside a team". docs/guides/adios2-and-openpmd.md says only that SST "lets in whoever has read STREAM.sst", and
that "`--writer` sees to that".

What happens: the bridge starts the writer by `--writer`, with the advised settings, so the contact file is
private. Another user connects to the writer's ports, which listen on every interface, and sends nothing, as a
monitor's probe or a forgotten `telnet` would. The simulation stands in its step until that user hangs up, and
the run's verdict stays "Healthy". With the argument `bridge` the connections go to the bridge's own two ports,
which no document names, and every step of that time is skipped. `control`: the user hangs up at once.

Cause: bridge/stream.py, `SstStream`, and bridge/writer.py, `StreamWriter`, leave SST's ports open to all. SST
reads a new caller's first bytes on its only network thread, with no time limit.
"""

import socket
import sys
import time

import _bridge
from _rig import CONTROL, Stranger, listeners, main, status

HOLD_S = 10
held = []


def connect(ports):
    for port in ports:
        try:
            held.append(socket.create_connection(("127.0.0.1", port), 2))
        except OSError:
            continue
        if CONTROL:
            held[-1].close()
    return len(held)


def judge():
    _bridge.start()
    ports = [
        port
        for _, port, by in listeners()
        if "write.py" in by and (" bridge " in by) == ("bridge" in sys.argv)
    ]
    time.sleep(2)
    skipped, first = status("run").get("skipped_steps", 0), len(_bridge.blocks_s())
    stranger = Stranger(lambda: connect(ports))
    time.sleep(HOLD_S)
    steps = len(_bridge.blocks_s()) - first
    stranger.leave()
    time.sleep(5)
    worst_s, skipped = max(_bridge.blocks_s()[first:]), status("run").get("skipped_steps", 0) - skipped
    return worst_s > 2 or skipped > 30, (
        f"beside {stranger.result} connection(s) the simulation made {steps} steps in {HOLD_S} s; its worst step "
        f"was blocked for {1000 * worst_s:.0f} ms, and {skipped} steps were skipped"
    )


main(judge)
