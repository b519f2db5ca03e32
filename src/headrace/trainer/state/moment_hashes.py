"""The hashes of an optimizer's moments as the last digest read them, so that a quick check need not.

No gradient comes from the moments. So one that changes unseen spoils only its own replica's next step, which
is then outvoted. `ReplicaMachine` says when that is not enough, and has them read all the same.
"""

import weakref
from typing import Any

import torch
from torch import Tensor

from headrace.trainer.device import digest, hash_tensors
from headrace.trainer.optimizer.shadow import Hashed
from headrace.trainer.optimizer.stepping import Stepping

LEAST_BYTES = 1 << 12  # counts and other small tensors are always read


class MomentHashes:
    def __init__(self, stepping: Stepping) -> None:
        self._optimizer = stepping.optimizer
        self._of_model = {*map(id, stepping.tensors())}  # an optimizer may list these in its state too
        self._last: list[tuple[weakref.ref[Tensor], Hashed]] = []

    def digest(self, state: Any) -> int:
        """Reads all of it."""
        moments = self._moments()
        hashes = hash_tensors(moments)
        self._last = [(weakref.ref(m), Hashed.of(m, value)) for m, value in zip(moments, hashes, strict=True)]
        return digest(state, dict(zip(map(id, moments), hashes, strict=True)))

    def quick_digest(self, state: Any) -> int:
        """Reads all but the moments that PyTorch takes to be unchanged."""
        alive = [(moment, hashed) for reference, hashed in self._last if (moment := reference()) is not None]
        return digest(state, {id(m): hashed.hash for m, hashed in alive if hashed.seems_to_hold(m)})

    def forget(self) -> None:
        """Before the replica writes to them, as a fused step does without PyTorch counting it."""
        self._last = []

    def _moments(self) -> list[Tensor]:
        state = getattr(self._optimizer, "state", None)
        return [
            value
            for entries in (state.values() if isinstance(state, dict) else ())
            for value in (entries.values() if isinstance(entries, dict) else ())
            if type(value) is Tensor and value.layout is torch.strided and value.nbytes >= LEAST_BYTES
            if not (value.is_inference() or id(value) in self._of_model)
        ]
