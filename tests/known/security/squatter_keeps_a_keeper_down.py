"""Another user who takes a stopped keeper's port keeps it from starting, for as long as that user likes.

Promised: "Restarting processes is all it takes" to recover, and nobody without the secret can keep a run from starting.

What happens: once another user listens at the keeper's address, the keeper exits with an error. That user gets no data.

Cause: a TCP port has no owner, and the keepers' addresses in run.toml are all that other processes have to go by.
"""

import subprocess

from _common import *


def squat(host, port):
    with socket.create_server((host, port)):
        say("bound")
        sys.stdin.read()


def check():
    from headrace.launch.rundir import create_run, free_keepers

    with workplace() as place:
        (place / "run").mkdir(mode=0o700)
        with free_keepers(1) as keepers:
            create_run(place / "run", {"run": {"keepers": keepers}})
        host, _, port = keepers[0].rpartition(":")
        with stranger(squat, host, int(port)) as other:
            hear(other)
            try:
                done = subprocess.run(
                    headrace_command("keeper", place / "run"), capture_output=True, text=True, timeout=10
                )
            except subprocess.TimeoutExpired:
                return False, "the keeper runs"
    return True, f"the keeper exited with {done.returncode}: {done.stderr.strip()}"


main(check)
