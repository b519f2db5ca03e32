"""Known bug N47: a team's ports ask for no secret.

Promise (docs/guarantees.md): "Without the run's secret, nobody can read your data or command a process."
docs/reference/guarantees.md, "Strangers", states this as an exception.

What happens: a team of two is started by `torchrun --standalone`, as docs/guides/teams.md advises. Another user
connects to its ports, and sends nothing to Gloo's, which keep the connection. torchrun's store, in which the
team's members look up each other's addresses, listens on every interface, and tells that user how many keys it
has. With the argument `launcher` the team is started by `--team 2`, which has Gloo's ports only.
`control`: one trainer and no team, which has no port.

Cause: trainer/team/mesh.py, `_start_group`, uses torchrun's TCPStore and Gloo's TCP transport as they are.
"""

import socket
import sys
from datetime import timedelta
from pathlib import Path

import torch.distributed as dist
from _rig import CONTROL, TRAINING, Stranger, init, launch, listeners, main, python, until, version

TEAM = (
    TRAINING.replace("model = torch", "mesh = headrace.team_mesh()\nmodel = torch")
    .replace("evaluate=loss_of", "mesh=mesh")
    .replace("loss.backward()", "trainer.backward(loss)")
)


def stays_open(port):
    """Headrace's own ports hang up on a caller that proves nothing."""
    try:
        with socket.create_connection(("127.0.0.1", port), 15) as sock:
            return bool(sock.recv(1))
    except TimeoutError:
        return True
    except OSError:
        return False


def count_keys(port):
    try:
        return dist.TCPStore("127.0.0.1", port, is_master=False, timeout=timedelta(seconds=3)).num_keys()
    except RuntimeError:
        return None


def judge():
    Path("team.py").write_text(TRAINING if CONTROL else TEAM)
    init("run")
    if CONTROL or "launcher" in sys.argv:
        launch("run", "--team", 1 if CONTROL else 2, training=python("team.py"))
    else:
        socket.sethostname("localhost")
        torchrun = "-m", "torch.distributed.run", "--standalone", "--nproc-per-node", 2
        launch("run", training=python(*torchrun, "team.py"))
    until(lambda: version("run") > 20)
    theirs = [each for each in listeners() if "team.py" in each[2]]
    stores = {
        f"{at}:{port}": Stranger(lambda: count_keys(port)).leave()
        for at, port, by in theirs
        if "distributed.run" in by
    }
    gloo = [
        f"{at}:{port}"
        for at, port, by in theirs
        if "distributed.run" not in by and Stranger(lambda: stays_open(port)).leave()
    ]
    answered = {where: keys for where, keys in stores.items() if keys is not None}
    return bool(answered or gloo), (
        f"{len(gloo)} port(s) of the trainers {gloo} kept another user's connection for 15 s, and "
        f"{len(answered)} store(s) told that user their number of keys {answered}"
    )


main(judge)
