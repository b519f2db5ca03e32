"""Copies a put's winners into the ring, chunk by chunk, for as long as there is time and room."""

from collections.abc import Callable

from headrace.core.samples import Permutation
from headrace.core.stored.records import Reason
from headrace.producer.gather import CHUNK_BYTES, LIST_BATCH, Fields
from headrace.producer.whole import Whole
from headrace.ring.writer import RingWriter, WrittenChunk

MAX_CHUNK_SAMPLES = 1 << 17  # tiny samples cost time by the piece, not by the byte


class Copier:
    def __init__(self, writer: RingWriter, now: Callable[[], float], reclaim: Callable[[], None]) -> None:
        """`reclaim` is called when there is no room, and may take some back from the feeder."""
        self._writer, self._now, self._reclaim = writer, now, reclaim

    def copy_samples(
        self,
        fields: Fields,
        permutation: Permutation,
        wanted: int,
        stop_at: float,
        chunks: list[WrittenChunk],
    ) -> Reason:
        """Append to `chunks` until all that is wanted is copied. Returns why not, if it is not."""
        extents, data = self._writer.extents, self._writer.data
        most = LIST_BATCH if fields.any_list else MAX_CHUNK_SAMPLES
        per_chunk = min(most, 1 + CHUNK_BYTES * fields.count // max(1, fields.nbytes))
        lo, chunk_s, now = 0, 0.0, self._now()
        while lo < wanted:
            if now + chunk_s >= stop_at:
                return Reason.DEADLINE
            indices = permutation.indices(lo, min(wanted, lo + per_chunk))
            rows, nbytes = fields.fit(indices, min(CHUNK_BYTES, extents.largest_free))
            offset = self._take(nbytes, chunks)
            if offset is None:
                return Reason.RING_FULL
            count = len(rows[0])
            chunks.append(WrittenChunk(lo, lo + count, offset, nbytes))
            out = data[offset : offset + nbytes]
            if not fields.copy(indices[:count], rows, out, lambda: self._now() >= stop_at):
                chunks.pop()
                extents.give_back(offset, nbytes)
                return Reason.DEADLINE
            lo += count
            before, now = now, self._now()
            # A larger sample watches the clock by itself.
            chunk_s = now - before if nbytes <= CHUNK_BYTES else 0.0
        return Reason.RING_FULL

    def copy_whole(
        self, whole: Whole, wanted: int, stop_at: float, chunks: list[WrittenChunk], is_last: bool
    ) -> tuple[Reason, float]:
        """Append one chunk, or none. Returns why not, and the share of the copy that was made."""
        nbytes = whole.room_bytes
        offset = self._take(nbytes, chunks, is_last)
        if offset is None:
            return Reason.RING_FULL, 0.0
        chunks.append(WrittenChunk(0, wanted, offset, nbytes))
        done = whole.copy(self._writer.data[offset : offset + nbytes], lambda: self._now() >= stop_at)
        if done < 1:
            chunks.pop()
            self._writer.extents.give_back(offset, nbytes)
        return Reason.DEADLINE, done

    def copy_bytes(self, data: bytes, chunks: list[WrittenChunk]) -> None:
        """Append a chunk of no priorities, if there is room."""
        if (offset := self._take(len(data), chunks)) is not None:
            chunks.append(WrittenChunk(0, 0, offset, len(data)))
            self._writer.data.data[offset : offset + len(data)] = data

    def _take(self, nbytes: int, chunks: list[WrittenChunk], is_last: bool = False) -> int | None:
        """Room for one more chunk, if there are also slots for it and its put."""
        writer = self._writer
        take = writer.extents.take_last if is_last else writer.extents.take
        offset = take(nbytes) if len(chunks) + 2 <= writer.slots_for_puts else None
        if offset is None:
            self._reclaim()
            offset = take(nbytes) if len(chunks) + 2 <= writer.slots_for_puts else None
        return offset
