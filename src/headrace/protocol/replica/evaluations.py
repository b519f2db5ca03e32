"""When a replica scores a held-out batch.

All trainers do so at the same versions, so none falls behind the others. The batch is asked for as a gradient
begins, and read while the round is being summed, when they would only wait.
"""

import math

from headrace.core.messages import (
    BatchRef,
    WantEvalBatch,
)
from headrace.protocol.replica import replica_events as ev
from headrace.protocol.replica.batches import Batches, samples_in
from headrace.protocol.replica.replica_events import Effects


class Evaluations:
    def __init__(self, every: int, batches: Batches) -> None:
        """With `every` at 0 it never evaluates."""
        self._every, self._batches = every, batches
        self._asked_at, self._has_warned_of_loss = -1, False

    @property
    def are_wanted(self) -> bool:
        return self._every > 0 and self._batches.limits.size > 0

    def ask(self, version: int, computed_on: BatchRef) -> Effects:
        every = self._every
        if not every or version % every or version == self._asked_at:
            return []
        self._asked_at = version
        # With a limit in bytes, `size` may be far more samples than the model has room for.
        return [
            WantEvalBatch(
                version,
                samples_in(computed_on) if self._batches.limits.max_bytes else self._batches.limits.size,
            )
        ]

    def warn_of_loss(self, ran: ev.EvaluationRan) -> Effects:
        blown_up = [loss for loss, _ in ran.results if not math.isfinite(loss)]
        if not blown_up or self._has_warned_of_loss:
            return []
        self._has_warned_of_loss = True
        text = f"A held-out loss was {blown_up[0]} at version {ran.version}; such losses are left out."
        return [ev.WarnUser(text)]
