"""Averages a model's statistics, such as batch norm's, which forward passes change between versions.

Each statistic has a *settled* copy on the host: its value at the version. The vector carries the
change from that, so an element that nobody touched stays exact, whatever it holds. No change can be
measured from a sentinel (infinite, NaN or huge, as a running minimum starts), so there the vector carries
the new value. It does so too where a value has shrunk so far that the change would round it away. A
floating buffer's part therefore has a second half: the weight of those who sent a value.

A float32 vector lacks the range for a variance in physical units, times the samples that weigh it. So a
floating buffer has several *lanes*, each in its own power of two, and every change travels in the lane that
suits its size. Sums of lanes are still sums.
"""

import logging
from collections.abc import Sequence
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from headrace.core.errors import HeadraceError
from headrace.core.monitoring.measures import MOST_MAXIMA, Maxima
from headrace.core.native.sums import LARGEST_TERM
from headrace.trainer.gradients.gradients import as_real

log = logging.getLogger(__name__)

SENTINEL_FROM = 1e12
SHRUNK_TO = 1 / 16
LANE_BITS = 160
FEW_LANES = 3  # for sizes of 10^-77 to 10^77
ALL_LANES, MOST_IN_ALL_LANES = 13, 4096  # for all of float64, in a buffer of at most so many values
SAME_SIZE = {1: torch.int8, 2: torch.int16, 4: torch.int32, 8: torch.int64}


class Buffer:
    """One of a model's persistent buffers."""

    def __init__(self, name: str, module: nn.Module, key: str, tensor: Tensor) -> None:
        self.name, self._module, self._key, self._shape = name, module, key, tensor.shape
        if tensor.layout is torch.strided and 0 in tensor.stride():  # an expanded tensor cannot be written to
            tensor.data = tensor.detach().clone(memory_format=torch.contiguous_format)
        self._stamp = _stamp(tensor)

    @property
    def current(self) -> Tensor:
        """The module's buffer now: the script may have put another tensor in the first one's place."""
        tensor = self._module._buffers[self._key]
        if tensor is None or tensor.shape != self._shape:
            raise HeadraceError(
                f"The buffer {self.name} changed its shape: give it its final shape before making the "
                "Trainer, or register it with persistent=False."
            )
        return tensor

    def replace(self, tensor: Tensor) -> None:
        self._module._buffers[self._key] = tensor

    def settle(self) -> None:
        """Its present value becomes the version's."""
        self._stamp = _stamp(self.current)

    def was_written(self) -> bool:
        """Since it was settled, as far as PyTorch counts. It serves only to name a buffer in an error."""
        return self._stamp != _stamp(self.current)


def _stamp(tensor: Tensor) -> tuple[int, int]:
    return id(tensor), 0 if tensor.is_inference() else tensor._version


class Statistic(Buffer):
    _sentinel_from = SENTINEL_FROM

    def __init__(self, name: str, module: nn.Module, key: str, tensor: Tensor, narrow: bool) -> None:
        """`narrow` says that the vector is float32."""
        super().__init__(name, module, key, tensor)
        self.home = tensor
        self.settled = tensor.detach().cpu().clone(memory_format=torch.contiguous_format)
        self._count = as_real(self.settled).numel()
        self._whole = not as_real(self.settled).is_floating_point()
        double = as_real(self.settled).dtype == torch.float64
        lanes = ALL_LANES if double and self._count <= MOST_IN_ALL_LANES else FEW_LANES
        self._lanes = lanes if narrow and not self._whole else 1
        self._powers = (np.arange(self._lanes)[:, None] - self._lanes // 2) * LANE_BITS
        self._senders_at = self._lanes * self._count
        self.elements = self._senders_at + (0 if self._whole else self._count)
        self.has_warned = False
        self.fetched: Tensor | None = None  # a copy of `current` on the host, while that cannot change

    @property
    def current(self) -> Tensor:
        tensor = super().current
        if self._whole and tensor.is_floating_point():
            raise HeadraceError(f"The buffer {self.name} became floating: register it so, as 0.0 and not 0.")
        return tensor

    @property
    def present(self) -> Tensor:
        """The values of `current`, to be read on the host."""
        return self.current if self.fetched is None else self.fetched

    def write(self, out: NDArray[Any], samples: int) -> bool:
        """Returns whether what was written can be summed."""
        now, before = self._wide(self.present), self._wide(self.settled)
        out[:] = 0
        if now.tobytes() == before.tobytes():
            return True
        change, weight = now - before, self._weight()
        size = np.abs(before)
        far = ~(size < self._sentinel_from) | (np.abs(now) < size * SHRUNK_TO)
        if not self._whole and far.any():
            replaced = far & (now != before) & ~(np.isnan(now) & np.isnan(before))
            change[far] = 0
            change[replaced] = now[replaced]
            out[self._senders_at :] = replaced * (weight * samples)
        out[: self._senders_at] = self._into_lanes(change * weight) * float(samples)
        fits = bool(np.abs(out).max() <= LARGEST_TERM[out.dtype.name])
        if not fits and not self.has_warned:
            self.has_warned = True
            log.warning("The buffer %s is not finite or too large, so the gradient is refused.", self.name)
        return fits

    def advance(self, mean: NDArray[Any]) -> None:
        """Move the settled value on by the mean change."""
        moved = np.flatnonzero(mean.reshape(-1, self._count or 1).any(axis=0))
        if not len(moved):
            return
        before, change = self._wide(self.settled)[moved], self._out_of_lanes(mean, moved)
        if self._whole:
            after = before + np.rint(change).astype(np.int64)
        elif (senders := mean[self._senders_at + moved].astype(np.float64)).any():
            senders[np.abs(senders - 1) < 1e-6] = 1  # or rounding would leave some of a replaced value
            with np.errstate(all="ignore"):
                ordinary = np.abs(before) < self._sentinel_from
                after = np.where(ordinary, before * (1 - senders) + change, change / senders)
        else:
            after = before + change
        flat = as_real(self.settled).view(-1)
        bits = SAME_SIZE[flat.element_size()]  # PyTorch cannot index into most unsigned types
        flat.view(bits)[torch.from_numpy(moved)] = torch.from_numpy(after).to(flat).view(bits)

    def has_changed(self) -> bool:
        return self._wide(self.present).tobytes() != self._wide(self.settled).tobytes()

    def _weight(self) -> float:
        """How much this trainer's change counts, beside its number of samples."""
        return 1

    def _into_lanes(self, change: NDArray[Any]) -> NDArray[Any]:
        if self._lanes == 1:
            return change
        outermost = self._lanes // 2
        power = np.clip(np.rint(np.frexp(change)[1] / LANE_BITS), -outermost, outermost) * LANE_BITS
        return np.ldexp(np.where(power == self._powers, change, 0), -self._powers).ravel()

    def _out_of_lanes(self, mean: NDArray[Any], moved: NDArray[Any]) -> NDArray[Any]:
        lanes = mean[: self._senders_at].reshape(self._lanes, -1)[:, moved].astype(np.float64)
        change: NDArray[Any] = lanes[0] if self._lanes == 1 else np.ldexp(lanes, self._powers).sum(axis=0)
        return change

    def _wide(self, tensor: Tensor) -> NDArray[Any]:
        return (
            as_real(tensor.detach()).cpu().to(torch.int64 if self._whole else torch.float64).numpy().ravel()
        )


class Count(Statistic):
    """A `RunningNorm`'s count of values. In place of the senders' weight it carries that of its moments.

    A trainer's moments stand for as many values as its count says, so one that has seen none has no say.
    """

    def __init__(self, name: str, module: nn.Module, key: str, tensor: Tensor, narrow: bool) -> None:
        super().__init__(name, module, key, tensor, narrow)
        self.moments: list[Moment] = []
        self.mean_weight = 0.0  # in the last version

    def weight_of_moments(self) -> float:
        """As a multiple of the version's count, so that it stays near 1."""
        before = float(self.settled)
        weight = max(float(self.present), before) / max(before, 1)
        return weight or float(any(moment.has_changed() for moment in self.moments))  # as if set by hand

    def centre(self, share: float) -> tuple[float, NDArray[Any]]:
        """This trainer's weight in its team's mean, and its own mean."""
        return share * self.weight_of_moments(), self._wide(self.moments[0].present)

    def centre_among(self, centres: Sequence[tuple[float, NDArray[Any]]]) -> None:
        """Takes the moments about the team's mean, or the spread between its trainers would be lost."""
        weights, means = (np.array(each) for each in zip(*centres, strict=True))
        if weights.sum() > 0:
            mean, variance = (moment.current.data for moment in self.moments)
            common = torch.from_numpy(means[0] + np.average(means - means[0], 0, weights)).to(mean)
            variance += (mean - common) ** 2
            mean.copy_(common)

    def write(self, out: NDArray[Any], samples: int) -> bool:
        out[: self._senders_at] = self._into_lanes(self._wide(self.present) - self._wide(self.settled))
        out[: self._senders_at] *= samples
        out[self._senders_at] = self.weight_of_moments() * samples
        return bool(np.isfinite(out).all())

    def advance(self, mean: NDArray[Any]) -> None:
        self.mean_weight = float(mean[self._senders_at])
        self.settled.add_(float(self._out_of_lanes(mean, np.arange(1))[0])).clamp_(min=0)


class Moment(Statistic):
    """A `RunningNorm`'s mean or variance. It advances after its `Count`."""

    _sentinel_from = np.inf  # sent as a value, a large mean would be rounded to float32 in every version

    def __init__(
        self, name: str, module: nn.Module, key: str, tensor: Tensor, narrow: bool, count: Count
    ) -> None:
        super().__init__(name, module, key, tensor, narrow)
        self._counted = count
        count.moments.append(self)

    def advance(self, mean: NDArray[Any]) -> None:
        if weight := self._counted.mean_weight:
            super().advance(mean.astype(np.float64) / weight)

    def _weight(self) -> float:
        return self._counted.weight_of_moments()


class Extreme(Statistic):
    """A maximum over the trainers, or with a `sign` of -1 a minimum.

    It has no part in the vector, which is summed. Its values go with the gradient's measures
    (core/monitoring/measures.py), from this `place` on.
    """

    def __init__(self, name: str, module: nn.Module, key: str, tensor: Tensor, sign: int, place: int) -> None:
        super().__init__(name, module, key, tensor, narrow=False)
        self.elements = 0
        self.sign = sign
        self._places = range(place, place + tensor.numel())
        if tensor.is_complex():
            raise HeadraceError(f"The buffer {name} is complex, and so has no extremes: make it real.")
        if self._places.stop > MOST_MAXIMA:
            raise HeadraceError(
                f"With {name}, the model has over {MOST_MAXIMA} maxima and minima, of which a RunningNorm "
                "has two for each channel: use fewer."
            )

    def write(self, out: NDArray[Any], samples: int) -> bool:
        return True

    def advance(self, mean: NDArray[Any]) -> None:
        pass

    def records(self) -> list[tuple[int, float]]:
        now, before = self._signed(self.present), self._signed(self.settled)
        is_sent = (now > before) | (now < before)
        if self._may_fall():  # then a peer's lesser value must not win over one that has stayed
            is_sent |= now > -np.inf
        return [(self._places[at], float(now[at])) for at in np.flatnonzero(is_sent)]

    def take_records(self, maxima: Maxima) -> None:
        before, flat = self._signed(self.settled), self.settled.view(-1)
        for place, value in maxima:
            # An integer that starts at the end of its range would not come back from a float.
            if place in self._places and value != before[at := place - self._places.start]:
                flat[at] = torch.tensor(self.sign * value, dtype=torch.float64)

    def _may_fall(self) -> bool:
        """A script's own may be that of the latest batch alone, or may decay."""
        return True

    def _signed(self, tensor: Tensor) -> NDArray[np.float64]:
        return self.sign * self._wide(tensor).astype(np.float64)


class RunningExtreme(Extreme):
    """A `RunningNorm`'s. It falls only at a reset, so most versions carry none of its values."""

    def __init__(
        self, name: str, module: nn.Module, key: str, tensor: Tensor, sign: int, place: int, count: Count
    ) -> None:
        super().__init__(name, module, key, tensor, sign, place)
        self._counted = count

    def _may_fall(self) -> bool:
        return float(self._counted.present) < float(self._counted.settled)
