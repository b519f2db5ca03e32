"""A `GradientWriter` for a GPU, whose hooks only queue work and never wait for it.

A gradient is weighted into the device's own copy of the vector, on the stream that computed it. A side stream
then copies it to the stager's pinned memory while the backward pass goes on. A range is yielded only once
that copy's event is done. The device's copy stays as it was sent, so the check at `step` needs no hash: it
compares the gradients with that copy, and one number comes back to the host.
"""

import math
from collections import deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any

import torch
from numpy.typing import NDArray
from torch import Tensor

from headrace.core.native import int8
from headrace.trainer.cuda import fast
from headrace.trainer.cuda.int8 import DeviceBlocks
from headrace.trainer.cuda.pinning import Pinning
from headrace.trainer.gradients.gradients import Gradients

NORM_LANES, FOLDED_LANES = 1 << 22, 1 << 8

GROUP_VALUES = 4 << 20  # gradients are handled in groups of about this size, which bounds the temporaries


class DeviceGradients(Gradients):
    """`Gradients` on a GPU: the vector has a copy there, in which it is weighted, checked and rounded."""

    def __init__(
        self, parameters: list[Tensor], sparse: set[Tensor], wire_dtype: str, pinning: Pinning
    ) -> None:
        super().__init__(parameters, sparse, wire_dtype, pinning.device)
        self.pinning = pinning
        self.flat = torch.zeros(self.count, dtype=self.torch_dtype, device=pinning.device)
        self.views = self._views_of(self.flat)
        self.wire = torch.empty_like(self.flat, dtype=torch.bfloat16) if self.pairs else self.flat
        if self.blocks:
            self.wire = torch.empty(self.blocks * int8.ELEMENTS, dtype=torch.int32, device=pinning.device)
            self._packer = DeviceBlocks(pinning.device)

    def narrow(self, values: range, seed: int) -> Tensor:
        """These values of the device's vector, as they travel."""
        source, out = self.flat[values.start : values.stop], self.wire[self.entries(values)]
        if self.blocks:
            self._packer.pack(source, out, seed + values.start // int8.VALUES)
        elif self.pairs:
            out.copy_(source)
        return out

    def install(self, mean: NDArray[Any], clip_norm: float | None, read_only: bool = False) -> None:
        self.pinning.upload(self.values_in(mean), self.wire)
        if self.blocks:
            self._packer.widen(self.wire, self.flat)
        elif self.pairs:
            self.flat.copy_(self.wire)
        if clip_norm is not None and (scale := clip_norm / (norm(self.flat) + 1e-6)) < 1:
            self.flat.mul_(scale)
        self._hand_out(mean, self.flat if read_only else self.flat.clone())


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
        if any((factor is None) != (gradients.parameters[n].grad is None) for n, factor in factors.items()):
            return False
        given = {number: factor for number, factor in factors.items() if factor is not None}
        differences: list[Tensor] = []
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
        runs = _runs([gradients.padded(gradients.places[number]) for number in numbers])
        norms = torch._foreach_norm([gradients.flat[run.start : run.stop] for run in runs], math.inf)
        largest = torch.stack(norms).max()
        gradients.pinning.pin(values)  # a copy into memory that is not pinned would hold up the host
        pieces = [(gradients.narrow(run, self._seed), values[gradients.entries(run)]) for run in runs]
        largest, done = gradients.pinning.start_download(pieces, largest)
        self._copies.append(_Copy(factors if remember else {}, numbers, largest, done))


def _groups(gradients: DeviceGradients, numbers: list[int]) -> Iterator[list[int]]:
    group: list[int] = []
    size = 0
    for number in numbers:
        group.append(number)
        size += len(gradients.places[number])
        if size >= GROUP_VALUES:
            yield group
            group, size = [], 0
    if group:
        yield group


def _runs(places: list[range]) -> list[range]:
    """Join neighbouring ranges, so that they need only one copy."""
    runs: list[range] = []
    for place in sorted(places, key=lambda place: place.start):
        start = runs.pop().start if runs and runs[-1].stop == place.start else place.start
        runs.append(range(start, place.stop))
    return runs
