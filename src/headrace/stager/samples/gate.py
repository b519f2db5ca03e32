"""Flow control for samples, which gives gradients the right of way on a node's link and in its event loop.

A step of the simulation arrives as a burst, and a round that meets one takes several times as long. Two
rules prevent that. The *gate* is shut from a trainer's gradient until its next batch begins, and no samples
are read, passed on or thinned meanwhile. Trainers then compute for a while, and that is the time for samples.
The gate stays open if their stock is too small to afford the wait, so it never starves them. It also stays
open while blocks are *urgent*: their feeder is short of room, and no overload is proved. So it does not cost
a burst that the link could carry. A block is still urgent on its second hop. See journal/gate-stays-on.md.

Shutting the gate does not stop what has been sent already. So all senders together have *credit* for only
as many bytes as this stager takes in a moment, and the rest of a burst waits in the ranks' rings, where it
delays nothing. Without that, the network's queues hold a whole burst, and slices and heartbeats stand behind
it. journal/full-size.md has the traces.

Each link may send one block whatever its credit, and a block may be one large sample. So a link that
announces such a block *waits*, unread, until the memory for blocks in transit has room for it. One that
is slow to arrive should hold up no other, so it borrows its room from the unseen buffer, as far as that goes.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

from headrace.core.host import Link
from headrace.core.settings.config import MB
from headrace.core.settings.memory_budget import LARGE_BYTES
from headrace.stager.view import View

MIN_COMPUTE_S = 0.005
REASSURE_EVERY_S = 0.15  # well within a feeder's patience
# The gate stays shut for at most this share of the simulation's step, within these bounds.
SHUT_SHARE, SHUT_BOUNDS_S = 0.5, (0.15, 1.0)
URGENT_S = 1.0  # for which it stays open after an urgent block

QUEUE_S = 0.025  # the credit is what arrives in this time, at the best recent rate
LEAST_CREDIT_BYTES = 2 * MB
RATE_OVER_S, RATE_HALF_LIFE_S = 0.1, 30.0
# A large block that arrives more slowly holds up no other: its sender may be paused, or its link poor.
LEAST_BYTES_PER_S, LEAST_TURN_S = 50 * MB, 0.2
MOST_BORROWED = 0.5  # of the unseen buffer


@dataclass(slots=True)
class LargeBlock:
    nbytes: int
    slow_from: float
    received: int  # by its link, when that last changed
    moved_at: float


class Gate:
    def __init__(self, view: View, on_open: Callable[[], None], on_still_shut: Callable[[], None]) -> None:
        self._view, self._on_open, self._on_still_shut = view, on_open, on_still_shut
        self.shut = False
        self.oldest_s = 0.0  # of the blocks that have arrived since the metrics sampler was read
        self._links: dict[Link, None] = {}
        self.waiting: dict[Link, int] = {}  # with the bytes of its large block
        self._arriving: dict[Link, LargeBlock] = {}
        self._shuttings = 0
        self._urgent: set[Link] = set()  # by their last word
        self._urgent_until = -math.inf
        self._counted_from, self._counted_bytes, self._best_bytes_per_s = 0.0, 0, 0.0

    @property
    def credit(self) -> int:
        """For each link. The credit grows for as long as it is used up sooner than in QUEUE_S."""
        return math.ceil(max(LEAST_CREDIT_BYTES, QUEUE_S * self._best_bytes_per_s) / max(1, len(self._links)))

    def watch(self, link: Link) -> None:
        self._links[link] = None
        link.hold(self.shut)

    def forget(self, link: Link) -> None:
        self._links.pop(link, None)
        self._urgent.discard(link)
        self.end_turn(link)

    def expect(self, link: Link, nbytes: int) -> None:
        """A block is about to arrive on it. Call `admit` afterwards."""
        if nbytes > LARGE_BYTES:
            self.waiting[link] = nbytes
            link.hold(True)

    def admit(self, room_bytes: Callable[[Link], float]) -> None:
        """Where there is any room, there is enough for one block."""
        now = self._view.clock()
        for link, nbytes in list(self.waiting.items()) if not self.shut else ():
            slow = sum(each.nbytes for each in self._arriving.values() if now >= each.slow_from)
            taken = self.arriving_bytes - min(slow, MOST_BORROWED * self._view.budget.unseen_bytes)
            if (taken + nbytes if taken else 0) <= room_bytes(link):
                slow_from = now + max(LEAST_TURN_S, nbytes / LEAST_BYTES_PER_S)
                self._arriving[link] = LargeBlock(nbytes, slow_from, link.received, now)
                del self.waiting[link]
                link.hold(False)

    @property
    def arriving_bytes(self) -> int:
        return sum(each.nbytes for each in self._arriving.values())

    @property
    def borrowed_bytes(self) -> float:
        budget, sizes = self._view.budget, [each.nbytes for each in self._arriving.values()]
        beyond = sum(sizes) - max([budget.transit_bytes, *sizes])
        return min(max(0.0, beyond), MOST_BORROWED * budget.unseen_bytes)

    def stuck(self) -> list[Link]:
        """The links to cut, as others wait for their room and their senders count as lost. Call it often."""
        now = self._view.clock()
        for link, block in self._arriving.items():
            if link.received != block.received:
                block.received, block.moved_at = link.received, now
        lost_before = now - self._view.config.run.lost_after_s
        silent = [link for link, block in self._arriving.items() if block.moved_at < lost_before]
        return silent if self.waiting and not self.shut else []

    def end_turn(self, link: Link) -> None:
        """Its block has come, or never will."""
        self._arriving.pop(link, None)
        if self.waiting.pop(link, None):
            link.hold(self.shut)

    def note_arrival(self, age_s: float, nbytes: int) -> None:
        now = self._view.clock()
        self.oldest_s = max(self.oldest_s, age_s)
        if (elapsed_s := now - self._counted_from) > RATE_OVER_S:
            self._best_bytes_per_s *= 0.5 ** (elapsed_s / RATE_HALF_LIFE_S)
            self._counted_from, self._counted_bytes = now, 0
        self._counted_bytes += nbytes
        self._best_bytes_per_s = max(self._best_bytes_per_s, self._counted_bytes / RATE_OVER_S)

    def heed(self, link: Link, is_urgent: bool) -> None:
        """What its greeting or its latest block says."""
        if not is_urgent:
            return self._urgent.discard(link)
        self._urgent.add(link)
        self._urgent_until = self._view.clock() + URGENT_S
        self.open()

    @property
    def _is_urged(self) -> bool:
        """One large block may take longer than URGENT_S."""
        return self._view.clock() < self._urgent_until or not self._urgent.isdisjoint(self._arriving)

    def shut_for(self, compute_s: float) -> None:
        """For at most twice the time that the trainer has just left us, so it is open a third of the time."""
        if self.shut or compute_s < MIN_COMPUTE_S or self._is_urged:
            return
        self._set(shut=True)
        self._shuttings += 1
        assignment, (least_s, most_s) = self._view.assignment, SHUT_BOUNDS_S
        step_s = assignment.samples.stocking.step_s if assignment else 0.0
        self._stay_shut(self._shuttings, min(2 * compute_s, max(least_s, SHUT_SHARE * step_s), most_s))

    def open(self) -> None:
        if self.shut:
            self._set(shut=False)
            self._on_open()

    def _stay_shut(self, shutting: int, left_s: float) -> None:
        def woken() -> None:
            if not self.shut or self._shuttings != shutting:
                return
            if left_s <= REASSURE_EVERY_S:
                return self.open()
            self._on_still_shut()
            self._stay_shut(shutting, left_s - REASSURE_EVERY_S)

        self._view.host.after(min(left_s, REASSURE_EVERY_S), woken)

    def _set(self, shut: bool) -> None:
        self.shut = shut
        for link in self._links:
            link.hold(shut or link in self.waiting)
