"""What a scheduler's `state_dict` does not say: its functions, and which attributes others hold too."""

import functools
import inspect
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from typing import Any

import torch
from torch import Tensor

from headrace.storage import snapshot
from headrace.trainer.progress import ProgressLR

# Where functions are compared. Two schedules that agree at all of these are taken for the same.
STEPS = [*range(8), *(base << shift for shift in range(1, 22) for base in (4, 5, 6, 7))]
PROGRESS = [part / 64 for part in range(65)]


def parts_of(scheduler: Any) -> list[Any]:
    """The scheduler and those inside it, as PyTorch's chains and sequences hold them, at any depth."""
    found = [] if scheduler is None else [scheduler]
    for outer in found:
        found += getattr(outer, "_schedulers", ())
    return found


def function_values(scheduler: Any) -> list[list[str]]:
    """A function cannot be saved, so only its values show that a resumed run's script has another."""
    values = []
    for part in parts_of(scheduler):
        if isinstance(part, ProgressLR):
            values.append(_values(part.factor, PROGRESS))
        # A callable object may count its calls, and its attributes are saved anyway.
        for function in getattr(part, "lr_lambdas", ()):
            if inspect.isfunction(function) or isinstance(function, functools.partial):
                values.append(_values(function, STEPS))
    return values


def _values(function: Callable[[Any], Any], places: Iterable[float]) -> list[str]:
    values = []
    for place in places:
        try:
            values.append(f"{float(function(place)):.6g}")  # so that machines' mathematical libraries agree
        except Exception:  # a schedule need not be defined beyond its end
            break
    return values


class Links:
    """Loading replaces a scheduler's attributes by copies, so what it anneals would no longer be read.

    This gives it its own objects back. The model's tensors and the optimizer's groups are loaded apart, and
    have their values already. Any other tensor or dictionary is written to only once the scheduler has been
    seen to change it in place, since it may be one of the script's constants.
    """

    def __init__(self, scheduler: Any, loaded_apart: Callable[[], Iterable[object]]) -> None:
        self._parts = [part for part in parts_of(scheduler) if not type(part).__module__.startswith("torch.")]
        self._loaded_apart = loaded_apart
        self._annealed: dict[int, object] = {}
        self._noted = self._digests(self._apart())

    @contextmanager
    def kept(self) -> Iterator[None]:
        apart = self._apart()
        now = self._digests(apart)
        for key, (value, digest) in self._noted.items():
            if key in now and now[key][1] != digest:
                self._annealed[key] = value
        before = [dict(getattr(part, "__dict__", {})) for part in self._parts]
        yield
        unused = dict(now)  # two names for one object may have come to hold different values

        def linked(old: Any, new: Any) -> Any:
            if old is new or _place(old) in apart:
                return old
            if type(old) in (list, tuple) and type(new) is type(old) and len(old) == len(new):
                return type(old)(linked(*pair) for pair in zip(old, new, strict=True))
            if id(old) not in unused:
                return new
            if unused.pop(id(old))[1] == snapshot.digest(new):
                return old
            if isinstance(old, dict) and isinstance(new, dict):
                new.update({key: linked(old[key], value) for key, value in new.items() if key in old})
            return _fill(old, new) if id(old) in self._annealed else new

        for part, attributes in zip(self._parts, before, strict=True):
            for name in [name for name in attributes if name in vars(part)]:
                vars(part)[name] = linked(attributes[name], vars(part)[name])
        self._noted = self._digests(apart)
        self._annealed = {key: value for key, value in self._annealed.items() if key in self._noted}

    def _apart(self) -> set[int]:
        return set(map(_place, self._loaded_apart())) if self._parts else set()

    def _digests(self, apart: set[int]) -> dict[int, tuple[object, int]]:
        """Of the tensors and dictionaries in the state. Each is held too, so that its id stays its own."""
        found: dict[int, tuple[object, int]] = {}
        left = [value for part in self._parts for value in part.state_dict().values()]
        while left:
            if _place(value := left.pop()) in apart:
                continue
            if isinstance(value, Tensor | dict):
                found[id(value)] = value, snapshot.digest(value)
            if isinstance(value, dict | list | tuple):
                left += value.values() if isinstance(value, dict) else value
        return found


def _place(value: object) -> int:
    """A view of a tensor, and its `.data`, lie where it does."""
    is_dense = isinstance(value, Tensor) and value.layout is torch.strided and value.numel() > 0
    return value.untyped_storage().data_ptr() if isinstance(value, Tensor) and is_dense else id(value)


def _fill(old: Any, new: Any) -> Any:
    if isinstance(old, dict) and isinstance(new, dict):
        old.clear()
        old.update(new)
        return old
    if (
        isinstance(old, Tensor)
        and isinstance(new, Tensor)
        and (old.shape, old.dtype) == (new.shape, new.dtype)
    ):
        old.detach().copy_(new)
        return old
    return new
