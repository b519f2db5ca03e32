"""Whether a put may have room: the step's plan (room.py) and the windows' (chains.py) together."""

from collections import defaultdict
from collections.abc import Callable
from functools import partial
from random import Random

from msgspec import Struct

from headrace.producer.budget import TimeBudget
from headrace.producer.chains import Box, Chains
from headrace.producer.order import Series
from headrace.producer.room import Need, Room
from headrace.producer.whole import Whole
from headrace.ring.layout import STEPS_OF_ROOM
from headrace.ring.writer import RingWriter

# Reclaiming looks at every unsettled put. So after a step's first few puts it is done only for lack of room,
# and only as often as comes to so many looks a put.
RECLAIMING_PUTS, LOOKS_A_PUT = 8, 16
LUCK_STEPS = 8  # in which room was had: a lack of it is remembered for so many
LUCKLESS_STEPS = 64  # or for so many without any, since a put that seldom has room needs a longer count


class Luck(Struct, gc=False):
    """How many of a kind's puts of like size asked for room, and got it: lately, and in this step.

    Whether a put finds room depends on the feeder's pace too, so the odds of the plan's own draw would say
    far too much for a large array. They are counted instead: see journal/true-chances.md.
    """

    asked: float = 0.0
    won: float = 0.0
    asked_now: int = 0
    won_now: int = 0
    steps_left: int = 0


class Space:
    def __init__(self, writer: RingWriter, random: Random, budget: Callable[[], TimeBudget]) -> None:
        """`budget` gives the present step's."""
        self._writer, self._budget = writer, budget
        self.room = Room(writer, random)
        self._new_chains = partial(Chains, len(writer.data), writer.slots_for_puts // 2, random)
        self.chains = self._new_chains()
        self._step_bytes = self._looks_left = 0
        self._luck = defaultdict[tuple[str, int], Luck](Luck)  # by kind, and size within a factor of 4
        self.passing_bytes = 0  # what this step has copied that waits for no target

    def rewind(self) -> None:
        self.chains = self._new_chains()

    def prepare(self, step: int, nbytes: int, is_first: bool) -> None:
        """For each put that goes the long way, as a step's first does."""
        writer, budget = self._writer, self._budget()
        if is_first:
            self._count_luck()
            self.chains.begin_step(step, writer.most_bytes)
            self._step_bytes = self._looks_left = self.passing_bytes = 0
        self._step_bytes += nbytes
        self._looks_left += LOOKS_A_PUT
        # Twice what waits for a target, since the gaps between large pieces are of no use.
        writer.grow(STEPS_OF_ROOM * self._step_bytes + 2 * self.chains.nbytes)
        if budget.puts < RECLAIMING_PUTS or writer.slots_for_puts < 4:
            self.reclaim()
        if is_first:
            self.room.begin_step(self.chains.due_series, self.chains.nbytes, budget.lacks_turn)

    def reclaim(self) -> None:
        writer, budget = self._writer, self._budget()
        if budget.puts < RECLAIMING_PUTS or (self._looks_left > 0 and budget.left_s > 0):
            in_use = writer.extents.in_use
            looks = writer.reclaim()
            self._looks_left -= 0 if budget.puts < RECLAIMING_PUTS else looks
            self.room.note_came_back(in_use - writer.extents.in_use)

    def allowance(self, series: Series, need: Need) -> int:
        if self.room.is_tight(need.nbytes):
            self.reclaim()
        return self.room.allowance(series, need)

    def may_copy(self, box: Box, whole: Whole, allowed: bool) -> bool:
        """For a put that is nobody's target. The next step must fit now, and all of its chain in the end."""
        writer, nbytes = self._writer, whole.room_bytes
        if not whole.cut.target_after:
            return allowed
        if allowed and writer.extents.in_use + 2 * nbytes > writer.most_bytes:
            self.reclaim()
        # Not this step's other kinds, or a window that is put after them would never start.
        held = writer.extents.in_use - self.passing_bytes
        fits_now = allowed and held + 2 * nbytes <= writer.most_bytes and writer.slots_for_puts >= 4
        return self.chains.admit(box, whole.cut, nbytes, fits_now)

    def note_luck(self, kind: str, nbytes: int, has_room: bool) -> float:
        """For a put that wanted room, and had time. Returns its odds, going by the last steps of its like."""
        luck = self._luck[kind, nbytes.bit_length() // 2]
        luck.asked_now, luck.won_now = luck.asked_now + 1, luck.won_now + has_room
        return (luck.won + 1) / (luck.asked + 1)

    def _count_luck(self) -> None:
        """A step in which nobody had room is an outage, and no draw."""
        was_a_draw = any(luck.won_now for luck in self._luck.values())
        for luck in self._luck.values():
            if luck.asked_now and was_a_draw:
                luck.steps_left = LUCK_STEPS if luck.won_now < luck.asked_now else max(0, luck.steps_left - 1)
                kept = 1 - 1 / (LUCK_STEPS if luck.won_now else LUCKLESS_STEPS)
                luck.asked = (luck.steps_left > 0) * (luck.asked * kept + luck.asked_now)
                luck.won = (luck.steps_left > 0) * (luck.won * kept + luck.won_now)
            luck.asked_now = luck.won_now = 0
