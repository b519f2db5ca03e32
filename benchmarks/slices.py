"""The processor time that one stager of many spends on a version's slices.

The real reducer and links run over pairs of sockets, whose other ends play the rest of the grid. Only the
stager's calls are timed. Without `--parameters`, each stager has one slice of a few bytes, which shows what a
message costs apart from its bytes. journal/cheap-slices.md and journal/slices-in-parts.md have the figures.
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
from headrace.protocol.round.attempt import MEAN, PART_OF_MEAN, PARTIAL, ROW_SUM
from headrace.stager.training.reducer import Reducer
from headrace.stager.view import View, needs_threads
from headrace.transport import memory
from headrace.transport.frames import Outbox
from headrace.transport.link import LinkContext, SocketLink
from headrace.transport.loop import Loop

ME, SLICE_ELEMENTS, LAYERS = 1, 64, 24


class Node:
    """The first stager of a grid."""

    def __init__(self, stagers: int, elements: int) -> None:
        groups = arrange((), [Member(number + 1, "", "", "") for number in range(stagers)])
        grid = Layout(1, groups, ModelSpec(elements, "float32", 1))
        self.routes, self._later = Routes(grid, ()), list[Callable[[], None]]()
        host: Any = SimpleNamespace(now=time.monotonic, random=Random(0))
        host.after = lambda _, action: self._later.append(action)
        view = View(host, memory.Arena(), Config(), ME, lambda: None)
        view.layout, view.routes = grid, self.routes
        self._reducer = Reducer(view, lambda *_: None, lambda: None, lambda _: None, lambda: None)
        self._context = LinkContext(Loop(), b"", host, 10.0)
        self._peers: dict[int, tuple[SocketLink, socket.socket]] = {}
        for peer, _ in self._arrivals(0):
            self._peers[peer] = self._peers.get(peer) or self._connect(peer)
        self._spent_s = 0.0

    def play_round(self, base: int) -> tuple[float, int]:
        """Its processor time, and how many slices it received. It sends as many."""
        routes, self._spent_s = self.routes, 0.0
        plan = Plan(base + 1, routes.groups, [(mate, mate) for mate in routes.present[0]])
        word: Any = SimpleNamespace(decision=Decision(base), patience_s=9, round=SimpleNamespace(plan=plan))
        self._time(partial(self._reducer.step, Assigned(word, routes, 0)))
        slot = np.ones(routes.model.elements, np.float32)
        for layer in reversed(range(LAYERS)):
            (written := Stretches()).add(len(slot) * layer // LAYERS, len(slot))
            self._time(partial(self._reducer.step, Stream(ME, [slot], 1, written)))
        for peer, message in (arrivals := list(self._arrivals(base))):
            (outbox := Outbox()).add(message, (slot[message.lo : message.hi],))
            link, theirs = self._peers[peer]
            while outbox.nbytes:
                outbox.write(theirs)
                self._time(link._read)
        for link, theirs in self._peers.values():
            with suppress(BlockingIOError):
                while theirs.recv(1 << 20):
                    if link.backlog:
                        self._time(link._write)
        if not self._reducer.machine.holding()[1]:
            raise SystemExit("The stager did not get the whole mean.")
        return self._spent_s, len(arrivals)

    def _arrivals(self, base: int) -> Iterator[tuple[int, Slice]]:
        routes = self.routes

        def ones(stage: int, source: int, lo: int, hi: int) -> Slice:
            attempt = 0 if stage == PARTIAL else base + 1
            return Slice(checksum(np.ones(hi - lo, np.float32)), stage, base, attempt, source, lo, hi)

        for piece in reversed(range(routes.slices)):
            owner, parts = routes.owner(0, piece), routes.parts(piece)
            if owner != ME:
                yield owner, ones(MEAN, 0, *routes.bounds(piece))
                continue
            for mate in routes.present[0][1:]:
                yield mate, ones(PARTIAL, mate, *routes.bounds(piece))
            for lo, hi, root in parts:
                for group in routes.groups[1:] if root == ME else ():
                    yield routes.owner(group, piece), ones(ROW_SUM, group, lo, hi)
                if root != ME:
                    yield root, ones(MEAN if len(parts) == 1 else PART_OF_MEAN, 0, lo, hi)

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
    parser.add_argument("--stagers", type=int, default=512, choices=(8, 32, 128, 448, 512, 2048))
    parser.add_argument("--parameters", type=int, help="of a model, which is cut as in a run")
    parser.add_argument("--rounds", type=int, default=40)
    options = parser.parse_args(argv)
    if not options.parameters:
        layout.MIN_SLICE_BYTES = layout.MAX_SLICE_BYTES = layout.ROW_SLICE_BYTES = 4 * SLICE_ELEMENTS
        memory.LEAST_POOLED_BYTES = 0  # as for slices of the usual size
    node = Node(options.stagers, options.parameters or options.stagers * SLICE_ELEMENTS)
    if needs_threads(node.routes):
        parser.error("a model so large is summed on threads: time it with `python -m benchmarks allreduce`")
    rounds = [node.play_round(base) for base in range(options.rounds)]
    spent_s, slices = median(spent_s for spent_s, _ in rounds), 2 * rounds[0][1]
    return {
        "slices": slices,
        "round_ms": round(1e3 * spent_s, 2),
        "slice_us": round(1e6 * spent_s / slices, 1),
    }
