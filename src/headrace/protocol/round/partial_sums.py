"""Which of a node's gradients are summed together, so that the node sends one vector a round.

A trainer opens a *draft* when it starts to compute, writes it during the backward pass, and submits it at
`step`. The drafts of one node form a *partial sum* (`PartialSum` in messages and the ledger), which is
announced to the leader before any of it exists, so that the plan is there when the first slice is.

    FORMING     members may come and go, because nothing has left the node
    STREAMING   slices leave as soon as every member has written them; losing a member withdraws the id (I6)
    SEALED      every member has submitted; it stays as it is until the round is decided (I7)
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from enum import Enum, auto

from headrace.core.messages import Announcement
from headrace.core.stretches import Stretches
from headrace.protocol.effects import Buffer, PartialSumEffect, Report, Seal, Stream, Wake, Withdraw
from headrace.protocol.round.strikes import Course, DraftProgress

LEAST_WAIT_S, WAIT_SHARE = 0.005, 0.1  # of a gradient's usual time: how long to wait for a trainer to start
LATE_SHARE = 0.5  # of that time: a draft that is due this much later than the rest travels alone
EARLY_S = 0.002  # a timer may fire so much too soon
SLIP_GROWTH = 1.3  # from one report of a slip to the next


@dataclass(slots=True)
class DraftOpened:
    trainer: int
    state: int  # the digest of the replica that computes it
    slot: Buffer
    usual_s: float  # how long this trainer takes for a gradient, or 0 if that is not known
    misses: int  # its gradients that have missed in a row
    others_expected: bool  # another trainer of this node is about to open one
    nbytes: int = 0  # of its batch


@dataclass(slots=True)
class DraftWritten:
    trainer: int
    samples: int
    ranges: list[tuple[int, int]]


@dataclass(slots=True)
class DraftSubmitted:
    """Only for a draft that `is_whole`."""

    trainer: int


@dataclass(slots=True)
class DraftDropped:
    trainer: int


@dataclass(slots=True)
class Cutoff:
    """The leader waits no longer: what has been submitted must be sealed without the rest."""


@dataclass(slots=True)
class RoundEnded:
    pass


@dataclass(slots=True)
class Woken:
    pass


Event = DraftOpened | DraftWritten | DraftSubmitted | DraftDropped | Cutoff | RoundEnded | Woken


class SumPhase(Enum):
    FORMING = auto()
    STREAMING = auto()
    SEALED = auto()


@dataclass(slots=True, eq=False)
class _Draft:
    opened: DraftOpened
    due_at: float
    progress: DraftProgress
    samples: int = 0
    written: Stretches = field(default_factory=Stretches)
    submitted: bool = False


@dataclass(slots=True, eq=False)
class _Partial:
    id: int
    members: list[_Draft]
    hold_until: float  # it stays FORMING until then, for a trainer that is about to start
    phase: SumPhase = SumPhase.FORMING
    streamed: int = 0  # elements
    told_slip_s: float = 0.0


class PartialSums:
    def __init__(self, first_id: int) -> None:
        self._next_id = first_id
        self._drafts: dict[int, _Draft] = {}  # by trainer, until they are sealed
        self._partials: list[_Partial] = []  # those that are not sealed
        self._course = Course()
        self._look_at = 0.0  # for slips

    def step(self, event: Event, now: float) -> list[PartialSumEffect]:
        effects: list[PartialSumEffect] = []
        match event:
            case DraftOpened(trainer):
                self._drop(trainer, now, effects)
                progress = DraftProgress(self._course, event.usual_s, now)
                self._drafts[trainer] = draft = _Draft(event, now + event.usual_s, progress)
                self._join(draft, now + _wait_s(draft) if event.others_expected else now, effects)
            case DraftWritten(trainer, samples, ranges) if trainer in self._drafts:
                draft = self._drafts[trainer]
                draft.samples = draft.samples or samples
                for lo, hi in ranges:
                    draft.written.add(lo, hi)
                draft.progress.note_write(draft.written.elements, now)
            case DraftSubmitted(trainer):
                draft = self._drafts[trainer]
                draft.submitted = True
                draft.progress.note_submitted(now)
                if self._partial_of(draft) is None:  # a cutoff left it out, but the round is still open
                    self._join(draft, now, effects)
            case DraftDropped(trainer):
                self._drop(trainer, now, effects)
            case Cutoff():
                for partial in list(self._partials):
                    if submitted := [draft for draft in partial.members if draft.submitted]:
                        self._reform(partial, submitted, now, effects)
            case RoundEnded():
                self._drafts, self._partials = {}, []
            case Woken() if now > self._look_at - EARLY_S:
                self._look_at = 0.0
        for partial in self._partials:
            self._advance(partial, now, effects)
        self._partials = [partial for partial in self._partials if partial.phase is not SumPhase.SEALED]
        return effects + self._watch_for_slips(now)

    def _watch_for_slips(self, now: float) -> list[PartialSumEffect]:
        effects: list[PartialSumEffect] = []
        for partial in self._partials:
            members = [draft.progress for draft in partial.members]
            if not all(draft.opened.usual_s and not draft.submitted for draft in partial.members):
                continue
            news_s = max(SLIP_GROWTH * partial.told_slip_s, *(each.least_slip_s for each in members))
            if (at := max(each.slips_at(news_s) for each in members)) <= now:
                partial.told_slip_s = max(news_s, _slip_s(partial.members, now))
                effects.append(Report())
                at = max(each.slips_at(SLIP_GROWTH * partial.told_slip_s) for each in members)
            if not now < self._look_at <= at:
                self._look_at = at
                effects.append(Wake(at))
        return effects

    def is_whole(self, trainer: int, samples: int, elements: int) -> bool:
        """Whether this trainer's draft is all there, weighted by that many samples."""
        draft = self._drafts.get(trainer)
        return draft is not None and draft.samples == samples and draft.written.covers(0, elements)

    def announcements(
        self, now: float, elements: int, receipt_of: Callable[[tuple[int, ...]], bytes] = lambda _: b""
    ) -> list[Announcement]:
        """`receipt_of` gives the one that a partial sum of those trainers is likely to have."""
        return [
            Announcement(
                partial.id,
                partial.members[0].opened.state,
                trainers=len(partial.members),
                submitted=sum(draft.submitted for draft in partial.members),
                due_in_s=_due_in_s(partial.members, now),
                progress=min(1.0, partial.streamed / elements),
                misses=max(draft.opened.misses for draft in partial.members),
                nbytes=max(draft.opened.nbytes for draft in partial.members),
                slip_s=_slip_s(partial.members, now),
                receipt=receipt_of(tuple(draft.opened.trainer for draft in partial.members)),
            )
            for partial in self._partials
        ]

    def _partial_of(self, draft: _Draft) -> _Partial | None:
        return next((partial for partial in self._partials if draft in partial.members), None)

    def _join(self, draft: _Draft, hold_until: float, effects: list[PartialSumEffect]) -> None:
        for partial in self._partials:
            if partial.phase is not SumPhase.FORMING:  # I6: the slices that have left would lack a newcomer
                continue
            if _belong_together(partial.members[0], draft):
                partial.members.append(draft)
                partial.hold_until = min(partial.hold_until, hold_until)
                return
        self._open([draft], hold_until)

    def _open(self, members: list[_Draft], hold_until: float) -> None:
        self._next_id += 1
        self._partials.append(_Partial(self._next_id, members, hold_until))

    def _drop(self, trainer: int, now: float, effects: list[PartialSumEffect]) -> None:
        if (draft := self._drafts.pop(trainer, None)) and (partial := self._partial_of(draft)):
            rest = [member for member in partial.members if member is not draft]
            # A trainer whose gradient changed after its hook opens another draft at once, so wait for that.
            self._reform(partial, rest, now + LEAST_WAIT_S, effects)

    def _reform(
        self, partial: _Partial, members: list[_Draft], hold_until: float, effects: list[PartialSumEffect]
    ) -> None:
        if (
            members
            and partial.phase is SumPhase.FORMING  # I6: a sum cannot be un-added, so its id cannot be kept
        ):
            partial.members, partial.hold_until = members, min(partial.hold_until, hold_until)
            return
        self._partials.remove(partial)
        effects.append(Withdraw(partial.id))
        if members:
            self._open(members, hold_until)

    def _advance(self, partial: _Partial, now: float, effects: list[PartialSumEffect]) -> None:
        members = partial.members
        written = Stretches.common([draft.written for draft in members])
        if written.elements > partial.streamed:
            if partial.phase is SumPhase.FORMING and now < partial.hold_until:
                return effects.append(Wake(partial.hold_until))
            partial.phase, partial.streamed = SumPhase.STREAMING, written.elements
            slots, samples = [draft.opened.slot for draft in members], sum(draft.samples for draft in members)
            effects.append(Stream(partial.id, slots, samples, written))
        if all(draft.submitted for draft in members):
            partial.phase = SumPhase.SEALED
            trainers = [draft.opened.trainer for draft in members]
            effects.append(Seal(partial.id, members[0].opened.state, trainers))
            for trainer in trainers:
                del self._drafts[trainer]


def _wait_s(draft: _Draft) -> float:
    return max(LEAST_WAIT_S, WAIT_SHARE * draft.opened.usual_s)


def _belong_together(first: _Draft, draft: _Draft) -> bool:
    if first.opened.state != draft.opened.state:  # I3: gradients from different weights are never added
        return False
    usual_s = min(first.opened.usual_s, draft.opened.usual_s)
    return not usual_s or abs(draft.due_at - first.due_at) <= max(4 * LEAST_WAIT_S, LATE_SHARE * usual_s)


def _slip_s(members: list[_Draft], now: float) -> float:
    """The least, since a strike takes them all. One trainer of several is left to the cutoff."""
    return min(0.0 if draft.submitted else draft.progress.slip_s(now) for draft in members)


def _due_in_s(members: list[_Draft], now: float) -> float | None:
    known = [draft.due_at for draft in members if draft.opened.usual_s]
    return max(0.0, max(known) - now) if known else None
