"""Fetches a few rounds' timelines from a live run, puts them on one clock, and writes them for Perfetto."""

import math
import os
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec

from headrace.core.drafts import replacing
from headrace.core.errors import HeadraceError
from headrace.core.messages import Ask, Trace, Unavailable, WantTrace
from headrace.core.monitoring.trace import Event, Timeline
from headrace.core.settings.run import Run
from headrace.ledger.source import ask_own
from headrace.transport.blocking import Connection

REPLY_S = 5.0
ROLES = ("leader", "trainer", "stager")  # from top to bottom


@dataclass
class Process:
    role: str
    name: str
    events: list[Event]  # on the leader's clock


@dataclass
class Recording:
    processes: list[Process]
    missing: int  # processes whose timelines did not come, or whose clocks could not be aligned
    left_out: int  # events for which some process had no room
    clock_error_s: float  # the most that any process's times can be off from the leader's
    one_clock: bool  # no time had to be shifted, as on one machine, where the error is then 0


def record(run: Run, rounds: int, longest_s: float) -> Recording:
    replies = ask_own(run, Ask(), REPLY_S)
    if replies.answer is None:
        raise HeadraceError(f"No keeper of {run.directory} is in charge: only a live run can be traced.")
    try:
        with Connection(run, run.config.run.keepers[replies.alive[0]], REPLY_S) as connection:
            connection.send(WantTrace(rounds, longest_s))
            return align(_collect(connection, longest_s))
    except OSError as error:
        raise HeadraceError(f"Lost the keeper while tracing ({error}): try again.") from None


def _collect(connection: Connection, longest_s: float) -> list[Trace]:
    """Receive the timelines, the leader's first.

    A process that is paused or has gone is not awaited for long.
    """
    first = connection.receive(longest_s + REPLY_S)
    if first is None or not isinstance(leader := first[0], Trace):
        refusal = first[0].error if first and isinstance(first[0], Unavailable) else ""
        raise HeadraceError(refusal or "The keeper in charge changed or fell silent: try again.")
    # A trainer hears that the recording is over when it next steps, which may be a whole round away.
    events = msgspec.msgpack.decode(leader.timeline, type=Timeline).events
    patience_s = REPLY_S + max((event.end - event.start for event in events), default=0.0)
    traces = [leader]
    while len(traces) <= leader.others and (received := connection.receive(patience_s)):
        if isinstance(received[0], Trace):
            traces.append(received[0])
    return traces


def align(traces: list[Trace]) -> Recording:
    """Put the timelines on the clock of the first, which is the leader's.

    A trainer shares its stager's clock.
    """
    timelines = [(trace, msgspec.msgpack.decode(trace.timeline, type=Timeline)) for trace in traces]
    offsets = {0: (0.0, 0.0)}
    for trace, timeline in timelines:
        if trace.role == "stager" and (offset := clock_offset(timelines[0][1], timeline, trace.stager)):
            offsets[trace.stager] = offset
    processes = []
    for trace, timeline in timelines:
        if trace.stager in offsets:
            for event in timeline.events:
                event.start -= offsets[trace.stager][0]
                event.end -= offsets[trace.stager][0]
            processes.append(Process(trace.role, trace.name, timeline.events))
    return Recording(
        sorted(processes, key=lambda process: (ROLES.index(process.role), process.name)),
        missing=max(0, 1 + traces[0].others - len(processes)),
        left_out=sum(timeline.left_out for _, timeline in timelines),
        clock_error_s=max(error_s for _, error_s in offsets.values()),
        one_clock=not any(offset_s for offset_s, _ in offsets.values()),
    )


def clock_offset(leader: Timeline, own: Timeline, stager: int) -> tuple[float, float] | None:
    """How far a stager's clock is ahead of the leader's, and the most by which that can be wrong.

    No message arrives before it is sent. So the quickest assignment bounds the offset from above and the
    quickest status from below, as in NTP. Drift is ignored: it is microseconds in a few rounds.
    """
    sent, heard = leader.assignments, leader.statuses.get(stager, {})
    most = min((at - sent[n] for n, at in own.assignments.items() if n in sent), default=math.inf)
    least = max(
        (at - heard[n] for n, at in own.statuses.get(stager, {}).items() if n in heard), default=-math.inf
    )
    if math.isinf(most - least):
        return None
    # Monotonic clocks count from each machine's start, so two that agree this well are the same clock.
    offset_s = 0.0 if least <= 0 <= most else (least + most) / 2
    return offset_s, max(most - offset_s, offset_s - least)


def write_for_perfetto(recording: Recording, path: str | os.PathLike[str]) -> None:
    """Write the Trace Event Format, which Perfetto and chrome://tracing read."""
    origin = min((event.start for process in recording.processes for event in process.events), default=0.0)
    events = [
        event
        for pid, process in enumerate(recording.processes, 1)
        for event in _trace_events(pid, process, origin)
    ]
    with replacing(Path(path).resolve()) as file:
        file.write(msgspec.json.encode({"traceEvents": events, "displayTimeUnit": "ms"}))


def _trace_events(pid: int, process: Process, origin: float) -> Iterator[dict[str, Any]]:
    title = process.role if process.role == "leader" else f"{process.role} {process.name}"
    yield {"ph": "M", "pid": pid, "name": "process_name", "args": {"name": title}}
    yield {"ph": "M", "pid": pid, "name": "process_sort_index", "args": {"sort_index": pid}}
    tracks: dict[str, int] = {"phase": 1, "events": 2}
    busy_until: dict[str, float] = {}
    for event in sorted(process.events, key=lambda event: event.start):
        # The format cannot show slices that overlap in part on one track, so those go on further tracks.
        kind = {"phase": "phase", "mark": "events", "span": "work", "stretch": event.name}[event.shape]
        track, lane = kind, 1
        while event.shape != "mark" and busy_until.get(track, -math.inf) > event.start:
            lane += 1
            track = f"{kind} ({lane})"
        busy_until[track] = event.end
        start_us, end_us = round(1e6 * (event.start - origin)), round(1e6 * (event.end - origin))
        shape = {"ph": "i", "s": "t"} if event.shape == "mark" else {"ph": "X", "dur": end_us - start_us}
        details = {"round": event.base + 1, "detail": event.detail, "count": event.count}
        tid = tracks.setdefault(track, len(tracks) + 1)
        yield {"name": event.name, "pid": pid, "tid": tid, "ts": start_us, "args": details} | shape
    for track, tid in tracks.items():
        yield {"ph": "M", "pid": pid, "tid": tid, "name": "thread_name", "args": {"name": track}}
