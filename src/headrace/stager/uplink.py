"""How a stager hears orders and answers them. It never needs to know which keeper is active.

Orders arrive from the group's two heads. A stager that hears none knocks on the keepers in turn.
"""

from collections.abc import Callable

from headrace.core.columns import Bytes
from headrace.core.host import Link, Receiver
from headrace.core.layout import Layout, Member
from headrace.core.messages import Dismiss, Expelled, Knock, Message, NewLayout, Order, Pages, Status, Trace
from headrace.core.vitals import Vitals
from headrace.stager.group_head import MAX_BACKLOG_BYTES, GroupHead
from headrace.stager.view import View

SILENCE_S = 1.0
LAST_KNOCK_GAP_S = 1.0
KNOCK_TIMEOUT_S = 3.0
STALE_LINK_S = 10.0


class Uplink(Receiver):
    def __init__(
        self,
        view: View,
        member: Member,
        on_order: Callable[[Order, Layout], None],
        on_end: Callable[[bool], None],
    ) -> None:
        """`on_end` is told whether the stager was expelled, or else found the run closed."""
        self._view, self._member, self._on_order, self._on_end = view, member, on_order, on_end
        self._heads: list[GroupHead] = []  # our own duty as a head, for each keeper that has dialled us
        self._layouts: dict[Link, Layout | None] = {}  # the last from each head, if it has us in it
        self._used_at: dict[Link, float] = {}
        self._senders: dict[Link, int] = {}
        self._beats: dict[Link, int] = {}  # of the last order that came on each
        self._answered = (0, 0)  # the last term and beat
        self._quickest: Link | GroupHead | None = None
        self._page_links: set[Link | GroupHead] = set()  # the ways by which pages have gone
        self._knocks: dict[Link, float] = {}
        self._knock_at, self._knock_gap_s = 0.0, 0.05
        self._keeper = view.host.random.randrange(len(view.config.run.keepers))

    def accept_keeper(self, link: Link) -> None:
        head: GroupHead = GroupHead(self._view, link, lambda order, layout: self._obey(head, order, layout))
        self._heads.append(head)

    def accept_head(self, link: Link, sender: int) -> None:
        link.receiver, self._senders[link] = self, sender
        self._layouts[link], self._used_at[link] = None, self._view.clock()

    def send_status(self, status: Status) -> None:
        """A beat is answered through both heads. Between beats the first will do, while it is heard."""
        self._view.recorder.note_status(status.stager, status.number)
        first = self._view.order.first_head if self._view.order else 0
        links = [
            link
            for link, beat in self._beats.items()
            if self._senders[link] == first and beat >= status.beat - 1
        ]
        heads = self._heads if first == self._view.me else []
        if (status.term, status.beat) != self._answered or not (links or heads):
            links, heads = list(self._layouts), self._heads
        self._answered = status.term, status.beat
        for link in links:
            if link.backlog < MAX_BACKLOG_BYTES:
                link.send(status)
        for head in heads:
            head.pass_up(status)

    def send_pages(self, vitals: Vitals | None) -> None:
        diary, way = self._view.diary, self._quickest
        if way and ((pages := diary.pages_to_send(self._view.clock())) or vitals):
            if pages:
                self._page_links.add(way)
            send = way.pass_up if isinstance(way, GroupHead) else way.send
            if isinstance(way, GroupHead) or way.backlog < MAX_BACKLOG_BYTES:
                send(Pages(diary.writer, diary.durable, pages, vitals))

    def send_trace(self, trace: Trace) -> None:
        if isinstance(way := self._quickest, GroupHead):
            way.pass_up(trace)
        elif way and way.backlog < 8 * MAX_BACKLOG_BYTES:
            way.send(trace)

    def tick(self, has_trainers: bool) -> None:
        view, now = self._view, self._view.clock()
        term = view.order.term if view.order else 0
        for head in self._heads:
            if head.order and head.order.term < term:
                head.close()
            if head.closed:
                self._lose_way(head)
        self._heads = [head for head in self._heads if not head.closed]
        stale = [link for link, at in self._used_at.items() if now - at > STALE_LINK_S]
        for link in stale + [link for link, at in self._knocks.items() if now - at > KNOCK_TIMEOUT_S]:
            link.close()
            self.on_down(link)
        if now >= self._knock_at:
            keepers = view.config.run.keepers
            self._keeper = (self._keeper + 1) % len(keepers)
            link = view.host.dial(keepers[self._keeper], self)
            link.send(Knock(self._member, term, has_trainers))
            self._knocks[link] = now
            self._knock_gap_s = min(1.3 * self._knock_gap_s, LAST_KNOCK_GAP_S / len(keepers))
            self._knock_at = now + self._knock_gap_s * view.host.random.uniform(0.5, 1.5)

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        match message:
            case NewLayout(layout) if link in self._layouts:
                placed = any(member.id == self._view.me for member in layout.members())
                self._layouts[link] = layout if placed else None
            case Order() if (known := self._layouts.get(link)) and message.epoch == known.epoch:
                self._used_at[link], self._beats[link] = self._view.clock(), message.beat
                self._obey(link, message, known)
            case Expelled(stager) if link in self._knocks and stager == self._view.me:
                self._on_end(True)
            case Dismiss() if link in self._knocks:
                self._on_end(False)

    def on_down(self, link: Link) -> None:
        for table in (self._layouts, self._used_at, self._senders, self._beats, self._knocks):
            table.pop(link, None)
        self._lose_way(link)

    def _lose_way(self, way: Link | GroupHead) -> None:
        if way in self._page_links:
            self._page_links.remove(way)
            self._view.diary.resend(self._view.clock())
        if way is self._quickest:
            self._quickest = None

    def _obey(self, way: Link | GroupHead, order: Order, layout: Layout) -> None:
        view, before = self._view, self._view.order
        if before and (order.term, order.serial) <= (before.term, before.serial):
            return
        if before and order.term != before.term:
            view.diary.resend(view.clock())
        self._quickest = way
        self._knock_at, self._knock_gap_s = view.clock() + SILENCE_S + 4 * order.beat_s, 0.05
        self._on_order(order, layout)
