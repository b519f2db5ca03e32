"""Puts and steps whose samples all kill trainers, as those that are too large for their memory do.

To find each such sample by three deaths of its own (deaths.py) would take hours. So a put that two trainers
have died with, one after the other, is a *suspect*. It is served only in *trials*: one of its samples in a
batch with no other suspect, or two if one would be alone there. A gradient that is applied with any of it
clears it. If instead trainers die in the trials of three different samples, the rest of it is dropped.

A step may have thousands of puts. So a suspect makes its whole step one, with the same trials, which go to
the ranks that have failed the fewest. One that passes clears the step. Once three have failed, of more than
one rank, those puts are dropped; and once five ranks have, the step is.

Trainers may also die whatever they are served, so the trials have controls. A case has one trial at a time.
After a death in one it *rests*: the next goes only to a trainer that has since lived through several batches
without it, and each after more of them than the one before. So no two fall on the same batch of a
trainer's life. If a trainer dies during a rest, and not in any trial, the trials so far count for nothing.

Replays have cases of their own. Each stager decides for itself, and a handover carries what it has found.
"""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from headrace.core.messages.samples import FATAL_RANKS, FATAL_TRIALS
from headrace.core.samples import PutId, Span
from headrace.stager.samples import deaths
from headrace.stager.samples.blocks import Draw, StoredBlock

MOST_NOTED = 512  # cases
REST_GRADIENTS = 4  # for each trial that has failed


class StepOfKind(NamedTuple):
    member: int
    step: int
    kind: str
    attempt: tuple[int, int] | None  # its start and rewinds, since a repeat may be sound


Accused = tuple[PutId | StepOfKind, bool]  # and whether it is that one's fresh samples


@dataclass(slots=True)
class _Case:
    """Of a put or step that a trainer has died with, since it was last in an applied gradient."""

    is_retried: bool = False  # it has been served since
    is_suspect: bool = False
    is_fatal: bool = False
    lived: Counter[int] = field(default_factory=Counter)  # by trainer: gradients applied in this rest
    on_trial: Span | None = None  # the sample that was last tried, after a rest
    is_out: bool = False  # that sample is still in a batch
    tried_by: int = 0  # the trainer that was served it
    failed: set[tuple[PutId, int]] = field(default_factory=set)  # those samples, with their priorities

    def waits(self, trainer: int) -> bool:
        """Whether it is too soon for this trainer to have a trial."""
        return self.is_out or self.lived[trainer] < REST_GRADIENTS * len(self.failed)


class FatalPuts:
    def __init__(self, member_of: Callable[[int], int]) -> None:
        self._member_of = member_of
        self._cases: dict[Accused, _Case] = {}  # in the order of their latest deaths
        self.named: dict[PutId, None] = {}  # those of which samples were dropped for deaths, the latest last
        self.deaths_in_a_row = 0  # of trainers here, since a gradient was last applied
        self.has_control = True  # a gradient has been, since the last death here or in a handover
        self._last_dead = 0
        self._lent: set[tuple[PutId, int]] = (
            set()
        )  # samples in trials. A replay can be drawn again meanwhile.

    @property
    def has_cases(self) -> bool:
        return bool(self._cases)

    def accused(self, block: StoredBlock, fresh: bool) -> tuple[Accused, Accused]:
        """Its put, and its step."""
        put = block.span.put
        attempt = (block.attempt.start, block.attempt.rewinds) if block.attempt else None
        return (put, fresh), (StepOfKind(self._member_of(put.rank), put.step, put.kind, attempt), fresh)

    def _cases_of(self, block: StoredBlock, fresh: bool) -> list[_Case]:
        if not self._cases:
            return []
        return [self._cases[each] for each in self.accused(block, fresh) if each in self._cases]

    def is_suspect(self, draw: Draw) -> bool:
        return bool(self._cases) and any(case.is_suspect for case in self._cases_of(draw.block, draw.fresh))

    def turn(self, draw: Draw, trainer: int) -> tuple[bool, int]:
        """Whether its next trial should wait, and how many its put has failed."""
        cases = self._cases_of(draw.block, draw.fresh)
        failed = {each for case in cases for each in case.failed if each[0] == draw.block.span.put}
        return _first_of(draw.span) in self._lent or any(case.waits(trainer) for case in cases), len(failed)

    def has_failed(self, draw: Draw) -> bool:
        """Whether its first sample has had its trial, so that another death with it would show nothing."""
        return any(_first_of(draw.span) in case.failed for case in self._cases_of(draw.block, draw.fresh))

    def is_fatal(self, block: StoredBlock) -> bool:
        """Whether its fresh samples are to be dropped."""
        return bool(self._cases) and any(case.is_fatal for case in self._cases_of(block, fresh=True))

    def take_fatal_replays(self) -> set[Accused]:
        """Their cases are closed, since after a retrain they are replayed again."""
        fatal = {accused for accused, case in self._cases.items() if case.is_fatal and not accused[1]}
        for accused in fatal:
            del self._cases[accused]
        return fatal

    def note_other_death(self, draws: list[Draw], trainer: int) -> None:
        """Call it for each batch that a trainer has died with. It speaks for the cases not in it."""
        self.deaths_in_a_row += trainer != self._last_dead
        self.has_control, self._last_dead = False, trainer
        if any(case.tried_by == trainer for case in self._cases.values()):
            return
        held = {each for draw in draws for each in self.accused(draw.block, draw.fresh)}
        for accused, case in self._cases.items():
            if case.lived and accused not in held and not case.is_fatal:
                case.failed.clear()
                case.lived.clear()

    def note_death(self, draw: Draw) -> None:
        """Call it for each draw that a trainer has died with, once that is counted in its block."""
        put, step = self.accused(draw.block, draw.fresh)
        own = self._open(put)
        own.is_suspect |= own.is_retried or _has_suspects(draw.block, [(draw.lo, draw.hi)])
        if own.is_suspect:
            self._open(step).is_suspect = True
        tried = [case for case in self._cases_of(draw.block, draw.fresh) if case.on_trial == draw.span]
        for case in tried:
            case.failed.add(_first_of(draw.span))
            case.lived, case.on_trial = Counter(), None
        if len(own.failed) >= FATAL_TRIALS:
            self._convict(draw.block.span.put, draw.fresh)
        if tried and (whole := self._cases.get(step)):
            self._judge_step(whole, draw.fresh)

    def _judge_step(self, case: _Case, fresh: bool) -> None:
        ranks = {put.rank for put, _ in case.failed}
        case.is_fatal |= len(ranks) >= FATAL_RANKS
        if len(case.failed) >= FATAL_TRIALS and len(ranks) > 1:
            for put in sorted({put for put, _ in case.failed}, key=lambda put: put.rank):
                self._convict(put, fresh)

    def _convict(self, put: PutId, fresh: bool) -> None:
        case = self._open((put, fresh))
        case.is_suspect = case.is_fatal = True
        if fresh:
            self.name(put)

    def name(self, put: PutId) -> None:
        self.named[put] = None
        if len(self.named) > MOST_NOTED:
            del self.named[next(iter(self.named))]

    def failed(self, put: PutId) -> tuple[int, ...] | None:
        """As in Block."""
        if not ((case := self._cases.get((put, True))) and case.is_suspect):
            return None
        return tuple(sorted(priority for _, priority in case.failed)[:FATAL_TRIALS])

    def note_handed_over(self, block: StoredBlock, failed: tuple[int, ...] | None) -> None:
        """With deaths, or with what its put has failed."""
        put, step = self.accused(block, fresh=True)
        own, samples = self._open(put), {(block.span.put, priority) for priority in failed or ()}
        self.has_control &= not block.deaths
        if failed is None and not _has_suspects(block, block.unseen):
            return
        for case in own, self._open(step):
            if not case.failed >= samples:
                case.lived.clear()
            case.is_suspect, case.failed = True, case.failed | samples
        if len(own.failed) >= FATAL_TRIALS:
            self._convict(block.span.put, fresh=True)

    def _open(self, accused: Accused) -> _Case:
        """If there are too many, the oldest that is no suspect is forgotten, or else the oldest."""
        cases = self._cases
        case = cases.pop(accused, None) or _Case()
        if len(cases) >= MOST_NOTED:
            del cases[next((each for each in cases if not cases[each].is_suspect), next(iter(cases)))]
        cases[accused] = case
        return case

    def note_served(self, draws: list[Draw], trainer: int) -> None:
        self._lent.update(_first_of(draw.span) for draw in draws if draw.is_apart)
        noted = self._noted_in(draws)
        is_alone = len({draw.span.put for draw, case in noted if case.is_suspect}) == 1
        for draw, case in noted:
            case.is_retried = True
            if case.is_suspect and is_alone and not case.waits(trainer):
                case.on_trial, case.is_out, case.tried_by = draw.span, True, trainer

    def note_settled(self, draws: list[Draw]) -> None:
        """They are in no batch any more."""
        if self._lent:
            self._lent.difference_update(_first_of(draw.span) for draw in draws if draw.is_apart)
        for draw, case in self._noted_in(draws):
            case.is_out &= case.on_trial is not None and _first_of(draw.span) != _first_of(case.on_trial)

    def note_applied(self, draws: list[Draw]) -> None:
        self.deaths_in_a_row, self.has_control, self._last_dead = 0, True, 0
        for draw in draws if self._cases else ():
            for accused in self.accused(draw.block, draw.fresh):
                if accused in self._cases and not self._cases[accused].is_fatal:
                    del self._cases[accused]

    def note_lived(self, trainer: int) -> None:
        """A gradient of this trainer's has been applied."""
        for case in self._cases.values():
            if case.failed and not case.is_fatal:
                case.lived[trainer] += 1

    def _noted_in(self, draws: list[Draw]) -> list[tuple[Draw, _Case]]:
        if not self._cases:
            return []
        return [(draw, case) for draw in draws for case in self._cases_of(draw.block, draw.fresh)]


def _first_of(span: Span) -> tuple[PutId, int]:
    return span.put, span.lo


def _has_suspects(block: StoredBlock, ranges: list[tuple[int, int]]) -> bool:
    counts = (count for each in ranges for _, _, count in deaths.counts(block.deaths, *each))
    return max(counts, default=0) >= deaths.SERVED_APART
