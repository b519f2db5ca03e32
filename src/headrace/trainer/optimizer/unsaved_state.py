"""Finds state that an optimizer or a scheduler keeps elsewhere than in its `state_dict`.

Such state may first act long after the trial's few steps, as a Lookahead's slow weights do. So its
attributes, and the other variables that its code can reach (variables.py), are compared around two trials
that take the same steps from the same saved state. Two kinds are state: one that the trials leave different,
as they do a count; and a tensor like a weight that neither a load nor a step renews, unless it is a constant
of the script's, such as a mask.

State that the trials do not move is found in two more ways: a variable that the step's code reads and assigns
to is state, and so is a number that moves on when an update is repeated.
"""

import math
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from types import SimpleNamespace
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from headrace.core.errors import HeadraceError
from headrace.storage import snapshot
from headrace.trainer.optimizer import optimizing
from headrace.trainer.optimizer.schedulers import parts_of
from headrace.trainer.optimizer.stepping import Stepping
from headrace.trainer.optimizer.variables import Path, Variable, Variables, package_of
from headrace.trainer.team.tensors import local

DATA_ELEMENTS = (
    1 << 24
)  # an array that is this much larger than the model is the script's data: it is not read
SMALL_ELEMENTS = 1 << 12  # no larger array is read at every update


class UnsavedState:
    def __init__(self, stepping: Stepping) -> None:
        """Before the trials."""
        self._stepping = stepping
        holders = [*optimizing.optimizers_in(stepping.optimizer), *parts_of(stepping.scheduler)]
        self._holders = [each for each in holders if not type(each).__module__.startswith("torch.")]
        self._packages = {package_of(type(each)) for each in self._holders} - {"headrace"}
        self._holders += stepping.gradients.parameters if self._packages else []  # state may be put on them
        lightnings = getattr(stepping.model, "lr_scheduler_step", None)
        self._variables = Variables([*holders, *filter(None, [lightnings])], stepping.parameters)
        self._unassigned = self._variables.assigned()  # as they are before the trials
        self._numbers: dict[Path, tuple[Any, list[int]]] = {}  # each place's holder and digests, last update
        self._most_elements = DATA_ELEMENTS + sum(each.numel() for each in stepping.gradients.parameters)
        self._judged: set[Path] = set()  # the places that have had tensors like weights
        self._constants = {id(v): v for place in self._data() for v in place.values if self._is_constant(v)}
        self._digests: dict[Path, list[int]] = {}  # of each place, after the first trial
        self._tensors: dict[int, tuple[Tensor, int]] = {}  # those like weights, with their counts of writes

    def note_first_trial(self) -> None:
        self._judged = set()
        for _, path, values in self._data():
            self._digests[path] = sorted(map(snapshot.digest, values))
            suspects = (v for v in values if self._weights_like(v) and id(v) not in self._constants)
            self._tensors |= {id(value): (value, value._version) for value in suspects}

    def check_second_trial(self) -> None:
        for holder, path, values in self._data():
            is_kept = any(id(v) in self._tensors and self._tensors[id(v)][1] == v._version for v in values)
            if is_kept or sorted(map(snapshot.digest, values)) != self._digests.get(path, []):
                raise _unsaved(holder, path[-1])
        now = {each.path: each.values[0] for each in self._variables.assigned()}
        for holder, path, values in self._unassigned:
            if path in now and now[path] is values[0]:  # so it first changes at some later step
                raise _unsaved(holder, path[-1])
        self._judged = {path for _, path, values in self._places() if self._arrays(values)}
        self._constants, self._tensors, self._unassigned = {}, {}, []

    def check_update(self) -> None:
        """After each one, for state that is first made at a later step than the trial's."""
        places = [*self._places()]
        for holder, path, values in places:
            if arrays := self._arrays(values):
                if not (isinstance(holder, Tensor) or self._are_saved(arrays)):  # the loop may mark weights
                    raise _unsaved(holder, path[-1])
                self._judged.add(path)
        self._numbers = self._numbers_in(each for each in places if each.path not in self._judged)

    @contextmanager
    def repeating(self) -> Iterator[None]:
        """Around an update's second computation. The loop may have changed a number since the first."""
        first, before = self._numbers, self._numbers_in(self._places())
        yield
        for path, (holder, digests) in self._numbers.items():
            if all(path in earlier and earlier[path][1] != digests for earlier in (first, before)):
                raise _unsaved(holder, path[-1])

    def _numbers_in(self, places: Iterable[Variable]) -> dict[Path, tuple[Any, list[int]]]:
        def is_small(value: Any) -> bool:
            return self._is_data(value) and math.prod(np.shape(value)) <= SMALL_ELEMENTS

        return {
            path: (holder, sorted(snapshot.digest(local(each)) for each in values if is_small(each)))
            for holder, path, values in places
        }

    def _are_saved(self, arrays: list[Tensor]) -> bool:
        """Each is a view of a weight, or has its equal in the `state_dict`, which may make copies."""
        weights = {each.data_ptr() for each in self._stepping.gradients.parameters}
        state = optimizing.contents(self._stepping.state())
        saved = {snapshot.digest(each) for each in state if self._weights_like(each)}
        return all(each.data_ptr() in weights or snapshot.digest(each) in saved for each in arrays)

    def _places(self) -> Iterator[Variable]:
        """Those that are not yet judged."""
        for holder in self._holders:
            for name in [*_attributes_of(holder)]:
                if (path := (id(holder), name)) not in self._judged:
                    yield Variable(holder, path, self._reach(holder, name))
        yield from (each for each in self._variables.find() if each.path not in self._judged)

    def _arrays(self, values: list[Any]) -> list[Tensor]:
        return [each for each in values if self._weights_like(each)]

    def _data(self) -> list[Variable]:
        """With the numbers and arrays in each, but for the tensors that are saved as they are."""
        places = [(place, [*filter(self._is_data, place.values)]) for place in self._places()]
        whole = [self._stepping.state(), self._stepping.tensors()] if places else []
        saved = {id(each): each for each in optimizing.contents(whole) if isinstance(each, Tensor)}
        return [place._replace(values=[v for v in data if id(v) not in saved]) for place, data in places]

    def _is_data(self, value: Any) -> bool:
        """Not a flag, as PyTorch's own load adds some."""
        if isinstance(value, Tensor) and (nn.parameter.is_lazy(value) or value.is_meta or value.is_nested):
            return False
        if isinstance(value, Tensor) or (isinstance(value, np.ndarray) and value.dtype.kind in "biufc"):
            return math.prod(value.shape) <= self._most_elements
        return isinstance(value, int | float | np.number) and not isinstance(value, bool)

    def _reach(self, holder: Any, name: str) -> list[Any]:
        """All that an attribute holds, also inside the holder's helper objects."""
        found, entered = [*optimizing.contents(_attributes_of(holder).get(name))], set()
        for value in found:
            if id(value) not in entered and self._is_helper(value):
                entered.add(id(value))
                found += optimizing.contents(_attributes_of(value))
        return found

    def _is_helper(self, value: Any) -> bool:
        """A copy of the model, a namespace, or an object of a class from the same package as a holder."""
        if isinstance(value, nn.Module):
            return set(self._stepping.parameters).isdisjoint(value.parameters())
        is_own = package_of(type(value)) in self._packages and not any(
            value is each for each in self._holders
        )
        return is_own or isinstance(value, SimpleNamespace)

    def _weights_like(self, value: Any) -> list[Tensor]:
        is_tensor = isinstance(value, Tensor) and self._is_data(value)
        is_real = is_tensor and (value.is_floating_point() or value.is_complex())
        if not (is_real and value.dim() and value.layout is torch.strided):
            return []
        return [each for each in self._stepping.gradients.parameters if each.shape == value.shape]

    def _is_constant(self, value: Any) -> bool:
        """State begins as zeros or as a copy of a weight. A view of a weight is that weight."""
        if not (weights := self._weights_like(value)):
            return False
        if any(value.data_ptr() == weight.data_ptr() for weight in weights):
            return True
        return bool(value.any()) and not any(torch.equal(value, weight.to(value)) for weight in weights)


def _attributes_of(holder: Any) -> dict[str, Any]:
    return getattr(holder, "__dict__", {})


def _unsaved(holder: Any, name: str) -> HeadraceError:
    who = (
        "The optimizer"
        if isinstance(holder, Tensor)
        else getattr(holder, "__qualname__", type(holder).__name__)
    )
    return HeadraceError(
        f"{who} is not reproducible, as it keeps `{name}` outside its state_dict, where a trainer that joins "
        "or resumes would lack it: save it in state_dict, and restore it in load_state_dict. If it only "
        "serves a log, keep it in the loop, or append to a list."
    )
