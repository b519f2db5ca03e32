"""What the ledger says, copied into plain values. Everything here is a claim, to be verified."""

import subprocess
import sys
import tempfile
from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path

import numpy as np

import headrace
from observer.records import Lot

HEADRACE = [sys.executable, "-c", "from headrace.cli.main import main; main()"]


@dataclass(frozen=True)
class Fate:
    state: str
    reason: str | None
    version: int | None
    process: str | None


@dataclass
class Version:
    version: int
    restores: int | None
    survives: bool
    contributions: list[tuple[str, int, int]]  # trainer, number, samples
    metrics: dict[str, float] = field(default_factory=dict)


@dataclass
class Claims:
    closed: bool
    crashed: bool  # it has not closed, and no keeper answers
    committed: int
    counts: dict[Lot, int]
    fates: dict[Lot, list[tuple[Fate, list[int]]]]
    totals: dict
    open_ranges: list[tuple[int, int, int]]
    versions: list[Version]
    commits: list[int]
    loads: set[tuple[str, int]]  # trainer, version
    audit: list[str]
    saved_weights: str | None  # the digest of the latest checkpoint's
    unreadable: str | None  # or why there is none
    used_by_source: dict[tuple[int, str], int] = field(default_factory=dict)  # as the report of bias has it
    held_out_losses: dict[int, tuple[float, int]] = field(default_factory=dict)  # by version, with samples
    ended: list[tuple[int, int]] = field(default_factory=list)  # rank, incarnation
    tables: dict | str = field(default_factory=dict)  # as exported to Parquet; or why that failed
    doubted_nodes: list[str] = field(default_factory=list)  # on which starts may be missing

    def in_open_range(self, lot: Lot) -> bool:
        """A node in doubt, or a range of incarnation 0, covers only those that the ledger names nowhere."""
        if self.doubted_nodes and lot[:2] not in self.incarnations:
            return True
        life = lot[:2] if lot[:2] in self.incarnations else (lot[0], 0)
        return any(span[:2] == life and lot[2] >= span[2] for span in self.open_ranges)

    @cached_property
    def incarnations(self) -> set[tuple[int, int]]:
        return {named[:2] for named in (*self.counts, *self.open_ranges, *self.ended)}

    @classmethod
    def read(cls, run: Path, put: Mapping[Lot, int]) -> "Claims":
        """A ledger that cannot be read claims nothing, and fails its audit."""
        try:
            return cls._copy(headrace.Ledger.open(run), headrace.status(run)["live"], put)
        except headrace.HeadraceError as error:
            totals = dict.fromkeys(("offered", "used", "held_out", "in_flight", "open", "unaccounted"), 0)
            return cls(
                False,
                True,
                -1,
                {},
                {},
                {**totals, "dropped": {}},
                [],
                [],
                [],
                set(),
                [str(error)],
                None,
                None,
            )

    @classmethod
    def _copy(cls, ledger, live: bool, put: Mapping[Lot, int]) -> "Claims":
        counts, fates = {}, {}
        for lot in ledger.lots():
            rank, incarnation, step, kind, count = lot
            counts[rank, incarnation, step, kind] = count
            fates[rank, incarnation, step, kind] = [
                (Fate(fate.state, fate.reason, fate.version, fate.process), np.asarray(indices).tolist())
                for fate, indices in ledger.fates(lot)
            ]
        # A step dropped whole is only a count, so it has to be asked after. The totals hold the count to it.
        for lot in put.keys() - counts.keys():
            fate = ledger.fate(headrace.SampleId(*lot, 0))
            if fate.state == "dropped":
                counts[lot] = put[lot]
                fates[lot] = [(Fate(fate.state, fate.reason, None, fate.process), list(range(put[lot])))]
        versions = [
            Version(
                v.version,
                v.restores,
                v.survives,
                [(str(c.trainer), c.number, c.samples) for c in v.contributions],
                dict(v.metrics),
            )
            for v in ledger.versions()
        ]
        return cls(
            ledger.closed,
            not (ledger.closed or live),
            ledger.committed,
            counts,
            fates,
            ledger.totals(),
            [tuple(span) for span in ledger.open_ranges()],
            versions,
            [commit.version for commit in ledger.commits()],
            {(str(e.trainer), e.version) for e in ledger.trainer_events() if e.what == "loaded"},
            [f"{promise}: {sentence}" for promise, sentence in ledger.audit()],
            *_saved_weights(ledger),
            {(row.rank, row.kind): round(row.used * row.offered) for row in ledger.bias()},
            {score.version: (score.loss, score.samples) for score in ledger.held_out_losses()},
            list(ledger.endings()),
            doubted_nodes=[row.node for row in ledger.nodes() if row.node and row.may_lack_starts],
        )


def exported_tables(run: Path) -> dict | str:
    import pyarrow.parquet  # machines that only run the roles need not have it

    with tempfile.TemporaryDirectory() as directory:
        tables = Path(directory, "tables")
        done = subprocess.run(
            [*HEADRACE, "ledger", "export", run, "-o", tables], capture_output=True, text=True
        )
        if done.returncode:
            return done.stderr
        return {
            path.stem: pyarrow.parquet.read_table(path) for path in tables.glob("*.parquet")
        } or "no tables"


def _saved_weights(ledger) -> tuple[str | None, str | None]:
    from observer.model import weights_digest  # PyTorch is slow to import, and only this needs it

    if ledger.committed < 0:
        return None, None
    try:
        return weights_digest(ledger.state_dict()), None
    except headrace.HeadraceError as error:
        return None, str(error)
