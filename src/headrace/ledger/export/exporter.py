"""Writes a ledger's tables. It asks the one reader, a batch of puts at a time, so memory stays bounded."""

import math
import re
from collections.abc import Iterator
from contextlib import ExitStack, closing
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from headrace.core import durable
from headrace.core.drafts import draft_in, publish
from headrace.core.errors import HeadraceError
from headrace.core.samples import Permutation
from headrace.core.settings.run import Run
from headrace.core.stored.eras import describe_steps
from headrace.ledger.export.tables import COLUMNS, SpanTable, Table
from headrace.ledger.fates import ANY_RANK, JudgedSpans
from headrace.ledger.ledger import Ledger
from headrace.ledger.source import Source

Row = tuple[Any, ...]


class Numbers:
    """Which part of a run to export.

    Such as "7", "0-63,100" or "500-". With no text, all of them, and None too.
    """

    def __init__(self, text: str | None = None, what: str = "numbers") -> None:
        self._ranges: list[tuple[int, float]] = []
        for part in text.split(",") if text is not None else ():
            found = re.fullmatch(r"\s*(?P<first>[0-9]{1,19})(?:-(?P<last>[0-9]{0,19}))?\s*", part)
            if found is None or (found["last"] and int(found["last"]) < int(found["first"])):
                raise HeadraceError(f'Write the {what} {text!r} as "7", "0-63,100" or "500-".')
            last = found["first"] if found["last"] is None else found["last"]
            self._ranges.append((int(found["first"]), int(last) if last else math.inf))

    def __contains__(self, number: int | None) -> bool:
        return not self._ranges or (number is not None and self.meets(number, number))

    def meets(self, first: int, last: float) -> bool:
        return not self._ranges or any(lo <= last and first <= hi for lo, hi in self._ranges)


@dataclass(frozen=True)
class Selection:
    steps: Numbers
    ranks: Numbers
    versions: Numbers

    @staticmethod
    def parse(steps: str | None = None, ranks: str | None = None, versions: str | None = None) -> "Selection":
        return Selection(Numbers(steps, "steps"), Numbers(ranks, "ranks"), Numbers(versions, "versions"))


class Exported(NamedTuple):
    rows: dict[str, int]  # by table
    closed: bool
    crashed: bool
    flaws: int
    caveats: list[str]


def export(
    run: Run,
    output: Path,
    selection: Selection,
    spans_only: bool = False,
    at_hand: bool = False,
    close: int | None = None,
) -> Exported:
    """An earlier export in `output` is replaced only once this one is whole."""
    ledger = Source.with_records(run, at_hand, close).follow(Ledger.of)
    try:
        durable.make_folder(output, 0o700)
        with draft_in(output) as draft:
            exported = _write(ledger, run.config.run.seed, selection, draft, spans_only)
            publish(draft, [f"{table}.parquet" for table in COLUMNS], turn=run.directory)
    except OSError as error:
        raise HeadraceError(
            f"Cannot write in {output} ({error.strerror or error}): "
            "choose another --output, or export less with --spans-only or --steps."
        ) from None
    except OverflowError:
        raise HeadraceError(
            f"The ledger in {run.directory} holds a number that no run writes: see `headrace audit`."
        ) from None
    return exported


def _write(ledger: Ledger, seed: int, chosen: Selection, directory: Path, spans_only: bool) -> Exported:
    with ExitStack() as files:
        tables: dict[str, Table] = {}
        for name in COLUMNS:
            if name != "samples" or not spans_only:
                table = (
                    SpanTable(directory, tables.get("samples")) if name == "spans" else Table(directory, name)
                )
                tables[name] = files.enter_context(closing(table))
        for judged in ledger.judged(chosen.steps.__contains__):
            _add_spans(tables["spans"], judged, seed, chosen, ledger)
        _add_versions(tables, ledger, chosen)
        for name, rows in _small_tables(ledger, chosen).items():
            tables[name].extend(rows)
        for table in tables.values():
            table.flush()
        written = {name: table.written for name, table in tables.items()}
    return Exported(written, ledger.closed, ledger.crashed, len(ledger.history.flaws), ledger.caveats)


def _add_spans(table: Table, judged: JudgedSpans, seed: int, chosen: Selection, ledger: Ledger) -> None:
    put_ids, fates = judged.claims.puts, judged.fates
    wanted = np.array([put.step in chosen.steps and put.rank in chosen.ranks for put in put_ids], bool)[
        judged.put
    ]
    wanted &= np.array([fate.version in chosen.versions for fate in fates])[judged.fate]
    if not wanted.any():
        return
    keys = [(put.step, put.rank, put.incarnation, put.kind, put.first, put.count) for put in put_ids]
    turn = np.argsort(sorted(range(len(put_ids)), key=keys.__getitem__))
    spans = np.flatnonzero(wanted)
    spans = spans[np.argsort(turn[judged.put[spans]], kind="stable")]
    put, fate = judged.put[spans], judged.fate[spans]
    draws = [Permutation(seed, each) for each in put_ids]
    start, stride, count = np.array([(draw.start, draw.stride, draw.count) for draw in draws], np.int64)[
        put
    ].T
    columns = {
        name: table.repeated(name, [getattr(each, name) for each in values], which)
        for values, which, names in (
            (put_ids, put, ("rank", "incarnation", "step", "kind")),
            (fates, fate, ("state", "reason", "version", "process")),
        )
        for name in names
    }
    columns["member"] = np.array([ledger.member_of(each.rank) for each in put_ids], np.int64)[put]
    columns["lot_start"] = np.array([each.first for each in put_ids], np.int64)[put]
    first_index = (judged.lo[spans] * stride + start) % count
    table.write_columns(
        columns
        | {"samples": judged.size[spans], "first_index": first_index, "stride": stride, "lot_samples": count}
    )


def _add_versions(tables: dict[str, Table], ledger: Ledger, chosen: Selection) -> None:
    history, versions, contributions = ledger.history, tables["versions"], tables["contributions"]
    for described in map(history.describe, history.entries()):
        version, time, restores, survives, state, loss, parts, metrics = described
        if version in chosen.versions:
            score = history.scores.get(version)
            held_out = (score.loss, score.samples, describe_steps(score.steps)) if score else (None,) * 3
            versions.extend([(version, _micros(time), restores, survives, _digest(state), loss, *held_out)])
            contributions.extend((version, *part) for part in parts)
            tables["metrics"].extend((version, *metric) for metric in metrics.items())


def _small_tables(ledger: Ledger, chosen: Selection) -> dict[str, Iterator[Row]]:
    return {
        "commits": (
            (version, _digest(state), _micros(time))
            for version, state, time in ledger.commits()
            if version in chosen.versions
        ),
        "trainer_events": ((e.trainer, e.name, e.what, e.version) for e in ledger.trainer_events()),
        "members": iter(ledger.members()),
        "open_ranges": (
            gap
            for gap in ledger.open_ranges()
            if (gap.rank in chosen.ranks or gap.rank == ANY_RANK)
            and chosen.steps.meets(gap.from_step, math.inf)
        ),
        "nodes": iter(ledger.nodes()),
        "skipped_steps": (skip for skip in ledger.skipped_steps() if skip.rank in chosen.ranks),
        "unrecorded": (
            (rank, incarnation, *puts)
            for (rank, incarnation), life in ledger.summary.incarnations.items()
            for puts in sorted(life.unrecorded.values())
            if rank in chosen.ranks and chosen.steps.meets(puts.first_step, puts.last_step)
        ),
    }


def _digest(state: int | None) -> str | None:
    """As text, because pandas would round a column of 64-bit numbers that has gaps."""
    return None if state is None else f"{state:016x}"


def _micros(time: float) -> int | None:
    return round(time * 1e6) if math.isfinite(time) else None
