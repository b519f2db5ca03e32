"""A share that passes through its donor's memory, where another would lie in it whole.

Its trainer describes the file first, and then writes only a little ahead of the fastest reader. The donor
gives back what lies well behind the slowest. No reader can hold the trainer up: it writes all the rest in
time for its next update, or once the readers stall. See journal/teams.md.
"""

from dataclasses import dataclass
from typing import Any

from headrace.core.transfer.chunks import STREAM_AHEAD_BYTES, Share, chunk_bytes
from headrace.protocol.effects import Buffer

BEHIND_BYTES = 256 << 20  # for the chunks that are in flight, and for a keeper that begins after the others
STEP_BYTES = 32 << 20  # the least that is given back at a time


@dataclass(slots=True)
class PaceSaver:
    """The trainer is to write the file up to this offset. With 0 it is to stop."""

    room: Buffer
    wanted: int


@dataclass(slots=True)
class GiveBack:
    """Nobody will read these bytes of the room again."""

    room: Buffer
    start: int
    stop: int


StreamEffect = PaceSaver | GiveBack


class ShareStream:
    def __init__(self, room: Buffer, share: Share, file_bytes: int) -> None:
        self._room, self._parts, self._file_bytes = room, share.parts, file_bytes
        self._turn_bytes = share.parts * chunk_bytes(file_bytes)  # of the file, for each chunk of the share
        self._asked: dict[Any, int] = {}  # by reader, the offset of its latest chunk
        self._furthest = -1
        self.spent = 0  # the file before this offset is gone
        self._has_refused = False

    @property
    def is_in_the_way(self) -> bool:
        """Somebody wants what is gone, and would ask for ever, while nobody reads the rest."""
        return self._has_refused and not self._asked

    @property
    def has_failed(self) -> bool:
        """At its end: a share that stayed whole might have served somebody whom this one did not."""
        was_read = self._furthest + self._turn_bytes >= self._file_bytes
        return self._has_refused or (self.spent > 0 and not was_read)

    def refuses(self, offset: int) -> bool:
        self._has_refused |= offset < self.spent
        return offset < self.spent

    def on_asked(self, reader: Any, offset: int) -> list[StreamEffect]:
        self._asked[reader], self._furthest = offset, max(self._furthest, offset)
        effects: list[StreamEffect] = [PaceSaver(self._room, self._furthest + STREAM_AHEAD_BYTES)]
        spent = (min(self._asked.values()) - BEHIND_BYTES) // self._turn_bytes * self._turn_bytes
        if spent >= self.spent + STEP_BYTES:
            effects.append(GiveBack(self._room, self.spent // self._parts, spent // self._parts))
            self.spent = spent
        return effects

    def forget(self, reader: Any) -> None:
        self._asked.pop(reader, None)

    def end(self) -> list[StreamEffect]:
        return [PaceSaver(self._room, 0), GiveBack(self._room, 0, len(self._room))]
