"""Steps that the user has taken out of a run, and the test of whether a sample has one.

A rank may put one step several times, and only some attempts may be bad. So an order names *lives* too:
ranges of a rank's incarnations. A rewind adds 1 to the incarnation, so one range serves for a whole start.
See journal/forgetting.md.
"""

from collections.abc import Iterable, Mapping
from functools import lru_cache
from typing import Any

import msgspec
import numpy as np
from msgspec import Struct

from headrace.core.bounds import Int31, Natural
from headrace.core.columns import parse_schema
from headrace.core.samples import PutId
from headrace.core.stored.eras import Use

MOST_REWINDS = 1 << 32  # of one start
LIFE = np.dtype([("rank", "<i4"), ("first", "<i8"), ("last", "<i8")])

Lives = tuple[int, int, int]  # a rank, and the first and the last of some of its incarnations


class Forgetting(Struct, frozen=True, array_like=True):
    """An order to forget the steps from `first` to `last`, as some lives have put them."""

    first: Natural
    last: Natural
    packed: bytes  # an array of LIFE

    def __post_init__(self) -> None:
        if self.first > self.last or len(self.packed) % LIFE.itemsize:
            raise ValueError("it is no order to forget")

    @staticmethod
    def of(first: int, last: int, lives: Iterable[Lives]) -> "Forgetting":
        return Forgetting(first, last, np.array(list(lives), LIFE).tobytes())

    @property
    def lives(self) -> list[Lives]:
        lives: list[Lives] = np.frombuffer(self.packed, LIFE).tolist()
        return lives


class Began(Struct, frozen=True, array_like=True, gc=False):
    """The first put of an incarnation."""

    rank: Int31
    step: int
    after: int  # the rank's last step before that, or -1 if its feeder knows of none


class Recanted(Struct, frozen=True, array_like=True, gc=False):
    """A rank's call of `forget`."""

    rank: Int31
    incarnation: Natural
    first: Natural
    last: Natural
    step: int  # the last that this incarnation had put by then, or -1


class LifeNews(Struct, array_like=True, gc=False):
    """What a feeder's event batch tells the leader of ranks' histories: see protocol/log/forgetting.py."""

    starts: list[tuple[Int31, Natural, Natural]] = []  # rank, first incarnation and HEADRACE_START
    began: list[Began] = []
    recanted: list[Recanted] = []
    reach: Natural = 0  # the most steps from a sample's first state to its last


class Forgot(Struct, frozen=True, array_like=True, gc=False):
    """About how many of an era's samples have gone. What is left must not stand for those too."""

    era: Natural
    use: Use
    samples: Natural
    edition: Natural
    is_whole: bool  # it is judged from saved samples, for all stagers; or else is one stager's part


def describe_unsure(status: Mapping[str, Any]) -> list[tuple[str, str]]:
    """For each of the simulation's calls that may have missed samples: which steps, and the cure."""
    found = []
    for each in status.get("unsure_forgets", ()):
        (first, last), member = each["steps"], each["member"]
        option = "" if member is None else f" --member {member}"
        found.append((f"{first} to {last}", f"`headrace forget RUN_DIR --steps {first}-{last}{option}`"))
    return found


class ForgottenSteps:
    def __init__(self, orders: Iterable[Forgetting] = ()) -> None:
        self._by_rank: dict[int, list[tuple[int, int, int, int]]] = {}
        for order in orders:
            for rank, oldest, newest in order.lives:
                self._by_rank.setdefault(rank, []).append((oldest, newest, order.first, order.last))

    def has(self, put: PutId, schema: bytes) -> bool:
        """Whether any state of that put's samples is forgotten, targets included."""
        for oldest, newest, first, last in self._by_rank.get(put.rank, ()):
            if oldest <= put.incarnation <= newest and put.step <= last:
                apart, targets = window_of(schema)
                to_first = max(0, -((put.step - first) // apart))
                if to_first <= targets and put.step + to_first * apart <= last:
                    return True
        return False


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
