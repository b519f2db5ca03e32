"""The boxes that a node's ranks have put, of one history. They stay in the rings for whoever needs them.

Lending is reading, and writes no row. A put's entry stays unsettled for as long as its box is on loan, so a
feeder that inherits the ring lends it again.
"""

import math
from collections import Counter, deque
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import takewhile

import numpy as np

from headrace.core.census import WRAP, Census, pack_boxes, signature, split
from headrace.core.columns import Indices
from headrace.core.messages.pieces import END, UNKNOWN, Box, BoxHistory, Lending, LendingMark, StepBoxes
from headrace.core.stored.records import Reason
from headrace.feeder.cutter import Arrays
from headrace.feeder.windows import WholeCopy
from headrace.ring.declaration import Cut
from headrace.ring.reader import RingReader

MOST_STEPS = 4096  # that are remembered
MOST_TALLIES = 64
SLOTS_A_PUT = 2


@dataclass(eq=False, slots=True)
class BoxLoan:
    """One put. It may have no box, or one that was not copied."""

    step: int
    copy: WholeCopy | None  # if it was copied, and until it is given back
    arrays: Arrays | Reason  # or why there are none
    nbytes: int  # in the ring
    cover: float  # see producer/spanning.py
    read_at: float


@dataclass(eq=False)
class Holder:
    """One ring's part in a history."""

    ring: RingReader
    step: int = 0  # its latest
    has_left: bool = False
    has_finished: bool = False  # it left between two steps
    is_running: bool = True  # its rank, which may have gone on to another history
    loans: deque[BoxLoan] = field(default_factory=deque)  # the oldest first
    nbytes: int = 0  # of those
    moved: deque[BoxLoan] = field(default_factory=deque)  # earlier ones, copied out of the ring
    moved_bytes: int = 0
    tallied: deque[range] = field(default_factory=lambda: deque(maxlen=MOST_TALLIES))  # steps with no slot


@dataclass
class LentStep:
    boxes: dict[Box, BoxLoan] = field(default_factory=dict)
    holders: set[Holder] = field(default_factory=set)
    puts: int = 0
    cells: int = 0
    signature: int = 0
    unplaced: Reason | None = None  # why a box, of which nothing else is known, was not copied
    is_after_stop: bool = False
    _layout: bytes | None = None  # `boxes`, packed

    @property
    def layout(self) -> bytes:
        if self._layout is None:
            self._layout = pack_boxes(sorted(self.boxes))
        return self._layout


class Loans:
    def __init__(self, history: BoxHistory, cut: Cut, declared_ranks: int, now: float) -> None:
        self.history, self.cut = history, cut
        self._declared_ranks = declared_ranks
        self.holders: dict[RingReader, Holder] = {}
        self.mark = LendingMark(history)
        self.census = Census(history)  # for as long as the leader keeps none
        self.listed_at = now  # when it last did, by the clock of spanning.py
        self.is_in_the_way = False  # of later starts or members, so it waits no more once its ranks are gone
        self._steps: dict[int, LentStep] = {}
        self._needed = Counter[int]()  # by step: how many of this node's puts have yet to send it
        self._freed_below = 0
        self._last_layouts: deque[bytes] = deque(maxlen=2)  # of the steps that were freed last
        self._union: tuple[frozenset[bytes], bytes] = frozenset(), b""  # some layouts, and all their boxes

    @property
    def is_empty(self) -> bool:
        return not self._steps

    @property
    def is_counted(self) -> bool:
        return all(step < self.mark.counted for step in self._steps)

    @property
    def has_ended(self) -> bool:
        return all(holder.has_left for holder in self.holders.values())

    @property
    def may_lack_a_late_rank(self) -> bool:
        """All that have put here have finished, and the member has more."""
        holders = self.holders.values()
        is_short = len({holder.ring.rank for holder in holders}) < self._declared_ranks
        is_done = all(holder.has_finished and not holder.is_running for holder in holders)
        return is_short and is_done and self.mark.is_beginning

    @property
    def needs_from(self) -> int:
        return min(self._needed, default=END)

    def need(self, steps: list[int], change: int) -> None:
        for step in steps:
            self._needed[step] += change
            if not self._needed[step]:
                del self._needed[step]

    def add(self, ring: RingReader, loan: BoxLoan, box: Box | None, cells: int) -> None:
        if (holder := self.holders.get(ring)) is None:
            holder = self.holders[ring] = Holder(ring)
        holder.step, holder.nbytes = loan.step, holder.nbytes + loan.nbytes
        if loan.copy:
            holder.loans.append(loan)
        if (step := self._steps.get(loan.step)) is None:
            step = self._steps[loan.step] = LentStep()
        step.holders.add(holder)
        step.puts, step.cells = step.puts + 1, step.cells + cells
        step.is_after_stop |= loan.arrays is Reason.RUN_ENDED
        if box:
            step.boxes[box], step._layout = loan, None
            step.signature = (step.signature + signature(*split(box))) % WRAP
        elif cells and isinstance(loan.arrays, Reason):
            step.unplaced = loan.arrays
        if len(self._steps) > MOST_STEPS:
            self.free_below(min(self._steps) + 1)

    def puts_in(self, steps: list[int]) -> int:
        """A step in which some were only counted has one more."""
        puts = 0
        for step in steps:
            puts += (self._steps[step].puts if step in self._steps else 0) + (self.lack(step) is not None)
        return puts

    def boxes_of(self, step: int) -> Indices:
        packed = self._steps[step].layout if step in self._steps else b""
        return np.frombuffer(packed, "<i8").reshape(-1, 1 + 2 * self.cut.axes)

    def find(self, step: int, box: Box) -> BoxLoan | None:
        return self._steps[step].boxes.get(box) if step in self._steps else None

    def lack(self, step: int) -> Reason | None:
        """Why a box of this step may be gone without a trace, if one may."""
        if step in self._steps and (reason := self._steps[step].unplaced):
            return reason
        for holder in self.holders.values():
            if holder.tallied and any(step in steps for steps in holder.tallied):
                return Reason.PIECE_DROPPED
        return Reason.PIECE_DROPPED if step < self._freed_below else None

    def free_below(self, below: int) -> None:
        self._freed_below = max(self._freed_below, below)
        for step in sorted(step for step in self._steps if step < below):
            self._last_layouts.append(self._steps.pop(step).layout)
        for holder in self.holders.values():
            while holder.loans and holder.loans[0].step < below:
                _give_back(holder, holder.loans.popleft())
            while holder.moved and holder.moved[0].step < below:
                _give_back(holder, holder.moved.popleft())

    def move_out(self, ring: RingReader, put_before: float, most_bytes: float) -> Iterator[WholeCopy]:
        """The oldest boxes in a ring, as far as they fit. The caller must have each leave it."""
        holder = self.holders.get(ring)
        while holder and holder.loans and (copy := holder.loans[0].copy) and copy.put_at < put_before:
            if (most_bytes := most_bytes - len(copy.data)) < 0:
                return
            holder.moved.append(loan := holder.loans.popleft())
            holder.nbytes -= loan.nbytes
            holder.moved_bytes += len(copy.data)
            yield copy

    def give_back(self, ring: RingReader, put_before: float) -> None:
        """Of the boxes that are in that ring."""
        if holder := self.holders.get(ring):
            while holder.loans and (copy := holder.loans[0].copy) and copy.put_at < put_before:
                _give_back(holder, holder.loans.popleft())

    def spare(self, holder: Holder, read_before: float) -> list[BoxLoan]:
        """Those that only other nodes can want: the holder's windows have gone past them."""
        before = holder.step - self.cut.later_steps * self.cut.target_after
        old = takewhile(lambda loan: loan.step < before and loan.read_at < read_before, holder.loans)
        return [loan for loan in old if loan.step not in self._needed]

    def give_back_early(self, holder: Holder, loans: set[BoxLoan]) -> None:
        early = [loan for loan in holder.loans if loan in loans]
        holder.loans = deque(loan for loan in holder.loans if loan not in loans)
        for loan in early:
            _give_back(holder, loan)

    def lending(self, is_stopped: bool, has_room: bool) -> Lending:
        """Once the run has stopped, nobody is to wait for a rank's later steps."""
        holders, layouts, steps = self.holders.values(), dict[bytes, int](), []
        reached = min((END if holder.has_left else holder.step for holder in holders), default=END)
        final_below = min((END if holder.has_finished else holder.step for holder in holders), default=END)
        for number, step in self._steps.items():
            layout = layouts.setdefault(step.layout, len(layouts))
            is_final = number < final_below and len(step.holders) == len(holders) and not step.is_after_stop
            is_final = is_final and not self.lack(number)
            cells = min(step.cells, math.prod(self.cut.domain))
            steps.append(
                StepBoxes(number, cells, step.signature, UNKNOWN if step.unplaced else layout, is_final)
            )
        if (recent := frozenset((*layouts, *self._last_layouts))) != self._union[0]:
            rows = np.frombuffer(b"".join(recent), "<i8").reshape(-1, 1 + 2 * self.cut.axes)
            self._union = recent, pack_boxes(sorted(set(map(tuple, rows.tolist()))))
        tallied = [
            (t.start, t.stop) for holder in holders for t in holder.tallied if t.stop > self._freed_below
        ]
        reached = END if is_stopped else reached
        can_wait = self.mark.is_beginning and has_room and not tallied and len(steps) <= MOST_STEPS // 2
        is_running = any(holder.is_running for holder in holders)
        is_running = not is_stopped and (is_running or (self.may_lack_a_late_rank and not self.is_in_the_way))
        return Lending(
            self.history, self.cut.domain, self._union[1], [*layouts], steps, reached, self.needs_from,
            tallied, len({holder.ring.rank for holder in holders}), self._declared_ranks, can_wait,
            is_running,
        )  # fmt: skip


def _give_back(holder: Holder, loan: BoxLoan) -> None:
    copy, loan.copy = loan.copy, None
    if copy and not copy.is_in_ring:
        holder.moved_bytes -= len(copy.data)
    else:
        holder.nbytes -= loan.nbytes
    if isinstance(loan.arrays, Arrays):
        loan.arrays = Reason.PIECE_DROPPED
    if copy:
        copy.let_go()
