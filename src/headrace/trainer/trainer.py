"""`headrace.Trainer`: the follower, driven from the user's loop over a blocking link to the node's stager.

There is no thread. Between the user's calls nothing happens here, and nobody waits for it.
"""

import atexit
import contextlib
import logging
import os
import random
import time
from collections.abc import Callable, Iterator
from typing import Any

from headrace.core.errors import HeadraceError
from headrace.core.host import new_id
from headrace.core.messages import Message
from headrace.ledger.vigil import LOOK_EVERY_S, Vigil
from headrace.trainer.batch import Batch
from headrace.trainer.follower import Follower, Outcome
from headrace.trainer.replica import TorchReplica
from headrace.wire.blocking import Connection
from headrace.wire.memory import ArenaView
from headrace.wire.run import Run, node_name

log = logging.getLogger(__name__)

RECONNECT_S = 0.05
CONNECT_TIMEOUT_S = 10.0
LEAVE_TIMEOUT_S = 10.0


class Trainer:
    """Trains one replica of a model on the run's samples, in step with all the others. See docs/api.md.

    Call `step` once for each batch from `batches`, after `backward`.
    """

    def __init__(
        self,
        model: Any,
        optimizer: Any,
        scheduler: Any = None,
        *,
        clip_norm: float | None = None,
        on_version: Callable[[int, str], None] | None = None,
        run: str | os.PathLike[str] | None = None,
        node: str | None = None,
        name: str | None = None,
    ) -> None:
        self._run, self._node = Run.open(run), node_name(node)
        self._vigil = Vigil(self._run, f"`headrace stager` on node {self._node}")
        self.id = new_id(random.SystemRandom())
        seed, wire_dtype = self._run.config.run.seed, self._run.config.training.wire_dtype
        replica = TorchReplica(model, optimizer, scheduler, clip_norm, wire_dtype)
        self._follower = Follower(
            self.id,
            name or os.environ.get("HEADRACE_NAME") or f"{self._node}/{os.getpid()}",
            replica,
            time.monotonic,
            lambda deal, memory: Batch(deal, memory, seed),
            on_version or (lambda version, how: None),
        )
        self._leave_timeout_s = LEAVE_TIMEOUT_S + replica.spec.nbytes / 10e6
        self._connection: Connection | None = None
        self._in_batch = self._closed = False
        self._pid = os.getpid()
        atexit.register(self.close)

    @property
    def version(self) -> int:
        return self._follower.version

    @property
    def committed(self) -> int:
        return self._follower.committed

    def batches(self, size: int) -> Iterator[Batch]:
        """Batches of at most `size` samples, until the stream has drained."""
        if not isinstance(size, int) or size < 1:
            raise ValueError(f"Give batches() a whole number of samples, 1 or more, not {size!r}.")
        if self._closed:
            raise HeadraceError("This trainer has been closed: make a new one to train again.")
        return self._batches(size)

    def step(self, loss: Any) -> Outcome:
        """Offer the gradient, wait for the round, and apply what was decided."""
        if not self._in_batch:
            raise HeadraceError(
                "Call trainer.step once for each batch, inside the loop over trainer.batches."
            )
        value = float(loss.detach() if hasattr(loss, "detach") else loss)
        follower, self._in_batch = self._follower, False
        follower.offer(value)
        while (outcome := follower.outcome) is None:
            self._receive(None)
        follower.user_code_ran()
        return outcome

    def close(self) -> None:
        """Leave the run. This may be the last replica, so wait a little for its version to be committed."""
        if self._closed or os.getpid() != self._pid:
            return
        self._closed, follower = True, self._follower
        atexit.unregister(self.close)
        if self._connection and not follower.dismissed:
            self._put_down("unused")
            follower.leave()
            version, give_up_at = follower.version, time.monotonic() + self._leave_timeout_s
            with contextlib.suppress(HeadraceError):
                while self._connection and not follower.dismissed and follower.committed < version:
                    if (
                        not self._receive(max(0.0, give_up_at - time.monotonic()))
                        or time.monotonic() > give_up_at
                    ):
                        break
        self._disconnect()

    def _batches(self, size: int) -> Iterator[Batch]:
        follower = self._follower
        self._put_down("unused")
        while not self._closed:
            follower.want(size)
            while not follower.dismissed and self._receive(0):
                pass
            if follower.dismissed:
                return
            if (batch := follower.begin()) is None:
                resting_s = follower.sit_out_until - time.monotonic()
                self._receive(resting_s if resting_s > 0 else 0.05)
                continue
            self._in_batch = True
            yield batch
            self._put_down("skipped")

    def _put_down(self, why: Any) -> None:
        if self._in_batch:
            self._in_batch = False
            self._follower.abandon(why)

    def _receive(self, timeout_s: float | None) -> bool:
        """Handle one message; False if none came."""
        connection = self._connection or self._connect()
        try:
            received = connection.receive(timeout_s)
        except OSError:
            log.warning("Lost the stager on %s; waiting for it to come back", self._node)
            self._disconnect()
            return False
        if received:
            self._follower.on_message(*received)
        return received is not None

    def _send(self, message: Message, *payload: Any) -> None:
        # What the stager said before it went is still to be read; reading then finds the link down.
        if self._connection:
            with contextlib.suppress(OSError):
                self._connection.send(message, *payload)

    def _connect(self) -> Connection:
        look_at = time.monotonic() + LOOK_EVERY_S
        while True:
            try:
                connection = Connection(
                    self._run, self._run.local_address("stager", self._node), CONNECT_TIMEOUT_S
                )
                break
            except OSError:
                if time.monotonic() > look_at:
                    look_at = time.monotonic() + LOOK_EVERY_S
                    if self._vigil.missed_the_end():
                        raise HeadraceError(
                            "The run closed without this trainer, whose model may be behind: "
                            "take the final one from `headrace export`."
                        ) from None
                time.sleep(RECONNECT_S)
        self._vigil.heard()
        assert connection.shared_fd is not None
        self._connection = connection
        self._follower.connected(self._send, ArenaView(connection.shared_fd).data)
        return connection

    def _disconnect(self) -> None:
        if self._connection:
            self._connection.close()
            self._connection = None
