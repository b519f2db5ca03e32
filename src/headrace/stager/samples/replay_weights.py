"""Weights for replay, which give each stretch of time its share of the batches, however little was kept.

Under overload every step gets about the same time of the trainers, so a burst has less than its share of the
fresh samples, and so has a step that came while the trainers were slow. A stager tallies, by the time of the
put, how many samples those that reach it stand for, and how many it keeps. Replays are drawn in proportion to
the first. For a while they also make up for the fresh samples that a stretch lacked, or had too many of.

It goes by stretches, and not by each sample's chance, because that is not known until long after a sample's
use while the load is in doubt. Nothing is weighted until something is thinned, or the load is in doubt.
A sample that is dropped for a cause of its own, such as a `skip`, counts as kept, so no other stands for it.
See journal/replay-weights.md.
"""

import math
from bisect import bisect_right
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

STRETCH_S = 1.0
MOST_STRETCHES, LEFT_BY_MERGING = 512, 384
PRIOR_SAMPLES = 2  # of the usual weight in each stretch, since a few samples show little
MOST_WEIGHT = 16.0  # or a few samples would be learnt by heart
MAKE_UP = 2.5  # 1 would do in an endless run, and if LEAST_PART never held it back
LEAST_PART = 0.25  # of its share, that a stretch keeps while others are made up for

Floats = NDArray[np.float64]
Weigh = Callable[[Floats], Floats]  # from the times of puts to weights, whose mean over all that is kept is 1


@dataclass(slots=True)
class Stretch:
    start: float
    stop: float
    offered: float = 0.0  # times the weights of the drop policy
    kept: int = 0
    waiting: int = 0  # of those kept


@dataclass(frozen=True)
class Loads:
    """How many samples were offered for each that was kept. A saved or copied sample carries that."""

    usual: float = 1.0
    starts: Sequence[float] = (-math.inf,)
    fair: Sequence[float] = (1.0,)  # each stretch's, over the usual

    def at(self, born: float) -> float:
        return self.usual * self.fair[max(0, bisect_right(self.starts, born) - 1)]

    def weights(self, loads: Floats) -> Floats:
        """For samples that came with these loads."""
        return np.clip(loads / self.usual, 1 / MOST_WEIGHT, MOST_WEIGHT)


class ReplayWeights:
    def __init__(self, replay_share: float) -> None:
        # The fresh samples for each replay. But few replays cannot make up for many fresh samples: they would
        # all go to a burst, and the rest of the run would be forgotten. So the fewer, the less they try.
        self._make_up = MAKE_UP * min(replay_share, 1 - replay_share) / max(replay_share, 1 - replay_share)
        self._stretches: list[Stretch] = []
        self._starts: list[float] = []
        self._offered = 0.0  # in all stretches, without the weights of the drop policy
        self.has_lost = False
        self.loads = Loads()  # as of the last `weigh`

    def note_held(self, born: float, more: int, chance: float, weight: float) -> None:
        """Samples have come or, if negative, have been handed on."""
        stretch = self._stretch(born)
        stretch.offered += more * weight / chance
        stretch.kept += more
        self._offered += more / chance
        self.has_lost |= chance < 1

    def note_dropped(self, born: float, samples: int) -> None:
        self._stretch(born).kept -= samples
        self.has_lost = True

    def note_waiting(self, born: float, more: int) -> None:
        self._stretch(born).waiting += more

    def let_waiting_go(self) -> None:
        """As if they had been handed on."""
        before = sum(each.offered for each in self._stretches)
        for stretch in (each for each in self._stretches if each.waiting):
            left = max(0, stretch.kept - stretch.waiting)
            stretch.offered, stretch.kept, stretch.waiting = (
                stretch.offered * left / max(1, stretch.kept),
                left,
                0,
            )
        if before > 0:
            self._offered *= sum(each.offered for each in self._stretches) / before

    def weigh(self, unlikely_before: float | None) -> Weigh | None:
        """What is still unseen of puts before that time does not count as kept. None if all weigh alike."""
        if not self._stretches or (unlikely_before is None and not self.has_lost):
            return None
        rows = [(each.start, each.stop, each.offered, each.kept, each.waiting) for each in self._stretches]
        starts, stops, offered, kept, waiting = np.array(rows, np.float64).T
        if unlikely_before is not None:
            kept = kept - waiting * (stops <= unlikely_before)
        if kept.sum() <= 0 or not (offered := np.maximum(offered, 0)).any():
            return None
        fair = _fair_weights(offered, kept)
        if self.has_lost:
            self.loads = Loads(max(1.0, self._offered / float(kept.sum())), starts.tolist(), fair.tolist())
        # A sample's replays add up as the logarithm of the run's length, so what makes up for it must fade.
        made_up = self._make_up * (fair - 1) * kept.cumsum() / kept.sum()
        weights = np.clip(np.maximum(fair + made_up, LEAST_PART * fair), 1 / MOST_WEIGHT, MOST_WEIGHT)
        weights *= kept.sum() / (weights * kept).sum()

        def of(births: Floats) -> Floats:
            places = np.searchsorted(starts, births, "right") - 1
            return np.where((places >= 0) & (births < stops[places]), weights[places], 1.0)

        return of

    def _stretch(self, born: float) -> Stretch:
        place = bisect_right(self._starts, born)
        if place and born < self._stretches[place - 1].stop:
            return self._stretches[place - 1]
        if len(self._stretches) >= MOST_STRETCHES:
            self._merge()
            return self._stretch(born)
        start = born // STRETCH_S * STRETCH_S
        self._starts.insert(place, start)
        self._stretches.insert(place, Stretch(start, start + STRETCH_S))
        return self._stretches[place]

    def _merge(self) -> None:
        """Joins the neighbours whose weights differ least, so that a burst stays apart in a long run."""
        stretches = self._stretches
        offered, kept = np.array([(max(0.0, each.offered), each.kept) for each in stretches]).T
        kept = np.maximum(kept - [each.waiting / 2 for each in stretches], 1)
        errors = np.diff(_fair_weights(offered + 1, kept)) ** 2 / (1 / kept[:-1] + 1 / kept[1:])
        for place in sorted(errors.argsort(kind="stable")[: len(stretches) - LEFT_BY_MERGING], reverse=True):
            first, second = stretches[place], stretches.pop(place + 1)
            first.stop, first.offered = second.stop, first.offered + second.offered
            first.kept, first.waiting = first.kept + second.kept, first.waiting + second.waiting
        self._starts = [each.start for each in stretches]


def _fair_weights(offered: Floats, kept: Floats) -> Floats:
    weights: Floats = (offered * kept.sum() / offered.sum() + PRIOR_SAMPLES) / (kept + PRIOR_SAMPLES)
    return weights
