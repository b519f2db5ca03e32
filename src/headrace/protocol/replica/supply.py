"""A stager's account of one trainer's batches: what it has asked for, and what it has been served."""

from random import Random

from headrace.core.messages import (
    Abandon,
    BatchRef,
    Recall,
    WantBatch,
)
from headrace.core.stored.records import Reason
from headrace.protocol.replica import session_events as ev
from headrace.protocol.replica.session_events import Effects, ServedBatch

LONG_COMPUTE_S = 0.1


class Supply:
    def __init__(self, random: Random, mark: int | None) -> None:
        self._random = random
        self.size = self.max_bytes = 0  # its limits, as it last asked; 0 bytes for no limit
        self.wants, self.wanted_at = False, 0.0
        self.exact, self.shares = False, 1  # see WantBatch
        self.like_s = 0.0  # see RoundOrders; as it was when it last asked
        self.batches: dict[int, ServedBatch] = {}
        self._untaken: int | None = None  # the last, until it asks for another, as it does on taking one
        self._recalled: set[int] = set()
        self.mark = mark  # see BatchRef
        self.scale, self.filled_share = 1.0, 0.0  # see BatchServed

    @property
    def is_complete(self) -> bool:
        """It has every batch that it asked for. A loop that fetches ahead holds some while it waits."""
        return bool(self.batches) and not self.wants

    @property
    def next_bytes(self) -> int:
        """Of the batch that it is most likely to compute on next."""
        return next((batch.nbytes for batch in self.batches.values()), 0)

    def on_want(self, want: WantBatch, computes_s: float, like_s: float, now: float) -> Effects:
        """`computes_s` is the least that the gradient should take that it has begun, or 0."""
        self.size, self.max_bytes, self.wants, self.wanted_at = want.size, want.max_bytes, True, now
        self._untaken, self.like_s, self.exact = None, like_s, want.exact
        self.shares = want.shares
        if computes_s <= LONG_COMPUTE_S:
            return [ev.ServeBatches()]
        # It will not look before it has submitted, and the stager is busiest at a round's two ends.
        delay_s = computes_s * self._random.uniform(0.25, 0.5)
        self.wanted_at += delay_s
        return [ev.ServeBatches(delay_s)]

    def on_served(self, served: ev.BatchServed) -> BatchRef:
        self.batches[served.number], self.wants, self._untaken = served.batch, False, served.number
        self.scale, self.filled_share = served.scale, served.filled_share
        return BatchRef(
            served.number, served.batch.parts, served.schemas, self.mark, within_s=served.within_s
        )

    def on_abandon(self, abandon: Abandon) -> Effects:
        batch = self.batches.pop(abandon.batch)
        if abandon.why in ("unused", "crashed"):
            effects: Effects = [] if batch.revoked else [ev.ReturnSamples(batch.draws)]
            return [*effects, ev.NoteDeath(batch.draws)] if abandon.why == "crashed" else effects
        # Retrying could go on for ever, if the samples themselves are the trouble.
        return [] if batch.revoked else [ev.DiscardSamples(batch.draws, Reason(abandon.why))]

    def recall(self, number: int) -> Recall | None:
        """None if it has been told."""
        if number in self._recalled:
            return None
        self._recalled = self._recalled & self.batches.keys() | {number}
        return Recall(number)

    def revoke(self) -> Effects:
        """Take back the samples of its batches. It may go on reading them, but to no effect."""
        live = [batch for batch in self.batches.values() if not batch.revoked]
        for batch in live:
            batch.revoked = True
        return [ev.ReturnSamples(batch.draws) for batch in live]

    def touched(self, copying: int) -> list[ServedBatch]:
        """Those that may have killed the trainer, which was copying the batch of this number, if not 0."""
        spared = None if self._untaken == copying else self._untaken
        return [batch for number, batch in self.batches.items() if number != spared]
