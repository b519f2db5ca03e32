"""Known bug N50: another user who takes a stopped keeper's port keeps the run from going on.

Promise (docs/reference/guarantees.md): "New versions come again once a majority of keepers and one trainer are
up. Restarting processes is all it takes." "Strangers" there states this as an exception.

What happens: a run has closed. Another user's program listens on its keeper's port, which by default is 7400
for every user's runs. The next `headrace run` then makes no version. `control`: it listens on another port.

Cause: keeper/service.py listens only at the address in run.toml, and launch/local.py, which owns all the
keepers, does not move them as a Slurm job does.
"""

import socket
import tomllib
from pathlib import Path

from _rig import CONTROL, Stranger, comes, init, launch, main, until, version

held = []


def judge():
    init("run")
    first = launch("run")
    until(lambda: version("run") > 20)
    Path("enough").touch()
    assert first.done().returncode == 0
    Path("enough").unlink()
    before = version("run")
    keeper = tomllib.loads(Path("run/run.toml").read_text())["run"].get("keepers", ["127.0.0.1:7400"])[0]
    port = int(keeper.rpartition(":")[2]) + 1000 * CONTROL
    Stranger(lambda: held.append(socket.create_server(("127.0.0.1", port))))
    second = launch("run")
    comes(lambda: second.poll() is not None or version("run") > before + 20, 45)
    if version("run") > before + 20:
        return False, f"with port {port} taken, training went on from version {before}"
    return (
        True,
        f"with port {port} taken, no version came after {before}; exit status {second.poll()}: {second.last_line}",
    )


main(judge)
