"""The processor time that one stager of many spends on a slice, apart from its bytes.

The real reducer and links run over pairs of sockets, whose other ends play the rest of the grid. Slices are
shrunk to a few bytes, and only the stager's calls are timed. journal/cheap-slices.md has the figures.
"""

import argparse
import socket
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from random import Random
from statistics import median
from types import SimpleNamespace
from typing import Any

import numpy as np

from headrace.core import layout
from headrace.core.columns import checksum
from headrace.core.layout import Layout, Member, ModelSpec, Routes, arrange
from headrace.core.messages import Plan, Slice
from headrace.core.settings.config import Config
from headrace.core.stored.records import Decision
from headrace.core.stretches import Stretches
from headrace.protocol.effects import Stream
from headrace.protocol.round.allreduce import Assigned
from headrace.protocol.round.attempt import MEAN, PARTIAL, ROW_SUM
from headrace.stager.training.reducer import Reducer
from headrace.stager.view import View
from headrace.transport import memory
from headrace.transport.frames import Outbox
from headrace.transport.link import LinkContext, SocketLink
from headrace.transport.loop import Loop

ME, SLICE_ELEMENTS, LAYERS = 1, 64, 24


class Node:
    """The first stager of a grid with one slice for each."""

    def __init__(self, stagers: int) -> None:
        groups = arrange((), [Member(number + 1, "", "", "") for number in range(stagers)])
        grid = Layout(1, groups, ModelSpec(stagers * SLICE_ELEMENTS, "float32", 1))
        self._routes, self._later = Routes(grid, ()), list[Callable[[], None]]()
        host: Any = SimpleNamespace(now=time.monotonic, random=Random(0))
        host.after = lambda _, action: self._later.append(action)
        view = View(host, memory.Arena(), Config(), ME, lambda: None)
        view.layout, view.routes = grid, self._routes
        self._reducer = Reducer(view, lambda *_: None, lambda: None, lambda _: None, lambda: None)
        self._context = LinkContext(Loop(), b"", host, 10.0)
        self._peers: dict[int, tuple[SocketLink, socket.socket]] = {}
        for peer, _ in self._arrivals(0):
            self._peers[peer] = self._peers.get(peer) or self._connect(peer)
        self._spent_s = 0.0

    def play_round(self, base: int) -> tuple[float, int]:
        """Its processor time, and how many slices it received. It sends as many."""
        routes, self._spent_s = self._routes, 0.0
        plan = Plan(base + 1, routes.groups, [(mate, mate) for mate in routes.present[0]])
        word: Any = SimpleNamespace(decision=Decision(base), patience_s=9, round=SimpleNamespace(plan=plan))
        self._time(partial(self._reducer.step, Assigned(word, routes, 0)))
        slot = np.ones(routes.model.elements, np.float32)
        for layer in reversed(range(LAYERS)):
            (written := Stretches()).add(len(slot) * layer // LAYERS, len(slot))
            self._time(partial(self._reducer.step, Stream(ME, [slot], 1, written)))
        for peer, message in (arrivals := list(self._arrivals(base))):
            (outbox := Outbox()).add(message, (slot[:SLICE_ELEMENTS],))
            link, theirs = self._peers[peer]
            outbox.write(theirs)
            self._time(link._on_readable)
        for _, theirs in self._peers.values():
            with suppress(BlockingIOError):
                theirs.recv(1 << 20)
        if not self._reducer.machine.holding()[1]:
            raise SystemExit("The stager did not get the whole mean.")
        return self._spent_s, len(arrivals)

    def _arrivals(self, base: int) -> Iterator[tuple[int, Slice]]:
        routes, check = self._routes, checksum(np.ones(SLICE_ELEMENTS, np.float32))
        for piece in reversed(range(routes.slices)):
            (lo, hi), owner, root = routes.bounds(piece), routes.owner(0, piece), routes.root(piece)
            for mate in routes.present[0][1:] if owner == ME else ():
                yield mate, Slice(check, PARTIAL, base, 0, mate, lo, hi)
            for group in routes.groups[1:] if root == ME else ():
                yield routes.owner(group, piece), Slice(check, ROW_SUM, base, base + 1, group, lo, hi)
            if root != ME:
                yield root if owner == ME else owner, Slice(check, MEAN, base, base + 1, 0, lo, hi)

    def _connect(self, peer: int) -> tuple[SocketLink, socket.socket]:
        ours, theirs = socket.socketpair(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        link = SocketLink(self._context, str(peer), self._reducer.links)
        link._sock = ours
        link._on_proved()
        link._read()
        self._reducer.links.accept(link, peer)
        return link, theirs

    def _time(self, action: Callable[[], None]) -> None:
        began = time.thread_time()
        action()
        while self._later:
            self._later.pop()()
        self._context.write_gathered()
        self._spent_s += time.thread_time() - began


def main(argv: list[str]) -> dict[str, Any]:
    parser = argparse.ArgumentParser("python -m benchmarks slices", description=__doc__)
    parser.add_argument("--stagers", type=int, default=512, choices=(8, 32, 128, 512, 2048))
    parser.add_argument("--rounds", type=int, default=40)
    options = parser.parse_args(argv)
    layout.MIN_SLICE_BYTES = layout.MAX_SLICE_BYTES = 4 * SLICE_ELEMENTS
    memory.LEAST_POOLED_BYTES = 0  # as for slices of the usual size
    node = Node(options.stagers)
    rounds = [node.play_round(base) for base in range(options.rounds)]
    spent_s, slices = median(spent_s for spent_s, _ in rounds), 2 * rounds[0][1]
    return {
        "slices": slices,
        "round_ms": round(1e3 * spent_s, 2),
        "slice_us": round(1e6 * spent_s / slices, 1),
    }
