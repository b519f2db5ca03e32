"""Sorts a model's persistent buffers into statistics, which are combined, and those that are like weights.

A *statistic* is what forward passes move, such as batch norm's mean. What a batch does to it travels with
that batch's gradient (buffers.py), and goes back if the batch does not count. A mean cannot tell a statistic
from a value that the script has set, and would give only part of that. So only the buffers of known layers
are statistics, and those that the script names, each with its *reduction*: a mean of maxima is no maximum.
Any other is *fixed*: it is in the digest, and in no round.
"""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from fnmatch import fnmatchcase
from typing import Any

import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.nn.modules.batchnorm import _NormBase
from torch.nn.utils.parametrizations import _SpectralNorm
from torch.nn.utils.spectral_norm import SpectralNorm

from headrace.core.errors import HeadraceError
from headrace.core.monitoring.measures import Maxima
from headrace.trainer import small_tensors
from headrace.trainer.cuda import fast, flat
from headrace.trainer.state.buffers import Buffer, Count, Extreme, Moment, RunningExtreme, Statistic
from headrace.trainer.state.bundles import Placed, bundled
from headrace.trainer.state.normalization import RunningNorm
from headrace.trainer.team.tensors import is_distributed

NORM_KEYS = ("running_mean", "running_var", "num_batches_tracked")
OBSERVERS = "torch.ao.quantization.observer"
SIGNS = {"min": -1, "max": 1}
RUNNING_NORM = {"count": "mean", "mean": "mean", "variance": "mean", "minimum": "min", "maximum": "max"}


class ModelBuffers:
    def __init__(
        self, model: nn.Module, averaged: Mapping[str, str] | None, first_element: int, narrow: bool
    ) -> None:
        """The statistics lie in the vector from `first_element` on. `narrow` says that it is float32."""
        entries = [
            (f"{prefix}.{key}".lstrip("."), module, key, tensor)
            for prefix, module in model.named_modules()
            for key, tensor in module._buffers.items()
            if tensor is not None and key not in module._non_persistent_buffers_set
        ]
        dense = [entry for entry in entries if entry[3].layout is torch.strided]
        named = _named_by(averaged or {}, [name for name, *_ in dense])
        self._all: list[Buffer] = []
        self.statistics: list[Statistic] = []
        placed: list[Placed] = []
        self.reductions: list[str] = []  # of each dense buffer, and empty for a fixed one
        self._first = self.end = first_element
        for name, module, key, tensor in dense:
            self.reductions.append(reduction := named.get(name) or _known_reduction(module, key))
            if reduction:
                statistic = self._statistic(name, module, key, tensor, narrow, reduction)
                self._all.append(statistic)
                self.statistics.append(statistic)
                placed.append((statistic, slice(at := self.end - first_element, at + statistic.elements)))
                self.end += statistic.elements
            else:
                self._all.append(Buffer(name, module, key, tensor))
        self._is_far = any(fast.is_on_a_gpu(statistic.home) for statistic in self.statistics)
        self._bundles, self._singles = bundled(placed, narrow)
        saved = {id(entry[3]): Buffer(*entry) for entry in entries if entry[3].layout is not torch.strided}
        self.fixed = [*(each for each in self._all if not isinstance(each, Statistic)), *saved.values()]
        self._sparse = [saved.get(id(b), b) for b in model.buffers() if b.layout is not torch.strided]

    def _statistic(
        self, name: str, module: nn.Module, key: str, tensor: Tensor, narrow: bool, reduction: str
    ) -> Statistic:
        if is_distributed(tensor):
            raise HeadraceError(
                f"The statistic {name} cannot be averaged as a DTensor: leave it a plain one."
            )
        place = sum(extreme.settled.numel() for extreme in self._extremes())
        if not (_is_running_norm(module) and key in RUNNING_NORM):
            if reduction in SIGNS:
                return Extreme(name, module, key, tensor, SIGNS[reduction], place)
            return Statistic(name, module, key, tensor, narrow)
        if key == "count":
            return Count(name, module, key, tensor, narrow)
        count = next(each for each in reversed(self.statistics) if isinstance(each, Count))
        if sign := SIGNS.get(RUNNING_NORM[key]):
            return RunningExtreme(name, module, key, tensor, sign, place, count)
        return Moment(name, module, key, tensor, narrow, count)

    def _extremes(self) -> list[Extreme]:
        return [each for each in self.statistics if isinstance(each, Extreme)]

    def digested(self) -> list[Tensor]:
        """The version's statistics, and the other buffers as they are now."""
        dense = [each.settled if isinstance(each, Statistic) else each.current for each in self._all]
        return [*dense, *(each.current if isinstance(each, Buffer) else each for each in self._sparse)]

    def write(self, part: NDArray[Any], samples: int) -> bool:
        """Writes what this batch did into the statistics' part of a vector. False if it can't be summed."""
        with _fetched(self.statistics):
            do_fit = all(bundle.write(part, samples) for bundle in self._bundles)
            return do_fit and all(statistic.write(part[place], samples) for statistic, place in self._singles)

    def new_records(self) -> Maxima:
        """The values of the model's maxima and minima that the next version must choose among."""
        with _fetched(self.statistics if (extremes := self._extremes()) else []):
            return tuple(record for extreme in extremes for record in extreme.records())

    def advance(self, mean: NDArray[Any], maxima: Maxima) -> None:
        """Moves the version's statistics on. The model has them after `revert`."""
        for bundle in self._bundles:
            bundle.advance(mean[self._first :])
        for statistic, place in self._singles:
            statistic.advance(mean[self._first :][place])
        for extreme in self._extremes():
            extreme.take_records(maxima)

    def revert(self) -> None:
        homes = [statistic.home for statistic in self.statistics]
        copy = flat.upload if self._is_far and flat.are_far(homes) else self._copy
        copy(homes, [statistic.settled for statistic in self.statistics])
        for statistic in self.statistics:
            statistic.replace(statistic.home)

    def settle(self) -> None:
        with _fetched(self.statistics):
            present = [statistic.present for statistic in self.statistics]
            self._copy([statistic.settled for statistic in self.statistics], present)
        for buffer in self._all:
            if not isinstance(buffer, Statistic):
                buffer.settle()

    def _copy(self, targets: Sequence[Tensor], sources: Sequence[Tensor]) -> None:
        for place in range(len(targets)) if self._is_far else small_tensors.copy(targets, sources):
            targets[place].data.copy_(sources[place].detach())

    def first_changed(self) -> Statistic | None:
        with _fetched(self.statistics):
            is_any_bundled = any(bundle.has_changed() for bundle in self._bundles)
            suspects = self.statistics if is_any_bundled else (statistic for statistic, _ in self._singles)
            return next((each for each in suspects if each.has_changed()), None)

    def refuse_changed_statistic(self) -> None:
        """For when no gradient will carry a change, so that the next update would undo it."""
        if changed := self.first_changed():
            raise HeadraceError(
                f"The statistic {changed.name} was changed with no step to share that change, so it would be "
                "lost: call model.eval() for a forward pass that is not trained on, and set statistics "
                "before the loop (under Lightning, in `setup`) or in Trainer(after_step=...)."
            )

    def refuse_written_buffer(self) -> None:
        """Once a digest has shown a change: raises if PyTorch can tell which fixed buffer was written to."""
        if written := next((each for each in self.fixed if each.was_written()), None):
            raise HeadraceError(
                f"The buffer {written.name} was changed outside trainer.step, which cannot take effect. "
                f"If it is a statistic of the batches, pass Trainer(averaged_buffers={{{written.name!r}: "
                "'mean'}), or 'max' or 'min'. "
                "Otherwise set it before the loop (under Lightning, in `setup`) or in "
                "Trainer(after_step=...), or register it with persistent=False."
            )


@contextmanager
def _fetched(statistics: Sequence[Statistic]) -> Iterator[None]:
    """In the block, those on a GPU are read from one copy."""
    try:
        if flat.are_far([statistic.home for statistic in statistics]):
            for statistic, copy in zip(
                statistics, flat.download([s.current for s in statistics]), strict=True
            ):
                statistic.fetched = copy
        yield
    finally:
        for statistic in statistics:
            statistic.fetched = None


def _named_by(patterns: Mapping[str, str], names: list[str]) -> dict[str, str]:
    """The reduction of each buffer that the script has named."""
    if not isinstance(patterns, Mapping) or not all(
        isinstance(pattern, str) and reduction in ("mean", *SIGNS) for pattern, reduction in patterns.items()
    ):
        raise TypeError(
            'Give each name in averaged_buffers its reduction over the trainers, "mean", "max" or "min", as '
            f'in averaged_buffers={{"*.codebook": "mean", "peak": "max"}}, not {patterns!r}.'
        )
    named: dict[str, str] = {}
    for pattern, reduction in patterns.items():
        plain = pattern.replace("_orig_mod.", "")  # which `torch.compile` adds
        if not (found := {name for name in names if fnmatchcase(name.replace("_orig_mod.", ""), plain)}):
            raise ValueError(
                f"averaged_buffers names {pattern!r}, but the model's dense, persistent buffers are {names}."
            )
        for name in sorted(found):
            if named.setdefault(name, reduction) != reduction:
                raise ValueError(f"averaged_buffers gives {name} two reductions: have one name match it.")
    return named


def _is_running_norm(module: nn.Module) -> bool:
    if isinstance(module, torch.jit.ScriptModule):
        return bool(module.original_name == RunningNorm.__name__)
    return isinstance(module, RunningNorm)


def _known_reduction(module: nn.Module, key: str) -> str:
    """Empty for what is no statistic, such as a buffer that a script has added to one of these layers."""
    if _is_running_norm(module):
        return RUNNING_NORM.get(key, "")
    if (type(module).__module__, type(module).__name__) == (OBSERVERS, "MinMaxObserver"):
        return {"min_val": "min", "max_val": "max"}.get(key, "")
    return "mean" if _is_known_mean(module, key) else ""


def _is_known_mean(module: nn.Module, key: str) -> bool:
    if isinstance(module, _NormBase):
        return key in NORM_KEYS
    if isinstance(module, torch.jit.ScriptModule):
        return key in NORM_KEYS and "Norm" in str(module.original_name)
    if isinstance(module, _SpectralNorm):
        return key in ("_u", "_v")
    if any(kind.__module__ == OBSERVERS for kind in type(module).__mro__):
        return key in ("min_val", "max_val", "histogram")
    if any(kind.__module__ == "torch.ao.quantization.fake_quantize" for kind in type(module).__mro__):
        return key in ("scale", "zero_point")
    normed = [hook.name for hook in module._forward_pre_hooks.values() if isinstance(hook, SpectralNorm)]
    return any(key in (f"{name}_u", f"{name}_v") for name in normed)
