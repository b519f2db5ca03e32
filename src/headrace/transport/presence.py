"""How a stager knows of the trainers that are alive on its node, even if they have no link to it.

A trainer has no thread, so after its stager has been restarted it attaches again only at its next call, which
may be minutes away. Until then the new stager could not tell it from a dead one. So each trainer holds one of
its node's *seats*: an abstract Unix socket that carries nothing, and that the kernel frees when the process
ends. The stager counts the seats that are taken, but for any that another user holds: a name has no owner.
"""

import errno
import os
import socket
from collections.abc import Callable, Iterator
from weakref import WeakSet

from headrace.core.settings.run import Run
from headrace.transport.owners import held_by_others

SEATS = 256  # and so the most trainers on a node


class Seat:
    """A trainer's, from just before it first attaches until it has no more part in the run."""

    def __init__(self, run: Run, node: str, on_fork: Callable[[], None]) -> None:
        """`on_fork` is called in a forked child, to close whatever else would outlive the trainer there."""
        self._run, self._node, self.on_fork = run, node, on_fork
        self._sock: socket.socket | None = None
        _seats.add(self)

    def take(self) -> None:
        if self._sock is not None:
            return
        sock = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        sock.shutdown(socket.SHUT_RD)  # see local.py
        for address in _addresses(self._run, self._node):
            try:
                sock.bind(address)
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    raise
            else:
                self._sock = sock
                return
        sock.close()

    def release(self) -> None:
        sock, self._sock = self._sock, None
        if sock:
            sock.close()


def count_trainers(run: Run, node: str | None) -> int:
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as sock:
        taken = {address for address in _addresses(run, node) if sock.connect_ex(address) == 0}
    return len(taken - held_by_others(taken)) if taken else 0


def _addresses(run: Run, node: str | None) -> Iterator[str]:
    return ("\0" + run.local_address(f"trainer-{seat}", node)[1:] for seat in range(SEATS))


def _release_in_child() -> None:
    """Or a worker that outlives a trainer would keep the run waiting for it."""
    for seat in _seats:
        seat.release()
        seat.on_fork()


_seats: WeakSet[Seat] = WeakSet()
os.register_at_fork(after_in_child=_release_in_child)
