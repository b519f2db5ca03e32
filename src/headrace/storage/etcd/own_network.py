"""Makes a move in a network namespace of its own, when somebody else has a port that the keepers once had.

During a move, members call each other at their old addresses through a proxy (move.py). But etcd calls a
loopback address past any proxy, so the member must really listen there. That port may be the very reason for
the move: another user has it, or the run of which this one is a copy. In a new namespace every port is free.

This file is also the program that runs there.
"""

import errno
import os
import socket
import subprocess
import sys
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

import msgspec

from headrace.core.errors import HeadraceError
from headrace.core.settings.config import Config
from headrace.core.settings.run import Run
from headrace.storage.etcd.move import move_members
from headrace.storage.etcd.process import BARE_PYTHON, DIE_WITH_PARENT
from headrace.storage.etcd.settings import Address

# Runs before the program, since only a process with one thread can do this. An ordinary user first needs a
# namespace of users, in which it stays who it is.
ENTER_OWN_NETWORK = """
import ctypes, fcntl, os, socket, struct, sys
CLONE_NEWUSER, CLONE_NEWNET, SIOCSIFFLAGS, IFF_UP = 0x10000000, 0x40000000, 0x8914, 1
unshare, user, group = ctypes.CDLL(None).unshare, os.geteuid(), os.getegid()
if unshare(CLONE_NEWNET):
    if unshare(CLONE_NEWUSER | CLONE_NEWNET):
        sys.exit(1)
    maps = {"setgroups": "deny", "uid_map": f"{user} {user} 1", "gid_map": f"{group} {group} 1"}
    for name, text in maps.items():
        with open(f"/proc/self/{name}", "w") as file:
            file.write(text)
fcntl.ioctl(socket.socket(), SIOCSIFFLAGS, struct.pack("16sh22x", b"lo", IFF_UP))
os.execv(sys.argv[1], sys.argv[1:])
"""
IN_OWN_NETWORK = [*BARE_PYTHON, "-c", ENTER_OWN_NETWORK, *BARE_PYTHON, "-c"]


class MoveOrder(msgspec.Struct):
    """The arguments of `move_members`."""

    directory: str
    config: Config
    secret: bytes
    known: list[tuple[Address, int]]
    wanted: list[Address]


def needs_own_network(addresses: Iterable[Address]) -> bool:
    """Raises HeadraceError if a move from these peer addresses does, and this machine allows none."""
    if not (taken := [address.port for address in addresses if address.is_loopback and is_taken(address)]):
        return False
    if subprocess.run([*IN_OWN_NETWORK, ""], capture_output=True).returncode:
        raise HeadraceError(
            f"Ports {taken} are in use, and this machine gives a move no network namespace of its own: "
            "move the run once they are free, or on another machine. Nothing has been changed."
        )
    return True


def move_in_own_network(here: Run, known: Mapping[Address, int], wanted: Sequence[Address]) -> None:
    order = MoveOrder(str(here.directory), here.config, here.secret, list(known.items()), list(wanted))
    argv = [*IN_OWN_NETWORK, DIE_WITH_PARENT, str(os.getpid()), sys.executable, "-P", "-m", __name__]
    done = subprocess.run(argv, input=msgspec.msgpack.encode(order), stderr=subprocess.PIPE)
    if done.returncode:
        raise HeadraceError(
            done.stderr.decode(errors="replace").strip() or "The move was cut short: try again."
        )


def is_taken(address: Address) -> bool:
    own = address.to_bind()
    with socket.socket(socket.AF_INET6 if ":" in own.host else socket.AF_INET) as trial:
        trial.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            trial.bind(own)
        except OSError as error:
            return error.errno == errno.EADDRINUSE
    return False


def _main() -> None:
    order = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=MoveOrder)
    try:
        move_members(Run(Path(order.directory), order.config, order.secret), dict(order.known), order.wanted)
    except HeadraceError as error:
        sys.exit(str(error))


if __name__ == "__main__":
    _main()
