"""A put while the rank decides about it, and what its caller is told afterwards."""

import operator
from bisect import bisect_right
from collections import Counter
from collections.abc import Callable, Sequence
from typing import Protocol, overload

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from headrace.core.samples import Permutation, PutId
from headrace.core.stored.records import Reason
from headrace.producer.chains import Chain
from headrace.producer.draws import KindDraws
from headrace.producer.kinds import Known
from headrace.producer.outline import Outline
from headrace.ring.writer import PublishedEntry

RING_FULL = Reason.RING_FULL  # an enum is slow to look in


class Issuer(Protocol):
    """The rank, as its receipts need it."""

    def draw(self, put: PutId) -> Permutation: ...
    def is_staged(self, published: PublishedEntry) -> bool: ...
    def is_counted(self, serial: int, samples: int) -> bool: ...


class Receipt(Struct, gc=False, eq=False):
    """What `put` did with its samples. It works their indices out only when they are asked for.

    Attributes:
        rank (int): With `incarnation`, `step` and `kind`, which samples these are.
        first (int): How many samples the step's earlier puts of this kind had.
        offered (int): How many were put.
        kept (int): How many were copied, and so may be trained on.
    """

    rank: int
    incarnation: int
    step: int
    kind: str
    first: int
    offered: int
    kept: int
    _owner: Issuer
    _wanted: int
    _cut: Reason
    _entry: PublishedEntry | None  # None if it got no slot, and is only counted
    _tally_serial: int
    _tally_samples: int

    @property
    def dropped(self) -> dict[str, int]:
        """How many of the rest were dropped for each reason."""
        counts = {self._cut: self._wanted - self.kept, Reason.KEEP_RATE: self.offered - self._wanted}
        return {str(reason): count for reason, count in counts.items() if count}

    @property
    def staged(self) -> bool:
        """Turns true once each kept sample is with a stager or thinned, and the ledger knows. Never waits."""
        if self._entry is None:
            return self._owner.is_counted(self._tally_serial, self._tally_samples)
        return self._owner.is_staged(self._entry)

    def indices(self, reason: str | None = None) -> NDArray[np.int64]:
        """The indices within this put that were kept, or dropped for that reason, in ascending order.

        With weights, an index only names a sample, and does not say which tile or row it is.
        """
        dropped = {self._cut: (self.kept, self._wanted), Reason.KEEP_RATE: (self._wanted, self.offered)}
        lo, hi = (0, self.kept) if reason is None else dropped.get(Reason(reason), (0, 0))
        put = PutId(self.rank, self.incarnation, self.step, self.kind, self.offered, self.first)
        return np.sort(self._owner.draw(put).indices(lo, hi))

    def __repr__(self) -> str:
        return (
            f"Receipt(rank={self.rank}, step={self.step}, kind={self.kind!r}, "
            f"offered={self.offered}, kept={self.kept}, dropped={self.dropped})"
        )


class BoxReceipts(Sequence[Receipt]):
    """What `put_boxes` did. It is a sequence, with the receipt that each box's own put would have given."""

    def __init__(self) -> None:
        self._receipts: list[Receipt] = []  # each of one box, or of the first of several that were counted
        self._starts = [0]  # their boxes, and then the number of all

    def _add(self, receipt: Receipt, boxes: int = 1) -> None:
        self._receipts.append(receipt)
        self._starts.append(self._starts[-1] + boxes)

    def _sum(self, of: Callable[[Receipt], int]) -> int:
        boxes = map(operator.sub, self._starts[1:], self._starts)
        return sum(map(operator.mul, map(of, self._receipts), boxes))

    @property
    def offered(self) -> int:
        """How many samples all the boxes had."""
        return self._sum(operator.attrgetter("offered"))

    @property
    def kept(self) -> int:
        """How many of those were copied."""
        return self._sum(operator.attrgetter("kept"))

    @property
    def dropped(self) -> dict[str, int]:
        """How many of the rest were dropped for each reason."""
        counts: Counter[str] = Counter()
        for receipt, start, end in zip(self._receipts, self._starts, self._starts[1:], strict=False):
            counts.update({reason: count * (end - start) for reason, count in receipt.dropped.items()})
        return dict(counts)

    @property
    def staged(self) -> bool:
        """Whether every box's receipt is."""
        return all(receipt.staged for receipt in reversed(self._receipts))

    def __len__(self) -> int:
        return self._starts[-1]

    @overload
    def __getitem__(self, box: int) -> Receipt: ...
    @overload
    def __getitem__(self, box: slice) -> list[Receipt]: ...
    def __getitem__(self, box: int | slice) -> Receipt | list[Receipt]:
        if isinstance(box, slice):
            return [self[each] for each in range(len(self))[box]]
        at = bisect_right(self._starts, box := range(len(self))[box]) - 1
        receipt = self._receipts[at]
        return replace(receipt, first=receipt.first + (box - self._starts[at]) * receipt.offered)

    def __repr__(self) -> str:
        return f"BoxReceipts(offered={self.offered}, kept={self.kept}, dropped={self.dropped})"


class Put(Struct, gc=False):
    """One whose arguments are good, and what becomes of it."""

    id: PutId
    known: Known
    draws: KindDraws
    outline: Outline
    box: int
    began: float
    keep_share: float
    wanted: int  # the priorities that the keep rate leaves
    allowed: int = 0  # those that its draw leaves
    odds: float = 1.0  # that its draw left any
    kept: int = 0
    reason: Reason = RING_FULL  # for those that were wanted and not kept
    gate: float = 1.0  # as in PutEntry
    is_stale: bool = False  # `wants` said no, so its arrays must not be read
    is_target: bool = False
    chain: Chain | None = None  # that waited for it
    stop_at: float = 0.0  # when its copying must stop
    copied_bytes: float = 0.0  # also in vain
