"""A `GradientWriter` for a GPU, whose hooks only queue work and never wait for it.

A gradient is weighted into the device's own copy of the vector, on the stream that computed it. A side stream
then copies it to the stager's pinned memory while the backward pass goes on. A range is yielded only once
that copy's event is done. The device's copy stays as it was sent, so the check at `step` needs no hash: it
compares the gradients with that copy, and one number comes back to the host.
"""

import math
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any, NamedTuple

import torch
from numpy.typing import NDArray
from torch import Tensor

from headrace.core.native import int8
from headrace.trainer.cuda import fast
from headrace.trainer.cuda.arriving import ArrivingMean
from headrace.trainer.cuda.int8 import DeviceBlocks
from headrace.trainer.cuda.pinning import Pinning
from headrace.trainer.cuda.words import has_own_memory
from headrace.trainer.gradients.gradients import Gradients

NORM_LANES, FOLDED_LANES = 1 << 22, 1 << 8

GROUP_VALUES = 4 << 20  # gradients are handled in groups of at least this size, unless fewer are ready
GROUPS = 8  # and of at most such a part of the model, which bounds the temporaries
LEAST_SENT_VALUES = 2 << 20


class Neighbours(NamedTuple):
    """Values that are neighbours both in the vector and on the device, and so need only one copy."""

    in_vector: range
    on_device: range


class DeviceGradients(Gradients):
    """`Gradients` on a GPU: the vector has a copy there, in which it is weighted, checked and rounded."""

    def __init__(
        self,
        parameters: list[Tensor],
        sparse: set[Tensor],
        wire_dtype: str,
        pinning: Pinning,
        held: Sequence[int] | None = None,
    ) -> None:
        """A teammate's copy has only the parameters whose numbers are in `held`, in that order."""
        super().__init__(parameters, sparse, wire_dtype, pinning.device)
        self.pinning = pinning
        self._runs: dict[int, Neighbours] = {}  # of each parameter that is held, with its padding
        count = 0
        for number in range(len(parameters)) if held is None else held:
            place = self.padded(self.places[number])
            self._runs[number] = Neighbours(place, range(count, count := count + len(place)))
        self.flat = torch.zeros(count, dtype=self.torch_dtype, device=pinning.device)
        self.views = {number: self.view_of(number, self.flat) for number in self._runs}
        self.wire = torch.empty_like(self.flat, dtype=torch.bfloat16) if self.pairs else self.flat
        if self.blocks:
            self.wire = self.flat.new_empty(self.entries(range(count)).stop, dtype=torch.int32)
            self._packer = DeviceBlocks(pinning.device)
        self._held_values = sum(len(self.places[number]) for number in self._runs)
        self._has_few_groups = fast.is_on("groups")
        self.group_values = max(GROUP_VALUES, count // GROUPS if self._has_few_groups else 0)
        self._is_whole = held is None
        self.hears_means = self._is_whole and fast.is_on("means")
        self._arriving = ArrivingMean(self.wire, pinning) if self.hears_means else None
        self._update: tuple[int, object] = 0, None  # the token and the decision of the one under way

    def view_of(self, number: int, flat: Tensor) -> Tensor:
        shape, strides, _ = self._placings[number]
        return flat.as_strided(shape, strides, self._runs[number].on_device.start)

    def grad_in(self, number: int, flat: Tensor) -> Tensor:
        return self._fitted(number, self.view_of(number, flat))

    def lying_as_sent(self, numbers: Iterable[int]) -> dict[int, Tensor]:
        """Those of these gradients whose memory has the same form as their part of the device's vector."""
        return {
            number: grad
            for number in numbers
            if (grad := self.grad_of(number)) is not None
            and grad.dtype == self.flat.dtype == torch.float32
            and grad.layout is torch.strided
            and has_own_memory(grad)
            and grad.is_contiguous()
            and grad.shape == self._placings[number][0]
        }

    def runs_of(self, numbers: Iterable[int]) -> list[Neighbours]:
        runs: list[Neighbours] = []
        for run in sorted((self._runs[number] for number in numbers), key=lambda run: run.on_device.start):
            if runs and [each.stop for each in runs[-1]] == [each.start for each in run]:
                run = Neighbours(*(range(a.start, b.stop) for a, b in zip(runs.pop(), run, strict=True)))
            runs.append(run)
        return runs

    def least_to_send(self, sent_bytes: int) -> int:
        """Each group holds up the thread that launches the pass. The last are exposed, and so smaller."""
        left = self._held_values - sent_bytes // self.value_bytes
        values = min(left, max(LEAST_SENT_VALUES, min(self._held_values // GROUPS, left // 2)))
        return values * self.value_bytes if self._has_few_groups else 0

    def narrow(self, run: Neighbours, seed: int) -> Tensor:
        """These values of the device's vector, as they travel."""
        source, out = (
            self.flat[run.on_device.start : run.on_device.stop],
            self.wire[self.entries(run.on_device)],
        )
        if self.blocks:
            self._packer.pack(source, out, seed + run.in_vector.start // int8.VALUES)
        elif self.pairs:
            out.copy_(source)
        return out

    def mean_ready(self, token: int, vector: NDArray[Any], ranges: list[tuple[int, int]]) -> None:
        if self._arriving:
            size = vector.itemsize
            self._arriving.hear(
                token, self.values_in(vector), [range(size * lo, size * hi) for lo, hi in ranges]
            )

    @contextmanager
    def applying(self, token: int, decision: object) -> Iterator[None]:
        try:
            self._update = token, decision
            yield
        finally:
            self._update = 0, None

    def install(self, mean: NDArray[Any], clip_norm: float | None, read_only: bool = False) -> None:
        self.take_mean(mean)
        if clip_norm is not None and (scale := clip_norm / (norm(self.flat) + 1e-6)) < 1:
            self.flat.mul_(scale)
        self._hand_out(mean, self.flat if read_only else self.flat.clone())

    def take_mean(self, mean: NDArray[Any]) -> None:
        """The device's vector becomes the mean. The stager may reuse its memory once this has returned."""
        values = self.values_in(mean)
        if self._arriving:
            self._arriving.take(values, *self._update, self.wire)
        elif self._is_whole:
            self.pinning.upload(values, self.wire)
        else:
            runs = self.runs_of(self._runs)
            pairs = [(self.wire[self.entries(own)], values[self.entries(place)]) for place, own in runs]
            self.pinning.pin(values)
            self.pinning.start_upload(pairs, after=self.pinning.event()).synchronize()
        if self.blocks:
            self._packer.widen(self.wire, self.flat)
        elif self.pairs:
            self.flat.copy_(self.wire)


def norm(values: Tensor) -> float:
    """The 2-norm, by elementwise additions only: the order of a GPU's reductions depends on its make."""
    width = min(NORM_LANES, 1 << len(values).bit_length())
    kernels = fast.kernels_for(values.device)
    if kernels and values.dtype == torch.float32 and values.is_contiguous():
        lanes = kernels.squares_in_lanes(values, width)
    else:
        lanes = torch.zeros(width, dtype=torch.float64, device=values.device)
        for chunk in values.split(width):  # type: ignore[no-untyped-call]
            lanes[: len(chunk)].add_(chunk.double().square())
    while len(lanes) > FOLDED_LANES:
        lanes = torch.add(*lanes.chunk(2))
    return math.sqrt(math.fsum(lanes.tolist()))


@dataclass
class _Copy:
    """A group of gradients on its way to the host."""

    remembered: dict[int, int | None]  # see `DeviceWriter._remembered`
    numbers: list[int]
    largest: Tensor  # the size of their largest value, on the host once the copy is done
    done: Any  # an event


class DeviceWriter:
    def __init__(self, gradients: DeviceGradients) -> None:
        self._gradients = gradients
        self._copies: deque[_Copy] = deque()
        self._done = {number for number, place in enumerate(gradients.places) if not place}
        # What each one's gradient was multiplied by in the device's vector, or None if it had no gradient.
        self._remembered: dict[int, int | None] = {}
        self._seed = gradients.new_seed()
        self._probed = False
        self._probe_passed: bool | None = None
        self.finite = True

    def probe(self, number: int) -> None:
        if number not in self._done:
            self._probed = True
            self._remembered.update(self._weigh([number], 1))

    def stream(self, numbers: Iterable[int], vector: NDArray[Any], samples: int) -> Iterator[range]:
        for group in self._grouped(numbers):
            self._start(group, vector, samples, remember=True)
        return self.landed(wait=False)

    def landed(self, wait: bool) -> Iterator[range]:
        """A group that is not finite is not yielded, nor are later ones, so `finish` writes them again."""
        while self._copies and (wait or self._copies[0].done.query()):
            if wait:
                self._copies[0].done.synchronize()
            copy = self._copies.popleft()
            self.finite = self.finite and self._gradients.can_sum(float(copy.largest))
            if self.finite:
                self._done.update(copy.numbers)
                self._remembered.update(copy.remembered)
                yield from (self._gradients.places[number] for number in copy.numbers)

    def is_copying(self) -> bool:
        return bool(self._copies)

    def finish(self, vector: NDArray[Any], samples: int) -> Iterator[range]:
        yield from self.landed(wait=True)
        if self._probed and self._probe_passed is None:  # what a probe remembered is about to be overwritten
            self._probe_passed = self.is_unchanged()
        self.finite = True
        for group in self._grouped(reversed(range(len(self._gradients.places)))):
            self._start(group, vector, samples, remember=False)
        yield from self.landed(wait=True)

    def has_remembered(self) -> bool:
        return bool(self._remembered)

    @torch.no_grad()
    def is_unchanged(self) -> bool:
        if self._probe_passed is not None:
            return self._probe_passed
        gradients, factors = self._gradients, self._remembered
        if any((factor is None) != (gradients.grad_of(n) is None) for n, factor in factors.items()):
            return False
        given = {number: factor for number, factor in factors.items() if factor is not None}
        differences: list[Tensor] = []
        if (kernels := fast.kernels_for(gradients.flat.device)) and (alike := gradients.lying_as_sent(given)):
            weights, starts = [*map(given.pop, alike)], [gradients.views[n].storage_offset() for n in alike]
            differences.append(kernels.any_differs([*alike.values()], weights, gradients.flat, starts))
        for group in _groups(gradients, list(given)):
            grads = [grad for grad in map(gradients.dense, group) if grad is not None]
            now = torch._foreach_mul(grads, [given[n] for n in group])
            torch._foreach_sub_(now, [gradients.views[n] for n in group])
            differences += torch._foreach_norm(now, 1)  # unlike squares, these cannot underflow to zero
        return not differences or float(torch.stack(differences).sum()) == 0

    def _grouped(self, numbers: Iterable[int]) -> Iterator[list[int]]:
        return _groups(self._gradients, [number for number in numbers if number not in self._done])

    @torch.no_grad()
    def _weigh(self, numbers: list[int], factor: int) -> dict[int, int | None]:
        """Put these gradients, times the factor, into the device's vector."""
        views, grads = self._gradients.views, {number: self._gradients.dense(number) for number in numbers}
        if missing := [views[number] for number, grad in grads.items() if grad is None]:
            torch._foreach_zero_(missing)
        if given := {number: grad for number, grad in grads.items() if grad is not None}:
            targets = [views[number] for number in given]
            torch._foreach_copy_(targets, list(given.values()))
            torch._foreach_mul_(targets, factor)
        return {number: factor if number in given else None for number in numbers}

    @torch.no_grad()
    def _start(self, numbers: list[int], vector: NDArray[Any], samples: int, remember: bool) -> None:
        gradients, factors = self._gradients, self._weigh(numbers, samples)
        values = gradients.values_in(vector)
        runs = gradients.runs_of(numbers)
        norms = torch._foreach_norm([gradients.flat[own.start : own.stop] for _, own in runs], math.inf)
        largest = torch.stack(norms).max()
        gradients.pinning.pin(values)  # a copy into memory that is not pinned would hold up the host
        pieces = [
            (gradients.narrow(run, self._seed), values[gradients.entries(run.in_vector)]) for run in runs
        ]
        largest, done = gradients.pinning.start_download(pieces, largest)
        self._copies.append(_Copy(factors if remember else {}, numbers, largest, done))


def _groups(gradients: DeviceGradients, numbers: list[int]) -> Iterator[list[int]]:
    group: list[int] = []
    size = 0
    for number in numbers:
        group.append(number)
        size += len(gradients.places[number])
        if size >= gradients.group_values:
            yield group
            group, size = [], 0
    if group:
        yield group
