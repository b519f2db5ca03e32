"""A rank's decisions: which samples of a put to keep, and when to stop copying them.

Samples are copied best ticket first, so wherever the copying stops (keep rate, deadline, full ring), what
was kept is a fair draw. Nothing is published until the end of the put. Memory, clock and randomness are
handed in; producer.py has the real ones.
"""

import operator
from collections.abc import Callable, Mapping
from random import Random
from typing import Any

from headrace.core.config import MB, Config
from headrace.core.host import new_id
from headrace.core.records import Reason
from headrace.core.tickets import Lot, Lottery
from headrace.producer import ring
from headrace.producer.budget import Budget
from headrace.producer.gather import CHUNK_BYTES, LIST_BATCH, Fields
from headrace.producer.receipt import Receipt
from headrace.producer.ring import Ending, Geometry, LotEntry
from headrace.producer.writer import Chunk, Published, RingWriter

MIN_CAPACITY_BYTES = 64 * MB
STEPS_OF_ROOM = 3
MAX_CHUNK_SAMPLES = 1 << 17  # tiny samples cost time by the piece, not by the byte
MAX_KIND_BYTES = 255


class Rank:
    def __init__(
        self,
        config: Config,
        rank: int,
        buffer: Any,
        geometry: Geometry,
        now: Callable[[], float],
        random: Random,
        remind: Callable[[], object] = lambda: None,
    ) -> None:
        """`remind` is called whenever a receipt is found not to be staged yet."""
        self._config, self._now, self._random, self._remind = config, now, random, remind
        self.rank, self.incarnation = rank, new_id(random)
        self.writer = RingWriter(buffer, geometry, rank, self.incarnation)
        self.writer.grow(MIN_CAPACITY_BYTES)
        self.budget = Budget(config.simulation.deadline_ms / 1e3)
        self._step: int | None = None
        self._step_bytes = 0
        self._kinds: dict[str, tuple[bytes, int, float]] = {}  # schema, its place in the ring, weight

    def put(self, step: int, kind: str, values: Mapping[str, Any]) -> Receipt:
        began = self._now()
        step = _checked_step(step)
        if not isinstance(kind, str):
            raise TypeError("Give `kind` as a string, and each array by name: `put(step, density=density)`.")
        # Opening counts towards the first step.
        budget = self.budget if self._step in (None, step) else self.budget.next_step()
        if budget.has_put(kind):
            raise ValueError(
                f"Put the kind {kind!r} only once in step {step}: join its arrays, or add a kind."
            )
        stop_at = began + budget.allowance_s(kind)
        fields = Fields(values, lambda: self._now() >= stop_at)
        name_at, weight = self._learn(kind, fields.schema)

        # The arguments are good. Nothing above has changed what a later put may do.
        if self._step is not None and step < self._step:
            self.incarnation = new_id(self._random)
        self._step_bytes = fields.nbytes + (self._step_bytes if step == self._step else 0)
        self._step, self.budget = step, budget
        writer = self.writer
        writer.grow(STEPS_OF_ROOM * self._step_bytes)
        writer.reclaim()

        lot = Lot(self.rank, self.incarnation, step, kind, fields.count)
        lottery = Lottery(self._config.run.seed, lot)
        share = min(1.0, writer.keep_rate * weight)
        if not writer.catch_up(self.incarnation):
            writer.tally(step, lot.count)
            self._charge(kind, began, done=1)
            return Receipt(lot, lottery, 0, lot.count, Reason.RING_FULL, lambda: False)

        chunks: list[Chunk] = []
        if writer.stopped:
            wanted, cut = lot.count, Reason.RUN_ENDED
        else:
            wanted = min(lot.count, lottery.kept(share))
            try:
                cut = self._copy(fields, lottery, wanted, stop_at, chunks)
            except BaseException:
                for chunk in chunks:
                    writer.extents.give_back(*chunk[2:])
                raise
        kept = chunks[-1][1] if chunks else 0
        self._charge(kind, began, done=kept / wanted if cut == Reason.DEADLINE and wanted else 1)
        entry = LotEntry(
            self.incarnation, step, lot.count, wanted, kept, ring.CUT_REASONS.index(cut), fields.nbytes,
            name_at, ring.NO_SLOT, share, budget.spent_s * 1e3, began,
        )  # fmt: skip
        published = writer.publish_lot(entry, chunks)
        return Receipt(lot, lottery, kept, wanted, cut, lambda: self._is_staged(published))

    def spend(self, seconds: float) -> None:
        """Count time that the caller spent for the present step, outside `put`."""
        self.budget.spent_s += seconds
        self.writer.note_blocked(self.budget.spent_s)

    def close(self, how: Ending) -> None:
        self.writer.close(how)

    def _charge(self, kind: str, began: float, done: float) -> None:
        self.budget.charge(kind, self._now() - began, done)
        self.writer.note_blocked(self.budget.spent_s)

    def _learn(self, kind: str, schema: bytes) -> tuple[int, float]:
        known = self._kinds.get(kind)
        if known is None or (schema and not known[0]):
            if not 0 < len(kind.encode()) <= MAX_KIND_BYTES:
                raise ValueError(f"Give `kind` a name of 1 to {MAX_KIND_BYTES} bytes.")
            weight = self._config.drops.weight(self.rank, kind)
            known = self._kinds[kind] = (schema, self.writer.add_name(kind, schema), weight)
        elif schema and schema != known[0]:
            raise ValueError(
                f"Keep the fields, dtypes and shapes of the kind {kind!r} as {known[0].decode()}, "
                f"or put {schema.decode()} under another kind."
            )
        return known[1:]

    def _copy(
        self, fields: Fields, lottery: Lottery, wanted: int, stop_at: float, chunks: list[Chunk]
    ) -> Reason:
        """Append to `chunks` until all that is wanted is copied. Returns why not, if it is not."""
        extents, data = self.writer.extents, self.writer.data
        most = LIST_BATCH if fields.any_list else MAX_CHUNK_SAMPLES
        per_chunk = min(most, 1 + CHUNK_BYTES * fields.count // max(1, fields.nbytes))
        lo, chunk_s, now = 0, 0.0, self._now()
        while lo < wanted:
            if now + chunk_s >= stop_at:
                return Reason.DEADLINE
            indices = lottery.indices(lo, min(wanted, lo + per_chunk))
            rows, nbytes = fields.fit(indices, min(CHUNK_BYTES, extents.largest_free))
            offset = extents.take(nbytes) if len(chunks) + 2 <= self.writer.slots_for_lots else None
            if offset is None:
                self.writer.reclaim()
                offset = extents.take(nbytes) if len(chunks) + 2 <= self.writer.slots_for_lots else None
            if offset is None:
                return Reason.RING_FULL
            count = len(rows[0])
            chunks.append((lo, lo + count, offset, nbytes))
            out = data[offset : offset + nbytes]
            if not fields.copy(indices[:count], rows, out, lambda: self._now() >= stop_at):
                extents.give_back(*chunks.pop()[2:])
                return Reason.DEADLINE
            lo += count
            before, now = now, self._now()
            # A larger sample watches the clock by itself.
            chunk_s = now - before if nbytes <= CHUNK_BYTES else 0.0
        return Reason.RING_FULL

    def _is_staged(self, published: Published) -> bool:
        if self.writer.is_staged(published):
            return True
        self._remind()
        return False


def _checked_step(step: Any) -> int:
    try:
        number = operator.index(step)
    except TypeError:
        raise TypeError(f"Give the step as an integer, not {type(step).__name__}.") from None
    if not 0 <= number < 1 << 63:
        raise ValueError(f"Give a step from 0 to 2**63 - 1, not {number}.")
    return number
