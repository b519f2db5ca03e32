"""The leader's record of rewinds, and of the steps that are to be forgotten (core/stored/forgetting.py).

Both are part of the log state, so they outlive leaders and jobs. A rewind is only shown: after a crash its
steps were sound. Forgetting takes an order from the user, or a call in the simulation. Ranks that make the
same call share one order, and an order gives way to a later one that says as much.
"""

from collections.abc import Iterable
from typing import Any

from msgspec import Struct, field, msgpack
from msgspec.structs import replace

from headrace.core.attempts import RankAttempt
from headrace.core.columns import checksum
from headrace.core.stored.eras import MOST_RANGES, united
from headrace.core.stored.forgetting import Forgetting, LifeNews, Recanted, pack_ranks, unpack_ranks
from headrace.core.stored.records import EventBatch
from headrace.protocol.log.forget_calls import CallBook
from headrace.protocol.log.former_calls import former_orders, with_starts
from headrace.protocol.log.numbering import Numbering
from headrace.protocol.log.openings import Openings

MOST_SHOWN, MOST_MEMBERS = 16, 256
MOST_BYTES = 2 << 20  # of orders, beyond which a call that needs a new one is reported as unsure
ORDER_BYTES = 48  # beside its ranks
MOST_COMPARED = 64  # for a call, of the latest orders that end at the same step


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
    listed: list[Forgetting] = field(default_factory=list)  # those that list incarnations, one for each range
    edition: int = 0  # names the orders. It is 0 while there is none.
    filed_by: int = 0  # the segment that has the latest
    starts: bytes = b""  # as in former_calls.py, until a start of a later format
    calls: CallBook = field(default_factory=CallBook)
    by_last: dict[int, list[Forgetting]] = field(
        default_factory=dict
    )  # the other orders, by their last steps
    nbytes: int = 0  # of those
    openings: Openings = field(default_factory=Openings)
    numbering: Numbering = field(default_factory=Numbering)

    @property
    def orders(self) -> list[Forgetting]:
        return [*self.listed, *(order for like in self.by_last.values() for order in like)]

    def lacks(self, order: Forgetting) -> bool:
        if order.packed:
            return not set(order.lives) <= set(self._listed_like(order).lives)
        return self._news_in(self._trusted(order), None) is not None

    def needs(self, order: Forgetting) -> bool:
        """Whether obeying it would change anything."""
        return self.lacks(order) or bool(self.calls.covered_by(self._trusted(order)))

    def obey(self, order: Forgetting, segment: int) -> None:
        """One that has been worked out elsewhere: by the command, from notes, or in another run."""
        order, edition = self._trusted(order), self.edition
        self.numbering.note(order.before.start, order.ranks, order.opened_by_us)
        if order.packed:
            self._add_listed(order, segment)
        elif news := self._news_in(order, None):
            self._add(news, segment)
        self.calls.note_order(order, is_news=edition != self.edition)

    def enter(self, news: LifeNews, segment: int, size: int = 0) -> None:
        """`size` is the ranks of a member, in an ensemble."""
        if news.starts:
            self.starts = with_starts(self.starts, news.starts)
            self.calls.note_starts([(rank, RankAttempt(number)) for rank, _, number in news.starts])
        if news.openings:
            self._enter_openings(news.openings, segment)
        for told in (call for call in news.recanted if call.first <= call.last):
            call = replace(told, attempt=told.attempt and self.numbering.trusted(told.attempt))
            edition, is_missed = self.edition, not self._enter_call(call, segment)
            self.calls.note_call(call, size, is_missed or edition != self.edition, is_missed)

    def _enter_openings(self, openings: list[tuple[int, RankAttempt]], segment: int) -> None:
        self.starts = b""
        for rank, attempt in openings:
            if self.numbering.goes_back(rank, attempt):
                self.by_last = {last: [*map(self._trusted, like)] for last, like in self.by_last.items()}
                self.openings.forget_numbers()
                if self.by_last:
                    self._renew(self.orders[-1], segment)
            self.openings.note(rank, self.numbering.trusted(attempt))
        self.calls.note_starts([(rank, self.numbering.trusted(attempt)) for rank, attempt in openings])

    def _trusted(self, order: Forgetting) -> Forgetting:
        return replace(order, before=self.numbering.trusted(order.before))

    def _enter_call(self, call: Recanted, segment: int) -> bool:
        """Returns whether it is carried out in full."""
        if call.attempt is None:
            for order in former_orders(self.starts, call):
                self._add_listed(order, segment)
            return not self.calls.lacks_starts
        has_room = self.nbytes < MOST_BYTES
        for news in filter(None, [self._news_in(order, MOST_COMPARED) for order in call.orders()]):
            if not (shared := self._shared(news)) and not has_room:
                return False
            self._add(shared or news, segment)
        return not self.openings.may_miss(call.attempt)

    def _news_in(self, order: Forgetting, most: int | None) -> Forgetting | None:
        """What is left of it, without the last steps that others have already."""
        while True:
            like = self.by_last.get(order.last, [])[-most if most else 0 :]
            if (first := min((each.first for each in like if each.takes_in(order)), default=None)) is None:
                return order
            if first <= order.first:
                return None
            order = replace(order, last=first - 1)

    def _shared(self, order: Forgetting) -> Forgetting | None:
        """With the other ranks that have made the same call."""
        ours = order.before
        for each in reversed(self.by_last.get(order.last, [])[-MOST_COMPARED:]):
            is_same = each.is_call and (each.first, each.before.rewinds) == (order.first, ours.rewinds)
            if is_same and self.openings.are_together(each.before, ours):
                return replace(
                    order,
                    ranks=pack_ranks(unpack_ranks(each.ranks) | unpack_ranks(order.ranks)),
                    before=replace(ours, opened_us=min(ours.opened_us, each.before.opened_us)),
                    opened_by_us=max(order.opened_by_us, each.opened_by_us),
                )
        return None

    def _add(self, order: Forgetting, segment: int) -> None:
        """Those that it takes in keep only their earlier steps, so that open-ended ones do not overlap."""
        like = self.by_last.setdefault(order.last, [])
        for each in [each for each in like[-MOST_COMPARED:] if order.takes_in(each)]:
            like.remove(each)
            if each.first < order.first:
                self.by_last.setdefault(order.first - 1, []).append(replace(each, last=order.first - 1))
            else:
                self.nbytes -= ORDER_BYTES + len(each.ranks)
        like.append(order)
        self.nbytes += ORDER_BYTES + len(order.ranks)
        self._renew(order, segment)

    def _add_listed(self, order: Forgetting, segment: int) -> None:
        if self.lacks(order):
            like = self._listed_like(order)
            others = [each for each in self.listed if each is not like]
            self.listed = [*others, replace(like, packed=like.packed + order.packed)]
            self._renew(order, segment)

    def _listed_like(self, order: Forgetting) -> Forgetting:
        like = (each for each in self.listed if (each.first, each.last) == (order.first, order.last))
        return next(like, Forgetting(order.first, order.last))

    def _renew(self, order: Forgetting, segment: int) -> None:
        self.edition, self.filed_by = (checksum(msgpack.encode((self.edition, order))) >> 2) + 1, segment

    def figures(self) -> dict[str, Any]:
        orders = self.orders
        steps = united(((each.first, each.last) for each in orders), most=len(orders))
        return {
            "forgotten_steps": [list(each) for each in steps[-MOST_RANGES:]],
            "unlisted_forgotten_steps": max(0, len(steps) - MOST_RANGES),
        } | self.calls.figures()


def orders_of(calls: Iterable[Recanted]) -> list[Forgetting]:
    """For calls that are known only from notes."""
    book, calls = ForgettingBook(), sorted(calls, key=lambda call: (call.attempt or RankAttempt()).opened_us)
    known = set[tuple[int, RankAttempt]]()
    for call in calls:
        opening = call.rank, replace(call.attempt or RankAttempt(), rewinds=0)
        book.enter(LifeNews(recanted=[call], openings=[] if opening in known else [opening]), 0)
        known.add(opening)
    return book.orders
