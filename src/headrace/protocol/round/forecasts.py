"""The receipts that a stager expects its partial sums to have, which the leader files ahead of the version.

A gradient is nearly always of its trainer's oldest batch, and of all of it. A loop that stops by the clock
uses only a part, so a stager whose last forecast was wrong announces none, until one would have been right.
Nothing rests on a forecast: see protocol/log/receipts.py.
"""

from collections.abc import Iterable

from headrace.core.messages import Part
from headrace.core.samples import Span
from headrace.core.stored.records import pack_spans
from headrace.protocol.replica.session_events import ServedBatch


def recorded_parts(batches: Iterable[ServedBatch]) -> tuple[list[Part], list[Part]]:
    """Those that a receipt lists, in its order: the fresh, and then the carried."""
    parts = [part for batch in batches for part in batch.parts]
    return [part for part in parts if part.fresh], [part for part in parts if part.is_carried]


class Forecasts:
    def __init__(self) -> None:
        self._batches: dict[int, ServedBatch | None] = {}  # by trainer: what its draft is likely to be of
        self._made: dict[tuple[int, ...], tuple[list[Span], bytes]] = {}  # by a partial sum's trainers
        self._was_right = True

    def expect(self, trainer: int, batch: ServedBatch | None) -> None:
        self._batches[trainer] = batch
        self._made = {trainers: made for trainers, made in self._made.items() if trainer not in trainers}

    def announce(self, trainers: tuple[int, ...]) -> bytes:
        if trainers not in self._made:
            batches = [batch for batch in map(self._batches.get, trainers) if batch]
            if len(batches) < len(trainers):
                return b""
            spans = [part.span for parts in recorded_parts(batches) for part in parts]
            self._made[trainers] = spans, pack_spans(spans)
        return self._made[trainers][1] if self._was_right else b""

    def seal(self, trainers: tuple[int, ...], spans: list[Span]) -> bytes:
        """The true receipt. If it was foreseen, it need not be packed while the round waits."""
        if made := self._made.pop(trainers, None):
            self._was_right = made[0] == spans
        return made[1] if made and self._was_right else pack_spans(spans)

    def end_round(self) -> None:
        self._batches, self._made = {}, {}
