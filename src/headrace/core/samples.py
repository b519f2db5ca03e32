"""Samples' identities, and the seeded draws that decide which are dropped first and which are held out.

A *put* is what a rank hands over in one call. Its samples draw *priorities* 0..count-1 through a
keyed permutation of their indices, and low priorities are kept first. Everything downstream handles
*spans*, ranges of priorities, so no code runs per sample.

A kind may be put several times in a step. The index in a sample's identity then counts on from put to put:
it is the put's `first` plus the index within the put, which is the one that the permutation gives.

The permutation is `index = (stride * priority + start) % count`. A uniform `start` gives every sample
the same chance. A stride near an irrational fraction of `count` spreads any span evenly over the
indices, which is to say over the rank's piece of space.
"""

import math
import struct
from bisect import bisect_left, bisect_right
from typing import NamedTuple

import numpy as np
import xxhash
from msgspec import Struct
from numpy.typing import NDArray

from headrace.core.settings.config import Config
from headrace.core.stored import migrations
from headrace.core.untracking import untrack

MAX_COUNT = (1 << 31) - 1  # keeps stride * priority within 64 bits

# Fractions that no small ratio approximates well, in units of 2**-32.
_STRIDES = (0x9E3779B9, 0x61C88647, 0x6A09E667, 0x95F61999, 0xB504F333, 0x4AFB0CCD, 0xBB67AE85, 0x4498517B)

# Fractions of a turn. The step's was searched for: it stays even if only every 10th or 500th step is put.
TURN = 1 << 64
BY_MEMBER, BY_STEP = 0x6A09E667F3BCC909, 0xED77D26410750A77
BY_STRETCH = 0x9E3779B97F4A7C15  # the golden ratio, which is the most even if every stretch has puts
# Some intervals between puts, such as 594, come to almost whole turns, so that all steps or none would be
# held out. A later step, or stretch, therefore turns by a sum over its number's decimal digits, in
# thousandths. A row has one turn in each tenth, so round intervals stay even, and in no order, so no interval
# resonates. These were searched for: journal/held-out.md.
DIGITS_FROM = 1000
BY_DIGIT = (
    (735, 463, 935, 588, 692, 92, 238, 883, 398, 124),
    (855, 87, 374, 137, 256, 940, 658, 407, 527, 759),
    (613, 421, 869, 365, 97, 261, 559, 969, 721, 199),
    (612, 535, 462, 189, 811, 292, 90, 785, 395, 903),
    (404, 803, 685, 253, 32, 104, 313, 563, 730, 991),
    (784, 429, 924, 190, 0, 850, 670, 517, 316, 240),
    (150, 778, 422, 333, 967, 589, 298, 29, 879, 620),
    (607, 734, 156, 316, 592, 893, 87, 210, 449, 971),
)


class SampleId(NamedTuple):
    """A sample's identity: its `rank`, `incarnation`, `step`, `kind`, and `index` within that step's kind."""

    rank: int
    incarnation: int
    step: int
    kind: str
    index: int  # type: ignore[assignment]


class PutId(Struct, frozen=True, array_like=True, gc=False):
    rank: int
    incarnation: int
    step: int
    kind: str
    count: int
    first: int = 0  # how many samples the step's earlier puts of this kind had


class Span(Struct, frozen=True, array_like=True, gc=False):
    """The samples of a put that hold priorities lo..hi-1."""

    put: PutId
    lo: int
    hi: int

    def __len__(self) -> int:
        return self.hi - self.lo


class SampleSet:
    """Spans that may overlap, each sample of which counts once."""

    def __init__(self) -> None:
        self._edges: dict[PutId, list[int]] = {}  # rising: where its ranges start and stop, in turn

    def add(self, span: Span) -> list[tuple[int, int]]:
        """Returns the ranges of priorities that are new."""
        untrack(edges := self._edges.setdefault(span.put, []))
        first, stop = bisect_left(edges, span.lo), bisect_right(edges, span.hi)
        opens, closes = [span.lo] * (first % 2 == 0), [span.hi] * (stop % 2 == 0)
        gaps = opens + edges[first:stop] + closes
        edges[first:stop] = opens + closes
        return [(lo, hi) for lo, hi in zip(gaps[::2], gaps[1::2], strict=True) if lo < hi]


class Permutation:
    """One put's draw. It uses only integers and xxh3, so that a client in C can repeat it."""

    def __init__(self, seed: int, put: PutId) -> None:
        name = struct.pack("<qqq", put.rank, put.incarnation, put.step) + put.kind.encode()
        key = xxhash.xxh3_128_intdigest(name, (seed + put.first) % (1 << 64))
        self._samples = put.count
        self.count = count = max(put.count, 1)
        self.start = (key >> 64) % count
        self.stride = max(1, count * _STRIDES[key & 7] >> 32)
        while math.gcd(self.stride, count) != 1:
            self.stride += 1
        # Rounds a fractional number of samples up or down at the right odds.
        self.dither = (key >> 32 & 0xFFFFFFFF) / (1 << 32)

    def kept(self, share: float) -> int:
        """How many samples are kept when each sample's chance is `share`."""
        return self._samples if share >= 1 else min(self._samples, int(share * self.count + self.dither))

    def indices(self, lo: int, hi: int) -> NDArray[np.int64]:
        """The indices of the samples that hold priorities lo..hi-1, in priority order."""
        return (np.arange(lo, hi, dtype=np.int64) * self.stride + self.start) % self.count

    def index(self, priority: int) -> int:
        return (priority * self.stride + self.start) % self.count

    def priority(self, index: int) -> int:
        return (index - self.start) * pow(self.stride, -1, self.count) % self.count


class Holdout:
    """Which samples are held out from training.

    The unit is all that a simulation's ranks put for one step. Tiles share halos, also across ranks, and a
    step's kinds show one state, so holding out a part would leave its content in the training set. The
    incarnation does not count: a step that is put again after a rewind is held out again. Nor do priorities,
    so overload sheds both sets alike.

    With `held_out_steps`, the unit is a stretch of that many steps. Pairs and windows need that: one with
    steps on both sides is dropped, so only a stretch that is longer than they are leaves any to score.
    A stretch that is drawn is moved later, by a random part of its length. Otherwise sparse pairs could
    always lie across an edge.

    The members of an ensemble that `held_out_members` lists are held out whole, whatever the draw.

    The draw adds up turns for the seed, the member and the step. Each step of each member has exactly
    the share as its chance, and the chosen ones lie evenly over both. journal/held-out.md has the numbers.
    """

    def __init__(self, config: Config) -> None:
        self._start = xxhash.xxh3_64_intdigest(b"held out", config.run.seed)
        self._below = int(config.training.held_out_share * TURN)
        self._stretch, self._draw = config.training.held_out_steps, config.training.held_out_draw
        self._members, self._member_of = set(config.training.held_out_members), config.simulation.member_of
        self._by_stretch = BY_STEP if self._stretch == 1 else BY_STRETCH

    def __contains__(self, put: PutId) -> bool:
        return bool(self._below or self._members) and self._has(put, put.step)

    def splits(self, put: PutId, target_after: int, targets: int) -> bool:
        """Whether the window that begins with this put has some steps that are held out, and some not.

        Earlier releases held a pair out by its first step if the stretch was too short for it. Such a run
        may put those steps again, so there the pair before counts too.
        """
        reach = targets * target_after
        first = put.step - target_after if self._stretch < 2 * reach and put.step >= reach else put.step
        steps = range(first, put.step + reach + 1, target_after)
        return self._below > 0 and len({self._has(put, step) for step in steps}) > 1

    def _has(self, put: PutId, step: int) -> bool:
        member = self._member_of(put.rank)
        if member in self._members:
            return True
        if self._draw not in ("digits", "aligned"):
            row, turn = migrations.former_lattice(self._draw, put.rank, member, step, self._by_stretch)
            return self._is_drawn(row, step // self._stretch * turn)
        number, within = divmod(step, self._stretch)
        is_its = self._is_drawn(member, self._turns(number))
        if self._stretch == 1 or self._draw == "aligned":
            return is_its
        if is_its == self._is_drawn(member, self._turns(number - 1)):
            return is_its
        return within >= self._delay(number) if is_its else within < self._delay(number - 1)

    def _is_drawn(self, row: int, turns: int) -> bool:
        return (self._start + row * BY_MEMBER + turns) % TURN < self._below

    def _delay(self, number: int) -> int:
        return xxhash.xxh3_64_intdigest(b"%d" % number, self._start) % self._stretch

    def _turns(self, number: int) -> int:
        if number < DIGITS_FROM:
            return number * self._by_stretch
        digits = enumerate(map(int, reversed(f"{number:08}")))
        thousandths = sum(BY_DIGIT[place % len(BY_DIGIT)][digit] for place, digit in digits)
        return thousandths * TURN // 1000 + number * BY_STEP % TURN // 1000  # the second is for small shares
