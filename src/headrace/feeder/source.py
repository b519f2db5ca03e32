"""One rank's ring as its feeder sees it: entries become rows in the event buffer, and puts in the backlog.

An entry stays in the ring until its last row is durable. So the ring is the feeder's write-ahead log: if
the feeder dies, the next one repeats the rows, which is harmless, and carries on from the marks.
"""

import logging
import math
import struct
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Literal

from headrace.core.columns import Bytes
from headrace.core.samples import Holdout, Permutation, PutId, Span
from headrace.core.settings.config import Config
from headrace.core.stored.event_buffer import EventBuffer
from headrace.core.stored.forgetting import Recanted
from headrace.core.stored.records import (
    Doubted,
    Dropped,
    Held,
    Missed,
    Offered,
    RankClosed,
    RankNews,
    RankOpened,
    Reason,
    Relayed,
    Sighting,
    Stalled,
    Started,
    Superseded,
    Tapped,
    Unrecorded,
)
from headrace.feeder.backlog import Backlog
from headrace.feeder.held_put import HeldChunk, HeldPut
from headrace.feeder.node_demand import NodeDemand, RankDemand
from headrace.feeder.ring_use import RingUse
from headrace.feeder.spanning import Spanning
from headrace.feeder.weights import PutWeights, WeightedOrder
from headrace.feeder.windows import WholeCopy, Windows
from headrace.ring import anchors
from headrace.ring.claims import Chunks, own_part, step_of
from headrace.ring.declaration import Recipe, canonical_schema, read_recipe
from headrace.ring.layout import (
    CUT_REASONS,
    NO_SLOT,
    STREAM_ENDED,
    WRITTEN_OFF,
    ChunkEntry,
    Ending,
    Entry,
    ForgetEntry,
    OpenEntry,
    PutEntry,
    RelayedEntry,
    TallyEntry,
)
from headrace.ring.overruns import LIMIT_US
from headrace.ring.reader import Place, RingReader

ENTRIES_AT_ONCE = 256

log = logging.getLogger(__name__)


class RingSource:
    def __init__(
        self,
        reader: RingReader,
        event_buffer: EventBuffer,
        backlog: Backlog,
        config: Config,
        now: Callable[[], float] = lambda: 0.0,
        clock: int | None = None,
        spanning: Spanning | None = None,
    ) -> None:
        """Without `spanning`, the samples of a kind that has a domain are dropped as corrupt."""
        self._spanning, self._member = spanning, config.simulation.member_of(reader.rank)
        self.reader, self._event_buffer, self._backlog = reader, event_buffer, backlog
        self._drops, self._seed = config.drops, config.run.seed
        self.demand = RankDemand(NodeDemand())  # until its feeder gives it the node's
        self.hung_up = False  # set by whoever sees the rank's socket close
        self.has_gone: Callable[[], bool] = lambda: False  # looks at that socket, ahead of its turn
        self.on_closed: Callable[[RankClosed], None] = lambda _: None
        self.blocked_ms = self._unexcused_ms = 0.0  # the longest steps that are written down
        self._worked_ms = LIMIT_US / 1e3  # likewise, in processor time, which matters only beyond that
        self.lagged_to = 0.0  # what was put before this time, and not sent, was dropped for another run
        self.ended = False  # nothing more will be read
        self._windows = Windows(backlog, config, Holdout(config), partial(_gather, spanning))
        self._stopped = False
        self._was_told = False  # of the stop, while the rank still ran
        self._held_puts = 0
        self._bytes_use, self._slots_use = RingUse(), RingUse()
        self._is_beginning = False  # its incarnation has opened, and has yet to put
        self._once_durable: deque[tuple[int, Callable[[], None]]] = deque()  # by event batch
        self._predecessor = reader.take_over(event_buffer.writer)
        self._has_noted_start = bool(self._predecessor)
        self._incarnation = reader.incarnation
        self._opened = False
        self._now, self._clock = now, clock
        self._alive_at, self._alive_after = 0.0, 0  # as in Sighting
        self._segment = 0  # the last that was heard of before the rank closed
        self._sighted_in = 0  # the event batch with its last sighting
        self._tallied, self._tally_batch = reader.counted_tally(), 0  # the last tally written, and where
        self._awaits_news = reader.may_have_missed_a_close  # and until it knows, nothing is read
        self._inherited_to = 0  # the serial of the last tally that a dead feeder may have counted
        if self._predecessor not in (0, event_buffer.writer):
            self._inherited_to = reader.last_published + bool(reader.last_tally(self._incarnation))
            event_buffer.write(Superseded(self._predecessor))
        self._missed: dict[int, int] = {}  # by incarnation: the step of the last Missed row
        self._unfiled_in = 0  # the event batch that makes up for the reader's `unfiled`
        if before := reader.last_step_before:
            event_buffer.write(Tapped(reader.rank, before[0], before[1] + 1))
        self._gap_began_in = 0  # the incarnation of `unfiled`, until an entry shows in which the gap ends
        if unfiled := reader.unfiled:
            self._miss(*unfiled)
            self._gap_began_in = unfiled[0]
            if 0 < self._incarnation != unfiled[0]:
                self._miss(self._incarnation, 0)

    @property
    def done(self) -> bool:
        """The ring is of no more use."""
        return self.ended and self.hung_up and not self._held_puts and not self._once_durable

    @property
    def has_filed_ending(self) -> bool:
        """Only once the rank has gone, since until then it may add a note of its own."""
        return self.ended and self.hung_up and self._sighted_in <= self._event_buffer.durable

    @property
    def holds_samples(self) -> bool:
        return self._held_puts > 0

    @property
    def is_tight(self) -> bool:
        """Whether this run ties up so much of the ring that the rank's next steps may not fit."""
        if self.ended or self._stopped:
            return False
        reader = self.reader
        share = 0.5 if reader.sharing and reader.sharing.is_shared else 1.0  # see RingClaims.laggards
        room_bytes, slots = share * reader.room_bytes, share * reader.geometry.slots
        return self._bytes_use.is_tight(room_bytes) or self._slots_use.is_tight(slots)

    @property
    def burst_bytes(self) -> float:
        """What the rank offers in a step or, before its first, has reserved for one."""
        return self.demand.step_bytes or self.reader.reserved_bytes

    def steer(self, keep_rate: float, stopped: bool, resumes: int = 0) -> None:
        if stopped and not self._stopped:
            self._was_told = not (self.reader.ending or self.hung_up or self.has_gone())
        self._stopped, self._awaits_news = stopped, False
        self.reader.note_resumes(resumes)
        self.reader.steer(keep_rate, stopped)

    def read(self) -> bool:
        """Returns whether there is more to read at once."""
        if self.ended or self._awaits_news:
            return False
        reader = self.reader
        # After a pause the stop may be heard before an earlier death, which is why the last windows are lost.
        self.hung_up = self.hung_up or (self._stopped and self.has_gone())
        ending = reader.ending  # before the entries, so that none can follow it unseen
        counted = reader.last_tally(self._incarnation)  # likewise
        for _ in range(ENTRIES_AT_ONCE):
            if not reader.unread:
                break
            self._take_next()
        if reader.unread:
            return True
        if counted:  # if waiting steps have taken every slot, nothing else says that the rank has moved on
            self._skip(counted)
        if not self._opened and self._incarnation > 0:
            self._open(self._incarnation)  # an inherited ring: the keeper should hear who has the rank now
        if ending or self.hung_up:
            self.ended = True
            self.demand.close()
            if tally := reader.last_tally(self._incarnation):
                self._write_tally(tally, reader.serial_of(tally))
            how = reader.ending_once_gone
            if how in ("finished", "unknown"):  # any other end may have come in the middle of a step
                self._windows.end_step()
            self._windows.give_up()
            if self._spanning:
                self._spanning.leave(reader, has_finished=how == "finished")
            self._write_unopened(counted=tally is not None)
            if reader.complete and self._opened:
                self._close(self._incarnation, how)
                if not self._was_told:
                    self._event_buffer.note_unasked(reader.rank)
                self._sight(news_of_ending(ending, self._was_told))
            else:
                log.error("The ring of rank %d was damaged, so its records stay open.", reader.rank)
        elif self._stopped:
            self._windows.give_up(Reason.RUN_ENDED)
        return False

    def stop_awaiting_news(self) -> None:
        """For a ring that other runs need. The run may have closed, so what was read is never sent (I19)."""
        if self._awaits_news:
            self._awaits_news = False
            self.reader.write_off_inherited()

    def pass_over(self) -> None:
        """For a run that cannot read, and holds others up: give it an open range in place of the entries."""
        reader, may_write = self.reader, not self._event_buffer.signed_off
        self._windows.give_up(Reason.LAGGED)
        while reader.unread:
            place, entry = reader.next()
            if isinstance(entry, OpenEntry) and may_write:
                self._take_open(place, entry)
                continue
            if missed := entry and step_of(entry):
                reader.mark_unfiled(*missed)
                if may_write:
                    self._miss(*missed)
            if isinstance(entry, PutEntry):
                reader.mark_passed_over(place)
            reader.mark_settled(place, staged=False)

    def note_unfiled(self) -> None:
        """The ring has let go of entries whose rows are written, and not durable."""
        self._unfiled_in = self._event_buffer.last_batch

    def _miss(self, incarnation: int, step: int) -> None:
        if step < self._missed.get(incarnation, step + 1):
            self._missed[incarnation] = step
            self._event_buffer.write(Missed(self.reader.rank, incarnation, step))
            self.note_unfiled()

    def sign_off(self) -> None:
        """Write down all that there is."""
        while self.read():
            pass
        self._windows.give_up(Reason.RUN_ENDED)  # an outlet signs off from a run that has not stopped
        self.note_tally(last_chance=True)  # I19: what a running rank has only counted is written down too
        self.note_longest_block(last_chance=True)

    def note_tally(self, last_chance: bool) -> None:
        """What a running rank has counted and found no slot for. Each row replaces the one before."""
        if self.ended or (self._event_buffer.durable < self._tally_batch and not last_chance):
            return
        if tally := self.reader.last_tally(self._incarnation):
            serial = self.reader.serial_of(tally)
            if not self.reader.unread:  # or else it has a later serial
                self._write_tally(tally, serial)

    def note_longest_block(self, last_chance: bool) -> None:
        """It may still grow after `ended`, since a rank says that it has closed before the call returns."""
        for raw in (False, True):
            blocked_ms, step = self.reader.longest_block(raw)
            known_ms = self.blocked_ms if raw else self._unexcused_ms
            # Opening counts towards the first step, so it waits until that is known.
            if blocked_ms > known_ms and (last_chance or (step >= 0 and not self._event_buffer.full)):
                self._note_block(blocked_ms, unexcused_ms := 0.0 if raw else blocked_ms)
                self._event_buffer.write(Stalled(self.reader.rank, max(0, step), blocked_ms, raw))
                self._event_buffer.note_put(self.reader.rank, max(0, step), 0, 0, blocked_ms, unexcused_ms)
        worked_ms, step = self.reader.most_work
        if worked_ms > self._worked_ms and (last_chance or (step >= 0 and not self._event_buffer.full)):
            self._worked_ms = worked_ms
            self._event_buffer.write(Stalled(self.reader.rank, max(0, step), worked_ms, is_worked=True))

    def note_segment(self, segment: int, heard_at: float) -> None:
        if not self.reader.ending or heard_at < self.reader.last_active_at:
            self._segment = segment

    def meet_leader(self) -> None:
        """A new leader cannot place an opening from before its term, so it hears that the rank still runs."""
        if self._sighted_in > self._event_buffer.durable and not self.ended:
            self._sight("running")

    def confirm(self) -> None:
        """More of the event buffer has become durable."""
        while self._once_durable and self._once_durable[0][0] <= self._event_buffer.durable:
            self._once_durable.popleft()[1]()
        if 0 < self._unfiled_in <= self._event_buffer.durable and not self._event_buffer.signed_off:
            self._unfiled_in = 0
            self.reader.mark_filed()

    def _note_block(self, blocked_ms: float, unexcused_ms: float) -> None:
        self.blocked_ms = max(self.blocked_ms, blocked_ms)
        self._unexcused_ms = max(self._unexcused_ms, unexcused_ms)

    def _open(self, incarnation: int) -> None:
        self._incarnation, self._opened = incarnation, True
        self._windows.reach(incarnation, 0)
        self._event_buffer.write(
            RankOpened(self.reader.rank, incarnation, self.reader.attempt_of(incarnation))
        )
        self._sight("running")

    def _sight(self, news: RankNews) -> None:
        """A ring may be read long after its rank has gone, so now is not always when it was alive."""
        reader, now = self.reader, self._now()
        if reader.ending:
            self._alive_after = self._segment
        elif not (self.hung_up or self.has_gone()):
            self._alive_at, self._alive_after = now, self._segment
        at = min(now, max(self._alive_at, reader.last_active_at))
        start = reader.rank, self._incarnation, reader.opened_ns
        continues = bool(self._predecessor or self._sighted_in)
        seen = Sighting(*start, news, reader.start_number, self._clock, at, self._alive_after, continues)
        self._event_buffer.note_sighting(seen)
        self._sighted_in = self._event_buffer.open_batch

    def _close(self, incarnation: int, how: Ending | Literal["rewound", "died"]) -> None:
        self._event_buffer.write(row := RankClosed(self.reader.rank, incarnation, how))
        self.on_closed(row)

    def _skip(self, tally: TallyEntry) -> None:
        self._windows.skip(tally)
        if self._spanning:
            self._spanning.skip(self.reader, tally)

    def _write_tally(self, tally: TallyEntry, serial: int) -> None:
        self._skip(tally)
        if (serial, tally.samples) == self._tallied:
            return
        self._event_buffer.write(Unrecorded(self.reader.rank, *tally[:4], serial))
        more = max(0, tally.samples - (self._tallied[1] if serial == self._tallied[0] else 0))
        if serial <= self._inherited_to and not (self._tally_batch and serial == self._tallied[0]):
            more = 0  # the running totals may be too low after a loss, but never too high
        self._tallied, self._tally_batch = (serial, tally.samples), self._event_buffer.open_batch
        self._event_buffer.counts.update({"offered": more, f"dropped/{Reason.RING_FULL}": more})
        self._note_beginning(tally.first_step)
        self._event_buffer.note_put(self.reader.rank, tally.first_step, more, 0, 0.0, 0.0)
        self._once_durable.append((self._tally_batch, partial(self.reader.mark_counted, *self._tallied)))

    def _write_unopened(self, counted: bool) -> None:
        """A rank may die as it opens one, before or after its drops are `counted` in the header's tally."""
        tallies, are_all = self.reader.unopened()
        for serial, tally in enumerate(tallies, self.reader.last_serial + 2):
            if tally.incarnation != self._incarnation:
                if self.reader.complete:
                    self._close(self._incarnation, "rewound")
                self._open(tally.incarnation)
            elif counted:
                continue
            if tally.samples:
                self._write_tally(tally, serial)
        if not are_all:
            # I19: those that the header had no room for get an open range.
            self._event_buffer.write(Started(self.reader.rank, 0))

    def _take_next(self) -> None:
        place, entry = self.reader.next()
        if self._gap_began_in and entry:
            self._end_gap(entry)
        if isinstance(entry, PutEntry):
            self._take_put(place, entry)
        elif isinstance(entry, OpenEntry):
            self._take_open(place, entry)
        elif isinstance(entry, TallyEntry):
            self._write_tally(entry, place.serial)
            self._once_durable.append((self._tally_batch, partial(self.reader.mark_settled, place, False)))
        elif isinstance(entry, ForgetEntry):
            attempt = self.reader.attempt_of(entry.incarnation)
            self._event_buffer.lives.recanted.append(Recanted(self.reader.rank, *entry, attempt))
            self._settle(place)
        elif isinstance(entry, RelayedEntry):
            step = None if entry.step == STREAM_ENDED else entry.step
            self._event_buffer.write(Relayed(self.reader.rank, *entry[:3], step))
            self._settle(place)

    def _end_gap(self, entry: Entry) -> None:
        """The ring marks only where a gap began. The rank may have gone back within it, and again since."""
        ended_in = entry.previous if isinstance(entry, OpenEntry) else (step_of(entry) or (0, 0))[0]
        if ended_in not in (0, self._gap_began_in):
            self._miss(ended_in, 0)
        if ended_in:
            self._gap_began_in = 0

    def _take_open(self, place: Place, entry: OpenEntry) -> None:
        if entry.previous:
            self._close(entry.previous, "rewound")
        else:
            self._note_start(entry.incarnation)
        self._is_beginning = True
        self._open(entry.incarnation)
        self._settle(place)

    def _note_start(self, incarnation: int) -> None:
        """So that the leader awaits its calls of `forget`. A run that was attached late saw no opening."""
        if not self._has_noted_start:
            self._has_noted_start = True
            self._event_buffer.lives.openings.append((self.reader.rank, self.reader.attempt_of(incarnation)))

    def _note_beginning(self, step: int) -> None:
        if self._is_beginning:
            self._is_beginning = False
            self._event_buffer.note_began(self.reader.rank, step)

    def _take_put(self, place: Place, entry: PutEntry) -> None:
        reader, event_buffer = self.reader, self._event_buffer
        name = reader.name(entry)
        if name is None:
            return
        kind, schema = name
        put = PutId(reader.rank, entry.incarnation, entry.step, kind, entry.samples, entry.first)
        self._windows.reach(put.incarnation, put.step)
        self._note_start(put.incarnation)
        self._note_beginning(put.step)
        chunks, weight = reader.chunks(entry, place.serial), self._drops.weight(put.rank, kind)
        ring_bytes, slots = sum(chunk.nbytes for _, chunk in chunks), 1 + len(chunks)
        copied, share = entry.kept, reader.own_share(place, [slot for slot, _ in chunks], weight)
        cells = particle_bytes = 0  # of its box, if the kind has a domain
        weights = None
        if recipe := read_recipe(schema):  # from here on, sizes are those of the samples as cut
            event_buffer.note_meaning(kind, recipe.schema)
            if recipe.cut.domain:
                cells, particle_bytes = self._measure_box(place, entry, recipe)
                entry = entry._replace(
                    nbytes=particle_bytes * put.count * math.prod(recipe.cut.tile) // max(1, cells)
                )
            entry = entry._replace(nbytes=recipe.cut_bytes(put.count, entry.nbytes))
            if recipe.cut.max_weight and chunks and not reader.is_freed(chunks[0][0]):
                weights = self._read_weights(entry, put, recipe, chunks[0][1])
                chunks = chunks if weights else []  # and then its samples are corrupt
            chunks = [(slot, c._replace(nbytes=entry.nbytes * c.hi // put.count)) for slot, c in chunks[:1]]
        demand, samples, step = entry.nbytes, float(put.count), (put.incarnation, put.step)
        if recipe and recipe.cut.domain:  # its box's share, whoever has the anchors
            samples = recipe.cut.domain_tiles * cells / math.prod(recipe.cut.domain)
            demand = -(-recipe.cut_bytes(recipe.cut.domain_tiles, 0) * cells // math.prod(recipe.cut.domain))
            demand += particle_bytes * (1 + recipe.cut.later_steps)
        for number, count in enumerate(weights.counts[1:] if weights else (), 1):
            demand -= (heavy := entry.nbytes * count // put.count)
            samples -= count
            self.demand.note(step, entry.put_at, count, heavy, (kind, weight * (1 << number)))
        self.demand.note(step, entry.put_at, max(0, samples), max(0, demand), (kind, weight))
        stored = dict(chunks)
        if share is None or share < entry.keep_share:  # another run wanted more
            kept_at = partial(self._kept_at, put, recipe, entry, chunks, weights)
            entry, chunks = own_part(entry, chunks, share, kept_at)
        asked = (
            entry.wanted / put.count if recipe and recipe.cut.max_weight and put.count else entry.keep_share
        )
        self._write_offer(place, entry, put, [chunk for _, chunk in chunks], asked)
        for slot in () if recipe else list(stored)[len(chunks) :]:
            reader.mark_freed(slot)

        unsent = self._claim(put, chunks, stored, whole=recipe is not None)
        all_here = sum(chunk.entry.hi - chunk.sent for chunk in unsent) == copied

        def on_gone(all_taken: bool) -> None:
            self._held_puts -= 1
            self._settle(place, staged=all_here and all_taken)
            self._bytes_use.give_back(ring_bytes)
            self._once_durable.append((event_buffer.last_batch, partial(self._slots_use.give_back, slots)))

        self._held_puts += 1
        self._bytes_use.take(step, ring_bytes)
        self._slots_use.take(step, slots)
        if recipe:
            self._take_whole(place, entry, put, recipe, cells, unsent, on_gone, weights)
        elif unsent:
            held = HeldPut(event_buffer, reader, put, canonical_schema(schema), entry, unsent, on_gone)
            self._backlog.add(held)
        else:
            on_gone(True)

    def _measure_box(self, place: Place, entry: PutEntry, recipe: Recipe) -> tuple[int, int]:
        """Its cells, and the bytes of its particles. Only its chunk tells them apart."""
        cut, reader, cells = recipe.cut, self.reader, entry.nbytes // recipe.cell_bytes
        chunk = reader.chunk(entry.first_chunk, place.serial) if recipe.particles else None
        if not chunk or chunk.nbytes < 8 * cut.axes or reader.is_freed(entry.first_chunk):
            return min(cells, math.prod(cut.domain)), 0
        sizes = struct.unpack_from(f"<{cut.axes}q", reader.data(chunk).data)
        own = math.prod(max(0, size - 2 * ghosts) for size, ghosts in zip(sizes, cut.ghosts, strict=True))
        cells = min(cells, own, math.prod(cut.domain))
        return cells, entry.nbytes - cells * recipe.cell_bytes

    def _read_weights(
        self, entry: PutEntry, put: PutId, recipe: Recipe, chunk: ChunkEntry
    ) -> PutWeights | None:
        """None unless they explain what the rank kept."""
        try:
            weights = PutWeights(recipe.cut, put, self.reader.data(chunk))
        except ValueError:
            return None
        is_sound = (
            entry.keep_share > 0 and self._order(weights, recipe, entry, entry.keep_share).kept == entry.kept
        )
        return weights if is_sound else None

    def _order(self, weights: PutWeights, recipe: Recipe, entry: PutEntry, share: float) -> WeightedOrder:
        return WeightedOrder(
            self._seed, weights, share, anchors.gate(recipe.cut, share) if recipe.cut.domain else entry.gate
        )

    def _kept_at(
        self,
        put: PutId,
        recipe: Recipe | None,
        entry: PutEntry,
        chunks: Chunks,
        weights: PutWeights | None,
        share: float,
    ) -> int:
        """For a run that wants less than the rank copied."""
        if (
            recipe and recipe.cut.max_weight and chunks and not weights
        ):  # an earlier feeder has sent all of that
            sent = [reached for reached, _ in self.reader.claim(chunks[0][0], self._event_buffer.writer)]
            return entry.wanted if WRITTEN_OFF in sent else max(sent, default=0)
        if recipe and weights and not recipe.cut.domain:
            return self._order(weights, recipe, entry, share).kept
        if not (recipe and recipe.cut.domain):
            return Permutation(self._seed, put).kept(share / entry.gate)
        draw = anchors.common_draw(self._seed, self._member, put.kind, put.step)
        return anchors.wanted_of(
            recipe.cut, Permutation(self._seed, put), share, draw, weights.counts if weights else ()
        )

    def _write_offer(
        self, place: Place, entry: PutEntry, put: PutId, chunks: list[ChunkEntry], asked: float
    ) -> None:
        """With what was dropped before the feeder had it. An heir repeats the rows, but not the counts."""
        reader, event_buffer = self.reader, self._event_buffer
        intact = chunks[-1].hi if chunks else 0
        event_buffer.write(Offered(put, entry.nbytes, asked, entry.blocked_ms, entry.excused_ms))
        self._note_block(entry.blocked_ms, unexcused_ms := entry.blocked_ms - entry.excused_ms)
        counts = {"offered": put.count, "offered_bytes": entry.nbytes}
        dropped_bytes = max(0, entry.nbytes - sum(chunk.nbytes for chunk in chunks))
        for lo, hi, reason in (
            (intact, entry.kept, Reason.CORRUPT),
            (entry.kept, entry.wanted, CUT_REASONS[entry.cut_reason]),
            (entry.wanted, put.count, Reason.KEEP_RATE),
        ):
            if lo < hi:
                event_buffer.write(Dropped(Span(put, lo, hi), reason))
                counts[f"dropped/{reason}"] = hi - lo
                counts[f"dropped_bytes/{reason}"] = dropped_bytes * (hi - lo) // (put.count - intact)
        if reader.claim_count(place):
            event_buffer.counts.update(counts)
            event_buffer.note_put(put.rank, put.step, put.count, intact, entry.blocked_ms, unexcused_ms)
        self._once_durable.append((event_buffer.open_batch, partial(reader.mark_recorded, place)))

    def _take_whole(
        self,
        place: Place,
        entry: PutEntry,
        put: PutId,
        recipe: Recipe,
        cells: int,
        unsent: list[HeldChunk],
        on_gone: Callable[[bool], None],
        weights: PutWeights | None,
    ) -> None:
        reader = self.reader
        chunk = reader.chunk(entry.first_chunk, place.serial)
        if chunk and recipe.cut.domain and reader.is_freed(entry.first_chunk):
            chunk = None  # by an earlier feeder, so it must not be lent
        data: Bytes | Reason = reader.data(chunk) if chunk else Reason.CORRUPT
        if entry.first_chunk == NO_SLOT:
            ended = CUT_REASONS[entry.cut_reason] == Reason.RUN_ENDED
            data = Reason.RUN_ENDED if ended else Reason.TARGET_DROPPED

        def on_unused() -> None:
            if chunk:
                reader.mark_freed(entry.first_chunk)

        copy = WholeCopy(put, entry.box, recipe, data, entry.put_at, on_unused, on_gone)
        held = None
        if unsent:
            held = HeldPut(
                self._event_buffer, reader, put, recipe.schema, entry, unsent, copy.finish, copy.release
            )
            held.order = self._order(weights, recipe, entry, entry.keep_share) if weights else None
        if recipe.cut.domain and self._spanning:
            self._spanning.add(reader, entry, cells, copy, held)
        elif recipe.cut.domain and held:
            return held.drop_unsent(Reason.CORRUPT)
        if not recipe.cut.domain:
            self._windows.shortfalls.note_put(copy.box, entry, is_weighted=bool(recipe.cut.max_weight))
        self._windows.add(copy, held)
        if not held:
            copy.release()
            copy.finish(staged=True)

    def _claim(
        self, put: PutId, chunks: list[tuple[int, ChunkEntry]], stored: dict[int, ChunkEntry], whole: bool
    ) -> list[HeldChunk]:
        """Write who holds each priority. What a dead feeder may have sent stays in that one's name."""
        unsent: list[HeldChunk] = []
        held: list[Held | Doubted] = []
        me = self._event_buffer.writer
        for slot, entry in chunks:
            sent = entry.lo
            for reached, holder in self.reader.claim(slot, me):
                if reached == WRITTEN_OFF:  # as the weakest claim, so that all that the ledger has stands
                    held.append(Doubted(Span(put, entry.lo, entry.hi), 0, holder))
                    sent = entry.hi
                elif sent < (reached := min(reached, entry.hi)):
                    _add_holder(held, Span(put, sent, reached), holder)
                    sent = reached
            if sent < entry.hi:
                _add_holder(held, Span(put, sent, entry.hi), me)
                unsent.append(HeldChunk(slot, entry, sent, stored[slot], whole))
            elif not whole:
                self.reader.mark_freed(slot)
        for sender in sorted({row.process for row in held} - {me, self._predecessor}):
            self._event_buffer.write(Superseded(sender))
        for row in held:
            self._event_buffer.write(row)
        return unsent

    def _settle(self, place: Place, staged: bool = False) -> None:
        """Call after writing the entry's last row. A box that was on loan ends with no row."""
        self._once_durable.append(
            (self._event_buffer.last_batch, partial(self.reader.mark_settled, place, staged))
        )


def news_of_ending(how: Ending | None, was_told: bool) -> RankNews:
    return "finished" if how == "finished" else "failed_when_told" if was_told else "failed"


def _gather(spanning: Spanning | None, first: WholeCopy) -> None:
    """No method, since a cycle would keep a finished ring mapped."""
    assert spanning
    spanning.gather(first)


def _add_holder(held: list[Held | Doubted], span: Span, holder: int) -> None:
    """The span follows the last row's, which it joins if the holder is the same."""
    if held and isinstance(held[-1], Held) and held[-1].process == holder:
        span = Span(span.put, held.pop().span.lo, span.hi)
    held.append(Held(span, 0, holder))
