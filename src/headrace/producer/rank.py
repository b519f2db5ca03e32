"""A rank's decisions: which samples of a put to keep, and when to stop copying them.

Samples are copied best priority first, so wherever the copying stops (keep rate, deadline, full ring), what
was kept is a fair draw. Arrays that the feeder will cut are copied whole or not at all. If not all puts fit,
draws.py says which are copied. Nothing is published until the end of the put. Memory, clock and randomness
are handed in; producer.py has the real ones.

A put is checked (arguments.py), drawn for (here), given room and copied (room.py), and then published.
"""

import math
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from random import Random
from typing import Any

from headrace.core.extents import aligned
from headrace.core.host import new_id
from headrace.core.samples import MAX_COUNT, Permutation, PutId
from headrace.core.settings.config import MB, Config
from headrace.core.stored.records import Reason
from headrace.producer.answers import StepAnswer
from headrace.producer.arguments import NO_EXTRAS, PLAIN, Arguments, Extras, box_of, checked_step
from headrace.producer.budget import BRIEF_S, UNTIMED_COUNTING_S, UNTIMED_S, Stopwatch, TimeBudget
from headrace.producer.chains import Chains
from headrace.producer.draws import Asked, Draws, KindDraws
from headrace.producer.gather import Fields
from headrace.producer.histories import Histories
from headrace.producer.kinds import DEFAULT_KIND, UNDECLARED, Kinds, Known
from headrace.producer.outline import Outline, has_plain_origin
from headrace.producer.receipt import RING_FULL, Put, Receipt
from headrace.producer.room import FIRST_PUTS, RingRoom
from headrace.producer.share import burst_bytes
from headrace.producer.weights import weigh
from headrace.producer.whole import Whole, place_box, split_origin
from headrace.ring import layout as ring
from headrace.ring.anchors import common_draw
from headrace.ring.declaration import Cut, Declaration
from headrace.ring.layout import NO_STEP, Ending, ForgetEntry, Geometry, PutEntry
from headrace.ring.weights import kept_by_class, mean_share
from headrace.ring.writer import PublishedEntry, RingWriter, WrittenChunk

MIN_CAPACITY_BYTES, STEPS_OF_ROOM = ring.LEAST_ROOM_MB * MB, ring.STEPS_OF_ROOM
REPORTING_PUTS = 32  # of those that are only counted, one in so many tells the ring the step's time
MOST_UNEXPECTED = 5120  # puts of a step. Any more are only counted, which takes half the time of a record.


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
        self.stopwatch = stopwatch
        self.rank, self.incarnation = rank, new_id(random)
        self.writer = RingWriter(buffer, geometry, rank, self.incarnation)
        self.writer.grow(MIN_CAPACITY_BYTES)
        self.budget = TimeBudget(config.simulation.deadline_ms / 1e3)
        self.step: int | None = None
        self._forgotten_step = NO_STEP  # the present one, if a further put of it is another attempt
        self._counted_domains = (
            0  # their bits, in this step. A box with no samples begins no tally by itself.
        )
        self.kinds = Kinds(config, rank, self.writer)
        self.draws = Draws(self.writer, self.budget, self.incarnation)
        self.arguments = Arguments(rank, self.kinds, self.draws, self.budget, stopwatch)
        self._room = RingRoom(config, rank, self.writer, self.draws, self.budget, stopwatch.own_now)
        self._box_copier = self._room.box_copier

    @property
    def chains(self) -> Chains:
        return self._room.chains

    def go_on_from(self, histories: Histories) -> None:
        """Those of the rank's earlier Producers in this process."""
        self._box_copier.histories = histories

    def declare(self, kind: str, declaration: Declaration) -> None:
        self.kinds.declare(kind, declaration)

    def wants(self, step: int, kind: str | None) -> bool:
        step, kind = checked_step(step), DEFAULT_KIND if kind is None else kind
        answers, known = self.kinds.answers_for(kind, self.step), self.kinds.known.get(kind)
        if answer := answers.standing(step, self.incarnation, self.step):
            return answer.is_yes
        if self.writer.stopped:
            answer = StepAnswer(False, 0.0, passes=False)
        elif known:
            cut, draw = self.kinds.declared.get(kind, UNDECLARED).cut, self._random.random
            if cut and cut.domain:
                member = self._config.simulation.member_of(self.rank)
                draw = partial(common_draw, self._config.run.seed, member, kind, step)
            answer = answers.decide(step, cut, min(1.0, self.writer.keep_rate * known.weight), draw)
        else:
            answer, answers.unasked_at = StepAnswer(True), step
        answer.incarnation = self.incarnation
        answers.remember(step, answer)
        return answer.is_yes

    def put(
        self,
        step: int,
        kind: str | None,
        values: Mapping[str, Any],
        layout: Sequence[int] = (),
        afterwards: Callable[[], float] = lambda: 0.0,
    ) -> Receipt:
        """`afterwards` does the rest of the call, unless it goes the short way, and returns its `spend`."""
        began = self.stopwatch.start()
        if type(step) is not int:
            self.stopwatch.may_sleep(not isinstance(step, PLAIN))
            step = checked_step(step)
        is_again, self.arguments.part = step == self._forgotten_step, ""
        if (self.kinds.has_ids or "part" in values) and not layout:
            is_part_again, values = self.arguments.heed_part(step, kind, values)
            is_again |= is_part_again or self._repeats_refused(step, kind)
        try:
            extras = NO_EXTRAS
            if self.kinds.says_more:
                extras, values = self.arguments.split_extras(step, kind, values)
            is_first = is_again or step != self.step
            is_among_many = not is_first and self.budget.puts >= FIRST_PUTS
            if is_among_many and (receipt := self._drop_quickly(step, kind, values, layout, began, extras)):
                return receipt
            kind, fields, box, is_read = self.arguments.check(step, kind, values, layout, began, is_first)
            counts: Sequence[int] = ()  # of its samples, by class
            if extras.weight is not None and isinstance(fields, Whole) and fields.count:
                until = self._weighing_until(step, kind, box, began, is_first)
                counts, is_weighed = self._weigh(fields, extras.weight, step, until if is_read else -math.inf)
                is_read &= is_weighed or until == -math.inf
            known = self.kinds.learn(kind, fields.schema)
        except (ValueError, TypeError):
            self._note_refusal(step, kind, is_again)
            raise

        # The arguments are good. Nothing above has changed what a later put may do.
        self.writer.begin()
        self.stopwatch.may_sleep(False)
        if is_first:
            self._begin_step(step, is_again)
        put = self._enter(step, kind, known, fields, box, began, extras.answer, counts)
        put.stop_at = min(self.arguments.stop_at, began + is_read * self._spare_s(put.is_target))
        chunks: list[WrittenChunk] = []
        if has_slot := self._room.find_slot(put):
            self._room.copy(put, fields, chunks)
        elif put.draws.is_common:
            self._box_copier.note_no_slot(put.id, put.outline)
        if put.kept < put.allowed and self.draws.may_fit(put.draws, put.outline):
            self.draws.was_cut = True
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
            self.draws.note_copying(put.draws, put.copied_bytes, spent_s)
        elif put.draws.is_common:  # it has no shorter way
            self.budget.brief_s, self.budget.brief_puts = (
                self.budget.brief_s + spent_s,
                self.budget.brief_puts + 1,
            )
        return receipt

    def _weighing_until(self, step: int, kind: str, box: int, began: float, is_first: bool) -> float:
        """-inf for a put that will lose its draw. It may yet be copied as a target, which has no weights."""
        if is_first or (draws := self.draws.present.get(kind)) is None or draws.is_common:
            return self.arguments.stop_at
        if draws.share < 1 and draws.draw(step, box, self.budget.puts) >= draws.share:
            return -math.inf
        return began + self._spare_s(is_target=self._room.chains.awaits((kind, box)))

    def _weigh(self, whole: Whole, weight: Any, step: int, until: float) -> tuple[list[int], bool]:
        classes, counts, is_read = weigh(
            whole.cut, weight, whole.origin, whole.sizes, step, lambda: self.stopwatch.own_now() >= until
        )
        whole.weigh(classes)
        return counts, is_read

    def _repeats_refused(self, step: int, kind: str | None) -> bool:
        if not (self.arguments.part and step == self.step):
            return False
        history = self._box_copier.histories.get(DEFAULT_KIND if kind is None else kind)
        return history is not None and history.repeats_refused(step, self.arguments.part)

    def _note_refusal(self, step: int, kind: str | None, is_again: bool) -> None:
        kind = DEFAULT_KIND if kind is None else kind
        cut = self.kinds.declared.get(kind, UNDECLARED).cut if isinstance(kind, str) else None
        if cut and cut.domain and 0 <= step < 1 << 63:
            is_first = is_again or not self._box_copier.has_put(kind, self.incarnation, step)
            self._box_copier.histories[kind].note_refusal(step, self.arguments.part, is_first)

    def _spare_s(self, is_target: bool) -> float:
        return self.budget.spare_s() - (0.0 if is_target else self._room.chains.due.seconds)

    def _begin_step(self, step: int, is_again: bool) -> None:
        self.heed_share()
        if self.step is not None:
            self.draws.end_step()
            self.budget.next_step()
            self.stopwatch.next_step()
            if is_again or step < self.step:
                self.incarnation, self._room.chains = self.incarnation + 1, Chains()  # see layout.attempt_of
        self.step = self.arguments.step = step
        self._counted_domains = 0
        self.arguments.boxes, self._forgotten_step = set(), NO_STEP
        self._room.begin_step(step)

    def _enter(
        self,
        step: int,
        kind: str,
        known: Known,
        fields: Fields | Whole,
        box: int,
        began: float,
        answer: StepAnswer | None,
        counts: Sequence[int],
    ) -> Put:
        """Adds a put to its step, and makes its draws: for the keep rate, and then for the kind's share."""
        writer, cut, outline = (
            self.writer,
            fields.cut if isinstance(fields, Whole) else None,
            Outline.of(fields),
        )
        self._room.expect(fields.nbytes)
        draws = self.draws.present.get(kind) or self.draws.begin_kind(kind, cut)
        id = PutId(self.rank, self.incarnation, step, kind, fields.count, draws.samples)
        put = Put(id, known, draws, outline, box, began, min(1.0, writer.keep_rate * known.weight), id.count)
        if answer:
            _keep_to(answer, put)
        if draws.is_common:
            self.arguments.boxes.update((f"{box} {kind}", self.arguments.part))
            wanted, allowed, put.odds, put.box = self._box_copier.decide(
                id, draws, outline, put.keep_share, self.arguments.part, counts
            )
            put.is_target = True
            if not put.is_stale:
                put.wanted, put.allowed = wanted, allowed
            return put
        if (keep_share := put.keep_share) < 1:
            self._draw_for_keep_rate(put, counts)
            keep_share = mean_share(counts, keep_share) if counts else keep_share
        pieces = self.draws.pieces(draws, outline, keep_share)
        put.allowed = put.wanted
        if draws.share < 1:
            won = math.ceil(pieces * draws.share - draws.draw(step, box, self.budget.puts))
            put.allowed, put.odds = -(-put.wanted * won // pieces), min(1.0, pieces * draws.share)
        self.draws.ask(draws, outline, keep_share, pieces)
        if draws.span:
            self.arguments.boxes.update((f"{box} {kind}", self.arguments.part))
            put.is_target = self._room.chains.awaits((kind, box))
            put.chain = self._room.chains.take((kind, box), is_empty=not id.count)
        return put

    def _draw_for_keep_rate(self, put: Put, counts: Sequence[int]) -> None:
        if put.wanted and counts:
            put.wanted = sum(kept_by_class(counts, put.keep_share, put.gate, self.draw(put.id).dither))
        elif put.wanted:
            put.wanted = self.draw(put.id).kept(put.keep_share / put.gate)

    def _publish(self, put: Put, chunks: Sequence[WrittenChunk]) -> Receipt:
        id, budget = put.id, self.budget
        entry = PutEntry(
            id.incarnation, id.step, id.count, put.wanted, put.kept, ring.CUT_REASONS.index(put.reason),
            put.outline.nbytes, put.known.name_at, ring.NO_SLOT, put.keep_share,
            (budget.spent_s + budget.excused_s) * 1e3, put.began, self.stopwatch.waited_s * 1e3, id.first,
            put.odds if put.allowed or put.draws.is_common else 0.0, put.box, put.gate,
        )  # fmt: skip
        for chunk in chunks:
            self.draws.slots.taken += 1
            self.draws.room.taken += aligned(chunk.nbytes)
        return Receipt(
            id.rank, id.incarnation, id.step, id.kind, id.first, id.count, put.kept, self, put.wanted,
            put.reason, self.writer.publish_put(entry, chunks), 0, 0,
        )  # fmt: skip

    def _count(self, step: int, kind: str, first: int, samples: int, cut: Cut | None) -> Receipt:
        """For a put that gets no slot."""
        has_ids = samples and cut and cut.match and cut.id_field
        if cut and cut.domain:
            self._counted_domains |= ring.kind_bit(kind)
        kinds = self._counted_domains | (ring.kind_bit(kind) if has_ids else 0)
        serial, tallied = self.writer.tally(step, samples, kinds)
        return Receipt(
            self.rank, self.incarnation, step, kind, first, samples, 0, self, samples, RING_FULL, None,
            serial, tallied,
        )  # fmt: skip

    def heed_share(self) -> None:
        if self._share:
            self.writer.limit(self._share(self.writer))
            self.writer.grow(burst_bytes(self._config, self.writer.most_bytes))

    def _drop_quickly(
        self,
        step: int,
        kind: Any,
        values: Mapping[str, Any],
        layout: Sequence[int],
        began: float,
        extras: Extras,
    ) -> Receipt | None:
        """The short way, for a put that loses its draw or is late: it is checked and recorded, no more.

        None if it must go the long way: to be copied, to be refused, or as its kind's first of the step.
        """
        kind = DEFAULT_KIND if kind is None else kind
        if type(kind) is not str or (draws := self.draws.present.get(kind)) is None:
            return None
        if draws.is_common:
            return self._count_box(step, kind, draws, values, extras)
        writer, budget, known = self.writer, self.budget, self.kinds.known[kind]
        is_drawn = draws.share < 1
        is_excess = not is_drawn and budget.puts > MOST_UNEXPECTED + budget.expected_puts
        if not (is_drawn or is_excess) and self._may_copy(is_target=False):
            return None
        outline, box = self.arguments.outline(kind, draws, values, layout)
        if outline is None or outline.schema != known.schema:
            return None
        if (keep_share := writer.keep_rate * known.weight) > 1:
            keep_share = 1.0
        if extras.answer and extras.answer.keep_share is not None:
            keep_share = extras.answer.keep_share
        pieces = self.draws.pieces(draws, outline, keep_share)
        is_target = bool(draws.span) and self._room.chains.awaits((kind, box))
        wins = not is_drawn or draws.draw(step, box, budget.puts) < pieces * draws.share
        if (is_target or (wins and is_drawn)) and self._may_copy(is_target):
            return None
        counts: Sequence[int] = ()
        if extras.weight is not None and draws.cut and outline.samples:
            counts = weigh(draws.cut, extras.weight, (), outline.sizes, step).counts

        writer.begin()
        first, samples = draws.samples, outline.samples
        self.draws.ask(draws, outline, mean_share(counts, keep_share) if counts else keep_share, pieces)
        self.draws.was_cut |= wins
        if draws.span:
            self.arguments.boxes.update((f"{box} {kind}", self.arguments.part))
        if is_target:
            self._room.chains.take((kind, box), is_empty=not samples)
        is_counted = is_excess or self.draws.is_crowded
        is_recorded = not is_counted and writer.slots_for_puts >= 2 + 2 * self._room.chains.due.puts
        if is_recorded and writer.catch_up(self.incarnation):
            id = PutId(self.rank, self.incarnation, step, kind, samples, first)
            put = Put(id, known, draws, outline, box, began, keep_share, samples)
            if extras.answer:
                _keep_to(extras.answer, put)
            if keep_share < 1:
                self._draw_for_keep_rate(put, counts)
            put.reason = Reason.DEADLINE if wins else draws.reason
            put.allowed, put.odds = put.wanted * wins, min(1.0, pieces * draws.share)
            if writer.stopped:
                put.wanted, put.reason = id.count, Reason.RUN_ENDED
            receipt = self._publish(put, ())
            budget.untimed_s += UNTIMED_S
        else:
            receipt = self._count(step, kind, first, samples, draws.cut)
            budget.untimed_s += UNTIMED_COUNTING_S
        writer.end()
        elapsed_s, excused_s = self.stopwatch.lap()
        budget.spent_s += elapsed_s - excused_s
        budget.excused_s += excused_s
        budget.brief_s += elapsed_s - excused_s
        budget.brief_puts += 1
        if is_recorded or elapsed_s > BRIEF_S or not budget.brief_puts % REPORTING_PUTS:
            self._report_time()
        return receipt

    def _count_box(
        self, step: int, kind: str, draws: KindDraws, values: Mapping[str, Any], extras: Extras
    ) -> Receipt | None:
        """As `_drop_quickly`, for a kind with a domain. Any put that can have a slot goes the long way."""
        writer, known, (cut, origin, _, _) = self.writer, self.kinds.known[kind], self.kinds.declared[kind]
        if self._room.has_any_slot() or not (cut and has_plain_origin(values)):
            return None
        origin, values = split_origin(cut, origin, values)
        outline, name = self.arguments.outlines.of(cut, values), f"{box_of(cut, origin, 0, ())} {kind}"
        if outline is None or outline.schema != known.schema or name in self.arguments.boxes:
            return None
        first, (samples, nbytes) = (
            draws.samples,
            place_box(cut, origin, outline.sizes, outline.nbytes, outline.particle_bytes, self.rank, step),
        )
        if not nbytes or samples > MAX_COUNT - first:
            return None
        if extras.weight is not None and samples:
            weigh(cut, extras.weight, origin, outline.sizes, step)  # which raises if they are wrong
        writer.begin()
        self.arguments.boxes.update((name, self.arguments.part))
        id, keep_share = (
            PutId(self.rank, self.incarnation, step, kind, samples, first),
            writer.keep_rate * known.weight,
        )
        self._box_copier.decide(
            id, draws, Outline(samples, nbytes, *outline[2:]), min(1.0, keep_share), self.arguments.part
        )
        self._box_copier.note_no_slot(id, outline)
        receipt = self._count(step, kind, first, samples, cut)
        writer.end()
        self.budget.untimed_s += UNTIMED_COUNTING_S
        self.spend()
        return receipt

    def would_begin_step(self, step: int, kind: str, values: Mapping[str, Any]) -> bool:
        """Or another attempt at the present one. Of the put's values, only `part` is needed."""
        is_part_again, _ = self.arguments.heed_part(step, kind, values)
        return is_part_again or step != self.step or step == self._forgotten_step

    def may_try_winner(self, draws: KindDraws) -> bool:
        """After a put that was only counted: whether one that wins its draw could fare better."""
        if draws.share < 1:  # a slot may have come back by its turn
            return self._spare_s(is_target=False) > 0
        is_excess = self.budget.puts > MOST_UNEXPECTED + self.budget.expected_puts
        return not is_excess and self._may_copy(is_target=False)

    def count_again(
        self, last: Receipt, times: int, before: Asked, boxes: Sequence[str], any_wins: bool
    ) -> Receipt:
        """Counts so many more puts like the last, none of them a target. Returns the first one's receipt."""
        self.writer.begin()
        self.draws.present[last.kind].ask_again(before, times)
        self.draws.was_cut |= any_wins
        self.budget.puts += times
        self.budget.brief_puts += times
        self.arguments.boxes.update(boxes)
        receipt = self._count(last.step, last.kind, last.first + last.offered, times * last.offered, None)
        self.writer.end()
        receipt.offered = receipt._wanted = last.offered
        self.budget.brief_s += self.spend()
        return receipt

    def _may_copy(self, is_target: bool) -> bool:
        """Whether there is any time, and a slot."""
        return self._room.has_any_slot() and self._spare_s(is_target) > 0

    def spend(self, lap: tuple[float, float] | None = None) -> float:
        """Count a lap, by default the stopwatch's, towards the present step. Returns what is not excused."""
        budget, (elapsed_s, excused_s) = self.budget, lap or self.stopwatch.lap()
        budget.spent_s += elapsed_s - excused_s
        budget.excused_s += excused_s
        self._report_time()
        return elapsed_s - excused_s

    def _report_time(self) -> None:
        budget, watch = self.budget, self.stopwatch
        self.writer.note_blocked(budget.spent_s + budget.excused_s, watch.waited_s, watch.idle_s, self.step)

    def forget(self, first: int, last: int) -> None:
        """The entry speaks for the rank's earlier attempts too."""
        if (first := checked_step(first)) > (last := checked_step(last)):
            raise ValueError(f"Give the first step before the last, not {first} and {last}.")
        step = NO_STEP if self.step is None else self.step
        self.writer.publish_forget(ForgetEntry(self.incarnation, first, last, step))
        if first <= step <= last:
            self.arguments.boxes, self._forgotten_step = set(), step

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


def _keep_to(answer: StepAnswer, put: Put) -> None:
    answer.incarnation, answer.is_used = put.id.incarnation, True
    if answer.keep_share is not None:
        put.keep_share, put.gate, put.is_stale = answer.keep_share, answer.gate, not answer.is_yes
        put.wanted *= answer.passes
