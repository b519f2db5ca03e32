"""Finds state that an optimizer or a scheduler keeps in its attributes, and not in its `state_dict`.

Such state may first act long after the trial's few steps, as a Lookahead's slow weights do. So the attributes
themselves are compared, around two trials that take the same steps from the same saved state. Two kinds are
state: one that the trials leave different, as they do a count; and a tensor like a weight that neither a load
nor a step renews, unless it is a constant of the script's, such as a mask.
"""

from collections.abc import Iterator
from typing import Any

import numpy as np
import torch
from torch import Tensor

from headrace.core.errors import HeadraceError
from headrace.storage import snapshot
from headrace.trainer.optimizer import optimizing
from headrace.trainer.optimizer.schedulers import parts_of
from headrace.trainer.optimizer.stepping import Stepping


class UnsavedState:
    def __init__(self, stepping: Stepping) -> None:
        """Before the trials."""
        self._stepping = stepping
        holders = [*optimizing.optimizers_in(stepping.optimizer), *parts_of(stepping.scheduler)]
        self._holders = [each for each in holders if not type(each).__module__.startswith("torch.")]
        self._constants = {
            id(v): v for _, _, values in self._attributes() for v in values if self._is_constant(v)
        }
        self._digests: dict[tuple[int, str], list[int]] = {}  # of each attribute, after the first trial
        self._tensors: dict[int, tuple[Tensor, int]] = {}  # those like weights, with their counts of writes

    def note_first_trial(self) -> None:
        for holder, name, values in self._attributes():
            self._digests[id(holder), name] = sorted(map(snapshot.digest, values))
            suspects = (v for v in values if self._weights_like(v) and id(v) not in self._constants)
            self._tensors |= {id(value): (value, value._version) for value in suspects}

    def check_second_trial(self) -> None:
        for holder, name, values in self._attributes():
            is_kept = any(id(v) in self._tensors and self._tensors[id(v)][1] == v._version for v in values)
            if is_kept or sorted(map(snapshot.digest, values)) != self._digests.get((id(holder), name), []):
                raise HeadraceError(
                    f"{type(holder).__name__} is not reproducible, as it keeps `{name}` outside its "
                    "state_dict, where a trainer that joins or resumes would lack it: save it in state_dict, "
                    "and restore it in load_state_dict."
                )

    def _attributes(self) -> Iterator[tuple[Any, str, list[Any]]]:
        """With the numbers and arrays in each, but for the tensors that are saved as they are."""
        whole = [self._stepping.state(), self._stepping.tensors()] if self._holders else []
        saved = {id(each): each for each in optimizing.contents(whole) if isinstance(each, Tensor)}
        for holder in self._holders:
            for name, attribute in getattr(holder, "__dict__", {}).items():
                yield (
                    holder,
                    name,
                    [v for v in optimizing.contents(attribute) if _is_data(v) and id(v) not in saved],
                )

    def _weights_like(self, value: Any) -> list[Tensor]:
        is_real = isinstance(value, Tensor) and (value.is_floating_point() or value.is_complex())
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


def _is_data(value: Any) -> bool:
    """Not a flag, as PyTorch's own load adds some."""
    return isinstance(value, Tensor | np.ndarray | int | float | np.number) and not isinstance(value, bool)
