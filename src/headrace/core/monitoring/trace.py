"""A process's timeline, recorded only while `headrace trace` asks for it.

The shells record, and the machines in protocol/ know nothing of it. While nobody asks, each call tests one
flag and returns. Times are on the node's monotonic clock; `watch/timeline.py` aligns the nodes.
"""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from typing import Literal

from msgspec import Struct, msgpack

MOST_EVENTS = 20_000  # about 1 MB; later ones are only counted
_NOT_TIMED = nullcontext()

# A phase lasts until the next one. A span is one piece of work. A stretch runs from the first to the last of
# many like moments in one round, such as the arrivals of slices. A mark is one moment.
Shape = Literal["phase", "span", "stretch", "mark"]


class Event(Struct, array_like=True, gc=False):
    shape: Shape
    name: str
    base: int  # the version that its round builds on
    start: float
    end: float
    detail: str = ""
    count: int = 1


class Timeline(Struct):
    events: list[Event] = []
    left_out: int = 0
    # When some control messages left or arrived, for aligning clocks: assignments by their serial numbers,
    # and statuses by their stagers and numbers.
    assignments: dict[int, float] = {}
    statuses: dict[int, dict[int, float]] = {}


class Recorder:
    """Any thread may record. `base` tells which version the process is building on."""

    def __init__(self, now: Callable[[], float] = float, base: Callable[[], int] = int) -> None:
        self._now, self._base = now, base
        self.on = False
        self._timeline = Timeline()
        self._phase: Event | None = None
        self._stretches: dict[tuple[str, int], Event] = {}

    def start(self) -> None:
        self._reset()
        self.on = True

    def finish(self) -> bytes:
        """Stop, and return the encoded `Timeline`."""
        if self._phase:
            self._phase.end = self._now()
        self.on, timeline = False, self._timeline
        self._reset()
        return msgpack.encode(timeline)

    def enter(self, phase: str) -> None:
        if self.on and not (self._phase and self._phase.name == phase):
            before, self._phase = self._phase, self._add("phase", phase)
            if before:
                before.end = self._phase.start

    def span(self, name: str) -> AbstractContextManager[None]:
        return self._timed(name) if self.on else _NOT_TIMED

    def mark(self, name: str, detail: str = "", base: int | None = None) -> None:
        if self.on:
            self._add("mark", name, base).detail = detail

    def stretch(self, name: str, base: int) -> None:
        if not self.on:
            return
        if event := self._stretches.get((name, base)):
            event.end, event.count = self._now(), event.count + 1
        elif len(self._stretches) < MOST_EVENTS:
            self._stretches[name, base] = self._add("stretch", name, base)

    def note_assignment(self, serial: int) -> None:
        if self.on and len(self._timeline.assignments) < MOST_EVENTS // 20:
            self._timeline.assignments.setdefault(serial, self._now())

    def note_status(self, stager: int, number: int) -> None:
        if self.on and len(times := self._timeline.statuses.setdefault(stager, {})) < MOST_EVENTS // 200:
            times.setdefault(number, self._now())

    def _reset(self) -> None:
        self._timeline, self._phase, self._stretches = Timeline(), None, {}

    def _add(self, shape: Shape, name: str, base: int | None = None) -> Event:
        now, timeline = self._now(), self._timeline
        event = Event(shape, name, self._base() if base is None else base, now, now)
        if len(timeline.events) < MOST_EVENTS:
            timeline.events.append(event)
        else:
            timeline.left_out += 1
        return event

    @contextmanager
    def _timed(self, name: str) -> Iterator[None]:
        event = self._add("span", name)
        try:
            yield
        finally:
            event.end = self._now()
