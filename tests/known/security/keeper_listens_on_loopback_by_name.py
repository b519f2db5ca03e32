"""On a stock Debian or Ubuntu machine, a keeper that is named by its host name cannot be reached from any other machine.

Promised: `headrace init run --keepers alpha:7400,...`, then `headrace keeper` on alpha (docs/guides/machines.md).

What happens: those systems' installers put the line `127.0.1.1 alpha` in alpha's /etc/hosts. The keeper resolves its own
entry and listens on 127.0.1.1 alone. It takes charge and logs nothing amiss, but feeders, stagers and the other keepers are
refused for ever, so nothing is trained. Its etcd allows for such a line, and listens everywhere.

Cause: `_serve` (keeper/service.py) passes the name straight to `sockets.listen`; compare `Address.to_bind` in
storage/etcd/settings.py. `own_address` (transport/sockets.py) likewise gives out 127.0.0.1 for a stager or feeder on the
machine of a run's only keeper.
"""

import ctypes
import subprocess

from _common import *

CLONE_NEWNET = 0x40000000
ALPHA = "10.99.0.1"


def on_machine(hosts, *command):
    """The command, with that file as its /etc/hosts."""
    return ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', hosts, *command]


def reached(own_line):
    """Whether `status` finds the keeper, on its own machine and on another. One network serves for both."""
    with workplace() as place:
        (alpha := place / "alpha").write_text(f"127.0.0.1 localhost\n{own_line} alpha\n")
        (beta := place / "beta").write_text(f"127.0.0.1 localhost\n{ALPHA} alpha\n")
        subprocess.run(
            headrace_command("init", place / "run", "--keepers=alpha:7400"), check=True, capture_output=True
        )

        def is_live(hosts):
            said = subprocess.run(
                on_machine(hosts, *headrace_command("status", place / "run", "--json")), capture_output=True
            )
            return bool(said.stdout and json.loads(said.stdout).get("live"))

        keeper = subprocess.Popen(
            on_machine(alpha, *headrace_command("keeper", place / "run")), stderr=subprocess.DEVNULL
        )
        try:
            return until(lambda: is_live(alpha), 30), until(lambda: is_live(beta), 8)
        finally:
            keeper.terminate()
            keeper.wait()


def check():
    if ctypes.CDLL(None).unshare(CLONE_NEWNET):
        raise CannotTell("it needs a network namespace of its own")
    subprocess.run(f"ip link set lo up && ip address add {ALPHA}/32 dev lo", shell=True, check=True)
    if not all(reached(ALPHA)):
        raise CannotTell("the keeper was not reached even with its real address in /etc/hosts")
    here, elsewhere = reached("127.0.1.1")
    if not here and not elsewhere:
        raise CannotTell("the keeper did not start")
    return (
        not elsewhere,
        f"with `127.0.1.1 alpha` in its /etc/hosts, the keeper {'was' if elsewhere else 'could not be'} reached at {ALPHA}",
    )


main(check)
