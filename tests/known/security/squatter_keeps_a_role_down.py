"""Another user who takes a stopped feeder's or stager's name keeps it from starting, for as long as that user likes.

Promised: "Restarting processes is all it takes" to recover, and nobody without the secret can command a process.

What happens: the name of the role's abstract socket is in /proc/net/unix, and is the same at every start. Once another user has
bound it, the role exits with an error. That user gets no data. A keeper's ports can be taken in the same way.

Cause: `Run.local_address` (core/run.py) gives one name, and abstract names have no owner.
"""

import subprocess

from _common import *


def squat(name):
    with socket.socket(socket.AF_UNIX) as sock:
        sock.bind("\0" + name[1:])
        say("bound")
        sys.stdin.read()


def check():
    from headrace.core.run import Run

    with workplace() as place:
        subprocess.run(headrace_command("init", place / "run"), check=True, capture_output=True)
        with stranger(squat, Run.open(place / "run").local_address("feeder")) as other:
            hear(other)
            try:
                done = subprocess.run(
                    headrace_command("feeder", place / "run"), capture_output=True, text=True, timeout=10
                )
            except subprocess.TimeoutExpired:
                return False, "the feeder runs"
    return True, f"the feeder exited with {done.returncode}: {done.stderr.strip()}"


main(check)
