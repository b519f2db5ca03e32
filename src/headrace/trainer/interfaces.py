"""What the trainer's protocol needs from a model. `replica.py` has the PyTorch one."""

from typing import Any, Protocol

from numpy.typing import NDArray

from headrace.core.columns import Bytes
from headrace.core.layout import ModelSpec


class Replica(Protocol):
    """Weights, buffers, optimizer and scheduler: all that a version is."""

    spec: ModelSpec

    def digest(self) -> int:
        """Of the whole state, never 0. What a forward pass has done to the buffers does not count."""

    def write_gradient(self, vector: NDArray[Any], samples: int) -> bool:
        """Fill the vector with this batch's gradient times `samples`. False if it is not finite."""

    def discard(self) -> None:
        """Clear the gradients, and undo what forward passes have done to the buffers."""

    def apply(self, vector: NDArray[Any], loss: float) -> None:
        """Discard, then move one version on with this mean, which must be left unchanged."""

    def save(self) -> bytes:
        """The state that `digest` describes, as safetensors."""

    def load(self, data: Bytes) -> None:
        """Become a saved state. Raises ValueError if the data is not one of this model's."""
