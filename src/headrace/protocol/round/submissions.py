"""The gradients of one node's trainers in the open round, from their first byte to their verdict.

`PartialSums` (partial_sums.py) chooses which drafts are summed together. This machine, which contains it,
admits only drafts that can count, writes the receipt of each partial sum that is sealed, and judges every
gradient exactly once. A gradient is good for one round: the assignment that announces the next version also
says which partial sums are in it.

    waiting   submitted, while other members of its partial sum are still computing
    sealed    in a partial sum that the leader may put in the next version
"""

from dataclasses import dataclass
from itertools import chain

from headrace.core.messages import Announcement, Gradient
from headrace.core.monitoring.measures import pool
from headrace.core.stored.records import Contribution, PartialSum, TrainerEvent
from headrace.protocol.effects import Report, Seal, Stream, Wake, Withdraw
from headrace.protocol.replica.session import TrainerSession
from headrace.protocol.replica.session_events import (
    DraftBegun,
    DraftEnded,
    DraftGrew,
    GradientIn,
    Judged,
    OrphanFound,
    RunFacts,
    ServedBatch,
    StatusChanged,
)
from headrace.protocol.round import partial_sums as sums
from headrace.protocol.round.forecasts import Forecasts, recorded_parts


@dataclass(slots=True)
class FromSession:
    session: TrainerSession  # only read here
    event: DraftBegun | DraftGrew | DraftEnded | GradientIn


@dataclass(slots=True)
class SessionOpened:
    session: TrainerSession


@dataclass(slots=True)
class FactsChanged:
    """There is a new assignment."""


@dataclass(slots=True)
class ToSession:
    session: TrainerSession
    event: Judged | OrphanFound


@dataclass(slots=True)
class ReportSealed:
    """Send a status at once: the round may be waiting for just this partial sum."""


SubmissionEvent = FromSession | SessionOpened | FactsChanged | sums.Woken
SubmissionEffect = Stream | Withdraw | Wake | ToSession | ReportSealed | StatusChanged
Effects = list[SubmissionEffect]


@dataclass(slots=True)
class _Submitted:
    session: TrainerSession
    gradient: Gradient
    batch: ServedBatch

    def judge(self, applied: bool) -> ToSession:
        return ToSession(self.session, Judged(self.gradient, self.batch, applied))

    def as_contribution(self) -> Contribution:
        trainer, name, gradient = self.session.trainer, self.session.name, self.gradient
        loads = tuple(TrainerEvent(trainer, name, "loaded", *load) for load in gradient.loads)
        return Contribution(trainer, gradient.number, self.batch.samples, gradient.loss, loads)


class Submissions:
    def __init__(self, first_id: int) -> None:
        self._sums = sums.PartialSums(first_id)
        self._base = -1  # the version that the open round builds on
        self._due_at: dict[int, float] = {}  # by trainer: when its draft is expected to be submitted
        self._waiting: dict[int, _Submitted] = {}  # by trainer
        self._sealed: dict[int, tuple[PartialSum, list[_Submitted]]] = {}  # by id
        self._forecasts = Forecasts()
        self._streaming = 0  # the last partial sum of which slices have left
        self.lateness = 0, 0.0  # see Status

    @property
    def partials(self) -> list[PartialSum]:
        """Those that are sealed."""
        return [partial for partial, _ in self._sealed.values()]

    @property
    def batches(self) -> list[ServedBatch]:
        """Those of the gradients that have yet to be judged."""
        sealed = (each for _, members in self._sealed.values() for each in members)
        return [each.batch for each in (*self._waiting.values(), *sealed)]

    @property
    def waiting(self) -> int:
        return len(self._waiting)

    def announcements(self, run: RunFacts, now: float) -> list[Announcement]:
        return (
            self._sums.announcements(now, run.model.elements, self._forecasts.announce) if run.model else []
        )

    def has_sealed(self, session: TrainerSession) -> bool:
        return any(each.session is session for _, members in self._sealed.values() for each in members)

    def step(self, event: SubmissionEvent, run: RunFacts, now: float) -> Effects:
        match event:
            case FromSession(session, DraftGrew(written)) if session.trainer not in self._waiting:
                grown = sums.DraftWritten(session.trainer, written.samples, written.ranges)
                return self._step_sums(grown, run, now)
            case FactsChanged():
                return self._on_assignment(run, now)
            case FromSession(session, DraftBegun() as begun):
                return self._open(session, begun, run, now)
            case FromSession(session, GradientIn() as submitted):
                effects = self._admit(session, submitted, run, now)
                # Otherwise its partial sum has just been reported, or its miss can wait for the heartbeat.
                if submitted.gradient.base != run.version or self._waiting:
                    effects.append(StatusChanged())
                return effects
            case FromSession(session, DraftEnded()):
                return self._drop_draft(session.trainer, run, now)
            case SessionOpened(session):
                return self._find_orphan(session)
            case sums.Woken():
                return self._step_sums(event, run, now)
        return []

    def _open(self, session: TrainerSession, begun: DraftBegun, run: RunFacts, now: float) -> Effects:
        trainer, lent = session.trainer, begun.lent
        if lent.begin.base != self._base or trainer in self._waiting or run.closing:
            return []
        if begun.usual_s:
            self._due_at[trainer] = now + begun.usual_s
        self._forecasts.expect(trainer, next(iter(session.supply.batches.values()), None))
        misses, nbytes = session.speed.misses, session.supply.next_bytes
        opened = sums.DraftOpened(
            trainer, lent.begin.state, lent.slot, begun.usual_s, misses, lent.others_expected, nbytes
        )
        return self._step_sums(opened, run, now)

    def _drop_draft(self, trainer: int, run: RunFacts, now: float) -> Effects:
        """A draft that has been submitted is no longer its trainer's to drop."""
        self._due_at.pop(trainer, None)
        return [] if trainer in self._waiting else self._step_sums(sums.DraftDropped(trainer), run, now)

    def _admit(self, session: TrainerSession, event: GradientIn, run: RunFacts, now: float) -> Effects:
        trainer, gradient, batch = session.trainer, event.gradient, event.batch
        if (due_at := self._due_at.pop(trainer, None)) is not None:
            self.lateness = self.lateness[0] + 1, now - due_at
        submitted = _Submitted(session, gradient, batch)
        if (
            batch.revoked  # I13: its samples have gone back to the buffer, or were rolled back
            or run.closing
            or not self._sums.is_whole(trainer, batch.samples, session.model.elements)
            or (gradient.draft, gradient.base) != (event.draft, self._base)
            or trainer in self._waiting
        ):
            effects = [] if event.draft is None else self._drop_draft(trainer, run, now)
            return [*effects, submitted.judge(applied=False)]
        self._waiting[trainer] = submitted
        return self._step_sums(sums.DraftSubmitted(trainer), run, now) + self._obey_cutoff(run, now)

    def _find_orphan(self, session: TrainerSession) -> Effects:
        """A trainer has come back on a new link. If its gradient is still here, its verdict will be too."""
        for each in chain(self._waiting.values(), *(members for _, members in self._sealed.values())):
            if (each.session.trainer, each.gradient.number) == (session.trainer, session.orphaned_gradient):
                each.session = session
                return [ToSession(session, OrphanFound(each.gradient.base))]
        return []

    def _on_assignment(self, run: RunFacts, now: float) -> Effects:
        assert run.assignment is not None
        effects: Effects
        if run.version == self._base and not run.closing:
            effects = self._obey_cutoff(run, now)
            # I18: a partial sum from diverged weights can never count, so its trainer is told at once.
            effects += self._turn_down_diverged(run.assignment.state, run, now)
            return effects
        effects = [
            each.judge(applied=partial.id in run.assignment.round.used)
            for partial, members in self._sealed.values()
            for each in members
        ]
        effects += [each.judge(applied=False) for each in self._waiting.values()]
        self._waiting, self._sealed, self._base = {}, {}, run.version
        self._forecasts.end_round()
        return effects + self._step_sums(sums.RoundEnded(), run, now)

    def _obey_cutoff(self, run: RunFacts, now: float) -> Effects:
        return (
            self._step_sums(sums.Cutoff(), run, now) if run.assignment and run.assignment.round.cutoff else []
        )

    def _turn_down_diverged(self, state: int, run: RunFacts, now: float) -> Effects:
        """`state` is the digest on record for this round's version, or 0 if there is none yet."""
        effects: Effects = []
        if not state:
            return effects
        for partial, members in list(self._sealed.values()):
            if partial.state != state:
                del self._sealed[partial.id]
                effects += [Withdraw(partial.id), *(each.judge(applied=False) for each in members)]
        for trainer, each in list(self._waiting.items()):
            if each.gradient.state != state and trainer in self._waiting:  # or it has just been sealed
                effects.append(self._waiting.pop(trainer).judge(applied=False))
                effects += self._step_sums(sums.DraftDropped(trainer), run, now)
        return effects

    def _step_sums(self, event: sums.Event, run: RunFacts, now: float) -> Effects:
        effects: Effects = []
        sealed = len(self._sealed)
        for effect in self._sums.step(event, now):
            if isinstance(effect, Seal):
                self._seal(effect, run.me)
                continue
            effects.append(StatusChanged() if isinstance(effect, Report) else effect)
            if isinstance(effect, Stream) and effect.partial != self._streaming:
                self._streaming = effect.partial
                plan = run.assignment.round.plan if run.assignment else None
                if plan is None or (run.me, effect.partial) not in plan.partials:
                    effects.append(StatusChanged())  # the leader may be putting the plan off until now
            elif isinstance(effect, Withdraw):
                effects.append(StatusChanged())
        return [*effects, ReportSealed()] if len(self._sealed) > sealed else effects

    def _seal(self, seal: Seal, me: int) -> None:
        members = [self._waiting.pop(trainer) for trainer in seal.trainers]
        fresh, carried = recorded_parts(each.batch for each in members)
        recorded = fresh + carried
        partial = PartialSum(
            seal.partial,
            me,
            seal.state,
            [each.as_contribution() for each in members],
            fresh=sum(len(part.span) for part in recorded),
            fresh_bytes=sum(stop - start for part in recorded for start, stop in part.extents),
            receipt=self._forecasts.seal(tuple(seal.trainers), [part.span for part in recorded]),
            redone=sum(len(part.span) for part in recorded if part.is_redone),
            carried=sum(len(part.span) for part in carried),
            carried_spans=len(carried),
            measures=pool(some for each in members for some in (each.gradient.measures, each.batch.measures)),
        )
        self._sealed[partial.id] = partial, members
