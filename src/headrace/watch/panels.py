"""Turns the metrics history into the plain lists and dictionaries that each view draws."""

import re
from collections import Counter, defaultdict
from statistics import fmean
from typing import Any

from headrace.core.monitoring.metrics import (
    ACTIVITIES,
    Blocks,
    Coverage,
    CurrentState,
    Interval,
    MetricsHistory,
    Period,
    TrainerMetrics,
    UpdateRate,
)
from headrace.core.settings.config import Config

Cell = dict[str, Any]

BLOCK_LIMIT_MS = 500
OFFERED_OVER_STEPS, USED_OVER_VERSIONS = 4, 4
MAP_SCALES = (0.01, 0.02, 0.05, 0.1, 0.2, 0.5)
STATES = ("training", "waiting", "late", "catching_up", "gone", "finished")


def blocks(worst: Blocks) -> dict[str, Any]:
    points = sorted((step, round(ms, 3), rank) for ms, step, rank in worst.bins.values())
    latest = [(step, round(ms, 3), rank) for ms, step, rank in filter(None, [worst.latest])] or points[-1:]
    return {
        "limit_ms": BLOCK_LIMIT_MS,
        "unexcused_ms": worst.worst_unexcused[0],
        "latest": list(latest[0]) if latest else None,
        "steps_each": worst.width,
        "points": [list(p) for p in points],
    }


def curves(metrics_history: MetricsHistory) -> dict[str, Any]:
    return {
        "versions_each": metrics_history.training.width,
        "training": [list(point) for point in metrics_history.training.points()],
        "held_out": [list(point) for point in metrics_history.held_out.points()],
        "metrics": {
            name: [list(point) for point in curve.points()]
            for name, curve in sorted(metrics_history.user_metrics.items())
        },
        "scores": {
            name: [list(point) for point in curve.points()]
            for name, curve in sorted(metrics_history.scores.items())
        },
        "restores": metrics_history.restores,
    }


def periods(all_periods: list[Period], step_s: float) -> list[dict[str, Any]]:
    used_rates = _used_rates(all_periods)

    def describe(index: int, period: Period) -> dict[str, Any]:
        used_s = used_rates[index]
        # A step's samples are offered in a burst, so that rate is taken over a few steps.
        offered, offered_ms = period.offered, period.measured_ms
        while index and offered_ms < 1000 * OFFERED_OVER_STEPS * step_s:
            index -= 1
            offered += all_periods[index].offered
            offered_ms += all_periods[index].measured_ms
        spent_ms = sum(period.spent_ms) or 1
        return {
            "start": period.start_ms / 1000,
            "end": period.end_ms / 1000,
            "version": period.version,
            "trainers": period.trainers,
            "blocked_ms": period.blocked_us / 1000,
            "offered_s": round(1000 * offered / max(1, offered_ms), 2),
            "used_s": round(used_s, 2),
            "loss": period.loss if period.versions else None,
            "time_shares": {
                each: round(ms / spent_ms, 3) for each, ms in zip(ACTIVITIES, period.spent_ms, strict=False)
            },
        }

    return [describe(index, period) for index, period in enumerate(all_periods)]


def _used_rates(all_periods: list[Period]) -> list[float]:
    """Samples are used a version at a time. Where versions are slow, the rate is taken over a few."""
    stretches: list[list[Period]] = [[]]
    versions = 0
    for period in all_periods:
        stretches[-1].append(period)
        versions += period.versions
        if versions >= USED_OVER_VERSIONS:
            stretches.append([])
            versions = 0
    rates: list[float] = []
    for stretch in stretches:
        used, measured_ms = sum(each.used for each in stretch), sum(each.measured_ms for each in stretch)
        rates += [1000 * used / max(1, measured_ms)] * len(stretch)
    return rates


def grid(current: CurrentState, finished: bool) -> list[list[Cell]]:
    """A list of trainers for each group. One that has gone keeps its place."""
    cells: dict[int, tuple[int, Cell]] = {}

    def add(trainer: TrainerMetrics, node: str, group: int, state: str, why: str) -> None:
        cell: Cell = {"name": trainer.name, "node": node, "state": state, "why": why}
        cell["version"] = trainer.version
        cell["devices"] = [devices for devices, _ in trainer.workplaces]
        cell["cores"] = [cores for _, cores in trainer.workplaces]
        percents = zip(ACTIVITIES, trainer.time_percent if state != "gone" else b"", strict=False)
        cell["time_shares"] = {activity: percent / 100 for activity, percent in percents}
        if costly := trainer.costly:
            cell["costly_line"] = {"what": costly.what, "ms": round(costly.seconds * 1e3, 1)}
        cells[trainer.id] = group, cell | {"compute_ms": round(trainer.compute_s * 1e3, 1)}

    for gone in current.gone.values():
        when = "before the end" if finished else f"{duration(current.time - gone.time)} ago"
        add(gone.trainer, gone.node, gone.group, "gone", f"left {when}, at version {gone.trainer.version:,}")
    # A trainer whose stager was restarted is with both for a while, and the one that answers knows best.
    for node in sorted(current.nodes.values(), key=lambda node: not node.suspected):
        for trainer in node.metrics.trainers:
            state, why = ("late", "its stager is not answering") if node.suspected else _state(trainer)
            if finished and state != "late":
                state, why = "finished", ""
            add(trainer, node.name, node.group, state, why)
    groups: defaultdict[int, list[Cell]] = defaultdict(list)
    for group, cell in cells.values():
        groups[group].append(cell)
    return [
        sorted(groups[group], key=lambda cell: (_natural(cell["node"]), _natural(cell["name"])))
        for group in sorted(groups)
    ]


def count_states(groups: list[list[Cell]]) -> dict[str, int]:
    counts = Counter(cell["state"] for group in groups for cell in group)
    return {state: counts[state] for state in STATES}


def rates(stretch: Interval) -> dict[str, float]:
    names = {"offered_bytes_s": "offered_bytes", "used_bytes_s": "used_bytes", "versions_s": "versions"}
    return {
        name: max(0, stretch.counts.get(key, 0)) / stretch.seconds if stretch.seconds else 0.0
        for name, key in names.items()
    }


def average_rates(pace: UpdateRate, used: int) -> dict[str, float]:
    """Over all of training, which may go on long after the last put. `used` leaves out what was undone."""
    versions_s = pace.gaps / pace.gaps_s if pace.gaps_s else 0.0
    used_bytes = pace.fresh_bytes * used / pace.fresh if pace.fresh else 0.0
    return {"used_bytes_s": versions_s * used_bytes / max(1, pace.updates), "versions_s": versions_s}


def coverage(cover: Coverage, shows: str, config: Config) -> dict[str, Any]:
    columns = sorted(cover.columns)
    rows = range(cover.last_rank // cover.ranks + 1 if columns else 0)

    def share(column: int, row: int) -> float | None:
        offered, kept = cover.columns[column].get(row, (0.0, 0.0))
        return round(kept / offered, 4) if offered > 0 else None

    shares = [[share(column, row) for column in columns] for row in rows]
    known = sorted(each for row in shares for each in row if each is not None)
    # Under heavy overload, a scale up to 100% would show every region alike.
    most = 1.2 * known[len(known) * 3 // 4] if known else 1.0
    ranks = [[row * cover.ranks, min(cover.last_rank, (row + 1) * cover.ranks - 1)] for row in rows]
    settings = config.simulation
    return {
        "shows": shows,
        "full_scale": next((scale for scale in MAP_SCALES if scale >= most > 0), 1.0),
        "steps": [column * cover.steps for column in columns],
        "steps_each": cover.steps,
        "ranks": ranks,
        "members": [[*map(settings.member_of, ends)] for ends in ranks]
        if settings.ranks_per_member
        else None,
        "shares": shares,
    }


def buffers(current: CurrentState, config: Config) -> dict[str, Any]:
    def summary(mb: float, fills: list[tuple[float, str]]) -> dict[str, Any]:
        fullest, node = max(fills, default=(0.0, ""))
        return {"mb": mb, "mean": fmean([fill for fill, _ in fills] or [0.0]), "fullest": fullest, "on": node}

    nodes, staging = current.nodes.values(), config.staging
    unseen_mb = staging.unseen_mb or round(fmean([node.metrics.unseen_mb for node in nodes] or [0.0]))
    reservoir_mb = staging.reservoir_mb or round(
        fmean([node.metrics.reservoir_mb for node in nodes] or [0.0])
    )
    return {
        "unseen": summary(unseen_mb, [(node.metrics.unseen, node.name) for node in nodes]),
        "reservoir": summary(reservoir_mb, [(node.metrics.reservoir, node.name) for node in nodes]),
    }


def duration(seconds: float) -> str:
    for unit, length_s in (("days", 86400), ("h", 3600), ("min", 60)):
        if seconds >= 2 * length_s:
            return f"{seconds / length_s:.0f} {unit}"
    return f"{max(0.0, seconds):.0f} s"


def _state(trainer: TrainerMetrics) -> tuple[str, str]:
    match trainer.state:
        case "silent":
            return "late", f"silent for {duration(trainer.silent_s)}"
        case "slow":
            cut = f" at {trainer.batch_share:.0%} of its size" if trainer.batch_share < 1 else ""
            return "late", f"too slow: {trainer.compute_s * 1e3:,.0f} ms a batch{cut}"
        case "catching_up":
            why = "loading a snapshot" if trainer.version < 0 else f"at version {trainer.version:,}"
            return "catching_up", why
        case "waiting":
            return "waiting", "has no samples"
    return "training", ""


def _natural(name: str) -> list[tuple[int, str]]:
    """Sorts node-2 before node-10."""
    return [(len(part) if part.isdecimal() else 0, part) for part in re.split(r"(\d+)", name)]
