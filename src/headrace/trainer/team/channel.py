"""The team's own links: a Unix socket from each teammate to the captain.

They are apart from PyTorch's process groups, whose watchdog would end a team that waits long for a batch, and
which may never notice a death. Only processes of the same user are let in, so what they send is pickled.
"""

import contextlib
import mmap
import os
import pickle
import select
import socket
from collections import deque
from collections.abc import Callable
from typing import Any, NoReturn, TypeVar

import numpy as np
import torch.distributed as dist

from headrace.core import memory_files
from headrace.core.columns import Bytes
from headrace.core.errors import HeadraceError
from headrace.transport import local

T = TypeVar("T")

SILENCE_MS = 100
NOTE, BROKEN = "note", "broken"
ENDED = "A teammate has ended, so this trainer must too: see its error, and start the whole team again."
ONE_NODE = (
    "A team's trainers must all be on one node: let headrace.team_mesh start the process group, or run "
    "`headrace guard torchrun --standalone` on each node."
)


class TeamBroken(HeadraceError):
    """Its trainers are no longer in lockstep. Nothing mends that: all end, and the team starts again."""


class Channel:
    """For one thread at a time. Every teammate makes it at the same point."""

    def __init__(self) -> None:
        self.number, self.size = dist.get_rank(), dist.get_world_size()
        self.notes: deque[Any] = deque()  # those that have been read
        self.why_broken = ""
        self.sockets: list[socket.socket] = []  # the captain's, to each of the others; or one, to the captain
        self.sockets += self._connect()

    def exchange(self, what: str, value: T, on_silence: Callable[[], None] | None = None) -> list[T]:
        """Every teammate's value. It returns only once all have come this far, and each says for `what`."""
        if self.number:
            self._write(self.sockets, what, value)
            return list(self._read_next(self.sockets[0], what, on_silence))
        values = [value, *(self._read_next(sock, what, on_silence) for sock in self.sockets)]
        self._write(self.sockets, what, values)
        return values

    def hand_out(self, fds: list[int]) -> list[int]:
        """Every teammate gets the captain's descriptors, as copies that are its own to close."""
        count = self.exchange("descriptors", len(fds))[0]
        try:
            if self.number:
                copies = socket.recv_fds(self.sockets[0], 1, count)[1]
            else:
                copies = [*map(os.dup, fds)]
                for sock in self.sockets:
                    socket.send_fds(sock, [b"\0"], fds)
        except OSError:
            self.give_up(ENDED)
        for fd in copies:
            os.set_inheritable(fd, False)
        return copies if len(copies) == count else self.give_up(ENDED)

    def shared_memory(self, nbytes: int) -> Bytes:
        """Zeros that the whole team has mapped, and that go with the last mapping."""
        with open(memory_files.create("headrace-team"), "wb") as own:
            own.truncate(nbytes)
            with open(self.hand_out([own.fileno()])[0], "r+b") as captains:
                return np.frombuffer(mmap.mmap(captains.fileno(), nbytes), np.uint8)

    def tell(self, note: Any) -> None:
        """From the captain to all, or from another to it. A note is dropped if sending it might block."""
        self._write([sock for sock in self.sockets if is_ready(sock, select.POLLOUT)], NOTE, note)

    def read_notes(self) -> None:
        """Without waiting. Whatever follows a teammate's part in the next exchange is left for that."""
        for sock in self.sockets:
            with contextlib.suppress(OSError):
                while sock.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT) == b"\1":
                    self.notes.append(self._read(sock)[1])

    def give_up(self, why: str) -> NoReturn:
        """Tells the others why, and hangs up."""
        if not self.why_broken:
            self.why_broken = why
            for sock in self.sockets:
                with contextlib.suppress(OSError):
                    sock.send(_frame(BROKEN, why), socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)
                with contextlib.suppress(OSError):
                    sock.shutdown(socket.SHUT_RDWR)
        raise TeamBroken(self.why_broken) from None

    def close(self) -> None:
        for sock in self.sockets:
            sock.close()

    def _connect(self) -> list[socket.socket]:
        names = [f"\0headrace-team-{os.urandom(16).hex()}"]
        own, reached = socket.socket(socket.AF_UNIX), [False] * self.size
        own.settimeout(None)
        if not self.number:
            own.bind(names[0])
            own.listen()
        dist.broadcast_object_list(names, 0)
        dist.all_gather_object(
            reached, not self.number or (not own.connect_ex(names[0]) and local.same_user(own))
        )
        if not all(reached):
            own.close()
            raise HeadraceError(ONE_NODE)
        if self.number:
            self._write([own], "number", self.number)
            return [own]
        others: dict[int, socket.socket] = {}
        with contextlib.ExitStack() as exits:
            exits.callback(local.close, own)
            while len(others) < self.size - 1:
                if local.same_user(sock := own.accept()[0]):
                    sock.settimeout(None)
                    others[self._read(sock)[1]] = sock
                else:
                    local.close(sock)
        return [others[number] for number in sorted(others)]

    def _write(self, sockets: list[socket.socket], what: str, value: Any) -> None:
        if self.why_broken:
            self.give_up("")
        frame = _frame(what, value) if sockets else b""
        for sock in sockets:
            with contextlib.suppress(OSError):  # the next read finds that it has hung up, and why
                sock.sendall(frame, socket.MSG_NOSIGNAL)

    def _read_next(self, sock: socket.socket, expected: str, on_silence: Callable[[], None] | None) -> Any:
        while True:
            while on_silence and not is_ready(sock, select.POLLIN, SILENCE_MS):
                on_silence()
            if (read := self._read(sock))[0] != NOTE:
                break
            self.notes.append(read[1])
        if read[0] == BROKEN:
            self.give_up(read[1])
        if read[0] != expected:
            self.give_up(
                f"The team is out of step, with a trainer at {read[0]!r} and the captain at {expected!r}, as "
                "after an error in only some of them: see that error, and start the whole team again."
            )
        return read[1]

    def _read(self, sock: socket.socket) -> tuple[str, Any]:
        nbytes = int.from_bytes(self._read_bytes(sock, 9)[1:], "little")
        what, value = pickle.loads(self._read_bytes(sock, nbytes))
        return what, value

    def _read_bytes(self, sock: socket.socket, nbytes: int) -> bytearray:
        left = memoryview(data := bytearray(nbytes))
        with contextlib.suppress(OSError):
            while len(left) and (count := sock.recv_into(left)):
                left = left[count:]
        return self.give_up(ENDED) if len(left) else data


def _frame(what: str, value: Any) -> bytes:
    body = pickle.dumps((what, value), pickle.HIGHEST_PROTOCOL)
    return bytes([what == NOTE]) + len(body).to_bytes(8, "little") + body


def is_ready(sock: socket.socket, event: int, wait_ms: int = 0) -> bool:
    (poll := select.poll()).register(sock, event)
    return bool(poll.poll(wait_ms))
