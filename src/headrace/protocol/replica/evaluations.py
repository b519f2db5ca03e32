"""When a replica scores a held-out batch.

All trainers do so at the same versions, so none falls behind the others. The batch is asked for as a gradient
begins, and read while the round is being summed, when they would only wait.

A score is in its stager's memory alone until it is durable. So the replica keeps copies of its latest, for
the next stager, and the ledger counts each once. Copies from before a `forget` are void, since the trainer
cannot tell which of them have its steps.
"""

import math
from collections import deque
from functools import reduce

from headrace.core.messages import (
    BatchRef,
    EvalBatch,
    KeptScores,
    WantEvalBatch,
)
from headrace.core.stored.records import Evaluated
from headrace.protocol.replica import replica_events as ev
from headrace.protocol.replica.batches import Batches, samples_in
from headrace.protocol.replica.replica_events import Effects

MOST_KEPT = 256  # scores. Versions wait for the keepers, so only a few seconds' worth are ever not durable.


class Evaluations:
    def __init__(self, every: int, batches: Batches) -> None:
        """With `every` at 0 it never evaluates."""
        self._every, self._batches = every, batches
        self._asked_at, self._has_warned_of_loss = -1, False
        self._form: Evaluated | None = None  # of the evaluation that is under way
        self._sizes: list[int] = []  # of its batches, but for the repeats, which come last
        self._kept: deque[Evaluated] = deque(maxlen=MOST_KEPT)
        self._forgetting = 0  # as in KeptScores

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

    def begin(self, request: EvalBatch) -> None:
        if request.forgetting != self._forgetting:
            self._forgetting = request.forgetting
            self._kept.clear()
        self._form, self._sizes = request.form, [samples_in(ref) for ref in request.refs if not ref.is_repeat]

    def keep(self, ran: ev.EvaluationRan, state: int) -> None:
        """Not one that has a loss which is not finite: only its stager can tell what is to blame."""
        form, self._form = self._form, None
        parts = [
            Evaluated(ran.version, size, loss, scores=scores)
            for size, (loss, scores) in zip(self._sizes, ran.results, strict=False)
        ]
        if form and len(parts) == len(self._sizes) and all(math.isfinite(each.loss) for each in parts):
            self._kept.append(form.filled_in(reduce(Evaluated.pooled, parts), state))

    def hand_over(self) -> Effects:
        return [KeptScores(list(self._kept), self._forgetting)] if self._kept else []

    def warn_of_loss(self, ran: ev.EvaluationRan) -> Effects:
        blown_up = [loss for loss, _ in ran.results if not math.isfinite(loss)]
        if not blown_up or self._has_warned_of_loss:
            return []
        self._has_warned_of_loss = True
        text = f"A held-out loss was {blown_up[0]} at version {ran.version}; such losses are left out."
        return [ev.WarnUser(text)]
