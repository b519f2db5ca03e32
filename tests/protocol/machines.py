"""Single machines for stories that are easier to tell without a whole run. rig.py has their statuses."""

from itertools import count

from headrace.core.layout import Layout, Member, ModelSpec, Routes, arrange
from headrace.core.messages import BatchRef, Load, Message, Part, Slot, Status, Update
from headrace.core.messages.rows import RowOffer
from headrace.core.samples import PutId, Span
from headrace.core.stored.records import Decision
from headrace.protocol.effects import Propose
from headrace.protocol.replica import replica_events as ev
from headrace.protocol.replica.replica import ReplicaMachine
from headrace.protocol.round.round import Reported, Round
from headrace.protocol.round.survey import Surveyed
from headrace.protocol.round.waiting import Waiting
from tests.protocol.rig import STATE, sealed

MODEL = ModelSpec(100, "float32", 0)


def grid(stagers: int, width: int = 0, suspected: tuple[int, ...] = ()) -> Routes:
    """Stagers 1, 2, ..., in one row unless a width is given. The model has one slice."""
    members = [Member(number, f"node-{number}", "", "") for number in range(1, stagers + 1)]
    return Routes(Layout(1, arrange((), members, width or stagers), MODEL), suspected)


class OneRound:
    """The leader's round on version 0."""

    def __init__(self, stagers: int, width: int = 0, term: int = 1) -> None:
        self.machine = Round(0, term, count(1), Waiting(least_grace_s=0.01))
        self.members, self.rows_are_whole = set(range(1, stagers + 1)), True
        self.proposed: list[Propose] = []
        self._routes, self._statuses = grid(stagers, width), dict[int, Status]()

    def at(self, now: float, *statuses: Status) -> tuple[str, list[int]]:
        """These statuses arrive at that time. Returns the round's phase, and the partial sums in its plan."""
        self._statuses |= {status.stager: status for status in statuses}
        self.machine.step(Reported(list(statuses)), now)
        survey = Surveyed(
            [RowOffer.of(list(self._statuses.values()))],
            self._routes,
            self.members,
            STATE,
            0.08,
            0.001,
            False,
            self.rows_are_whole,
            RowOffer.of([]),
        )
        self.proposed += [effect for effect in self.machine.step(survey, now) if isinstance(effect, Propose)]
        return self.machine.phase.name, sorted(self.machine.planned.partials) if self.machine.planned else []

    def holding(self, stager: int, update: int = 99, share: int = 0) -> Status:
        """The status of a stager that is sealed, and has the present plan's whole result or its own share."""
        return sealed(stager, attempt=self.machine.planned.attempt, update=update, share=share)


class Trainer:
    """A replica's machine over a model that is only a number: its digest, which each update raises by one."""

    def __init__(self, version: int = 1) -> None:
        self.state, self.now, self._batches, self._copy = STATE, 0.0, 0, 0
        self.machine = ReplicaMachine(1, "trainer", self.state)
        self.sent: list[Message] = []
        self.is_finite = True  # a gradient that is given up
        self.step(Load(version, STATE, 0, 0))
        self.step(ev.BatchesWanted(8, 0))

    def step(self, event: ev.ReplicaEvent) -> list[ev.ReplicaEffect]:
        """With the effects of the jobs that follow from it."""
        effects = self.machine.step(event, self.now)
        self.sent += [effect for effect in effects if isinstance(effect, Message)]
        match effects[-1] if effects else None:
            case ev.ReadDigest(message):
                effects += self.step(ev.DigestRead(message, self.state))
            case ev.CheckReplica(checked):
                effects += self.step(ev.ReplicaChecked(checked, self.state))
            case ev.WriteGradient():
                effects += self.step(ev.GradientWritten(finite=True, stands=True))
            case ev.CheckGradient(postponed):
                effects += self.step(ev.GradientChecked(postponed, self.is_finite))
            case ev.ApplyUpdate(update):
                if ev.KeepCopy() in effects:
                    self._copy = self.state
                self.state += 1
                effects += self.step(ev.UpdateApplied(update, self.state, refused=False))
            case ev.RepeatUpdate(update):
                self.state = update.decision.base_state + 1
                effects += self.step(ev.UpdateRepeated(update, self.state))
            case ev.PutCopyBack(why, has_copy) as job:
                self.state = self._copy if has_copy else self.state
                effects += self.step(ev.CopyPutBack(job, self.state, error=why))
        return effects

    def update(self, version: int, base_state: int = 0) -> None:
        self.step(Update(Decision(version, base_state or self.state), 0, newest=version))

    def begins(self) -> bool:
        """Whether its loop may start on a batch now."""
        self._batches += 1
        self.step(BatchRef(self._batches, [Part(Span(PutId(0, 1, 0, "x", 8), 0, 8), True, [])], {}))
        return any(isinstance(effect, ev.Proceed) for effect in self.step(ev.LoopReady(takes_next=True)))

    def submits(self) -> None:
        self.step(Slot(next(m.draft for m in reversed(self.sent) if hasattr(m, "draft")), 0))
        self.step(ev.Stepped(self._batches, loss=1.0))
