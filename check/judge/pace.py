"""The promises about time: no rank is held up, a pause costs the others little, and commits keep coming."""

from collections import defaultdict
from itertools import pairwise

from check.judge.evidence import NEVER, Evidence

BLOCK_S = 0.5
PAUSE_COSTS_S = 1.5  # of a pause of 2 s


def judge(ev: Evidence) -> None:
    _blocks(ev)
    _pauses(ev)
    for e in ev.events["calm"]:
        commits = {x["committed"] for x in ev.events["version"] if e["began"] < x["t"] < e["t"]}
        due = (e["t"] - e["began"]) // (3 * ev.mix["commit_s"])
        ev.check(
            "C4",
            len(commits) > due,
            f"only the commits {commits} were seen in a calm {e['t'] - e['began']:.0f} s",
        )


def _blocks(ev: Evidence) -> None:
    """A rank is excused the time in which it was frozen, stood still for a fault, or waited for a core."""
    still: dict[str, list[tuple[float, float]]] = defaultdict(list)
    woken: dict[str, float] = {}
    for e in reversed(ev.events["signal"]):
        for life in e["lives"]:
            if e["signal"] == "SIGCONT":
                woken[life] = e["t"]
            elif e["signal"] == "SIGSTOP":
                still[life].append((e["began"], woken.get(life, NEVER)))
    for e in ev.events["stood still"]:
        still[e["by"]].append((e["began"], e["t"]))
    worst_s = worst_raw_s = 0.0
    for e in ev.events["step"]:
        raw_s = sum(end - began for began, end, _ in e["spent"])
        blocked_s = raw_s - sum(
            waited_s + _covered_s(began, end, still[e["by"]]) for began, end, waited_s in e["spent"]
        )
        worst_s, worst_raw_s = max(worst_s, blocked_s), max(worst_raw_s, raw_s)
        ev.check(
            "B1",
            blocked_s <= BLOCK_S,
            "{} was blocked for {:.3f} s in step {}",
            e["by"],
            blocked_s,
            e["step"],
        )
    ev.figures |= {"max_block_ms": round(worst_s * 1000), "max_block_raw_ms": round(worst_raw_s * 1000)}
    if calls := [call for e in ev.events["step"] for call in e["spent"]]:
        share = sum(waited_s for *_, waited_s in calls) / sum(end - began for began, end, _ in calls)
        ev.figures["without_core"] = round(share, 2)


def _covered_s(began: float, end: float, spells: list[tuple[float, float]]) -> float:
    covered_s = 0.0
    for start, stop in sorted(spells):
        covered_s += max(0.0, min(end, stop) - max(began, start))
        began = max(began, stop)
    return covered_s


def _pauses(ev: Evidence) -> None:
    """Judged if versions were coming briskly, and the trainers cannot have run out of samples."""
    times = sorted(e["t"] for e in ev.held.values())
    gaps = ev.figures["pauses"] = []
    for e in ev.events["calm pause"]:
        began = e["began"]
        if sum(began - 1 < t < began for t in times) >= 3 and not ev.mix["light"]:
            inside = [began, *(t for t in times if began < t < e["t"]), e["t"]]
            gap_s = round(max(b - a for a, b in pairwise(inside)), 2)
            gaps.append([e["names"][0], gap_s])
            ev.check(
                "R3", gap_s < PAUSE_COSTS_S, f"a 2 s pause of {e['names']} held the others up for {gap_s} s"
            )
