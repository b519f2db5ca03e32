"""Another user who holds a dead trainer's socket name stops the training for half an hour.

Promise (docs/reference/guarantees.md): "Without the run's secret, nobody on the same machine or network can
read a model or a sample, or command a process"; "Within a node: Unix sockets, open only to the same user";
"New versions come again once a majority of keepers and one trainer are up. Restarting processes is all it
takes." The one stated exception is a keeper's port.

What happens: a trainer's abstract socket name can be read in /proc/net/unix. When the run's only trainer
crashes, another user binds that name, and does nothing more. The launcher starts the trainer again, and it
trains. At its next crash the stager takes the stranger's socket for a trainer that is alive and busy, and may
hold a version later than the checkpoint. So the leader restores nothing, for `wait_for_trainer_s`, which is
1,800 s, and `status` tells the user to end a trainer that does not exist.
`control`: the other user binds some other name.

Cause: transport/presence.py, `count_trainers`, counts every seat to which it can connect, whoever holds it.
The roles' and launchers' names were mended for this (`local.count_ours`, `RoleNames`); the seats were not.
"""

import os
import signal
import socket
import time
from pathlib import Path

from _rig import CONTROL, Stranger, comes, init, launch, main, status, until, version

PATIENCE_S = 60
held = []


def datagram_names():
    rows = (row.split() for row in Path("/proc/net/unix").read_text().splitlines()[1:])
    return [
        row[7][1:] for row in rows if len(row) == 8 and row[4] == "0002" and row[7].startswith("@headrace")
    ]


def hold(names):
    for name in names:
        held.append(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
        held[-1].bind("\0" + name + "-other" * CONTROL)
    return len(held)


def crash():
    os.kill(pid := int(Path("trainer-0.pid").read_text()), signal.SIGKILL)
    until(lambda: Path("trainer-0.pid").read_text().strip() not in ("", str(pid)))
    return version("run")


def judge():
    init("run")
    launch("run")
    until(lambda: version("run") > 50)
    names = Stranger(datagram_names).leave()
    os.kill(int(Path("trainer-0.pid").read_text()), signal.SIGKILL)
    until(lambda: not datagram_names())
    stranger, before = Stranger(lambda: hold(names)), version("run")
    until(lambda: version("run") > before + 50)
    began, before = time.monotonic(), crash()
    if comes(lambda: version("run") > before + 20, PATIENCE_S):
        return False, f"training went on {time.monotonic() - began:.0f} s after the crash"
    waiting = status("run").get("waiting_for")
    stranger.leave()
    left_at = time.monotonic()
    until(lambda: version("run") > before + 20, 40)
    return True, (
        f"no new version for {PATIENCE_S} s after the trainer's restart, while another user held "
        f"{stranger.result} name(s); training went on {time.monotonic() - left_at:.0f} s after that user left. "
        f"It waited for: {waiting}"
    )


main(judge)
