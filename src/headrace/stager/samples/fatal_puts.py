"""Puts whose samples all kill trainers, as those of a step that is too large for their memory do.

To find each such sample by three deaths of its own (deaths.py) would take hours. So a put that two trainers
have died with, one after the other, is a *suspect*. It is served only in *trials*: one of its samples in a
batch with no other suspect, or two if one would be alone there. A gradient that is applied with any of it
clears it. If instead trainers die in the trials of three different samples, the rest of it is dropped.

Trainers may also die whatever they are served, so the trials have controls. A put has one trial at a time.
After a death in one it *rests*: the next goes only to a trainer that has since lived through several batches
without it, and the last after more of them than the one before. So the two never fall on the same batch of a
trainer's life. If a trainer dies during a rest, and not in any trial, the trials so far count for nothing.

Each stager decides for itself, and a handover carries what its giver has found.
"""

from collections import Counter
from dataclasses import dataclass, field

from headrace.core.messages.samples import FATAL_TRIALS
from headrace.core.samples import PutId, Span
from headrace.stager.samples import deaths
from headrace.stager.samples.blocks import Draw, StoredBlock

MOST_NOTED = 256  # puts. The oldest are forgotten.
REST_GRADIENTS = 4  # for each trial that has failed


@dataclass(slots=True)
class _Case:
    """Of a put that a trainer has died with, since it was last in an applied gradient."""

    is_retried: bool = False  # it has been served since
    is_suspect: bool = False
    lived: Counter[int] = field(default_factory=Counter)  # by trainer: gradients applied in this rest
    on_trial: Span | None = None  # the sample that was last tried, after a rest
    is_out: bool = False  # that sample is still in a batch
    tried_by: int = 0  # the trainer that was served it
    failed: set[int] = field(default_factory=set)  # those samples, by their priorities

    def waits(self, trainer: int) -> bool:
        """Whether it is too soon for this trainer to have a trial."""
        return self.is_out or self.lived[trainer] < REST_GRADIENTS * len(self.failed)


class FatalPuts:
    def __init__(self) -> None:
        self._cases: dict[PutId, _Case] = {}
        self.named: dict[PutId, None] = {}  # those of which samples were dropped for deaths, the latest last
        self.deaths_in_a_row = 0  # of trainers here, since a gradient was last applied
        self.has_control = True  # a gradient has been, since the last death here or in a handover
        self._last_dead = 0

    @property
    def has_cases(self) -> bool:
        return bool(self._cases)

    def is_suspect(self, put: PutId) -> bool:
        return bool(self._cases) and put in self._cases and self._cases[put].is_suspect

    def turn(self, put: PutId, trainer: int) -> tuple[bool, int]:
        """Whether its next trial should wait, and how many it has failed."""
        case = self._cases.get(put) or _Case()
        return case.waits(trainer), len(case.failed)

    def has_failed(self, span: Span) -> bool:
        """Whether that sample has had its trial, so that another death with it would show nothing."""
        return span.put in self._cases and span.lo in self._cases[span.put].failed

    def is_fatal(self, put: PutId) -> bool:
        return self.is_suspect(put) and len(self._cases[put].failed) >= FATAL_TRIALS

    def note_other_death(self, draws: list[Draw], trainer: int) -> None:
        """Call it for each batch that a trainer has died with. It speaks for the puts that were not in it."""
        self.deaths_in_a_row += trainer != self._last_dead
        self.has_control, self._last_dead = False, trainer
        if any(case.tried_by == trainer for case in self._cases.values()):
            return
        held = {draw.span.put for draw in draws if draw.fresh}
        for put, case in self._cases.items():
            if case.lived and put not in held and not self.is_fatal(put):
                case.failed.clear()
                case.lived.clear()

    def note_death(self, draw: Draw) -> None:
        """Call it for each fresh draw that a trainer has died with, once that is counted in its block."""
        case = self.note_earlier_deaths(draw.block)
        case.is_suspect |= case.is_retried
        if draw.span == case.on_trial:
            case.failed.add(draw.span.lo)
            case.lived, case.on_trial = Counter(), None
        if self.is_fatal(draw.span.put):
            self.named[draw.span.put] = None

    def note_earlier_deaths(self, block: StoredBlock) -> _Case:
        """Those that came with a block in a handover."""
        case, self.has_control = self._case_of(block.span.put), False
        counts = (count for each in block.unseen for _, _, count in deaths.counts(block.deaths, *each))
        case.is_suspect |= max(counts, default=0) >= deaths.SERVED_APART
        return case

    def failed(self, put: PutId) -> tuple[int, ...] | None:
        """As in Block."""
        return tuple(sorted(self._cases[put].failed)[:FATAL_TRIALS]) if self.is_suspect(put) else None

    def note_handed_over(self, put: PutId, failed: tuple[int, ...]) -> None:
        case = self._case_of(put)
        if not case.failed.issuperset(failed):
            case.lived.clear()
        case.is_suspect, case.failed = True, case.failed.union(failed)
        if self.is_fatal(put):
            self.named[put] = None

    def _case_of(self, put: PutId) -> _Case:
        for puts in self._cases, self.named:
            while len(puts) > MOST_NOTED:
                del puts[next(iter(puts))]
        return self._cases.setdefault(put, _Case())

    def note_served(self, draws: list[Draw], trainer: int) -> None:
        noted = self._noted_in(draws)
        is_alone = len({draw.span.put for draw, case in noted if case.is_suspect}) == 1
        for draw, case in noted:
            case.is_retried = True
            if case.is_suspect and is_alone and not case.waits(trainer):
                case.on_trial, case.is_out, case.tried_by = draw.span, True, trainer

    def note_settled(self, draws: list[Draw]) -> None:
        """They are in no batch any more."""
        for draw, case in self._noted_in(draws):
            case.is_out &= case.on_trial is not None and draw.span.lo != case.on_trial.lo

    def note_applied(self, draws: list[Draw]) -> None:
        self.deaths_in_a_row, self.has_control, self._last_dead = 0, True, 0
        for draw, _ in self._noted_in(draws):
            if not self.is_fatal(draw.block.span.put):
                self._cases.pop(draw.block.span.put, None)

    def note_lived(self, trainer: int) -> None:
        """A gradient of this trainer's has been applied."""
        for case in self._cases.values():
            if 0 < len(case.failed) < FATAL_TRIALS:
                case.lived[trainer] += 1

    def _noted_in(self, draws: list[Draw]) -> list[tuple[Draw, _Case]]:
        if not self._cases:
            return []
        return [
            (draw, case) for draw in draws if draw.fresh and (case := self._cases.get(draw.block.span.put))
        ]
