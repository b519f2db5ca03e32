"""Another user can keep `headrace run` from ever resuming a run on this machine, by binding one abstract name.

Promised: "Restarting processes is all it takes" to recover. Only the names of feeders and stagers are said to be open to
squatting (docs/reference/guarantees.md).

What happens: the launcher claims `@headrace-launcher-KEY`, which anybody can read in /proc/net/unix, and which is the
same at every launch. Once another user has bound it, `headrace run` refuses, and wrongly advises a new secret.

Cause: `claim_secret` (launch/rundir.py) does not ask who holds the name.
"""

import subprocess

from _common import *


def squat(names):
    held = [socket.socket(socket.AF_UNIX) for _ in names]
    for sock, name in zip(held, names):
        sock.bind("\0" + name[1:])
    say("bound")
    sys.stdin.read()


def check():
    import psutil

    with workplace() as place:
        with live_run(place):
            own = [c.laddr for c in psutil.Process().net_connections("unix") if c.laddr.startswith("@")]
        (place / "steps").unlink()
        with stranger(squat, [name for name in own if "-port-" not in name]) as other:
            hear(other)
            launcher = subprocess.Popen(
                run_command(place), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
            )
            try:
                until(lambda: times(place, "steps") or launcher.poll() is not None, 60)
                code, steps = launcher.poll(), times(place, "steps")
            finally:
                launcher.terminate()
                said = launcher.communicate()[1].strip().replace(str(place), "...")
    return not steps, "the run was resumed" if steps else f"`headrace run` exited with {code}: {said}"


main(check)
