"""A replica in NumPy whose gradients can be told apart, exactly, in any sum.

Each gradient has a 1 in a coordinate that no other gradient on the same weights has, and small random
integers in the coordinates that they all share. Sums of such numbers are exact, so an update says whose
gradients are in it, and must then equal their weighted mean to the last bit, in every slice.

On an int8 wire those coordinates follow a few blocks of random values, whose mean is right but for rounding.
"""

from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from headrace.core.columns import Bytes, checksum
from headrace.core.errors import HeadraceError
from headrace.core.layout import ModelSpec
from headrace.core.messages import Part
from headrace.core.native import int8
from headrace.core.transfer.chunks import WHOLE, Share, ShareWriter
from headrace.trainer.interfaces import GradientSink
from tests.simulator.world import Broken

if TYPE_CHECKING:
    from tests.simulator.truth import Truth

Vector = NDArray[Any]
BLOCKS = 6
CHANGED, NOT_REPRODUCIBLE = "The state changed outside a step.", "A step gave two results."


@dataclass(eq=False)
class Gradient:
    trainer: int
    number: int
    state: int  # of the weights that it was computed from
    parts: list[Part]
    samples: int
    vector: Vector  # times `samples`
    told: int | None = None  # the version that its trainer was told, or 0 for none
    superseded: bool = False  # it was begun, but is not what its trainer had at the step


def model_spec(witnesses: int, dtype: Any) -> ModelSpec:
    """Even coordinates are the witnesses and odd ones are shared, so every slice has both."""
    if dtype == "int8":
        return ModelSpec(BLOCKS * int8.ELEMENTS + 2 * witnesses, "float32", 1, blocks=BLOCKS)
    return ModelSpec(2 * witnesses, dtype, 1)


def unpack(vector: Vector, spec: ModelSpec) -> tuple[Vector, Vector]:
    """The values of its blocks, if it has any, and the exact coordinates."""
    packed, exact = np.split(vector, [spec.blocks * int8.ELEMENTS])
    values = np.empty(spec.blocks * int8.VALUES, np.float32)
    if spec.blocks:
        int8.widen(packed, values)
    return values, exact


def digest_of(data: Any) -> int:
    return checksum(data) or 1


class Saving:
    """Implements trainer.interfaces.Saving. It reads the state at the last moment, as a slow thread would."""

    def __init__(self, replica: "Replica", share: Share, room: Bytes) -> None:
        self._replica, self._share, self._room = replica, share, room
        self.nbytes, self._state = replica.state.nbytes, replica.digest()
        self._polls = 0

    def start(self) -> None:
        """Nothing is written before `wait`."""

    cancel = start

    def done(self) -> bool:
        self._polls += 1
        return self._polls > 2

    def wait(self) -> int | None:
        if self._share.room(self.nbytes) > len(self._room) or self._replica.digest() != self._state:
            return None
        writer = ShareWriter(self._share, self.nbytes, self._room)
        writer.add(np.frombuffer(self._replica.state.tobytes(), np.uint8))
        return writer.checksum()


class Replica:
    """Implements trainer.interfaces.Replica, as gradient descent with momentum."""

    def __init__(self, truth: "Truth", trainer: int, seed: int) -> None:
        self.spec, self._truth, self._trainer = truth.spec, truth, trainer
        self.state = np.random.default_rng(seed).random((2, self.spec.elements))
        self.batch: tuple[int, list[Part]] = (0, [])  # the number of the next offer, and its samples
        self.non_finite = self.glitch = False  # each spoils the next gradient, or step
        self.bias = 0.0  # spoils every step alike, so that a repeat does not show it
        self.copy: Vector | None = None
        self.hears_means, self.state_bytes = trainer % 2 == 0, 0
        self.exposes_mean = not self.hears_means
        self._sink: GradientSink | None = None
        self._pattern: Vector | None = None  # the gradient, once any of it has been written
        self._written_from = self.spec.elements  # as in a backward pass, the end comes first
        self._changed = self._discarded = False
        self._early_mean: tuple[int, Vector, list[tuple[int, int]]] = (0, self.state[0].copy(), [])
        truth.initial.add(self.digest())

    def digest(self) -> int:
        return digest_of(self.state)

    check_digest = check_before_step = digest

    def refuse_scripts_change(self) -> None:
        raise HeadraceError(CHANGED)

    def why_not_reproducible(self) -> str:
        if digest_of(self.copy) not in self._truth.glitched:
            raise Broken("P3", "two sound computations of a step differed")
        return NOT_REPRODUCIBLE

    def keep_copy(self) -> None:
        self.copy = self.state.copy()

    def drop_copy(self) -> None:
        self.copy = None

    def put_back(self) -> None:
        self.state = self.copy.copy()

    def repeat(self, vector: Vector, loss: float, decision: object) -> None:
        self._truth.counts["repeated steps"] += 1
        self.put_back()
        self.apply(vector, loss, -1)

    def begin_gradient(self, sink: GradientSink | None) -> None:
        self._sink, self._pattern, self._written_from, self._changed = sink, None, self.spec.elements, False
        self._discarded = False

    def backward(self, share: float) -> None:
        """The hooks of that share of the layers have fired."""
        sink, lo, hi = self._sink, round(self.spec.elements * (1 - share)), self._written_from
        if sink and not self._discarded and lo < hi and (slot := sink.slot()):
            self._write(*slot, lo)
            sink.written([(lo, hi)])

    def change_gradient(self) -> None:
        """As clipping by hand does, after the backward pass."""
        if self._pattern is not None and not self._discarded:
            self._changed = self._truth.gradients[self._trainer, self.batch[0]].superseded = True

    def write_gradient(self, vector: Vector, samples: int) -> bool:
        if self.non_finite and self.gradient_stands():
            self.non_finite, vector[: self._written_from] = False, np.nan
            self._truth.excuse("non_finite", self.batch[1])
            return False
        self._write(vector, samples, 0)
        return True

    def gradient_stands(self) -> bool:
        return not (self._changed or self._discarded)

    def is_gradient_finite(self) -> bool:
        return True  # `non_finite` spoils the next one that is written

    def mean_ready(self, token: int, vector: Vector, ranges: list[tuple[int, int]]) -> None:
        if token != self._early_mean[0]:
            self._early_mean = token, np.zeros_like(vector), []
        _, early, known = self._early_mean
        known += ranges
        for lo, hi in ranges:
            early[lo:hi] = vector[lo:hi]

    def _write(self, vector: Vector, samples: int, lo: int) -> None:
        if self._pattern is None:
            self._pattern = self._truth.new_gradient(
                self._trainer, self.batch[0], self.digest(), self.batch[1]
            )
            self._pattern[self.spec.blocks * int8.ELEMENTS :] *= samples
        vector[lo : self._written_from] = self._pattern[lo : self._written_from]
        self._written_from = lo

    def discard(self) -> None:
        """As in `GradientStream`, a draft that hooks have written to is of no use to the next gradient."""
        self._discarded = self._pattern is not None

    def apply(self, vector: Vector, loss: float, token: int = 0, decision: object = None) -> None:
        early_token, early, known = self._early_mean
        if token == early_token and any(
            early[lo:hi].tobytes() != vector[lo:hi].tobytes() for lo, hi in known
        ):
            raise Broken("P3", "a trainer stepped ahead with other bits than those of the decided mean")
        before, (weights, momentum) = self.digest(), self.state
        momentum *= 0.9
        momentum += np.concatenate(unpack(vector, self.spec))[-len(momentum) :]
        weights -= 0.01 * momentum
        glitch, self.glitch = self.glitch, False
        weights[0] += glitch * (1 + len(self._truth.wrong)) + self.bias  # no two glitches are alike
        self._truth.stepped(before, vector, self.digest(), glitch or bool(self.bias))

    def begin_save(self, share: Share, room: Bytes) -> "Saving":
        return Saving(self, share, room)

    def begin_giving(self, kind: str, room: Bytes) -> "Saving":
        """With the momentum, so that the file's checksum is the replica's digest."""
        return Saving(self, WHOLE, room)

    def load(self, data: Bytes) -> None:
        self.state = np.frombuffer(data, np.float64).reshape(self.state.shape).copy()
