"""The shadow of one parameter: a copy of it and of its optimizer state, which is stepped in its place.

A shadow is copied from the parameter as it was last digested, and the copy is checked against that digest's
hashes. It is then stepped by a second instance of the user's optimizer class, which holds nothing else. At
last it is flipped: its tensors and the live ones exchange their memory. `ahead.py` says when each happens.
"""

import copy
import threading
import weakref
from collections import defaultdict
from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from headrace.core import hashing
from headrace.core.errors import HeadraceError
from headrace.storage import snapshot
from headrace.trainer.device import as_array, hash_tensors
from headrace.trainer.optimizer import optimizing

WEIGHTS = object()  # the key of the parameter itself, beside the keys of its state
LARGE_BYTES = 1 << 16  # a smaller tensor is copied and hashed again, which costs less than avoiding it
_SCALARS = (type(None), bool, int, float, str, np.generic)
_MUTABLE = (Tensor, np.ndarray, list, dict, set)
_allocated: weakref.WeakSet[torch.UntypedStorage] = weakref.WeakSet()  # see `note_allocated`


def unfit(reason: str) -> HeadraceError:
    return HeadraceError(f"step_ahead=True cannot be used, because {reason}. Pass step_ahead=False.")


def entries_of(parameter: Tensor, optimizer: Optimizer) -> dict[Any, Any]:
    """The parameter, under the key `WEIGHTS`, and all that the optimizer holds for it."""
    state = optimizer.state.get(parameter, {})
    if not isinstance(state, dict) or not all(
        value.layout is torch.strided and value.is_cpu if isinstance(value, Tensor) else _is_scalar(value)
        for value in state.values()
    ):
        raise unfit(f"{type(optimizer).__name__} keeps more than dense tensors and numbers for a parameter")
    entries = {WEIGHTS: parameter, **state}
    note_allocated(entries.values())
    return entries


class Hashed(NamedTuple):
    """A tensor's hash, with two things that most changes to the tensor would alter."""

    hash: int
    address: int
    changes: int  # PyTorch's count of in-place operations, which misses those made through `.data` or NumPy

    @classmethod
    def of(cls, tensor: Tensor, value: int) -> "Hashed":
        return cls(value, tensor.data_ptr(), tensor._version)

    def seems_to_hold(self, tensor: Tensor) -> bool:
        return self.address == tensor.data_ptr() and self.changes == tensor._version


class Flipped(NamedTuple):
    """A large live tensor, and the hash of its stepped value."""

    tensor: Tensor
    hash: int
    to_copy: Tensor | None  # that value, if the tensor has other views and so does not hold it yet


class Original:
    """A parameter's entries as a digest found them."""

    def __init__(self, entries: dict[Any, Any], hashes: dict[int, int]) -> None:
        """`hashes` is keyed by the `id` of each tensor."""
        self.entries = dict(entries)
        self.hashes: dict[Any, Hashed] = {}
        self.summary: dict[Any, Any] = {}  # equal for originals from which a step gives the same bits
        for key, value in entries.items():
            if isinstance(value, Tensor):
                # Another thread reads this alias, so the loop may assign to the tensor's `.data` meanwhile.
                self.entries[key] = value.detach()
                self.hashes[key] = Hashed.of(value, hashes[id(value)])
                self.summary[key] = hashes[id(value)], _form(value)
            else:
                self.summary[key] = repr(value)


class StepSettings:
    """All else that a step depends on, chiefly the groups' hyperparameters, as it stands now."""

    def __init__(self, optimizer: Optimizer) -> None:
        self.optimizer_class = type(optimizer)
        # A scheduler gives the instance a `step` of its own, which would step the live parameters.
        self.attributes = {name: value for name, value in vars(optimizer).items() if name != "step"}
        self.attributes.update(_optimizer_step_pre_hooks={}, _optimizer_step_post_hooks={})
        self.flushes_denormals = optimizing.flushes_denormals()
        self._groups = [_copied(group) for group in optimizer.param_groups]
        self._places = {
            id(parameter): (number, position)
            for number, group in enumerate(optimizer.param_groups)
            for position, parameter in enumerate(group["params"])
        }
        self.digest = snapshot.digest([self._groups, [*self._places], self.flushes_denormals])

    def group_of(self, parameter: Tensor) -> dict[str, Any]:
        """The hyperparameters of this parameter's group, without `params`."""
        number, position = self._places[id(parameter)]
        group = self._groups[number]
        return {**group, "param_names": [group["param_names"][position]]} if "param_names" in group else group


class Shadow:
    """Hold `lock` to call any method."""

    def __init__(self, parameter: Tensor) -> None:
        self.parameter, self.lock = parameter, threading.Lock()
        note_allocated([parameter])
        self.copied_from: dict[Any, Any] | None = None  # the summary of an original, once the copy matched it
        self.is_stepped = False  # whether a step has begun since then, so that this is no longer a copy
        self._entries: dict[Any, Any] = {}
        self._hashes: dict[Any, int] = {}  # of the large tensors, after the step

    def copy(self, original: Original) -> bool:
        """Returns False if the live tensors no longer hold what was digested."""
        self.copied_from, self.is_stepped = None, False
        spare, self._entries = self._entries, {}
        for key, value in original.entries.items():
            if not isinstance(value, Tensor):
                self._entries[key] = value
            elif isinstance(room := spare.pop(key, None), Tensor) and _form(room) == _form(value):
                self._entries[key] = room
            else:
                self._entries[key] = torch.empty_strided(
                    value.shape, value.stride(), dtype=value.dtype, device=value.device
                )
        note_allocated(self._entries.values())
        for key, hashed in original.hashes.items():
            if _copy_and_hash(original.entries[key], self._entries[key]) != hashed.hash:
                return False
        self.copied_from = original.summary
        return True

    def step(self, gradient: Tensor, settings: StepSettings) -> None:
        self.is_stepped = True
        if settings.flushes_denormals != optimizing.flushes_denormals():  # each thread has its own mode
            torch.set_flush_denormal(settings.flushes_denormals)
        self._entries = self._stepped(gradient, settings)
        del gradient
        large = {}
        for key, value in self._entries.items():
            if isinstance(value, Tensor):
                if _holders(value) > _SOLE_HOLDER:  # or the next copy could write to a live tensor
                    self._entries[key] = value.clone()
                if value.nbytes > LARGE_BYTES:
                    large[key] = self._entries[key]
        self._hashes = dict(zip(large, hash_tensors([*large.values()]), strict=True))

    def flip(self, optimizer: Optimizer) -> list[Flipped]:
        """Make the stepped values live, except for the large copies, which the caller makes.

        Every live tensor stays the same object. One that has other views, as when the loop has kept a
        `state_dict` or the array that it was made from, is written to in place, so that those views follow it
        as after an ordinary step.
        """
        live, state, flipped = entries_of(self.parameter, optimizer), {}, []
        for key, new in [*self._entries.items()]:
            old = live.get(key)
            if not (isinstance(new, Tensor) and isinstance(old, Tensor) and _form(new) == _form(old)):
                old = self._entries.pop(key)  # such as the state that a first step creates
            elif key in self._hashes and has_no_other_view(old):
                old.data, new.data = new.data, old.data
                torch.autograd.graph.increment_version(old)
                flipped.append(Flipped(old, self._hashes[key], None))
            elif key in self._hashes:
                flipped.append(Flipped(old, self._hashes[key], new))
            else:
                old.detach().copy_(new)
            state[key] = old
        if (weights := state.pop(WEIGHTS)) is not self.parameter:
            self.parameter.data = weights
        if state or len(live) > 1:
            optimizer.state[self.parameter].clear()
            optimizer.state[self.parameter].update(state)
        self.copied_from = None
        return flipped

    def _stepped(self, gradient: Tensor, settings: StepSettings) -> dict[Any, Any]:
        state = dict(self._entries)
        parameter = nn.Parameter(state.pop(WEIGHTS))
        vars(parameter).update(vars(self.parameter))  # some optimizers read marks that the user has put there
        parameter.grad = gradient
        wanted = settings.group_of(self.parameter)
        group = {**_copied(wanted), "params": [parameter]}
        states = defaultdict(dict, {parameter: state})
        attributes = {**settings.attributes, "state": states, "param_groups": [group]}
        optimizer = object.__new__(settings.optimizer_class)
        vars(optimizer).update(attributes)
        optimizer.step()
        del group["params"]
        if len(states) > 1 or not _unchanged(attributes, vars(optimizer)) or not _unchanged(wanted, group):
            raise unfit(f"a step of {type(optimizer).__name__} changes more than each parameter's own state")
        return {**entries_of(parameter, optimizer), WEIGHTS: parameter.data}


def _copy_and_hash(source: Tensor, target: Tensor) -> int:
    """The hash is of the copy, and each chunk of that is hashed while it is still in the core's cache."""
    if source.nbytes <= LARGE_BYTES or not source.is_contiguous():
        return hashing.hash_array_alone(as_array(target.copy_(source)))
    hashes = []
    for chunk, room in zip(
        *(hashing.chunks_of(as_array(tensor)) for tensor in (source, target)), strict=True
    ):
        np.copyto(room, chunk)
        hashes.append(hashing.hash_chunk(room))
    return hashing.combine(hashes)


def _form(tensor: Tensor) -> tuple[Any, ...]:
    return tensor.dtype, tensor.shape, tensor.stride()


def _is_scalar(value: Any) -> bool:
    return isinstance(value, _SCALARS) or (type(value) is tuple and all(map(_is_scalar, value)))


def _copied(group: dict[str, Any]) -> dict[str, Any]:
    """A copy of the group's hyperparameters, which nobody else can change in place."""

    def own(value: Any) -> Any:
        if type(value) is tuple and not _is_scalar(value):
            return tuple(map(own, value))
        return copy.deepcopy(value) if isinstance(value, _MUTABLE) else value

    return {name: own(value) for name, value in group.items() if name != "params"}


def _unchanged(before: dict[str, Any], after: dict[str, Any]) -> bool:
    return before.keys() == after.keys() and all(
        after[name] is value or snapshot.digest(after[name]) == snapshot.digest(value)
        for name, value in before.items()
    )


def note_allocated(values: Iterable[Any]) -> None:
    """Remember the storages that PyTorch allocated itself, and did not borrow from NumPy, a file or C.

    Only those can be resized. Hashing one through NumPy takes that sign away, so this comes first.
    """
    for value in values:
        if isinstance(value, Tensor) and (storage := value.untyped_storage()).resizable():
            _allocated.add(storage)


def has_no_other_view(tensor: Tensor) -> bool:
    """PyTorch does not count the lender of borrowed memory among its holders."""
    return tensor.untyped_storage() in _allocated and _holders(tensor) == _SOLE_HOLDER


def _holders(tensor: Tensor) -> int:
    """How many references there are to the tensor's memory. PyTorch has no public call for this."""
    return torch._C._storage_Use_Count(tensor.untyped_storage()._cdata)


_SOLE_HOLDER = _holders(torch.empty(1, device="cpu"))
