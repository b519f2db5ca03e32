"""An exponential moving average (EMA) of the trained weights, as part of a replica's state.

Every replica moves it on with each version, so it is checked, saved and restored with the weights, and none
of it travels with a gradient.
"""

import copy
from itertools import chain
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from headrace.core.errors import HeadraceError
from headrace.storage import snapshot
from headrace.trainer import small_tensors
from headrace.trainer.gradients.gradients import as_real
from headrace.trainer.state.structure import Structure
from headrace.trainer.team.tensors import local

AT_A_TIME = 32  # small weights, whose values should stay in the cache


class _Stretch(NamedTuple):
    """Small weights whose means lie end to end, and are moved on as one."""

    weights: list[Tensor]
    ranges: NDArray[np.int64]
    means: Tensor

    def values(self) -> Tensor:
        values = torch.empty_like(self.means)
        for at in small_tensors.join(values.numpy(), self.weights, self.ranges):
            values[slice(*self.ranges[at])] = self.weights[at].reshape(-1)
        return values


class WeightAverage:
    def __init__(self, model: nn.Module, trained: list[Tensor], decay: float) -> None:
        if not 0 < decay < 1:
            raise ValueError("Pass an ema_decay between 0 and 1, such as 0.999, or None.")
        chosen = set(trained)
        if chosen.difference(model.parameters()):  # those may be master copies of the model's weights
            chosen.update(each for each in model.parameters() if each.requires_grad)
        named = _weights_by_entry(model, chosen)
        self._weights = list(dict.fromkeys(named.values()))  # tied weights have several names
        places = {weight: place for place, weight in enumerate(self._weights)}
        self._places = {name: places[weight] for name, weight in named.items()}
        self._decay, self.updates = float(decay), 0
        # Up to format 6 an average could lack some weights. It is its version's state until the next update.
        self.outdated: dict[str, Any] | None = None
        # In half precision, a thousandth of a change would be rounded away.
        self.means = [
            torch.zeros_like(w, dtype=torch.promote_types(w.dtype, torch.float32)) for w in self._weights
        ]
        small = [place for place, mean in enumerate(self.means) if _is_small(mean)]
        self._singles = sorted({*range(len(self.means))} - {*small})
        self._stretches = [self._joined(small[at : at + AT_A_TIME]) for at in range(0, len(small), AT_A_TIME)]

    def _joined(self, places: list[int]) -> _Stretch:
        sizes = np.array([self.means[place].numel() for place in places], np.int64)
        means = torch.zeros(int(sizes.sum()), dtype=torch.float32, device="cpu")
        for place, part in zip(places, means.split_with_sizes(sizes.tolist()), strict=True):
            self.means[place] = part.view_as(self.means[place])
        ranges = np.stack([sizes.cumsum() - sizes, sizes.cumsum()], axis=1)
        return _Stretch([self._weights[place] for place in places], ranges, means)

    @torch.no_grad()
    def update(self) -> None:
        """It is a plain mean until that would be slower, so the untrained weights leave no trace."""
        self.updates, self.outdated = self.updates + 1, None
        share = max(1 - self._decay, 1 / self.updates)
        singles = ((self._weights[place], self.means[place]) for place in self._singles)
        for weight, mean in chain(singles, ((each.values(), each.means) for each in self._stretches)):
            # `lerp_` may fuse the product with the sum in some elements only, depending on the threads (P3).
            as_real(mean).add_(torch.sub(as_real(weight), as_real(mean)).mul_(share))

    def state(self, structure: Structure) -> dict[str, Any]:
        return self.outdated or {
            "updates": self.updates,
            "places": structure.as_saved(self._places),
            "means": self.means,
        }

    def load(self, state: dict[str, Any], structure: Structure) -> None:
        self.outdated = None if len(state["means"]) == len(self.means) else copy.deepcopy(state)
        self.updates = state["updates"] if state["means"] or not self.outdated else 0
        saved = dict(zip(self.counterparts(state, structure), state["means"], strict=True))
        for mean, weight in zip(self.means, self._weights, strict=True):
            mean.copy_(saved.get(mean, weight.detach()))

    def counterparts(self, state: dict[str, Any], structure: Structure) -> list[Tensor]:
        """Its own mean for each of a saved state's."""
        own = structure.as_saved(self._places)
        places = {at: own[name] for name, at in state["places"].items()}
        return [self.means[places[at]] for at in sorted(places)]


def _is_small(mean: Tensor) -> bool:
    is_plain = type(mean) is Tensor and mean.is_cpu and mean.layout is torch.strided and mean.is_contiguous()
    return is_plain and mean.dtype is torch.float32 and mean.nbytes < small_tensors.LARGE_BYTES


def _weights_by_entry(model: nn.Module, trained: set[Tensor]) -> dict[str, Tensor]:
    """The trained weight that each entry of the `state_dict` is, or is a copy of, in any precision."""
    entries = {k: v for k, v in model.state_dict(keep_vars=True).items() if isinstance(v, Tensor)}
    own: dict[str, Tensor] = dict(model.named_parameters(remove_duplicate=False))
    own.update(model.named_buffers(remove_duplicate=False))
    tensors = set(own.values())
    named = {
        name: entry if entry in tensors else own[name]
        for name, entry in entries.items()
        if entry in tensors or (name in own and _is_copy(entry, own[name]))
    }
    made_up = [name for name in entries if name not in named and not name.endswith("_extra_state")]
    if made_up and (trained & tensors).difference(named.values()):
        raise HeadraceError(
            f"The model's state_dict has {made_up[0]} in place of a trained weight, so the weights' average "
            "has no place in it: leave the weights in the state_dict as they are, or pass no ema_decay."
        )
    return {name: weight for name, weight in named.items() if weight in trained}


def _is_copy(entry: Tensor, weight: Tensor) -> bool:
    return snapshot.digest(local(entry)) == snapshot.digest(local(weight).to(entry.dtype))
