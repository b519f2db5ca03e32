"""Steps that the user has taken out of a run, and the test of whether a sample has one.

A rank may put one step several times, and only some attempts may be bad. So an *order* names some steps, some
ranks, and the attempt before which those ranks put them (core/attempts.py). See journal/attempts.md.

Samples of format 8 and earlier have no attempt. They precede every attempt, and an order that is to tell them
from each other lists their incarnations.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator, Mapping
from functools import lru_cache
from typing import Any

import msgspec
import numpy as np
from msgspec import Struct
from pyroaring import BitMap, FrozenBitMap

from headrace.core.attempts import RankAttempt
from headrace.core.bounds import Int31, Natural, Step
from headrace.core.columns import parse_schema
from headrace.core.samples import PutId
from headrace.core.stored.eras import Use, describe_steps

LIFE = np.dtype([("rank", "<i4"), ("first", "<i8"), ("last", "<i8")])
NO_RANKS = BitMap().serialize()

Lives = tuple[int, int, int]  # a rank, and the first and the last of some of its incarnations


def pack_ranks(ranks: Iterable[int]) -> bytes:
    bitmap = BitMap(ranks)
    bitmap.run_optimize()
    return bitmap.serialize()


@lru_cache(maxsize=1024)
def unpack_ranks(packed: bytes) -> FrozenBitMap:
    return FrozenBitMap.deserialize(packed)


class Forgetting(Struct, frozen=True, array_like=True, gc=False):
    """An order to forget the steps from `first` to `last`, as `ranks` have put them `before` an attempt."""

    first: Step
    last: Step
    packed: bytes = b""  # an array of LIFE, in place of all the rest
    ranks: bytes = NO_RANKS
    # The ranks opened their Producers at different times, from this attempt's to `opened_by_us`. None opened
    # twice in between, so the time tells which of each one's Producers is meant.
    before: RankAttempt = RankAttempt()
    opened_by_us: Natural = 0
    is_call: bool = False  # the simulation's, so it holds for attached runs too

    def __post_init__(self) -> None:
        if self.first > self.last or not self.ranks or len(self.packed) % LIFE.itemsize:
            raise ValueError("it is no order to forget")
        unpack_ranks(self.ranks)  # which raises ValueError too

    @staticmethod
    def of(first: int, last: int, lives: Iterable[Lives]) -> "Forgetting":
        return Forgetting(first, last, np.array(list(lives), LIFE).tobytes())

    @property
    def lives(self) -> list[Lives]:
        lives: list[Lives] = np.frombuffer(self.packed, LIFE).tolist()
        return lives

    def covers(self, attempt: RankAttempt | None) -> bool:
        before = self.before
        if attempt is None or attempt.precedes(before):
            return True
        is_named_opening = not attempt.is_told_from(before) and attempt.opened_us <= self.opened_by_us
        return is_named_opening and attempt.rewinds < before.rewinds

    def takes_in(self, other: "Forgetting") -> bool:
        """Whether it has all of the other's ranks and attempts, whatever their steps."""
        ours, theirs = self.before, other.before
        if theirs.is_told_from(ours):
            is_later = theirs.start < ours.start
        else:
            is_as_far = other.opened_by_us <= self.opened_by_us and theirs.rewinds <= ours.rewinds
            is_later = is_as_far or other.opened_by_us < ours.opened_us
        is_as_wide = is_later and self.is_call >= other.is_call
        return is_as_wide and unpack_ranks(other.ranks) <= unpack_ranks(self.ranks)


class Began(Struct, frozen=True, array_like=True, gc=False):
    """The first put of an incarnation."""

    rank: Int31
    step: int
    after: int  # the rank's last step before that, or -1 if its feeder knows of none


class Recanted(Struct, frozen=True, array_like=True, gc=False):
    """A rank's call of `forget`."""

    rank: Int31
    incarnation: Natural
    first: Step
    last: Step
    step: int  # the last that this incarnation had put by then, or -1
    attempt: RankAttempt | None = None  # that incarnation's. Format 8 does not say.

    def orders(self) -> list[Forgetting]:
        """The caller's own attempt may yet put the steps beyond its last, and soundly."""
        assert self.attempt
        ranks, own_last = pack_ranks([self.rank]), min(self.last, self.step)
        parts = [(self.last, self.attempt)] * (own_last < self.last) + [(own_last, self.attempt.successor)]
        return [
            Forgetting(self.first, last, b"", ranks, before, before.opened_us, is_call=True)
            for last, before in parts
            if self.first <= last
        ]


class LifeNews(Struct, array_like=True, gc=False):
    """What a feeder's event batch tells the leader of ranks' histories: see protocol/log/forgetting.py."""

    starts: list[tuple[Int31, Natural, Natural]] = []  # only in format 8: see protocol/log/former_calls.py
    began: list[Began] = []
    recanted: list[Recanted] = []
    reach: Natural = 0  # the most steps from a sample's first state to its last
    openings: list[tuple[Int31, RankAttempt]] = []  # ranks, each with the first attempt of a Producer


class Forgot(Struct, frozen=True, array_like=True, gc=False):
    """About how many of an era's samples have gone. What is left must not stand for those too."""

    era: Natural
    use: Use
    samples: Natural
    edition: Natural
    is_whole: bool  # it is judged from saved samples, for all stagers; or else is one stager's part
    among: Natural = (
        0  # if it is whole: the era's samples, of which those are a share. Format 8 does not say.
    )


def describe_unsure(status: Mapping[str, Any]) -> list[tuple[str, str]]:
    """For each of the simulation's calls that may have missed samples: which steps, and the cure."""
    found = []
    for each in status.get("unsure_forgets", ()):
        (first, last), member = each["steps"], each["member"]
        option = "" if member is None else f" --member {member}"
        found.append((f"{first} to {last}", f"`headrace forget RUN_DIR --steps {first}-{last}{option}`"))
    return found


def describe_listed(status: Mapping[str, Any]) -> str:
    """The steps that have been forgotten on request."""
    unlisted = status.get("unlisted_forgotten_steps")
    return describe_steps(status["forgotten_steps"]) + (
        f", and {unlisted:,} earlier ranges" if unlisted else ""
    )


class ForgottenSteps:
    """Orders are sorted by their first steps, among those of like length, and so found by bisection."""

    def __init__(self, orders: Iterable[Forgetting] = ()) -> None:
        self._by_length: dict[int, list[Forgetting]] = {}  # by a power of two that is greater
        for order in sorted(orders, key=_first_step):
            self._by_length.setdefault(1 << (order.last - order.first).bit_length(), []).append(order)

    def has(self, put: PutId, attempt: RankAttempt | None, schema: bytes) -> bool:
        """Whether any state of that put's samples is forgotten, targets included."""
        return bool(self._by_length) and self.has_window(put, attempt, *window_of(schema))

    def has_window(self, put: PutId, attempt: RankAttempt | None, apart: int, targets: int) -> bool:
        for order in self._near(put.step, put.step + apart * targets):
            to_first = max(0, -((put.step - order.first) // apart))
            if put.step + to_first * apart <= order.last and _names(order, put, attempt):
                return True
        return False

    def _near(self, first: int, last: int) -> Iterator[Forgetting]:
        """All that have any of these steps, and a few that end before them."""
        for length, orders in self._by_length.items():
            lo = bisect_left(orders, first - length + 1, key=_first_step)
            yield from orders[lo : bisect_right(orders, last, lo, key=_first_step)]


def _first_step(order: Forgetting) -> int:
    return order.first


def _names(order: Forgetting, put: PutId, attempt: RankAttempt | None) -> bool:
    if order.packed:
        return any(lo <= put.incarnation <= hi for lo, hi in _lives_by_rank(order.packed).get(put.rank, ()))
    return order.covers(attempt) and put.rank in unpack_ranks(order.ranks)


@lru_cache(maxsize=1024)
def _lives_by_rank(packed: bytes) -> dict[int, list[tuple[int, int]]]:
    by_rank: dict[int, list[tuple[int, int]]] = {}
    for rank, oldest, newest in np.frombuffer(packed, LIFE).tolist():
        by_rank.setdefault(rank, []).append((oldest, newest))
    return by_rank


class _Meant(Struct):
    meaning: dict[str, object] = {}


@lru_cache(maxsize=1024)
def window_of(schema: bytes) -> tuple[int, int]:
    """How many steps apart a sample's states are, and how many of them are targets."""
    meant = msgspec.json.decode(schema, type=_Meant | list[msgspec.Raw])
    apart = meant.meaning.get("target_after") if isinstance(meant, _Meant) else None
    if not isinstance(apart, int) or apart < 1:
        return 1, 0
    shapes = {field.name: field.shape for field in parse_schema(schema)}
    for name, shape in shapes.items():
        if len(later := shapes.get(f"target/{name}", ())) > len(shape):
            return apart, later[0]
    return apart, 1
