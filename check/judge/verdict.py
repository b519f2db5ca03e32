"""Runs every part of the judge, and sums up."""

from collections import Counter
from typing import Any

from check.judge import (
    buffers,
    commits,
    fairness,
    following,
    forgetting,
    gradients,
    held_out,
    ledger,
    open_ranges,
    pace,
    processes,
    reasons,
    remembering,
    replaying,
    samples,
    several,
    spanning,
    tables,
    versions,
)  # fmt: skip
from check.judge.evidence import Evidence, Record

PARTS = (
    processes,
    pace,
    versions,
    gradients,
    commits,
    samples,
    ledger,
    open_ranges,
    reasons,
    spanning,
    buffers,
    tables,
    held_out,
    remembering,
    forgetting,
    fairness,
    following,
    replaying,
)
SHOWN = 3  # of each promise's violations


def examine(record: Record) -> Evidence:
    """The first run's evidence, with what was found in the attached runs added to it."""
    first, *others = runs = [*map(_examine_one, (record, *record.attached))]
    if others:
        several.judge(runs)
    for number, ev in enumerate(others):
        name, shown = f"attached-{number}", ("fates", "not_judged")
        first.checked += ev.checked
        first.figures[name] = {"versions": len(ev.held)} | {k: v for k, v in ev.figures.items() if k in shown}
        for promise, found in ev.found.items():
            first.found[promise] += [f"{name}: {text}" for text in found]
    return first


def _examine_one(record: Record) -> Evidence:
    ev, failures = Evidence(record), []
    for part in PARTS:
        try:
            part.judge(ev)
        except Exception as error:
            failures.append(error)
            ev.figures.setdefault("not_judged", []).append(f"{part.__name__}: {error!r}")
    if failures and not ev.found:  # only the records of a run that went wrong may make no sense
        raise failures[0]
    return ev


def judge(record: Record) -> dict[str, Any]:
    ev = examine(record)
    ev.figures |= {
        "closed": bool(ev.final.get("closed")),
        "versions": len(ev.held),
        "restores": sum(claim["restores"] is not None for v, claim in ev.listed.items() if v),
        "offered": len(ev.put_of),
        "used_by_kind": Counter(key[3] for key in ev.used),
        "applied_by_style": Counter(ev.trainers[g["by"]]["style"] for g in ev.applied),
        "c_ranks": sorted({e["rank"] for e in ev.of("rank", "start") if e["native"]}),
        "framework": ev.mix["framework"],
        "team": ev.mix.get("team", 0),
    }
    for e in ev.events["figures"]:  # a benchmark's own
        ev.figures |= e["figures"]
    return {
        "seed": ev.mix["seed"],
        "disks": [e["how"] for e in ev.events["disk"]],
        "faults": Counter(e["name"] for e in ev.events["fault"]),
        "moments": Counter(e["at"] for e in ev.events["aimed"]),
        "figures": ev.figures,
        "checked": " ".join(sorted(+ev.checked)),
        "violations": {
            promise: {"count": len(found), "first": found[:SHOWN]}
            for promise, found in sorted(ev.found.items())
        },
    }
