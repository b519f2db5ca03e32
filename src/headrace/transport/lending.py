"""Large slices are lent to the kernel, which saves the sender a copy: see journal/exchange-roofline.md.

The network card, or a peer on the same machine, then reads the sender's own pages, at some later time. So
such a payload is held, and its memory is not used again, until the peer says that it has read the frame. Its
kernel's acknowledgement would not do, as on one machine that comes while the pages are still queued.

A link that breaks is reset before it lets go. Its peer may yet read bytes that have changed. They fail their
checksum like any others, so they are never delivered.
"""

from collections import deque
from typing import Any

from headrace.core.messages import FramesRead, Message, Slice

LEAST_LENT_BYTES = 256 << 10  # for less, the pipe costs what the copy would
TELL_WITHIN_S = 0.1  # nearly always a frame goes the other way sooner, and takes the news along


def is_worth_lending(message: Message, payload: tuple[Any, ...], nbytes: int) -> bool:
    """Other payloads are too rare to matter, and their senders take an empty backlog for their arrival."""
    return nbytes >= LEAST_LENT_BYTES and len(payload) == 1 and isinstance(message, Slice)


class LentFrames:
    """One end's account of both directions, by the frames' numbers."""

    def __init__(self) -> None:
        self.peer_tells = False  # it has said that it will: see `FrameNumber`
        self._held: deque[tuple[int, object]] = deque()
        self._read = self._told = 0  # the peer's frames, up to the last lent one that has been read

    @property
    def are_out(self) -> bool:
        return bool(self._held)

    @property
    def owes_news(self) -> bool:
        return self._read > self._told

    def hold(self, number: int, payload: object) -> None:
        self._held.append((number, payload))

    def release(self, below: int) -> None:
        while self._held and self._held[0][0] < below:
            self._held.popleft()

    def note_read(self, number: int) -> None:
        """That frame was lent, and it and all before it have been read."""
        self._read = number + 1

    def news(self) -> FramesRead:
        self._told = self._read
        return FramesRead(self._told)
