"""`Pump`, which works a plain TCP stripe from the event loop, where other stripes need two Python threads.

The loop reads and writes headers and small frames itself. It hands each large payload to a native task, and
goes on with that direction of the stripe when the task has ended. See core/native/tasks.py.
"""

from collections.abc import Callable

from headrace.core.columns import Bytes
from headrace.core.messages import Message
from headrace.core.native import tasks
from headrace.transport.loop import Loop
from headrace.transport.stripe import Frame, Place, TcpStripe

LEAST_TASK_BYTES = 128 << 10  # the loop copies less in the time that it takes to wake a thread
READS_A_TURN = 16


class Pump:
    """It calls back only from the loop, and never after `close`."""

    def __init__(
        self,
        loop: Loop,
        stripe: TcpStripe,
        place: Place,
        on_frame: Callable[[Message, Bytes], None],
        on_end: Callable[[Exception | None], None],
        on_free: Callable[[], None],
    ) -> None:
        """`on_free` hears that it will take the next `write`, for the first time too."""
        self._loop, self.stripe, self._place = loop, stripe, place
        self._on_frame, self._on_end, self._on_free = on_frame, on_end, on_free
        self._fd, self._inbox, self._outbox = stripe.sock.fileno(), stripe.inbox, stripe.outbox
        self._receiving: tasks.Task[int | OSError] | None = None
        self._sending: tasks.Task[int | OSError] | None = None
        self._is_watched = self._is_held = self._has_ended = self._is_closed = False
        self._inbox.whole_payloads = False
        stripe.sock.setblocking(False)
        loop.soon(self._begin)

    def write(self, frames: list[Frame], is_lent: bool = False) -> bool:
        """Whether it is free again already. After a failure it never is, and the reading finds the end."""
        for message, payload in frames:
            self._outbox.add(message, payload)
        if 0 < self._outbox.nbytes < LEAST_TASK_BYTES and not is_lent:
            try:
                self._outbox.write(self.stripe.sock)
            except OSError:
                self.stripe.give_up_writing()
                return False
        if self._outbox.nbytes:
            self._sending = tasks.sending(self._fd, self._outbox.buffers, is_lent)
            self._loop.on_socket(self._sending, self._on_sent)
        return not self._outbox.nbytes

    def hold(self, is_held: bool) -> None:
        """While it is held, no further frame is read."""
        if self._is_held and not is_held:
            self._loop.soon(self._read)
        self._is_held = is_held

    def close(self, reset: bool) -> None:
        """Once this returns, nothing lands in memory any more (I10)."""
        self._is_closed = self._has_ended = True
        for task in filter(None, (self._receiving, self._sending)):
            task.stop()
        self._receiving = self._sending = None
        self._watch(False)
        self._outbox.clear()
        self.stripe.fence()
        self.stripe.close(reset)

    def _begin(self) -> None:
        if not self._is_closed and self.write([]):  # what the stripe had been given before
            self._on_free()
        self._read()

    def _on_sent(self, result: int | OSError) -> None:
        self._sending = None
        if self._is_closed:
            return
        if isinstance(result, OSError):
            return self.stripe.give_up_writing()
        self._outbox.clear()
        self._on_free()

    def _on_received(self, result: int | OSError) -> None:
        self._receiving = None
        if self._is_closed:
            return
        if isinstance(result, OSError):
            return self._end(result)
        self._inbox.note_received(result)
        self._read()

    def _read(self) -> None:
        # uvloop reports a failed socket only once, so it is read until it says that it is empty.
        for _ in range(READS_A_TURN):
            if self._has_ended or self._is_held or self._receiving:
                return self._watch(False)
            try:
                if not (arrived := self._inbox.pop(self._place)) and not self._read_more():
                    return self._end(None)
            except BlockingIOError:
                return self._watch(True)
            except (OSError, MemoryError) as error:
                return self._end(error.with_traceback(None))  # which would keep a payload's memory alive
            if arrived and not self._is_closed:
                self._on_frame(*arrived)
            del arrived  # so that its memory can take another payload
        self._loop.soon(self._read)

    def _read_more(self) -> bool:
        """False at the end of the stream."""
        if self._is_closed:  # by `place`
            return False
        if self._inbox.missing_bytes < LEAST_TASK_BYTES:
            return bool(self._inbox.read(self.stripe.sock))
        self._receiving = self._inbox.receiving(self._fd)
        self._loop.on_socket(self._receiving, self._on_received)
        return True

    def _end(self, failure: Exception | None) -> None:
        self._watch(False)
        if not self._has_ended:
            self._has_ended = True
            self._on_end(failure)

    def _watch(self, is_watched: bool) -> None:
        if is_watched != self._is_watched:
            self._is_watched = is_watched
            self._loop.watch(self._fd, self._read) if is_watched else self._loop.unwatch(self._fd)
