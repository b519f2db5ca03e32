"""How fast one trainer is: what a batch costs it, and whether it has been keeping up with the rounds.

A batch's time is taken to be `level * bytes**elasticity * (samples / bytes)**per_sample`. So an elasticity
of 1 is a cost in proportion to the batch, and 0 a fixed cost; `per_sample` is 0 if only the bytes matter, and
equals the elasticity if only the count does.

The exponents are fitted to the change from each batch to the next, and the level to the last few batches. A
node that slows down thus changes only its level. A fit to the times themselves would see smaller batches
taking as long as the large ones did before, and conclude that the cost is fixed.
"""

import math
from collections import deque
from dataclasses import dataclass, field
from itertools import pairwise
from statistics import median_low

RECENT = 5  # batches whose median sets the level, so that a pause or a warm-up does not
STEADY = 32  # batches whose median sets it, while the recent ones differ from that only by chance
BY_CHANCE = 2.2  # median deviations of one batch's time, which the median of the recent ones seldom exceeds
MEMORY = 0.99  # the weight that the fit of the exponents keeps from one batch to the next
PRIOR = 1.0, 0.5  # the exponents until batches have differed
PRIOR_WEIGHTS = 0.05, 0.02  # in squared logarithms of a change in size
LARGEST_SURPRISE = 0.5  # a logarithm. A time that changes by more, beyond what sizes explain, is cut to this.
LEAST_ELASTICITY, MOST_ELASTICITY = 0.3, 1.25
FEWEST_SAMPLES = 2  # however long they take, since BatchNorm refuses one
MOST_MISSES_IN_A_ROW = 2  # of a healthy trainer's gradients
EXTENSION_AFTER_MISSES = MOST_MISSES_IN_A_ROW + 1
EXTENSION_MARGIN, JOINING_MARGIN = 1.5, 1.25
FEW_GRADIENTS = 8  # between two absences: a handover may not arrive in their time
SKIP_AFTER_VERSIONS = 12  # that a trainer has lost to the run since it last loaded a snapshot
IN_STEP_GRADIENTS = 12


class Cost:
    def __init__(self) -> None:
        self.elasticity, self._per_sample = PRIOR
        self._level = 0.0  # its logarithm
        self._recent: deque[tuple[float, float, float]] = deque(maxlen=STEADY)  # logs of two sizes and a time
        self._sums = [0.0] * 5  # of the least-squares fit: xx, xz, zz, xy and zy
        self._largest = 0, 0  # the bytes and the samples of the largest batch that has been timed
        self._longest = 0, 0  # the samples and the bytes of the one with the most samples

    @property
    def can_shrink(self) -> bool:
        """Whether a smaller batch can be expected to take less time. A first batch says nothing."""
        return len(self._recent) > 1 and self.elasticity >= LEAST_ELASTICITY

    @property
    def most_bytes(self) -> int:
        return self._largest[0]

    @property
    def largest_s(self) -> float:
        """What the largest batch that it has had, in bytes or in samples, would take now."""
        return max(self.predict_s(self._largest[1], self._largest[0]), self.predict_s(*self._longest))

    def predict_s(self, samples: float, nbytes: float) -> float:
        """0 before any batch has been timed."""
        return math.exp(self._level + self._shape(*_logs(samples, nbytes))) if self._recent else 0.0

    def bytes_in(self, seconds: float, samples: float) -> float:
        """The bytes with which so many samples would take this long."""
        growth = math.log(seconds / self.predict_s(samples, 0)) / max(
            self.elasticity - self._per_sample, 1e-3
        )
        return samples * math.expm1(min(max(growth, 0.0), 60.0))

    def observe(self, samples: int, nbytes: int, seconds: float) -> None:
        now = *_logs(samples, nbytes), math.log(max(seconds, 1e-6))
        if len(self._recent) > 1:  # the first batch's time includes warming up
            self._fit(*(new - old for new, old in zip(now, self._recent[-1], strict=True)))
        self._recent.append(now)
        self._largest = max(self._largest, (nbytes, samples))
        self._longest = max(self._longest, (samples, nbytes))
        levels = [y - self._shape(x, z) for x, z, y in self._recent]
        recent, steady = median_low(levels[-RECENT:]), median_low(levels)
        chance = BY_CHANCE * median_low(abs(level - steady) for level in levels)
        self._level = steady if abs(recent - steady) <= chance else recent

    def _shape(self, x: float, z: float) -> float:
        return self.elasticity * x + self._per_sample * z

    def _fit(self, x: float, z: float, y: float) -> None:
        explained = self._shape(x, z)
        slack = LARGEST_SURPRISE + abs(x) + abs(z)  # the exponents themselves may be wrong by about 1
        y = min(max(y, explained - slack), explained + slack)
        terms = x * x, x * z, z * z, x * y, z * y
        self._sums = [MEMORY * total + term for total, term in zip(self._sums, terms, strict=True)]
        (xx, xz, zz, xy, zy), (x_weight, z_weight) = self._sums, PRIOR_WEIGHTS
        xx, xy = xx + x_weight, xy + x_weight * PRIOR[0]
        zz, zy = zz + z_weight, zy + z_weight * PRIOR[1]
        determinant = xx * zz - xz * xz
        self.elasticity = min(max((xy * zz - zy * xz) / determinant, 0.0), MOST_ELASTICITY)
        self._per_sample = min(max((zy * xx - xy * xz) / determinant, 0.0), self.elasticity)


class UpdateLag:
    """Whether a trainer is *outpaced*: it takes as long to apply an update as the run takes to make one.

    Such a trainer never reaches the current version by itself, so it never even misses a round. Slowing every
    round to its pace would make it a straggler. Instead it skips ahead by a snapshot whenever it has fallen
    well behind, and a round now and then waits while it applies the few updates that are left.

    One that is needed to check each step may skip none, so the run can go no faster than it does. Rounds then
    lose little by waiting for its gradients too. It is *in step* for a few, and then tries again by itself.
    """

    def __init__(self) -> None:
        self.is_outpaced = False  # until one of its gradients counts, or the last of those in step
        self.update_s = 0.0  # known if it is outpaced
        self.in_step_for = 0  # so many more gradients
        self._answers: deque[tuple[float, int]] = deque(maxlen=RECENT)  # when, and how far behind it was
        self._lag_at_load = 0

    def note_update(self, lag: int, has_more: bool, now: float) -> None:
        """Only while it `has_more` at hand is the time between two answers its own, and not the network's."""
        answers = self._answers
        if not has_more:
            return answers.clear()
        answers.append((now, lag))
        if len(answers) == RECENT and lag >= answers[0][1]:
            self.is_outpaced = True
            self.update_s = median_low(later[0] - earlier[0] for earlier, later in pairwise(answers))

    def note_load(self, lag: int) -> None:
        self._answers.clear()
        self._lag_at_load = lag

    def note_check(self, is_needed: bool, is_behind: bool) -> None:
        """`is_needed` if no second node has computed the step that it takes next."""
        if not is_needed:
            self.in_step_for = 0
        elif self.is_outpaced and is_behind:
            self.in_step_for = IN_STEP_GRADIENTS

    def note_hit(self) -> None:
        self.in_step_for = max(0, self.in_step_for - 1)
        self.is_outpaced = self.in_step_for > 0

    def is_hopeless(self, lag: int) -> bool:
        """Whether a snapshot would bring it much closer."""
        return self.is_outpaced and lag >= self._lag_at_load + SKIP_AFTER_VERSIONS


class Joining:
    """Whether a trainer is *outrun*: the updates that follow a snapshot are gone before it has loaded that.

    It would load one snapshot after another for ever, as no log is long enough for every load. So it asks for
    an extension as it begins on the next, and the run stands still until it has loaded that one.
    """

    def __init__(self) -> None:
        self._began: tuple[float, int] | None = None  # when it came to want a snapshot, and the run's version
        self._outrun_s = 0.0  # what the last took from then on, if that was too long

    def note_wanting(self, version: int, now: float) -> None:
        self._began = self._began or (now, version)

    def note_load(self, is_outrun: bool, now: float) -> None:
        self._outrun_s = now - self._began[0] if self._began and is_outrun else 0.0
        self._began = None

    def note_hit(self) -> None:
        self._began, self._outrun_s = None, 0.0

    def extension_s(self, version: int, kept_updates: int, now: float) -> float:
        """A wait that begins late is wasted, and one that runs out may be for a trainer that hangs."""
        if self._began is None:
            return 0.0
        (began_at, began_on), needed_s = self._began, JOINING_MARGIN * self._outrun_s
        is_early = version - began_on <= max(1, kept_updates // 4)
        return needed_s if is_early and now - began_at < needed_s else 0.0


@dataclass(slots=True)
class Speed:
    cost: Cost = field(default_factory=Cost)
    backlog: UpdateLag = field(default_factory=UpdateLag)
    joining: Joining = field(default_factory=Joining)
    compute_s: float = 0.0  # its last batch's
    turnaround_s: float = 0.0  # from having a version and a batch to submitting, smoothed
    began_on_time: bool = False  # its latest gradient
    misses: int = 0  # in a row
    too_slow: bool = False  # it has missed a round that it began on time, and not made one since
    back_with: int | None = None  # its last gradient when it last came back from an absence
    visits_until: float = 0.0  # if it is seldom there for long: when it would next count as absent

    def extension_s(self, lag: int, usual_s: float, is_awaited: bool) -> float:
        """The deadline extension that it needs, if it is outpaced or has missed several rounds in a row."""
        # The last gradient's time may include a pause, for which the others must not be made to wait again.
        compute_s = min(self.compute_s, EXTENSION_MARGIN * usual_s or self.compute_s)
        if self.backlog.is_outpaced:
            return EXTENSION_MARGIN * (lag * self.backlog.update_s + compute_s)
        return EXTENSION_MARGIN * compute_s if is_awaited and self.misses >= EXTENSION_AFTER_MISSES else 0.0

    def note_gradient(self, samples: int, nbytes: int, compute_s: float, took_s: float) -> None:
        # A pause must not pass for a slow trainer, or the others would be made to wait for it.
        usual_s = self.turnaround_s or took_s
        self.turnaround_s = min(took_s, 1.25 * usual_s) if took_s > usual_s else (usual_s + took_s) / 2
        self.compute_s = compute_s
        self.cost.observe(max(1, samples), nbytes, compute_s)

    def note_hit(self) -> None:
        self.misses, self.too_slow = 0, False
        self.backlog.note_hit()
        self.joining.note_hit()

    def note_return(self, last_gradient: int, absent_at: float) -> None:
        if self.back_with is not None and last_gradient - self.back_with <= FEW_GRADIENTS:
            self.visits_until = absent_at
        self.back_with = last_gradient

    def note_miss(self) -> None:
        self.too_slow |= self.began_on_time
        self.misses += 1


def _logs(samples: float, nbytes: float) -> tuple[float, float]:
    """Each sample counts for a byte more than it has, since some have none."""
    nbytes += samples
    return math.log(nbytes), math.log(samples / nbytes)
