"""Tells a training that diverges from one whose simulation has changed its regime.

Both raise the loss. But samples of the same size as before can make a model only about as bad as an untrained
one, and larger samples only as much worse as the square of their growth. So the loss has a *ceiling*, which
rises for a while whenever a field's range widens. A loss that stays above it is the model's own doing.

A loss that is not a square may stay below that ceiling however bad the model is. But a wrong rate also blows
the weights up, whereas a new regime needs them larger only by as much as its values are. So a loss that is no
longer good is a divergence too, if the weights have outgrown what the samples and slow growth explain, or
have surged: the samples' growth explains that only while it is recent.
journal/diverging.md has the rules that were tried, and how often this one is right.
"""

import math
from statistics import median_low

from msgspec import Struct, field

from headrace.core.monitoring.measures import MOST_FIELDS
from headrace.core.stored.records import Decision

WINDOW = 21  # versions, whose median loss is the *level*
ABOVE_WORST = 3.0  # the ceiling is so many times the highest level that the samples explain,
ABOVE_BEST = 300.0  # or the lowest, if that is more: a run may begin with weights that are already trained
FADING = 0.99  # of the allowance for growth, in each version
NEW_FIELD_GROWTH = 10.0  # for a field that had no range before
GOOD = 2.0  # a level that is within this factor of the usual is good
USUAL_RISE = 1.002  # the most in one version, so that a slow divergence does not become the usual
OUTGROWN = 4.0  # weights that are so many times as large as is explained
WEIGHTS_DRIFT = 1.005  # what is explained follows them by at most this factor in a version,
FREE_VERSIONS = 64  # but at once in the first versions, as they may begin at 0
SURGE, SURGE_SIZES = 3.0, 5  # by this factor among so many sizes in a row, which is 32 versions
REGAINED = 1.5  # weights that pass through 0 may come back to so many times their former size
STEADY, IF_STEADY = 1.05, 3.0  # with weights that have grown by no more, the ceiling is so much higher
HUGE = 1e150  # stands for a loss that is not finite


class Onset(Struct, array_like=True):
    last_good: int  # the last version before the loss began to rise, or -1
    good_loss: float


class LossWatch(Struct):
    """A fold of the versions' decisions."""

    recent: list[float] = field(default_factory=list)
    ranges: dict[int, tuple[float, float]] = field(
        default_factory=dict
    )  # by field: see core/monitoring/measures.py
    allowances: dict[int, float] = field(default_factory=dict)  # by field: the square of its recent growth
    worst: float = 0.0
    best: float = 0.0
    usual: float = 0.0
    last_good: int = -1
    onset: Onset | None = None  # while the training diverges
    weight_size: float = 0.0  # the latest
    explained_size: float = 0.0
    former_size: float = 0.0  # the largest that they have had, as far as that was explained
    sized_for: int = 0  # versions
    sizes: list[float] = field(default_factory=list)  # the latest
    # Of the samples' values, from one size to the next. They go twice as far back, since the weights lag.
    growths: list[float] = field(default_factory=lambda: [1.0])

    @property
    def level(self) -> float:
        return median_low(self.recent)

    @property
    def allowance(self) -> float:
        """The largest, and not their product: fields that grow together raise the loss only once."""
        return max([1.0, *self.allowances.values()])

    def divergence(self, gradients_are_refused: bool) -> Onset | None:
        """A loss may overflow in fewer versions than the level takes to follow, and then no more are made."""
        if not self.onset and gradients_are_refused and self.recent and self._is_too_high(self.recent[-1]):
            return Onset(self.last_good, self.usual)
        return self.onset

    @property
    def _ceiling(self) -> float:
        return self.allowance * max(ABOVE_WORST * self.worst, ABOVE_BEST * self.best)

    @property
    def _largest_size(self) -> float:
        surged = SURGE * min(self.sizes, default=HUGE) * math.prod(self.growths)
        return max(min(OUTGROWN * self.explained_size, surged), REGAINED * self.former_size)

    def _is_too_high(self, loss: float) -> bool:
        return loss > self._ceiling > 0

    def enter(self, decision: Decision) -> None:
        if decision.restores is None:
            self._follow_weights(decision.weight_size, self._allow_for(decision))
            self._judge(decision.version, min(decision.loss, HUGE) if decision.loss > -HUGE else HUGE)
            return
        self.weight_size, self.sizes = 0.0, []
        if self.onset and (decision.continues or -1) > self.last_good:
            return  # a retrain from weights that have blown up
        if decision.is_first_weights:  # perhaps of another model, with another loss
            self.sized_for, self.former_size = 0, 0.0
            self.recent, self.worst, self.last_good, self.onset = [], 0.0, decision.version, None
        elif decision.restores <= self.last_good:
            self.recent, self.last_good, self.onset = [], decision.version, None

    def _follow_weights(self, size: float, widening: float) -> None:
        self.growths[-1] = min(HUGE, self.growths[-1] * widening)
        if size:
            self.sizes = [*self.sizes[1 - SURGE_SIZES :], size] if self.sized_for >= FREE_VERSIONS else []
            self.growths = [*self.growths[1 - 2 * SURGE_SIZES :], 1.0]
        size = self.weight_size = size or self.weight_size
        self.sized_for += size > 0
        if self.sized_for < FREE_VERSIONS:
            self.explained_size = size
        elif size and not self.onset:
            least, most = self.explained_size / WEIGHTS_DRIFT, self.explained_size * WEIGHTS_DRIFT
            self.explained_size = min(HUGE, min(max(size, least), most) * widening)
            self.former_size = max(self.former_size, min(size, self.explained_size, *self.sizes))

    def _allow_for(self, decision: Decision) -> float:
        """Returns by what factor the samples' values have grown."""
        self._fade(FADING)
        before = self.allowance
        for name, low, high in decision.ranges:
            least, most = self.ranges.pop(name, (low, low))
            low, high = self.ranges[name] = min(low, least), max(high, most)
            if high > low and self.worst:
                growth = (high - low) / (most - least) if most > least else NEW_FIELD_GROWTH
                self.allowances[name] = min(HUGE, self.allowances.get(name, 1.0) * growth * growth)
        while len(self.ranges) > MOST_FIELDS:
            del self.ranges[next(iter(self.ranges))]
        return math.sqrt(self.allowance / before)

    def _fade(self, factor: float) -> None:
        faded = {name: each * factor for name, each in self.allowances.items() if name in self.ranges}
        self.allowances = {name: each for name, each in faded.items() if each > 1}

    def _judge(self, version: int, loss: float) -> None:
        if not self.worst:
            self.worst = self.best = abs(loss)
            self.usual = loss
        self.recent = [*self.recent[1 - WINDOW :], loss]
        if len(self.recent) < WINDOW:
            return
        level = self.level
        if is_good := level <= self.usual + (GOOD - 1) * abs(self.usual):
            self.last_good, self.onset = max(self.last_good, version - WINDOW), None
        if self.onset:
            return
        has_not_grown = 0 < self.weight_size <= STEADY * self.former_size
        if self._is_too_high(level / (IF_STEADY if has_not_grown else 1)) or (
            not is_good and self.weight_size > self._largest_size
        ):
            self.onset = Onset(self.last_good, self.usual)
            return
        unfaded = self.allowance / FADING**WINDOW if self.allowances else 1  # the level lags behind the loss
        if self.worst < level <= unfaded * self.worst:
            # The rise uses the allowance up, or a loss that explodes by steps would lift its own ceiling.
            ceiling, self.worst = self._ceiling, level
            self._fade(ceiling / self._ceiling)
        self.best = min(self.best, abs(level))
        self.usual = min(level, self.usual + (USUAL_RISE - 1) * abs(self.usual))
