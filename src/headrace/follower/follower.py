"""`headrace.follow`, in the user's program. A process of its own sees to the network (service.py)."""

import logging
import operator
import os
import random
import select
import socket
import subprocess
import sys
import time
import weakref
from collections.abc import Iterator, Mapping
from typing import Any, Self

from headrace.core.errors import HeadraceError
from headrace.core.handlers import raise_if_a_handlers, tolerating
from headrace.core.host import new_id
from headrace.core.messages import HeldOutSamples, Hello, ReportScores, WantDonor, WantHeldOut
from headrace.core.messages.following import MOST_SCORED
from headrace.core.messages.trainers import WeightsKind
from headrace.core.settings.privacy import SAFE_PATH
from headrace.core.settings.run import Run
from headrace.core.stored.records import Phase
from headrace.follower.mailbox import Delivery, collect, contents, tell_scoring
from headrace.ledger.source import has_successor
from headrace.transport.blocking import Connection
from headrace.transport.keepers import ask
from headrace.transport.machine import dump_no_memory

try:
    from headrace.storage import snapshot
    from headrace.trainer.batch import Batch
    from headrace.trainer.loop.metrics import named_numbers
except ImportError as error:
    raise HeadraceError(f"Following needs {error.name}: run `pip install 'headrace[train]'`.") from None

log = logging.getLogger(__name__)

Weights = dict[str, Any]

REPLY_S, PATIENCE_S, RETRY_S = 3.0, 30.0, 0.1
MOST_EMPTY_STAGERS = 8


def follow(
    run_dir: str | os.PathLike[str] | None = None, *, ema: bool = False, checkpoints: bool = False
) -> "Follower":
    """Get a run's newest weights while it trains, from any machine that has its `run.toml` and `secret`.

    Training never waits for a follower, so versions are skipped. It may begin before the run does, and ends
    with the run's last commit.

    Args:
        run_dir: The run's directory. The default is `HEADRACE_RUN`.
        ema: The moving average of the weights, in their place.
        checkpoints: Only checkpoints, which are read from the keepers. It suits a job that scores them.
    """
    return Follower(Run.open(run_dir), "ema" if ema else "model", checkpoints)


class Follower:
    """What `follow` returns. Iterating over it waits for each `(version, weights)`, until the run closes.

    `weights` is a `state_dict` on the CPU, which the program may keep or change. Versions only go up. Close
    it, or use it in a `with`; one that is dropped closes itself.

    Attributes:
        version (int): Of the weights that it gave last, or -1.
    """

    def __init__(self, run: Run, kind: WeightsKind, only_checkpoints: bool) -> None:
        self._run, self._kind, self._only_checkpoints = run, kind, only_checkpoints
        self.version, self._is_committed = -1, False
        self._delivery = Delivery()
        self._unread: list[int] = []  # the descriptor of that delivery's file, until it is given out
        self._failure = ""
        self._unscored: list[int] = []  # the last few versions that it gave, and has had no report of
        self._schemas: dict[str, bytes] = {}  # by kind, since the next stager may not have had a rare one
        self._start()

    def __iter__(self) -> Iterator[tuple[int, Weights]]:
        while not self.ended:
            if news := self.poll():
                yield news
                del news  # or two versions would be in memory while it waits
            elif not (self.ended or self._unread):
                waiting = select.poll()
                waiting.register(self._socket, select.POLLIN)
                waiting.poll()
        if self._failure:
            raise HeadraceError(self._failure)

    def poll(self) -> tuple[int, Weights] | None:
        """The newest `(version, weights)`, or `None` if nothing new has arrived. It never waits.

        So that a simulation goes on, a follower that has failed only logs why, and has then `ended`.
        """
        self._collect()
        if not self._unread:
            return None
        delivery = self._delivery
        try:
            weights = snapshot.weights_in(contents(self._unread.pop(), delivery.nbytes), self._kind)
        except Exception as error:
            self._fail(error)
            return None
        self.version, self._is_committed = delivery.version, delivery.standing.covers(delivery.version)
        self._unscored = [*self._unscored[1 - MOST_SCORED :], self.version]
        self._tell_scoring()
        return self.version, weights

    @property
    def committed(self) -> bool:
        """Whether the weights of `version` are known to be committed, so that no crash can undo them."""
        self._collect()
        return self._is_committed

    @property
    def ended(self) -> bool:
        """Whether no more will come: the run has closed and its last weights were given, or this has."""
        self._collect()
        return not self._stop.alive or (self._delivery.has_ended and not self._unread)

    def held_out(self, size: int) -> Batch | None:
        """A new random draw of the held-out samples, as `evaluate` gets one. It waits for the network.

        It is of at most `size` samples and 64 MB, from one stager. It is `None` while nothing has been held
        out yet, while the run is out of reach, and once it has closed. It turns this process's core dumps
        off.
        """
        if not 0 < operator.index(size) < 1 << 31:
            raise ValueError("Pass a size of 1 or more.")
        if not self._run.config.training.holds_out:
            raise HeadraceError("This run holds nothing out: set held_out_share in a new run's run.toml.")
        dump_no_memory()
        give_up_at, empty = time.monotonic() + PATIENCE_S, 0
        while time.monotonic() < give_up_at and empty < MOST_EMPTY_STAGERS:
            run = self._reopened()
            replies = ask(run, WantDonor("held_out"), REPLY_S)
            if has_successor(run, replies):
                break
            if not replies.alive or (replies.answer and replies.answer.pointer.phase is Phase.CLOSED):
                break
            if replies.answer and (donor := replies.answer.donor):
                with tolerating(OSError), Connection(run, donor.address, REPLY_S) as connection:
                    connection.send(Hello(0, donor.id, "follow"))
                    connection.send(WantHeldOut(int(size)))
                    message, payload = connection.receive(PATIENCE_S) or (None, None)
                    if isinstance(message, HeldOutSamples) and payload is not None:
                        if message.ref.parts:
                            message.ref.schemas = self._schemas = self._schemas | message.ref.schemas
                            return Batch(message.ref, payload, run.config)
                        empty += 1
            time.sleep(random.Random().uniform(0, RETRY_S))  # not by the program's own random numbers
        return None

    def report(self, scores: Mapping[str, Any], version: int | None = None) -> bool:
        """Give named scores of a version, by default the last one given. It waits for the network.

        Returns:
            True once they are durable. False, with a warning, if the run has closed, or if no keeper has
            confirmed them within 30 s.
        """
        version = self.version if version is None else operator.index(version)
        if not 0 <= version <= self.version:
            raise ValueError("Report the scores of a version that this follower has given.")
        numbers = named_numbers(scores, 1, "report()", "score")
        if trouble := self._deliver(ReportScores(version, numbers, new_id(random.Random()))):
            log.warning("The scores of version %d were not confirmed: %s.", version, trouble.rstrip("."))
            return False
        self._unscored = [each for each in self._unscored if each != version]
        self._tell_scoring()
        return True

    def _deliver(self, report: ReportScores) -> str:
        """Returns what kept it from being confirmed, if anything."""
        if has_successor(self._reopened()):
            return "the run has closed"
        give_up_at = time.monotonic() + PATIENCE_S
        while not (replies := ask(self._reopened(), report, REPLY_S)).answer:
            self._collect()
            if replies.error or self._delivery.has_ended:
                return replies.error or "the run has closed"
            if time.monotonic() > give_up_at:
                return replies.refusal or replies.waiting or "no keeper has answered"
            time.sleep(RETRY_S)
        return ""

    def _tell_scoring(self) -> None:
        """The last one given is held even after a report, since more may follow."""
        if self._only_checkpoints and self.version >= 0 and self._stop.alive:
            tell_scoring(self._socket, sorted({*self._unscored, self.version}))

    def close(self) -> None:
        """Ends its process. The weights that it gave stay valid."""
        self._stop()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _start(self) -> None:
        self._socket, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        fds = theirs.fileno(), self._socket.fileno()
        arguments = self._run.directory, self._kind, int(self._only_checkpoints), *fds
        with theirs:
            self._process = subprocess.Popen(
                [sys.executable, "-m", "headrace.follower.service", *map(str, arguments)],
                stdin=subprocess.PIPE,  # whose end it takes for this program's
                stdout=subprocess.DEVNULL,
                pass_fds=fds,
                env=os.environ | SAFE_PATH | {"OPENBLAS_NUM_THREADS": "1"},
                process_group=0,  # Ctrl-C is for the program, which may go on
            )
        self._owner = os.getpid()
        self._stop = weakref.finalize(self, _end, self._owner, self._process, self._socket, self._unread)
        self._tell_scoring()

    def _collect(self) -> None:
        if not self._stop.alive or self._delivery.has_ended:
            return
        if os.getpid() != self._owner:  # a forked child, which would take its parent's weights from it
            return self._start_again(0)
        try:
            collected = collect(self._socket)
        except EOFError:
            return self._start_again(self._process.wait())
        if collected is None:
            return
        delivery, fd = collected
        if delivery.warning and delivery.warning != self._delivery.warning:
            log.warning("%s", delivery.warning)
        self._delivery = delivery
        self._is_committed |= self.version >= 0 and delivery.standing.covers(self.version)
        while self._unread:
            os.close(self._unread.pop())
        if fd is not None:
            self._unread.append(fd) if delivery.version > self.version else os.close(fd)

    def _start_again(self, exit_code: int) -> None:
        """If its process was killed. One that has failed would only fail again."""
        self._stop()
        try:
            if 0 < exit_code < 128:
                raise HeadraceError("Its process has failed: see what that printed, and follow again.")
            self._run = self._reopened()
            self._start()
        except (HeadraceError, OSError) as error:
            self._fail(error)

    def _fail(self, error: Exception) -> None:
        raise_if_a_handlers(error)
        self._stop()
        self._failure = f"This follower has ended. {error}"
        log.warning("%s", self._failure)

    def _reopened(self) -> Run:
        """Each Slurm job moves the keepers. Another run's versions and commits are not this one's."""
        run = Run.open(self._run.directory)
        if run.fingerprint != self._run.fingerprint and self.version >= 0:
            raise HeadraceError(f"{run.directory} has another run now: follow again.")
        return run


def _end(owner: int, process: subprocess.Popen[bytes], own: socket.socket, unread: list[int]) -> None:
    own.close()
    while unread:
        os.close(unread.pop())
    if os.getpid() == owner:  # and not a forked child of it
        with process:
            process.kill()
