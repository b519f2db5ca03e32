"""The leader's shell for orders to forget: it enters them in the log, and sees who has carried them out."""

from collections.abc import Callable, Iterable

from headrace.core.stored.forgetting import Forgetting
from headrace.core.stored.records import Forgotten
from headrace.keeper.log_writer import LogWriter
from headrace.protocol.log.commit_log_events import Append, FileSegment
from headrace.protocol.log.forgetting import ForgettingBook
from headrace.protocol.run.membership import Membership


class ForgettingDesk:
    def __init__(
        self, writer: LogWriter, membership: Membership, noted: Callable[[], list[Forgetting]]
    ) -> None:
        self._writer, self._membership, self._noted = writer, membership, noted
        self._log_state = writer.commit_log.log_state

    def take_notes(self) -> None:
        """Call it before the term's first assignment."""
        self.take(filter(self._log_state.forgetting.lacks, self._noted()))

    def take(self, orders: Iterable[Forgetting]) -> None:
        book, has_news = self._log_state.forgetting, False
        for order in orders:
            if not self._log_state.closed and book.needs(order):
                self._writer.step(Append(Forgotten(order)))
                has_news = True
        if has_news:
            self._writer.step(FileSegment())

    @property
    def is_pending(self) -> bool:
        """Some order would not yet outlive this leader, or some stager has yet to carry it out."""
        book, published = self._log_state.forgetting, self._writer.commit_log.published
        segment = published.pointer.segment if published else None
        is_durable = book.filed_by <= (segment.number if segment else 0)
        return not is_durable or is_news_to(book, self._membership, self._membership.members)


def is_news_to(book: ForgettingBook, membership: Membership, stagers: Iterable[int]) -> bool:
    if not book.edition:
        return False
    statuses = (seen.status if (seen := membership.seen.get(stager)) else None for stager in stagers)
    return any(status is None or status.samples.forgetting != book.edition for status in statuses)
