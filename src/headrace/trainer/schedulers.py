"""What a scheduler's `state_dict` does not say: its functions, and which attributes others hold too."""

import functools
import inspect
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from typing import Any

import torch
from torch import Tensor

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


@contextmanager
def staying_linked(scheduler: Any, loaded_apart: Iterable[object]) -> Iterator[None]:
    """Loading replaces a scheduler's attributes by copies, and one that it anneals would no longer be read.

    So afterwards each gets its old tensors and dictionaries back, with the new values in them. Those that are
    `loaded_apart`, such as the model's buffers, have their values already.
    """
    own = [part for part in parts_of(scheduler) if not type(part).__module__.startswith("torch.")]
    before = [(part, dict(getattr(part, "__dict__", {}))) for part in own]
    yield
    apart, filled = set(map(_place, loaded_apart if own else ())), set[int]()

    def linked(old: Any, new: Any) -> Any:
        if old is new or _place(old) in apart:
            return old
        if id(old) in filled:  # two names for one object may have come to hold different values
            return new
        if isinstance(old, list | tuple) and type(old) is type(new) and len(old) == len(new):
            items = [linked(*pair) for pair in zip(old, new, strict=True)]
            return type(old)(items) if type(old) in (list, tuple) else new
        if isinstance(old, dict) and isinstance(new, dict):
            filled.add(id(old))
            entries = {key: linked(old[key], value) if key in old else value for key, value in new.items()}
            old.clear()
            old.update(entries)
            return old
        if _is_alike(old, new):
            filled.add(id(old))
            with torch.no_grad():
                return old.copy_(new)
        return new

    for part, attributes in before:
        for name in (attributes.keys() & vars(part).keys()) - {"base_lrs", "_last_lr"}:
            vars(part)[name] = linked(attributes[name], vars(part)[name])


def _place(value: object) -> int:
    """A view of a tensor, and its `.data`, lie where it does."""
    is_dense = isinstance(value, Tensor) and value.layout is torch.strided and value.numel() > 0
    return value.untyped_storage().data_ptr() if isinstance(value, Tensor) and is_dense else id(value)


def _is_alike(old: Any, new: Any) -> bool:
    """A view, or a tensor with a graph, is not written to: its memory may be something else's."""
    if not (isinstance(old, Tensor) and isinstance(new, Tensor)):
        return False
    is_own = old._base is None and old.grad_fn is None and not old.is_inference()
    return is_own and (old.shape, old.dtype) == (new.shape, new.dtype)
