"""What differs with where a model is: how its gradients travel, how it is digested, where its batches go.

This is the CPU's way, which is also right for any other place, by copying. `cuda/` has a GPU's.
"""

from typing import Any

from torch import Tensor

from headrace.core.columns import Bytes
from headrace.trainer.batch import Placement
from headrace.trainer.digest import digest
from headrace.trainer.gradients import Gradients
from headrace.trainer.writer import HostWriter, Writer


class Device:
    pins = False  # whether it may pin the memory that is shared with it, whose pages must then stay

    def gradients(self, parameters: list[Tensor], sparse: set[Tensor], halved: bool) -> Gradients:
        return Gradients(parameters, sparse, halved)

    def writer(self, gradients: Gradients) -> Writer:
        """For one gradient of those that `gradients` made."""
        return HostWriter(gradients)

    def digest(self, state: Any) -> int:
        return digest(state)

    def placement(self) -> Placement:
        """For one batch."""
        return Placement()

    def share(self, memory: Bytes) -> None:
        """Vectors will now lie in this memory, and no longer in the last."""

    def busy(self) -> bool:
        """Whether work that the user's code began is still going on, with this thread free."""
        return False
