"""Averages a model's buffers, such as batch norm's statistics, which forward passes change between versions.

Each persistent buffer has a *settled* copy on the host: its value at the version. The vector carries the
change from that, so an element that nobody touched stays exact, whatever it holds. No change can be
measured from a sentinel (infinite, NaN or huge, as a running minimum starts), so there the vector carries
the new value. It does so too where a value has shrunk so far that the change would round it away. A
floating buffer's part therefore has a second half: the weight of those who sent a value.

A float32 vector lacks the range of a float64 buffer. So a small one has several *lanes*, each in its own
power of two, and every change travels in the lane that suits its size. Sums of lanes are still sums.
"""

import logging
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.nn.modules.batchnorm import _BatchNorm
from torch.nn.modules.instancenorm import _InstanceNorm

from headrace.core.errors import HeadraceError
from headrace.core.measures import MOST_MAXIMA, Maxima
from headrace.trainer.gradients.gradients import as_real
from headrace.trainer.state.normalization import RunningNorm

log = logging.getLogger(__name__)

SENTINEL_FROM = 1e12
SHRUNK_TO = 1 / 16
MOST_SUMMED = 1 << 14  # this many trainers' vectors must add up without overflowing
HABIT_FROM = 8  # batches running: a script that writes to a buffer for so many keeps a statistic there
LANE_BITS, LANES, MOST_IN_LANES = 160, 13, 4096
SAME_SIZE = {1: torch.int8, 2: torch.int16, 4: torch.int32, 8: torch.int64}


class Buffer:
    def __init__(self, name: str, module: nn.Module, key: str, tensor: Tensor, narrow: bool) -> None:
        """`narrow` says that the vector is float32."""
        self.name, self.module, self._key, self._home = name, module, key, tensor
        self.settled = tensor.detach().cpu().clone(memory_format=torch.contiguous_format)
        self._count = as_real(self.settled).numel()
        self._whole = not as_real(self.settled).is_floating_point()
        double = as_real(self.settled).dtype == torch.float64
        self._lanes = LANES if narrow and double and self._count <= MOST_IN_LANES else 1
        self._powers = (np.arange(self._lanes)[:, None] - self._lanes // 2) * LANE_BITS
        self._senders_at = self._lanes * self._count
        self.elements = self._senders_at + (0 if self._whole else self._count)
        self._has_warned = False
        self.is_moving = False  # whether the last update changed it
        self._kept: tuple[bytes, Tensor] | None = None  # a settled value, and what the script made of it
        # Once a forward pass has been seen: the bits without its changes, and those that it left.
        self._seen: tuple[Tensor, Tensor | None] | None = None
        self._reserved: tuple[bytes, Tensor] | None = None  # as `_kept`, but for a batch, and not shown
        self._stamp, self._is_written = self._present_stamp(), False  # by the script, for this batch
        # For how many stepped batches running the script has written to it. At first, for all of them.
        self._written_for = HABIT_FROM
        self._is_surely_by_hand = False  # what is reserved: the forward passes were seen, and are not in it
        self._is_unsendable = False
        if 0 in tensor.stride():  # an expanded tensor cannot be written to
            tensor.data = self.settled.to(tensor.device, copy=True)

    @property
    def current(self) -> Tensor:
        """The module's buffer now: a forward pass may have put another tensor in the first one's place."""
        tensor = self.module._buffers[self._key]
        if tensor is None or tensor.shape != self.settled.shape:
            raise HeadraceError(
                f"The buffer {self.name} changed its shape: give it its final shape before making the "
                "Trainer, or register it with persistent=False."
            )
        if self._whole and tensor.is_floating_point():
            raise HeadraceError(f"The buffer {self.name} became floating: register it so, as 0.0 and not 0.")
        return tensor

    def write(self, out: NDArray[Any], samples: int) -> bool:
        """Returns whether what was written can be summed."""
        now, before = self._wide(self.current), self._wide(self.settled)
        out[:], self._is_unsendable = 0, False
        if now.tobytes() == before.tobytes():
            return True
        change, weight = now - before, self._weight()
        size = np.abs(before)
        if not self._whole and (far := ~(size < SENTINEL_FROM) | (np.abs(now) < size * SHRUNK_TO)).any():
            replaced = far & (now != before) & ~(np.isnan(now) & np.isnan(before))
            change[far] = 0
            change[replaced] = now[replaced]
            out[self._senders_at :] = replaced * (weight * samples)
        out[: self._senders_at] = self._into_lanes(change * weight) * float(samples)
        fits = bool(np.abs(out).max() < np.finfo(out.dtype).max / MOST_SUMMED)
        self._is_unsendable = not fits
        if not fits and not self._has_warned:
            self._has_warned = True
            log.warning("The buffer %s is not finite or too large, so the gradient is refused.", self.name)
        return fits

    def advance(self, mean: NDArray[Any]) -> None:
        """Move the settled value on by the mean change."""
        moved = np.flatnonzero(mean.reshape(-1, self._count or 1).any(axis=0))
        self.is_moving = bool(len(moved))
        if not self.is_moving:
            return
        before, change = self._wide(self.settled)[moved], self._out_of_lanes(mean, moved)
        if self._whole:
            after = before + np.rint(change).astype(np.int64)
        elif (senders := mean[self._senders_at + moved].astype(np.float64)).any():
            with np.errstate(all="ignore"):
                ordinary = np.abs(before) < SENTINEL_FROM
                after = np.where(ordinary, before * (1 - senders) + change, change / senders)
        else:
            after = before + change
        flat = as_real(self.settled).view(-1)
        bits = SAME_SIZE[flat.element_size()]  # PyTorch cannot index into most unsigned types
        flat.view(bits)[torch.from_numpy(moved)] = torch.from_numpy(after).to(flat).view(bits)

    def revert(self) -> None:
        self._seen = None
        self._home.data.copy_(self.settled)
        self.module._buffers[self._key] = self._home
        self._stamp = self._present_stamp()

    def settle(self) -> None:
        self.settled.copy_(self.current.detach())
        self._stamp = self._present_stamp()

    @property
    def has_seen_pass(self) -> bool:
        return self._seen is not None

    def note_pass_begins(self) -> None:
        """This and the next stay on the buffer's device, so neither waits for a GPU."""
        self.note_writes()
        if (bits := self._bits()) is not None:
            self._seen = self._without_passes(bits), None

    def note_pass_ends(self) -> None:
        if (seen := self._seen) and (bits := self._bits()) is not None:
            self._seen, self._stamp = (seen[0], bits.clone()), self._present_stamp()

    def by_hand(self) -> Tensor:
        """A copy of the value, less what the forward passes that were seen did to it."""
        current, bits = self.current, self._bits()
        if bits is None:
            return current.detach().to("cpu", copy=True)
        real = self._without_passes(bits).cpu().view(as_real(self.settled).dtype)
        return torch.view_as_complex(real.contiguous()) if self.settled.is_complex() else real

    def _without_passes(self, bits: Tensor) -> Tensor:
        if (seen := self._seen) is None:
            return bits.clone()
        before, after = seen
        return before if after is None else torch.where(bits == after, before, bits)

    def _bits(self) -> Tensor | None:
        """As integers, which every device can compare. None while something else stands in its place."""
        tensor, home = self.module._buffers[self._key], self._home
        if tensor is None or (tensor.shape, tensor.device) != (self.settled.shape, home.device):
            return None
        real = as_real(tensor.detach().to(self.settled.dtype))
        return real.view(SAME_SIZE[real.element_size()])

    def keep(self) -> None:
        """The present value is no batch's doing."""
        self._kept, self._reserved = self._as_change(self.by_hand()) or self._kept, None

    def reserve(self) -> None:
        """The script's change for this batch is put by, in case the batch does not count: see `end_batch`."""
        value = self.by_hand()
        left = self._kept[1] if self._kept else self.settled
        if self._wide(value).tobytes() != self._wide(left).tobytes():
            self._reserved, self._is_written = self._as_change(value), True
            self._is_surely_by_hand = self.has_seen_pass

    def change_by_hand(self) -> tuple[bytes, Tensor] | None:
        return self._as_change(self.by_hand())

    def show_again(self, change: tuple[bytes, Tensor] | None) -> None:
        """If it has been put back, and no version has changed the buffer since."""
        if change and self._is_as_left() and change[0] == self._wide(self.settled).tobytes():
            self.current.data.copy_(change[1])

    def note_writes(self) -> None:
        """Outside a pass. PyTorch also counts one that changes nothing, as when 0 is added."""
        self._is_written |= self._stamp != self._present_stamp()

    def end_batch(self, is_stepped: bool) -> bool:
        """Returns whether a change for an earlier batch, which did not count, is now kept after all.

        A script that writes to the buffer for every batch keeps a statistic, and would count one twice.
        If it steps a batch and has not, just before the change or just after, that was meant to last.
        """
        is_written, self._is_written = self._is_written, False
        if is_written and self._written_for < HABIT_FROM and self._reserved and self._is_surely_by_hand:
            self._kept, self._reserved = self._reserved, None
        if is_stepped:
            self._written_for = self._written_for + 1 if is_written else 0
        if is_written or not is_stepped or not (reserved := self._reserved):
            return False
        self._reserved = None
        if is_current := reserved[0] == self._wide(self.settled).tobytes():
            self._kept = reserved
        return is_current

    def _as_change(self, value: Tensor) -> tuple[bytes, Tensor] | None:
        """One that is not finite would have every batch refused."""
        now, before = self._wide(value), self._wide(self.settled)
        return (before.tobytes(), value) if np.isfinite(now[now != before]).all() else None

    def _present_stamp(self) -> tuple[int, int]:
        tensor = self.module._buffers[self._key]
        return id(tensor), 0 if tensor is None or tensor.is_inference() else tensor._version

    def show_kept(self) -> None:
        """Until a version changes the buffer: other trainers have then made the same change, or a later."""
        if self._kept and self._kept[0] != self._wide(self.settled).tobytes():
            self._kept = None
        if self._kept:
            self.current.data.copy_(self._kept[1])

    def drop_kept(self, is_carried: bool) -> None:
        if is_carried:
            self._reserved = None
        if self._kept and (is_carried or self._is_unsendable):
            self._kept = None
            self.revert()

    def _is_as_left(self) -> bool:
        left = self._kept[1] if self._kept else self.settled
        return self._wide(self.current).tobytes() == self._wide(left).tobytes()

    def _has_changed(self) -> bool:
        return self._wide(self.current).tobytes() != self._wide(self.settled).tobytes()

    def _weight(self) -> float:
        """How much this trainer's change counts, beside its number of samples."""
        return 1

    def _into_lanes(self, change: NDArray[Any]) -> NDArray[Any]:
        if self._lanes == 1:
            return change
        power = np.clip(np.rint(np.frexp(change)[1] / LANE_BITS), -(LANES // 2), LANES // 2) * LANE_BITS
        return np.ldexp(np.where(power == self._powers, change, 0), -self._powers).ravel()

    def _out_of_lanes(self, mean: NDArray[Any], moved: NDArray[Any]) -> NDArray[Any]:
        lanes = mean[: self._senders_at].reshape(self._lanes, -1)[:, moved].astype(np.float64)
        change: NDArray[Any] = lanes[0] if self._lanes == 1 else np.ldexp(lanes, self._powers).sum(axis=0)
        return change

    def _wide(self, tensor: Tensor) -> NDArray[Any]:
        return (
            as_real(tensor.detach()).cpu().to(torch.int64 if self._whole else torch.float64).numpy().ravel()
        )


class Count(Buffer):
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
        weight = max(float(self.current), before) / max(before, 1)
        return weight or float(any(moment._has_changed() for moment in self.moments))  # as if set by hand

    def write(self, out: NDArray[Any], samples: int) -> bool:
        out[: self._senders_at] = self._into_lanes(self._wide(self.current) - self._wide(self.settled))
        out[: self._senders_at] *= samples
        out[self._senders_at] = self.weight_of_moments() * samples
        return bool(np.isfinite(out).all())

    def advance(self, mean: NDArray[Any]) -> None:
        self.mean_weight = float(mean[self._senders_at])
        self.settled.add_(float(self._out_of_lanes(mean, np.arange(1))[0])).clamp_(min=0)


class Moment(Buffer):
    """A `RunningNorm`'s mean or variance. It advances after its `Count`."""

    def __init__(
        self, name: str, module: nn.Module, key: str, tensor: Tensor, narrow: bool, count: Count
    ) -> None:
        super().__init__(name, module, key, tensor, narrow)
        self._counted = count
        count.moments.append(self)

    def advance(self, mean: NDArray[Any]) -> None:
        if weight := self._counted.mean_weight:
            mean = mean.astype(np.float64) / weight
            senders = mean[self._senders_at :]
            senders[np.abs(senders - 1) < 1e-6] = 1  # or rounding would leave some of a replaced value
            super().advance(mean)

    def _weight(self) -> float:
        return self._counted.weight_of_moments()


class Extreme(Buffer):
    """A running maximum, or with a `sign` of -1 a minimum. It has no part in the vector, which is summed.

    Its new records go with the gradient's measures (core/measures.py), from this `place` on. So does a value
    that the script has set back, which the version takes unless a trainer has sent a more extreme one.
    """

    def __init__(
        self, name: str, module: nn.Module, key: str, tensor: Tensor, sign: int, place: int, count: Count
    ) -> None:
        super().__init__(name, module, key, tensor, narrow=False)
        self._counted = count
        self.elements, self._sign, self._places = 0, sign, range(place, place + tensor.numel())
        if self._places.stop > MOST_MAXIMA:
            raise HeadraceError(
                f"A model's RunningNorms may have {MOST_MAXIMA // 2} channels in all: use fewer."
            )

    def write(self, out: NDArray[Any], samples: int) -> bool:
        return True

    def advance(self, mean: NDArray[Any]) -> None:
        pass

    def records(self) -> list[tuple[int, float]]:
        now, before = self._sign * self._wide(self.current), self._sign * self._wide(self.settled)
        is_sent = (now > before) | (now < before)
        if float(self._counted.current) < float(self._counted.settled):
            is_sent |= now == before  # found again after a reset, so a peer's lesser one must not win
        return [(self._places[at], float(now[at])) for at in np.flatnonzero(is_sent)]

    def _as_change(self, value: Tensor) -> tuple[bytes, Tensor] | None:
        """It is infinite again after a reset."""
        return None if value.isnan().any() else (self._wide(self.settled).tobytes(), value)

    def take_records(self, maxima: Maxima) -> None:
        for place, value in maxima:
            if place in self._places:
                self.settled[place - self._places.start] = self._sign * value


def set_by_hand(buffers: list[Buffer]) -> list[Buffer]:
    """Those that have changed, unless it is plain that a layer's own forward pass did that."""
    changed = [buffer for buffer in buffers if not buffer._is_as_left()]
    have_run = {buffer.module for buffer in changed if _shows_a_forward_pass(buffer)}
    return [buffer for buffer in changed if buffer.module not in have_run]


def reserve_changes(buffers: list[Buffer]) -> None:
    """Before a batch's changes go back. Where no pass was seen, as in compiled code, any may be by hand."""
    unseen = [buffer for buffer in buffers if not buffer.has_seen_pass]
    for buffer in (*set_by_hand(unseen), *(buffer for buffer in buffers if buffer.has_seen_pass)):
        buffer.reserve()
    for buffer in buffers:
        buffer.note_writes()


def _shows_a_forward_pass(buffer: Buffer) -> bool:
    module, key = buffer.module, buffer._key
    if isinstance(module, _BatchNorm | RunningNorm):  # a count that has fallen shows a reset
        left = buffer._kept[1] if buffer._kept else buffer.settled
        return key in ("num_batches_tracked", "count") and float(buffer.current) > float(left)
    # These count nothing: instance norm, quantization's observers, and spectral norm in its two forms.
    is_stock = type(module).__module__.startswith(("torch.ao.", "torch.nn.utils."))
    return is_stock or isinstance(module, _InstanceNorm) or key in ("weight_u", "weight_v")


def persistent_buffers(model: nn.Module, narrow: bool) -> list[Buffer]:
    """The buffers to average. Sparse ones are saved with the weights, and must not change."""
    buffers: list[Buffer] = []
    extremes = 0
    for prefix, module in model.named_modules():
        signs = {"minimum": -1, "maximum": 1} if isinstance(module, RunningNorm) else {}
        for key, tensor in module._buffers.items():
            if (
                tensor is None
                or key in module._non_persistent_buffers_set
                or tensor.layout is not torch.strided
            ):
                continue
            name = f"{prefix}.{key}".lstrip(".")
            if signs and key == "count":
                buffers.append(count := Count(name, module, key, tensor, narrow))
            elif key in signs:
                buffers.append(Extreme(name, module, key, tensor, signs[key], extremes, count))
                extremes += tensor.numel()
            elif signs and key in ("mean", "variance"):
                buffers.append(Moment(name, module, key, tensor, narrow, count))
            else:
                buffers.append(Buffer(name, module, key, tensor, narrow))
    return buffers
