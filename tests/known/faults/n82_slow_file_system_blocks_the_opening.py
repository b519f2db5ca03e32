"""N82. Opening a `Producer` waits for a slow file system with no bound.

Promise (P1): the 500 ms cover "opening and closing too".

What happens: opening run.toml takes 3 s, and so does `Producer()`. A lease that another process holds on the file
stands for the slow file system, as when a file server recalls one. The control has no lease.

Cause: `Producer._open` (producer/producer.py) reads the run's directory on the caller's thread.
"""

import subprocess
import time

from _rig import CONTROL, CannotTell, init, main, python

import headrace

HOLDER = """
import fcntl, signal, sys, time

signal.signal(signal.SIGIO, signal.SIG_IGN)
with open(sys.argv[1], "r+") as file:
    fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    print("held", flush=True)
    time.sleep(3)
"""


def opening_s(run):
    producer, began = headrace.Producer, time.monotonic()
    with producer(run):
        return time.monotonic() - began


def check(top):
    init(run := top / "run")
    took_s = opening_s(run)
    if not CONTROL:
        with subprocess.Popen(
            python(top, "hold.py", HOLDER, run / "run.toml"), stdout=subprocess.PIPE
        ) as holder:
            if not holder.stdout.readline():
                raise CannotTell("this file system has no leases")
            took_s = opening_s(run)
    return took_s > 1.5, f"opening took {took_s:.2f} s"


main(check)
