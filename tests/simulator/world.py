"""One queue of events and one clock. A process is a Host whose events can be held back or thrown away."""

import heapq
from collections.abc import Callable
from functools import partial
from itertools import count
from random import Random
from typing import TYPE_CHECKING, Any

from headrace.core.host import Link, Receiver

if TYPE_CHECKING:
    from tests.simulator.network import End, Network

Action = Callable[[], None]
TURN_S = 2e-6  # even `after(0)` takes time, so that a machine that spins is seen to
THREAD_S = 2e-4
MAX_EVENTS_AT_ONCE = 2_000_000


class Broken(Exception):
    """A promise, or one of the contracts between the parts, was not kept."""

    def __init__(self, promise: str, sentence: str) -> None:
        super().__init__(f"{promise}: {sentence}")
        self.promise = promise


class World:
    def __init__(self, seed: int, trace: bool) -> None:
        self.random, self.trace = Random(seed), trace
        self.now, self.events = 0.0, 0
        self.running: Process | None = None
        self._queue: list[tuple[float, int, Process | None, Action]] = []
        self._order = count()

    def at(self, time: float, process: "Process | None", action: Action) -> None:
        heapq.heappush(self._queue, (time, next(self._order), process, action))

    def after(self, delay_s: float, action: Action) -> None:
        """For what no process does, and so no pause or crash prevents."""
        self.at(self.now + delay_s, None, action)

    def run(self, for_s: float, or_until: Callable[[], object] | None = None) -> None:
        """It stops early right after an event that makes `or_until` true."""
        queue, until, limit = self._queue, self.now + for_s, self.events + MAX_EVENTS_AT_ONCE
        while queue and queue[0][0] <= until:
            self.now, _, process, action = heapq.heappop(queue)
            self.running = process
            self.events += 1
            if process is None or process.awake:
                action()
            elif process.alive:
                process.held.append(action)
            if self.events > limit:
                raise Broken("Bounded", f"{process and process.name} spins")
            if or_until and or_until():
                until = self.now
                break
        self.now, self.running = until, None

    def say(self, text: str) -> None:
        if self.trace:
            print(f"{self.now:9.4f} {self.running.name if self.running else '':<11} {text}")


class Process:
    """Implements core.host.Host."""

    def __init__(self, network: "Network", name: str, machine: str, on_exit: Action) -> None:
        self.world, self._network, self.name, self.machine = network.world, network, name, machine
        self.random = Random(self.world.random.getrandbits(64))
        self.alive = self.awake = True
        self.finished = False  # its work is done, so it is not restarted
        self.skew_s = 0.0
        self.held: list[Action] = []
        self.ends: dict[End, None] = {}
        self.on_exit = [on_exit]
        self._pauses = 0

    def now(self) -> float:
        return self.world.now

    def wall(self) -> float:
        return 1.8e9 + self.world.now + self.skew_s

    def after(self, delay_s: float, action: Action) -> None:
        world = self.world
        late_s = 1e-3 * world.random.random() if delay_s > 0 else 0.0
        world.at(world.now + max(delay_s, TURN_S) + late_s, self, action)

    def in_thread(self, work: Callable[[], Any], done: Callable[[Any], None]) -> None:
        """The work is done at some moment of its own, so it may be overtaken, and finish out of turn."""

        def run() -> None:
            self.after(THREAD_S * self.world.random.random(), partial(done, work()))

        self.after(THREAD_S * self.world.random.random(), run)

    def dial(self, address: str, receiver: Receiver, *, bulk: bool = False) -> Link:
        return self._network.dial(self, address, receiver)

    def failed_cards(self) -> list[str]:
        return []

    def sockets(self) -> int:
        return len(self.ends)

    def pause(self) -> None:
        self._pauses += 1
        self.awake = False

    def resume(self, sockets_first: bool = False) -> None:
        """An event loop that wakes may turn to its timers first, or to its sockets."""
        self._pauses -= 1
        if self._pauses or not self.alive:
            return
        self.awake, held, self.held = True, self.held, []
        first = 1 if sockets_first else self.world.random.randrange(3)
        if first:
            held.sort(key=lambda action: getattr(action, "__name__", "") == "arrive", reverse=first == 1)
        for action in held:
            self.world.at(self.world.now, self, action)

    def exit(self) -> None:
        if self.alive:
            self.alive = self.awake = False
            for action in reversed(self.on_exit):
                action()
            for end in list(self.ends):
                end.close()
