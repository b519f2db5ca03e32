"""A replica in NumPy whose gradients can be told apart, exactly, in any sum.

Each gradient has a 1 in a coordinate that no other gradient on the same weights has, and small random
integers in the coordinates that they all share. Sums of such numbers are exact, so an update says whose
gradients are in it, and must then equal their weighted mean to the last bit, in every slice.
"""

from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from headrace.core.columns import Bytes, checksum
from headrace.core.layout import ModelSpec
from headrace.core.messages import Part

if TYPE_CHECKING:
    from tests.simulator.truth import Truth

Vector = NDArray[Any]


@dataclass(eq=False)
class Gradient:
    trainer: int
    number: int
    state: int  # of the weights that it was computed from
    parts: list[Part]
    samples: int
    vector: Vector  # times `samples`
    told: int | None = None  # the version that its trainer was told, or 0 for none


def model_spec(witnesses: int, dtype: Any) -> ModelSpec:
    """Even coordinates are the witnesses and odd ones are shared, so every slice has both."""
    return ModelSpec(2 * witnesses, dtype, 1)


def digest_of(data: Any) -> int:
    return checksum(data) or 1


class Replica:
    """Implements trainer.interfaces.Replica, as gradient descent with momentum."""

    def __init__(self, truth: "Truth", trainer: int, seed: int) -> None:
        self.spec, self._truth, self._trainer = truth.spec, truth, trainer
        self.state = np.random.default_rng(seed).random((2, self.spec.elements))
        self.batch: tuple[int, list[Part]] = (0, [])  # the number of the next offer, and its samples
        self.non_finite = self.glitch = False  # each spoils the next gradient, or step
        truth.initial.add(self.digest())

    def digest(self) -> int:
        return digest_of(self.state)

    def write_gradient(self, vector: Vector, samples: int) -> bool:
        number, parts = self.batch
        if self.non_finite:
            self.non_finite, vector[:] = False, np.nan
            self._truth.excuse("non_finite", parts)
            return False
        vector[:] = samples * self._truth.new_gradient(self._trainer, number, self.digest(), parts)
        return True

    def discard(self) -> None:
        """A forward pass leaves nothing behind here."""

    def apply(self, vector: Vector, loss: float) -> None:
        before, (weights, momentum) = self.digest(), self.state
        momentum *= 0.9
        momentum += vector
        weights -= 0.01 * momentum
        glitch, self.glitch = self.glitch, False
        weights[0] += glitch
        self._truth.stepped(before, vector, self.digest(), glitch)

    def save(self) -> bytes:
        return self.state.tobytes()

    def load(self, data: Bytes) -> None:
        self.state = np.frombuffer(data, np.float64).reshape(self.state.shape).copy()
