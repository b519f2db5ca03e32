"""A team's gradient in its one slot, in which each trainer writes and reads only its own boxes.

The vector is that of a model whose parameters are the team's boxes, so each box is contiguous. Teams that
train together have the same boxes, since those are in the fingerprint.
"""

import math
from collections.abc import Callable, Iterable, Iterator
from functools import lru_cache
from typing import Any

import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.distributed.tensor import DTensor

from headrace.core.errors import HeadraceError
from headrace.core.native.sums import norm as host_norm
from headrace.trainer.cuda.pinning import Pinning
from headrace.trainer.cuda.writer import DeviceGradients, DeviceWriter
from headrace.trainer.cuda.writer import norm as device_norm
from headrace.trainer.gradients.gradients import Gradients, as_real
from headrace.trainer.gradients.writer import GradientWriter, HostWriter
from headrace.trainer.team.boxes import box_of, distributed_like, shape_of, writers_of
from headrace.trainer.team.lockstep import Lockstep
from headrace.trainer.team.tensors import local

# Copies of one gradient may differ by so much of its size, and of the largest one's, as a GPU's sums do.
OF_ITS_OWN, OF_THE_LARGEST = 1e-3, 1e-4
SAMPLED_VALUES = 4096


class TeamGradients(Gradients):
    """Its `parameters` and their numbers are the model's. Those of `boxes` are stand-ins for the boxes."""

    def __init__(
        self, lockstep: Lockstep, parameters: list[Tensor], wire: Any, pinning: Pinning | None = None
    ) -> None:
        """With `pinning`, the boxes take a GPU's way. Otherwise they are copied through the host."""
        self._lockstep = lockstep
        own = [*map(box_of, parameters)]
        self.layout = lockstep.exchange("the boxes", own)
        self.held: list[int] = []  # the number of this trainer's box of each parameter
        self.written: dict[int, int] = {}  # the same, for those that it writes, by the parameter's number
        self._copied: list[int] = []  # the parameters of which a teammate holds the same box
        self.unaveraged: set[Tensor] = set()  # those whose gradients the team averages only at the step
        stand_ins: list[Tensor] = []
        for number, (parameter, writers) in enumerate(zip(parameters, writers_of(self.layout), strict=True)):
            self._copied += [number] * (len(writers) < len(self.layout))
            for box, writer in writers.items():
                if writer == lockstep.channel.number:
                    self.written[number] = len(stand_ins)
                if box == own[number]:
                    self.held.append(len(stand_ins))
                    stand_ins.append(local(parameter).detach())
                else:
                    stand_ins.append(torch.empty(shape_of(box), dtype=parameter.dtype, device="meta"))
        super().__init__(stand_ins, set(), wire)
        numbers = {box: number for number, box in self.written.items()}
        self.boxes: _Boxes = _Boxes(stand_ins, set(), wire)
        if pinning:  # those that it writes come first, since its part of the norm is theirs
            held = sorted(self.held, key=lambda box: box not in numbers)
            self.boxes = _DeviceBoxes(stand_ins, set(), wire, pinning, held)
        self.boxes.part_of = lambda box: self.own_part(numbers[box])
        self.parameters, self.places = parameters, [self.places[box] for box in self.held]

    def own_part(self, number: int) -> Tensor | None:
        grad = self.parameters[number].grad
        return None if grad is None else local(grad)

    def new_writer(self) -> GradientWriter:
        return TeamDeviceWriter(self) if isinstance(self.boxes, _DeviceBoxes) else TeamWriter(self)

    def least_to_send(self, sent_bytes: int) -> int:
        return self.boxes.least_to_send(sent_bytes)

    def final_boxes(self, numbers: Iterable[int]) -> list[int]:
        """Of these parameters, for a hook to write."""
        return [
            self.written[number] for number in numbers if number in self.written and self.is_final(number)
        ]

    def is_final(self, number: int) -> bool:
        """In its hook. DDP has yet to average a plain tensor's, and a partial one has yet to be summed."""
        parameter, grad = self.parameters[number], self.parameters[number].grad
        if parameter in self.unaveraged:
            return False
        is_distributed = isinstance(parameter, DTensor) and isinstance(grad, DTensor)
        return is_distributed and parameter.placements == grad.placements  # type: ignore[attr-defined, union-attr]

    def refuse_unequal_use(self, names: dict[Tensor, str]) -> None:
        """FSDP sums the gradients that each trainer has, in order, even if they are of different weights."""
        unused = {number for number, parameter in enumerate(self.parameters) if parameter.grad is None}
        everyone = self._lockstep.exchange("the unused weights", unused)
        if disputed := set.union(*everyone) - set.intersection(*everyone):
            name = names.get(self.parameters[min(disputed)], "a weight")
            raise HeadraceError(
                f"Only some of a team's trainers have a gradient for {name}: have all call the same layers, "
                "even on no rows, and let the last backward pass synchronise."
            )

    def refuse_unequal_copies(self, names: dict[Tensor, str]) -> None:
        """Only one copy of a box is sent, so each must be the team's mean already."""
        found = outlines_of([*map(self.own_part, self._copied)])
        own = {self.held[n]: (n, outline) for n, outline in zip(self._copied, found, strict=True)}
        copies: dict[int, list[list[float]]] = {}
        for each in (everyone := self._lockstep.exchange("the copies", own) if self._copied else []):
            for box, (_, outline) in each.items():
                copies.setdefault(box, []).append(outline)
        sizes = [outline[0] for outlines in copies.values() for outline in outlines]
        if not all(map(math.isfinite, sizes)):
            return
        largest = max(sizes, default=0.0)
        for box, outlines in copies.items():
            if do_differ(outlines, largest):
                parameter = self.parameters[next(each[box][0] for each in everyone if box in each)]
                raise HeadraceError(
                    f"A team's trainers have different gradients for {names.get(parameter, 'a weight')}, "
                    "of which they hold copies: let the last backward pass synchronise, seed trainers that "
                    "get the same samples alike, and make it a DTensor if each sees a part of the domain."
                )

    def write_flags(self, vector: NDArray[Any], samples: int) -> None:
        flags = self.flags_in(vector)
        for number, box in self.written.items():
            flags[box] = 0 if self.parameters[number].grad is None else samples
        self.clear_padding(vector)

    def elements_read(self, length: int) -> list[range]:
        return [*map(self.boxes.elements_of, self.held), range(self._flags_at, self.elements)]

    def install(self, mean: NDArray[Any], clip_norm: float | None, read_only: bool = False) -> None:
        boxes, flags = self.boxes, self.flags_in(mean)
        used = {number: box for number, box in enumerate(self.held) if flags[box]}
        if isinstance(boxes, _DeviceBoxes):
            boxes.take_mean(mean)
            written = sum(len(run.on_device) for run in boxes.runs_of(self.written.values()))
            if (scale := self._clipping(clip_norm, lambda: [boxes.flat[:written]])) < 1:
                boxes.flat.mul_(scale)
            flat = boxes.flat if read_only else boxes.flat.clone()
            grads = {number: boxes.grad_in(box, flat) for number, box in used.items()}
        else:
            read = boxes.reader(mean, read_only and clip_norm is None)
            grads = {number: read(box) for number, box in used.items()}
            scale = self._clipping(clip_norm, lambda: [grads[n] for n in self.written if n in grads])
            for grad in grads.values() if scale < 1 else ():
                grad.mul_(scale)
        for number, grad in grads.items():
            self.parameters[number].grad = distributed_like(self.parameters[number], grad)

    def _clipping(self, clip_norm: float | None, own_part: Callable[[], list[Tensor]]) -> float:
        if clip_norm is None:
            return 1.0
        own = math.fsum(norm_of(grad) ** 2 for grad in own_part())
        return clip_norm / (math.sqrt(math.fsum(self._lockstep.exchange("the norm", own))) + 1e-6)


def norm_of(grad: Tensor) -> float:
    """With the same bits on every machine."""
    values = as_real(grad).reshape(-1)
    values = values.to(torch.promote_types(values.dtype, torch.float32))
    return host_norm(values.numpy()) if values.is_cpu else device_norm(values)


def outlines_of(grads: list[Tensor | None]) -> list[list[float]]:
    """Each one's norm, and a sample of its values along a direction, as unequal ones may have equal norms."""
    flat = {n: as_real(g.detach().to_dense()).reshape(-1) for n, g in enumerate(grads) if g is not None}
    outlines = [[0.0, 0.0] for _ in grads]
    for device in {values.device for values in flat.values()}:
        here = {number: values for number, values in flat.items() if values.device == device and len(values)}
        found = [each for values in here.values() for each in _outline(values)]
        for (number, values), (norm, along) in zip(
            here.items(), torch.stack(found).view(-1, 2).tolist() if found else (), strict=True
        ):
            if not 1e-15 < norm < math.inf:  # float32 cannot hold such squares
                norm = float(torch.linalg.vector_norm(values, dtype=torch.float64))
            outlines[number] = [norm, along]
    return outlines


def _outline(values: Tensor) -> tuple[Tensor, Tensor]:
    sample = values[:: len(values) // SAMPLED_VALUES | 1].double()
    norm = torch.linalg.vector_norm(values, dtype=torch.promote_types(values.dtype, torch.float32))
    return norm.double(), sample @ _direction(len(sample), sample.device)


@lru_cache(maxsize=256)
def _direction(length: int, device: torch.device) -> Tensor:
    direction = torch.arange(1, length + 1, dtype=torch.float64, device=device).square().sin()
    return direction / torch.linalg.vector_norm(direction)  # type: ignore[no-any-return]


def do_differ(outlines: list[list[float]], largest_norm: float) -> bool:
    allowed = OF_ITS_OWN * max(outlines)[0] + OF_THE_LARGEST * largest_norm
    return any(max(each) - min(each) > allowed for each in zip(*outlines, strict=True))


class TeamWriter(HostWriter):
    """Is told of the model's parameters, and writes this trainer's boxes of them."""

    def __init__(self, gradients: TeamGradients) -> None:
        super().__init__(gradients.boxes)
        self._team = gradients

    def probe(self, number: int) -> None:
        for box in self._team.final_boxes([number]):
            super().probe(box)

    def stream(self, numbers: Iterable[int], vector: NDArray[Any], samples: int) -> Iterator[range]:
        return super().stream(self._team.final_boxes(numbers), vector, samples)

    def finish(self, vector: NDArray[Any], samples: int) -> Iterator[range]:
        return self._write(reversed(self._team.written.values()), vector, samples, remember=False)


class TeamDeviceWriter(DeviceWriter):
    """The same, on a GPU."""

    def __init__(self, gradients: TeamGradients) -> None:
        assert isinstance(gradients.boxes, _DeviceBoxes)
        super().__init__(gradients.boxes)
        self._team = gradients
        self._done |= {*range(len(gradients.boxes.places))} - {*gradients.written.values()}

    def probe(self, number: int) -> None:
        for box in self._team.final_boxes([number]):
            super().probe(box)

    def stream(self, numbers: Iterable[int], vector: NDArray[Any], samples: int) -> Iterator[range]:
        return super().stream(self._team.final_boxes(numbers), vector, samples)


class _Boxes(Gradients):
    part_of: Callable[[int], Tensor | None]  # gives the gradient of a box that this trainer writes

    def grad_of(self, number: int) -> Tensor | None:
        return self.part_of(number)


class _DeviceBoxes(DeviceGradients, _Boxes):
    pass
