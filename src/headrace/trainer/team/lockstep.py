"""Keeps teammates at the same point of the same call, and has them close together.

A `close`, or a signal handler's exception, comes to each trainer at another moment, or to only one. So it is
first a *wish*, which travels with the next exchange, and closes every teammate at that same point.
"""

import itertools
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any, TypeVar, cast

from torch.distributed.device_mesh import DeviceMesh

from headrace.core.errors import HeadraceError
from headrace.trainer.loop import signals
from headrace.trainer.loop.access import Access
from headrace.trainer.loop.ending import is_crashing
from headrace.trainer.team.board import GRACE_LOOKS, LOOK_EVERY_S, Board
from headrace.trainer.team.channel import ENDED, Channel, TeamBroken

T = TypeVar("T")

CRASHING_LOOKS = 300  # so long, a trainer that has failed waits for the others to fail alike and commit
LEFT_OUT = (
    "This trainer has left out a forward or backward pass that its teammates are waiting in: have every "
    "trainer of a team take the same way through the loop, with the same `skip`, `break` and errors."
)


class Lockstep(Access):
    def __init__(self, mesh: DeviceMesh) -> None:
        super().__init__()
        self.channel = Channel()
        self._board = Board(self.channel, mesh)
        self.now = 0.0  # when the last teammate came to the last exchange
        self._wishes_to_close = False
        self._interruption: BaseException | None = None  # a signal handler's, until the team has closed
        self._awaited_looks = 0
        self._has_parted = threading.Event()

    def exchange(self, what: str, value: T, on_silence: Callable[[], None] | None = None) -> list[T]:
        if self._has_parted.is_set():
            return [value]
        answers = self.channel.exchange(what, (value, self._wishes_to_close, time.monotonic()), on_silence)
        self.now = max(now for _, _, now in answers)
        self.is_closed |= any(wishes for _, wishes, _ in answers)
        return [each for each, _, _ in answers]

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
        if self.is_closed:
            leave()
        elif not self._has_parted.is_set():
            self._awaited_looks = 0
            calls = self.exchange("a call", (name, self._board.arrive()), self._refuse_deadlock)
            names = {each for each, _ in calls}
            self._board.note_meeting([counts for _, counts in calls], "step" in names)
            if self.is_closed:  # before anything else, as those in `close` do
                leave()
            elif len(names) > 1:
                raise HeadraceError(
                    f"The trainers of a team made different calls ({', '.join(sorted(names))}): have all "
                    "decide alike, as by a value from torch.distributed.all_reduce."
                )
        yield
        self._raise_interruption()

    def ask_to_close(self, is_exiting: bool) -> bool:
        """If the others are in a pass that needs this trainer, the team closes in its next call instead."""
        self._wishes_to_close = True
        while self.is_model_in_use() and not is_exiting and not self._has_parted.wait(LOOK_EVERY_S):
            pass
        if not (self.is_closed or self.calls.at_work or self._has_parted.is_set()):
            with suppress(TeamBroken), signals.held():
                self._meet_to_close(is_exiting)
        self.is_closed |= bool(self.channel.why_broken) or self._has_parted.is_set()
        return self.is_closed

    def part(self) -> None:
        self._board.leave()
        self.channel.close()
        self._has_parted.set()

    @contextmanager
    def giving_way(self) -> Iterator[None]:
        """Handlers run only before the block, since the user's code in it may hold collectives."""
        try:
            with signals.let_through():
                pass
        except BaseException as error:
            if self._interruption:  # a second one is for a team that cannot close
                raise
            self._interruption, self._wishes_to_close = error, True
        yield

    def _raise_interruption(self) -> None:
        if self._interruption:
            error, self._interruption = self._interruption, None
            raise error

    def _refuse_deadlock(self) -> None:
        self._awaited_looks += self._board.is_awaited()
        if self._awaited_looks > GRACE_LOOKS:  # the script may have just begun to send and receive
            self.channel.give_up(LEFT_OUT)
        if self._board.has_lost_a_teammate():
            self.channel.give_up(ENDED)

    def _meet_to_close(self, is_exiting: bool) -> None:
        counts, self._awaited_looks = self._board.arrive(), 0
        for looks in itertools.count():
            if self._board.have_all_arrived():
                break
            if self._board.is_awaited() and not is_exiting:
                return self._board.withdraw()
            if looks > CRASHING_LOOKS and is_crashing():
                self.channel.give_up(ENDED)
            self._refuse_deadlock()
            time.sleep(LOOK_EVERY_S)
        self.exchange("a call", ("close", counts))
