"""The leader's record of rewinds, and of the steps that are to be forgotten (core/stored/forgetting.py).

Both are part of the log state, so they outlive leaders and jobs. A rewind is only shown: after a crash its
steps were sound. Forgetting takes an order from the user, or a call in the simulation. That call speaks for
all that its rank has put, in earlier starts too, so the book remembers each start's first incarnation.
"""

from typing import Any

import numpy as np
from msgspec import Struct, field

from headrace.core.columns import checksum
from headrace.core.stored.eras import united
from headrace.core.stored.forgetting import MOST_REWINDS, Forgetting, LifeNews, Lives, Recanted
from headrace.core.stored.records import EventBatch
from headrace.protocol.log.forget_calls import CallBook

START = np.dtype([("rank", "<i4"), ("incarnation", "<i8"), ("number", "<i8")])
MOST_STARTS = 1 << 16
MOST_SHOWN, MOST_MEMBERS = 16, 256


class RewindBook(Struct, array_like=True):
    latest: list[tuple[int, int, int]] = field(default_factory=list)  # member, first and last step
    # The latest step of each member's first rank. A feeder knows its own ranks', unless it is new.
    reached: dict[int, int] = field(default_factory=dict)
    reach: int = 0  # as in LifeNews, of the whole run

    def enter(self, batch: EventBatch) -> None:
        size = batch.ensemble[0] or 1 << 62
        if news := batch.lives:
            self.reach = max(self.reach, news.reach)
            for began in news.began:
                member, place = divmod(began.rank, size)
                last = began.after if began.after >= 0 or place else self.reached.get(member, -1)
                if began.step <= last:
                    self._note(member, began.step, last)
        for put in batch.puts:
            if not put[0] % size:
                self.reached.pop(put[0] // size, None)
                self.reached[put[0] // size] = put[1]
        while len(self.reached) > MOST_MEMBERS:
            del self.reached[next(iter(self.reached))]

    def _note(self, member: int, first: int, last: int) -> None:
        """Ranks that go back to one step together make one rewind."""
        for earlier in [each for each in self.latest if each[:2] == (member, first)]:
            self.latest.remove(earlier)
            last = max(last, earlier[2])
        self.latest = [*self.latest, (member, first, last)][-MOST_SHOWN:]

    def figures(self) -> dict[str, Any]:
        rewinds = [{"member": member, "steps": [first, last]} for member, first, last in self.latest]
        return {"rewinds": rewinds, "window_steps": self.reach}


class ForgettingBook(Struct, array_like=True):
    orders: list[Forgetting] = field(default_factory=list)  # one for each range of steps
    edition: int = 0  # names those. It is 0 while there is none.
    filed_by: int = 0  # the segment that has the latest
    starts: bytes = b""  # an array of START, oldest first
    calls: CallBook = field(default_factory=CallBook)

    def lacks(self, order: Forgetting) -> bool:
        return not set(order.lives) <= set(self._like(order).lives)

    def add(self, order: Forgetting, segment: int) -> None:
        if order.packed:
            like = self._like(order)
            others = [each for each in self.orders if each is not like]
            self.orders = [*others, Forgetting(order.first, order.last, like.packed + order.packed)]
            said = b"%d %d %d" % (self.edition, order.first, order.last)
            self.edition, self.filed_by = (checksum(said, order.packed) >> 2) + 1, segment

    def obey(self, command: Forgetting, segment: int) -> None:
        """The user's order, which has been worked out from the whole ledger."""
        self.add(command, segment)
        self.calls.note_command(command)

    def _like(self, order: Forgetting) -> Forgetting:
        like = (each for each in self.orders if (each.first, each.last) == (order.first, order.last))
        return next(like, Forgetting(order.first, order.last, b""))

    def enter(self, news: LifeNews, segment: int, size: int = 0) -> None:
        """`size` is the ranks of a member, in an ensemble."""
        if news.starts:
            self._enter_starts(news.starts)
        for call in (call for call in news.recanted if call.first <= call.last):
            lives, number = self._lives_before(call)
            orders = [Forgetting.of(call.first, call.last, lives)]
            # The caller's own life may yet put the other steps, and soundly.
            if call.first <= (last := min(call.last, call.step)):
                own = call.rank, call.incarnation, call.incarnation
                orders.append(Forgetting.of(call.first, last, [own]))
            is_again = self.calls.has_called(call) and any(map(self.lacks, orders))
            self.calls.note_call(call, number, size, is_again)
            for order in orders:
                self.add(order, segment)

    def _enter_starts(self, starts: list[tuple[int, int, int]]) -> None:
        """A feeder's heir tells of its rings again."""
        if self.calls.calls:
            kept = np.frombuffer(self.starts, START)
            is_near = (kept["rank"] >= min(starts)[0]) & (kept["rank"] <= max(starts)[0])
            known = set(kept[is_near].tolist())
            starts = [each for each in starts if each not in known]
        self.calls.note_starts(starts)
        table = self.starts + np.array(starts, START).tobytes()
        self.starts = table[-MOST_STARTS * START.itemsize :]
        self.calls.lacks_starts |= len(self.starts) < len(table)

    def _lives_before(self, call: Recanted) -> tuple[list[Lives], int]:
        """Also the number of the caller's start.

        Starts are in order by their numbers or, where those do not tell, as they were heard of.
        """
        table = np.frombuffer(self.starts, START)
        starts = table[table["rank"] == call.rank].tolist()
        own = (at for at, each in enumerate(starts) if 0 <= call.incarnation - each[1] < MOST_REWINDS)
        place = next(own, len(starts))
        _, first, number = starts[place] if place < len(starts) else (0, call.incarnation - MOST_REWINDS, 0)
        return [
            (rank, began, began + MOST_REWINDS - 1)
            for at, (rank, began, its) in enumerate(starts)
            if (its < number if its and number and its != number else at < place)
        ] + [(call.rank, first, call.incarnation - 1)] * (first < call.incarnation), number

    def figures(self) -> dict[str, Any]:
        steps = united((each.first, each.last) for each in self.orders)
        return {"forgotten_steps": [list(each) for each in steps]} | self.calls.figures()
