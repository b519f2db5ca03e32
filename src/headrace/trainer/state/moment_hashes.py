"""The hashes that a native step takes of the weights and moments, so that its digest need not read them."""

from typing import Any, NamedTuple

import torch
from torch import Tensor

from headrace.trainer.device import digest, hash_tensors
from headrace.trainer.optimizer.schedulers import parts_of
from headrace.trainer.optimizer.stepping import Stepping
from headrace.trainer.optimizer.storages import note_allocated

LEAST_BYTES = 1 << 12  # counts and other small tensors are always read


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


class MomentHashes:
    def __init__(self, stepping: Stepping) -> None:
        self._optimizer = stepping.optimizer
        self._of_model = {*map(id, stepping.tensors())}  # an optimizer may list these in its state too
        self._weights = stepping.gradients.parameters
        self.checked: dict[int, int] = {}  # what the latest digest had for the weights and moments, by `id`
        self._stepped: list[tuple[Tensor, Hashed]] = []  # weights too
        kinds = map(type, parts_of(stepping.scheduler))
        self._is_scheduler_stock = all(kind.__module__.startswith(("torch.", "headrace.")) for kind in kinds)

    def note_step(self, hashed: list[tuple[Tensor, int]]) -> None:
        """The next digest need not read these, unless the user's code may have written to them by then."""
        has_hooks = any(hooks for name, hooks in vars(self._optimizer).items() if "state_dict" in name)
        if hashed and self._is_scheduler_stock and not has_hooks:
            self._stepped = [(tensor, Hashed.of(tensor, value)) for tensor, value in hashed]

    def digest(self, state: Any) -> int:
        """Reads all of it, but for what was just hashed in a step."""
        stepped, self._stepped = self._stepped, []
        known = {id(tensor): hashed.hash for tensor, hashed in stepped if hashed.seems_to_hold(tensor)}
        moments = self._moments()
        note_allocated(each for each in moments if id(each) not in known)
        self._read_the_rest(known, moments)
        return digest(state, known)

    def forget(self) -> None:
        """Whenever they may be written to without PyTorch counting it, as by a fused step or the script."""
        self._stepped, self.checked = [], {}

    def _read_the_rest(self, known: dict[int, int], moments: list[Tensor]) -> None:
        dense = [each for each in self._weights if each.layout is torch.strided]
        unknown = [each for each in (*dense, *moments) if id(each) not in known]
        known.update(zip(map(id, unknown), hash_tensors(unknown), strict=True))
        self.checked = known

    def _moments(self) -> list[Tensor]:
        state = getattr(self._optimizer, "state", None)
        return [
            value
            for entries in (state.values() if isinstance(state, dict) else ())
            for value in (entries.values() if isinstance(entries, dict) else ())
            if type(value) is Tensor and value.layout is torch.strided and value.nbytes >= LEAST_BYTES
            if not (value.is_inference() or id(value) in self._of_model)
        ]
