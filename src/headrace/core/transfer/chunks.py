"""How a snapshot's file is cut into chunks, and how the chunks are split into shares, one for each donor.

Every trainer that holds a state makes the same file of it. So each need keep only its share of the chunks,
and a reader takes them from all in turn. The file's checksum then proves that they belonged together.
"""

from typing import Annotated

import numpy as np
import xxhash
from msgspec import Meta, Struct
from numpy.typing import NDArray

from headrace.core.columns import Bytes

MOST_SHARES = 8  # each costs every keeper a socket
LEAST_CHUNK_BYTES, MOST_CHUNK_BYTES = 128 << 10, 2 << 20
FEWEST_CHUNKS = 64  # so that a stager can pass a file on long before it has all of it
MAX_FILE_BYTES = 1 << 37
STREAM_AHEAD_BYTES = 128 << 20  # of its readers, to which a streamed share is written
PACE_BYTES = 16  # at the end of its room


def chunk_bytes(file_bytes: int) -> int:
    """The size of every chunk of such a file but its last."""
    return min(max(file_bytes // FEWEST_CHUNKS, LEAST_CHUNK_BYTES), MOST_CHUNK_BYTES)


def chunk_at(file_bytes: int, offset: int) -> int:
    """The size of the chunk that starts at this offset, or 0 if none does."""
    size = chunk_bytes(file_bytes)
    return min(size, file_bytes - offset) if 0 <= offset < file_bytes and not offset % size else 0


def pace_in(room: Bytes) -> NDArray[np.int64]:
    """The word in which a stager says how far to write a streamed share, as a busy trainer reads no link."""
    return room[: len(room) // 8 * 8].view(np.int64)[-1:]


class Share(Struct, frozen=True, array_like=True):
    """Every `parts`-th chunk, beginning with number `part`. They lie end to end in their holder's memory."""

    part: Annotated[int, Meta(ge=0, lt=MOST_SHARES)] = 0
    parts: Annotated[int, Meta(ge=1, le=MOST_SHARES)] = 1

    def room(self, file_bytes: int) -> int:
        """Enough memory for this share of any file of at most that size."""
        return min(file_bytes, file_bytes // self.parts + chunk_bytes(file_bytes))

    def locate(self, file_bytes: int, offset: int) -> int | None:
        """Where this byte of the file is in the share, if it is."""
        size = chunk_bytes(file_bytes)
        chunk, within = divmod(offset, size)
        turn, part = divmod(chunk, self.parts)
        return turn * size + within if part == self.part else None

    def keep(self, file_bytes: int, room: Bytes, offset: int, piece: Bytes) -> None:
        """Copies what it has of the piece, which is at this offset in the file, into its room."""
        size = chunk_bytes(file_bytes)
        while count := min(len(piece), size - offset % size):
            if (at := self.locate(file_bytes, offset)) is not None:
                room[at : at + count] = piece[:count]
            piece, offset = piece[count:], offset + count


WHOLE = Share()


class ShareWriter:
    """Is shown a whole file, in order. It takes the file's checksum, and keeps one share of it."""

    def __init__(self, share: Share, file_bytes: int, room: Bytes) -> None:
        self._share, self._file_bytes, self._room = share, file_bytes, room
        self._offset, self._checksum = 0, xxhash.xxh3_64()

    def add(self, piece: Bytes) -> None:
        self._checksum.update(piece.data)
        self._share.keep(self._file_bytes, self._room, self._offset, piece)
        self._offset += len(piece)

    def checksum(self) -> int:
        return self._checksum.intdigest()
