"""A feeder's place in the relay tree: it finds a parent, passes assignments down and reports up.

Only a feeder that hears the keeper, by way of its ancestors, is *rooted* and accepts children. One that loses
its parent goes back to the keepers alone, and meanwhile keeps its subtree together with assignments of term
0, so that a death near the root costs a few dials and not thousands. Silence is counted in heartbeats, so a
feeder that was itself paused accuses nobody.

The leader writes off a feeder that does not find it soon. So the keepers are asked in turn, all of them
in about a second: the call to one that is silent stays open while the next is asked. So does the call to a
feeder that a keeper has named.

Silence may only mean that the network has slowed down, and then a new link takes longest of all. So a parent
that has *lapsed* into silence is still reported to, and taken back if it speaks before another does. And a
call that is overdue is made again, but stays open.
"""

from collections.abc import Callable, Iterator, Sequence

from msgspec.structs import replace

from headrace.core.columns import Bytes
from headrace.core.host import Host, Link, Receiver
from headrace.core.messages import (
    Farewell,
    FeederAssignment,
    FeederJoin,
    FeederReport,
    FeederReports,
    Message,
    Redirect,
)
from headrace.core.messages.testimony import Testimony
from headrace.core.stored.event_buffer import EventBuffer
from headrace.core.transfer.relay import Children, filled_in, patience_s

FANOUT = 32
SPARE_LINKS = 8  # beside the children's, for those who are about to be redirected
FIRST_EVERY_S = 0.25
FIRST_BACKOFF_S = 0.05
MAX_REDIRECTS = 12
MOST_PATIENCE = 4  # times the usual
MESSAGE_BYTES, MAX_RELAYED_BYTES = 256 << 10, 16 << 20
BATCH_OVERHEAD_BYTES = 512


class FeederUplink(Receiver):
    def __init__(
        self,
        host: Host,
        keepers: Sequence[str],
        event_buffer: EventBuffer,
        report: Callable[[], FeederReport],
        on_news: Callable[[FeederAssignment], None],
    ) -> None:
        """`report` is called once a heartbeat. `on_news` gets assignments that are filled in."""
        self._host, self._keepers, self._event_buffer = host, keepers, event_buffer
        self.address = ""  # where would-be children reach this receiver
        self._report, self._on_news = report, on_news
        self._children = Children(host, FANOUT, self._relay)
        self._relayed: dict[int, FeederReport] = {}
        self._relayed_bytes = 0
        self._parent: Link | None = None
        # With the last assignment that came that way.
        self._lapsed: tuple[Link, FeederAssignment | None] | None = None
        self._calls: dict[Link, tuple[int, float]] = {}  # unanswered: to which keeper, and at what `_lost_s`
        self._overdue: set[Link] = set()  # of those
        self._lost_s = 0.0  # the time that it has spent without a place in the tree, since it was last rooted
        self._is_call_due = False
        self._joined = self.rooted = self._stopped = False
        self.has_had_farewell = False  # and no assignment since
        self._last: FeederAssignment | None = None  # that the parent sent, filled in
        self._news: FeederAssignment | None = None
        self._every_s = FIRST_EVERY_S
        self._silent_s = self._no_news_s = 0.0
        self._keeper = self._failures = self._redirects = 0
        # A subtree whose top cannot reach the keepers breaks up in the end, though not all at once.
        self._loyalty = host.random.uniform(4, 8)
        self._call_later()
        host.after(host.random.uniform(0, FIRST_EVERY_S), self._heartbeat)

    @property
    def _has_hope_of_parent(self) -> bool:
        """It has a parent, or has only just asked one."""
        return self._parent is not None and (self._joined or self._silent_s <= self._every_s)

    def stop(self) -> None:
        self._stopped = True
        self._children.drop_all()
        self._end_calls()
        self._leave_parent()

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        if link in self._calls:
            self._on_answer(link, message)
        elif self._lapsed and link is self._lapsed[0]:
            self._on_late_word(message, *self._lapsed)
        elif link is not self._parent:
            if (
                isinstance(message, FeederJoin)
                and self.rooted
                and message.feeder != self._event_buffer.writer
            ):
                self._children.accept(link, message)
            else:
                link.send(Redirect(""))
                link.finish()
        elif isinstance(message, FeederAssignment) and self._event_buffer.writer not in message.path:
            self._hear(message)
        elif isinstance(message, Redirect) and message.address and self._redirects < MAX_REDIRECTS:
            self._redirects += 1
            self._leave_parent()
            self._ask(message.address)
        else:
            self.has_had_farewell |= isinstance(message, Farewell)  # the run may have been resumed since
            self._start_over()

    def on_down(self, link: Link) -> None:
        if link is self._parent:
            self._start_over()
        elif link in self._calls:
            self._give_up(link)
        elif self._lapsed and link is self._lapsed[0]:
            self._lapsed = None

    def _on_late_word(self, message: Message, link: Link, last: FeederAssignment | None) -> None:
        if not isinstance(message, FeederAssignment) or self._event_buffer.writer in message.path:
            self.has_had_farewell |= isinstance(message, Farewell)
            self._drop_lapsed()
        elif not message.term or self._is_outdated(message):  # it has no place to offer yet
            self._lapsed = link, filled_in(message, last)
        else:
            self._leave_parent()
            self._parent, self._last, self._lapsed, self._redirects = link, last, None, 0
            self._hear(message)

    def _on_answer(self, link: Link, message: Message) -> None:
        """Only a place in the tree ends the other calls, as a redirection may lead nowhere."""
        if isinstance(message, FeederAssignment) and not self._is_outdated(message):
            self._keeper, _ = self._calls.pop(link)
            self._leave_parent()
            self._parent, self._redirects = link, 0
            self._hear(message)
        elif isinstance(message, Redirect) and message.address and self._parent is None:
            del self._calls[link]
            link.close()
            self._redirects = 1
            self._ask(message.address)
        else:
            self.has_had_farewell |= isinstance(message, Farewell)
            self._give_up(link)

    def _is_outdated(self, assignment: FeederAssignment) -> bool:
        return self._news is not None and 0 < assignment.term < self._news.term

    def _hear(self, assignment: FeederAssignment) -> None:
        self._last = assignment = filled_in(assignment, self._last)
        before = self._news
        if self._is_outdated(assignment):
            return  # from a deposed keeper, which is as good as silence
        self._end_calls()
        self._joined, self._silent_s = True, 0.0
        assignment = replace(assignment, path=[*assignment.path, self._event_buffer.writer])
        self._children.broadcast(assignment)
        if not assignment.term:
            self.rooted = False
            return
        if (
            not self.rooted
            or before is None
            or (before.term, before.path) != (assignment.term, assignment.path)
        ):
            self._event_buffer.resend(self._host.now())
        self.rooted, self._news, self._every_s = True, assignment, assignment.every_s
        self._no_news_s, self._failures, self.has_had_farewell = 0.0, 0, False
        self._lost_s = 0.0
        self._on_news(assignment)

    def _heartbeat(self) -> None:
        if self._stopped:
            return
        every_s = self._every_s
        self._host.after(every_s, self._heartbeat)
        self._send_reports()
        self._silent_s += every_s
        self._no_news_s += every_s
        self._lost_s += every_s * (not self._joined)
        # A keeper that thousands are dialling is slow to answer, and asking again would not help it.
        limit_s = patience_s(every_s) * (
            1 if self._joined else min(MOST_PATIENCE, 1 + self._failures // len(self._keepers))
        )
        oldest_s = self._lost_s - MOST_PATIENCE * patience_s(every_s)
        for link, (_, since_s) in list(self._calls.items()):
            if since_s < oldest_s:
                self._give_up(link)
            elif self._lost_s - since_s > limit_s and link not in self._overdue:
                self._overdue.add(link)
                self._failures += 1
        if oldest_s > 0:
            self._drop_lapsed()
        if self._parent and (self._silent_s > limit_s or self._no_news_s > self._loyalty * limit_s):
            if self._joined and self._silent_s > limit_s:
                self._lapsed, self._parent = (self._parent, self._last), None
            self._start_over()
        elif not self._joined or self._silent_s > 2.5 * every_s:
            self._send_no_news()
        if all(self._lost_s - since_s > every_s for _, since_s in self._calls.values()):
            self._call_later()

    def _send_no_news(self) -> None:
        if self._news is not None:
            self._children.broadcast(
                replace(self._news, term=0, path=[self._event_buffer.writer], durable={})
            )

    def _start_over(self) -> None:
        self._leave_parent()
        self._send_no_news()
        self._failures += 1
        self._call_later()

    def _leave_parent(self) -> None:
        if self._parent is not None:
            self._parent.close()
        self._parent, self._last = None, None
        self._joined = self.rooted = False

    def _call_later(self) -> None:
        if self._is_call_due or self._has_hope_of_parent:
            return
        self._is_call_due, keepers = True, len(self._keepers)
        rounds = min(8, self._failures // keepers)
        backoff_s = min(patience_s(self._every_s) / keepers, FIRST_BACKOFF_S * 2**rounds)
        self._host.after(self._host.random.uniform(0, backoff_s), self._call_keeper)

    def _call_keeper(self) -> None:
        self._is_call_due = False
        if self._stopped or self._has_hope_of_parent:
            return
        called = {keeper for link, (keeper, _) in self._calls.items() if link not in self._overdue}
        for _ in self._keepers:
            keeper, self._keeper = self._keeper, (self._keeper + 1) % len(self._keepers)
            if keeper not in called:
                self._calls[self._dial(self._keepers[keeper])] = keeper, self._lost_s
                return

    def _give_up(self, call: Link) -> None:
        del self._calls[call]
        call.close()
        self._failures += call not in self._overdue
        self._overdue.intersection_update(self._calls)
        self._call_later()

    def _end_calls(self) -> None:
        while self._calls:
            self._calls.popitem()[0].close()
        self._overdue.clear()
        self._drop_lapsed()

    def _drop_lapsed(self) -> None:
        if self._lapsed:
            self._lapsed[0].close()
        self._lapsed = None

    def _ask(self, address: str) -> None:
        self._silent_s = self._no_news_s = 0.0
        self._parent = self._dial(address)

    def _dial(self, address: str) -> Link:
        link = self._host.dial(address, self)
        segment, founding = (self._news.segment, self._news.founding) if self._news else (0, 0)
        told = Testimony.of(f"The feeder at {self.address}", segment=segment, founding=founding)
        link.send(FeederJoin(self._event_buffer.writer, self.address, self._lost_s, told))
        return link

    def _relay(self, reports: list[FeederReport]) -> None:
        """Keep each feeder's latest state and as many event batches as fit. An event buffer sends lost event
        batches again.
        """
        if not (self.rooted or self._lapsed):
            return
        for report in reports:
            earlier = self._relayed.get(report.feeder)
            event_batches = earlier.event_batches if earlier else []
            if self._relayed_bytes < MAX_RELAYED_BYTES:
                self._relayed_bytes += _size(report)
                event_batches += report.event_batches
            report.event_batches = event_batches
            self._relayed[report.feeder] = report

    def _send_reports(self) -> None:
        reports = [self._report(), *self._relayed.values()]
        self._relayed, self._relayed_bytes = {}, 0
        way = self._parent if self._joined else self._lapsed[0] if self._lapsed else None
        if way is None or way.backlog > MAX_RELAYED_BYTES:
            return
        for batch in _batches(reports):
            way.send(FeederReports(batch))


def _size(report: FeederReport) -> int:
    return 128 + sum(len(batch.rows) + BATCH_OVERHEAD_BYTES for batch in report.event_batches)


def _batches(reports: list[FeederReport]) -> Iterator[list[FeederReport]]:
    """Messages of a modest size. A report with many event batches is sent as several."""
    batch: list[FeederReport] = []
    nbytes = 0
    for report in reports:
        large = _size(report) > MESSAGE_BYTES
        for part in (
            [replace(report, event_batches=[batch]) for batch in report.event_batches] if large else [report]
        ):
            if batch and nbytes + _size(part) > MESSAGE_BYTES:
                yield batch
                batch, nbytes = [], 0
            batch.append(part)
            nbytes += _size(part) + sum(each.nbytes for each in part.lendings)
    yield batch
