"""Which puts a rank copies, when it has too little time, room or slots for all.

Until the deadline or a full ring has cut a put, everything is copied. From then on each kind has a *share*,
which is fixed before its first put of a step: the part of its last step that would have fitted, or less if
one of its last STEPS steps asked for that. A put is copied if its *draw*, from 0 to 1, falls under the share.
So the share is a sample's true odds, wherever its put comes in the step. A large put of rows is drawn as many
*pieces*, and keeps that part of its priorities. Targets are copied whatever they draw (chains.py).

The deadline and a full ring still stop any copy. That is in nobody's odds, and the ledger reports it as bias.

clients/c/src/draws.c does the same. journal/one-share.md has the measurements.
"""

from collections.abc import Sequence
from itertools import repeat

import numpy as np
from msgspec import Struct, field
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from headrace.core.stored.records import Reason
from headrace.producer.budget import TimeBudget
from headrace.producer.outline import Outline
from headrace.ring.declaration import Cut
from headrace.ring.writer import RingWriter

STEPS = 8  # of a kind's own, for which a shortage is remembered
TIME_FILL, RING_FILL = 0.8, 0.9  # the rest is for a slower step, and for a draw with many winners
MOST_ASIDE = 63 / 64  # of a supply, for the largest piece
LEAST_SUPPLY = 1 / 8  # is drawn for, whatever else needs it
PIECE_BYTES = 64 << 10  # to copy less saves next to no time
LEAST_PIECES = 16  # of rows, that any ring holds
SPANS = 4  # a paired box keeps its draw for so many spans of a window. One more goes to its last targets.
ONE_PIECE_SPANS = 2  # for a kind with ids. It has only one draw at a time, and so needs them more often.
EVEN_STRETCHES = 8  # so many of a paired box's draws in a row are spread evenly. With ids, all are.
FEW_PIECES = 8  # a piece is large if fewer of it would use up the time or the room
PAIRED_TURN = 2.62  # times its odds: a draw moves by 1 / 2.62, and must not land in another kind's turn
# In 2**64ths. Draws that lie these apart come out even far sooner than independent ones, and are as fair.
GOLDEN, SILVER, ONE = 0x9E3779B97F4A7C15, 0x6A09E667F3BCC909, 1 << 64

Asked = tuple[int, int, float, float, float]  # a kind's puts, samples, slots, bytes and work


class Need(Struct, gc=False):
    """What a step would have taken of time, of room or of slots, had all of it been copied."""

    spared: float = 0.0  # by the kinds that are the last to lose
    others: float = 0.0
    largest: float = 0.0  # by one piece of a whole array, with its targets
    of_rows: float = 0.0  # by one piece of rows. Their winners are rounded up by as much.
    waiting: float = 0.0  # what would then wait for targets
    last_targets: float = 0.0  # what is copied only as a target, for each whole step's worth that wins
    turns: int = 0  # the pieces that take turns
    in_turns: float = 0.0  # by those

    def add(self, kind: "KindDraws", total: float, largest: float, later_steps: int) -> None:
        if kind.is_spared:
            self.spared += total
        else:
            self.others += total
        if kind.cut:
            self.largest = max(self.largest, (total if kind.is_one_piece else largest) * (1 + later_steps))
        else:
            self.of_rows = max(self.of_rows, largest)
        self.waiting += total * later_steps
        self.last_targets += total / kind.spans if kind.span else 0.0
        if kind.takes_turns:
            self.turns += kind.turns
            self.in_turns += total * (PAIRED_TURN if kind.span else 1)

    def share(self, kind: "KindDraws", supply: float, held: float, fill: float) -> float:
        """`held` is what earlier steps would still have. The largest piece must fit whenever it wins."""
        if not (total := self.spared + self.others):
            return 1.0
        steps = 1 + max(held, self.waiting) / total
        need = steps * (self.spared if kind.is_spared else self.others)
        if not kind.is_spared:
            supply = max(supply - steps * self.spared, LEAST_SUPPLY * supply)
        largest = max(self.largest, self.of_rows)
        aside = min(largest, MOST_ASIDE * supply)
        if need <= supply:
            return 1.0
        for_rest = fill * (supply - aside)
        if 0 < self.of_rows < self.largest and not self.waiting:  # targets look after their own room
            for_rest = min(for_rest, (supply - aside) // self.of_rows * self.of_rows)
        share = for_rest / (need - aside) / (1 + self.last_targets / total)
        if kind.takes_turns and self.in_turns and supply < FEW_PIECES * self.largest:
            # No more of them may win together than fit.
            share = min(share, supply // self.largest * self.largest / (steps * self.in_turns))
        # Something is tried now and then, since only a copy can show that copies have become quicker.
        return max(share, min(1, largest / need) / STEPS)


class StepNeeds(Struct, gc=False):
    """A whole step's."""

    time: Need
    room: Need
    slots: Need
    puts: int
    spare_s: float  # of the deadline, beside the puts that copied nothing
    was_cut: bool


class Holding(Struct, gc=False):
    """The ring's room, or its slots. They come back only as the feeder is done with them."""

    held: int = 0  # as this step began
    taken: int = 0  # by this step
    would_hold: float = 0.0  # as this step began, had everything been copied

    def end_step(self, need: Need, held_before: int, held: int) -> None:
        """With what was held after the step's last put, and now. All comes back in like parts."""
        total, had = need.spared + need.others, self.held + self.taken
        self.would_hold = (self.would_hold + total) * min(1, held / had) if had else 0.0
        if held_before < self.taken:  # some came back between the step's puts
            need.spared *= held_before / self.taken
            need.others *= held_before / self.taken
        self.held, self.taken = held, 0


# What a put leaves behind is hidden from Python's garbage collector. Thousands of objects would set off a
# full collection within the step, and that takes as long as the simulation's own lists make it.
class KindDraws(Struct, gc=False):
    """A kind's share, and its puts so far in its latest step."""

    cut: Cut | None
    number: int  # among the rank's kinds
    seed: int
    span: int  # the steps from a sample to its last target
    is_one_piece: bool  # all its puts of a step have one draw, as rows that are matched by id need
    is_spared: bool = False  # it is the last to lose: only kinds like it count against its share
    is_common: bool = False  # it has a domain, and all ranks make one draw for it: see spanning.py
    takes_turns: bool = False  # its pieces are large, so that two may not fit together
    turn: float = 0.0  # the summed odds of the pieces that took turns before its first put of the step
    share: float = 1.0
    reason: Reason = Reason.DEADLINE  # for what loses its draw
    load: StepNeeds | None = None  # of the last step that it was put in
    work_s: float = 0.0  # what a byte of `work` has lately taken
    measured_s: float = 0.0  # what all the copies took that showed this
    steps: int = 0
    # A step that was cut leaves little in the ring, so the shortage may show again only a step or two later.
    wary_steps: int = 0  # for which the ring is still looked at
    easy_steps: int = STEPS  # with a share of 1, since a shortage was last forgotten early
    fitted: NDArray[np.float64] = field(default_factory=lambda: np.ones((2, STEPS)))  # in time; in the ring
    puts: int = 0
    samples: int = 0
    nbytes: float = 0.0  # that the keep rate would have had copied
    largest: float = 0.0  # of those, in one piece
    slots: float = 0.0
    work: float = 0.0  # as `nbytes`, but at least a piece for each put
    work_done: float = 0.0
    copying_s: float = 0.0  # what the puts took that did it

    @property
    def spans(self) -> int:
        return ONE_PIECE_SPANS if self.is_one_piece else SPANS

    @property
    def turns(self) -> int:
        """The draws of its step."""
        return 1 if self.is_one_piece else self.puts

    @property
    def asked(self) -> Asked:
        return self.puts, self.samples, self.slots, self.nbytes, self.work

    def ask_again(self, before: Asked, times: int) -> None:
        """For so many more puts like the one that came after `before`."""
        puts, samples, slots, nbytes, work = before
        self.puts += times * (self.puts - puts)
        self.samples += times * (self.samples - samples)
        self.slots += times * (self.slots - slots)
        self.nbytes += times * (self.nbytes - nbytes)
        self.work += times * (self.work - work)

    def begin_step(self) -> None:
        self.steps += 1
        self.easy_steps += self.share == 1
        self.puts = self.samples = 0
        self.nbytes = self.largest = self.slots = self.work = self.work_done = self.copying_s = 0.0

    def learn_pace(self) -> None:
        """Fewer rows take longer for each, as a put has costs of its own. That must not lower their share."""
        work_s = self.copying_s / self.work_done
        is_in_parts = not self.cut and self.work > self.puts * PIECE_BYTES
        if not is_in_parts or work_s < self.work_s or self.copying_s > self.measured_s:
            self.work_s, self.measured_s = work_s, self.copying_s

    def set_share(self, in_time: float, in_ring: float) -> None:
        """From what would fit. A shortage that has passed is forgotten at once, unless it recurs."""
        if in_time == in_ring == 1 and self.share < 1 and self.easy_steps >= STEPS:
            self.fitted[:], self.easy_steps = 1, 0
        self.fitted[:, self.steps % STEPS] = in_time, in_ring
        in_time, in_ring = map(min, self.fitted.tolist())
        self.share, self.reason = min((in_time, Reason.DEADLINE), (in_ring, Reason.RING_FULL))

    def draw(self, step: int, box: int, place: int) -> float:
        """From 0 to 1, for a put that follows `place` others in its step. See also `is_common`."""
        shift = (self.number if self.span else place) * SILVER
        if self.takes_turns:  # each piece begins to win where the last one ceases to
            shift = -int((self.turn + (0 if self.is_one_piece else self.puts * self.share)) * ONE)
        if not self.span:
            return (self.seed + self.steps * GOLDEN + shift) % ONE / ONE
        name, steps = (0 if self.is_one_piece else box).to_bytes(8, "little"), self.spans * self.span
        stretch = (step + xxh3_64_intdigest(name, self.seed) % steps) // steps  # not all end at once
        run = 0 if self.is_one_piece else stretch // EVEN_STRETCHES
        start = xxh3_64_intdigest(name, self.seed + 1 + run)
        return (start + stretch * GOLDEN + shift) % ONE / ONE

    def winners(self, step: int, boxes: Sequence[int], place: int, count: int) -> Sequence[int]:
        """Which of so many whole puts in a row, from `place` on, may win. Only paired ones need `boxes`."""
        if self.share == 1 or self.takes_turns or self.spans * self.span >= ONE // 2:
            return range(count)
        if self.span:  # `draw`, for all at once. NumPy's sums wrap round at ONE.
            names, steps = np.array(boxes, "<u8").view("V8").tolist(), self.spans * self.span
            phases = np.fromiter(map(xxh3_64_intdigest, names, repeat(self.seed)), np.uint64) % steps
            stretches = (phases + step) // steps
            seeds = (stretches // EVEN_STRETCHES + (self.seed + 1)).tolist()
            points = np.fromiter(map(xxh3_64_intdigest, names, seeds), np.uint64)
            points += stretches * GOLDEN + self.number * SILVER % ONE
        else:
            points = np.arange(place, place + count, dtype=np.uint64)
            points *= SILVER
            points += (self.seed + self.steps * GOLDEN) % ONE
        return list(np.flatnonzero(points < self.share * ONE).tolist())


class Draws:
    def __init__(self, writer: RingWriter, budget: TimeBudget, seed: int) -> None:
        self._writer, self._budget, self._seed = writer, budget, seed
        self._kinds: dict[str, KindDraws] = {}
        self.present: dict[str, KindDraws] = {}  # those that this step has had
        self.room = Holding()
        self.slots = Holding()  # the rank counts what chunks take, and entries are counted here
        self._published = writer.published  # as this step began
        self._turn = 0.0  # the summed odds of the pieces that take turns, of this step's kinds so far
        self.was_cut = False  # whether a put of this step won its draw, and then lacked time or room
        self.is_crowded = False  # whether slots are short. A put that loses is then only counted.

    def end_step(self) -> None:
        """Before the budget's next step. It takes back what the feeder has finished with."""
        writer, budget, kinds = self._writer, self._budget, self.present.values()
        copying_s, work_done = sum(kind.copying_s for kind in kinds), sum(kind.work_done for kind in kinds)
        spare_s = max(budget.unused_s + copying_s, LEAST_SUPPLY * budget.deadline_s)
        load = StepNeeds(Need(), Need(), Need(), budget.puts, spare_s, self.was_cut)
        for kind in kinds:
            if kind.work_done:
                kind.learn_pace()
            work_s = kind.work_s or (copying_s / work_done if work_done else 0.0)
            # A row may move to any box, so the feeder also waits for the step after its last target.
            later_steps = kind.cut.later_steps + bool(kind.span and kind.is_one_piece) if kind.cut else 0
            part = max(kind.work * work_s / spare_s, kind.nbytes / max(1, writer.extents.capacity))
            # Not paired boxes, whose draws must last whichever others come before them.
            may_take_turns = kind.cut is not None and bool(kind.span) == kind.is_one_piece
            kind.takes_turns = may_take_turns and FEW_PIECES * part > kind.turns
            load.time.add(kind, kind.work * work_s, max(kind.largest, PIECE_BYTES) * work_s, 0)
            load.room.add(kind, kind.nbytes, kind.largest, later_steps)
            load.slots.add(kind, kind.slots, 2, later_steps)
            kind.load = load
        for kind in kinds:
            kind.takes_turns &= load.room.turns > 1
        in_use, slots = writer.extents.in_use, writer.put_slots - writer.slots_for_puts
        writer.reclaim()
        self.slots.taken += writer.published - self._published
        self._published = writer.published
        self.room.end_step(load.room, in_use, writer.extents.in_use)
        self.slots.end_step(load.slots, slots, writer.put_slots - writer.slots_for_puts)
        self.present, self.was_cut, self.is_crowded, self._turn = {}, False, False, 0.0

    def begin_kind(self, name: str, cut: Cut | None) -> KindDraws:
        """For its first put of a step."""
        if (kind := self._kinds.get(name)) is None:
            span, has_ids = (cut.later_steps * cut.target_after, bool(cut.id_field)) if cut else (0, False)
            kind = self._kinds[name] = KindDraws(cut, len(self._kinds), self._seed, span, has_ids)
            if cut and cut.domain:
                kind.span, kind.is_one_piece, kind.is_spared, kind.is_common = 0, True, True, True
        turns = kind.turns if kind.takes_turns else 0
        kind.begin_step()
        if load := kind.load:
            self._budget.expected_puts = max(self._budget.expected_puts, load.puts)
            kind.wary_steps = STEPS if load.was_cut else max(0, kind.wary_steps - 1)
            if load.was_cut or kind.share < 1:
                kind.set_share(*self._fitting(kind, load))
            elif kind.wary_steps and (in_ring := self._fitting(kind, load)[1]) < 1:
                kind.set_share(1.0, in_ring)
        kind.turn, self._turn = self._turn, self._turn + turns * kind.share
        self.present[name] = kind
        return kind

    def _fitting(self, kind: KindDraws, load: StepNeeds) -> tuple[float, float]:
        """The shares of that load that would now fit in time, and in the ring."""
        # A lone put may as well try.
        of_time = load.time.share(kind, load.spare_s, 0, TIME_FILL) if load.puts > 1 else 1.0
        of_room = load.room.share(kind, self._writer.extents.capacity, self.room.would_hold, RING_FILL)
        # A winner takes two slots, and then a third to count the losers before it.
        of_slots = load.slots.share(kind, self._writer.put_slots, self.slots.would_hold, RING_FILL * 2 / 3)
        self.is_crowded |= of_slots < 1 and self._writer.slots_for_puts < 3 * load.puts
        return of_time, min(of_room, of_slots)

    def pieces(self, kind: KindDraws, outline: Outline, keep_share: float) -> int:
        """As how many a put is drawn."""
        nbytes, piece_bytes = outline.nbytes * keep_share, self._writer.most_bytes / LEAST_PIECES
        if kind.cut or not piece_bytes:
            return 1
        if piece_bytes > PIECE_BYTES and not self.is_crowded:
            piece_bytes = PIECE_BYTES
        return (
            1
            if nbytes < piece_bytes
            else max(1, int(min(nbytes / piece_bytes, outline.samples * keep_share)))
        )

    def may_fit(self, kind: KindDraws, outline: Outline) -> bool:
        """Whether any share would let it. If not, it asks for nothing, and costs the other puts nothing."""
        if not kind.cut:
            return outline.room_bytes <= self._writer.most_bytes * outline.samples
        return outline.room_bytes * (1 + kind.cut.later_steps) <= self._writer.most_bytes

    def ask(self, kind: KindDraws, outline: Outline, keep_share: float, pieces: int) -> None:
        """Adds a put to its step, whether it is copied or not."""
        self._budget.puts += 1
        kind.puts += 1
        kind.samples += outline.samples
        kind.slots += 1
        has_any = outline.nbytes if kind.is_common else outline.samples
        if not (has_any and self.may_fit(kind, outline)):
            return
        # The odds that the keep rate has anything of it copied, and how much that is.
        copied = keep_share
        if keep_share < 1 and not kind.is_common:  # which gives those odds as its `keep_share`
            copied = min(1, keep_share * outline.samples * (1 + kind.cut.later_steps if kind.cut else 1))
        nbytes = outline.room_bytes * (1 if kind.cut or not copied else keep_share / copied)
        kind.slots += copied
        kind.nbytes += copied * nbytes
        kind.work += copied * (nbytes if nbytes > PIECE_BYTES else PIECE_BYTES)
        if copied and nbytes > kind.largest * pieces:
            kind.largest = nbytes / pieces

    def note_copying(self, kind: KindDraws, nbytes: float, spent_s: float) -> None:
        """A put took that long, and copied so much, if only in vain."""
        kind.work_done += max(nbytes, PIECE_BYTES)
        kind.copying_s += spent_s
        if nbytes <= PIECE_BYTES:
            self._budget.note_small_put(spent_s)
