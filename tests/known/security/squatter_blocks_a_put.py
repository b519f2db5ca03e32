"""While a feeder is down, another user who takes its name can block the simulation inside `put`.

Promised (P1): no put blocks for more than 500 ms, "with every other part dead". A user who takes a feeder's name "gets no
data", and only blocks that feeder's restart (docs/reference/guarantees.md).

What happens: with no feeder, each put connects to the name, sees the wrong user, and closes its socket. A squatter that
is woken by the connection can send a descriptor before that close, and it has one try for each put. The close then closes
that descriptor too. If it is a TCP socket with SO_LINGER and unsent data, the rank waits for the time that the sender chose:
here 3 s, but it may be years.

Cause: `Doorbell._offer` (ring/handover.py) and `offer` (clients/c/src/handover.c) leave their socket open for reading,
though a rank never reads it.
"""

import subprocess
import time

from _common import *


def squat(name, seconds):
    server = socket.create_server("\0" + name[1:], family=socket.AF_UNIX)
    say("listening")
    while True:
        sink, slow = socket.socket(), socket.socket()
        sink.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
        sink.bind(("127.0.0.1", 0))
        sink.listen()
        slow.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
        slow.connect(sink.getsockname())
        slow.send(bytes(1 << 20), socket.MSG_DONTWAIT)
        slow.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, seconds))
        rights = [(socket.SOL_SOCKET, socket.SCM_RIGHTS, array.array("i", [slow.fileno()]))]
        while True:
            with socket.socket(
                fileno=server._accept()[0], family=socket.AF_UNIX, type=socket.SOCK_STREAM, proto=0
            ) as rank:
                try:
                    rank.sendmsg([b"x"], rights, socket.MSG_NOSIGNAL)
                except OSError:
                    continue  # the rank was quicker
                slow.close()
                time.sleep(seconds)
                break


def longest_put_s(run, linger_s, seconds):
    import numpy as np

    import headrace
    from headrace.core.run import Run

    longest_s, x = 0.0, np.zeros((1, 4), "f4")
    with (
        headrace.Producer(run) as out,
        stranger(squat, Run.open(run).local_address("feeder"), linger_s) as other,
    ):
        hear(other)
        stop_at, step = time.monotonic() + seconds, 0
        while (began := time.monotonic()) < stop_at and longest_s < 2:
            out.put(step := step + 1, x=x)
            longest_s = max(longest_s, time.monotonic() - began)
            while time.monotonic() < began + 0.01:  # the solver
                pass
    return longest_s, step


def check():
    os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])  # the squatter shares the rank's core
    with workplace() as place:
        subprocess.run(headrace_command("init", place / "run"), check=True, capture_output=True)
        control_s, _ = longest_put_s(place / "run", 0, 3)
        attacked_s, puts = longest_put_s(place / "run", 3, 30)
    if control_s > 1:
        raise CannotTell(f"a put took {control_s:.2f} s even with a descriptor that does not linger")
    return attacked_s > 2, f"the longest of {puts} puts took {attacked_s:.2f} s (control: {control_s:.3f} s)"


main(check)
