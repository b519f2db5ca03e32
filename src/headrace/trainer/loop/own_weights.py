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
from headrace.core.messages import Committed, Message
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
        self._offer = FirstWeights(job=checksum(os.fsencode(job)) if job else 0, replacement=replacement)
        self._has_version = False
        self._replacements = 0  # the highest `replace_weights` that the run has had

    def begin_loop(self) -> FirstWeights:
        self._offer = replace(self._offer, digest=self._digest())
        return self._offer

    def note(self, message: Message | None, version: int) -> None:
        """After a message has left the model at this version. Says once that its weights have given way."""
        if isinstance(message, Committed):
            self._replacements = max(self._replacements, message.replacement)
        if self._has_version or version < 0:
            return
        self._has_version = True
        if self._digest() != self._offer.digest:
            log.warning(
                "This script's weights were replaced by the run's, at version %d. To train from the script's "
                "own instead, end every trainer and give the Trainer replace_weights=%d.",
                version,
                self._replacements + 1,
            )

    def _digest(self) -> int:
        tensors = [each for each in self._model.state_dict().values() if isinstance(each, Tensor)]
        inside = set(self._model.parameters())
        return self._digest_of([tensors, [p for p in parameters_of(self._optimizer) if p not in inside]])
