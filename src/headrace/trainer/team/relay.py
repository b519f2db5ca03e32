"""The team's one link to its stager, which the captain reads and writes for all.

Two rules keep the stager's memory safe (I10). A message may give memory back, so it is sent only once every
teammate has come to sending it. And every teammate holds a copy of the link's socket, so the stager does not
see it close, and keeps what it has lent, for as long as any of them could still write.
"""

import os
import threading
from collections import deque
from contextlib import suppress
from typing import Any

from headrace.core.columns import Bytes
from headrace.core.messages import Message, SavedSoFar, Slot, Written
from headrace.core.settings.run import Run
from headrace.trainer.team.channel import TeamBroken
from headrace.trainer.team.lockstep import Lockstep
from headrace.transport.blocking import Connection


class Relay:
    """Implements `alone.Line`."""

    def __init__(self, lockstep: Lockstep, elements: int, run: Run, address: str, timeout_s: float) -> None:
        self._lockstep, self._channel, self._whole = lockstep, lockstep.channel, [(0, elements)]
        self._connection: Connection | None = None  # the captain's
        self._early: deque[tuple[Message, Bytes]] = deque()  # what the captain has read in a backward pass
        self._sending = threading.Lock()

        def dial() -> None:
            self._connection = Connection(run, address, timeout_s)

        lockstep.agree("dialling", dial)
        own = self._connection
        self._fds = self._channel.hand_out([own.shared_fd, own.fileno()] if own and own.shared_fd else [])
        self.shared_fd: int | None = self._fds[0]
        self._channel.notes.clear()

    def send(self, message: Message, *payload: Any) -> None:
        if isinstance(message, SavedSoFar):  # from the captain's saving thread, for the whole team
            return self._write(message)
        if not isinstance(message, Written) or message.ranges == self._whole:
            self._lockstep.exchange(type(message).__name__, None)
        elif not self._connection:  # of this trainer's own boxes, from a hook
            self._channel.tell(message)
        if self._connection:
            self._pass_notes_on()
            self._write(message, *payload)

    def receive(self, timeout_s: float) -> tuple[Message, Bytes] | None:
        def read() -> tuple[Message, Bytes] | None:
            assert self._connection is not None
            return self._early.popleft() if self._early else self._connection.receive(timeout_s)

        return self._lockstep.agree("a message", read)

    def look_ahead(self) -> list[Slot]:
        """For hooks, which are not in lockstep. The machines get all of these messages later, as usual."""
        slots: list[Slot] = []
        with suppress(OSError, TeamBroken):  # the next call finds either again
            self._channel.read_notes()
            if not self._connection:
                slots += self._channel.notes
                self._channel.notes.clear()
                return slots
            self._pass_notes_on()
            while received := self._connection.receive(0.0):
                self._early.append(received)
                if isinstance(received[0], Slot):
                    slots.append(received[0])
                    self._channel.tell(received[0])
        return slots

    def fileno(self) -> int:
        return self._fds[1]

    def close(self) -> None:
        while self._fds:
            os.close(self._fds.pop())
        if self._connection:
            self._connection.close()

    def _write(self, message: Message, *payload: Any) -> None:
        if self._connection:
            with self._sending:
                self._connection.send(message, *payload)

    def _pass_notes_on(self) -> None:
        """The others' announcements, in one message for each draft."""
        joined: dict[tuple[int, int], list[tuple[int, int]]] = {}
        self._channel.read_notes()
        while self._channel.notes:
            note = self._channel.notes.popleft()
            joined.setdefault((note.draft, note.samples), []).extend(note.ranges)
        for (draft, samples), ranges in joined.items():
            self._write(Written(draft, samples, sorted(ranges)))
