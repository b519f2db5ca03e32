"""The threads that carry one link's frames: two for each stripe, blocking outside the interpreter lock.

The threads decide nothing. A reader asks where a payload goes, and hands each whole frame to the event loop.
The writers share one queue, and whichever is free takes the next frame, so a faster stripe carries more. A
peer that is paused blocks only the threads of its own link.

A link that may have several stripes numbers its frames as they leave the queue. Payloads land in any order,
and frames are delivered by their numbers. Nothing is sent twice: if one stripe breaks, the link is down.
A link that carries large slices numbers its frames too, so that it can lend them (lending.py).
"""

import math
import threading
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Any

from headrace.core.columns import Bytes
from headrace.core.messages import FrameNumber, FramesRead, Message
from headrace.transport.frames import BadFrame, wire_bytes
from headrace.transport.lending import TELL_WITHIN_S, Loans, is_worth_lending
from headrace.transport.loop import Action, Loop
from headrace.transport.stripe import Frame, Place, Stripe

MOST_UNDELIVERED = 64  # frames of one stripe that are read, and wait for the loop or for their turn


class LinkThreads:
    """`place` is called on the reading threads; `deliver` and `ended` on the loop, until `stop`."""

    def __init__(
        self,
        loop: Loop,
        place: Place,
        deliver: Callable[[Message, Bytes], None],
        ended: Callable[[Exception | None], None],
        first_number: int = 0,
    ) -> None:
        """The numbers below `first_number` were read before this end had threads."""
        self._loop, self._place, self._deliver, self._ended = loop, place, deliver, ended
        self._changed = threading.Condition(threading.Lock())
        self._queue: deque[tuple[Frame, int]] = deque()
        self._queued_bytes = 0
        self._is_numbering = self._finishing = self._stopped = False
        self._running: dict[Stripe, int] = {}  # how many of its threads are
        self._next_to_send, self._next_to_deliver = 0, first_number
        self._early: dict[int, Action] = {}
        self._loans = Loans()
        self._will_tell = self._must_tell = False
        self.has_queued = False  # a frame has had to wait for a writer, since the owner last cleared this
        self.news_bytes = 0  # received, of `FramesRead`

    @property
    def backlog(self) -> int:
        return self._queued_bytes + sum(stripe.backlog for stripe in self._running)

    def number_frames(self) -> None:
        """A second stripe may be added only once the peer has had a frame that was sent after this call."""
        self._is_numbering = True

    def add(self, stripe: Stripe) -> None:
        self._running[stripe] = 2
        for name, work in ("headrace-reader", self._read), ("headrace-writer", self._write):
            threading.Thread(target=self._run, args=(work, stripe), name=name, daemon=True).start()

    def send(self, message: Message, payload: tuple[Any, ...] = ()) -> None:
        nbytes = sum(memoryview(part).nbytes for part in payload) + 64  # and about this much for the message
        with self._changed:
            if not self._stopped and not self._finishing:
                self._queue.append(((message, payload), nbytes))
                self._queued_bytes += nbytes
                self._changed.notify()

    def cancel(self, keep: Callable[[Message], bool]) -> None:
        with self._changed:
            self._queue = deque((frame, nbytes) for frame, nbytes in self._queue if keep(frame[0]))
            self._queued_bytes = sum(nbytes for _, nbytes in self._queue)

    def finish(self) -> None:
        """Send what is queued, and then the end of the stream."""
        with self._changed:
            self._finishing = True
            self._changed.notify_all()

    def stop(self) -> None:
        """A stripe is closed by the last of its threads, so its number is never reused under the other."""
        with self._changed:
            self._stopped, self._queue, self._queued_bytes = True, deque(), 0
            self._changed.notify_all()
            for stripe, running in self._running.items():
                if running:
                    stripe.fence()
        while self._early:
            self._early.popitem()[1]()  # which now only frees its reader

    def _run(self, work: Callable[[Stripe], None], stripe: Stripe) -> None:
        try:
            work(stripe)
        finally:
            with self._changed:
                self._running[stripe] -= 1
                if not self._running[stripe]:
                    stripe.close(reset=self._loans.are_out)
                if not any(self._running.values()):
                    self._loans.release(math.inf)

    def _read(self, stripe: Stripe) -> None:
        failure: Exception | None = None
        room, number, end, is_lent = threading.Semaphore(MOST_UNDELIVERED), None, None, False
        try:
            while end is None and (arrived := stripe.read(self._place)):
                if isinstance(mark := arrived[0], FrameNumber):
                    if number is not None and mark.number <= number:
                        raise BadFrame("its frames are out of order")
                    number, end = mark.number, mark.number if mark.is_end else None
                    is_lent, self._loans.peer_tells = mark.is_lent, True
                elif isinstance(mark, FramesRead):
                    with self._changed:
                        self._loans.release(mark.number)
                        self.news_bytes += wire_bytes(mark)
                else:
                    room.acquire()
                    self._post(number, partial(self._hand_on, room, number if is_lent else None, *arrived))
                del arrived  # so that its memory can take another payload
        except Exception as error:
            failure = error.with_traceback(None)  # the traceback would keep a payload's memory alive
            if is_lent and isinstance(failure, BadFrame) and stripe.was_reset():
                failure = ConnectionResetError("the peer broke off, and took back a payload that it had lent")
        self._post(end, partial(self._end, failure))

    def _post(self, number: int | None, action: Action) -> None:
        self._loop.post(action if number is None else partial(self._in_turn, number, action))

    def _in_turn(self, number: int, action: Action) -> None:
        if self._stopped:
            action()
        else:
            self._early[number] = action  # every stripe tells of the end, under the same number
        while self._next_to_deliver in self._early:
            self._next_to_deliver += 1
            self._early.pop(self._next_to_deliver - 1)()

    def _hand_on(self, room: threading.Semaphore, lent: int | None, message: Message, payload: Bytes) -> None:
        room.release()
        if self._stopped:
            return
        if lent is not None:
            with self._changed:
                self._loans.note_read(lent)
            if not self._will_tell:
                self._will_tell = True
                self._loop.after(TELL_WITHIN_S, self._tell)
        self._deliver(message, payload)

    def _tell(self) -> None:
        with self._changed:
            self._will_tell, self._must_tell = False, self._loans.owes_news
            if self._must_tell:
                self._changed.notify()

    def _end(self, failure: Exception | None) -> None:
        if not self._stopped:
            self._ended(failure)

    def _write(self, stripe: Stripe) -> None:
        try:
            stripe.write()  # what it had been given before
            while taken := self._take_next(stripe):
                taken()
                del taken  # a payload that was not lent is let go as soon as it is sent
            if self._is_numbering and not self._stopped:
                stripe.write((FrameNumber(self._next_to_send, is_end=True), ()))
            stripe.finish()
        except OSError:
            self.cancel(lambda _: False)  # the reader finds the link down, and says so

    def _take_next(self, stripe: Stripe) -> Action | None:
        """The call that writes it."""
        with self._changed:
            while not (self._queue or self._must_tell):
                if self._stopped or self._finishing:
                    return None
                self._changed.wait()
            frames: list[Frame] = [(self._loans.news(), ())] if self._loans.owes_news else []
            self._must_tell = False
            if not self._queue:
                return partial(stripe.write, *frames)
            frame, nbytes = self._queue.popleft()
            self._queued_bytes -= nbytes
            self.has_queued |= bool(self._queue)
            is_lendable = is_worth_lending(*frame, nbytes) and stripe.can_lend
            self._is_numbering |= is_lendable
            if not self._is_numbering:
                return partial(stripe.write, *frames, frame)
            mark = FrameNumber(self._next_to_send, is_lent=is_lendable and self._loans.peer_tells)
            self._next_to_send += 1
            if mark.is_lent:
                self._loans.hold(mark.number, frame)
            return partial(stripe.lend if mark.is_lent else stripe.write, *frames, (mark, ()), frame)
