"""A trainer's link to its node's stager: it dials, passes what comes to the driver, and hangs up.

It has no thread, so messages are read only within the loop's calls, and by hooks in the backward pass.
"""

import logging
import math
import os
import select
import time
from collections import deque
from collections.abc import Callable, Iterator
from concurrent import futures
from contextlib import closing, contextmanager, suppress
from functools import partial
from typing import Any

from headrace.client.client import REPLY_S
from headrace.client.close_detector import CloseDetector
from headrace.client.exits import has_command_joined, tell_launcher_of_joining
from headrace.client.patience import LOOK_EVERY_S
from headrace.core.columns import Bytes
from headrace.core.errors import HeadraceError
from headrace.core.host import NOTHING
from headrace.core.messages import (
    Abandon,
    Ask,
    BatchRef,
    Dismiss,
    EvalBatch,
    MeanArrived,
    Message,
    Present,
    Save,
    Slot,
)
from headrace.protocol.replica.session import NO_VERDICT
from headrace.trainer.loop import signals
from headrace.trainer.loop.ending import MISSED_THE_END
from headrace.trainer.loop.parts import Parts
from headrace.trainer.loop.pulse import CallPulse
from headrace.trainer.loop.salvage import save_uncommitted
from headrace.trainer.team.alone import Line
from headrace.transport.keepers import ask
from headrace.transport.memory import ArenaView, give_back, private_view
from headrace.transport.presence import Seat

log = logging.getLogger(__name__)

RECONNECT_S = 0.05
LOOK_UP_S = 0.05  # how often a wait for messages ends to look at something else
CONNECT_TIMEOUT_S = 10.0


class StagerLink:
    def __init__(self, parts: Parts) -> None:
        self._parts, self._access, self._driver = parts, parts.access, parts.driver
        self._device, self._driver.give_back = parts.replica.device, give_back
        self._close_detector = CloseDetector(
            parts.run, f"`headrace stager` on node {parts.node}", has_command_joined()
        )
        self._driver.means.copies = parts.team.is_captain
        self._connection: Line | None = None
        self.seat = Seat(parts.run, parts.node, self._close_in_child)
        self.pulse = CallPulse(parts.run.config.training)
        self.deferred: deque[tuple[Message, Bytes]] = deque()  # read, but not handled yet
        self.on_silence: Callable[[], None] = lambda: None  # called after a wait that brought nothing

    @property
    def is_up(self) -> bool:
        return self._connection is not None

    def is_still_main(self, trainer: int, lease_until: float) -> bool:
        """Whether no other trainer has become the main one. It reads none of the stager's messages.

        A stager that has died may be replaced at once, so its lease ends with its link. The leader is then
        asked, since a trainer dials again only within its loop's calls.
        """
        if lease_until == math.inf or self._access.has_left:
            return lease_until == math.inf
        if connection := self._connection:
            hang_ups = select.poll()
            hang_ups.register(connection.fileno(), select.POLLRDHUP)
            if not hang_ups.poll(0):
                return time.monotonic() <= lease_until
        if self._driver.machine.has_version and (answer := ask(self._parts.run, Ask(), REPLY_S).answer):
            return answer.main == trainer
        return False

    @contextmanager
    def working(self) -> Iterator[None]:
        """An exception, as from a hook, can leave a frame half sent or the optimizer half stepped.

        Nothing of that is repaired. The link is dropped, and the next call attaches as if to a new stager.
        """
        with signals.held(), self._access.calls.working():
            try:
                yield
            except BaseException as error:
                self.disconnect(is_interrupted=not isinstance(error, Exception))
                if not self._driver.hands_off:
                    self._parts.replica.discard()  # or the next backward pass would add to what is left
                    if self._parts.scaling:
                        self._parts.scaling.forget()
                raise

    def receive(self, timeout_s: float) -> bool:
        """Handle one message; False if none came."""
        self._access.give_way()
        if self._access.has_left:
            return False
        received = self.deferred.popleft() if self.deferred else self._read(timeout_s)
        if received:
            self._handle(*received)
        elif timeout_s:
            self.on_silence()
        return received is not None

    def whenever_read_up(self, every_s: float = LOOK_UP_S) -> Iterator[None]:
        """Handle messages until the trainer is closed or dismissed, and yield whenever none is waiting."""
        wait_s = 0.0
        while not (self._access.is_closed or self._driver.dismissed):
            if self.receive(wait_s):
                wait_s = 0.0
            elif not self._access.is_closed:
                yield
                wait_s = every_s

    def defer_next(self) -> None:
        """Wait a moment for a message, and keep it for a later `receive`."""
        self._access.give_way()
        if self._connection and (received := self._read(LOOK_UP_S)):
            self.deferred.append(received)

    def poll(self, urgent: Any = Slot | MeanArrived, in_lockstep: bool = False) -> None:
        """From a hook in the backward pass: handle what has come about this gradient, and nothing else.

        Other messages are left until the gradient is submitted, since an update would clear it. So is a
        broken link, which the next read finds again. A team handles messages only `in_lockstep`.
        """
        if not (self._access.is_own_process and self._access.lock.acquire(blocking=False)):
            return
        try:
            with self.working(), suppress(OSError):
                if self._connection and (slots := self._parts.team.look_ahead()) is not None:
                    for slot in slots:
                        self._driver.use_early(slot)
                    if not in_lockstep:
                        return
                else:
                    self._driver.answer_early()
                while self._connection and (received := self._connection.receive(0.0)):
                    if isinstance(received[0], urgent):
                        self._driver.on_message(*received)
                    else:
                        self.deferred.append(received)
        finally:
            self._access.lock.release()

    def serve_device(self) -> None:
        """While a GPU finishes the backward pass, announce its gradients and send the next batch to it."""
        for received in [received for received in self.deferred if isinstance(received[0], BatchRef)]:
            self.deferred.remove(received)
            self._driver.on_message(*received)
        self.poll(Slot | MeanArrived | BatchRef, in_lockstep=True)
        while self._connection and (self._parts.replica.poll_hooks() or self._device.busy()):
            self.poll(Slot | MeanArrived | BatchRef)

    def dial(self) -> bool:
        """One try at attaching to the stager."""
        run, node = self._parts.run, self._parts.node
        for address in run.local_address("stager", node), run.spare_address("stager", node, int(time.time())):
            with suppress(OSError):
                connection = self._connection = self._parts.team.connect(run, address, CONNECT_TIMEOUT_S)
                break
        else:
            return False
        self._close_detector.heard()
        tell_launcher_of_joining()
        if self._parts.team.is_captain:
            self.seat.take()
        assert connection.shared_fd is not None
        memory = ArenaView(connection.shared_fd).data
        self._device.share(memory)
        private = partial(private_view, connection.shared_fd)
        self._driver.sees_keepers = len(run.config.run.keepers) == sum(
            os.path.exists(run.keeper_lock(n)) for n in run.keepers_in_sight()
        )
        self._driver.connected(self._send, memory, self._device.pins, private)
        return True

    def pause_before_dialling(self) -> None:
        self.pulse.beat()
        with self._access.giving_way():
            time.sleep(RECONNECT_S)

    def disconnect(self, is_interrupted: bool = False) -> None:
        """To its stager, a trainer that hangs up has died with its batches. Ctrl-C or an exit is no death."""
        parts, connection, self._connection = self._parts, self._connection, None
        spared = [self._driver.number_of(batch) for batch in parts.outstanding.batches if is_interrupted]
        self.deferred.clear()
        if parts.scaling:
            parts.scaling.drop_retries()
        parts.tracer.stop()
        self._driver.disconnected()
        if connection:
            with closing(connection), suppress(OSError):
                for number in spared:
                    if number is not None:
                        connection.send(Abandon(number, "unused"))
        self._device.share(NOTHING)

    def _handle(self, message: Message, payload: Bytes) -> None:
        parts = self._parts
        if finished := parts.tracer.note(message):
            self._send(finished)
        match message:
            case EvalBatch():  # the random generators are put back after it, so no transform may be drawing
                futures.wait(parts.outstanding.prefetched.values())
            case Dismiss():
                self.seat.release()
                self.pulse.end()
            case Save():
                self._send(Present(is_saving=True))
        self._driver.on_message(message, payload)
        parts.own_weights.note(message, parts.version)

    def _read(self, timeout_s: float) -> tuple[Message, Bytes] | None:
        self.pulse.beat()
        if (connection := self._connection or self._connect()) is None:
            return None if self._access.is_closed else (self._own_dismissal(), NOTHING)
        try:
            return connection.receive(timeout_s)
        except OSError:
            log.warning("Lost the stager on %s; waiting for it to come back", self._parts.node)
            self._driver.link_broke()
            self.disconnect()
            return None

    def _send(self, message: Message, *payload: Any) -> None:
        self._parts.tracer.note(message)
        # What the stager said before it went is still to be read; reading then finds the link down.
        if connection := self._connection:
            with suppress(OSError):
                connection.send(message, *payload)

    def _connect(self) -> Line | None:
        """None if the trainer is closed first, or the run is."""
        look_at, patience = time.monotonic() + LOOK_EVERY_S, self._close_detector.patience
        while not self._access.is_closed and not self.dial():
            if self._parts.team.any(time.monotonic() > look_at):
                look_at = time.monotonic() + LOOK_EVERY_S
                if self._parts.team.agree(self._close_detector.missed_the_end):
                    return None
                if self._parts.team.agree(lambda: patience.is_over):
                    if saved := save_uncommitted(self._parts):
                        log.warning("%s", saved)  # under `multiprocessing`, the error may never be printed
                    raise HeadraceError(f"{patience.complaint} {saved}".rstrip())
            self.pause_before_dialling()
        return self._connection

    def _own_dismissal(self) -> Dismiss:
        """The run has closed, and no stager is left to say so. The final version is in the checkpoint."""
        machine = self._driver.machine
        if not machine.has_version:
            raise HeadraceError(MISSED_THE_END)
        # A dismissal settles the gradient that waits. A later one, from a batch fetched ahead, cannot count.
        is_in_doubt = machine.awaits_verdict and not machine.dismissed
        return Dismiss(NO_VERDICT if is_in_doubt else "", final=None)

    def _close_in_child(self) -> None:
        """A forked child's copy of the socket would hide this process's death from the stager."""
        if self._connection:
            self._connection.close()
