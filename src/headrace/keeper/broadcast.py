"""Sends each group of stagers its assignment, and receives their statuses and event batches.

The leader talks to only two stagers in a group, its *relays*, so that its links grow with the number of
groups and not of stagers. The first carries every assignment. The second is a spare, and gets one at each
heartbeat. An assignment is the leader's whole state for that group, so a lost one is made good by the next.
"""

from collections.abc import Callable

from headrace.core.columns import Bytes
from headrace.core.host import Host, Link, Receiver
from headrace.core.layout import Member
from headrace.core.messages import (
    Assignment,
    EventBatches,
    GroupReport,
    Hello,
    Message,
    NewLayout,
    Status,
    Trace,
)
from headrace.core.metrics import StagerMetrics
from headrace.keeper.admission import Admission
from headrace.keeper.balance import Handovers, find_laggards
from headrace.keeper.log_writer import LogWriter
from headrace.keeper.metrics import Tracer
from headrace.protocol.catch_up import Donors
from headrace.protocol.commit_log_events import BatchesArrived
from headrace.protocol.coordinator import Coordinator
from headrace.protocol.membership import Membership

RELAYS = 2
INVITE_AFTER_S = 0.8
LONGEST_TRIAL_S = 2.0
MAX_BACKLOG_BYTES = 1 << 20


class Broadcaster(Receiver):
    def __init__(
        self,
        host: Host,
        writer: LogWriter,
        membership: Membership,
        rounds: Coordinator,
        clock: Callable[[], float],
        tracer: Tracer,
        on_statuses: Callable[[list[Status]], None],
        on_metrics: Callable[[int, StagerMetrics], None],
        settle_orphan: Callable[[int, int, int], int | None],
    ) -> None:
        self._writer, commit_log = writer, writer.commit_log
        self._host, self._commit_log, self._membership, self._rounds = host, commit_log, membership, rounds
        self._clock, self._on_metrics, self._tracer = clock, on_metrics, tracer
        self._on_statuses, self._settle_orphan = on_statuses, settle_orphan
        self.links: dict[int, Link] = {}  # to the relays
        self._epochs: dict[Link, int] = {}
        self._told: dict[Link, int] = {}  # the heartbeat of the last assignment that each was sent
        self._heard: dict[Link, int] = {}  # and the heartbeat in which it last reported
        self._tried_at: dict[int, float] = {}
        self._invited: set[int] = set()
        self._handovers = Handovers()
        self._serial = 0

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        if isinstance(message, GroupReport):
            self._heard[link] = self._membership.heartbeat
            if self._tracer.trace:
                for status in message.statuses:
                    self._tracer.recorder.note_status(status.stager, status.number)
            self._on_statuses(message.statuses)
        elif isinstance(message, Trace):
            self._tracer.pass_on(message)
        elif isinstance(message, EventBatches) and message.writer in self._membership.members:
            self._writer.step(BatchesArrived(message.writer, message.durable, message.event_batches))
            if message.metrics:
                self._on_metrics(message.writer, message.metrics)

    def on_down(self, link: Link) -> None:
        self.links = {relay: other for relay, other in self.links.items() if other is not link}
        for table in (self._epochs, self._told, self._heard):
            table.pop(link, None)

    def invite(self, member: int) -> None:
        """It can reach us but hears no assignments, so it may be cut off from its relays: let it be one."""
        seen = self._membership.seen.get(member)
        if seen and self._clock() - seen.answered_at > INVITE_AFTER_S:
            self._invited.add(member)

    def close(self) -> None:
        for link in self.links.values():
            link.close()

    def broadcast(
        self,
        last_samples: bool,
        trains_on: bool,
        error: str,
        model_may_change: bool,
        admission: Admission,
        checked: dict[int, bool],
    ) -> None:
        commit_log, membership, rounds = self._commit_log, self._membership, self._rounds
        published = commit_log.published
        assert published is not None
        self._serial, now = self._serial + 1, self._clock()
        self._tracer.recorder.note_assignment(self._serial)
        statuses = {status.stager: status for status in rounds.statuses()}
        answering = (
            {status.stager: status for status in membership.answering(now)} if rounds.suspected else statuses
        )
        silent, suspected = membership.silent(now), sorted(rounds.suspected)
        returning = rounds.returning(now)
        donors = Donors(answering, commit_log.pointer)
        commit = latest = published.pointer.commit  # only a published commit is shown (C3)
        latest = commit_log.pointer.commit  # I12: the checkpoint to load goes with the version and its state
        laggards = find_laggards(statuses) if last_samples else set()
        handovers = self._handovers.update(statuses, admission.stocks, laggards, now)
        wanted = admission.demand_weights(statuses)
        self._dismiss(self.links.keys() - membership.seen.keys())
        for g, group in enumerate(rounds.layout.groups):
            chosen = self._choose_relays(group, silent)
            members = [member.id for member in group]
            self._dismiss((self.links.keys() & members).difference(chosen))
            own = [statuses[member] for member in members if member in statuses]
            # One that is left out of rounds must still catch up, or it could never take part again.
            heard = [answering[member] for member in members if member in answering]
            assignment = Assignment(
                term=commit_log.pointer.term,
                serial=self._serial,
                heartbeat=membership.heartbeat,
                heartbeat_s=membership.heartbeat_s,
                first_relay=chosen[0] if chosen else 0,
                error=error,
                model_may_change=model_may_change,
                patience_s=membership.patience_s,
                epoch=rounds.layout.epoch,
                phase=published.pointer.phase,
                last_samples=last_samples,
                trains_on=trains_on,
                decision=commit_log.pointer.decision if rounds.layout.model else None,
                state=commit_log.pointer.state if rounds.layout.model else 0,
                committed=commit.file.number if commit else -1,
                suspected=suspected,
                plan=rounds.plan_for(g),
                batch_s=rounds.batch_s,
                cutoff=rounds.cutoff,
                trace=self._tracer.trace,
                closes_in_s=rounds.round.closes_in_s(now),
                used=[
                    partial for member in members for partial in commit_log.log_state.accounts[member].used
                ],
                verdicts=self._verdicts(own),
                checked={t: checked[t] for status in heard for t in status.leavers if t in checked},
                durable={member: published.event_batches.get(member, 0) for member in members},
                demand_weights={member: wanted[member] for member in members if member in wanted},
                update_donors={
                    s.stager: d for s in heard if s.lacks and (d := donors.of_update(s, own)) is not None
                },
                snapshot_donors={
                    s.stager: d
                    for s in heard
                    if s.blank and (d := donors.of_snapshot(s, own)) is not None
                    if rounds.may_reload(s)  # I3: a replica that dissents is not reloaded from the other
                },
                checkpoint=latest.file if latest and any(status.blank for status in heard) else None,
                burst_bytes=admission.burst_bytes,
                stocking=admission.stocking(members),
                restore=commit_log.log_state.restore,
                handovers={member: handovers[member] for member in members if member in handovers},
                laggards=tuple(member for member in members if member in laggards),
                returning=tuple(member for member in members if member in returning),
            )
            for relay in chosen:
                link = self.links[relay]
                if relay == assignment.first_relay or self._told.get(link) != assignment.heartbeat:
                    self._send(link, assignment)

    def _dismiss(self, relays: set[int]) -> None:
        for relay in sorted(relays):
            link = self.links[relay]
            link.close()
            self.on_down(link)

    def _send(self, link: Link, assignment: Assignment) -> None:
        if link.backlog < MAX_BACKLOG_BYTES:
            if self._epochs.get(link) != assignment.epoch:
                self._epochs[link] = assignment.epoch
                link.send(NewLayout(self._rounds.layout))
            self._told[link] = assignment.heartbeat
            link.send(assignment)

    def _choose_relays(self, group: tuple[Member, ...], silent: set[int]) -> list[int]:
        """Keep the relays that answer. Take others from the end of the row, where there is least summing."""
        now, trial_s = self._clock(), 2 * (self._membership.patience_s + self._membership.heartbeat_s)
        row = [member.id for member in reversed(group)]

        def tried_at(member: int) -> float:
            return self._tried_at.get(member, float("-inf"))

        def unheard(member: int) -> bool:
            """Its statuses may still come by way of the other relay."""
            return self._heard.get(self.links[member], 0) < self._membership.heartbeat - 2

        def on_trial(relay: int) -> bool:
            """A row that is all silent may only be far away, so a trial lasts as long as the wait so far."""
            waited_s = 0.0
            if silent.issuperset(row):
                waited_s = tried_at(relay) - min(self._membership.seen[member].answered_at for member in row)
            return now - tried_at(relay) < max(trial_s, min(waited_s, LONGEST_TRIAL_S))

        relays = sorted((m for m in row if m in self.links), key=lambda m: (m in silent, unheard(m)))
        good = [relay for relay in relays if relay not in silent or on_trial(relay)][:RELAYS]
        # The first to join became both relays and owners. Where some sum nothing, relieve them in turn.
        routes = self._rounds.routes
        owners = row[-routes.slices :] if routes else []
        if len(good) == RELAYS and not silent.intersection(row) and not any(map(unheard, good)):
            relieved = next((relay for relay in good if relay in owners), None)
            if relieved and any(m not in owners and m not in silent and m not in relays for m in row):
                good.remove(relieved)
        invited = self._invited.intersection(row).difference(relays)
        self._invited.difference_update(row)
        if invited:
            good = good[: RELAYS - 1]
        if len(good) >= min(RELAYS, len(row)):
            return good
        # A group that is all silent may only be cut off from its relays, so its members are tried in turn.
        spares = [m for m in row if m not in relays and now - tried_at(m) > self._membership.heartbeat_s * 2]
        spares.sort(key=lambda m: (m not in invited, m in silent, m in owners, tried_at(m)))
        for spare in spares[: RELAYS - len(good)]:
            link = self.links[spare] = self._host.dial(self._membership.seen[spare].member.address, self)
            link.send(Hello(0, spare, "assignments"))
            self._tried_at[spare] = now
            good.append(spare)
        if len(self._tried_at) > 2 * len(self._membership.seen):
            self._tried_at = {m: at for m, at in self._tried_at.items() if m in self._membership.seen}
        return (good + [relay for relay in relays if relay not in good])[:RELAYS]

    def _verdicts(self, own: list[Status]) -> dict[int, tuple[int, int]]:
        return {
            trainer: (gradient, version)
            for status in own
            for trainer, (gradient, base) in status.orphans.items()
            if (version := self._settle_orphan(trainer, gradient, base)) is not None
        }
