"""Steps an optimizer's plain float32 tensors in one pass over memory, which also gives their hashes.

PyTorch's step and then a digest would each read the state from memory, and a step that is not fused does so
many times. The native kernel (rules.py) takes pieces that are a hash's chunks (`core/native/hashing.py`), so
both the bits and the digest are those of the optimizer's own step. See journal/early-step.md.
"""

from collections import deque
from collections.abc import Iterable, Mapping
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.optim import Optimizer

from headrace.core.native import hashing
from headrace.trainer.gradients.gradients import MeanReader
from headrace.trainer.gradients.private_mean import PrivateMean
from headrace.trainer.loop.costly_lines import line_of
from headrace.trainer.optimizer import optimizing, rules
from headrace.trainer.threads import side_by_side

LEAST_BYTES = 2 << 20  # of weights: a smaller state stays in the cache anyway
LEAST_VALUES = 64  # in a piece: XXH3 has other algorithms for fewer
PIECE_VALUES = hashing.CHUNK_BYTES // 4
VALUES_PER_THREAD = 1 << 19
LARGE_BYTES = 64 << 10  # a smaller tensor is stepped in place in less time than it takes to move or watch
DTYPES = (torch.float32, torch.complex64)


class Swept(NamedTuple):
    """One parameter's part in a step."""

    number: int  # among the trained parameters
    rule: rules.Rule
    written: list[Tensor]  # the parameter, and then its moments
    steps: Tensor | None  # its count of steps
    is_fused: bool


class PieceCopies(NamedTuple):
    """Where a step in place leaves the weights that it overwrites."""

    room: Tensor
    marks: bytearray  # the kernel sets one for each piece, so that no Ctrl-C can come between the two


def plan(optimizer: Optimizer, trained: list[Tensor], gradients: Iterable[Tensor] = ()) -> list[Swept]:
    """Those parameters of an optimizer that `has_stock_step` which the kernel can step next.

    `gradients` are any that the script has had in its hands, and may have made views of other tensors.
    """
    if not _is_worth_it(optimizer, trained) or optimizing.flushes_denormals():
        return []
    numbers, swept = {id(each): number for number, each in enumerate(trained)}, []
    for group in optimizer.param_groups:
        names, is_fused, known = rules.moments_of(group), bool(group.get("fused")), {}
        for parameter in group["params"]:
            state = optimizer.state.get(parameter, {})
            written, steps = [parameter, *map(state.get, names)], state.get("step")
            if id(parameter) in numbers and are_plain(written) and (len(names) > 1) == _is_count(steps):
                kind = parameter.is_complex(), 0 if steps is None else steps.item() + 1
                if kind not in known:
                    known[kind] = rules.rule_for(type(optimizer), group, *kind)
                if rule := known[kind]:
                    swept.append(Swept(numbers[id(parameter)], rule, written, steps, is_fused))
    own = [t for each in swept for t in (*each.written[1:], each.steps) if t is not None]
    is_each_once = len({each.number for each in swept}) == len(swept)
    return swept if swept and is_each_once and lie_apart([*trained, *own, *gradients]) else []


def takes_most(optimizer: Optimizer, trained: list[Tensor], with_moments: bool = False) -> bool:
    """Whether most of the weights are likely to be planned, once their moments exist."""
    if not (_is_worth_it(optimizer, trained) and optimizing.has_stock_step(optimizer)):
        return False
    taken: list[Tensor] = []
    for group in optimizer.param_groups:
        if rules.moments_of(group) or not with_moments:
            plain = [each for each in group["params"] if each.requires_grad and are_plain([each])]
            kinds = {each.is_complex() for each in plain}
            ruled = {kind for kind in kinds if rules.rule_for(type(optimizer), group, kind, count=1)}
            taken += [each for each in plain if each.is_complex() in ruled]
    return 2 * sum(each.nbytes for each in taken) > sum(each.nbytes for each in trained)


def obstacle(optimizer: Optimizer, trained: list[Tensor]) -> str:
    """What in the script keeps the kernel from a step, in words. Empty if it would gain nothing anyway."""
    if not _could_gain(trained):
        return ""
    if type(optimizer) not in rules.KNOWN:
        return f"its class {type(optimizer).__name__} (Adam, AdamW and SGD are)"
    for group in optimizer.param_groups:
        for name in (*rules.NOT_REPRODUCED, *["fused"] * isinstance(optimizer, torch.optim.SGD)):
            if group.get(name):
                return f"{name}=True"
        if isinstance(group["lr"], Tensor):
            return "a rate that is a tensor"
    if not optimizing.has_stock_step(optimizer):
        return f"its replacement by {line_of(optimizer.step)}"
    is_plain = any(are_plain([each]) for each in trained if is_large(each))
    return "its settings, or tensors that overlap" if is_plain else "weights that are not contiguous float32"


class Pass:
    """One parameter's step, as far as it has got. It holds views of the tensors until `release`."""

    def __init__(
        self,
        swept: Swept,
        into: list[Tensor] | None = None,
        old: PieceCopies | None = None,
        rehearsed_on: list[Tensor] | None = None,
    ) -> None:
        """Without `into` it is made in place. One that is rehearsed reads those tensors, and only hashes."""
        self.swept, self._kernel = swept, rules.kernel.rehearse if rehearsed_on else rules.kernel.step
        sources = [*map(_values_of, rehearsed_on or swept.written)]
        pairs = zip(into or swept.written, swept.written, sources, strict=True)
        self._arrays = sources + [values if to is of else _values_of(to) for to, of, values in pairs]
        self._old = (_values_of(old.room), memoryview(old.marks)) if old else None
        self._values = len(sources[0])
        self._hashes: dict[int, Any] = {}  # by the start of each piece that has been stepped

    def pieces(self) -> list["PassPiece"]:
        starts = range(0, self._values, PIECE_VALUES)
        return [PassPiece(self, start, min(start + PIECE_VALUES, self._values)) for start in starts]

    def step(self, mean: MeanReader, start: int, stop: int) -> None:
        arrays = mean.read(self.swept.number, start, stop), *[each[start:stop] for each in self._arrays]
        old = (self._old[0][start:stop], self._old[1][start // PIECE_VALUES :]) if self._old else ()
        self._hashes[start] = self._kernel(self.swept.rule, mean.scale, arrays, *old)
        if self.is_done:
            self.release()

    @property
    def is_done(self) -> bool:
        return len(self._hashes) * PIECE_VALUES >= self._values

    def release(self) -> None:
        self._arrays, self._old = [], None

    def hashes(self, of_result: bool) -> list[int]:
        """Of each tensor that was written, or else of each as it was read."""
        if len(self._hashes) == 1:
            return [*self._hashes[0][of_result][: len(self.swept.written)]]
        pieces = [hashes[of_result] for _, hashes in sorted(self._hashes.items())]
        return [hashing.combine([*chunks]) for chunks in zip(*pieces, strict=True)][: len(self.swept.written)]


class PassPiece(NamedTuple):
    of: Pass
    start: int
    stop: int


def work_off(pieces: deque[PassPiece], mean: MeanReader) -> None:
    """Any number of threads may do so at once."""
    while True:
        try:
            of, start, stop = pieces.popleft()
        except IndexError:
            return
        of.step(mean, start, stop)


def work_off_together(pieces: deque[PassPiece], mean: MeanReader) -> None:
    wanted = sum(stop - start for _, start, stop in pieces.copy()) // VALUES_PER_THREAD
    side_by_side(lambda _: work_off(pieces, mean), [*range(max(1, min(wanted, hashing.usable_threads())))])


def step_in_place(swept: Iterable[Swept], mean: MeanReader) -> list[Pass]:
    passes = [*map(Pass, swept)]
    work_off_together(deque(piece for each in passes for piece in each.pieces()), mean)
    return passes


def reader_of(gradients: Mapping[int, Tensor], mean: NDArray[Any]) -> MeanReader:
    """They are by their parameters' numbers, and as plain as those. They may be views of the mean."""
    values = {number: _values_of(each) for number, each in gradients.items()}
    if isinstance(mean, PrivateMean):
        values = mean.for_reading(values)
    return MeanReader(lambda number, start, stop: values[number][start:stop], 1.0)


def is_large(value: Any) -> bool:
    return isinstance(value, Tensor) and value.layout is torch.strided and value.nbytes >= LARGE_BYTES


def _is_worth_it(optimizer: Optimizer, trained: list[Tensor]) -> bool:
    return type(optimizer) in rules.KNOWN and _could_gain(trained)


def _could_gain(trained: list[Tensor]) -> bool:
    return (
        rules.NATIVE
        and all(each.is_cpu and each.layout is torch.strided for each in trained)
        and sum(each.nbytes for each in trained) >= LEAST_BYTES
    )


def _values_of(tensor: Tensor) -> NDArray[Any]:
    """It is contiguous."""
    return np.frombuffer(tensor.detach().numpy() if tensor.requires_grad else tensor.numpy(), np.float32)


def _is_count(steps: Any) -> bool:
    """A float32 stops counting at 2^24, which is left to PyTorch."""
    return type(steps) is Tensor and steps.is_cpu and not steps.dim() and 0 <= steps.item() < 1 << 24


def are_plain(written: list[Any]) -> bool:
    dtype, shape = written[0].dtype, written[0].shape
    if dtype not in DTYPES or (written[0].nbytes // 4 - 1) % PIECE_VALUES + 1 < LEAST_VALUES or 0 in shape:
        return False
    return all(
        type(each) in (Tensor, torch.nn.Parameter)
        and (each.dtype, each.shape, each.layout, each.is_cpu) == (dtype, shape, torch.strided, True)
        and each.is_contiguous()
        and not (each.is_conj() or each.is_neg() or each.is_inference())
        for each in written
    )


def lie_apart(tensors: list[Tensor]) -> bool:
    if not all(type(each) in (Tensor, torch.nn.Parameter) for each in tensors):
        return False
    extents = sorted(
        (each.data_ptr(), each.nbytes)
        if each.is_contiguous()
        else (each.untyped_storage().data_ptr(), each.untyped_storage().nbytes())
        for each in tensors
    )
    return all(start + nbytes <= following for (start, nbytes), (following, _) in pairwise(extents))
