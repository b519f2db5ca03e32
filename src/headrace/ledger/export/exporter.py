"""Two passes, neither of which holds the run in memory: segments into the spill, then lots out of it.

The rules are the Ledger's own: the same fold, history and fates, shown one lot at a time. Memory holds
a little for each version, process and incarnation, and nothing for a sample, block or gradient.
"""

import math
import os
import sqlite3
import tempfile
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any, NamedTuple

from pyroaring import BitMap64

from headrace.core import records
from headrace.core.config import Config
from headrace.core.errors import HeadraceError
from headrace.core.tickets import Lot, Lottery
from headrace.ledger.export.selection import Selection
from headrace.ledger.export.spill import Spill
from headrace.ledger.export.tables import COLUMNS, SpanTable, Table
from headrace.ledger.fates import ANY_RANK, Fates
from headrace.ledger.fold import Fold, LotFacts
from headrace.ledger.history import History
from headrace.ledger.skips import skips
from headrace.ledger.source import Source
from headrace.wire.run import Run

SPILL_AFTER_BYTES = 16 << 20  # of segments; their facts take some fifteen times as much

Row = tuple[Any, ...]


class Exported(NamedTuple):
    rows: dict[str, int]  # by table
    closed: bool
    crashed: bool
    flaws: int


def export(run: Run, output: Path, selection: Selection, spans_only: bool = False) -> Exported:
    """An earlier export in `output` is replaced only once this one is whole."""
    source = Source.with_records(run)
    try:
        output.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(prefix=".exporting-", dir=output) as name:
            draft = Path(name)
            with ExitStack() as files:
                exporter = Exporter(run.config, selection, draft, spans_only, files)
                exporter.read(source.stream())
                exported = exporter.write(source.down, source.traces())
            for table in COLUMNS:
                if table in exported.rows:
                    os.replace(draft / f"{table}.parquet", output / f"{table}.parquet")
                else:
                    (output / f"{table}.parquet").unlink(missing_ok=True)
    except (OSError, sqlite3.OperationalError) as error:
        raise HeadraceError(
            f"Cannot write in {output} ({getattr(error, 'strerror', None) or error}): "
            "choose another --output, or export less with --spans-only or --steps."
        ) from None
    except OverflowError:
        raise HeadraceError(
            f"The ledger in {run.directory} holds a number that no run writes: see `headrace audit`."
        ) from None
    return exported


class Exporter:
    def __init__(
        self, config: Config, selection: Selection, directory: Path, spans_only: bool, files: ExitStack
    ) -> None:
        self._config, self._selection, self._fold = config, selection, Fold()
        self._spill = files.enter_context(closing(Spill(directory / "facts.sqlite")))
        self._tables: dict[str, Table] = {}
        for name in COLUMNS:
            if name == "spans":
                self._tables[name] = files.enter_context(
                    closing(SpanTable(directory, self._tables.get("samples")))
                )
            elif name != "samples" or not spans_only:
                self._tables[name] = files.enter_context(closing(Table(directory, name)))
        self._pages: defaultdict[int, BitMap64] = defaultdict(BitMap64)  # the fold's own list would grow

    def read(self, segments: Iterable[tuple[records.FileRef, records.Segment]]) -> None:
        unspilled_bytes = 0
        for file, segment in segments:
            segment.entries = [entry for entry in segment.entries if self._is_new(entry)]
            self._fold.add(segment)
            for entry in segment.entries:
                if isinstance(entry, records.Version):
                    self._tables["contributions"].extend(self._contributions(entry))
                    entry.bundles = []  # the fold keeps the entry
            if (unspilled_bytes := unspilled_bytes + file.nbytes) > SPILL_AFTER_BYTES:
                unspilled_bytes = 0
                self._empty_the_fold()
        self._empty_the_fold()

    def write(self, down: bool, traces: Iterable[int]) -> Exported:
        fold, tables, chosen = self._fold, self._tables, self._selection
        fold.add_traces(traces)
        closed = fold.phase is records.Phase.CLOSED
        history = History(fold, crashed := down and not closed)
        fates = Fates(fold, history, crashed)
        tables["spans"].extend(self._spans(fates))
        tables["versions"].extend(self._versions(history))
        tables["commits"].extend(
            (commit.file.number, _digest(commit.state), _micros(commit.time))
            for commit in history.commits
            if commit.file.number in chosen.versions
        )
        tables["trainer_events"].extend((e.trainer, e.name, e.what, e.version) for e in fold.trainer_events)
        gaps = fates.open_ranges(self._config.simulation.ranks)
        gaps = [gap for gap in gaps if gap.rank in chosen.ranks or gap.rank == ANY_RANK]
        tables["open_ranges"].extend(gap for gap in gaps if chosen.steps.meets(gap.from_step, math.inf))
        tables["skipped_steps"].extend(skip for skip in skips(fold, gaps) if skip.rank in chosen.ranks)
        tables["unrecorded"].extend(
            (rank, incarnation, puts.first_step, puts.last_step, puts.samples)
            for (rank, incarnation), life in fold.incarnations.items()
            for puts in sorted(life.unrecorded.values())
            if rank in chosen.ranks and chosen.steps.meets(puts.first_step, puts.last_step)
        )
        for table in tables.values():
            table.flush()
        return Exported(
            {name: table.written for name, table in tables.items()}, closed, crashed, len(fold.flaws)
        )

    def _is_new(self, entry: records.Entry) -> bool:
        if not isinstance(entry, records.Page):
            return True
        if new := entry.number not in self._pages[entry.writer]:
            self._pages[entry.writer].add(entry.number)
        return new

    def _empty_the_fold(self) -> None:
        fold, chosen = self._fold, self._selection
        # Of a step that is not wanted, the open ranges still need to know whether it was on record.
        self._spill.add(
            (lot, facts if lot.step in chosen.steps else LotFacts(facts.offered))
            for lot, facts in fold.lots.items()
            if lot.rank in chosen.ranks
        )
        fold.lots.clear()
        fold.pages.clear()
        for numbers in self._pages.values():
            numbers.run_optimize()

    def _contributions(self, entry: records.Version) -> Iterator[Row]:
        if (version := entry.decision.version) in self._selection.versions:
            for part in (part for bundle in entry.bundles for part in bundle.contributions):
                yield version, part.trainer, part.number, part.samples, part.loss

    def _spans(self, fates: Fates) -> Iterator[Row]:
        """Leaves in the fold each incarnation's first lot with no Offered row, for the open ranges."""
        lots, chosen = self._fold.lots, self._selection
        first_open: dict[tuple[int, int], Lot] = {}
        for lot, facts in self._spill.lots():
            if facts.offered is None:
                first_open.setdefault((lot.rank, lot.incarnation), lot)
            if lot.step not in chosen.steps:
                continue
            lots[lot], lottery = facts, Lottery(self._config.run.seed, lot)
            name, stride = (lot.rank, lot.incarnation, lot.step, lot.kind), lottery.stride
            for lo, hi, fate in fates.spans(lot):
                if fate.version in chosen.versions:
                    yield *name, *fate, hi - lo, lottery.index(lo), stride, lot.count
            del lots[lot]
        lots.update((lot, LotFacts()) for lot in first_open.values())

    def _versions(self, history: History) -> Iterator[Row]:
        for version, time, restores, survives, state, loss, _ in history.versions():
            if version in self._selection.versions:
                score = self._fold.scores.get(version)
                held_out = (score.loss, score.samples) if score else (None, None)
                yield version, _micros(time), restores, survives, _digest(state), loss, *held_out


def _digest(state: int | None) -> str | None:
    """As text, because pandas would round a column of 64-bit numbers that has gaps."""
    return None if state is None else f"{state:016x}"


def _micros(time: float) -> int | None:
    return round(time * 1e6) if math.isfinite(time) else None
