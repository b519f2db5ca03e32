"""Keeps held-out samples whose NaN the script does not mask (non_finite.py) out of scores and of saves.

A score that is not finite, of a batch with tainted samples, may be the fault of those or of the weights. It
is not recorded, and from then on each source's tainted samples are evaluated as a batch of their own. If only
such batches fail, the score is that of the others, and the samples are let go.
"""

import math

from headrace.stager.samples.blocks import Draw, StoredBlock, seen_draws, without
from headrace.stager.samples.chores import Chore
from headrace.stager.samples.non_finite import Source, Strikes, sort_out, source_of
from headrace.stager.samples.reservoir import Reservoir

SPOILT = "spoilt"  # the name of a chore, for which a save waits


def _tainted_in(block: StoredBlock) -> list[Draw]:
    return sort_out(seen_draws(block))[1].get(source_of(block), [])


class SpoiltScores:
    def __init__(self, held_out: Reservoir, strikes: Strikes) -> None:
        self._held_out, self._strikes = held_out, strikes
        self._is_wary = False  # a score has failed with tainted samples, and none with any has passed since
        self._spoilers: dict[Source, int] = {}  # as `Strikes.guilty`, but found by a score
        self._has_swept = False

    @property
    def guilty(self) -> dict[Source, int]:
        """By a gradient or by a score."""
        return self._spoilers | self._strikes.guilty

    @property
    def keeps_apart(self) -> bool:
        return bool(self._is_wary or self._spoilers or self._strikes.has_suspects)

    def apart(self, batches: list[list[Draw]]) -> list[list[Draw]]:
        """The same samples, with each source's tainted ones in batches of their own."""
        return [part for clean, bad in map(sort_out, batches) for part in (clean, *bad.values()) if part]

    def sound(self, batches: list[list[Draw]], losses: list[float], were_apart: bool) -> list[bool]:
        """Which batches count in the score. None does, if it cannot be told what has spoilt it.

        Any further losses are on a panel's samples, which have had finite ones before.
        """
        finite = [math.isfinite(loss) for loss in losses]
        passed, panel = finite[: len(batches)], finite[len(batches) :]
        if all(passed) and not were_apart:
            return passed
        tainted = [sort_out(batch)[1] for batch in batches]
        failed = [each for each, has_passed in zip(tainted, passed, strict=True) if not has_passed]
        if not (all(failed) and all(panel)):  # the weights are at fault
            return [True] * len(batches)
        if not (were_apart and any(passed)):
            self._is_wary = True
            return [False] * len(batches)
        for each, has_passed in zip(tainted, passed, strict=True):
            for source in each if has_passed else ():
                self._is_wary = False
                self._spoilers.pop(source, None)
        for source, draws in (item for each in failed for item in each.items()):
            self._spoilers.setdefault(source, min(draw.block.span.put.step for draw in draws))
            self._let_go(draws)
        return passed

    def less_the_guilty(self, draws: list[Draw]) -> list[Draw]:
        """For a follower, whose scores no stager sees."""
        guilty = self.guilty
        tainted = sort_out([draw for draw in draws if source_of(draw.block) in guilty])[1]
        return without(draws, [draw for each in tainted.values() for draw in each])

    def sweep(self, replays: Reservoir) -> None:
        """Before a save, lets go of the guilty sources' tainted samples that no evaluation has come upon.

        Those stay that are no later than a tainted sample which was trained on: the script masked it then.
        """
        if self.guilty and not self._has_swept:
            self._held_out.chores.begin(SPOILT, self._sweep(set(self.guilty), replays))
        self._has_swept = True

    def _sweep(self, guilty: set[Source], replays: Reservoir) -> Chore:
        tainted: list[list[Draw]] = []  # each block's
        masked: dict[Source, int] = {}  # the last such step; at first, the one before any that is held out
        for block in self._held_out.walk():
            if (source := source_of(block)) in guilty and (draws := _tainted_in(block)):
                tainted.append(draws)
                masked[source] = min(block.span.put.step - 1, masked.get(source, block.span.put.step))
            yield
        for block in replays.walk() if tainted else ():
            source, step = source_of(block), block.span.put.step
            if step > masked.get(source, step) and _tainted_in(block):
                masked[source] = step
            yield
        for draws in tainted:
            if (block := draws[0].block).span.put.step > masked[source_of(block)]:
                self._let_go(draws)
            yield

    def _let_go(self, draws: list[Draw]) -> None:
        by_block: dict[StoredBlock, list[Draw]] = {}
        for draw in draws:
            by_block.setdefault(draw.block, []).append(draw)
        for block, gone in by_block.items():
            self._held_out.take_out(block, gone)
