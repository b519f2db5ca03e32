"""Writes and advances many small statistics as one, since each would cost some thirty calls of NumPy's.

A statistic's arithmetic treats each value alone. So a *bundle* is a statistic whose values are those of its
members, end to end, and the vector and the results are as they would be one by one. The members' settled
values are views of the bundle's.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from headrace.trainer import small_tensors
from headrace.trainer.cuda import fast
from headrace.trainer.state.buffers import Statistic

MOST_VALUES = 1 << 10  # in a member: a larger one gains less than moving its values costs
MOST_IN_ALL = 1 << 12  # in a bundle, whose temporaries would otherwise leave the core's cache
DTYPES = (torch.float32, torch.float16, torch.bfloat16, torch.int64)  # whose lanes do not depend on a size

Placed = tuple[Statistic, slice]  # and where it is in the statistics' part of the vector


class Bundle:
    def __init__(self, placed: Sequence[Placed], narrow: bool) -> None:
        self._placed, self._members = placed, [statistic for statistic, _ in placed]
        self._whole = Statistic("", nn.Module(), "", _joined(each.settled for each in self._members), narrow)
        self._whole.has_warned = True  # its members do that, by name
        self._is_far = any(fast.is_on_a_gpu(each.home) for each in self._members)
        self._room = torch.empty_like(self._whole.settled)  # for the members' present values
        self._rooms = self._parts_of(self._room)
        for each, values in zip(self._members, self._parts_of(self._whole.settled), strict=True):
            each.settled = values
        rows = [np.arange(at.start, at.stop).reshape(-1, each.settled.numel()) for each, at in placed]
        self._places = np.concatenate(rows, axis=1).ravel()  # of its own elements

    def write(self, part: NDArray[np.floating], samples: int) -> bool:
        if self._read().write(own := np.empty(len(self._places), part.dtype), samples):
            part[self._places] = own
            return True
        return all(statistic.write(part[place], samples) for statistic, place in self._placed)

    def advance(self, part: NDArray[np.floating]) -> None:
        self._whole.advance(part[self._places])

    def has_changed(self) -> bool:
        return self._read().has_changed()

    def _read(self) -> Statistic:
        present = [each.present for each in self._members]
        if self._is_far or small_tensors.copy(self._rooms, present):  # or it has left some
            self._whole.fetched = _joined(each.detach().cpu() for each in present)
        else:
            self._whole.fetched = self._room
        return self._whole

    def _parts_of(self, flat: Tensor) -> list[Tensor]:
        parts = flat.split_with_sizes([each.settled.numel() for each in self._members])
        return [part.view(each.settled.shape) for part, each in zip(parts, self._members, strict=True)]


def bundled(placed: Iterable[Placed], narrow: bool) -> tuple[list[Bundle], list[Placed]]:
    """The bundles, and in their order the statistics that are in none."""
    alike: dict[torch.dtype, list[Placed]] = defaultdict(list)
    others: list[Placed] = []
    for statistic, place in placed:
        values = statistic.settled
        is_fit = type(statistic) is Statistic and values.dtype in DTYPES and 0 < values.numel() <= MOST_VALUES
        (alike[values.dtype] if is_fit else others).append((statistic, place))
    return [Bundle(some, narrow) for each in alike.values() for some in _divided(each)], others


def _divided(placed: list[Placed]) -> Iterator[list[Placed]]:
    stops = np.cumsum([statistic.settled.numel() for statistic, _ in placed])
    for _, some in groupby(zip((stops - 1) // MOST_IN_ALL, placed, strict=True), lambda each: each[0]):
        yield [member for _, member in some]


def _joined(tensors: Iterable[Tensor]) -> Tensor:
    return torch.cat([tensor.reshape(-1) for tensor in tensors])
