"""Runs a keeper, a stager or a trainer with its trace always on, and kept on its own machine.

    python -m benchmarks.scaling.logbook DIRECTORY NAME MODULE [ARGS]

`headrace trace` sends every timeline through the leader, which a whole window of 512 nodes would swamp, and
which loses them all if the leader is killed. Here the same recorders write to a file as each version ends.
Three things are added that a trace lacks: when each step's samples arrive, how a commit goes, and what the
leader knew at each judgement of speeds.
"""

import atexit
import os
import runpy
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import wraps
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from benchmarks.harness.records import LENGTH_BYTES
from headrace.core.monitoring.trace import Event, Recorder

SAMPLES, JUDGEMENT, COMMIT = "samples arrived", "judgement", "commit"
OPEN_VERSIONS = 2  # their events may still grow


class Line(Struct, array_like=True, gc=False):
    """A process's like events in one round. For `SAMPLES`, `base` is the simulation's step."""

    name: str
    base: int
    first: float
    last: float
    count: int
    spent_s: float
    detail: Any = ""


def read_logbook(data: bytes) -> Iterator[Line]:
    decode, at = msgspec.msgpack.Decoder(list[Line]).decode, 0
    while (start := at + LENGTH_BYTES) < len(data):
        at = start + int.from_bytes(data[at:start], "little")
        if at <= len(data):
            yield from decode(data[start:at])


class Logbook:
    def __init__(self, path: Path, is_merged: bool) -> None:
        """If it `is_merged`, a round's like events become one line."""
        self._fd = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        self._is_merged, self._base = is_merged, -1
        self._events: list[Event] = []
        self._steps: dict[int, Line] = {}

    def add(self, event: Event) -> None:
        """Any thread may call this."""
        self._events.append(event)
        if event.base > self._base:
            self._base = event.base
            self.write(event.base - OPEN_VERSIONS if self._is_merged else event.base - 1)

    def note(self, name: str, detail: Any) -> None:
        self._append([Line(name, self._base, now := time.monotonic(), now, 1, 0.0, detail)])

    def note_samples(self, step: int, nbytes: int) -> None:
        now = time.monotonic()
        line = self._steps.setdefault(step, Line(SAMPLES, step, now, now, 0, 0.0, 0))
        line.last, line.count, line.detail = now, line.count + 1, line.detail + nbytes

    def write(self, below: float = float("inf")) -> None:
        events, self._events = self._events, []
        self._events += [event for event in events if event.base >= below]
        lines: dict[Any, Line] = {}
        for event in (event for event in events if event.base < below):
            empty = Line(event.name, event.base, event.start, event.end, 0, 0.0, event.detail)
            line = lines.setdefault((event.name, event.base) if self._is_merged else len(lines), empty)
            line.last, line.count = max(line.last, event.end), line.count + event.count
            line.spent_s += event.end - event.start
        steps, self._steps = self._steps, {}
        self._append([*lines.values(), *steps.values()])

    def _append(self, lines: list[Line]) -> None:
        body = msgspec.msgpack.encode(lines)
        os.write(self._fd, len(body).to_bytes(LENGTH_BYTES, "little") + body)


def after(owner: type, method: str) -> Callable[[Callable[..., None]], None]:
    """Has the decorated function called after the method, with its result and its arguments."""

    def attach(watch: Callable[..., None]) -> None:
        original = getattr(owner, method)

        @wraps(original)
        def watched(*arguments: Any, **options: Any) -> Any:
            result = original(*arguments, **options)
            watch(result, *arguments)
            return result

        setattr(owner, method, watched)

    return attach


def keep_recorders_on(book: Logbook) -> None:
    def add(recorder: Recorder, shape: Any, name: str, base: int | None = None) -> Event:
        with suppress(AttributeError):  # a trainer that is still being made has no version
            base = recorder._base() if base is None else base
        now = time.monotonic()
        book.add(event := Event(shape, name, -1 if base is None else base, now, now))
        return event

    Recorder._add, Recorder.finish = add, lambda _: b""
    after(Recorder, "__init__")(lambda _, recorder, *__: recorder.start())


def watch_stager(book: Logbook) -> None:
    from headrace.stager.samples.shuffle import Shuffler

    @after(Shuffler, "receive")
    def _(_: None, __: Shuffler, arrival: Any) -> None:
        if arrival.block.hop == 1:  # from a feeder
            book.note_samples(arrival.block.span.put.step, len(arrival.columns.data))


def watch_keeper(book: Logbook) -> None:
    from headrace.keeper.leader import Leader
    from headrace.keeper.metrics import TraceCollector
    from headrace.protocol.round.coordinator import Coordinator

    TraceCollector.tick = lambda _: None  # it would end the recording

    @after(Leader, "_change_checkpoint_links")
    def _(_: None, __: Leader, effect: object) -> None:
        book.note(COMMIT, type(effect).__name__)

    @after(Coordinator, "_judge_speeds")
    def _(_: object, rounds: Coordinator, *__: object) -> None:
        slow, seen = rounds.slow_nodes, rounds._membership.seen
        number = {stager: int(each.member.name.rpartition("-")[2]) for stager, each in seen.items()}
        known = {
            "transits_ms": {
                number[s.stager]: [(number.get(peer, -1), round(1e3 * t)) for peer, t in s.sums.transits]
                for s in rounds.statuses()
            },
            "loads_kb": {number[s.stager]: s.sums.load >> 10 for s in rounds.statuses()},
            "debts_ms": {number[s]: round(1e3 * r.debt_s) for s, r in slow._records.items() if r.debt_s},
            "relieved": {number[stager]: slow.why(stager) for stager in slow.relieved},
            "sidelined": [number[stager] for stager in slow.sidelined],
            "suspected": [number.get(stager, -1) for stager in rounds.suspected],
            "rows": [[number.get(member.id, -1) for member in row] for row in rounds.layout.groups],
            "patience_s": rounds._membership.patience_s,
            "queue_s": slow.queue_s,
        }
        book.note(JUDGEMENT, known)


def main(directory: str, name: str, module: str, *arguments: str) -> None:
    role = name.rpartition("-")[0]
    book = Logbook(Path(directory, f"{name}.{os.getpid()}"), is_merged=role != "keeper")
    atexit.register(book.write)
    keep_recorders_on(book)
    if watch := {"stager": watch_stager, "keeper": watch_keeper}.get(role):
        watch(book)
    sys.argv = [module, *arguments]
    runpy.run_module(module, run_name="__main__", alter_sys=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
