"""Another user of the node can block a rank in `Producer.close()`, for as long as that user likes.

Promised (P1): no call, closing included, blocks the simulation for more than 500 ms, whatever happens elsewhere.

What happens: a rank listens on an abstract Unix socket, its "sign", and never accepts. Anybody can find that name in
/proc/net/unix, connect, and send a descriptor, which then lies in the socket's queue. Closing the sign closes that
descriptor too, on the rank's own thread. If it is a TCP socket with SO_LINGER and unsent data, the close waits for the
time that the sender chose: here 4 s, but it may be years.

Cause: `Doorbell._put_up_sign` and `Doorbell.close` in ring/handover.py; `put_up_sign` and `hr_hang_up` in
clients/c/src/handover.c, and so also Fortran and the ADIOS2 plugin.
"""

import os
import subprocess
import time

from _common import *


def leave(names, seconds):
    kept = [leave_a_lingering_socket(name, seconds) for name in names]
    say(sum(map(bool, kept)))
    sys.stdin.read()


def closing_s(run, linger_s):
    import numpy as np

    import headrace

    out = headrace.Producer(run)
    out.put(0, x=np.zeros((8, 4), "f4"))
    with stranger(leave, abstract_names(os.getpid()), linger_s, uses=[leave_a_lingering_socket]) as other:
        hear(other)
        began = time.monotonic()
        out.close()
        return time.monotonic() - began


def check():
    with workplace() as place:
        subprocess.run(headrace_command("init", place / "run"), check=True, capture_output=True)
        control, attacked = closing_s(place / "run", 0), closing_s(place / "run", 4)
    if control > 1.5:
        raise CannotTell(f"closing took {control:.2f} s even with a descriptor that does not linger")
    return (
        attacked > 2,
        f"close() took {attacked:.2f} s after one message from another user (control: {control:.2f} s)",
    )


main(check)
