"""Links of a given speed, which a node's connections share evenly, as under TCP. See capped.py.

A payload is carried by its sender's link and by its receiver's, and arrives when both are done. Small
messages take no time. A process that is paused sends nothing.
"""

import heapq
from collections.abc import Callable
from itertools import count

from headrace.core.messages import Block, Message, Slice
from headrace.protocol.round.attempt import ROW_SUM
from tests.simulator.network import End
from tests.simulator.world import World


class Wire:
    """One way of one node's link."""

    def __init__(self, world: World, bytes_per_s: float) -> None:
        self._world, self.bytes_per_s = world, bytes_per_s
        self._loads: list[tuple[float, int, float, Callable[[], None]]] = []  # by `_served` at their ends
        self._served = self._served_at = 0.0  # the bytes of a connection that had always been busy
        self._connections, self._order, self._look_at = 0.0, count(), float("inf")

    def carry(self, nbytes: float, connections: float, done: Callable[[], None]) -> None:
        self._serve()
        self._connections += connections
        heapq.heappush(
            self._loads, (self._served + nbytes / connections, next(self._order), connections, done)
        )
        self._set_timer()

    def _serve(self) -> None:
        if self._loads:
            self._served += (self._world.now - self._served_at) * self.bytes_per_s / self._connections
        self._served_at = self._world.now

    def _set_timer(self) -> None:
        left = max(0.0, self._loads[0][0] - self._served) * self._connections
        if (at := self._world.now + left / self.bytes_per_s) < self._look_at:
            self._look_at = at
            self._world.at(at, None, self._look)

    def _look(self) -> None:
        if self._world.now != self._look_at:
            return
        self._serve()
        self._look_at = float("inf")
        while self._loads and self._loads[0][0] < self._served + 1:
            *_, connections, done = heapq.heappop(self._loads)
            self._connections -= connections
            done()
        if self._loads:
            self._set_timer()


class Links:
    """Each byte stands for `scale`, and each connection between rows for `spread`."""

    def __init__(
        self, world: World, rows: list[list[str]], bytes_per_s: float, scale: float, spread: float
    ) -> None:
        self._row_of = {machine: n for n, row in enumerate(rows) for machine in row}
        self.sending = {machine: Wire(world, bytes_per_s) for machine in self._row_of}
        self.receiving = {machine: Wire(world, bytes_per_s) for machine in self._row_of}
        self._scale, self._spread = scale, spread

    def slow_down(self, machine: str, share: float) -> None:
        self.sending[machine].bytes_per_s *= share
        self.receiving[machine].bytes_per_s *= share

    def carry(
        self, source: str, target: str, nbytes: int, message: Message, done: Callable[[], None]
    ) -> None:
        """Calls `done` for each of the two wires."""
        crosses = isinstance(message, Slice) and self._row_of[source] != self._row_of[target]
        root = crosses and (target if message.stage == ROW_SUM else source)
        for machine, wire in (source, self.sending[source]), (target, self.receiving[target]):
            if machine == root:
                wire.carry(nbytes * self._scale / self._spread, 1.0, done)
            else:
                wire.carry(nbytes * self._scale, self._spread if crosses else 1.0, done)


class SharingEnd(End):
    """Stands in for `End`. Payloads are free until `links` is set, and always to and from the keepers."""

    links: Links | None = None
    _wires: int | None = None  # that still carry the payload which was placed; 0 while its sender is paused
    _received = _parked_turns = 0

    @property
    def received(self) -> int:
        self._received += bool(self._wires) and self.peer.process.awake
        return self._received

    @received.setter
    def received(self, count: int) -> None:
        self._received = count

    def arrive(self) -> None:
        if self._wires is not None:
            self._parked_turns += 1
            return
        was_placed = self._placed
        super().arrive()
        if self.links and self._placed and not was_placed:
            (message, place), ends = self._placed, (self.peer.process.machine, self.process.machine)
            if len(self.links.sending.keys() & ends) == 2 and not isinstance(message, Block):
                self._wires = 2
                self.links.carry(*ends, len(place), message, self._carried)

    def cancel(self, keep: Callable[[Message], bool]) -> None:
        if len(self.peer.frames) > 1 and not self.peer._ended:
            self._cancel_last(len(self.peer.frames) - 1, keep)

    def _carried(self) -> None:
        self._wires -= 1
        if not self._wires:
            self._network.world.at(self._network.world.now, self.peer.process, self._go_on)

    def _go_on(self) -> None:
        turns, self._wires, self._parked_turns = self._parked_turns, None, 0
        for _ in range(turns):
            self._network.world.at(self._network.world.now, self.process, self.arrive)
