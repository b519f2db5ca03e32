"""Panels: held-out samples that are scored again after each checkpoint, so that checkpoints can be compared.

A stager has one for each of its trainers. A panel is what some evaluation drew, with the losses that versions
have had on it. It must not stand only for the run's start, so once the held-out samples have grown enough, a
new draw takes its place. That version is scored on both, which links the two (protocol/log/grades.py).
The rarer checkpoints are, the larger that draw can be for the same share of the trainers' time.

Panels take their room from the held-out reservoir, since they keep samples that it may let go.
"""

import math
from dataclasses import dataclass, field
from typing import Self

from headrace.core.columns import Columns
from headrace.core.messages.assignment import RecoveryOrders
from headrace.core.samples import Span
from headrace.core.stored.forgetting import ForgottenSteps
from headrace.core.stored.records import Comparison, Evaluated
from headrace.stager.samples.blocks import Draw, StoredBlock
from headrace.stager.samples.held_out import HeldOutReservoir
from headrace.stager.view import View

OUTGROWN = (
    1.25  # times the held-out samples that a panel was drawn from: see journal/comparing-checkpoints.md
)
EVALUATIONS_PER_SIZE, LARGEST_SIZE = 4, 8  # a panel's size is in evaluations
ROOM_SHARE = 1 / 3  # of the room for held-out samples
MOST_DEATHS = 2  # in a row, of trainers that were scoring it


@dataclass(eq=False)
class Panel:
    draws: list[Draw] = field(default_factory=list)
    scores: list[Evaluated] = field(default_factory=list)  # the last two, as the last may yet be outvoted
    drawn_from: float = 0.0  # so many held-out samples
    size: int = 1
    evaluations: int = 0  # since it was last scored
    lent_for: int = -1  # the last version
    is_due: bool = True  # there has been a checkpoint since it was last scored
    deaths: int = 0


class Panels:
    def __init__(self, view: View, reservoir: HeldOutReservoir, former: Self | None = None) -> None:
        self._view, self._reservoir = view, reservoir
        self.room_bytes = reservoir.capacity  # which they share with the reservoir
        self._panels: list[Panel] = former._panels if former else []
        self._is_saving = False
        self._saved: tuple[int, tuple[int, int]] | None = None  # the latest commit and restore

    @property
    def most_bytes(self) -> float:
        """Of one panel, though it may always have one sample."""
        return ROOM_SHARE * self.room_bytes / len(self._panels)

    @property
    def own_bytes(self) -> int:
        """Of the samples that only panels have."""
        blocks = {draw.block for panel in self._panels for draw in panel.draws}
        return sum(block.nbytes for block in blocks if block not in self._reservoir)

    def follow(self, recovery: RecoveryOrders) -> None:
        """A quick save may show only by its commit. A checkpoint that is restored may still lack a score."""
        saved = recovery.committed, recovery.restore
        if recovery.is_saving or (saved != self._saved and not self._is_saving):
            for panel in self._panels:
                panel.is_due = True
        self._saved, self._is_saving = saved, recovery.is_saving

    def lend(self, version: int) -> Panel | None:
        """The next that no trainer has had for this version, if it is due."""
        if not (panel := next((each for each in self._panels if each.lent_for < version), None)):
            if len(self._panels) >= self._view.trainers:
                return None
            self._panels.append(panel := Panel())
        panel.lent_for, panel.evaluations = version, panel.evaluations + 1
        return panel if panel.is_due else None

    def next_size(self, panel: Panel) -> int:
        """That of the draw which is to take its place now, or 0 if it stays."""
        size = max(panel.size, min(panel.evaluations // EVALUATIONS_PER_SIZE, LARGEST_SIZE))
        is_outgrown = self._held_out() >= OUTGROWN * panel.drawn_from or size >= 2 * panel.size
        return size if is_outgrown or not panel.scores else 0

    def compare(self, panel: Panel, score: Evaluated | None) -> Comparison | None:
        """`score` is on the panel's samples, if it has any."""
        panel.is_due, panel.deaths, panel.evaluations = self._is_saving, 0, 0
        if not (score and panel.scores and math.isfinite(score.loss)):
            return None
        earlier = panel.scores[-1]
        panel.scores = [earlier, score]
        return Comparison(earlier.version, earlier.loss, score.loss, score.samples)

    def renew(self, panel: Panel, draws: list[Draw], size: int, score: Evaluated) -> Comparison | None:
        """With the samples that gave this score. Returns the start of a series, if it had none before."""
        is_first = not panel.scores
        if not (math.isfinite(score.loss) and (is_first or panel.scores[-1].version == score.version)):
            return None
        try:
            panel.draws = [*map(self._apart, draws)]
        except MemoryError:
            return None
        panel.scores, panel.size, panel.drawn_from = [score], size, self._held_out()
        return Comparison(score.version, score.loss, score.loss, score.samples) if is_first else None

    def forget(self, version: int, state: int) -> None:
        """The replica that gave these scores had gone wrong."""
        for panel in self._panels:
            panel.scores = [each for each in panel.scores if (each.version, each.state) != (version, state)]

    def note_death(self, panel: Panel) -> None:
        panel.deaths += 1
        if panel.deaths >= MOST_DEATHS:
            panel.draws, panel.scores = [], []

    def give_up(self, suspects: Span) -> None:
        """Any panel that has some of these samples, which may be what kills trainers."""
        for panel in self._panels:
            spans = (draw.span for draw in panel.draws if draw.block.span.put == suspects.put)
            if any(span.lo < suspects.hi and suspects.lo < span.hi for span in spans):
                panel.draws, panel.scores = [], []

    def give_up_forgotten(self, steps: ForgottenSteps) -> None:
        for panel in self._panels:
            if any(draw.block.is_in(steps) for draw in panel.draws):
                panel.draws, panel.scores = [], []

    def _held_out(self) -> float:
        return sum(map(self._reservoir.due, range(len(self._reservoir.strata))))

    def _apart(self, draw: Draw) -> Draw:
        """A few samples must not keep their whole block in memory."""
        columns, count = draw.block.columns, draw.hi - draw.lo
        if count == len(draw.block.span):
            return draw
        data, at = self._view.memory.take(draw.nbytes), 0
        for piece in columns.cut(draw.lo, draw.hi):
            data[at : at + len(piece)] = piece
            at += len(piece)
        luck = self._view.host.random.random()
        block = StoredBlock(draw.span, Columns(columns.schema, count, data), 0, 0.0, 0.0, luck, [])
        block.attempt = draw.block.attempt
        return Draw(block, 0, count, False)
