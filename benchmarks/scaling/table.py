"""Where a run's time went: its pace beside the limit, each phase's tail, and why the last were last.

`measure` gives the figures, and `render` one table in Markdown, with a column for each run.
"""

from collections import defaultdict
from collections.abc import Collection, Iterator
from itertools import pairwise
from typing import Any

import numpy as np

from benchmarks.harness import figures
from benchmarks.harness.evidence import Evidence
from benchmarks.harness.records import Moved
from benchmarks.scaling import phases
from benchmarks.scaling.archive import Machine
from benchmarks.scaling.links import Hardware
from benchmarks.scaling.logbook import COMMIT, JUDGEMENT

FLOODED_STEPS = 3  # before the keep rate has come down
LATE_PLAN = 0.8  # of the compute
Figures = dict[str, dict[str, Any]]  # by section and row


def tail(values: Collection[float]) -> np.ndarray:
    """When half had finished, nine in ten, and the last."""
    return np.percentile(list(values), [50, 90, 100]) if len(values) else np.full(3, np.nan)


def ms(seconds: Any) -> Any:
    return None if np.isnan(seconds).any() else np.round(1000 * np.asarray(seconds)).astype(int).tolist()


def percent(shares: dict[str, float]) -> dict[str, float]:
    return {name: round(100 * float(share), 1) for name, share in shares.items()}


def within_a_version(versions: Collection[phases.Version]) -> dict[str, Any]:
    rows = {}
    for phase in phases.ENDED_BY:
        if tails := [tail(ends.values()) - v.began for v in versions if (ends := v.finished(phase))]:
            rows[phase] = ms(np.median(tails, 0))
        if phase == "mean back":
            for point in phases.LEADERS.values():
                rows[f"the leader: {point}"] = ms(np.median([v.leader[point] - v.began for v in versions]))
    return rows


def once_a_run(machines: dict[str, list[Machine]], evidence: Evidence) -> dict[str, Any]:
    training, workload = machines["training"], evidence.workload
    started, ended = [], []
    for machine in training:
        report, records = machine.report, [record for _, own in machine.notebooks for record in own]
        if moves := [record.time for record in records if isinstance(record, Moved)]:
            started.append(min(moves) + report.opens_at - report.started_at)
        if report.ended_at:
            ended.append(max(report.ended_at.values()) - report.opens_at - workload.seconds)
    bursts = phases.deliveries(training, workload.simulation.step_s)
    later = [tail(own) for step, own in bursts.items() if step >= FLOODED_STEPS]
    commits = [
        after.first - before.first
        for machine in machines["keeper"]
        for lines in machine.lines.values()
        for before, after in pairwise(
            line for line in lines if line.name == COMMIT and line.detail in ("AskDonors", "ReleaseDonors")
        )
        if (before.detail, after.detail) == ("AskDonors", "ReleaseDonors")
    ]
    return {
        "start-up, until a trainer holds version 0": ms(tail(started)),
        "the first burst's delivery, at a keep rate of 1": ms(tail(bursts.get(0, []))),
        "a later burst's": ms(np.median(later or [tail([])], 0)),
        "a commit (among commits)": ms(tail(commits)),
        "the close, from the window's end": ms(tail(ended)),
    }


def processors(training: list[Machine], hardware: dict[int, Hardware], seconds: float) -> dict[str, float]:
    """Of the training machines together. The kernel's work in Headrace's own calls is Headrace's."""
    totals: defaultdict[str, float] = defaultdict(float)
    for machine in training:
        for name, grown in machine.counted(0, seconds).items():
            totals[name] += grown
        for role, cores in machine.cores().items():
            totals[role] += 1000 * cores * seconds
    all_ms = sum(totals[use] for use in ("user", "kernel", "idle", "disk", "stolen"))
    own_ms = totals["stager"] + totals["trainer"] + totals["driver"]
    shares = {
        "cores: the stager": totals["stager"] / all_ms,
        "cores: the trainer": totals["trainer"] / all_ms,
        "cores: the rest of the machine, with any tunnels": (totals["machine"] - own_ms) / all_ms,
        "cores: stolen by the host": totals["stolen"] / all_ms,
        "cores: waiting for the disk": totals["disk"] / all_ms,
        "segments sent again": totals["resent"] / max(1, totals["segments"]),
    }
    if capacity_kb := sum(link.bytes_s for link in hardware.values()) * seconds / 1000:
        shares |= {"links in use, inwards": totals["received_kb"] / capacity_kb}
    return percent(shares)


def choices(keepers: list[Machine], versions: Collection[phases.Version], compute_s: float) -> dict[str, Any]:
    known = [
        line.detail for m in keepers for own in m.lines.values() for line in own if line.name == JUDGEMENT
    ]
    late = sum(bool(v.plans) and v.plans[-1] > v.began + LATE_PLAN * compute_s for v in versions)
    return {
        "versions whose plan changed in the last fifth of the compute, or later, %": round(
            100 * late / len(versions)
        ),
        "plans dropped": sum(version.dropped_plans for version in versions),
        "nodes that were ever relieved": len({node for each in known for node in each["relieved"]}),
    }


def measure(
    machines: dict[str, list[Machine]],
    evidence: Evidence,
    hardware: dict[int, Hardware],
    spoilt: Collection[int],
) -> Figures:
    """Empty if the run kept no logbooks, or made no whole version."""
    workload, training = evidence.workload, machines["training"]
    if not (versions := phases.read_versions(machines, workload.seconds)):
        return {}
    raw_ms, own_ms = figures.blocks_ms(evidence)
    last = phases.why_last(versions, training, hardware, spoilt)
    steps_s = [
        line.spent_s for m in training for own in m.lines.values() for line in own if line.name == "optimizer"
    ]
    return {
        "Measured on the machines": {
            "the optimizer's step, ms: median": ms(np.median(steps_s)),
            "a fixed loop on one core, ms: least; median; most": [
                round(float(x), 1)
                for x in np.percentile([h.loop_ms for h in hardware.values()] or [0], [0, 50, 100])
            ],
            "clocks agree to within, ms": ms(max(m.report.round_trip_s or np.nan for m in training) / 2),
        },
        "A version's phases, ms from the last decision: 50%; 90%; last": within_a_version(versions.values()),
        "Other phases, ms: 50%; 90%; last": once_a_run(machines, evidence),
        "A rank's step of puts, ms: typical; slowest 1%; longest": {
            name: np.percentile(times, [50, 99, 100]).round().astype(int).tolist()
            for name, times in {"less waits for a core": own_ms, "raw": raw_ms}.items()
        },
        "A trainer's time up to the 90%, %": percent(phases.time_shares(versions)),
        "The training machines, %": processors(training, hardware, workload.seconds),
        f"Why the last was last, %: {'; '.join(phases.CAUSES)}": {
            name: [round(100 * share) for share in shares.values()] for name, shares in last.items()
        },
        "The leader's choices": choices(
            machines["keeper"], versions.values(), workload.training.compute_ms / 1000
        ),
    }


def headline(result: dict[str, Any]) -> Figures:
    """From what `judge` gives. The limit is an ideal all-reduce on the measured links: see yardstick.py."""
    pace = {"version_ms": None, "counted": None} | result["yardstick"]  # it may have made no two versions
    return {
        "The pace": {
            "a version, ms": pace["version_ms"] and round(pace["version_ms"]),
            "the limit, ms": pace["ideal_ms"] and round(pace["ideal_ms"]),
            "the share of gradients that counted": pace["counted"],
            "the share of the limit's pace": pace["ideal_share"],
            "over 8 calm nodes": pace["ratio_to_8"],
            "the longest gap, ms": round(result["max_version_gap_ms"]),
            "bias by rank": round(result["selection_bias"], 3),
            "most sockets": max(result["sockets"].values()),
            "links, MB/s: least; median; most": [round(rate) for rate in pace["links_mb_s"]],
            "checks that failed": [failure.partition(":")[0] for failure in result["failures"]] or "none",
        }
    }


def render(results: dict[str, dict[str, Any]]) -> Iterator[str]:
    def cell(value: Any) -> str:
        if isinstance(value, list):
            return "; ".join(map(cell, value))
        return f"{value:,}" if isinstance(value, int | float) else value or ""

    runs = [headline(result) | result.get("time", {}) for result in results.values()]
    yield f"| | {' | '.join(results)} |"
    yield "|---" * (1 + len(runs)) + "|"
    for section in dict.fromkeys(section for run in runs for section in run):
        yield f"| **{section}** |" + " |" * len(runs)
        for row in dict.fromkeys(row for run in runs for row in run.get(section, ())):
            yield f"| {row} | {' | '.join(cell(run.get(section, {}).get(row)) for run in runs)} |"
