"""A stager's control links: assignments come down from the leader, and statuses and event batches go up.

Every stager has an `Uplink`. Two in each group also act as a `GroupRelay` between the leader and the rest.
"""

from collections.abc import Callable
from functools import partial

from headrace.core.columns import Bytes
from headrace.core.host import Link, Receiver
from headrace.core.layout import Layout, Member
from headrace.core.messages import (
    Assignment,
    Dismiss,
    EventBatches,
    Expelled,
    GroupReport,
    Hello,
    Message,
    NewLayout,
    RelayResting,
    StagerJoin,
    StagerPulse,
    Status,
    Trace,
)
from headrace.core.messages.rows import ResultHeld
from headrace.core.monitoring.metrics import StagerMetrics
from headrace.protocol.run.vigilance import PulseWatch
from headrace.stager.row_reports import RowPacker, has_slow_transit, holding_in, is_only_of_sums, is_sealed
from headrace.stager.view import View

MAX_BACKLOG_BYTES = 1 << 20  # beyond this a peer is not reading, and the next message will do as well
REDIAL_S = 0.1
SILENCE_S = 1.0
LAST_JOIN_GAP_S = 1.0
JOIN_TIMEOUT_S = 3.0
STALE_LINK_S = 10.0
MANY_ROWS = 12
MOST_MISSED_HEARTBEATS = 3  # by a relay that is only a little slower than the other


class GroupRelay(Receiver):
    """A group's branch of the control tree: assignments fan out through it, and statuses are gathered.

    The leader makes a stager a relay by dialling it, and always has two in each group. A relay decides
    nothing and stores nothing that matters. The first carries every assignment and status. The spare carries
    one of each a heartbeat, so when the first pauses the group slows to the heartbeat until the leader
    exchanges them.

    There is one for each call from a leader. Its links to its mates outlive it for a while, since the next
    leader is likely to call the same stager, and new links would stand behind the slices.
    """

    def __init__(
        self,
        view: View,
        keeper: Link,
        obey: Callable[[Assignment, Layout], None],
        former: Callable[[int], "GroupRelay | None"],
    ) -> None:
        """`former` gives a closed relay whose links one of that term may have, if there is any."""
        self._view, self.keeper, self._obey, self._former = view, keeper, obey, former
        self.assignment: Assignment | None = None
        self.closed = False
        self._layout = Layout()
        self._row: list[int] = []  # ours, if that layout has us in it
        self._mates: dict[int, Member] = {}
        self._links: dict[int, Link] = {}
        self._epochs: dict[Link, int] = {}  # the layout that each mate has been sent
        self._answering: set[Link] = set()  # a call that fails may show only a cut between the two of us
        self._dialled_at: dict[int, float] = {}
        self._latest: dict[int, Status] = {}
        self._unsent: dict[int, Status] = {}
        self._packer, self._event_batches = RowPacker(), list[EventBatches]()
        self._holdings: list[ResultHeld] = []
        self._flush_at = float("inf")
        self._is_pressing = False  # the round may be waiting for the report that is then due
        self._has_slow_transit = False  # among the unsent
        self.pulses = PulseWatch()
        keeper.receiver = self

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        match message:
            case NewLayout(layout) if link is self.keeper:
                self._regroup(layout)
            case Assignment() if link is self.keeper and self._row and message.epoch == self._layout.epoch:
                self._pass_down(message)
            case Status() | EventBatches() | Trace():
                self._answering.add(link)
                self.pass_up(message)
            case StagerPulse(mate) if mate in self._mates:
                self.pulses.hear(mate)

    def on_down(self, link: Link) -> None:
        if link is self.keeper:
            return self.close()
        self._epochs.pop(link, None)
        gone = tuple(mate for mate, other in self._links.items() if other is link)
        self._links = {mate: other for mate, other in self._links.items() if other is not link}
        if link in self._answering and not self.closed:
            self._flush(hung_up=gone)
        self._answering.discard(link)

    def close(self) -> None:
        if not self.closed:
            self.closed = True
            self.keeper.close()
            for link in self._links.values():
                link.send(RelayResting())

    def hang_up(self) -> None:
        """On its mates, once it is closed and has no successor."""
        for link in self._links.values():
            link.finish()

    def pass_up(self, message: Status | EventBatches | Trace) -> None:
        assignment = self.assignment
        if isinstance(message, EventBatches) and assignment and assignment.packs_rows:
            if not self._event_batches:  # a message of its own would cost the leader more than each does
                send = partial(self._send_batches, self._event_batches)
                self._view.host.after(assignment.heartbeat_s, send)
            return self._event_batches.append(message)
        if not isinstance(message, Status):
            self._send_batches(self._event_batches)  # first, as the leader takes them only in order
            return self._send(message)
        if assignment is None or message.term != assignment.term:
            return
        before = self._latest.get(message.stager)
        self._latest[message.stager] = self._unsent[message.stager] = message
        if (
            before
            and self._packs
            and (held := holding_in(before, message, self._latest.values(), self._copies_wanted))
        ):
            self._holdings.append(held)
        if before and self._packs and has_slow_transit(before, message):
            self._has_slow_transit = True
        if assignment.first_relay != self._view.me:
            self._flush_within(assignment.heartbeat_s / 4)
        elif before and self._packs and is_only_of_sums(before, message) and not self._has_slow_transit:
            self._flush_within(assignment.heartbeat_s)
        elif before and self._is_urgent(before, message, assignment):
            self._is_pressing = True
            self._flush_within(0)
        else:
            self._flush_within(assignment.heartbeat_s / 16)
        if self._holdings and not self._is_pressing and is_sealed(assignment, self._latest):
            if self._has_slow_transit:
                self._is_pressing = True
                return self._flush_within(0)
            self._send(GroupReport([], holdings=tuple(self._holdings)))
            self._holdings = []

    def _send_batches(self, waiting: list[EventBatches]) -> None:
        """Unless they have gone with a report."""
        if waiting and waiting is self._event_batches:
            self._send(GroupReport([], event_batches=tuple(waiting)))
            self._event_batches = []

    def _send(self, message: Message) -> None:
        if self.keeper.backlog < 8 * MAX_BACKLOG_BYTES:
            self.keeper.send(message)

    @property
    def _copies_wanted(self) -> int:
        """Of a whole result, from this row. Among many rows, a second comes just after the first."""
        return 1 if len(self._layout.groups) > MANY_ROWS else 2

    def _flush_within(self, delay_s: float) -> None:
        def flush() -> None:
            if self._flush_at == due:
                self._flush()

        if (due := self._view.host.now() + delay_s) < self._flush_at:
            self._flush_at = due
            self._view.host.after(delay_s, flush)

    @property
    def _packs(self) -> bool:
        assignment = self.assignment
        return assignment is not None and assignment.packs_rows and assignment.first_relay == self._view.me

    def look_for_silences(self) -> None:
        if accused := self.pulses.tick(len(self._mates)):
            self._flush(accused)

    def _is_urgent(self, before: Status, status: Status, assignment: Assignment) -> bool:
        """Whether the round may be waiting for just this: a group's last gradient, or its first results."""
        unawaited = {*assignment.round.suspected, *assignment.round.relieved}
        statuses = [other for mate, other in self._latest.items() if mate not in unawaited]
        has_new_share = status.sums.share and status.sums.share != before.sums.share
        # A version needs one whole result anyway, so among many rows the shares gain nothing.
        if has_new_share and self._copies_wanted > 1 and (routes := self._view.routes):
            sharers = {
                other.stager
                for other in statuses
                if other.sums.share and other.sums.attempt == status.sums.attempt
            }
            if sharers >= routes.owners_by_group.get(self._view.group, set()):
                return True
        if status.sums.update and status.sums.update != before.sums.update:
            return sum(other.sums.update == status.sums.update for other in statuses) <= self._copies_wanted
        finished = len(status.gradients.partials) > len(before.gradients.partials) or (
            status.gradients.partials and status.version > before.version
        )
        if not finished:
            return False
        plan = assignment.round.plan
        if plan and is_sealed(assignment, self._latest) and status.stager in dict(plan.partials):
            return True
        # Those who were in the last round say nothing until they begin on this one.
        return not any(
            other.gradients.working or (other.gradients.partials and other.version < status.version)
            for other in statuses
        )

    def _flush(self, accused: tuple[int, ...] = (), hung_up: tuple[int, ...] = ()) -> None:
        if (self._unsent or accused or hung_up) and self.keeper.backlog < 8 * MAX_BACKLOG_BYTES:
            report = GroupReport(list(self._unsent.values()))
            if self._unsent and self.assignment and self._packs:
                latest = [self._latest[member] for member in self._row if member in self._latest]
                report = self._packer.pack(report.statuses, latest, self.assignment)
            report.accused, report.hung_up, report.holdings = accused, hung_up, tuple(self._holdings)
            if self._event_batches and not self._is_pressing:
                report.event_batches, self._event_batches = tuple(self._event_batches), []
            self.keeper.send(report)
            self._unsent, self._holdings, self._has_slow_transit = {}, [], False
        self._flush_at, self._is_pressing = float("inf"), False

    def _regroup(self, layout: Layout) -> None:
        me = self._view.me
        group = next((group for group in layout.groups if any(member.id == me for member in group)), ())
        self._row = [member.id for member in group]
        self._layout, self._mates = layout, {member.id: member for member in group if member.id != me}
        self._drop_former_mates()
        self._latest = {mate: status for mate, status in self._latest.items() if mate in self._mates}
        self._dialled_at, self._packer, self.pulses = {}, RowPacker(), PulseWatch()

    def _drop_former_mates(self) -> None:
        for mate in [mate for mate in self._links if mate not in self._mates]:
            link = self._links.pop(mate)
            self._epochs.pop(link, None)
            self._answering.discard(link)
            link.close()

    def _pass_down(self, assignment: Assignment) -> None:
        before, self.assignment = self.assignment, assignment
        if before is None and (former := self._former(assignment.term)):
            self._links, self._epochs = former._links, former._epochs
            for kept in self._links.values():
                kept.receiver = self
            self._drop_former_mates()
        for mate in self._concerned(before, assignment):
            member = self._mates[mate]
            link = self._links.get(mate) or self._dial(member)
            if link is None or link.backlog > MAX_BACKLOG_BYTES:
                continue
            if self._epochs.get(link) != assignment.epoch:
                self._epochs[link] = assignment.epoch
                link.send(NewLayout(self._layout))
            link.send(assignment)
        self._obey(assignment, self._layout)

    def _concerned(self, before: Assignment | None, assignment: Assignment) -> list[int]:
        """A plan alone is no news to a mate that sums nothing: it only takes the result when it comes."""
        routes = self._view.routes
        if (
            before
            and assignment.round.plan
            and routes
            and len(routes.owners) > 2
            and _urgent_part(before) == _urgent_part(assignment)
        ):
            return [mate for mate in self._mates if mate in routes.owners]
        return list(self._mates)

    def _dial(self, member: Member) -> Link | None:
        view = self._view
        if view.host.now() - self._dialled_at.get(member.id, float("-inf")) < REDIAL_S:
            return None
        self._dialled_at[member.id] = view.host.now()
        link = self._links[member.id] = view.host.dial(member.address, self)
        link.send(Hello(view.me, member.id, "reports"))
        return link


def _urgent_part(assignment: Assignment) -> tuple[object, ...]:
    """What cannot wait for the next heartbeat, a plan aside."""
    place = assignment.epoch, assignment.round.suspected, assignment.round.relieved, assignment.first_relay
    return (
        assignment.term,
        assignment.heartbeat,
        assignment.phase,
        assignment.decision,
        assignment.round.cutoff,
        place,
    )


class Uplink(Receiver):
    """Hears assignments from the group's two relays, and answers them.

    It need not know which keeper leads. If it hears nothing, it asks each keeper in turn to let it join.
    """

    def __init__(
        self,
        view: View,
        member: Member,
        on_assignment: Callable[[Assignment, Layout], None],
        on_end: Callable[[bool], None],
    ) -> None:
        """`on_end` is told whether the stager was expelled, or else found the run closed."""
        self._view, self._member, self._on_assignment, self._on_end = view, member, on_assignment, on_end
        self._relays: list[GroupRelay] = []  # our own duty as a relay, for each keeper that has dialled us
        self._former: GroupRelay | None = None  # the last of those to have closed, while it keeps its links
        self._former_at = (0, 0)  # the term and heartbeat when it did
        self._resting: set[Link] = set()  # to relays that have lost their leader
        self._layouts: dict[Link, Layout | None] = {}  # the last from each relay, if it has us in it
        self._used_at: dict[Link, float] = {}
        self._senders: dict[Link, int] = {}
        self._heartbeats: dict[Link, int] = {}  # of the last assignment that came on each
        self._is_pulsing = False
        self._answered = (0, 0)  # the last term and heartbeat
        self._quickest: Link | GroupRelay | None = None  # the way by which the latest assignment came first
        self._batch_links: set[Link | GroupRelay] = set()  # the ways by which event batches have gone
        self._last_sent: tuple[int, Link | GroupRelay | None] = 0, None  # which of them, and by which way
        self._failed_way: Link | GroupRelay | None = None  # the last whose event batches had to be sent again
        self._joins: dict[Link, float] = {}
        self._join_at, self._join_gap_s = 0.0, 0.05
        self._searches_from = view.clock()
        self._keeper = view.host.random.randrange(len(view.config.run.keepers))

    @property
    def is_in_touch(self) -> bool:
        """Whether any link is up by which assignments can come."""
        return bool(self._layouts.keys() - self._resting) or not all(relay.closed for relay in self._relays)

    def accept_keeper(self, link: Link) -> None:
        relay: GroupRelay = GroupRelay(
            self._view,
            link,
            lambda assignment, layout: self._obey(relay, assignment, layout),
            self._take_former,
        )
        self._relays.append(relay)

    def _take_former(self, term: int) -> GroupRelay | None:
        self._retire_relays(term)
        former, self._former = self._former, None
        return former

    def _retire_relays(self, term: int) -> None:
        """Those that have lost their leader, or whose leader is of an earlier term."""
        for relay in self._relays:
            if relay.assignment and relay.assignment.term < term:
                relay.close()
            if relay.closed:
                self._lose_way(relay)
            if relay.closed and relay.assignment:
                self._drop_former()
                self._former, self._former_at = relay, self._answered
        self._relays = [relay for relay in self._relays if not relay.closed]

    def _drop_former(self) -> None:
        if self._former:
            self._former.hang_up()
        self._former = None

    def accept_relay(self, link: Link, sender: int) -> None:
        link.receiver, self._senders[link] = self, sender
        self._layouts[link], self._used_at[link] = None, self._view.clock()

    def send_status(self, status: Status) -> None:
        """A heartbeat is answered through both relays. Otherwise the first will do, while it is heard."""
        self._view.recorder.note_status(status.stager, status.number)
        first = self._view.assignment.first_relay if self._view.assignment else 0
        links = [
            link
            for link, heartbeat in self._heartbeats.items()
            if self._senders[link] == first and heartbeat >= status.heartbeat - 1
        ]
        relays = self._relays if first == self._view.me else []
        if (status.term, status.heartbeat) != self._answered or not (links or relays):
            # An answer tells the leader that its relay reaches us, so one whose assignments have stopped
            # gets none. The leader would otherwise take the relay that we do hear for one too many.
            oldest = status.heartbeat - MOST_MISSED_HEARTBEATS
            awake = (link for link in self._layouts if link not in self._resting)
            links = [link for link in awake if self._heartbeats.get(link, oldest) >= oldest]
            relays = self._relays
        self._answered = status.term, status.heartbeat
        for link in links:
            if link.backlog < MAX_BACKLOG_BYTES:
                link.send(status)
        for relay in relays:
            relay.pass_up(status)

    def send_event_batches(self, metrics: StagerMetrics | None) -> None:
        event_buffer, way = self._view.event_buffer, self._quickest
        if way is None:
            event_buffer.hold()
        elif (event_batches := event_buffer.batches_to_send(self._view.clock())) or metrics:
            if event_batches and event_batches[0].number <= self._last_sent[0]:
                self._failed_way = self._last_sent[1]
            if way is self._failed_way:  # a relay may hear the leader, and not be heard
                way = next((other for other in self._current_ways() if other is not way), way)
            if event_batches:
                self._batch_links.add(way)
                self._last_sent = event_batches[-1].number, way
            send = way.pass_up if isinstance(way, GroupRelay) else way.send
            if isinstance(way, GroupRelay) or way.backlog < MAX_BACKLOG_BYTES:
                send(EventBatches(event_buffer.writer, event_buffer.durable, event_batches, metrics))

    def _current_ways(self) -> list[Link | GroupRelay]:
        oldest = self._answered[1] - MOST_MISSED_HEARTBEATS
        own = (each for each in self._relays if each.assignment and each.assignment.heartbeat >= oldest)
        return [*own, *(link for link, heartbeat in self._heartbeats.items() if heartbeat >= oldest)]

    def send_trace(self, trace: Trace) -> None:
        if isinstance(way := self._quickest, GroupRelay):
            way.pass_up(trace)
        elif way and way.backlog < 8 * MAX_BACKLOG_BYTES:
            way.send(trace)

    def tick(self, has_trainers: bool, holds: int) -> None:
        view, now = self._view, self._view.clock()
        term = view.assignment.term if view.assignment else 0
        self._retire_relays(term)
        # A leader has had the time to call, and does without us.
        if self._answered > max(self._former_at, (term, MOST_MISSED_HEARTBEATS)):
            self._drop_former()
        stale = [link for link, at in self._used_at.items() if now - at > STALE_LINK_S]
        for link in stale + [link for link, at in self._joins.items() if now - at > JOIN_TIMEOUT_S]:
            link.close()
            self.on_down(link)
        if now >= self._join_at:
            keepers = view.config.run.keepers
            self._keeper = (self._keeper + 1) % len(keepers)
            link = view.host.dial(keepers[self._keeper], self)
            told = view.testimony(self._member.name)
            link.send(StagerJoin(self._member, term, has_trainers, holds, told, now - self._searches_from))
            self._joins[link] = now
            self._join_gap_s = min(1.3 * self._join_gap_s, LAST_JOIN_GAP_S / len(keepers))
            self._join_at = now + self._join_gap_s * view.host.random.uniform(0.5, 1.5)

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        match message:
            case NewLayout(layout) if link in self._layouts:
                placed = any(member.id == self._view.me for member in layout.members())
                self._layouts[link] = layout if placed else None
            case Assignment() if (known := self._layouts.get(link)) and message.epoch == known.epoch:
                self._used_at[link], self._heartbeats[link] = self._view.clock(), message.heartbeat
                self._resting.discard(link)
                self._obey(link, message, known)
            case RelayResting() if link in self._layouts:
                self._resting.add(link)
                self._heartbeats.pop(link, None)
                self._lose_way(link)
            case Expelled(stager) if link in self._joins and stager == self._view.me:
                # A leaver has no successor to keep its reservoirs, so it goes on as if it had not heard.
                if not self._view.is_leaving or self._view.event_buffer.signed_off:
                    self._on_end(True)
            case Dismiss() if link in self._joins:
                self._on_end(False)

    def on_down(self, link: Link) -> None:
        for table in (self._layouts, self._used_at, self._senders, self._heartbeats, self._joins):
            table.pop(link, None)
        self._resting.discard(link)
        self._lose_way(link)

    def _lose_way(self, way: Link | GroupRelay) -> None:
        if way in self._batch_links:
            self._batch_links.remove(way)
            self._view.event_buffer.resend(self._view.clock())
        if way is self._quickest:
            self._quickest = None

    def _obey(self, way: Link | GroupRelay, assignment: Assignment, layout: Layout) -> None:
        view, before = self._view, self._view.assignment
        # I14: an assignment that was overtaken, or comes from a leader that was replaced, is ignored.
        if before and (assignment.term, assignment.serial) <= (before.term, before.serial):
            return
        if before and assignment.term != before.term:
            view.event_buffer.resend(view.clock())
        if before and assignment.recovery.founding != before.recovery.founding:
            view.told_before.hear(view.testimony(self._member.name))  # a leader that calls has not heard it
        self._quickest = way
        if not view.is_behind_a_witness(assignment):
            self._join_at, self._join_gap_s = view.clock() + SILENCE_S + 4 * assignment.heartbeat_s, 0.05
            self._searches_from = self._join_at
        self._on_assignment(assignment, layout)
        if assignment.pulse_s and not self._is_pulsing:
            self._pulse()

    def _pulse(self) -> None:
        view = self._view
        pulse_s = view.assignment.pulse_s if view.assignment else 0.0
        self._is_pulsing = pulse_s > 0
        for relay in self._relays:
            if not pulse_s:
                relay.pulses.rest()
            elif not relay.closed:
                relay.look_for_silences()
        if pulse_s:
            view.host.after(pulse_s, self._pulse)
            for link in self._heartbeats:
                if not link.backlog:
                    link.send(StagerPulse(view.me))
