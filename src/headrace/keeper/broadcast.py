"""Sends each group of stagers its assignment, and receives their statuses and event batches.

The leader talks to only a few stagers in a group, its *relays* (relays.py), so that its links grow with the
number of groups and not of stagers. The first carries every assignment. Any other gets one at each
heartbeat. An assignment is the leader's whole state for that group, so a lost one is made good by the next.
"""

from collections.abc import Callable
from typing import cast

from msgspec import Raw, msgpack
from msgspec.structs import replace

from headrace.core.columns import Bytes
from headrace.core.host import Host, Link, Receiver
from headrace.core.layout import Layout
from headrace.core.messages import (
    Assignment,
    EventBatches,
    GroupReport,
    Hello,
    LeaveAnswer,
    Message,
    NewLayout,
    Status,
    Trace,
)
from headrace.core.messages.assignment import (
    JoiningTerms,
    RecoveryOrders,
    RoundOrders,
    RunWeights,
    SampleOrders,
    VoteTerms,
)
from headrace.core.messages.catch_up import Snapshot
from headrace.core.messages.rows import RowOffer
from headrace.core.monitoring.metrics import StagerMetrics
from headrace.core.stored.records import Phase
from headrace.keeper.flow.admission import Admission
from headrace.keeper.flow.balance import Handovers, find_laggards
from headrace.keeper.forgetting import is_news_to
from headrace.keeper.log_writer import LogWriter
from headrace.keeper.metrics import TraceCollector
from headrace.keeper.relays import Relays
from headrace.protocol.log.commit_log_events import BatchesArrived
from headrace.protocol.recovery.catch_up import Donors
from headrace.protocol.round.coordinator import Coordinator
from headrace.protocol.round.telling import adds_news, told_first
from headrace.protocol.run.membership import DonorsNamed, Membership

MAX_BACKLOG_BYTES = 1 << 20


class Apportioning:
    """How samples are to be shared out. With many stagers, that stands for several assignments."""

    def __init__(self, membership: Membership, rounds: Coordinator) -> None:
        self._membership, self._rounds, self._pairing = membership, rounds, Handovers()
        self.orders: list[SampleOrders] = []  # by row
        self.consumers = 0
        self._grounds: object = None
        self._due_at = 0.0

    def update(self, admission: Admission, last_samples: bool, phase: Phase, now: float) -> None:
        rounds, sidelined = self._rounds, self._rounds.sidelined()
        grounds = rounds.layout.epoch, rounds.suspected, sidelined, last_samples, admission.stocks, phase
        if grounds == self._grounds and now < self._due_at:
            return
        self._grounds, self._due_at = grounds, now + self._membership.reading_gap_s
        statuses = {status.stager: status for status in rounds.statuses()}
        laggards = sidelined | find_laggards(statuses) if last_samples else set()
        heard = rounds.last_statuses() if last_samples and rounds.suspected else []
        left_out = {status.stager: status for status in heard if status.stager not in statuses}
        laggards |= left_out.keys()
        handovers = self._pairing.update(statuses | left_out, admission.stocks, laggards, now)
        wanted = admission.demand_weights({s: each for s, each in statuses.items() if s not in sidelined})
        self.orders = [
            SampleOrders(
                last_samples=last_samples,
                demand_weights={member: wanted[member] for member in members if member in wanted},
                handovers={member: handovers[member] for member in members if member in handovers},
                laggards=tuple(member for member in members if member in laggards),
                burst_bytes=admission.burst_bytes,
                stocking=admission.stocking(members),
            )
            for members in ([member.id for member in group] for group in rounds.layout.groups)
        ]
        self.consumers = sum(status.node.trainers > 0 for status in statuses.values())


class Broadcaster(Receiver):
    def __init__(
        self,
        host: Host,
        writer: LogWriter,
        membership: Membership,
        rounds: Coordinator,
        clock: Callable[[], float],
        tracer: TraceCollector,
        on_statuses: Callable[[GroupReport], None],
        on_metrics: Callable[[int, StagerMetrics], None],
        settle_orphan: Callable[[int, int, int], int | None],
    ) -> None:
        self._writer, commit_log = writer, writer.commit_log
        self._host, self._commit_log, self._membership, self._rounds = host, commit_log, membership, rounds
        self._restore = commit_log.log_state.restore
        self._clock, self._on_metrics, self._tracer = clock, on_metrics, tracer
        self._on_statuses, self._settle_orphan = on_statuses, settle_orphan
        self.relays = Relays(membership, commit_log.log_state.relays)
        self.links: dict[int, Link] = {}  # to the relays
        self._relay_on: dict[Link, int] = {}
        self._epochs: dict[Link, int] = {}
        self._told: dict[Link, int] = {}  # the heartbeat of the last assignment that each was sent
        self._offers: dict[Link, RowOffer | None] = {}  # the last that came on each
        self._sharing = Apportioning(membership, rounds)
        self._chosen: dict[int, list[int]] = {}  # by row: its relays, which in calm stand
        self._chosen_in = (0, 0)  # for this epoch and heartbeat
        self._layout = -1, Raw()
        self._serial = 0
        self._last: list[Assignment] = []  # by row
        self._told_first: dict[int, Assignment] = {}  # by row, until the next broadcast
        self._held: list[EventBatches] | None = None  # while the leader keeps clear

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        if isinstance(message, GroupReport):
            self.relays.hear(self._relay_on[link], message.statuses)
            if self._tracer.trace:
                numbers = {status.stager: status.number for status in message.statuses}
                for stager, number in (numbers | (message.row.numbers if message.row else {})).items():
                    self._tracer.recorder.note_status(stager, number)
            if row := message.row:
                row.offer = self._offers[link] = row.offer or self._offers.get(link)
            self._on_statuses(message)
            for each in message.event_batches:
                self._take_batches(each)
        elif isinstance(message, Trace):
            self._tracer.pass_on(message)
        elif isinstance(message, EventBatches):
            self._take_batches(message)

    def hold_batches(self, held: bool) -> None:
        if held:
            self._held = self._held or []
            return
        waiting, self._held = self._held or [], None
        for each in waiting:
            self._take_batches(each)

    def _take_batches(self, message: EventBatches) -> None:
        if self._held is not None:
            self._held.append(message)
        elif message.writer in self._membership.members:
            self._writer.step(BatchesArrived(message.writer, message.durable, message.event_batches))
            if message.metrics:
                self._on_metrics(message.writer, message.metrics)

    def on_down(self, link: Link) -> None:
        """Where a whole row has died, nobody is left to tell of its other members."""
        relay = self._relay_on.get(link, 0)
        was_answering = relay in self.relays
        self._forget(link)
        if was_answering:
            rows = ([member.id for member in group] for group in self._rounds.layout.groups)
            row = next((row for row in rows if relay in row), [])
            is_reached = any(member in self.relays for member in row)
            self._on_statuses(GroupReport([], hung_up=(relay,) if is_reached else tuple(row)))

    def _forget(self, link: Link) -> None:
        if relay := self._relay_on.pop(link, None):
            del self.links[relay]
            self.relays.forget(relay)
        for table in (self._epochs, self._told, self._offers):
            table.pop(link, None)

    def close(self) -> None:
        for link in self.links.values():
            link.close()

    def tell_first(self, vote: VoteTerms) -> None:
        """Of the commit pointer's new version. A broadcast must follow, once the books are done."""
        decision = self._commit_log.pointer.decision
        assert decision is not None
        self._serial += 1
        self._tracer.recorder.note_assignment(self._serial)
        era = self._commit_log.log_state.past.eras[-1].number
        for g, last in enumerate(self._last):
            link = self.links.get(last.first_relay)
            if link and (assignment := told_first(last, self._serial, decision, vote, era)):
                self._told_first[g] = assignment
                self._send(link, assignment)

    def broadcast(
        self,
        last_samples: bool,
        trains_on: bool,
        trains_no_more: bool,
        error: str,
        model_may_change: bool,
        weights: RunWeights,
        admission: Admission,
        leave_answers: dict[int, LeaveAnswer],
        carry_over_s: float,
        is_saving: bool,
        replay: Snapshot | None,
    ) -> None:
        commit_log, membership, rounds = self._commit_log, self._membership, self._rounds
        published = commit_log.published
        assert published is not None
        self._serial, now = self._serial + 1, self._clock()
        self._tracer.recorder.note_assignment(self._serial)
        statuses = answering = dict[int, Status]()  # they matter only while some stager asks for something
        if membership.needy or leave_answers:
            statuses = answering = {status.stager: status for status in rounds.statuses()}
            if rounds.suspected:
                answering = {status.stager: status for status in membership.answering(now)}
        silent, suspected = membership.silent(now), rounds.suspects
        returning, relieved = rounds.returning(now) if suspected else (), tuple(sorted(rounds.relieved))
        steps_down = rounds.slow_nodes.steps_down()
        donors = Donors(answering, commit_log.pointer, replay)
        commit = latest = published.pointer.commit  # only a published commit is shown (C3)
        latest = commit_log.pointer.commit  # I12: the checkpoint to load goes with the version and its state
        terms, pulse_s = rounds.terms, membership.pulse_s(rounds.times.cycle_s, rounds.slow_nodes.queue_s)
        packs_rows = commit_log.log_state.phase is Phase.RUNNING
        has_replica = not rounds.is_stuck and self._has_replica(silent)
        if not commit_log.is_starting_afresh:  # I13: no stager acts on first weights that may never land
            self._restore = commit_log.log_state.restore
        sharing = self._sharing
        sharing.update(admission, last_samples, commit_log.pointer.phase, now)
        undo_at = commit_log.log_state.stop_undo_at
        past = commit_log.log_state.past.for_stagers(
            sharing.consumers,
            carry_over_s,
            carry_over_s if undo_at is None else undo_at - self._host.wall(),
        )
        book = commit_log.log_state.forgetting
        self._dismiss(self.links.keys() - membership.seen.keys())
        if self._chosen_in != (rounds.layout.epoch, membership.heartbeat):
            self._chosen_in, self._chosen = (rounds.layout.epoch, membership.heartbeat), {}
        told, self._told_first, self._last = self._told_first, {}, []
        accounts, seen, durable = commit_log.log_state.accounts, membership.seen, published.event_batches
        closes_in_s = rounds.round.closes_in_s(now)
        for g, group in enumerate(rounds.layout.groups):
            members = [member.id for member in group]
            chosen = self._chosen.get(g)
            if not chosen or not silent.isdisjoint(members) or not self.links.keys() >= set(chosen):
                chosen = self._chosen[g] = self._link_relays(members, silent, now)
            own = [statuses[member] for member in members if member in statuses] if statuses else []
            # One that is left out of rounds must still catch up, or it could never take part again.
            heard = [answering[member] for member in members if member in answering] if answering else []
            near = [status for status in own if status.stager not in rounds.relieved]
            leavers = [leaver.trainer for status in heard for leaver in status.node.leavers]
            assignment = Assignment(
                term=commit_log.pointer.term,
                serial=self._serial,
                heartbeat=membership.heartbeat,
                heartbeat_s=membership.heartbeat_s,
                first_relay=chosen[0] if chosen else 0,
                patience_s=membership.patience_s,
                epoch=rounds.layout.epoch,
                phase=published.pointer.phase,
                decision=commit_log.pointer.decision if rounds.layout.model else None,
                state=commit_log.pointer.state if rounds.layout.model else 0,
                vote=terms,
                trace=self._tracer.trace,
                pulse_s=pulse_s,
                packs_rows=packs_rows,
                durable={member: durable.get(member, 0) for member in members},
                round=RoundOrders(
                    suspected=suspected,
                    relieved=relieved,
                    steps_down=steps_down,
                    returning=tuple(filter(returning.__contains__, members)) if returning else (),
                    plan=rounds.plan_for(g),
                    cutoff=rounds.cutoff,
                    closes_in_s=closes_in_s,
                    batch_s=rounds.times.batch_s,
                    like_s=rounds.times.like_s,
                    sample_bytes=rounds.times.sample_bytes,
                    compute_s=rounds.round.compute_s,
                    used=[partial for member in members for partial in accounts[member].used],
                    verdicts=self._verdicts(own),
                    heard={m: seen[m].lease_from for m in members},
                ),
                recovery=RecoveryOrders(
                    committed=commit.file.number if commit else -1,
                    checkpoint=latest.file
                    if latest and (trains_no_more or any(status.catch_up.blank for status in heard))
                    else None,
                    restore=self._restore,
                    is_final=trains_no_more and commit_log.pointer.is_saved,
                    has_replica=has_replica,
                    is_saving=is_saving,
                    replay=replay,
                    founding=commit_log.pointer.lineage,
                    earlier=commit_log.pointer.earlier,
                    terms=commit_log.pointer.terms,
                    update_donors={
                        s.stager: d
                        for s in heard
                        if s.catch_up.lacks and (d := donors.of_update(s, near)) is not None
                    },
                    snapshot_donors={
                        s.stager: d
                        for s in heard
                        if s.catch_up.blank and not rounds.is_restoring  # it would load what is being undone
                        if (d := donors.of_snapshot(s, near)) is not None
                    },
                    leave_answers={each: leave_answers[each] for each in leavers if each in leave_answers},
                ),
                joining=JoiningTerms(error=error, model_may_change=model_may_change, weights=weights),
                samples=replace(
                    sharing.orders[g],
                    trains_on=trains_on,
                    past=past,
                    forgetting=book.edition,
                    to_forget=tuple(book.orders) if is_news_to(book, membership, members) else None,
                ),
            )
            if heard:
                membership.step(DonorsNamed(assignment.recovery), now)
            self._last.append(assignment)
            is_news = g not in told or adds_news(assignment, told[g])
            for relay in chosen:
                link = self.links[relay]
                is_first = relay == assignment.first_relay
                if (is_first and is_news) or self._told.get(link) != assignment.heartbeat:
                    self._send(link, assignment)

    def _has_replica(self, silent: set[int]) -> bool:
        members, all_count = self._membership.members, not self._rounds.suspected
        return any(
            seen.status and seen.status.node.replicas and (all_count or (s in members and s not in silent))
            for s, seen in self._membership.seen.items()
        )

    def _dismiss(self, relays: set[int]) -> None:
        for relay in sorted(relays):
            link = self.links[relay]
            link.close()
            self._forget(link)

    def _send(self, link: Link, assignment: Assignment) -> None:
        if link.backlog < MAX_BACKLOG_BYTES:
            if self._epochs.get(link) != assignment.epoch:
                self._epochs[link] = assignment.epoch
                link.send(self._new_layout())
            self._told[link] = assignment.heartbeat
            link.send(assignment)

    def _new_layout(self) -> NewLayout:
        """It is encoded once for all relays."""
        if (layout := self._rounds.layout).epoch != self._layout[0]:
            self._layout = layout.epoch, Raw(msgpack.encode(layout))
        return NewLayout(cast(Layout, self._layout[1]))

    def _link_relays(self, members: list[int], silent: set[int], now: float) -> list[int]:
        """Relays are taken from the end of the row, where there is least summing."""
        routes = self._rounds.routes
        owners = set(members[: routes.slices] if routes else ())
        chosen = self.relays.choose(members[::-1], owners, silent, now, self._rounds.relieved)
        self._dismiss((self.links.keys() & members).difference(chosen))
        for relay in chosen:
            if relay not in self.links:
                link = self.links[relay] = self._host.dial(self._membership.seen[relay].member.address, self)
                self._relay_on[link] = relay
                link.send(Hello(0, relay, "assignments"))
        return chosen

    def _verdicts(self, own: list[Status]) -> dict[int, tuple[int, int]]:
        return {
            trainer: (gradient, version)
            for status in own
            for trainer, (gradient, base) in status.gradients.orphans.items()
            if (version := self._settle_orphan(trainer, gradient, base)) is not None
        }
