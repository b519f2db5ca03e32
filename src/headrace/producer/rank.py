"""A rank's decisions: which samples of a put to keep, and when to stop copying them.

Samples are copied best priority first, so wherever the copying stops (keep rate, deadline, full ring), what
was kept is a fair draw. Arrays that the feeder will cut are copied whole or not at all. If not all puts fit,
draws.py says which are copied. Nothing is published until the end of the put. Memory, clock and randomness
are handed in; producer.py has the real ones.
"""

import math
import operator
import struct
from collections.abc import Callable, Mapping, Sequence
from random import Random
from typing import Any

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from headrace.core.columns import Ragged, checksum
from headrace.core.extents import aligned
from headrace.core.handlers import raise_if_a_handlers
from headrace.core.host import new_id
from headrace.core.samples import MAX_COUNT, Permutation, PutId
from headrace.core.settings.config import MB, Config
from headrace.core.stored.records import Reason
from headrace.producer.budget import BRIEF_S, UNTIMED_COUNTING_S, UNTIMED_S, Stopwatch, TimeBudget
from headrace.producer.chains import Chain, Chains
from headrace.producer.copier import Copier
from headrace.producer.draws import Draws, KindDraws
from headrace.producer.gather import Fields, read_in_time
from headrace.producer.kinds import DEFAULT_KIND, UNDECLARED, Kinds, Known
from headrace.producer.outline import Outline, Outlines, has_plain_origin
from headrace.producer.share import burst_bytes
from headrace.producer.spanning import BoxCopier
from headrace.producer.whole import Whole, place_box, split_origin, split_part
from headrace.ring import layout as ring
from headrace.ring.declaration import PLACE_BITS, Cut, Declaration
from headrace.ring.layout import NO_STEP, Ending, ForgetEntry, Geometry, PutEntry
from headrace.ring.writer import PublishedEntry, RingWriter, WrittenChunk

MIN_CAPACITY_BYTES, STEPS_OF_ROOM = ring.LEAST_ROOM_MB * MB, ring.STEPS_OF_ROOM
REPORTING_PUTS = 32  # of those that are only counted, one in so many tells the ring the step's time
RING_FULL = Reason.RING_FULL  # an enum is slow to look in
PLAIN = (np.ndarray, np.generic, int, float, complex)
LEAST_READING_S = 0.02  # however late a put is, so that its tensors are checked
MOST_INSPECTED = 1 << 16  # values of a list
# Reclaiming looks at every unsettled put. So after a step's first few puts it is done only for lack of room,
# and only as often as comes to so many looks a put. Those first few never go the short way.
FIRST_PUTS, LOOKS_A_PUT = 8, 16
MOST_UNEXPECTED = 5120  # puts of a step. Any more are only counted, which takes half the time of a record.
FEW_COPIES = 8  # a ring that holds fewer is small for them


class Receipt(Struct, gc=False, eq=False):
    """What `put` did with its samples. It works their indices out only when they are asked for.

    Attributes:
        rank (int): With `incarnation`, `step` and `kind`, which samples these are.
        first (int): How many samples the step's earlier puts of this kind had.
        offered (int): How many were put.
        kept (int): How many were copied, and so may be trained on.
    """

    rank: int
    incarnation: int
    step: int
    kind: str
    first: int
    offered: int
    kept: int
    _owner: "Rank"
    _wanted: int
    _cut: Reason
    _entry: PublishedEntry | None  # None if it got no slot, and is only counted
    _tally_serial: int
    _tally_samples: int

    @property
    def dropped(self) -> dict[str, int]:
        """How many of the rest were dropped for each reason."""
        counts = {self._cut: self._wanted - self.kept, Reason.KEEP_RATE: self.offered - self._wanted}
        return {str(reason): count for reason, count in counts.items() if count}

    @property
    def staged(self) -> bool:
        """Turns true once a stager has had every kept sample and the ledger knows it. It never waits."""
        if self._entry is None:
            return self._owner.is_counted(self._tally_serial, self._tally_samples)
        return self._owner.is_staged(self._entry)

    def indices(self, reason: str | None = None) -> NDArray[np.int64]:
        """The indices within this put that were kept, or dropped for that reason, in ascending order."""
        dropped = {self._cut: (self.kept, self._wanted), Reason.KEEP_RATE: (self._wanted, self.offered)}
        lo, hi = (0, self.kept) if reason is None else dropped.get(Reason(reason), (0, 0))
        put = PutId(self.rank, self.incarnation, self.step, self.kind, self.offered, self.first)
        return np.sort(self._owner.draw(put).indices(lo, hi))

    def __repr__(self) -> str:
        return (
            f"Receipt(rank={self.rank}, step={self.step}, kind={self.kind!r}, "
            f"offered={self.offered}, kept={self.kept}, dropped={self.dropped})"
        )


class Put(Struct, gc=False):
    """One whose arguments are good, and what becomes of it."""

    id: PutId
    known: Known
    draws: KindDraws
    outline: Outline
    box: int
    began: float
    keep_share: float
    wanted: int  # the priorities that the keep rate leaves
    allowed: int = 0  # those that its draw leaves
    odds: float = 1.0  # that its draw left any
    kept: int = 0
    reason: Reason = RING_FULL  # for those that were wanted and not kept
    is_target: bool = False
    chain: Chain | None = None  # that waited for it
    copied_bytes: float = 0.0  # also in vain


class Rank:
    def __init__(
        self,
        config: Config,
        rank: int,
        buffer: Any,
        geometry: Geometry,
        stopwatch: Stopwatch,
        random: Random,
        remind: Callable[[], object] = lambda: None,
        share: Callable[[RingWriter], int] | None = None,
    ) -> None:
        """`remind` is called whenever a receipt is found not to be staged yet.

        `share` is asked, as each step begins, how much of the ring it may use.
        """
        self._share = share
        self._config, self._random, self._remind = config, random, remind
        self._stopwatch, self._now = stopwatch, stopwatch.own_now
        self.rank, self.incarnation = rank, new_id(random)
        self.writer = RingWriter(buffer, geometry, rank, self.incarnation)
        self.writer.grow(MIN_CAPACITY_BYTES)
        self.budget = TimeBudget(config.simulation.deadline_ms / 1e3)
        self.step: int | None = None
        self.kinds = Kinds(config, rank, self.writer)
        self._draws = Draws(self.writer, self.budget, self.incarnation)
        self._chains = Chains()
        self._copier = Copier(self.writer, self._now, self._reclaim)
        self._box_copier = BoxCopier(config, rank, self.writer, self._copier, self._draws)
        self._outlines = Outlines()
        self._boxes: set[str] = set()  # those of paired kinds that the present step has had, and their parts
        self._part = ""  # that of the put under way, as `_boxes` would have it
        self._step_bytes = 0  # of the present step's puts that went the long way
        self._looks_left = 0  # that this step may spend on reclaiming
        self._stop_at = 0.0  # when the put under way must stop reading and copying

    def declare(self, kind: str, declaration: Declaration) -> None:
        self.kinds.declare(kind, declaration)

    def put(
        self,
        step: int,
        kind: str | None,
        values: Mapping[str, Any],
        layout: Sequence[int] = (),
        afterwards: Callable[[], float] = lambda: 0.0,
    ) -> Receipt:
        """`afterwards` does the rest of the call, unless it goes the short way, and returns its `spend`."""
        began = self._stopwatch.start()
        if type(step) is not int:
            self._stopwatch.may_sleep(not isinstance(step, PLAIN))
            step = checked_step(step)
        is_again, self._part = False, ""
        if (self.kinds.has_ids or "part" in values) and not layout:
            is_again, values = self._heed_part(step, kind, values)
        is_first = is_again or step != self.step
        is_among_many = not is_first and self.budget.puts >= FIRST_PUTS
        if is_among_many and (receipt := self._drop_quickly(step, kind, values, layout, began)):
            return receipt
        kind, fields, box, is_read = self._check(step, kind, values, layout, began, is_first)
        known = self.kinds.learn(kind, fields.schema)

        # The arguments are good. Nothing above has changed what a later put may do.
        self.writer.begin()
        self._stopwatch.may_sleep(False)
        if is_first:
            self._begin_step(step, is_again)
        put = self._enter(step, kind, known, fields, box, began)
        self._stop_at = min(self._stop_at, began + is_read * self._spare_s(put.is_target))
        chunks: list[WrittenChunk] = []
        if has_slot := self._find_slot(put):
            self._copy(put, fields, chunks)
        elif put.draws.is_common:
            self._box_copier.note_no_slot(put.id, put.outline)
        if put.kept < put.allowed and self._draws.may_fit(put.draws, put.outline):
            self._draws.was_cut = True
        self.budget.untimed_s += UNTIMED_S
        spent_s = self.spend()  # now, so that the entry has it
        receipt = (
            self._publish(put, chunks)
            if has_slot
            else self._count(step, kind, put.id.first, fields.count, put.draws.cut)
        )
        self.writer.end()
        spent_s += afterwards()
        if put.copied_bytes:
            self._draws.note_copying(put.draws, put.copied_bytes, spent_s)
        elif put.draws.is_common:  # it has no shorter way
            self.budget.brief_s, self.budget.brief_puts = (
                self.budget.brief_s + spent_s,
                self.budget.brief_puts + 1,
            )
        return receipt

    def _check(
        self,
        step: int,
        kind: str | None,
        values: Mapping[str, Any],
        layout: Sequence[int],
        began: float,
        is_first: bool,
    ) -> tuple[str, Fields | Whole, int, bool]:
        """Raises if the put is wrong. Returns its kind, fields and box, and whether all were read in time."""
        may_sleep = False
        for name in values:
            may_sleep |= type(values[name]) is not np.ndarray and not _is_plain(values[name])
        if may_sleep:
            self._stopwatch.may_sleep()
        checked_step(step)
        is_unnamed, kind = kind is None, DEFAULT_KIND if kind is None else kind
        if not isinstance(kind, str):
            raise TypeError("Give `kind` as a string, and each array by name: `put(step, density=density)`.")
        declared = self.kinds.declared.get(kind) or self.kinds.undeclared(kind)
        cut, origin, _, _ = declared
        if is_unnamed and kind not in self.kinds.known and kind not in self.kinds.declared and values:
            self.kinds.check_unnamed(values)
        is_fresh = is_first and self.step is not None  # opening counts towards the first step
        self._stop_at = began + (self.budget.deadline_s if is_fresh else self.budget.spare_s())
        is_read = True
        if may_sleep and len(values) > 1:
            read_by = max(self._stop_at, began + LEAST_READING_S)
            values, is_read = read_in_time(
                values, cut.id_field if cut else None, lambda: self._now() >= read_by
            )
        fields = Whole(cut, origin, values) if cut else Fields(values, self._is_late)
        earlier = None if is_first else self._draws.present.get(kind)
        box, samples = (earlier.puts, earlier.samples) if earlier else (0, 0)
        if isinstance(fields, Whole) and fields.cut.domain:
            placing = fields.cut, fields.origin, fields.sizes, fields.nbytes
            fields.count, fields.nbytes = place_box(*placing, self.rank, step)
        if fields.count > MAX_COUNT - samples:
            raise ValueError(f"Put at most {MAX_COUNT} samples of a kind in a step.")
        if isinstance(fields, Whole):
            declared.check_placing(fields.origin is not origin)
            has_no_box = fields.cut.domain and not fields.nbytes
            box = -1 - box if has_no_box else _box(fields.cut, fields.origin, box, layout)
        if not is_first and f"{box} {kind}" in self._boxes:
            raise ValueError(
                f"Give each put of the kind {kind!r} in step {step} an `origin` of its own: "
                "that is how it finds its target. If the step is being done again, number its puts by `part`."
            )
        if not is_read:
            fields.schema = b""
        elif isinstance(fields, Whole) and not (kind in self.kinds.known and self.kinds.known[kind].schema):
            fields.check_axes()  # only now, since a guess must not stop a simulation that is under way
        elif not fields.schema:
            self.kinds.check_names(kind, values)
        return kind, fields, box, is_read

    def _is_late(self) -> bool:
        return self._now() >= self._stop_at

    def _spare_s(self, is_target: bool) -> float:
        return self.budget.spare_s() - (0.0 if is_target else self._chains.due.seconds)

    def _begin_step(self, step: int, is_again: bool) -> None:
        self.heed_share()
        if self.step is not None:
            self._draws.end_step()
            self.budget.next_step()
            self._stopwatch.next_step()
            if is_again or step < self.step:
                self.incarnation, self._chains = self.incarnation + 1, Chains()  # see `forget`
        self.step, self._boxes = step, set()
        self._step_bytes = self._looks_left = 0
        self._chains.begin_step(step)

    def _enter(
        self, step: int, kind: str, known: Known, fields: Fields | Whole, box: int, began: float
    ) -> Put:
        """Adds a put to its step, and makes its draws: for the keep rate, and then for the kind's share."""
        writer, cut, outline = (
            self.writer,
            fields.cut if isinstance(fields, Whole) else None,
            Outline.of(fields),
        )
        self._step_bytes += fields.nbytes
        self._looks_left += LOOKS_A_PUT
        # Twice what waits for a target, since the gaps between large pieces are of no use.
        writer.grow(STEPS_OF_ROOM * self._step_bytes + 2 * self._chains.held.nbytes)
        if self.budget.puts < FIRST_PUTS:
            self._reclaim()
        draws = self._draws.present.get(kind) or self._draws.begin_kind(kind, cut)
        id = PutId(self.rank, self.incarnation, step, kind, fields.count, draws.samples)
        keep_share = min(1.0, writer.keep_rate * known.weight)
        if draws.is_common:
            self._boxes.update((f"{box} {kind}", self._part))
            wanted, allowed, cover, rewinds = self._box_copier.decide(id, draws, outline, keep_share)
            return Put(
                id, known, draws, outline, rewinds, began, keep_share, wanted, allowed, cover, is_target=True
            )
        put = Put(id, known, draws, outline, box, began, keep_share, self._wanted(id, keep_share))
        pieces = self._draws.pieces(draws, outline, keep_share)
        put.allowed = put.wanted
        if draws.share < 1:
            won = math.ceil(pieces * draws.share - draws.draw(step, box, self.budget.puts))
            put.allowed, put.odds = -(-put.wanted * won // pieces), min(1.0, pieces * draws.share)
        self._draws.ask(draws, outline, keep_share, pieces)
        if draws.span:
            self._boxes.update((f"{box} {kind}", self._part))
            put.is_target = self._chains.awaits((kind, box))
            put.chain = self._chains.take((kind, box), is_empty=not id.count)
        return put

    def _wanted(self, id: PutId, keep_share: float) -> int:
        return id.count if keep_share >= 1 else min(id.count, self.draw(id).kept(keep_share))

    def _reclaim(self) -> None:
        if self.budget.puts <= FIRST_PUTS:
            self.writer.reclaim()
        elif self._looks_left > 0 and self.budget.left_s > 0:
            self._looks_left -= self.writer.reclaim()

    def _find_slot(self, put: Put) -> bool:
        """If there is none, it is only counted. The step's targets have theirs first."""
        writer, is_crowded = self.writer, self._draws.is_crowded
        needed = 2 if put.is_target else 2 + (2 + is_crowded) * self._chains.due.puts
        if writer.slots_for_puts < needed + 2:
            self._reclaim()
        # Or a tally that began in a target's step would name this kind, and that would end its pairs.
        ends_tally = put.draws.puts == 1 and put.draws.is_one_piece and put.draws.span > 0
        is_worth_one = put.allowed > 0 or put.is_target or not is_crowded or ends_tally
        return writer.catch_up(self.incarnation, is_worth_one and writer.slots_for_puts >= needed)

    def _copy(self, put: Put, fields: Fields | Whole, chunks: list[WrittenChunk]) -> None:
        """As much as its draw, the time and the room allow."""
        put.reason = put.draws.reason
        if self.writer.stopped:
            put.wanted, put.allowed, put.reason = put.id.count, 0, Reason.RUN_ENDED
        if isinstance(fields, Whole) and put.draws.is_common:
            put.kept, put.reason, put.copied_bytes = self._box_copier.copy(
                put.id, fields, put.allowed, put.reason, self._stop_at, chunks
            )
        elif put.reason is Reason.RUN_ENDED:
            return
        elif isinstance(fields, Whole):
            if put.allowed or (put.is_target and put.id.count):
                self._copy_whole(put, fields, chunks)
        elif put.allowed:
            most = put.allowed
            if self._chains.due.puts:
                room = self._room_beside_targets(put.outline.room_bytes)
                most = max(0, min(most, put.id.count * room // put.outline.room_bytes))
            reason = self._copier.copy_samples(fields, self.draw(put.id), most, self._stop_at, chunks)
            put.kept = chunks[-1].hi if chunks else 0
            put.copied_bytes = put.outline.room_bytes * put.kept / put.id.count
            if put.kept < put.allowed:
                put.reason = reason

    def _copy_whole(self, put: Put, whole: Whole, chunks: list[WrittenChunk]) -> None:
        nbytes, is_paired, keep = whole.room_bytes, bool(put.draws.span), put.allowed
        if keep and not put.chain and not self._has_room(put, whole):
            keep, put.reason = 0, RING_FULL
        if not (keep or put.is_target):
            return
        # In the middle of a small ring, it could leave no gap for its target on either side.
        is_last = is_paired and not put.is_target and FEW_COPIES * nbytes > self.writer.most_bytes
        reason, done = self._copier.copy_whole(whole, keep, self._stop_at, chunks, is_last)
        put.copied_bytes = nbytes * done
        if not chunks:
            put.reason = reason
            return
        put.kept = keep
        if is_paired:
            took_s = self._now() - put.began
            self._chains.extend((put.id.kind, put.box), whole.cut, put.chain, nbytes, took_s, keep)

    def _has_room(self, put: Put, whole: Whole) -> bool:
        """For a put that no chain waits for. If it begins one, two steps must fit now, and all later."""
        writer, nbytes = self.writer, whole.room_bytes
        if self._chains.due.puts and not put.is_target and self._room_beside_targets(nbytes) < nbytes:
            return False
        if not put.draws.span:
            return True
        # Not this step's other kinds, or a window that is put after them would never start.
        if self._draws.room.held + 2 * nbytes > writer.most_bytes:
            self._reclaim()
            if writer.extents.in_use + 2 * nbytes > writer.most_bytes:
                return False
        ring_puts = (writer.put_slots - 1) // 2  # a tally may come before a target
        return self._chains.has_room(whole.cut, nbytes, writer.most_bytes, ring_puts)

    def _room_beside_targets(self, nbytes: int) -> int:
        extents, owed = self.writer.extents, self._chains.due.nbytes
        if extents.in_use + owed + nbytes > extents.capacity:
            self._reclaim()
        return extents.capacity - extents.in_use - owed

    def _publish(self, put: Put, chunks: Sequence[WrittenChunk]) -> Receipt:
        id, budget = put.id, self.budget
        entry = PutEntry(
            id.incarnation, id.step, id.count, put.wanted, put.kept, ring.CUT_REASONS.index(put.reason),
            put.outline.nbytes, put.known.name_at, ring.NO_SLOT, put.keep_share,
            (budget.spent_s + budget.excused_s) * 1e3, put.began, self._stopwatch.waited_s * 1e3, id.first,
            put.odds if put.kept or put.draws.is_common else 1.0, put.box,
        )  # fmt: skip
        for chunk in chunks:
            self._draws.slots.taken += 1
            self._draws.room.taken += aligned(chunk.nbytes)
        return Receipt(
            id.rank, id.incarnation, id.step, id.kind, id.first, id.count, put.kept, self, put.wanted,
            put.reason, self.writer.publish_put(entry, chunks), 0, 0,
        )  # fmt: skip

    def _count(self, step: int, kind: str, first: int, samples: int, cut: Cut | None) -> Receipt:
        """For a put that gets no slot."""
        has_ids = samples and cut and cut.match and cut.id_field
        serial, tallied = self.writer.tally(step, samples, ring.kind_bit(kind) if has_ids else 0)
        return Receipt(
            self.rank, self.incarnation, step, kind, first, samples, 0, self, samples, RING_FULL, None,
            serial, tallied,
        )  # fmt: skip

    def _heed_part(self, step: int, kind: Any, values: Mapping[str, Any]) -> tuple[bool, Mapping[str, Any]]:
        """Whether the put begins another attempt at the present step; and its values, without `part`."""
        kind = DEFAULT_KIND if kind is None else kind
        cut = self.kinds.declared.get(kind, UNDECLARED).cut if isinstance(kind, str) else None
        if not (cut and (cut.target_after or cut.domain)):
            return False, values
        part, values = split_part(values)
        if part is None and not cut.id_field:
            return False, values
        self._part = f"part {part or 0} {kind}"
        is_again = step == self.step and self._part in self._boxes
        if is_again and part is None:
            raise ValueError(
                f"Number the puts of the kind {kind!r} in step {step}, as `part=0`, `part=1` and so on, and "
                "from 0 again if the step is done again: nothing else tells a further box from a new attempt."
            )
        return is_again, values

    def heed_share(self) -> None:
        if self._share:
            self.writer.limit(self._share(self.writer))
            self.writer.grow(burst_bytes(self._config, self.writer.most_bytes))

    def _drop_quickly(
        self, step: int, kind: Any, values: Mapping[str, Any], layout: Sequence[int], began: float
    ) -> Receipt | None:
        """The short way, for a put that loses its draw or is late: it is checked and recorded, no more.

        None if it must go the long way: to be copied, to be refused, or as its kind's first of the step.
        """
        kind = DEFAULT_KIND if kind is None else kind
        if type(kind) is not str or (draws := self._draws.present.get(kind)) is None:
            return None
        if draws.is_common:
            return self._count_box(step, kind, draws, values)
        writer, budget, known = self.writer, self.budget, self.kinds.known[kind]
        is_drawn = draws.share < 1
        is_excess = not is_drawn and budget.puts > MOST_UNEXPECTED + budget.expected_puts
        if not (is_drawn or is_excess) and self._may_copy(is_target=False):
            return None
        outline, box = self._outline(kind, draws, values, layout)
        if outline is None or outline.schema != known.schema:
            return None
        if (keep_share := writer.keep_rate * known.weight) > 1:
            keep_share = 1.0
        pieces = self._draws.pieces(draws, outline, keep_share)
        is_target = bool(draws.span) and self._chains.awaits((kind, box))
        wins = not is_drawn or draws.draw(step, box, budget.puts) < pieces * draws.share
        if (is_target or (wins and is_drawn)) and self._may_copy(is_target):
            return None

        writer.begin()
        first, samples = draws.samples, outline.samples
        self._draws.ask(draws, outline, keep_share, pieces)
        self._draws.was_cut |= wins
        if draws.span:
            self._boxes.update((f"{box} {kind}", self._part))
        if is_target:
            self._chains.take((kind, box), is_empty=not samples)
        is_counted = is_excess or self._draws.is_crowded
        is_recorded = not is_counted and writer.slots_for_puts >= 2 + 2 * self._chains.due.puts
        if is_recorded and writer.catch_up(self.incarnation):
            id = PutId(self.rank, self.incarnation, step, kind, samples, first)
            put = Put(id, known, draws, outline, box, began, keep_share, self._wanted(id, keep_share))
            put.reason = Reason.DEADLINE if wins else draws.reason
            if writer.stopped:
                put.wanted, put.reason = id.count, Reason.RUN_ENDED
            receipt = self._publish(put, ())
            budget.untimed_s += UNTIMED_S
        else:
            receipt = self._count(step, kind, first, samples, draws.cut)
            budget.untimed_s += UNTIMED_COUNTING_S
        writer.end()
        elapsed_s, excused_s = self._stopwatch.lap()
        budget.spent_s += elapsed_s - excused_s
        budget.excused_s += excused_s
        budget.brief_s += elapsed_s - excused_s
        budget.brief_puts += 1
        if is_recorded or elapsed_s > BRIEF_S or not budget.brief_puts % REPORTING_PUTS:
            self._report_time()
        return receipt

    def _count_box(self, step: int, kind: str, draws: KindDraws, values: Mapping[str, Any]) -> Receipt | None:
        """As `_drop_quickly`, for a kind with a domain. Any put that can have a slot goes the long way."""
        writer, known, (cut, origin, _, _) = self.writer, self.kinds.known[kind], self.kinds.declared[kind]
        if writer.slots_for_puts < 2:
            self._looks_left += 1
            self._reclaim()
        if writer.slots_for_puts >= 2 or not (cut and has_plain_origin(values)):
            return None
        origin, values = split_origin(cut, origin, values)
        outline, name = self._outlines.of(cut, values), f"{_box(cut, origin, 0, ())} {kind}"
        if outline is None or outline.schema != known.schema or name in self._boxes:
            return None
        first, (samples, nbytes) = (
            draws.samples,
            place_box(cut, origin, outline.sizes, outline.nbytes, self.rank, step),
        )
        if not nbytes or samples > MAX_COUNT - first:
            return None
        writer.begin()
        self._boxes.update((name, self._part))
        id, keep_share = (
            PutId(self.rank, self.incarnation, step, kind, samples, first),
            writer.keep_rate * known.weight,
        )
        self._box_copier.decide(id, draws, Outline(samples, nbytes, *outline[2:]), min(1.0, keep_share))
        self._box_copier.note_no_slot(id, outline)
        receipt = self._count(step, kind, first, samples, cut)
        writer.end()
        self.budget.untimed_s += UNTIMED_COUNTING_S
        self.spend()
        return receipt

    def _may_copy(self, is_target: bool) -> bool:
        """Whether there is any time, and a slot."""
        if self.writer.slots_for_puts < 2:
            self._looks_left += 1
            self._reclaim()
            if self.writer.slots_for_puts < 2:
                return False
        return self._spare_s(is_target) > 0

    def _outline(
        self, kind: str, draws: KindDraws, values: Mapping[str, Any], layout: Sequence[int]
    ) -> tuple[Outline | None, int]:
        """With the put's box. None unless the put is of plain arrays, and seems right."""
        box = draws.puts
        if cut := draws.cut:
            _, origin, _, may_be_placed = self.kinds.declared[kind]
            if not has_plain_origin(values) or ("origin" in values and not may_be_placed):
                return None, box
            origin, values = split_origin(cut, origin, values)
            box = _box(cut, origin, box, layout)
            if cut.target_after and f"{box} {kind}" in self._boxes:
                return None, box
        outline = self._outlines.of(cut, values)
        return outline if outline and outline.samples <= MAX_COUNT - draws.samples else None, box

    def spend(self) -> float:
        """Count the stopwatch's lap towards the present step. Returns what is not excused of it."""
        budget, (elapsed_s, excused_s) = self.budget, self._stopwatch.lap()
        budget.spent_s += elapsed_s - excused_s
        budget.excused_s += excused_s
        self._report_time()
        return elapsed_s - excused_s

    def _report_time(self) -> None:
        budget, watch = self.budget, self._stopwatch
        self.writer.note_blocked(budget.spent_s + budget.excused_s, watch.waited_s, watch.idle_s, self.step)

    def forget(self, first: int, last: int) -> None:
        """The entry speaks for the earlier incarnations too, which are the numbers just below."""
        if (first := checked_step(first)) > (last := checked_step(last)):
            raise ValueError(f"Give the first step before the last, not {first} and {last}.")
        step = NO_STEP if self.step is None else self.step
        self.writer.publish_forget(ForgetEntry(self.incarnation, first, last, step))

    def close(self, how: Ending) -> None:
        self.writer.close(how)

    def draw(self, put: PutId) -> Permutation:
        return Permutation(self._config.run.seed, put)

    def is_staged(self, published: PublishedEntry) -> bool:
        if self.writer.is_staged(published):
            return True
        self._remind()
        return False

    def is_counted(self, serial: int, samples: int) -> bool:
        if self.writer.is_counted(serial, samples):
            return True
        self._remind()
        return False


def _is_plain(value: Any) -> bool:
    """Whether reading it runs none of the caller's code, which could wait for a file or a GPU."""
    if type(value) is Ragged:
        return _is_plain(value.values) and _is_plain(value.offsets)
    if type(value) in (list, tuple):
        return len(value) <= MOST_INSPECTED and all(issubclass(each, PLAIN) for each in set(map(type, value)))
    return isinstance(value, PLAIN)


def _box(cut: Cut, origin: tuple[int, ...], earlier_puts: int, layout: Sequence[int]) -> int:
    """What a put shares with its target: its layout, and its origin or, with ids, its place in the step."""
    if (cut.target_after or cut.domain) and not cut.id_field:
        return checksum(struct.pack(f"<{cut.axes + len(layout)}q", *origin, *layout)) >> 1
    if layout:
        shared = checksum(struct.pack(f"<{len(layout)}q", *layout)) >> (PLACE_BITS + 1)
        return shared << PLACE_BITS | earlier_puts
    return earlier_puts


def checked_step(step: Any) -> int:
    try:
        number = operator.index(step)
    except TypeError as error:
        raise_if_a_handlers(error)
        raise TypeError(f"Give the step as an integer, not {type(step).__name__}.") from None
    if not 0 <= number < 1 << 63:
        raise ValueError(f"Give a step from 0 to 2**63 - 1, not {number}.")
    return number
