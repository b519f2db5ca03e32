"""Keeps a few trainers from outrunning the rest for good.

The fewer take part, the less there is to send, and a trainer that is alone sends nothing. So on a bad network
each one that is left out makes versions come faster, until no link can carry the updates as fast as they are
made. The leader therefore opens no round while most stagers are behind and are receiving what they lack.
One slow node is never a majority, and nothing arrives across a cut, so neither holds the others up.
"""

from headrace.core.messages import Status

LONGEST_WAIT_S = 8.0  # for one version


class Majority:
    """One for each round."""

    def __init__(self) -> None:
        self._began_at: float | None = None
        self._until = float("-inf")

    def is_behind(self, answering: list[Status], now: float) -> bool:
        """Once most have caught up, the last few get as long again."""
        behind = sum(status.catching_up and not status.replicas for status in answering)
        if behind > sum(status.replicas > 0 for status in answering) > 0 and behind > 1:
            self._began_at = began_at = now if self._began_at is None else self._began_at
            self._until = min(2 * now - began_at, began_at + LONGEST_WAIT_S)
        return behind > 0 and now <= self._until
