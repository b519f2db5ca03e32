"""What carries one link's frames on its stripes, off the event loop.

A plain TCP stripe has a pump (pump.py), whose threads are native. Any other has two Python threads, which
block outside the interpreter lock. Neither decides anything. They ask where a payload goes, and hand each
whole frame to the loop. The stripes share one queue, and whichever is free takes the next frame, so a faster
one carries more. A peer that is paused blocks only the threads of its own link.

A link that may have several stripes numbers its frames as they leave the queue. Payloads land in any order,
and frames are delivered by their numbers. Nothing is sent twice: if one stripe breaks, the link is down.
A link that carries large slices numbers its frames too, so that it can lend them (lending.py).
"""

import threading
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from headrace.core.columns import Bytes
from headrace.core.messages import FrameNumber, FramesRead, Message
from headrace.core.native import tasks
from headrace.transport.frames import BadFrame, wire_bytes
from headrace.transport.lending import TELL_WITHIN_S, LentFrames, is_worth_lending
from headrace.transport.loop import Action, Loop
from headrace.transport.pump import Pump
from headrace.transport.stripe import Frame, Place, Stripe, TcpStripe

MOST_UNDELIVERED = 64  # frames of one stripe that are read, and wait for the loop or for their turn


@dataclass(slots=True)
class _StripeReading:
    """How far one stripe has been read. Only the loop changes it."""

    stripe: Stripe
    pump: Pump | None = None
    room: threading.Semaphore = field(default_factory=lambda: threading.Semaphore(MOST_UNDELIVERED))
    undelivered: int = 0  # a pump is held by this count, and a thread by `room`
    mark: FrameNumber | None = None  # the latest


class LinkThreads:
    """`place` may be called on a reading thread; `deliver` and `ended` are on the loop, until `stop`."""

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
        self._changed = threading.Condition(threading.Lock())  # a link with pumps has no threads to need it
        self._queue: deque[tuple[Frame, int]] = deque()
        self._queued_bytes = 0
        self._is_numbering = self._finishing = self._stopped = self._will_tell = False
        self._running: dict[Stripe, int] = {}  # how many of its Python threads are
        self._pumps: list[Pump] = []
        self._free: deque[Pump] = deque()
        self._last_words: set[Pump] = set()  # those that have been given the link's end
        self._next_to_send, self._next_to_deliver = 0, first_number
        self._early: dict[int, Action] = {}
        self._loans = LentFrames()
        self.has_queued = False  # a frame has had to wait for a stripe, since the owner last cleared this
        self.news_bytes = 0  # received, of `FramesRead`

    @property
    def backlog(self) -> int:
        return self._queued_bytes + sum(stripe.backlog for stripe in self._running)

    def number_frames(self) -> None:
        """A second stripe may be added only once the peer has had a frame that was sent after this call."""
        self._is_numbering = True

    def add(self, stripe: Stripe) -> None:
        reading = _StripeReading(stripe)
        if tasks.NATIVE and isinstance(stripe, TcpStripe) and stripe.is_plain:
            calls = partial(self._on_frame, reading), partial(self._on_end, reading)
            reading.pump = pump = Pump(self._loop, stripe, self._place, *calls, lambda: self._on_free(pump))
            self._running[stripe] = 0
            return self._pumps.append(pump)
        self._running[stripe] = 2
        for name, work in ("reader", partial(self._read, reading)), ("writer", partial(self._write, stripe)):
            threading.Thread(
                target=self._run, args=(work, stripe), name=f"headrace-{name}", daemon=True
            ).start()

    def send(self, message: Message, payload: tuple[Any, ...] = ()) -> None:
        nbytes = (
            sum([memoryview(part).nbytes for part in payload]) + 64
        )  # and about this much for the message
        with self._changed:
            if self._stopped or self._finishing:
                return
            self._queue.append(((message, payload), nbytes))
            self._queued_bytes += nbytes
            if not self._pumps:
                return self._changed.notify()
        self._feed_pumps()

    def cancel(self, keep: Callable[[Message], bool]) -> None:
        with self._changed:
            if self._queue:
                self._queue = deque((frame, nbytes) for frame, nbytes in self._queue if keep(frame[0]))
                self._queued_bytes = sum(nbytes for _, nbytes in self._queue)

    def finish(self) -> None:
        """Send what is queued, and then the end of the stream."""
        with self._changed:
            self._finishing = True
            self._changed.notify_all()
        self._feed_pumps()

    def stop(self) -> None:
        """A stripe is closed by the last of its threads, so its number is never reused under the other."""
        with self._changed:
            self._stopped, self._queue, self._queued_bytes = True, deque(), 0
            self._changed.notify_all()
            for stripe, running in self._running.items():
                if running:
                    stripe.fence()
        self._free.clear()
        while self._pumps:
            self._pumps.pop().close(reset=self._loans.are_out)
        self._loans.release(self._next_to_send)
        while self._early:
            self._early.popitem()[1]()  # which now only frees its reader

    # Receiving, on the loop.

    def _on_frame(self, reading: _StripeReading, message: Message, payload: Bytes) -> None:
        mark = reading.mark
        if isinstance(message, FrameNumber):
            if mark and message.number <= mark.number:
                return self._end(BadFrame("its frames are out of order"))
            reading.mark = message
            self._loans.peer_tells |= message.may_be_lent_to
            if message.is_end:
                self._in_turn(message, partial(self._end, None))
        elif isinstance(message, FramesRead):
            self._loans.release(message.number)
            self.news_bytes += wire_bytes(message)
        else:
            reading.undelivered += 1
            if reading.pump and reading.undelivered >= MOST_UNDELIVERED:
                reading.pump.hold(True)
            self._in_turn(mark, partial(self._hand_on, reading, mark, message, payload))

    def _on_end(self, reading: _StripeReading, failure: Exception | None) -> None:
        mark, pump = reading.mark, reading.pump
        if isinstance(failure, BadFrame) and mark and mark.is_lent and pump and pump.stripe.was_reset():
            failure = ConnectionResetError("the peer broke off, and took back a payload that it had lent")
        if not (mark and mark.is_end):  # if it is, the link ends in its turn
            self._end(failure)

    def _in_turn(self, mark: FrameNumber | None, action: Action) -> None:
        if mark is None or self._stopped:
            action()
            return
        self._early[mark.number] = action  # every stripe tells of the end, under the same number
        while self._next_to_deliver in self._early:
            self._next_to_deliver += 1
            self._early.pop(self._next_to_deliver - 1)()

    def _hand_on(
        self, reading: _StripeReading, mark: FrameNumber | None, message: Message, payload: Bytes
    ) -> None:
        reading.undelivered -= 1
        reading.pump.hold(False) if reading.pump else reading.room.release()
        if self._stopped:
            return
        if mark and mark.is_lent:
            self._loans.note_read(mark.number)
            if not self._will_tell:
                self._will_tell = True
                self._loop.after(TELL_WITHIN_S, self._tell)
        self._deliver(message, payload)

    def _tell(self) -> None:
        """If no pump is free, the first that is takes the news."""
        self._will_tell = False
        self._feed_pumps()

    def _end(self, failure: Exception | None) -> None:
        if not self._stopped:
            self._ended(failure)

    # Sending.

    def _take_next(self, may_lend: bool) -> tuple[list[Frame], bool]:
        """The frames to write for the queue's first, and whether to lend its payload."""
        frame, nbytes = self._queue.popleft()
        self._queued_bytes -= nbytes
        is_lendable = may_lend and is_worth_lending(*frame, nbytes)
        self._is_numbering |= is_lendable
        if not self._is_numbering:
            return [frame], False
        mark = FrameNumber(self._next_to_send, False, is_lendable and self._loans.peer_tells, may_lend)
        self._next_to_send += 1
        if mark.is_lent:
            self._loans.hold(mark.number, frame)
        return [(mark, ()), frame], mark.is_lent

    def _last_frames(self) -> list[Frame]:
        is_due = self._is_numbering and not self._stopped
        return [(FrameNumber(self._next_to_send, is_end=True), ())] if is_due else []

    def _on_free(self, pump: Pump) -> None:
        self._free.append(pump)
        self._feed_pumps()

    def _feed_pumps(self) -> None:
        free, loans = self._free, self._loans
        while free and (self._queue or self._finishing or (loans.owes_news and not self._will_tell)):
            if (pump := free.popleft()) in self._last_words:
                with suppress(OSError):
                    pump.stripe.finish()
                continue
            news: list[Frame] = [(loans.news(), ())] if loans.owes_news else []
            frames, is_lent = self._take_next(may_lend=True) if self._queue else ([], False)
            if self._finishing and not frames:
                frames = self._last_frames()
                self._last_words.add(pump)
            if pump.write(news + frames, is_lent):
                free.append(pump)
        self.has_queued |= bool(self._queue)

    # Python's threads.

    def _run(self, work: Action, stripe: Stripe) -> None:
        try:
            work()
        finally:
            with self._changed:
                self._running[stripe] -= 1
                if not self._running[stripe]:
                    stripe.close()

    def _read(self, reading: _StripeReading) -> None:
        failure: Exception | None = None
        try:
            while arrived := reading.stripe.read(self._place):
                if not isinstance(arrived[0], FrameNumber | FramesRead):
                    reading.room.acquire()
                self._loop.post(partial(self._on_frame, reading, *arrived))
                del arrived  # so that its memory can take another payload
        except Exception as error:
            failure = error.with_traceback(None)  # the traceback would keep a payload's memory alive
        self._loop.post(partial(self._on_end, reading, failure))

    def _write(self, stripe: Stripe) -> None:
        try:
            stripe.write()  # what it had been given before
            while frames := self._await_next():
                stripe.write(*frames)
                del frames  # a payload is let go as soon as it is sent
            stripe.write(*self._last_frames())
            stripe.finish()
        except OSError:
            self.cancel(lambda _: False)  # the reader finds the link down, and says so

    def _await_next(self) -> list[Frame]:
        with self._changed:
            while not self._queue:
                if self._stopped or self._finishing:
                    return []
                self._changed.wait()
            self.has_queued |= len(self._queue) > 1
            return self._take_next(may_lend=False)[0]
