"""Steps an optimizer's plain float32 tensors in one pass over memory, which also gives their hashes.

PyTorch's step and then a digest would each read the state from memory, and a step that is not fused does so
many times. The native kernel (rules.py) takes pieces that are a hash's chunks (`core/native/hashing.py`), so
both the bits and the digest are those of the optimizer's own step. See journal/early-step.md.
Small tensors are all stepped in one call, and are hashed by the digest (`trainer/small_tensors.py`).
"""

from collections import deque
from collections.abc import Iterable, Mapping
from itertools import chain, compress, repeat
from operator import is_
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.optim import Optimizer

from headrace.core.native import hashing
from headrace.trainer import small_tensors
from headrace.trainer.gradients.gradients import MeanReader
from headrace.trainer.gradients.private_mean import PrivateMean
from headrace.trainer.loop.costly_lines import line_of
from headrace.trainer.optimizer import optimizing, rules
from headrace.trainer.small_tensors import LARGE_BYTES
from headrace.trainer.threads import side_by_side

LEAST_BYTES = 2 << 20  # of weights: a smaller state stays in the cache anyway
LEAST_TENSORS = 32  # with so many, what counts is PyTorch's own time for each
SMALL_AT_A_TIME = 256  # parameters, since a narrow wire's gradients are widened for the call
LEAST_VALUES = 64  # in a piece: XXH3 has other algorithms for fewer
PIECE_VALUES = hashing.CHUNK_BYTES // 4
VALUES_PER_THREAD = 1 << 19
DTYPES = (torch.float32, torch.complex64)


class Swept(NamedTuple):
    """One parameter's part in a step."""

    number: int  # among the trained parameters
    rule: rules.Rule
    written: list[Tensor]  # the parameter, and then its moments
    steps: Tensor | None  # its count of steps
    is_fused: bool


class SmallSwept(NamedTuple):
    """The same for a group's small parameters, in columns."""

    numbers: tuple[int, ...]
    rules: tuple[rules.Rule, ...]
    steps: tuple[Any, ...]
    written: list[tuple[Tensor, ...]]
    is_fused: bool


class SweepPlan(NamedTuple):
    large: list[Swept]  # and any others that `step_small` cannot take. Each gets a `Pass`.
    small: list[SmallSwept]

    @property
    def numbers(self) -> list[int]:
        return [*chain((each.number for each in self.large), *(each.numbers for each in self.small))]


class PieceCopies(NamedTuple):
    """Where a step in place leaves the weights that it overwrites."""

    room: Tensor
    marks: bytearray  # the kernel sets one for each piece, so that no Ctrl-C can come between the two


def plan(
    optimizer: Optimizer, trained: list[Tensor], used: Iterable[int], gradients: Iterable[Tensor] = ()
) -> SweepPlan:
    """Those of the `used` parameters which the kernel can step next, if the optimizer `has_stock_step`.

    `gradients` are any that the script has had in its hands, and may have made views of other tensors.
    """
    if not _is_worth_it(optimizer, trained) or optimizing.flushes_denormals():
        return SweepPlan([], [])
    numbers = {id(trained[number]): number for number in used if trained[number].dtype in DTYPES}
    planned = SweepPlan([], [])
    for group in optimizer.param_groups:
        _plan_group(optimizer, group, numbers, planned)
    own = [t for each in planned.large for t in (*each.written[1:], each.steps) if t is not None]
    for each in planned.small:
        own += chain(*each.written[1:], () if each.steps[0] is None else each.steps)
    is_each_once = len({*(all_numbers := planned.numbers)}) == len(all_numbers)
    is_sound = all_numbers and is_each_once and lie_apart([*trained, *own, *gradients])
    return planned if is_sound else SweepPlan([], [])


def _plan_group(
    optimizer: Optimizer, group: dict[str, Any], numbers: Mapping[int, int], planned: SweepPlan
) -> None:
    names, is_fused = rules.moments_of(group), bool(group.get("fused"))
    weights = [each for each in group["params"] if id(each) in numbers]
    states = [*map(optimizer.state.get, weights, repeat({}))]
    steps, *moments = ([state.get(name) for state in states] for name in ("step", *names))
    counts = small_tensors.counts(columns := [weights, *moments], steps)
    known = _GroupRules(type(optimizer), group)
    if any(ruled := [known[count, own is None, False] for count, own in zip(counts, steps, strict=True)]):
        every: list[list[Any]] = [[*map(numbers.get, map(id, weights))], ruled, steps, *columns]
        taken = [tuple(compress(column, ruled)) for column in every]
        planned.small.append(SmallSwept(taken[0], taken[1], taken[2], taken[3:], is_fused))
    for at in compress(range(len(counts)), map(is_, counts, repeat(None))):
        written = [column[at] for column in columns]
        count = _count_in(steps[at]) if are_plain(written) else None
        if rule := known[count, steps[at] is None, weights[at].is_complex()]:
            planned.large.append(Swept(numbers[id(weights[at])], rule, written, steps[at], is_fused))


class _GroupRules(dict[tuple[float | None, bool, bool], rules.Rule | None]):
    """By a parameter's count of steps, whether it has no tensor for that, and whether it is complex."""

    def __init__(self, kind: type, group: dict[str, Any]) -> None:
        self._kind, self._group = kind, group

    def __missing__(self, key: tuple[float | None, bool, bool]) -> rules.Rule | None:
        count, is_uncounted, is_complex = key
        self[key] = None
        # A float32 stops counting at 2^24, which is left to PyTorch.
        if count is not None and 0 <= count < 1 << 24 and is_uncounted != ("betas" in self._group):
            self[key] = rules.rule_for(self._kind, self._group, is_complex, count + 1)
        return self[key]


def takes_most(optimizer: Optimizer, trained: list[Tensor], ahead: bool = False) -> bool:
    """Whether most of the weights are likely to be planned once their moments exist, or stepped `ahead`."""
    if not (_is_worth_it(optimizer, trained) and optimizing.has_stock_step(optimizer)):
        return False
    if ahead and _bytes_in(trained) < LEAST_BYTES:
        return False
    taken: list[Tensor] = []
    for group in optimizer.param_groups:
        if rules.moments_of(group) or not ahead:
            weights = [each for each in group["params"] if each.requires_grad]
            plain = [*compress(weights, which_are_plain(weights))]
            kinds = {each.is_complex() for each in plain}
            ruled = {kind for kind in kinds if rules.rule_for(type(optimizer), group, kind, count=1)}
            taken += [each for each in plain if each.is_complex() in ruled]
    return 2 * _bytes_in(taken) > _bytes_in(trained)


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
    is_plain = any(which_are_plain([*filter(is_large, trained)] or trained))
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


def step_small(swept: SmallSwept, mean: MeanReader) -> None:
    """In place, and with their counts of steps."""
    for at in range(0, len(swept.numbers), SMALL_AT_A_TIME):
        part = slice(at, at + SMALL_AT_A_TIME)
        gradients = tuple(map(mean.read, swept.numbers[part], repeat(0), repeat(LARGE_BYTES)))
        columns = swept.rules[part], gradients, swept.steps[part], *(each[part] for each in swept.written)
        rules.kernel.step_small(small_tensors.native.view_of, mean.scale, columns)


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
        and ((small_tensors.NATIVE and len(trained) >= LEAST_TENSORS) or _bytes_in(trained) >= LEAST_BYTES)
    )


def _bytes_in(tensors: list[Tensor]) -> int:
    return sum([each.nbytes for each in tensors])


def _values_of(tensor: Tensor) -> NDArray[Any]:
    """It is contiguous."""
    return np.frombuffer(tensor.detach().numpy() if tensor.requires_grad else tensor.numpy(), np.float32)


def _count_in(steps: Any) -> float | None:
    """As `small_tensors.counts` has it."""
    if steps is None:
        return 0
    return steps.item() if type(steps) is Tensor and steps.is_cpu and not steps.dim() else None


def which_are_plain(*columns: list[Any]) -> list[bool]:
    """Of the rows: for `step_small`, or else for a `Pass`."""
    counts = small_tensors.counts(columns, [None] * len(columns[0]))
    return [count is not None or are_plain([each[n] for each in columns]) for n, count in enumerate(counts)]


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
    extents, left = small_tensors.extents(tensors)
    others = [tensors[place] for place in left]
    if not all(type(each) in (Tensor, torch.nn.Parameter) for each in others):
        return False
    if others:
        extents = np.concatenate([extents, [*map(_extent_of, others)]])
    starts, stops = np.sort(extents[:, 0]), np.sort(extents.sum(axis=1))
    return bool((stops[:-1] <= starts[1:]).all())


def _extent_of(tensor: Tensor) -> tuple[int, int]:
    if tensor.is_contiguous():
        return tensor.data_ptr(), tensor.nbytes
    return tensor.untyped_storage().data_ptr(), tensor.untyped_storage().nbytes()
