"""A process with many puppets. Links among them may skip the kernel, which leaves the keepers the cores."""

import os
import resource
from collections import deque
from collections.abc import Callable, MutableSequence
from functools import partial
from pathlib import Path
from unittest.mock import patch

from benchmarks.control.puppets import FeederPuppet, shared_routes
from benchmarks.topology.roles import die_with_parent
from headrace.core.host import NOTHING, Receiver
from headrace.core.settings.run import Run
from headrace.stager import view
from headrace.transport.host import RealHost
from headrace.transport.link import SocketLink
from headrace.transport.loop import Loop
from headrace.transport.sockets import Endpoint, resolve

NICENESS, COUNT_EVERY_S = 2, 0.25
MOST_CALLS, CALL_EVERY_S = 48, 0.005


class Pipe:
    """Implements core.host.Link, for two puppets of one process. Messages are passed as they are."""

    backlog = received = 0

    def __init__(self, host: "NearHost", receiver: Receiver) -> None:
        self._host, self.receiver, self.peer = host, receiver, self
        host.pipes.add(self)

    def send(self, message) -> None:
        if self in self._host.pipes:
            self._host.loop.soon(partial(self.peer._deliver, message))

    def close(self) -> None:
        if self in self._host.pipes:
            self._host.pipes.remove(self)
            self._host.loop.soon(partial(self.peer._deliver, None))

    finish = close

    def _deliver(self, message) -> None:
        if self in self._host.pipes and message is None:
            self._host.pipes.remove(self)
            self.receiver.on_down(self)
        elif self in self._host.pipes:
            self.receiver.on_message(self, message, NOTHING)


class Calls:
    """A process's calls to keepers, of which only so many are open at a time: more than a keeper takes in.

    The rest wait here, as they would in the keeper's kernel. Thousands of nodes have a core each to call
    with, and one process that made all their calls at once would be too late for every answer.
    """

    def __init__(self, loop: Loop) -> None:
        self.waiting: deque[tuple[SocketLink, Endpoint]] = deque()
        self._loop, self._open = loop, []
        self._tick()

    def _tick(self) -> None:
        self._loop.after(CALL_EVERY_S, self._tick)
        self._open = [link for link in self._open if not link.closed and not link.proved]
        while self.waiting and len(self._open) < MOST_CALLS:
            link, endpoint = self.waiting.pop()
            if not link.closed:
                link.connect(endpoint)
                self._open.append(link)


class NearHost(RealHost):
    def __init__(self, run: Run, loop: Loop, calls: Calls, near: dict | None) -> None:
        """`near` has the process's listeners by address. Without it, every link is a socket."""
        super().__init__(run, loop)
        self.pipes: set[Pipe] = set()
        self._near, self._calls, self._keepers = near, calls, run.config.run.keepers

    def listen(self, address: str, receiver: Receiver, *, limit: int) -> str:
        address = super().listen(address, receiver, limit=limit)
        if self._near is not None:
            self._near[address] = self, receiver
        return address

    def dial(self, address: str, receiver: Receiver, *, bulk: bool = False):
        if address in self._keepers:
            link = SocketLink(self._network, address, receiver, tls=True)
            self._calls.waiting.append((link, resolve(address)))
            return link
        if not self._near or address not in self._near:
            return super().dial(address, receiver, bulk=bulk)
        ours, theirs = Pipe(self, receiver), Pipe(*self._near[address])
        ours.peer, theirs.peer = theirs, ours
        return ours

    def sockets(self) -> int:
        return super().sockets() + len(self.pipes) + 1  # with the listener


def stagers(numbers: range, puppet: Callable, new_host: Callable, run: Run) -> list:
    """Rows keep within racks, so a process is one."""
    return [puppet(new_host(), run, number, f"rack-{numbers[0]}") for number in numbers]


def feeders(numbers: range, new_host: Callable, run: Run) -> list:
    return [FeederPuppet(new_host(), run, number) for number in numbers]


def play(directory: Path, cast: Callable, is_wired: bool, most_sockets: MutableSequence[int]) -> None:
    """Runs until it is killed. It raises `most_sockets[0]` to what any of its puppets has."""
    die_with_parent()
    os.nice(NICENESS)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    patch.object(view, "Routes", shared_routes).start()
    run, loop = Run.open(directory), Loop()
    puppets = cast(partial(NearHost, run, loop, Calls(loop), None if is_wired else {}), run)

    def count() -> None:
        most_sockets[0] = max(most_sockets[0], *(puppet.host.sockets() for puppet in puppets))
        loop.after(COUNT_EVERY_S, count)

    count()
    loop.run()
