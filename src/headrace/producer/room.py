"""A ring's memory: how the free room is shared among a step's kinds, and how much of it stays resident."""

from collections import defaultdict
from collections.abc import Callable
from random import Random

from msgspec import Struct

from headrace.producer.order import Series
from headrace.ring.writer import RingWriter

FEW_PIECES = 8  # such kinds are granted first, since finer ones can fill what they leave
SAVING_CHANCE, SAVING_PART = (
    1 / 2,
    1 / 8,
)  # the others then take this part of what a starved piece would leave

GRAIN_BYTES = 1 << 20
MOST_AT_ONCE_BYTES = 32 << 20
IDLE_STEPS, IDLE_S = 8, 5.0


class Need(Struct, gc=False):
    pieces: int
    nbytes: int
    is_paired: bool = False


class Room:
    """A ring's free room, shared among the kinds of one step.

    If the first kind could fill the ring, the last would always be the one dropped. So a step begins with a
    plan for the kinds that are due, each by its own period. If they will not all fit, each is granted the
    same part of its *pieces*: its best priorities, or the one piece that whole arrays are. Parts are rounded
    by chance, and granted in a drawn order, so that the order of the puts favours nobody. A put may take its
    own part, and whatever has not been granted to those still to come. Periods are guesses, so no more is
    held for those than would make this step the largest yet.

    A target comes before all that, or the room that its earlier steps have held would be wasted. In return it
    begins another window only with the chance that the kinds without targets have of room.

    Behind a feeder that is always late, fine kinds could fill every gap before it is large enough for a whole
    array. So if one finds too little room, the others hold back in some steps, and save it up.

    Room also comes back between the puts of a step. As much is expected as came in time in the step before.
    """

    def __init__(self, writer: RingWriter, random: Random) -> None:
        self._writer, self._random = writer, random
        self._large_piece = 0  # the bytes of the largest that is due, if it is large
        self._turn = 0  # counts steps, whatever their numbers
        self._turns: dict[Series, tuple[int, int]] = {}  # when each kind was last put, and when it is due
        self._due: defaultdict[int, dict[Series, Need]] = defaultdict(dict)  # by turn
        self._grants: dict[Series, tuple[float, int]] = {}  # part and bytes, until the kind is put
        self._needs: dict[Series, Need] = {}  # of those that are due in this step
        self._granted = 0
        self._saving: dict[
            Series, float
        ] = {}  # the most of its pieces that each may take, while room is saved
        self._chance = 1.0  # that a target begins another window
        self._asked = self._most_asked = 0  # by this step so far, and by any before it
        self._expected = self._came_back = self._came_in_time = 0

    def begin_step(self, targets: set[Series], chained_bytes: int, is_late: Callable[[Series], bool]) -> None:
        """`chained_bytes` may wait for targets however quick the feeder is. A late put needs no room."""
        self._chance, self._saving = 1.0, {}
        self._turn += 1
        self._expected, self._came_back, self._came_in_time = self._came_in_time, 0, 0
        self._asked, self._most_asked = 0, max(self._asked, self._most_asked)
        needs = self._due.pop(self._turn, {})
        needs = {series: need for series, need in needs.items() if self._turns[series][1] == self._turn}
        self._needs, late = needs, dict.fromkeys(filter(is_late, needs), (1.0, 0))
        needs = {series: need for series, need in needs.items() if series not in late}
        extents, piece = self._writer.extents, max([n.nbytes // n.pieces for n in needs.values()] or [0])
        self._large_piece = piece if FEW_PIECES * piece > extents.capacity - extents.in_use else 0
        self._grants = {series: (1.0, need.nbytes) for series, need in needs.items()}
        if sum(need.nbytes for need in needs.values()) > self._free() + self._expected:
            self._ration(needs, targets, self._free() + self._expected, extents.capacity - chained_bytes)
        self._grants |= late
        self._granted = sum(nbytes for _, nbytes in self._grants.values())

    @property
    def due(self) -> int:
        """How many puts are still expected in this step."""
        return len(self._grants)

    def note_came_back(self, nbytes: int) -> None:
        self._came_back += nbytes

    def is_tight(self, nbytes: int) -> bool:
        """Whether room that has come back could change what a put may take."""
        return nbytes + self._granted > self._free()

    def allowance(self, series: Series, need: Need) -> int:
        """How many of its pieces this put may take. Call it once for every put."""
        part, granted = self._grants.pop(series, (1.0, 0))
        self._granted -= granted
        self._asked += need.nbytes
        due = 2 * self._turn - self._turns[series][0] if need.pieces and series in self._turns else 0
        self._turns[series] = (self._turn, due)
        if due:
            self._due[due][series] = need
        self._came_in_time = min(self._came_back, self._came_in_time + need.nbytes)
        left = self._free() + max(0, self._expected - self._came_back)
        held = min(self._granted, self._most_asked - self._asked)
        if series in self._saving:
            return self._round(need.pieces, self._saving[series])
        if held <= 0 or not need.pieces or need.nbytes <= left - held:
            return need.pieces
        part *= min(1, left / (part * need.nbytes + held))  # in case it is larger than planned
        return max(need.pieces * (left - held) // need.nbytes, self._round(need.pieces, part))

    def may_renew(self) -> bool:
        """Whether a target may begin another window."""
        return self._chance >= 1 or self._random.random() < self._chance

    def pass_over(self, series: Series) -> None:
        """In place of `allowance`, for a put that gets no time. If it was due, it will need as much again."""
        if series in self._grants:
            self.allowance(series, self._needs[series])

    def _free(self) -> int:
        """A large piece has no use for small gaps, so it could not count on a grant of those."""
        extents = self._writer.extents
        if not self._large_piece:
            return extents.capacity - extents.in_use
        gaps = [len(gap) for gap in extents.free(self._large_piece) if len(gap) >= self._large_piece]
        return sum(gaps) or extents.capacity - extents.in_use

    def _ration(self, needs: dict[Series, Need], targets: set[Series], left: int, most: int) -> None:
        self._grants, others = dict.fromkeys(needs, (0.0, 0)), {}
        for series, need in needs.items():
            if series in targets and need.nbytes <= left:
                self._grants[series], left = (1.0, need.nbytes), left - need.nbytes
            else:
                others[series] = need
        if not all(need.is_paired for need in others.values()):
            self._chance = left / sum(need.nbytes for need in others.values())
        fitting = [series for series, need in others.items() if need.nbytes <= left * need.pieces]
        asked = sum(needs[series].nbytes for series in fitting)
        sizes = (need.nbytes // need.pieces for need in others.values() if not need.is_paired)
        starved = max((nbytes for nbytes in sizes if left < nbytes <= most), default=0)
        if (
            starved
            and asked > (spare := SAVING_PART * (most - starved))
            and self._random.random() < SAVING_CHANCE
        ):
            self._saving = dict.fromkeys(fitting, min(spare, left) / asked)
        for series in sorted(
            fitting, key=lambda series: (needs[series].pieces > FEW_PIECES) + self._random.random()
        ):
            pieces, nbytes = needs[series].pieces, needs[series].nbytes
            granted = min(self._round(pieces, left / asked), pieces * left // nbytes)
            self._grants[series] = (granted / pieces, nbytes * granted // pieces)
            left, asked = left - nbytes * granted // pieces, asked - nbytes

    def _round(self, pieces: int, part: float) -> int:
        return min(pieces, int(pieces * part + self._random.random()))


class Footprint:
    """How much of a ring to keep resident. Load moves between ranks, so each gives back what it once needed.

    Touching a page again costs ten times its copy. So memory goes back only after it has lain unused for both
    several steps and several seconds, and never what was reserved.

    A ring's contents all leave soon, so lowering its top is enough. A stager keeps some blocks for the whole
    run, and must find the holes between them: see `transport/memory.py`.
    """

    def __init__(self) -> None:
        self._reserved = self._resident = 0
        self._peak = self._last_peak = 0  # of the present stretch of steps, and of the one before
        self._step, self._steps, self._began_at = -1, 0, 0.0

    def reserve(self, nbytes: int) -> None:
        self._reserved = max(self._reserved, nbytes)

    def note(self, step: int, top: int, now: float, warmed: int = 0) -> None:
        """After each put, with the end of what the ring has in use, and of what the feeder touched ahead."""
        if self._steps == 1 and step != self._step and not self._last_peak:  # a whole step has shown its need
            self._resident = max(self._resident, warmed)
        self._steps, self._step = self._steps + (step != self._step), step
        if self._steps > IDLE_STEPS and now - self._began_at > IDLE_S:
            self._last_peak, self._peak, self._steps, self._began_at = self._peak, 0, 0, now
        self._peak, self._resident = max(self._peak, top), max(self._resident, top)

    def give_back(self) -> range:
        """Bytes of the ring's data that are free, and that the caller should now release."""
        needed = max(self._reserved, self._peak * 5 // 4, self._last_peak * 5 // 4)
        end = self._resident // GRAIN_BYTES * GRAIN_BYTES
        start = max(-(-needed // GRAIN_BYTES) * GRAIN_BYTES, end - MOST_AT_ONCE_BYTES)
        if start < end:
            self._resident = start
        return range(start, end)
