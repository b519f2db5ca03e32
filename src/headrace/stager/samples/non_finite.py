"""Samples that hold NaN or infinity, and whether those are what gets gradients refused.

Such a sample is *tainted*, which says nothing yet: an ocean model puts NaN for land, and its script masks it.
So no sample is looked at until a gradient is refused or a score is not finite, and none is dropped untried.

A *source* is a rank and a kind. A refusal is a *strike* against each source that had tainted samples in the
batch. Those are dropped, and the others are served again. After two strikes a source's tainted samples get a
*trial*: a batch with no other fresh samples. If that is refused too, the source is *guilty*, and its tainted
samples wait until they fill most of a batch, so that few gradients are wasted on them. A gradient that is
applied, with tainted samples in it, clears their sources.

Other samples are judged one by one. Two refusals make a suspect of an untainted one, and of a tainted replay;
one is enough for a replay if nothing else explains it. A suspect's next batch is its trial, and has no other
tainted samples that might be at fault. If that is refused, the sample is dropped, or is replayed no more.
"""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from headrace.core.columns import LENGTH, Array, Columns, parse_schema
from headrace.core.messages.samples import Death
from headrace.stager.samples import deaths
from headrace.stager.samples.blocks import Draw, StoredBlock

Source = tuple[int, str]
SUSPECT, GUILTY = 2, 3  # strikes of a source, or refusals of a sample
ALONE_EVERY = 8  # trials of the guilty. More would waste gradients on those that deserve it.


def source_of(block: StoredBlock) -> Source:
    return block.span.put.rank, block.span.put.kind


def taints(columns: Columns, lo: int, hi: int) -> NDArray[np.bool_]:
    """For each of these samples, whether it is tainted."""
    fields, pieces, found = parse_schema(columns.schema), columns.cut(lo, hi), np.zeros(hi - lo, bool)
    lengths = iter(pieces)  # those of the ragged fields come first
    for field, piece in zip(fields, pieces[len(pieces) - len(fields) :], strict=True):
        rows = next(lengths).view(LENGTH) if field.ragged else None
        for values in _floats(piece.view(field.dtype)) if len(piece) else ():
            bad = ~np.isfinite(values).reshape(len(piece) // field.item_bytes, -1).all(axis=1)
            found[bad if rows is None else np.searchsorted(rows.cumsum(), np.flatnonzero(bad), "right")] = (
                True
            )
    return found


def _floats(values: Array) -> Iterator[Array]:
    for name in values.dtype.names or ():
        yield from _floats(values[name])
    if values.dtype.kind in "fc" and values.size:
        yield values


def sort_out(draws: list[Draw]) -> tuple[list[Draw], dict[Source, list[Draw]]]:
    """The untainted samples, and the tainted ones by their sources."""
    clean: list[Draw] = []
    tainted: defaultdict[Source, list[Draw]] = defaultdict(list)
    for draw in draws:
        found = taints(draw.block.columns, draw.lo, draw.hi)
        starts: list[Any] = [0, *(np.flatnonzero(np.diff(found)) + 1).tolist()]
        for start, stop in zip(starts, [*starts[1:], len(found)], strict=True):
            piece = replace(draw, lo=draw.lo + start, hi=draw.lo + stop)
            (tainted[source_of(draw.block)] if found[start] else clean).append(piece)
    return clean, dict(tainted)


def by_refusals(draws: list[Draw], least: int) -> tuple[list[Draw], list[Draw]]:
    """The samples that have been in fewer refused batches than this since their last use, and the others."""
    fewer: list[Draw] = []
    others: list[Draw] = []
    for draw in draws:
        for lo, hi, count in deaths.counts(draw.block.refusals, draw.lo, draw.hi):
            (fewer if count < least else others).append(replace(draw, lo=lo, hi=hi))
    return fewer, others


def joined(tainted: dict[Source, list[Draw]]) -> list[Draw]:
    return [draw for draws in tainted.values() for draw in draws]


class Verdicts(NamedTuple):
    """On the samples of a refused batch."""

    dropped: list[Draw]
    again: list[Draw]  # to be served
    withheld: list[Draw]  # replays


class Strikes:
    def __init__(self) -> None:
        self._counts: dict[Source, int] = {}  # since its tainted samples were last in an applied gradient
        self._first_steps: dict[Source, int] = {}  # of those that were refused
        self.guilty: dict[Source, int] = {}  # with that step
        self._refusals = 0
        self._in_a_row = 0  # refusals. They say nothing of replays while the weights may be at fault.

    @property
    def has_suspects(self) -> bool:
        """Whether any source's tainted samples are kept apart."""
        return any(count >= SUSPECT for count in self._counts.values())

    def note_refusal(self, draws: list[Draw]) -> Verdicts:
        """Samples whose use has been undone count as fresh."""
        fresh = [draw for draw in draws if draw.fresh or draw.is_redone]
        clean, tainted = sort_out(fresh)
        replays = joined(sort_out([draw for draw in draws if not (draw.fresh or draw.is_redone)])[1])
        self._refusals, self._in_a_row = self._refusals + 1, self._in_a_row + 1
        if not (tainted or replays):
            return Verdicts(fresh, [], [])
        withheld = self._judge_replays(replays, list(tainted))
        self._strike(tainted)
        self._hold_against(clean, self._refusals)
        again, failed = by_refusals(clean, GUILTY)
        return Verdicts(joined(tainted) + failed, again, withheld)

    def _judge_replays(self, replays: list[Draw], sources: list[Source]) -> list[Draw]:
        """Returns those that have failed a trial. `sources` are of the batch's tainted fresh samples."""
        if self._in_a_row > GUILTY or any(self._counts.get(source, 0) >= SUSPECT for source in sources):
            return []
        failed = by_refusals(replays, SUSPECT)[1] if self._in_a_row == 1 and not sources else []
        self._hold_against(replays, self._refusals)
        if not sources:
            self._hold_against(replays, -self._refusals)
        return failed

    def _hold_against(self, draws: list[Draw], refusal: int) -> None:
        for draw in draws:
            draw.block.refusals = deaths.noted(draw.block.refusals, Death(draw.lo, draw.hi, refusal))

    def _strike(self, tainted: dict[Source, list[Draw]]) -> None:
        for source, draws in tainted.items():
            count, step = self._counts.get(source, 0), min(draw.block.span.put.step for draw in draws)
            self._first_steps[source] = min(step, self._first_steps.get(source, step))
            if source in self.guilty or (count >= SUSPECT and len(tainted) == 1):
                self.guilty[source] = self._first_steps[source]
            self._counts[source] = GUILTY if source in self.guilty else min(count + 1, SUSPECT)

    def note_applied(self, draws: list[Draw]) -> None:
        self._in_a_row = 0
        if self._counts:
            struck = [draw for draw in draws if draw.fresh and source_of(draw.block) in self._counts]
            for source in sort_out(struck)[1]:
                del self._counts[source], self._first_steps[source]
                self.guilty.pop(source, None)

    def choose_guilty(self, draws: list[Draw]) -> tuple[list[Draw], list[Draw]]:
        """Those to try now, and the rest. Now and then it is one source alone, which can be cleared."""
        if self._refusals % ALONE_EVERY:
            return draws, []
        sources = sorted({source_of(draw.block) for draw in draws})
        chosen = sources[self._refusals // ALONE_EVERY % len(sources)]
        own = [draw for draw in draws if source_of(draw.block) == chosen]
        return own, [draw for draw in draws if source_of(draw.block) != chosen]

    def set_apart(self, draws: list[Draw]) -> tuple[list[Draw], dict[Source | None, list[Draw]]]:
        """The samples for an ordinary batch, and those for each trial. The guilty share one, under None."""
        usual: list[Draw] = []
        trials: defaultdict[Source | None, list[Draw]] = defaultdict(list)
        for draw in draws:
            if not draw.fresh or self._counts.get(source := source_of(draw.block), 0) < SUSPECT:
                usual.append(draw)
                continue
            clean, tainted = sort_out([draw])
            usual += clean
            if tainted:
                trials[None if source in self.guilty else source] += tainted[source]
        return usual, dict(trials)
