"""Keeps teammates at the same point of the same call, and has them close together.

Teammates *meet* wherever the script's own code hands over to the trainer: as a call begins, and after
`on_version`, `evaluate` or signal handlers. A `close` is a meeting too, which the others come to at their
next, and all leave from there. So it returns with its commit, whoever calls it.

A teammate that is stuck in a collective can come to no meeting, so a thread of its own *stands in* for it.

Within a call, a signal or another thread's `close` comes to each trainer at another moment, or to only one.
So word of it travels with the next exchange, and all act on it at the same point.
"""

import logging
import os
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from typing import Any, TypeVar, cast

from torch.distributed.device_mesh import DeviceMesh

from headrace.core.errors import HeadraceError
from headrace.trainer.loop import signals
from headrace.trainer.loop.access import Access
from headrace.trainer.loop.ending import is_crashing
from headrace.trainer.team.board import GRACE_LOOKS, LOOK_EVERY_S, Board, Stillness, Wish
from headrace.trainer.team.channel import ENDED, Channel, TeamBroken

log = logging.getLogger(__name__)

T = TypeVar("T")

STUCK_LOOKS = 10  # a loop stands this long in a collective that a closing teammate has not begun
LAST_LOOKS = 200  # so long, a trainer that has failed or is awaited waits for the others, or their stand-ins
CLOSE, STUCK, RETURNED, RAISED = "close", "stuck", "returned", "raised"  # what a trainer meets for
LEFT_OUT = (
    "A trainer has left out a forward or backward pass that its teammates are waiting in: have every "
    "trainer of a team take the same way through the loop, with the same `skip`, `break` and errors."
)
CUT_SHORT = (
    "Trainer {} of this team has failed, been interrupted or exited, so the training is cut short: see its "
    "output, and start the whole team again. To end all their loops with no error, call trainer.close(), "
    "with ok=True if that is in an `except` or a `finally`."
)
RAISED_ELSEWHERE = "`on_version` or `evaluate` has raised in a teammate: see its error."


class Lockstep(Access):
    def __init__(self, mesh: DeviceMesh) -> None:
        super().__init__()
        self.channel = Channel()
        self._board = Board(self.channel, mesh)
        self.now = 0.0  # when the last teammate came to the last exchange
        self.has_stood_in = False  # the loop is then in a collective that can only fail
        self._why_stuck = ""  # if the team has closed for that alone
        self._is_signalled = False  # a teammate had a handler waiting, at the last exchange
        self._has_had_ctrl_c = False
        self._leave: Callable[[], None] = lambda: None
        self._meeting = threading.RLock()  # held by the thread that meets, until it has left if it must
        self._differing: set[str] = set()  # calls that teammates have met for, until that is raised
        self._turns = 0  # how many blocks of the script's code are under way inside a call
        self._waited_looks = 0
        self._has_parted = threading.Event()
        threading.Thread(target=self._watch, name="headrace-stand-in", daemon=True).start()

    def exchange(self, what: str, value: T, on_silence: Callable[[], None] | None = None) -> list[T]:
        with self._meeting:
            if self._has_parted.is_set():
                return [value]
            own = value, bool(self._board.wish), bool(signals.waiting()), time.monotonic()
            answers = self.channel.exchange(what, own, on_silence)
        values, wishes, signalled, times = zip(*answers, strict=True)
        self.now, self._is_signalled = max(times), any(signalled)
        self.is_closed |= any(wishes)
        return [*values]

    def agree(self, what: str, find: Callable[[], T]) -> T:
        found: Any = None
        try:
            found = None if self.channel.number else find()
        except (OSError, HeadraceError) as error:
            found = error
        if isinstance(found := self.exchange(what, found)[0], Exception):
            raise found
        return cast(T, found)

    @contextmanager
    def call(self, name: str, leave: Callable[[], None]) -> Iterator[None]:
        self._leave = leave
        if not self._differing:
            self.all_come_to(name)
        names, self._differing = self._differing, set()
        if self.is_closed:
            with self._meeting:
                leave()
        elif names:
            raise HeadraceError(
                f"The trainers of a team made different calls ({', '.join(sorted(names))}): have all "
                "decide alike, as by a value from torch.distributed.all_reduce."
            )
        yield
        self._raise_if_cut_short()

    def all_come_to(self, name: str) -> bool:
        """Whether the whole team makes this call. If not, the call leaves or raises as it begins."""
        with self.lock:
            if not self.is_closed and len(names := self._meet(name)) > 1:
                self._differing = names
        return not (self.is_closed or self._differing)

    def ask_to_close(self, is_exiting: bool) -> bool:
        """Only a step hook's `close` is left to the call that is under way, as a lone trainer's is."""
        if not self._has_parted.is_set():
            self._wish_to_close(Wish.FAILED if is_exiting else _wish_after(sys.exception()))
        while self.is_model_in_use() and not is_exiting and not self._has_parted.wait(LOOK_EVERY_S):
            pass
        if not self.calls.at_work and (self._turns or not self.is_closed):
            with suppress(TeamBroken), signals.held():
                self._meet(CLOSE)
        self.is_closed |= bool(self.channel.why_broken) or self._has_parted.is_set()
        return self.is_closed

    def _wish_to_close(self, why: Wish) -> None:
        self._board.wish = self._board.wish or why

    def note_ok(self) -> None:
        self._wish_to_close(Wish.CLOSED)

    def note_failure(self) -> None:
        if self._board.wish is not Wish.CLOSED:
            self._board.wish = Wish.FAILED

    def part(self) -> None:
        self._board.leave()
        self.channel.close()
        self._has_parted.set()

    def give_way(self) -> None:
        """Once the team is closing, handlers wait until it has left."""
        if self._is_signalled and not self.is_closed:
            with self._scripts_turn(on_error=CLOSE):
                try:
                    with signals.let_through():
                        pass
                except BaseException as error:
                    self._has_had_ctrl_c = isinstance(error, KeyboardInterrupt)
                    self._wish_to_close(_wish_after(error))
                    raise
        elif self._has_had_ctrl_c and signal.SIGINT in signals.waiting():  # for a team that cannot close
            raise KeyboardInterrupt

    @contextmanager
    def giving_way(self) -> Iterator[None]:
        """Handlers run only after the block, since the script's code in it may hold collectives."""
        with self._scripts_turn(on_error=RAISED):
            yield
        self.give_way()

    @contextmanager
    def _scripts_turn(self, on_error: str) -> Iterator[None]:
        """If the block closes or raises in any teammate, it does so in all."""
        self._turns += 1
        try:
            with self.calls.giving_way():
                yield
        except BaseException:
            with suppress(TeamBroken):
                self._meet(on_error)
            raise
        else:
            names = self._meet(RETURNED)
        finally:
            self._turns -= 1
        if RAISED in names:
            raise HeadraceError(RAISED_ELSEWHERE)
        if self.has_left:
            self._raise_if_cut_short()

    def _raise_if_cut_short(self) -> None:
        if self.is_closed and self._board.wish is not Wish.CLOSED and (why := self._why_cut_short()):
            raise HeadraceError(why)

    def _why_cut_short(self) -> str:
        failed = [number for number, wish in enumerate(self._board.wishes()) if wish is Wish.FAILED]
        return self._why_stuck or (CUT_SHORT.format(failed[0]) if failed else "")

    def _meet(self, name: str) -> set[str]:
        """What each teammate has come for. If one cannot go on, all have left by the time this returns."""
        with self._meeting, self.calls.working():
            if self._has_parted.is_set():
                return {name}
            self._waited_looks = 0
            calls = self.exchange("a call", (name, self._board.arrive()), self._refuse_deadlock)
            names = {each for each, _ in calls}
            self._board.note_meeting([counts for _, counts in calls], "step" in names)
            if STUCK in names and not any(self._board.wishes()):
                self.is_closed, self._why_stuck = True, RAISED_ELSEWHERE if RAISED in names else LEFT_OUT
            if names & {CLOSE, STUCK}:
                self._leave()
            return names

    def _refuse_deadlock(self) -> None:
        is_awaited = self._board.is_awaited()
        self._waited_looks += is_awaited or (bool(self._board.wish) and is_crashing())
        if self._waited_looks > LAST_LOOKS:
            self.channel.give_up(LEFT_OUT if is_awaited else ENDED)
        if self._board.has_lost_a_teammate():
            self.channel.give_up(ENDED)

    def _watch(self) -> None:
        """Not every collective is counted, so at a close, a long standstill where one may be will do."""
        loop, board = Stillness(), self._board
        while not self._has_parted.wait(LOOK_EVERY_S):
            is_closing, is_ahead, thread = (
                any(board.wishes()) and board.is_late(),
                board.is_ahead(),
                self.loop_thread,
            )
            looks = loop.look(thread if (is_closing or is_ahead) and not self.calls.at_work else None)
            if not (is_ahead or loop.may_be_in_a_collective):
                continue
            if looks > (STUCK_LOOKS if is_closing and is_ahead else GRACE_LOOKS) and self._stand_in():
                if why := self._why_cut_short():  # its collective will fail with no word of that
                    log.error(why)
                time.sleep(GRACE_LOOKS * LOOK_EVERY_S)
                if is_ahead and self._why_cut_short() and loop.look(thread):  # NCCL cannot be interrupted
                    log.error(ENDED)
                    os._exit(1)

    def _stand_in(self) -> bool:
        """Meets and leaves in place of the loop's thread. False if that has moved after all."""
        with ExitStack() as locks:
            for lock in [self._meeting] if self._turns else [self.lock, self._meeting]:
                if not lock.acquire(blocking=False):
                    return False
                locks.callback(lock.release)
            self.is_closed, self.has_stood_in, self.loop_thread = True, True, None
            with suppress(TeamBroken):
                self._meet(STUCK)
            return True


def _wish_after(error: BaseException | None) -> Wish:
    """Nothing shows whether the script will get over an exception, so only it can say that."""
    if isinstance(error, SystemExit):
        return Wish.FAILED if error.code else Wish.CLOSED
    return Wish.CLOSED if error is None or isinstance(error, GeneratorExit) else Wish.FAILED
