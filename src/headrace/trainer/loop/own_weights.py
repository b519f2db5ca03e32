"""The weights with which a script begins its loop: what the run is told of them, and what the user is.

protocol/replica/first_weights.py decides whether the run takes them.
"""

import logging
import os

from msgspec.structs import replace
from torch import Tensor, nn
from torch.optim import Optimizer

from headrace.client.training_order import refuse_called_off
from headrace.core.columns import checksum
from headrace.core.errors import HeadraceError
from headrace.core.messages import Committed, Message
from headrace.core.settings import retraining
from headrace.core.settings.run import Run
from headrace.core.stored.records import FileRef, FirstWeights
from headrace.ledger.source import Source
from headrace.trainer.optimizer.hyperparameters import request_number
from headrace.trainer.optimizer.optimizing import parameters_of
from headrace.trainer.state import sources
from headrace.trainer.state.replica import TorchReplica

log = logging.getLogger(__name__)


class OwnWeights:
    def __init__(
        self, run: Run, model: nn.Module, optimizer: Optimizer, replica: TorchReplica, replace_weights: int
    ) -> None:
        self._run, self._model, self._optimizer, self._replica = run, model, optimizer, replica
        request, self._file = retraining.requested()
        self._loaded: FileRef | None = None  # the checkpoint that it has made its first weights of
        job, joins = os.environ.get("HEADRACE_JOB"), os.environ.get("HEADRACE_JOIN", "")
        if joins not in ("", "0", "1"):
            raise HeadraceError(f"HEADRACE_JOIN is {joins!r}: set it to 1 or 0.")
        self.joins = joins == "1"
        replacement = request_number("replace_weights", replace_weights)
        self._offer = FirstWeights(
            job=checksum(os.fsencode(job)) if job else 0, replacement=replacement, request=request
        )
        self._has_version = False
        self._replacements = 0  # the highest `replace_weights` that the run has had

    def begin_loop(self) -> FirstWeights:
        self._offer = replace(self._offer, digest=self._digest())
        return self._offer

    def prepare_offer(self, source: FileRef | None) -> None:
        """Loads what a retrain begins from. Only the one trainer that is asked for first weights reads it."""
        refuse_called_off(self._run)
        request = self._offer.request
        if self._file:
            sources.load_file(self._replica, self._optimizer, self._file)
            self._file = None
        elif source and source != self._loaded:
            data = self._replica.read_once(
                source.nbytes, lambda room: Source.with_records(self._run, at_hand=True).fill(room, source)
            )
            sources.load_checkpoint(self._replica, data, source.number)
            self._loaded = source
        # A run with no latest checkpoint takes the script's own weights, as its first.
        elif not source and request and isinstance(request.source, int):
            raise HeadraceError(
                f"The run keeps no checkpoint {request.source}: choose one from `headrace checkpoints`."
            )

    def note(self, message: Message | None, version: int) -> None:
        """After a message has left the model at this version. Says once that its weights have given way."""
        if isinstance(message, Committed):
            self._replacements = max(self._replacements, message.replacement)
        if self._has_version or version < 0:
            return
        self._has_version = True
        if not self._offer.request and self._digest() != self._offer.digest:
            log.warning(
                "This script's weights were replaced by the run's, at version %d. To train from the script's "
                "own instead, use `headrace retrain --from scratch`, or end every trainer and give the "
                "Trainer replace_weights=%d.",
                version,
                self._replacements + 1,
            )

    def _digest(self) -> int:
        tensors = [each for each in self._model.state_dict().values() if isinstance(each, Tensor)]
        tensors += self._replica.state.contents.unlisted().values()
        inside = set(self._model.parameters())
        return self._replica.device.digest(
            [tensors, [p for p in parameters_of(self._optimizer) if p not in inside]]
        )
