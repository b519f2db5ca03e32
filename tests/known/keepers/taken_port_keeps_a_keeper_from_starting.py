"""A program that takes a crashed keeper's port keeps it from starting again.

The promise: new versions come once a majority of keepers and one trainer are up, and restarting is all it takes.
In the control, the program takes another port.

The cause: the other processes know a keeper only by its address in run.toml, and anybody may bind a free port.
"""

import socket
import time

from _rig import CONTROL, main, until


def judge(c):
    c.begin(1)
    c.kill("keeper-0")
    with socket.create_server(("127.0.0.1", 7400 + 100 * CONTROL)):
        c.keeper(0)
        since = time.time() + 1
        until(60, lambda: not c.is_alive("keeper-0") or c.contributors(since), "a version, or an exit")
    return not c.is_alive("keeper-0"), c.log("keeper-0").splitlines()[-1]


main(judge)
