"""Steps and loads a scheduler, with regard to the objects that it shares with the script.

A load gives a scheduler copies of what it saved, as in PyTorch, and every trainer loads. So if it annealed a
dictionary or a tensor in place, the script would go on reading its own, which no longer moves. That is
refused. The model's tensors and the optimizer's groups are loaded apart, so it keeps hold of those.
"""

import sys
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from headrace.core.errors import HeadraceError
from headrace.storage import snapshot
from headrace.trainer.optimizer import optimizing
from headrace.trainer.optimizer.draws import drawing_from
from headrace.trainer.optimizer.progress import ProgressLR
from headrace.trainer.team.tensors import local


def parts_of(scheduler: Any) -> list[Any]:
    """The scheduler and those that it holds, at any depth."""
    return [] if scheduler is None else optimizing.nested(scheduler, _is_scheduler)


def _is_scheduler(value: Any) -> bool:
    is_other = isinstance(value, torch.nn.Module) or hasattr(value, "param_groups")
    return hasattr(type(value), "step") and hasattr(type(value), "state_dict") and not is_other


def _may_run_script(part: Any) -> bool:
    """In doubt it does. A scheduler of Headrace's that only steps others says so itself."""
    if not type(part).__module__.startswith("torch."):
        return not type(part).__module__.startswith("headrace.") or getattr(part, "runs_script", True)
    functions = (each for each in optimizing.contents(vars(part)) if callable(each))
    return not all(str(getattr(each, "__module__", "")).startswith("torch.") for each in functions)


def annealed_in_place(name: str) -> HeadraceError:
    return HeadraceError(
        f"The scheduler changes its `{name}` in place, but is given a copy of that whenever a trainer joins "
        "or resumes: anneal a buffer of the model in Trainer(after_step=...), or work the value out from "
        f"trainer.version. If nothing else reads `{name}`, assign it a new value at each step."
    )


class Scheduling:
    def __init__(
        self, scheduler: Any, loaded_apart: Callable[[], Iterable[object]], generator: torch.Generator
    ) -> None:
        """`scheduler` may be None."""
        self.scheduler, self._loaded_apart, self._generator = scheduler, loaded_apart, generator
        parts = parts_of(scheduler)
        functions = [each for part in parts for each in getattr(part, "lr_lambdas", ())]
        self._users = [
            each
            for each in (*parts, *functions)
            if getattr(each, "__dict__", None) and not type(each).__module__.startswith("torch.")
        ]
        # Many schedulers keep a list of their own, so one is watched only if something else holds it too.
        # The two references that are always there are the attribute and the argument.
        self._shared = {
            name for each in self._users for name in vars(each) if sys.getrefcount(vars(each)[name]) > 2
        }
        self.runs_script = any(map(_may_run_script, parts))  # a step may, and so write to anything
        self.has_function = bool(functions or snapshot.local_values(self.state())) or any(
            isinstance(part, ProgressLR) for part in parts
        )

    def state(self) -> Any:
        return None if self.scheduler is None else self.scheduler.state_dict()

    def shared_names(self) -> set[str]:
        """The saved attributes that hold something of the script's, which a load would part it from."""
        return {name for name, _ in self._watched()} & self._shared

    def step(self, loss: float) -> None:
        watched = [(name, value, snapshot.digest(value)) for name, value in self._watched()]
        if self.scheduler is not None:
            with drawing_from(self._generator):
                self.scheduler.step(*[loss] * isinstance(self.scheduler, ReduceLROnPlateau))
        for name, value, digest in watched:
            if snapshot.digest(value) != digest:
                raise annealed_in_place(name)

    def load(self, saved: Any) -> None:
        apart = self._apart() if self._users else set()
        watched = {id(value): value for _, value in self._watched()}

        def linked(old: Any, new: Any) -> Any:
            if _place(old) in apart or (id(old) in watched and snapshot.digest(old) == snapshot.digest(new)):
                return old
            if type(old) in (list, tuple) and type(new) is type(old) and len(old) == len(new):
                return type(old)(map(linked, old, new))
            if isinstance(old, dict) and isinstance(new, dict):
                new.update({key: linked(old[key], value) for key, value in new.items() if key in old})
            return new

        before = [dict(vars(each)) for each in self._users]
        optimizing.load_scheduler(self.scheduler, saved)
        for name in _flags_in(self.state()) - _flags_in(
            saved
        ):  # a loaded state must have the saved one's bits
            for part in parts_of(self.scheduler):
                if isinstance(part, LRScheduler):
                    vars(part).pop(name, None)
        for each, old in zip(self._users, before, strict=True):
            now = vars(each)
            now.update({k: linked(old[k], v) for k, v in now.items() if old.get(k, v) is not v})

    def _apart(self) -> set[int]:
        return set(map(_place, self._loaded_apart()))

    def _watched(self) -> list[tuple[str, Any]]:
        """What a step must not change in place, each with the name of the attribute that leads to it."""
        found = [
            (name, value)
            for each in self._users
            for name, attribute in vars(each).items()
            for value in optimizing.contents(attribute)
            if isinstance(value, Tensor | dict)
            or (name in self._shared and isinstance(value, list | np.ndarray))
        ]
        if not found:
            return []
        saved, apart = {id(each): each for each in optimizing.contents(self.state())}, self._apart()
        return [
            (name, value)
            for name, value in found
            if id(value) in saved and apart.isdisjoint(map(_place, optimizing.contents(value)))
        ]


def _flags_in(state: Any) -> set[str]:
    tables = [each for each in optimizing.contents(state) if isinstance(each, dict)]
    return {name for name in optimizing.RELEASE_FLAGS if any(name in each for each in tables)}


def _place(value: object) -> int:
    """A view of a tensor, and its `.data`, lie where it does."""
    if isinstance(value, Tensor) and value.layout is torch.strided and value.numel():
        return local(value).untyped_storage().data_ptr()
    return id(value)
