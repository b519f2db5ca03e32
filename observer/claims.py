"""What the ledger says, copied into plain values. Everything here is a claim, to be verified."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np

import headrace
from observer.records import Lot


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

    @classmethod
    def read(cls, run: Path) -> "Claims":
        """A ledger that cannot be read claims nothing, and fails its audit."""
        try:
            return cls._copy(headrace.Ledger.open(run), headrace.status(run)["live"])
        except headrace.HeadraceError as error:
            totals = dict.fromkeys(("offered", "used", "in_flight", "open", "unaccounted"), 0)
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
    def _copy(cls, ledger, live: bool) -> "Claims":
        counts, fates = {}, {}
        for lot in ledger.lots():
            rank, incarnation, step, kind, count = lot
            counts[rank, incarnation, step, kind] = count
            fates[rank, incarnation, step, kind] = [
                (Fate(fate.state, fate.reason, fate.version, fate.process), np.asarray(indices).tolist())
                for fate, indices in ledger.fates(lot)
            ]
        versions = [
            Version(
                v.version,
                v.restores,
                v.survives,
                [(str(c.trainer), c.number, c.samples) for c in v.contributions],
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
        )


def _saved_weights(ledger) -> tuple[str | None, str | None]:
    from observer.model import weights_digest  # PyTorch is slow to import, and only this needs it

    if ledger.committed < 0:
        return None, None
    try:
        return weights_digest(ledger.state_dict()), None
    except headrace.HeadraceError as error:
        return None, str(error)
