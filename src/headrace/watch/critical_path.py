"""The text summary of `headrace trace`: where the time goes between one backward pass and the next forward.

Each round's clock starts when the last of its contributors enters `step`. Every later point is given for the
first and the last process to reach it, as the median over the rounds.
"""

from collections import Counter, defaultdict
from statistics import median

from headrace.core.monitoring.trace import Event
from headrace.watch.timeline import Process, Recording

NEXT_ROUND = {"Begin", "forward"}  # they end the round before their own


def describe(recording: Recording) -> str:
    origins = _origins(recording)
    lines = _path(recording, origins) + _work(recording, origins) if origins else []
    return "\n".join([*(lines or ["No whole round was recorded."]), *_remarks(recording, origins)])


def _origins(recording: Recording) -> dict[int, float]:
    """When each round's clock starts, by base version, for the rounds that were recorded whole."""
    entries: dict[int, list[float]] = defaultdict(list)
    begun = set()
    for process in recording.processes:
        begun |= {event.base for event in process.events if event.name == "Begin"}
        for base, at in _steps_that_counted(process).items():
            entries[base].append(at)
    return {base: max(entries[base]) for base in sorted(entries) if {base, base + 1} <= begun}


def _steps_that_counted(process: Process) -> dict[int, float]:
    counted = {event.base for event in process.events if event.name == "verdict: applied"}
    return {
        event.base: event.start for event in process.events if event.name == "step" and event.base in counted
    }


def _points(process: Process) -> dict[tuple[int, str], float]:
    """When this process last reached each point of each round."""
    points: dict[tuple[int, str], float] = {}
    for event in process.events:
        if event.name in NEXT_ROUND:
            points.setdefault((event.base - 1, f"next {event.name}"), event.start)
        elif label := _label(process, event):
            at = event.start if event.shape == "phase" else event.end
            points[event.base, label] = max(at, points.get((event.base, label), at))
    if process.role != "trainer":
        return points
    counted = _steps_that_counted(process)
    return {key: at for key, at in points.items() if key[0] in counted}


def _label(process: Process, event: Event) -> str | None:
    if event.shape == "phase":
        return f"enters {event.name}" if process.role == "leader" or event.name == "step" else None
    return {"span": f"{event.name}: done", "stretch": f"{event.name}: last"}.get(event.shape, event.name)


def _path(recording: Recording, origins: dict[int, float]) -> list[str]:
    times: dict[tuple[str, str], dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
    for process in recording.processes:
        for (base, label), at in _points(process).items():
            if base in origins:
                times[process.role, label][base].append(1000 * (at - origins[base]))
    rows = sorted(
        (median(map(max, rounds.values())), median(map(min, rounds.values())), role, label, len(rounds))
        for (role, label), rounds in times.items()
    )
    lengths = [1000 * (origins[base + 1] - origins[base]) for base in origins if base + 1 in origins]
    length = f", of {median(lengths):.1f} ms each" if lengths else ""
    lines = [
        f"{len(origins)} round(s){length}. Median ms from the last contributor's entry into step:",
        f"{'first':>9}{'last':>9}  (process to get there)",
    ]
    for last, first, role, label, count in rows:
        rarely = f"  (in {count} of the rounds)" if count < len(origins) else ""
        if last >= 0:
            lines.append(f"{first:9.1f}{last:9.1f}  {role:8}{label}{rarely}")
    return lines


def _work(recording: Recording, origins: dict[int, float]) -> list[str]:
    totals: dict[tuple[str, str], dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for process in recording.processes:
        spent: dict[tuple[str, str, int], float] = defaultdict(float)
        for event in process.events:
            if event.base in origins and event.shape in ("phase", "span"):
                spent[event.shape, event.name, event.base] += 1000 * (event.end - event.start)
        for (shape, name, _), ms in spent.items():
            totals[process.role, "phases" if shape == "phase" else "work"][name].append(ms)
    return ["Median ms that one process spends in a round:"] + [
        f"  {role} {kind}: " + ", ".join(f"{name} {median(ms):.1f}" for name, ms in names.items())
        for (role, kind), names in totals.items()
    ]


def _remarks(recording: Recording, origins: dict[int, float]) -> list[str]:
    events = [event for process in recording.processes for event in process.events if event.base in origins]
    plans = Counter(e.detail.partition(":")[0] for e in events if e.name in ("plan", "plan dropped"))
    misses = sum(event.name == "verdict: missed" for event in events)
    lines = (
        [f"Plans: {', '.join(f'{why} x{n}' for why, n in plans.items())}. Misses: {misses}."] if plans else []
    )
    if recording.one_clock:
        lines.append("All processes were on one clock.")
    else:
        lines.append(f"Clocks are aligned to within {1000 * recording.clock_error_s:.2f} ms of the leader's.")
    if recording.missing:
        lines.append(f"{recording.missing} process(es) sent no timeline.")
    if recording.left_out:
        lines.append(f"{recording.left_out} events found no room: ask for fewer rounds.")
    return lines
