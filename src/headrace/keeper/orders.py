"""The keeper's end of the control tree: two heads in each group, and what each group is told."""

from collections.abc import Callable

from headrace.core.columns import Bytes
from headrace.core.host import Host, Link, Receiver
from headrace.core.layout import Member
from headrace.core.messages import GroupReport, Hello, Message, NewLayout, Order, Pages, Status, Trace
from headrace.core.vitals import Vitals
from headrace.keeper.balance import Handovers, find_laggards
from headrace.keeper.donors import Donors
from headrace.keeper.feeders import Feeders
from headrace.keeper.roster import Roster
from headrace.keeper.rounds import Rounds
from headrace.keeper.scribe import Scribe
from headrace.keeper.tracing import Tracer

HEADS = 2
INVITE_AFTER_S = 0.8
LONGEST_TRIAL_S = 2.0
MAX_BACKLOG_BYTES = 1 << 20


class Orders(Receiver):
    def __init__(
        self,
        host: Host,
        scribe: Scribe,
        roster: Roster,
        rounds: Rounds,
        clock: Callable[[], float],
        on_vitals: Callable[[int, Vitals], None],
        tracer: Tracer,
    ) -> None:
        self._host, self._scribe, self._roster, self._rounds = host, scribe, roster, rounds
        self._clock, self._on_vitals, self._tracer = clock, on_vitals, tracer
        self.links: dict[int, Link] = {}  # to the heads
        self._epochs: dict[Link, int] = {}
        self._told: dict[Link, int] = {}  # the beat of the last order that each was sent
        self._heard: dict[Link, int] = {}  # and the beat in which it last reported
        self._tried_at: dict[int, float] = {}
        self._invited: set[int] = set()
        self._handovers = Handovers()
        self._serial = 0

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        if isinstance(message, GroupReport):
            self._heard[link] = self._roster.beat
            if self._tracer.trace:
                for status in message.statuses:
                    self._rounds.recorder.note_status(status.stager, status.number)
            self._rounds.on_statuses([status for status in message.statuses if self._roster.hear(status)])
        elif isinstance(message, Trace):
            self._tracer.pass_on(message)
        elif isinstance(message, Pages) and self._roster.is_member(message.writer):
            self._scribe.file_pages(message.writer, message.durable, message.pages)
            if message.vitals:
                self._on_vitals(message.writer, message.vitals)

    def on_down(self, link: Link) -> None:
        self.links = {head: other for head, other in self.links.items() if other is not link}
        for table in (self._epochs, self._told, self._heard):
            table.pop(link, None)

    def invite(self, member: int) -> None:
        """It can reach us but hears no orders, so it may be cut off from its heads: let it be one."""
        seen = self._roster.seen.get(member)
        if seen and self._clock() - seen.answered_at > INVITE_AFTER_S:
            self._invited.add(member)

    def close(self) -> None:
        for link in self.links.values():
            link.close()

    def broadcast(self, last_samples: bool, trains_on: bool, error: str, feeders: Feeders) -> None:
        scribe, roster, rounds, published = self._scribe, self._roster, self._rounds, self._scribe.published
        assert published is not None
        self._serial += 1
        rounds.recorder.note_assignment(self._serial)
        statuses = {status.stager: status for status in rounds.statuses()}
        answering = {status.stager: status for status in roster.answering()} if rounds.quiet else statuses
        silent, quiet, donors = roster.silent(), sorted(rounds.quiet), Donors(answering, scribe.head)
        # Only a published commit is shown, but the one to load must go with the head's version and state.
        commit, latest = published.head.commit, scribe.head.commit
        laggards = find_laggards(statuses) if last_samples else set()
        handovers = self._handovers.update(statuses, feeders.stocks, laggards, self._clock())
        wanted = feeders.appetites(statuses)
        self._dismiss(self.links.keys() - roster.seen.keys())
        for g, group in enumerate(rounds.layout.groups):
            chosen = self._choose_heads(group, silent)
            members = [member.id for member in group]
            self._dismiss((self.links.keys() & members).difference(chosen))
            own = [statuses[member] for member in members if member in statuses]
            # One that is left out of rounds must still catch up, or it could never take part again.
            heard = [answering[member] for member in members if member in answering]
            order = Order(
                term=scribe.head.term,
                serial=self._serial,
                beat=roster.beat,
                beat_s=roster.beat_s,
                first_head=chosen[0] if chosen else 0,
                error=error,
                patience_s=roster.patience_s,
                epoch=rounds.layout.epoch,
                phase=published.head.phase,
                last_samples=last_samples,
                trains_on=trains_on,
                decision=scribe.head.decision if rounds.layout.model else None,
                state=scribe.head.state if rounds.layout.model else 0,
                committed=commit.file.number if commit else -1,
                quiet=quiet,
                plan=rounds.plan_for(g),
                batch_s=rounds.batch_s,
                cutoff=rounds.cutoff,
                trace=self._tracer.trace,
                closes_in_s=rounds.closes_in_s,
                used=[bundle for member in members for bundle in scribe.books.accounts[member].used],
                verdicts=self._verdicts(own),
                durable={member: published.pages.get(member, 0) for member in members},
                appetites={member: wanted[member] for member in members if member in wanted},
                update_donors={
                    s.stager: d for s in heard if s.lacks and (d := donors.of_update(s, own)) is not None
                },
                snapshot_donors={
                    s.stager: d for s in heard if s.blank and (d := donors.of_snapshot(s, own)) is not None
                },
                checkpoint=latest.file if latest and any(status.blank for status in heard) else None,
                burst_bytes=feeders.burst_bytes,
                stocking=feeders.stocking(members),
                restore=scribe.books.restore,
                handovers={member: handovers[member] for member in members if member in handovers},
                laggards=tuple(member for member in members if member in laggards),
            )
            for head in chosen:
                link = self.links[head]
                if head == order.first_head or self._told.get(link) != order.beat:
                    self._send(link, order)

    def _dismiss(self, heads: set[int]) -> None:
        for head in sorted(heads):
            link = self.links[head]
            link.close()
            self.on_down(link)

    def _send(self, link: Link, order: Order) -> None:
        if link.backlog < MAX_BACKLOG_BYTES:
            if self._epochs.get(link) != order.epoch:
                self._epochs[link] = order.epoch
                link.send(NewLayout(self._rounds.layout))
            self._told[link] = order.beat
            link.send(order)

    def _choose_heads(self, group: tuple[Member, ...], silent: set[int]) -> list[int]:
        """Keep the heads that answer. Take others from the end of the row, where there is least summing."""
        now, trial_s = self._clock(), 2 * (self._roster.patience_s + self._roster.beat_s)
        row = [member.id for member in reversed(group)]

        def tried_at(member: int) -> float:
            return self._tried_at.get(member, float("-inf"))

        def unheard(member: int) -> bool:
            """Its statuses may still come by way of the other head."""
            return self._heard.get(self.links[member], 0) < self._roster.beat - 2

        def on_trial(head: int) -> bool:
            """A row that is all silent may only be far away, so a trial lasts as long as the wait so far."""
            waited_s = 0.0
            if silent.issuperset(row):
                waited_s = tried_at(head) - min(self._roster.seen[member].answered_at for member in row)
            return now - tried_at(head) < max(trial_s, min(waited_s, LONGEST_TRIAL_S))

        heads = sorted((m for m in row if m in self.links), key=lambda m: (m in silent, unheard(m)))
        good = [head for head in heads if head not in silent or on_trial(head)][:HEADS]
        # The first to join became both heads and owners. Where some sum nothing, relieve them in turn.
        routes = self._rounds.routes
        owners = row[-routes.slices :] if routes else []
        if len(good) == HEADS and not silent.intersection(row) and not any(map(unheard, good)):
            relieved = next((head for head in good if head in owners), None)
            if relieved and any(m not in owners and m not in silent and m not in heads for m in row):
                good.remove(relieved)
        invited = self._invited.intersection(row).difference(heads)
        self._invited.difference_update(row)
        if invited:
            good = good[: HEADS - 1]
        if len(good) >= min(HEADS, len(row)):
            return good
        # A group that is all silent may only be cut off from its heads, so its members are tried in turn.
        spares = [m for m in row if m not in heads and now - tried_at(m) > self._roster.beat_s * 2]
        spares.sort(key=lambda m: (m not in invited, m in silent, m in owners, tried_at(m)))
        for spare in spares[: HEADS - len(good)]:
            link = self.links[spare] = self._host.dial(self._roster.seen[spare].member.address, self)
            link.send(Hello(0, spare, "orders"))
            self._tried_at[spare] = now
            good.append(spare)
        if len(self._tried_at) > 2 * len(self._roster.seen):
            self._tried_at = {m: at for m, at in self._tried_at.items() if m in self._roster.seen}
        return (good + [head for head in heads if head not in good])[:HEADS]

    def _verdicts(self, own: list[Status]) -> dict[int, tuple[int, int]]:
        return {
            trainer: (offer, version)
            for status in own
            for trainer, offer in status.orphans.items()
            if (version := self._rounds.verdict(trainer, offer)) is not None
        }
