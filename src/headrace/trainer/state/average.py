"""An exponential moving average (EMA) of the trained weights, as part of a replica's state.

Every replica moves it on with each version, so it is checked, saved and restored with the weights, and none
of it travels with a gradient.
"""

from typing import Any

import torch
from torch import Tensor, nn

from headrace.trainer.gradients.gradients import as_real
from headrace.trainer.state.structure import Structure


class WeightAverage:
    def __init__(self, model: nn.Module, trained: list[Tensor], decay: float) -> None:
        if not 0 < decay < 1:
            raise ValueError("Pass an ema_decay between 0 and 1, such as 0.999, or None.")
        entries, chosen = model.state_dict(keep_vars=True), set(trained)
        named = {name: v for name, v in entries.items() if isinstance(v, Tensor) and v in chosen}
        self._weights = list(dict.fromkeys(named.values()))  # tied weights have several names
        places = {weight: place for place, weight in enumerate(self._weights)}
        self._places = {name: places[weight] for name, weight in named.items()}
        self._decay, self.updates = float(decay), 0
        # In half precision, a thousandth of a change would be rounded away.
        self.means = [
            torch.zeros_like(w, dtype=torch.promote_types(w.dtype, torch.float32)) for w in self._weights
        ]

    @torch.no_grad()
    def update(self) -> None:
        """It is a plain mean until that would be slower, so the untrained weights leave no trace."""
        self.updates += 1
        share = max(1 - self._decay, 1 / self.updates)
        for weight, mean in zip(self._weights, self.means, strict=True):
            # `lerp_` may fuse the product with the sum in some elements only, depending on the threads (P3).
            as_real(mean).add_(torch.sub(as_real(weight), as_real(mean)).mul_(share))

    def state(self, structure: Structure) -> dict[str, Any]:
        return {"updates": self.updates, "places": structure.as_saved(self._places), "means": self.means}

    def load(self, state: dict[str, Any]) -> None:
        self.updates = state["updates"]
        for mean, saved in zip(self.means, state["means"], strict=True):
            mean.copy_(saved)
