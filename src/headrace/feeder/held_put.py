"""`HeldPut`: a put's samples while the feeder holds them, from the ring until their last row is written.

Every sample of a put leaves in exactly one way: taken by a stager, doubted, or dropped. Before it leaves,
the ring is marked, so that a feeder that inherits the ring never sends what may already be elsewhere.
"""

from collections import deque
from collections.abc import Callable, Generator
from dataclasses import dataclass

from headrace.core.bounds import LEAST_CHANCE
from headrace.core.columns import Bytes, Columns
from headrace.core.samples import MAX_COUNT, Permutation, PutId, Span
from headrace.core.stored.event_buffer import EventBuffer
from headrace.core.stored.records import Doubted, Held, Reason
from headrace.feeder.particles import MeshCutter, ParticleCutter, StrayParticle
from headrace.feeder.weights import WeightedOrder
from headrace.ring.declaration import MATCHED, NOT_FOUND_AGAIN
from headrace.ring.layout import ChunkEntry, PutEntry
from headrace.ring.reader import RingReader

MIN_BLOCK_BYTES, MAX_BLOCK_BYTES = 16 << 10, 1 << 20
FEW_SAMPLES, FEW_SAMPLES_BYTES = 8, 256 << 10
THINNED_BELOW = 0.5  # of a put's chance. A keep rate that only wavers must cost the slower feeders nothing.


def most_block_bytes(affordable_bytes: float) -> float:
    return min(MAX_BLOCK_BYTES, max(MIN_BLOCK_BYTES, affordable_bytes or MAX_BLOCK_BYTES))


def block_samples(kept: int, kept_bytes: int, trainers: int, affordable_bytes: float = 0) -> int:
    """Few enough that a put can reach every trainer, but not so few that messages cost more than bytes."""
    sample_bytes = max(1, kept_bytes // kept)
    least = max(MIN_BLOCK_BYTES // sample_bytes, min(FEW_SAMPLES, FEW_SAMPLES_BYTES // sample_bytes))
    most_bytes = most_block_bytes(affordable_bytes)
    return max(1, min(max(kept // max(1, trainers), least), round(most_bytes / sample_bytes)))


def _evenly(left: int, samples: int) -> int:
    """The size of the next block, if so many are cut into like blocks of at most `samples`."""
    blocks = -(-left // samples)
    return -(-left // blocks)


@dataclass(slots=True)
class HeldChunk:
    slot: int
    entry: ChunkEntry
    sent: int  # the first priority that has not left
    stored: ChunkEntry  # as it lies in the ring. `entry` is this run's share of that.
    whole: bool = False  # it has whole arrays, which windows.py frees; `entry.nbytes` is their cut size
    pins: int = 0  # blocks
    columns: Columns | MeshCutter | None = None

    @property
    def unsent_bytes(self) -> int:
        """Exact for a whole chunk, and otherwise in proportion."""
        return self.entry.nbytes * (self.entry.hi - self.sent) // (self.entry.hi - self.entry.lo)


@dataclass(slots=True)
class OutgoingBlock:
    """A block on its way to a stager."""

    put: "HeldPut"
    chunk: HeldChunk
    span: Span
    parts: list[Bytes]
    nbytes: int
    pins: bool = True  # its chunk, from which the link may have yet to read
    weight: int = 1  # that the simulation gave its samples
    share: float = 1.0  # that the feeder's thinning left of the samples that it stands for

    @property
    def chance(self) -> float:
        return max(LEAST_CHANCE, self.share * self.put.chance_at(self.weight))


class HeldPut:
    def __init__(
        self,
        event_buffer: EventBuffer,
        reader: RingReader,
        put: PutId,
        schema: bytes,
        entry: PutEntry,
        chunks: list[HeldChunk],
        on_gone: Callable[[bool], None],
        on_read: Callable[[], None] = lambda: None,
    ) -> None:
        """`on_gone(all_taken)` is called once the last priority's row has been written.

        For a whole put `on_read` comes before that, once its arrays are needed no more.
        """
        self._event_buffer, self.reader, self.put, self._on_gone = event_buffer, reader, put, on_gone
        self.schema, self.put_at, self._on_read = schema, entry.put_at, on_read
        # If the deadline or the ring cut the copy short, that decided each sample's chance.
        chance = (
            entry.keep_share if entry.kept == entry.wanted else entry.gate * entry.kept / max(1, put.count)
        )
        self.keep_share = entry.keep_share
        self.order: WeightedOrder | None = (
            None  # if its samples have weights. `chance` is then that of a weight of 1.
        )
        self.chance = min(1.0, max(LEAST_CHANCE, chance * entry.odds))
        self._chunks = deque(chunks)
        self.kept = self.unsent = self._held = sum(chunk.entry.hi - chunk.sent for chunk in chunks)
        self.kept_bytes = self.unsent_bytes = sum(chunk.unsent_bytes for chunk in chunks)
        self._all_taken = True
        self.is_in_ring = True  # see `leave_ring`
        self._cutting: Generator[None, None, OutgoingBlock | None] | None = None
        self._ready_to = MAX_COUNT  # the first priority that its cutter lacks
        self._on_part_cut: Callable[[], None] = lambda: None
        self._thinned_to, self._thinned_share = 0, 1.0  # priorities before the first have outlived `_thin`
        event_buffer.counts["holding"] += self.kept

    @property
    def priorities(self) -> range:
        """The unsent ones of a whole put."""
        return range(self._chunks[0].sent, self._chunks[0].entry.hi)

    def chance_at(self, weight: int) -> float:
        """That with which the rank kept the samples that the simulation gave this weight."""
        return min(1.0, self.chance * min(weight, 1 / max(LEAST_CHANCE, self.keep_share)))

    def draw(self, seed: int) -> Permutation | WeightedOrder:
        return self.order or Permutation(seed, self.put)

    def cut_with(self, cutter: MeshCutter) -> None:
        """For a whole put, which has one chunk."""
        self._chunks[0].columns = cutter

    def stop_before(self, priority: int, on_part_cut: Callable[[], None]) -> None:
        """Its cutter ends there. If more is unsent, it then leaves the backlog until it has another."""
        self._ready_to, self._on_part_cut = priority, on_part_cut

    @property
    def is_ready(self) -> bool:
        """Whether a block can be cut."""
        return bool(self.unsent) and self._chunks[0].sent < self._ready_to

    def leave_ring(self) -> None:
        """For a whole put, before its chunk is given back. To an heir, all of it has then been sent."""
        self.is_in_ring = False
        for chunk in self._chunks:
            self.reader.mark_sent(chunk.slot, chunk.entry.hi, self._event_buffer.writer)

    @property
    def in_mid_cut(self) -> bool:
        return self._cutting is not None

    def cut(self, samples: int, wanted_chance: float = 1.0) -> OutgoingBlock | None:
        """The next block, of about this many samples. None if it needs another call, or was corrupt.

        If the rank kept them with far more than `wanted_chance`, it stands for others, which are thinned.
        """
        self._cutting = self._cutting or self._cut(samples, wanted_chance)
        try:
            return next(self._cutting)
        except StopIteration as stop:
            self._cutting = None
            outgoing: OutgoingBlock | None = stop.value
            return outgoing

    def _cut(self, samples: int, wanted_chance: float) -> Generator[None, None, OutgoingBlock | None]:
        chunk = self._chunks[0]
        entry = chunk.entry
        if chunk.columns is None:
            try:
                stored = chunk.stored
                chunk.columns = Columns(self.schema, stored.hi - stored.lo, self.reader.data(stored))
            except ValueError:
                self._drop_chunk(Reason.CORRUPT)
                return None
        weight, stop = self.order.class_at(chunk.sent) if self.order else (1, entry.hi)
        stop, share = min(stop, entry.hi, self._ready_to), wanted_chance * weight / self.chance_at(weight)
        if share < THINNED_BELOW and chunk.sent >= self._thinned_to:
            self._thin(stop - chunk.sent, share, samples)
        stop, share = (
            (self._thinned_to, self._thinned_share) if chunk.sent < self._thinned_to else (stop, 1.0)
        )
        count, first = _evenly(stop - chunk.sent, samples), chunk.sent - entry.lo
        if chunk.whole:  # cutting copies, so it should not have to be done twice
            count = min(count, max(1, MAX_BLOCK_BYTES * (entry.hi - entry.lo) // max(1, entry.nbytes)))
        while True:
            if isinstance(chunk.columns, Columns):
                parts = chunk.columns.cut(first, first + count)
            else:
                try:
                    if isinstance(chunk.columns, ParticleCutter):
                        count = yield from chunk.columns.fitting(first, first + count, MAX_BLOCK_BYTES)
                    parts = yield from chunk.columns.cut(first, first + count)
                except StrayParticle as stray:
                    self._event_buffer.note_misfit(
                        self.put.kind, f"Rank {self.put.rank}, step {self.put.step}: {stray}"
                    )
                    self._drop_chunk(Reason.CORRUPT)
                    return None
            nbytes = sum(map(len, parts))
            if nbytes <= MAX_BLOCK_BYTES or count == 1:
                break
            count = max(1, count * MAX_BLOCK_BYTES // nbytes)  # ragged samples above the mean
        chunk.pins += 1
        outgoing = OutgoingBlock(self, chunk, self._advance(count), parts, nbytes, weight=weight, share=share)
        if self.unsent and not self.is_ready:
            chunk.columns = None
            self._on_part_cut()
        return outgoing

    def _thin(self, left: int, share: float, samples: int) -> None:
        """Drops as many of the next samples as one block stands for, if that share is to be sent of `left`.

        Priorities are a random order, so this is a fair draw. It goes by blocks, since the ring cannot tell
        an heir that the rest have another chance. So the drop marks the block as sent too: see `_advance`.
        """
        wanted = max(1, round(share * left))
        count = _evenly(wanted, samples)
        stretch = count * left // wanted
        self._thinned_to, self._thinned_share = self._chunks[0].sent + stretch, count / stretch
        if stretch > count:
            self._drop_next(stretch - count, Reason.THINNED)

    def tell_of_unmatched(self, unmatched: int, rows: int, where: str, fix: str) -> None:
        """The ledger counts samples, and calls these used. So only this shows that some rows are not."""
        put = self.put
        self._event_buffer.note_misfit(
            f"{put.kind}/{MATCHED}",
            f"At step {put.step} of rank {put.rank}, {unmatched:,} of {rows:,} {NOT_FOUND_AGAIN} {where} "
            f"(kind {put.kind!r}): unless they were removed, the fastest are trained on least, so {fix}.",
        )

    def drop_unsent(self, reason: Reason) -> None:
        self._cutting = None
        while self._chunks:
            self._drop_chunk(reason)

    def answered(self, outgoing: OutgoingBlock, stager: int, taken: bool) -> None:
        if taken:
            self._event_buffer.write(Held(outgoing.span, 1, stager))
            self._event_buffer.counts["staged"] += len(outgoing.span)
        else:
            self._event_buffer.write(Doubted(outgoing.span, 1, stager))
        self._event_buffer.note_sent(len(outgoing.span), taken)
        self.unpin(outgoing)
        self._let_go(outgoing.span, taken)

    def drop_block(self, outgoing: OutgoingBlock, reason: Reason) -> None:
        """One that pins none of the ring, and has been on no link."""
        self._event_buffer.drop(outgoing.span, outgoing.nbytes, reason)
        self._event_buffer.counts["holding"] -= len(outgoing.span)
        self._let_go(outgoing.span, taken=False)

    def unpin(self, outgoing: OutgoingBlock) -> None:
        """Its link reads no more of it from the ring."""
        if outgoing.pins:
            outgoing.pins = False
            outgoing.chunk.pins -= 1
            self._free_if_read(outgoing.chunk)

    def _drop_chunk(self, reason: Reason) -> None:
        chunk = self._chunks[0]
        self._drop_next(chunk.entry.hi - chunk.sent, reason)

    def _drop_next(self, count: int, reason: Reason) -> None:
        chunk = self._chunks[0]
        bytes_before = chunk.unsent_bytes
        span = self._advance(count)
        self._event_buffer.drop(span, bytes_before - chunk.unsent_bytes, reason)
        self._event_buffer.counts["holding"] -= len(span)
        self._free_if_read(chunk)
        self._let_go(span, taken=reason is Reason.THINNED)  # as if by a stager, so the receipt turns `staged`

    def _advance(self, count: int) -> Span:
        chunk = self._chunks[0]
        span, bytes_before = Span(self.put, chunk.sent, chunk.sent + count), chunk.unsent_bytes
        if self.is_in_ring:  # or else the slot may be another chunk's
            self.reader.mark_sent(chunk.slot, max(span.hi, self._thinned_to), self._event_buffer.writer)
        chunk.sent = span.hi
        self.unsent -= count
        self.unsent_bytes -= bytes_before - chunk.unsent_bytes
        if span.hi == chunk.entry.hi:
            self._chunks.popleft()
        return span

    def _free_if_read(self, chunk: HeldChunk) -> None:
        if chunk.sent < chunk.entry.hi or chunk.pins:
            return
        if chunk.whole:
            chunk.columns = None  # it may hold borrowed pieces
            self._on_read()
        else:
            self.reader.mark_freed(chunk.slot)

    def _let_go(self, span: Span, taken: bool) -> None:
        self._held -= len(span)
        self._all_taken &= taken
        if not self._held:
            self._on_gone(self._all_taken)
