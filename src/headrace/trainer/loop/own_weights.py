"""The weights with which a script begins its loop: what the run is told of them, and what the user is.

protocol/replica/first_weights.py decides whether the run takes them.
"""

import logging
import os
from collections.abc import Callable
from typing import Any

from msgspec.structs import replace
from torch import Tensor, nn
from torch.optim import Optimizer

from headrace.core.columns import checksum
from headrace.core.errors import HeadraceError
from headrace.core.records import FirstWeights
from headrace.trainer.optimizer.hyperparameters import request_number
from headrace.trainer.optimizer.optimizing import parameters_of

log = logging.getLogger(__name__)


class OwnWeights:
    def __init__(
        self, model: nn.Module, optimizer: Optimizer, digest: Callable[[Any], int], replace_weights: int
    ) -> None:
        self._model, self._optimizer, self._digest_of = model, optimizer, digest
        job, joins = os.environ.get("HEADRACE_JOB"), os.environ.get("HEADRACE_JOIN", "")
        if joins not in ("", "0", "1"):
            raise HeadraceError(f"HEADRACE_JOIN is {joins!r}: set it to 1 or 0.")
        self.joins = joins == "1"
        replacement = request_number("replace_weights", replace_weights)
        self.offer = FirstWeights(job=checksum(os.fsencode(job)) if job else 0, replacement=replacement)
        self._has_version = False

    def begin_loop(self) -> None:
        self.offer = replace(self.offer, digest=self._digest())

    def note_version(self, version: int, replacement: int) -> None:
        """Says once that the weights have given way. `replacement` is the highest that the run has had."""
        if self._has_version or version < 0:
            return
        self._has_version = True
        if self._digest() != self.offer.digest:
            log.warning(
                "This script's weights were replaced by the run's, at version %d. To train from the script's "
                "own instead, end every trainer and give the Trainer replace_weights=%d.",
                version,
                replacement + 1,
            )

    def _digest(self) -> int:
        tensors = [each for each in self._model.state_dict().values() if isinstance(each, Tensor)]
        inside = set(self._model.parameters())
        return self._digest_of([tensors, [p for p in parameters_of(self._optimizer) if p not in inside]])
