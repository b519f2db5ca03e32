"""A rank's decisions: which samples of a put to keep, and when to stop copying them.

Samples are copied best priority first, so wherever the copying stops (keep rate, deadline, full ring), what
was kept is a fair draw. Arrays that the feeder will cut are copied whole or not at all. Nothing is published
until the end of the put. Memory, clock and randomness are handed in; producer.py has the real ones.
"""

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
from headrace.producer.budget import BRIEF_S, Stopwatch, TimeBudget
from headrace.producer.copier import Copier
from headrace.producer.gather import Fields, read_in_time
from headrace.producer.kinds import DEFAULT_KIND, UNDECLARED, Kinds, Known
from headrace.producer.order import Ticket, all_boxes
from headrace.producer.outline import Outline, Outlines, has_plain_origin
from headrace.producer.room import FEW_PIECES, Need
from headrace.producer.share import burst_bytes
from headrace.producer.space import RECLAIMING_PUTS, Space
from headrace.producer.spanning import BoxCopier
from headrace.producer.turns import Crowds, Earlier, Turns
from headrace.producer.whole import Whole, split_origin, split_part
from headrace.ring import layout as ring
from headrace.ring.declaration import BY_ROW, PLACE_BITS, Cut, Declaration
from headrace.ring.layout import Ending, Geometry, PutEntry
from headrace.ring.writer import PublishedEntry, RingWriter, WrittenChunk

MIN_CAPACITY_BYTES, STEPS_OF_ROOM = ring.LEAST_ROOM_MB * MB, ring.STEPS_OF_ROOM
REPORTING_PUTS = 32  # of those that are only counted, one in so many tells the ring the step's time
RING_FULL = Reason.RING_FULL  # an enum is slow to look in
PLAIN = (np.ndarray, np.generic, int, float, complex)
LEAST_READING_S = 0.02  # however late a put is, so that its tensors are checked
MOST_INSPECTED = 1 << 16  # values of a list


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
        self._seed = self.incarnation  # of its tickets, which outlast a rewind
        self.writer = RingWriter(buffer, geometry, rank, self.incarnation)
        self.writer.grow(MIN_CAPACITY_BYTES)
        self.budget = TimeBudget(config.simulation.deadline_ms / 1e3)
        self.step: int | None = None
        self._space = Space(self.writer, random, lambda: self.budget)
        self.kinds, self._crowds = Kinds(config, rank, self.writer), Crowds(random)
        self._copier = Copier(self.writer, self._now, self._space.reclaim)
        self._box_copier = BoxCopier(config, rank, self.writer, self._copier)
        self._earlier: dict[str, Earlier] = {}  # by kind
        self._boxes: set[str] = set()  # those of paired kinds that the present step has had, and their parts
        self._part = ""  # that of the put under way, as `_boxes` would have it
        self._last_puts: dict[str, int] = {}  # by kind: how many its latest step looked at
        self._outlines = Outlines()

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
        if not is_again:
            if self._crowds.counting_s and (receipt := self._count_quickly(step, kind, values, layout)):
                return receipt
            if self.is_out_of_time(step) and (receipt := self._drop_late(step, kind, values, layout, began)):
                return receipt
        may_sleep = False
        for name in values:
            may_sleep |= type(values[name]) is not np.ndarray and not _is_plain(values[name])
        if may_sleep:
            self._stopwatch.may_sleep()
        step = checked_step(step)
        is_unnamed, kind = kind is None, DEFAULT_KIND if kind is None else kind
        if not isinstance(kind, str):
            raise TypeError("Give `kind` as a string, and each array by name: `put(step, density=density)`.")
        # Opening counts towards the first step.
        budget, is_first = self.budget, is_again or step != self.step
        if is_first and self.step is not None:
            targets = self._space.chains.targets_of(step)
            budget = budget.next_step(self._random, self._crowds.expected_s, step, targets)
        earlier = (None if is_first else self._earlier.get(kind)) or Earlier()
        series = f"{(number := earlier.looked_at)} {kind}"
        stop_at = began + budget.allowance_s(series)
        declared = self.kinds.declared.get(kind) or self.kinds.undeclared(kind)
        cutting, origin, _, _ = declared
        if is_unnamed and kind not in self.kinds.known and kind not in self.kinds.declared and values:
            self.kinds.check_unnamed(values)
        is_read = True
        if may_sleep and len(values) > 1:
            read_by, ids = began + max(budget.left_s, LEAST_READING_S), cutting.id_field if cutting else None
            values, is_read = read_in_time(values, ids, lambda: self._now() >= read_by)
        fields = Whole(cutting, origin, values) if cutting else Fields(values, lambda: self._now() >= stop_at)
        if spans := isinstance(fields, Whole) and bool(fields.cut.domain):
            fields.place(step, self.rank)
        if fields.count > MAX_COUNT - earlier.samples:
            raise ValueError(f"Put at most {MAX_COUNT} samples of a kind in a step.")
        box = earlier.puts
        if isinstance(fields, Whole):
            declared.check_placing(fields.origin is not origin)
            box = _box(fields.cut, fields.origin, earlier.puts, layout)
        if spans and not fields.nbytes:
            box = -1 - earlier.puts
        if not is_first and f"{box} {kind}" in self._boxes:
            raise ValueError(
                f"Give each put of the kind {kind!r} in step {step} an `origin` of its own: "
                "that is how it finds its target. If the step is being done again, number its puts by `part`."
            )
        if not is_read:
            fields.schema, stop_at = b"", began
        elif isinstance(fields, Whole) and not (kind in self.kinds.known and self.kinds.known[kind].schema):
            fields.check_axes()  # only now, since a guess must not stop a simulation that is under way
        elif not fields.schema:
            self.kinds.check_names(kind, values)
        known = self.kinds.learn(kind, fields.schema)

        # The arguments are good. Nothing above has changed what a later put may do.
        writer = self.writer
        writer.begin()
        self._stopwatch.may_sleep(False)
        if is_first:
            self.heed_share()
        if is_again or (self.step is not None and step < self.step):
            self.incarnation = new_id(self._random)
            self._space.rewind()
        if is_first and self.step is not None:
            self._stopwatch.next_step()
        self.step, self.budget = step, budget
        if is_first:
            self._crowds.end_step(self._earlier, budget.unheld_share)
            self._earlier, self._boxes = {}, set()
        if not earlier.puts:
            earlier.thinning = self._crowds.draw(kind, step, cutting)
        is_left_out = not spans and self._crowds.leaves_out(earlier)
        put = self._number(step, kind, earlier, fields.count, cutting, box)
        target_after = cutting.target_after if cutting else 0
        self._space.prepare(step, fields.nbytes, is_first)
        if is_first and budget.is_crowded and not is_left_out:
            budget.note_planning(self._now() - began)
        if is_left_out:
            return self._count(put, cutting)
        self._look_at(kind, earlier)
        if spans and isinstance(fields, Whole):
            return self._put_box(put, fields, known, series, began, stop_at, afterwards)
        space, chains = self._space, self._space.chains
        ticket, chain, is_target, has_time = None, None, False, True
        if cutting and target_after:
            ticket, is_target = self._ticket(series, kind, box, cutting)[0], chains.awaits((kind, box))
            chain = chains.take((kind, box), is_empty=not put.count)
            has_time = budget.has_turn(series, ticket, is_target)
            stop_at = began + is_read * budget.allowance_s(series)

        permutation = self.draw(put)
        share = min(1.0, writer.keep_rate * known.weight)
        wanted = min(put.count, permutation.kept(share))
        allowed = space.allowance(series, _need(fields, wanted, is_target))
        turns = earlier.turns
        has_turn = turns is None or turns.include(number) or (is_target and turns.spares_targets)
        if not writer.catch_up(self.incarnation, has_turn):
            writer.tally(step, put.count, _id_kinds(kind, cutting, put.count))
            if isinstance(fields, Whole) and target_after and wanted and not is_target:
                # It is refused, but having asked, it ends the turns of the chains that hold the slots.
                chains.admit((kind, box), fields.cut, fields.room_bytes, fits_now=False)
                space.note_luck(kind, fields.nbytes, has_room=False)
            writer.end()
            budget.note_need(series, self.spend() + afterwards(), 1, fields.nbytes)
            return self._receipt(put, 0, put.count, Reason.RING_FULL)

        chunks: list[WrittenChunk] = []
        done = 1.0
        if writer.stopped:
            wanted, cut = put.count, Reason.RUN_ENDED
        elif isinstance(fields, Fields):
            cut = self._copier.copy_samples(fields, permutation, allowed, stop_at, chunks)
            if cut == Reason.DEADLINE:
                done = (chunks[-1].hi if chunks else 0) / allowed
        elif not (wanted or (is_target and put.count)):
            cut = Reason.DEADLINE  # of no priorities
        elif not (is_target or has_time):
            cut, done = Reason.DEADLINE, 0.0
        elif not is_target and not space.may_copy((kind, box), fields, allowed > 0):
            cut = Reason.RING_FULL  # it would take the room that other kinds or the targets need
        else:
            budget.note_whole(series)
            ending = chain is not None and (chain.ending or not self._space.room.may_renew())
            if is_target and chain is None:
                ending = not (wanted and has_time and space.may_copy((kind, box), fields, allowed > 0))
            ending |= not has_time
            # In the middle of a small ring, it could leave no gap for its target on either side.
            is_last = (
                bool(target_after) and not is_target and FEW_PIECES * fields.room_bytes > writer.most_bytes
            )
            cut, done = self._copier.copy_whole(fields, 0 if ending else wanted, stop_at, chunks, is_last)
            if ending and chunks and has_time:
                cut = Reason.RING_FULL  # of its own samples: it is another chain's or kind's turn
        kept = chunks[-1].hi if chunks else 0
        if chunks and cutting and target_after:
            chains.extend((kind, box), series, cutting, chain, chunks[0].nbytes, kept > 0)
        elif not target_after:
            space.passing_bytes += sum(chunk.nbytes for chunk in chunks)
        odds = budget.odds(series, ticket) * earlier.odds(ticket is not None) if kept else 1.0
        if wanted and (kept or cut is RING_FULL):
            of_room = space.note_luck(kind, fields.nbytes, kept > 0)
            odds *= of_room if cutting else 1.0  # samples that are cut short tell their own
        copied_s = self.spend()  # now, so that the entry has it
        entry = PutEntry(
            self.incarnation, step, put.count, wanted, kept, ring.CUT_REASONS.index(cut), fields.nbytes,
            known.name_at, ring.NO_SLOT, share, (budget.spent_s + budget.excused_s) * 1e3, began,
            self._stopwatch.waited_s * 1e3, put.first, odds, box,
        )  # fmt: skip
        published = writer.publish_put(entry, chunks)
        writer.end()
        was_tried = done or stop_at > began
        budget.note_need(series, copied_s + afterwards(), done if was_tried else None, fields.nbytes)
        return self._receipt(put, kept, wanted, cut, published)

    def _put_box(
        self,
        put: PutId,
        whole: Whole,
        known: Known,
        series: str,
        began: float,
        stop_at: float,
        afterwards: Callable[[], float],
    ) -> Receipt:
        """Ends a put whose kind has a domain."""
        writer, budget = self.writer, self.budget
        self._box_copier.reach(put)
        if not writer.catch_up(self.incarnation):
            writer.tally(put.step, put.count)
            writer.end()
            budget.note_need(series, self.spend() + afterwards(), 1, whole.nbytes)
            return self._receipt(put, 0, put.count, RING_FULL)
        budget.note_whole(series)
        box = self._box_copier.copy(put, whole, known.weight, stop_at)
        copied_s = self.spend()
        entry = PutEntry(
            self.incarnation, put.step, put.count, box.wanted, box.kept, ring.CUT_REASONS.index(box.reason),
            whole.nbytes, known.name_at, ring.NO_SLOT, box.share, (budget.spent_s + budget.excused_s) * 1e3,
            began, self._stopwatch.waited_s * 1e3, put.first, box.cover, box.rewinds,
        )  # fmt: skip
        published = writer.publish_put(entry, box.chunks)
        writer.end()
        budget.note_need(series, copied_s + afterwards(), box.done or None, whole.nbytes)
        return self._receipt(put, box.kept, box.wanted, box.reason, published)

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

    def is_out_of_time(self, step: Any) -> bool:
        """Whether this is the present step, beyond its first few puts, and without time for all the rest."""
        budget = self.budget
        return type(step) is int and step == self.step and budget.is_short and budget.puts >= RECLAIMING_PUTS

    def _drop_late(
        self, step: int, kind: Any, values: Mapping[str, Any], layout: Sequence[int], began: float
    ) -> Receipt | None:
        """The short way for a put that gets no time: it is checked and recorded, and nothing else.

        None if it must go the long way: to be copied, to be refused, or for the checks of a first put.
        """
        is_unnamed, kind = kind is None, DEFAULT_KIND if kind is None else kind
        if type(kind) is not str:
            return None
        writer, budget, earlier = self.writer, self.budget, self._earlier.get(kind) or Earlier()
        series = f"{(number := earlier.looked_at)} {kind}"
        cutting = self.kinds.declared.get(kind, UNDECLARED).cut
        if not budget.is_late(series):
            return None
        if kind not in self.kinds.known and (cutting or is_unnamed or kind in self.kinds.misdeclared):
            return None
        if (found := self._outline(kind, earlier, values, layout)) is None:
            return None
        (samples, nbytes, schema), _, box = found
        if cutting and cutting.target_after:
            if self._space.chains.awaits((kind, box)) and not budget.is_spent:
                return None
            ticket, was_expected = self._ticket(series, kind, box, cutting)
            if not was_expected and budget.has_turn(series, ticket, False) and not budget.is_spent:
                return None
        known = self.kinds.learn(kind, schema)

        writer.begin()
        if not earlier.puts:
            earlier.thinning = self._crowds.draw(kind, step, cutting)
        is_left_out = self._crowds.leaves_out(earlier)
        put = self._number(step, kind, earlier, samples, cutting, box)
        if is_left_out:
            return self._count(put, cutting)
        self._look_at(kind, earlier)
        self._space.room.pass_over(series)
        if cutting:
            budget.note_whole(series)
            if cutting.target_after:
                self._space.chains.take((kind, box), is_empty=not samples)
        entry, wanted, cut = None, samples, Reason.RING_FULL
        if writer.catch_up(self.incarnation, earlier.turns is None or earlier.turns.include(number)):
            share = min(1.0, writer.keep_rate * known.weight)
            cut = Reason.RUN_ENDED if writer.stopped else Reason.DEADLINE
            if share < 1 and cut is Reason.DEADLINE:
                wanted = self.draw(put).kept(share)
            entry = writer.publish_put(PutEntry(
                self.incarnation, step, samples, wanted, 0, ring.CUT_REASONS.index(cut), nbytes,
                known.name_at, ring.NO_SLOT, share, (budget.spent_s + budget.excused_s) * 1e3, began,
                self._stopwatch.waited_s * 1e3, put.first, 1.0, box,
            ), ())  # fmt: skip
        else:
            writer.tally(step, samples, _id_kinds(kind, cutting, samples))
        receipt = self._receipt(put, 0, wanted, cut, entry)
        budget.note_need(series, self.spend(), None, nbytes)
        writer.end()
        return receipt

    def _count_quickly(
        self, step: int, kind: Any, values: Mapping[str, Any], layout: Sequence[int]
    ) -> Receipt | None:
        """The shortest way, for a put that a crowded step leaves out. None if it must go a longer one."""
        kind = DEFAULT_KIND if kind is None else kind
        if type(step) is not int or step != self.step or type(kind) is not str:
            return None
        if (earlier := self._earlier.get(kind)) is None or not self._crowds.leaves_out(earlier):
            return None
        if (found := self._outline(kind, earlier, values, layout)) is None:
            return None
        (samples, _, schema), cutting, box = found
        if schema != self.kinds.known[kind].schema:
            return None
        # As `_number` and `_count`, written out: each call saved is a part in twenty of this put's time.
        (writer := self.writer).begin()
        serial, tallied = writer.tally(step, samples, _id_kinds(kind, cutting, samples) if cutting else 0)
        writer.end()
        first = earlier.samples
        earlier.puts, earlier.samples = earlier.puts + 1, first + samples
        if cutting and cutting.target_after:
            self._boxes.update((f"{box} {kind}", self._part))
        elapsed_s, excused_s = self._stopwatch.lap()
        self._crowds.counting_s += self.budget.note_counted(elapsed_s, excused_s)
        if elapsed_s > BRIEF_S or not earlier.puts % REPORTING_PUTS:
            self.spend()
        return Receipt(
            self.rank, self.incarnation, step, kind, first, samples, 0, self, samples, RING_FULL, None,
            serial, tallied,
        )  # fmt: skip

    def _outline(
        self, kind: str, earlier: Earlier, values: Mapping[str, Any], layout: Sequence[int]
    ) -> tuple[Outline, Cut | None, int] | None:
        """With the kind's cut and the put's box. None unless the put is of plain arrays, and seems right."""
        cutting, origin, _, may_be_placed = self.kinds.declared.get(kind, UNDECLARED)
        box = earlier.puts
        if cutting:
            if cutting.domain or not has_plain_origin(values) or ("origin" in values and not may_be_placed):
                return None
            origin, values = split_origin(cutting, origin, values)
            box = _box(cutting, origin, earlier.puts, layout)
            if cutting.target_after and f"{box} {kind}" in self._boxes:
                return None
        outline = self._outlines.of(cutting, values)
        return (
            None
            if outline is None or outline.samples > MAX_COUNT - earlier.samples
            else (outline, cutting, box)
        )

    def _ticket(self, series: str, kind: str, box: int, cut: Cut) -> tuple[Ticket, bool]:
        """With whether the step's plan expected it."""
        name = all_boxes(kind) if (by_id := cut.match not in ("", BY_ROW)) else f"{box} {kind}"
        if known := self.budget.ticket(series, name):
            return known, True
        return Ticket(name, by_id, cut.later_steps * cut.target_after, self._seed), False

    def _number(
        self, step: int, kind: str, earlier: Earlier, samples: int, cut: Cut | None, box: int
    ) -> PutId:
        """Adds a put whose arguments are good to its step."""
        put = PutId(self.rank, self.incarnation, step, kind, samples, earlier.samples)
        self._earlier[kind] = earlier
        earlier.puts, earlier.samples = earlier.puts + 1, earlier.samples + samples
        if cut and (cut.target_after or cut.domain):
            self._boxes.update((f"{box} {kind}", self._part))
        return put

    def _look_at(self, kind: str, earlier: Earlier) -> None:
        if not earlier.looked_at:
            earlier.turns = self._draw_turns(kind)
        self._crowds.look_at(earlier)
        self._last_puts[kind] = earlier.looked_at

    def _count(self, put: PutId, cut: Cut | None) -> Receipt:
        """Ends a put that is left out of a crowded step."""
        writer = self.writer
        if not self._crowds.counting_s:  # it may be the first of a new incarnation
            writer.catch_up(self.incarnation, wants_slot=False)
        writer.tally(put.step, put.count, _id_kinds(put.kind, cut, put.count))
        writer.end()
        self._crowds.counting_s += self.budget.note_counted(*self._stopwatch.lap())
        self.spend()
        return self._receipt(put, 0, put.count, Reason.RING_FULL)

    def _receipt(
        self, put: PutId, kept: int, wanted: int, cut: Reason, entry: PublishedEntry | None = None
    ) -> Receipt:
        serial, samples = self.writer.tallied if entry is None else (0, 0)
        return Receipt(
            put.rank, put.incarnation, put.step, put.kind, put.first, put.count, kept, self, wanted, cut,
            entry, serial, samples,
        )  # fmt: skip

    def spend(self) -> float:
        """Count the stopwatch's lap towards the present step. Returns what is not excused of it."""
        budget, (elapsed_s, excused_s) = self.budget, self._stopwatch.lap()
        budget.spent_s += elapsed_s - excused_s
        budget.excused_s += excused_s
        watch = self._stopwatch
        self.writer.note_blocked(budget.spent_s + budget.excused_s, watch.waited_s, watch.idle_s, self.step)
        return elapsed_s - excused_s

    def close(self, how: Ending) -> None:
        self.writer.close(how)

    def _draw_turns(self, kind: str) -> Turns | None:
        """A put takes two slots, for itself and its first chunk, and each of the two tallies takes one.

        The kind gets its part of them, by how many puts of any kind are still due.
        """
        if (puts := self._last_puts.get(kind, 0)) < 2:
            return None
        if 2 * (all_puts := max(puts, self._space.room.due)) > self.writer.slots_for_puts:
            self._space.reclaim()
        if 2 * all_puts <= (slots := self.writer.slots_for_puts):
            return None
        targets = self._space.chains.due
        return self._crowds.draw_turns(kind, puts, all_puts, (slots - 2) // 2, targets)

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


def _id_kinds(kind: str, cut: Cut | None, samples: int) -> int:
    """What a put that is only counted adds to those of the tally."""
    return ring.kind_bit(kind) if samples and cut and cut.match and cut.id_field else 0


def _need(fields: Fields | Whole, wanted: int, is_target: bool) -> Need:
    if isinstance(fields, Fields):
        return Need(wanted, aligned(fields.nbytes * wanted // fields.count)) if wanted else Need(0, 0)
    if not (wanted or (is_target and fields.count)):
        return Need(0, 0)
    return Need(1, fields.room_bytes, fields.cut.target_after > 0)


def checked_step(step: Any) -> int:
    try:
        number = operator.index(step)
    except TypeError as error:
        raise_if_a_handlers(error)
        raise TypeError(f"Give the step as an integer, not {type(step).__name__}.") from None
    if not 0 <= number < 1 << 63:
        raise ValueError(f"Give a step from 0 to 2**63 - 1, not {number}.")
    return number
