"""A leader's rounds over one row of stagers whose statuses a test writes by hand."""

from itertools import count
from random import Random
from types import SimpleNamespace
from typing import Any

import msgspec

from headrace.core.layout import Layout, Member, ModelSpec
from headrace.core.messages import Announcement, Status
from headrace.core.messages.status import Ballot
from headrace.core.settings.config import Config
from headrace.core.stored.records import Contribution, Decision, PartialSum
from headrace.protocol.effects import Propose, Then
from headrace.protocol.log.log_state import LogState
from headrace.protocol.round.coordinator import Coordinator, OrphanReported, OrphanSettled, Review
from headrace.protocol.round.round import Reported
from headrace.protocol.run.membership import LARGE_GRID, Seen

STATE, COMPUTE_S = 7, 0.5


def filled(kind: type, **fields: Any) -> Any:
    """A Status or an Assignment. Each field goes into the part that has it, and the rest are 0 or empty."""
    values = {}
    for field in msgspec.structs.fields(kind):
        if field.name not in fields and (names := getattr(field.type, "__struct_fields__", None)):
            values[field.name] = field.type(**{name: fields.pop(name) for name in names if name in fields})
        else:
            values[field.name] = fields.pop(field.name, 0)
    return kind(**values, **fields)


def status(stager: int, **fields: Any) -> Status:
    """Of a stager whose one trainer holds version 0, and is expected to submit."""
    usual = {"trainers": 1, "active": 1, "replicas": 1, "working": 1, "compute_s": COMPUTE_S}
    return filled(Status, **usual | {"stager": stager} | fields)


def computing(stager: int, due_in_s: float = COMPUTE_S, **fields: Any) -> Status:
    """Its partial sum has the stager's own number as its id."""
    usual = {"id": stager, "state": STATE, "trainers": 1, "submitted": 0, "progress": 0.0, "misses": 0}
    announced = Announcement(**usual | fields, due_in_s=due_in_s)
    working = announced.trainers
    return status(stager, announced=[announced], working=working, ballots=[Ballot(announced.state)] * working)


def owed(status: Status, misses: int, owed_s: float) -> Status:
    status.gradients.misses, status.gradients.owed_s = misses, owed_s
    return status


def sealed(stager: int, **fields: Any) -> Status:
    partial = PartialSum(stager, stager, STATE, [Contribution(stager, 1, 1, 0.0)], 0, 0, b"")
    return status(stager, working=0, partials=[partial], **fields)


class Leader:
    def __init__(self, stagers: int, elements: int = 100, recorded_state: int = STATE) -> None:
        self.now, self.silent, self.proposed = 0.0, set[int](), []
        self.unanswering = set[int]()  # for less than the patience
        self._numbers = count(1)
        members = tuple(Member(n, f"node-{n}", "", "") for n in range(1, stagers + 1))
        self.commit_log = SimpleNamespace(
            pointer=SimpleNamespace(term=1, decision=Decision(0), state=recorded_state, commit=None),
            published=SimpleNamespace(layout=Layout(1, (members,), ModelSpec(elements, "float32", 0))),
            log_state=LogState(),
            congested=False,
            is_starting_afresh=False,
            version=0,
        )
        self._membership = SimpleNamespace(
            seen={member.id: Seen(member, 0.0) for member in members},
            members={member.id for member in members},
            suspected=lambda now: set(self.silent),
            silent=lambda now, at_least_s=0: set() if at_least_s else set(self.silent),  # none for long
            fallen_silent=lambda *_: set(self.silent),
            unanswering=lambda *_: set(self.unanswering),
            is_large=stagers > LARGE_GRID,
            are_gone=lambda *_: True,
            answering=lambda now: self.rounds.statuses(),
            staffed_nodes=lambda: {member.node for member in members},
            reading_gap_s=0.0,
            patience_s=0.08,
            answer_s=0.001,
            heartbeat_s=0.04,
        )
        self.rounds = Coordinator(self.commit_log, self._membership, Config(), Random(0), self.now)

    def at(self, now: float, *statuses: Status) -> tuple[str, list[int] | None]:
        """These statuses arrive at that time. Returns the round's phase, and the partial sums in its plan."""
        self.now = now
        for each in statuses:
            self._membership.seen[each.stager].status, each.number = each, next(self._numbers)
        self._step(Reported(list(statuses)))
        self._step(Review(frozen=False))
        plan = self.rounds.plan_for(0)
        return self.rounds.round.phase.name, plan and sorted(partial for _, partial in plan.partials)

    def holding(self, stager: int, digest: int = 99) -> Status:
        """The status of a stager that is sealed and has the whole result of the present plan."""
        return sealed(stager, attempt=self.rounds.plan_for(0).attempt, update=digest)

    def verdict(self, trainer: int, gradient: int) -> int | None:
        """What a trainer whose stager died is told of its gradient. None if it is too soon to say."""
        effects = self.rounds.step(OrphanReported(trainer, gradient, base=0), self.now)
        return next((effect.version for effect in effects if isinstance(effect, OrphanSettled)), None)

    def _step(self, event: Any) -> None:
        for effect in self.rounds.step(event, self.now):
            if isinstance(effect, Then):
                self._step(effect.event)
            elif isinstance(effect, Propose):
                self.proposed.append(effect)
