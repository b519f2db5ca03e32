"""Segments in, facts out: everything that the records say, sorted by lot, process and incarnation.

The fold concludes nothing and does no I/O. What a fact means depends on what comes after it, so
`history.py` and `fates.py` judge only once the last segment is in.
"""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec

from headrace.core import records
from headrace.core.columns import checksum
from headrace.core.errors import HeadraceError
from headrace.core.records import Commit, Lost, Phase, PhaseChange, Reason, Version
from headrace.core.tickets import MAX_COUNT, Lot, Span

Custody = tuple[int, int, int, bool, int]  # lo, hi, hop, certain, process; plain, as there are millions


class CountedPuts(NamedTuple):
    """A run of puts that a full ring could only count: see `records.Unrecorded`."""

    first_step: int
    last_step: int
    samples: int


@dataclass(slots=True)
class LotFacts:
    """Each tuple starts with a range of tickets, and the lists are in the ledger's order."""

    offered: records.Offered | None = None
    used: list[tuple[int, int, int]] = field(default_factory=list)  # version
    dropped: list[tuple[int, int, Reason]] = field(default_factory=list)
    custody: list[Custody] = field(default_factory=list)
    held_out: list[tuple[int, int]] = field(default_factory=list)

    def extend(self, later: "LotFacts") -> None:
        self.offered = later.offered or self.offered
        self.used += later.used
        self.dropped += later.dropped
        self.custody += later.custody
        self.held_out += later.held_out


@dataclass(slots=True)
class Incarnation:
    began_by: int = 0  # the segment that first named it
    first_feeder: int = 0  # and the feeder
    ran_past: int = 0  # the last segment after which it was seen running
    feeders: set[int] = field(default_factory=set)
    last_step: int | None = None
    closed: str | None = None  # how
    unrecorded: dict[int, CountedPuts] = field(default_factory=dict)  # by serial


class Fold:
    def __init__(self) -> None:
        self.lots: defaultdict[Lot, LotFacts] = defaultdict(LotFacts)
        self.incarnations: defaultdict[tuple[int, int], Incarnation] = defaultdict(Incarnation)
        self.relayed: defaultdict[tuple[int, int], dict[int, records.Relayed]] = defaultdict(dict)
        self.stalls: list[records.Stalled] = []
        self.timeline: list[Version | Commit | Lost | PhaseChange] = []
        self.trainer_events: list[records.TrainerEvent] = []
        self.scores: dict[int, records.Evaluated] = {}  # by version, pooled
        self._loads: set[tuple[int, int, int]] = set()
        self.phase = Phase.RUNNING
        self.pages: defaultdict[int, dict[int, int]] = defaultdict(dict)  # writer, number, checksum
        self.flaws: list[str] = []  # records that contradict themselves
        self.names: dict[int, str] = {}
        self.lost: set[int] = set()
        self.superseded: set[int] = set()
        self.signed_off: set[int] = set()
        self.left_at_close: set[int] = set()  # had joined when the run closed, and have not joined since
        self.complete_to: dict[int, int] = {}  # for each feeder: see Page.complete_to
        # The segment that ends the ledger's blindness to a feeder's node: the feeder was lost or followed, or
        # the run closed. It says nothing of samples: only `lost` writes those off.
        self.gone_at: dict[int, int] = {}
        self._segment = 0  # the only clock that all nodes share
        self._receipts: dict[int, bytes] = {}  # filed ahead of the next version

    def add(self, segment: records.Segment) -> None:
        """Give each segment once, in order."""
        self._segment = segment.number
        try:
            for entry in segment.entries:
                self._add_entry(entry)
        except (msgspec.MsgspecError, ValueError) as error:
            raise HeadraceError(
                f"Segment {segment.number} of the ledger makes no sense ({error}): "
                "read it with the version of Headrace that wrote it."
            ) from None

    def add_traces(self, feeders: Iterable[int]) -> None:
        """Give them after the last segment. Until the run has ended, one that is not on record may yet be."""
        for feeder in set(feeders) - self.complete_to.keys():
            self.complete_to[feeder] = 0
            if self.phase is Phase.CLOSED:
                self.gone_at[feeder] = self._segment

    def _add_trainer_event(self, event: records.TrainerEvent) -> None:
        """A load is usually written twice: by the stager, and with the trainer's next contribution."""
        if event.what == "loaded":
            if (load := (event.trainer, event.version, event.state)) in self._loads:
                return
            self._loads.add(load)
        self.trainer_events.append(event)

    def _add_entry(self, entry: records.Entry) -> None:
        if isinstance(entry, records.Page):
            self._add_page(entry)
            return
        if isinstance(entry, records.Joined):
            self.names[entry.process] = entry.name
            self.left_at_close.discard(entry.process)
            if entry.role == "feeder" and entry.process not in self.superseded:
                self.lost.discard(entry.process)
                self.gone_at.pop(entry.process, None)
                self.complete_to.setdefault(entry.process, 0)
            return
        if isinstance(entry, records.Receipts):
            self._receipts |= entry.by_bundle
            return
        if isinstance(entry, records.Remembered):
            return
        self.timeline.append(entry)
        if isinstance(entry, Version):
            for bundle in entry.bundles:
                for contribution in bundle.contributions:
                    for load in contribution.loads:
                        self._add_trainer_event(load)
                self._add_receipt(entry.decision.version, bundle)
            self._receipts = {}
        elif isinstance(entry, Lost):
            # One that had signed off held nothing, so its loss excuses nothing.
            if entry.process not in self.signed_off:
                self.lost.add(entry.process)
                self.gone_at.setdefault(entry.process, self._segment)
        elif isinstance(entry, PhaseChange):
            self.phase = entry.phase
            if entry.phase is Phase.CLOSED:
                self.left_at_close.update(self.names)
                self.gone_at = dict.fromkeys(self.complete_to, self._segment) | self.gone_at

    def _add_receipt(self, version: int, bundle: records.Bundle) -> None:
        receipt = bundle.receipt or self._receipts.get(bundle.id)
        try:
            spans = records.unpack_spans(receipt) if receipt else []
        except ValueError as error:
            self.flaws.append(f"{self.describe(bundle.stager)} wrote a senseless receipt: {error}.")
            return
        for span in spans:
            if self._fits(span):
                self.lots[span.lot].used.append((span.lo, span.hi, version))
        if (listed := sum(span.hi - span.lo for span in spans)) != bundle.fresh:
            self.flaws.append(
                f"A receipt in version {version} lists {listed} samples but claims {bundle.fresh}."
            )

    def _add_page(self, page: records.Page) -> None:
        seen, check = self.pages[page.writer], checksum(page.rows)
        if page.number in seen:
            if seen[page.number] != check:
                self.flaws.append(f"{self.describe(page.writer)} wrote two different pages {page.number}.")
            return
        seen[page.number] = check
        if page.writer in self.complete_to:
            self.complete_to[page.writer] = page.complete_to
        try:
            rows = records.unpack_rows(page.rows)
        except ValueError as error:  # keepers file pages unopened, so this is one writer's fault alone
            self.flaws.append(f"{self.describe(page.writer)} wrote a senseless page {page.number}: {error}.")
            return
        lots = self.lots
        for row in rows:
            if type(row) is records.Held or type(row) is records.Doubted:
                if self._fits(span := row.span):
                    certain = type(row) is records.Held
                    lots[span.lot].custody.append((span.lo, span.hi, row.hop, certain, row.process))
            elif type(row) is records.Dropped:
                if self._fits(span := row.span):
                    lots[span.lot].dropped.append((span.lo, span.hi, row.reason))
            else:
                self._add_rare_row(page.writer, row)

    def _add_rare_row(self, writer: int, row: records.Row) -> None:
        match row:
            case records.Offered(lot) if self._fits(Span(lot, 0, lot.count)):
                self.lots[lot].offered = row
                life = self._incarnation(lot.rank, lot.incarnation, writer)
                life.last_step = lot.step if life.last_step is None else max(life.last_step, lot.step)
            case records.HeldOut(span) if self._fits(span):
                self.lots[span.lot].held_out.append((span.lo, span.hi))
            case records.Evaluated(version):
                self.scores[version] = self.scores[version].pooled(row) if version in self.scores else row
            case records.RankOpened(rank, incarnation):
                self._incarnation(rank, incarnation, writer)
            case records.RankClosed(rank, incarnation, how):
                self._incarnation(rank, incarnation, writer).closed = how
            case records.Stalled():
                self.stalls.append(row)
            case records.Outlived(rank, incarnation, segment):
                life = self._incarnation(rank, incarnation, writer)
                life.ran_past = max(life.ran_past, segment)
            case records.Relayed(rank, _, stream, number):
                self.relayed[rank, stream][number] = row
            case records.Unrecorded(rank, incarnation, first, last, samples, serial):
                life = self._incarnation(rank, incarnation, writer)
                if serial not in life.unrecorded or samples > life.unrecorded[serial].samples:
                    life.unrecorded[serial] = CountedPuts(first, last, samples)
            case records.Superseded(process):
                if process not in self.superseded:
                    self._follow(process)
                self.superseded.add(process)
                if process not in self.signed_off:
                    self.lost.add(process)
            case records.Followed(process):
                self._follow(process)
            case records.TrainerEvent():
                self._add_trainer_event(row)
            case records.SignedOff():
                self.signed_off.add(writer)

    def _follow(self, feeder: int) -> None:
        """Its node may have had no feeder until now."""
        self.complete_to.setdefault(feeder, 0)
        self.gone_at[feeder] = self._segment

    def _incarnation(self, rank: int, incarnation: int, feeder: int) -> Incarnation:
        life = self.incarnations[rank, incarnation]
        life.feeders.add(feeder)
        if not life.first_feeder:
            life.began_by, life.first_feeder = self._segment, feeder
        return life

    def _fits(self, span: Span) -> bool:
        if 0 <= span.lo <= span.hi <= span.lot.count <= MAX_COUNT:
            return True
        self.flaws.append(f"Tickets {span.lo}..{span.hi - 1} are out of range for {describe_lot(span.lot)}.")
        return False

    def describe(self, process: int) -> str:
        return f"{self.names.get(process, 'unknown')} ({process})"


def describe_lot(lot: Lot) -> str:
    return f"rank {lot.rank}, incarnation {lot.incarnation}, step {lot.step}, kind {lot.kind!r}"
