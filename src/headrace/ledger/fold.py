"""Segments in, facts out. The fold sorts what the records say three ways.

- `Claims` are about priorities. They are nearly all of a ledger.
- `Events` are the rest of what grows with the run: versions, commits, scores and so on.
- The `Summary` is what a sample's fate rests on besides its own put's claims. It grows with the number of
  processes, incarnations and restores, and not with time, so every reader loads it whole.

The fold concludes nothing and does no I/O. What a fact means depends on what comes after it, so
`history.py` and `fates.py` judge only once the last segment is in. For the same reason the archive can hold
these facts in place of the segments: nothing that is filed later makes one untrue.
"""

import os
from collections import deque
from collections.abc import Iterator, Mapping
from typing import NamedTuple

import msgspec
from msgspec import Struct, field
from msgspec.structs import replace

from headrace.core.attempts import RankAttempt
from headrace.core.columns import checksum
from headrace.core.errors import HeadraceError
from headrace.core.samples import PutId
from headrace.core.stored import records
from headrace.core.stored.migrations import FORMAT
from headrace.core.stored.records import Commit, Lost, Phase, PhaseChange, Version
from headrace.ledger.decoding import ClaimsBuilder, Decoded, Packed

CHUNK_BYTES = 4 << 20  # of event batches and receipts, which one thread decodes
CHUNK_SEGMENTS = 256  # ends a chunk of segments that have few of those
MOST_THREADS = 6  # with more, the fold's own thread could not keep up
PACKED_CLAIM_BYTES = 8  # a little less than a claim takes in an event batch


class CountedPuts(NamedTuple):
    """A run of puts of which only a count is known: see `records.Unrecorded`."""

    first_step: int
    last_step: int
    samples: int
    reason: str = records.Reason.RING_FULL.value


class Incarnation(Struct, array_like=True, gc=False):
    began_by: int = 0  # the segment that first named it
    feeders: set[int] = field(default_factory=set)
    last_step: int | None = None
    closed: str | None = None  # how
    unrecorded: dict[int, CountedPuts] = field(default_factory=dict)  # by serial
    noted: str | None = None  # how it ended, by its own note. Unlike `closed`, this vouches for no records.
    tapped_at: int | None = None  # the first step that an attached run was offered
    missed_from: int | None = None  # see records.Missed
    attempt: RankAttempt | None = None  # as in records.RankOpened

    @property
    def ending(self) -> str | None:
        return self.closed or self.noted

    def forget_unread(self) -> None:
        """A feeder has read all of its ring after all, so the rank's note (ring/unread.py) is out of date."""
        unread = records.Reason.NO_FEEDER
        self.unrecorded = {serial: puts for serial, puts in self.unrecorded.items() if puts.reason != unread}


class BatchNumbers(Struct, array_like=True, gc=False):
    """Those of one writer that are on record."""

    through: int = 0  # all from 1 to this
    others: set[int] = field(default_factory=set)

    def add(self, number: int) -> bool:
        """Whether it is new."""
        if 0 < number <= self.through or number in self.others:
            return False
        self.others.add(number)
        while self.through + 1 in self.others:
            self.through += 1
            self.others.remove(self.through)
        return True

    @property
    def missing(self) -> int:
        last = max([*self.others, *[self.through] * bool(self.through)])
        return last - self.through - len(self.others)


class VersionRun(Struct, array_like=True, gc=False):
    """Consecutive versions, of which only the first may be a restore."""

    first: int
    last: int
    restores: int | None
    continues: int | None = None


class Summary(Struct):
    segment: int = 0  # the last that was folded: the only clock that all nodes share
    phase: Phase = Phase.RUNNING
    versions: list[VersionRun] = field(default_factory=list)
    commit: Commit | None = None
    incarnations: dict[tuple[int, int], Incarnation] = field(default_factory=dict)  # in the ledger's order
    event_batches: dict[int, BatchNumbers] = field(default_factory=dict)  # by writer
    names: dict[int, str] = field(default_factory=dict)
    lost: set[int] = field(default_factory=set)
    superseded: set[int] = field(default_factory=set)
    signed_off: set[int] = field(default_factory=set)
    left_at_close: set[int] = field(default_factory=set)  # had joined when the run closed, and not since
    # Every feeder that is known to have run, with the segment that first named it.
    feeders: dict[int, int] = field(default_factory=dict)
    # The segment by which a feeder was lost or followed, or the run closed. It says nothing of samples: only
    # `lost` writes those off.
    gone_at: dict[int, int] = field(default_factory=dict)
    started: set[tuple[int | None, int]] = field(default_factory=set)  # see records.Started
    receipts: dict[int, bytes] = field(default_factory=dict)  # filed ahead of the next version
    # facts.py keeps these two, and they are as of its last part.
    unoffered: list[PutId] = field(default_factory=list)  # puts with no Offered row
    arrivals: int = 0  # above every Claims.arrival
    latest_incarnations: dict[int, int] = field(default_factory=dict)  # by rank: see EventBatch.latest
    # By rank: the last segment with a start of it whose incarnation is unknown, as when its ring is refused.
    unread_at: dict[int, int] = field(default_factory=dict)
    found_on: dict[int, str] = field(default_factory=dict)  # feeders' nodes, by their heirs or their traces
    met_unnamed_starts: set[int] = field(default_factory=set)  # feeders that could not tell a start's rank
    format: int = FORMAT

    def latest_lives(self) -> dict[int, Incarnation]:
        """By rank. Older runs have only the ledger's order to go by."""
        lives, named = self.incarnations, self.latest_incarnations.items()
        by_arrival = {rank: life for (rank, _), life in lives.items()}
        return by_arrival | {key[0]: lives[key] for key in named if key in lives}

    @property
    def latest(self) -> int:
        return self.versions[-1].last if self.versions else -1

    @property
    def committed(self) -> int:
        return self.commit.file.number if self.commit else -1

    def describe(self, process: int) -> str:
        """A feeder that never reached a keeper has the name of its node's next."""
        return f"{self.names.get(process) or self.found_on.get(process, 'unknown')} ({process})"

    def add_count(self, row: records.Unrecorded) -> None:
        life = self.incarnations.setdefault((row.rank, row.incarnation), Incarnation(began_by=self.segment))
        if row.serial not in life.unrecorded or row.samples > life.unrecorded[row.serial].samples:
            life.unrecorded[row.serial] = CountedPuts(
                row.first_step, row.last_step, row.samples, row.reason.value
            )
        if life.closed and row.reason is records.Reason.NO_FEEDER:
            life.forget_unread()

    def add_traces(self, feeders: Mapping[int, str]) -> None:
        """Give them after the last segment. Until the run has ended, one that is not on record may yet be."""
        for feeder in set(feeders) - self.feeders.keys():
            self.feeders[feeder], self.found_on[feeder] = self.segment, feeders[feeder]
            if self.phase is Phase.CLOSED:
                self.gone_at[feeder] = self.segment


class Events(Struct):
    """Of some consecutive segments. Each list is in the ledger's order."""

    timeline: list[Version | Commit | Lost | PhaseChange] = field(default_factory=list)  # without receipts
    trainer_events: list[records.TrainerEvent] = field(default_factory=list)
    scores: list[records.Evaluated] = field(default_factory=list)
    stalls: list[records.Stalled] = field(default_factory=list)
    relayed: list[records.Relayed] = field(default_factory=list)
    flaws: list[str] = field(default_factory=list)  # records that contradict themselves
    # For the audit, which checks that an event batch that came again was the same. By writer, then event
    # batch number.
    checksums: dict[int, dict[int, int]] = field(default_factory=dict)
    repeats: list[tuple[int, int, int]] = field(default_factory=list)  # of event batches in earlier Events
    reports: list[records.Scored] = field(default_factory=list)
    format: int = FORMAT


class ChangedBatch(NamedTuple):
    """One that came again, with other rows."""

    writer: int
    number: int


Admitted = records.EventBatch | records.Joined | Lost | Version | Commit | PhaseChange | ChangedBatch


class Chunk(Struct):
    """Consecutive segments that have been admitted, and are not yet applied."""

    segments: list[tuple[int, list[Admitted]]] = field(default_factory=list)  # with their numbers
    # Each new event batch, and a receipt for each partial sum.
    packed: list[Packed] = field(default_factory=list)
    carried: dict[int, int] = field(default_factory=dict)  # see ClaimsBuilder.decode
    nbytes: int = 0

    def add_packed(self, data: bytes, version: int | None) -> None:
        self.packed.append((data, version))
        self.nbytes += len(data)


class Fold:
    """It goes over each segment twice, so that several chunks can be decoded in between.

    *Admitting* a segment picks out the event batches and receipts that count, without opening them.
    *Applying* it enters what they say, and its other entries, in the ledger's order.
    """

    def __init__(self, summary: Summary, only_rank: int | None = None) -> None:
        """It changes the summary in place."""
        self._summary, self.events = summary, Events()
        self.claims = ClaimsBuilder(self.events.flaws.append, only_rank)
        self._chunk = Chunk()
        self._decoding: deque[tuple[Chunk, Iterator[Decoded]]] = deque()

    @property
    def weight(self) -> int:
        """As Claims.weight, with an estimate for what has not been applied."""
        waiting_bytes = self._chunk.nbytes + sum(chunk.nbytes for chunk, _ in self._decoding)
        return self.claims.weight + waiting_bytes // PACKED_CLAIM_BYTES

    def add(self, segment: records.Segment) -> None:
        """Give each segment once, in order. The summary, events and claims are whole only after `finish`."""
        chunk = self._chunk
        chunk.segments.append((segment.number, [*filter(None, map(self._admit, segment.entries))]))
        if chunk.nbytes >= CHUNK_BYTES or len(chunk.segments) >= CHUNK_SEGMENTS:
            if len(self._decoding) >= min(MOST_THREADS, len(os.sched_getaffinity(0))):
                self._apply(*self._decoding.popleft())
            is_large = chunk.nbytes >= CHUNK_BYTES
            self._decoding.append((chunk, self.claims.decode(chunk.packed, is_large, chunk.carried)))
            self._chunk = Chunk()

    def finish(self) -> None:
        chunk, self._chunk = self._chunk, Chunk()
        self._decoding.append((chunk, self.claims.decode(chunk.packed, bool(self._decoding), chunk.carried)))
        while self._decoding:
            self._apply(*self._decoding.popleft())

    def _admit(self, entry: records.Entry) -> Admitted | None:
        known = self._summary
        if isinstance(entry, records.EventBatch):
            return self._admit_batch(entry)
        if isinstance(entry, records.Scored):
            self.events.reports.append(entry)
            return None
        if isinstance(entry, records.Receipts):
            known.receipts |= entry.by_partial
            return None
        if isinstance(entry, Version):
            for partial in entry.partials:
                if partial.carried_spans:
                    self._chunk.carried[len(self._chunk.packed)] = partial.carried_spans
                self._chunk.add_packed(
                    partial.receipt or known.receipts.get(partial.id, b""), entry.decision.version
                )
            known.receipts = {}
        return None if isinstance(entry, records.SavedMetrics | records.Forgotten) else entry

    def _admit_batch(self, batch: records.EventBatch) -> Admitted | None:
        known, events, writer = self._summary, self.events, batch.writer
        seen, check = events.checksums.setdefault(writer, {}), checksum(batch.rows)
        if writer not in known.event_batches:
            known.event_batches[writer] = BatchNumbers()
        if known.event_batches[writer].add(batch.number):
            seen[batch.number] = check
            self._chunk.add_packed(batch.rows, None)
            return batch
        if batch.number not in seen:
            events.repeats.append((writer, batch.number, check))
        return ChangedBatch(writer, batch.number) if seen.get(batch.number, check) != check else None

    def _apply(self, chunk: Chunk, decoded: Iterator[Decoded]) -> None:
        for number, entries in chunk.segments:
            self._summary.segment = number
            try:
                for entry in entries:
                    self._add_entry(entry, decoded)
            except (msgspec.MsgspecError, ValueError, OverflowError) as error:
                raise HeadraceError(
                    f"Segment {number} of the ledger makes no sense ({error}): "
                    "read it with the version of Headrace that wrote it."
                ) from None

    def _add_entry(self, entry: Admitted, decoded: Iterator[Decoded]) -> None:
        known = self._summary
        if isinstance(entry, records.EventBatch):
            self._add_batch(entry, next(decoded))
            return
        if isinstance(entry, ChangedBatch):
            self.events.flaws.append(different_batches(known, *entry))
            return
        if isinstance(entry, records.Joined):
            known.names[entry.process] = entry.name
            known.left_at_close.discard(entry.process)
            if entry.role == "feeder" and entry.process not in known.superseded:
                known.lost.discard(entry.process)
                known.gone_at.pop(entry.process, None)
                known.feeders.setdefault(entry.process, known.segment)
            return
        if isinstance(entry, Version):
            self._add_version(entry, decoded)
            return
        self.events.timeline.append(entry)
        if isinstance(entry, Commit):
            known.commit = entry
        elif isinstance(entry, Lost):
            # One that had signed off held nothing, so its loss excuses nothing.
            if entry.process not in known.signed_off:
                known.lost.add(entry.process)
                known.gone_at.setdefault(entry.process, known.segment)
        elif isinstance(entry, PhaseChange):
            known.phase = entry.phase
            if entry.phase is Phase.CLOSED:
                known.left_at_close.update(known.names)
                known.gone_at = dict.fromkeys(known.feeders, known.segment) | known.gone_at

    def _add_version(self, entry: Version, decoded: Iterator[Decoded]) -> None:
        known, decision = self._summary, entry.decision
        if known.versions and decision.restores is None and decision.version == known.latest + 1:
            known.versions[-1].last = decision.version
        else:
            known.versions.append(
                VersionRun(decision.version, decision.version, decision.restores, decision.continues)
            )
        for partial in entry.partials:
            for contribution in partial.contributions:
                self.events.trainer_events += contribution.loads
            self._check_receipt(decision.version, partial, next(decoded))
        partials = [
            replace(partial, receipt=b"") if partial.receipt else partial for partial in entry.partials
        ]
        self.events.timeline.append(replace(entry, partials=partials))

    def _check_receipt(self, version: int, partial: records.PartialSum, listed: Decoded) -> None:
        known, flaws = self._summary, self.events.flaws
        if isinstance(listed, ValueError):
            flaws.append(f"{known.describe(partial.stager)} wrote a senseless receipt: {listed}.")
        elif listed != partial.fresh:
            flaws.append(f"A receipt in version {version} lists {listed} samples but claims {partial.fresh}.")

    def _add_batch(self, batch: records.EventBatch, rows: Decoded) -> None:
        known, writer = self._summary, batch.writer
        known.latest_incarnations.update((rank, life) for rank, life in batch.latest if life)
        if isinstance(rows, list):
            for row in rows:
                self._add_rare_row(writer, row)
        else:  # keepers file event batches unopened, so this is one writer's fault alone
            self.events.flaws.append(
                f"{known.describe(writer)} wrote a senseless event batch {batch.number}: {rows}."
            )

    def _add_rare_row(self, writer: int, row: records.Row) -> None:
        known = self._summary
        match row:
            case records.Offered(put):
                life = self._incarnation(put.rank, put.incarnation, writer)
                life.last_step = put.step if life.last_step is None else max(life.last_step, put.step)
            case records.Evaluated():
                self.events.scores.append(row)
            case records.RankOpened(rank, incarnation, attempt):
                self._incarnation(rank, incarnation, writer).attempt = attempt
            case records.RankClosed(rank, incarnation, how):
                life = self._incarnation(rank, incarnation, writer)
                life.closed = how
                life.forget_unread()
            case records.Ended(rank, incarnation, how):
                # The writer is none of its feeders, so what they did not record keeps its open range.
                unheard = Incarnation(began_by=known.segment)
                known.incarnations.setdefault((rank, incarnation), unheard).noted = how
            case records.Tapped(rank, incarnation, step):
                life = self._incarnation(rank, incarnation, writer)
                life.tapped_at = step if life.tapped_at is None else min(step, life.tapped_at)
            case records.Missed(rank, incarnation, step):
                life = self._incarnation(rank, incarnation, writer)
                life.missed_from = step if life.missed_from is None else min(step, life.missed_from)
            case records.Stalled():
                self.events.stalls.append(row)
            case records.Started(rank, incarnation):
                known.started.add((rank, incarnation))
                if rank is None:
                    known.met_unnamed_starts.add(writer)
                elif not incarnation:
                    known.unread_at[rank] = known.segment
            case records.Relayed():
                self.events.relayed.append(row)
            case records.Unrecorded(rank, incarnation):
                if row.reason is not records.Reason.NO_FEEDER:  # whose writer never had the ring
                    self._incarnation(rank, incarnation, writer)
                known.add_count(row)
            case records.Superseded(process):
                if process not in known.superseded:
                    self._follow(process, writer)
                known.superseded.add(process)
                if process not in known.signed_off:
                    known.lost.add(process)
            case records.Followed(process):
                self._follow(process, writer)
            case records.TrainerEvent():
                self.events.trainer_events.append(row)
            case records.SignedOff():
                known.signed_off.add(writer)

    def _follow(self, feeder: int, heir: int) -> None:
        known = self._summary
        if heir in known.names:
            known.found_on[feeder] = known.names[heir]
        known.feeders.setdefault(feeder, known.segment)
        known.gone_at[feeder] = known.segment

    def _incarnation(self, rank: int, incarnation: int, feeder: int) -> Incarnation:
        known = self._summary
        if (life := known.incarnations.get((rank, incarnation))) is None:
            life = known.incarnations[rank, incarnation] = Incarnation(began_by=known.segment)
        life.feeders.add(feeder)
        return life


def different_batches(summary: Summary, writer: int, number: int) -> str:
    return f"{summary.describe(writer)} wrote two different event batches {number}."
