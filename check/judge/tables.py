"""The Parquet tables say exactly what the ledger says, which the other parts hold to the records."""

from collections import defaultdict
from collections.abc import Iterable
from typing import Any

from check.judge.evidence import Evidence
from check.records import Event

LOT_AND_FATE = ("rank", "incarnation", "step", "kind", "state", "reason", "version", "process")
SPAN = ("lot_start", "first_index", "stride", "lot_samples", "samples")
Row = tuple[Any, ...]


def judge(ev: Evidence) -> None:
    for name, claim in ev.claims.items():
        code, text = claim.get("tables_exported", (None, ""))
        if code is not None and ev.check(
            "X3", not code and "tables" in claim, f"{name}: ledger export failed: {text[-300:]}"
        ):
            for table, (found, due) in _compared(claim).items():
                odd = list(set(found) ^ set(due))[:2]
                ev.check(
                    "X3",
                    not odd and len(found) == len(due),
                    f"{name}: the table of {table} differs from the ledger: {odd}",
                )


def _compared(claim: Event) -> dict[str, tuple[list[Row], list[Row]]]:
    def rows(table: str, *columns: str) -> list[Row]:
        return list(zip(*claim["tables"][table].select(columns).to_pydict().values(), strict=True))

    fates = _gathered(
        ((*lot[:4], *fate), indices) for lot, parts in claim["fates"] for fate, indices in parts
    )
    groups = (
        claim["tables"]["samples"].unify_dictionaries().group_by(LOT_AND_FATE).aggregate([("index", "list")])
    )
    samples = ((tuple(row[key] for key in LOT_AND_FATE), row["index_list"]) for row in groups.to_pylist())
    spans = (
        (tuple(key), [start + (first + k * stride) % size for k in range(count)])
        for *key, start, first, stride, size, count in rows("spans", *LOT_AND_FATE, *SPAN)
    )
    versions = claim["versions"]
    return {
        "samples": (_gathered(samples), fates),
        "spans": (_gathered(spans), fates),
        "versions": (
            rows("versions", "version", "restores", "survives"),
            [(v["version"], v["restores"], v["survives"]) for v in versions],
        ),
        "contributions": (
            rows("contributions", "version", "trainer", "number", "samples"),
            [(v["version"], *each[:3]) for v in versions for each in v["contributions"]],
        ),
        "held-out losses": (
            [
                row
                for row in rows("versions", "version", "held_out_loss", "held_out_samples")
                if row[1] is not None
            ],
            [tuple(score[:3]) for score in claim["scores"]],
        ),
        "commits": (rows("commits", "version"), [(commit[0],) for commit in claim["commits"]]),
        "open ranges": (
            rows("open_ranges", "rank", "incarnation", "from_step"),
            list(map(tuple, claim["open"])),
        ),
        "unrecorded drops": (
            rows("unrecorded", "rank", "incarnation", "first_step", "last_step", "samples", "reason"),
            [tuple(row) for row in claim["unrecorded"]],
        ),
    }


def _gathered(parts: Iterable[tuple[Row, list[int]]]) -> list[Row]:
    """Each lot and fate, with all of its indices."""
    indices = defaultdict(list)
    for key, some in parts:
        indices[key].extend(some)
    return [(*key, *sorted(each)) for key, each in indices.items() if each]
