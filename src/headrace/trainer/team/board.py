"""Shows where each teammate is, even while it is stuck in a collective, and ends one whose team has broken.

A trainer that waits for its team while another waits for it in a collective would wait for ever. So a thread
shares each process group's count of its collectives. If another's count is higher, it has begun a collective
that the one who waits has left out.

Gloo also counts sends and receives, of which trainers may make unequal numbers, so the counts are trusted
only while they have been equal at every call, from the first step on.
"""

import dis
import logging
import os
import select
import sys
import threading
from enum import IntEnum
from types import FrameType
from typing import Any

import numpy as np
import torch.distributed as dist
from torch.distributed.device_mesh import DeviceMesh

from headrace.trainer.team.channel import ENDED, Channel, is_ready

log = logging.getLogger(__name__)

WITH_COLLECTIVES = ("torch.distributed", "torch.autograd", "torch.nn.parallel", "torch._ops")
LOOK_EVERY_S = 0.1
GRACE_LOOKS = 50  # a trainer that is not stuck has this long to find the break itself, and to raise
CALLS, WISH, HAS_LEFT, COLLECTIVES = range(4)  # the columns, with one of the last kind for each group


class Wish(IntEnum):
    """Why a trainer wants its team to close."""

    NONE = 0
    CLOSED = 1  # its script has called `close`
    FAILED = 2  # with an exception at hand; or a signal handler has raised; or it exits with no `close`


class Stillness:
    """Counts the looks for which a thread has been at one instruction."""

    def __init__(self) -> None:
        self._place: tuple[int, int] | None = None
        self._looks = 0
        self.may_be_in_a_collective = False

    def look(self, thread: threading.Thread | None) -> int:
        frame = sys._current_frames().get(thread.ident or 0) if thread else None
        before, self._place = self._place, (id(frame), frame.f_lasti) if frame else None
        self._looks = self._looks + 1 if frame and before == self._place else 0
        self.may_be_in_a_collective = frame is not None and _may_be_in_a_collective(frame)
        return self._looks


def _may_be_in_a_collective(frame: FrameType) -> bool:
    """A request's `wait` is native, and so has no frame: it shows as an attribute on the caller's line."""
    return frame.f_globals.get("__name__", "").startswith(WITH_COLLECTIVES) or any(
        each.argval == "wait" and each.positions and each.positions.end_lineno == frame.f_lineno
        for each in dis.get_instructions(frame.f_code)
    )


class Board:
    def __init__(self, channel: Channel, mesh: DeviceMesh) -> None:
        self._channel = channel
        groups = [dist.distributed_c10d._get_default_group(), *mesh.get_all_groups()]
        self._groups = {group: dist.get_process_group_ranks(group) for group in groups}
        nbytes = 8 * channel.size * (COLLECTIVES + len(self._groups))
        self._rows = channel.shared_memory(nbytes).view(np.int64).reshape(channel.size, -1)
        self._own = self._rows[channel.number]
        self._has_stepped = self._have_differed = False
        self._stopped, self._counting = threading.Event(), threading.RLock()
        threading.Thread(target=self._watch, name="headrace-team", daemon=True).start()

    def arrive(self) -> dict[Any, int]:
        """At the next call that the team makes together. Returns its count for each group."""
        self._count_collectives()
        self._own[CALLS] += 1
        columns = enumerate(self._groups.values(), COLLECTIVES)
        return {(at, *numbers): int(self._own[at]) for at, numbers in columns}

    def note_meeting(self, counts: list[dict[Any, int]], is_step: bool) -> None:
        pairs = {pair for each in counts for pair in each.items()}
        self._have_differed |= len(dict(pairs)) < len(pairs)
        self._has_stepped |= is_step

    @property
    def wish(self) -> Wish:
        return Wish(self._own[WISH])

    @wish.setter
    def wish(self, wish: Wish) -> None:
        self._own[WISH] = wish

    def wishes(self) -> list[Wish]:
        return [*map(Wish, self._rows[:, WISH])]

    def is_late(self) -> bool:
        """Whether a teammate waits for this trainer in a call."""
        return bool((self._rows[:, CALLS] > self._own[CALLS]).any())

    def is_ahead(self) -> bool:
        """Whether this trainer has begun a collective that a teammate has not, while one waits in a call."""
        return self.is_late() and min(self._leads(), default=0) < 0

    def is_awaited(self) -> bool:
        """Whether a teammate has begun a collective that this trainer has not."""
        return max(self._leads()) > 0

    def has_lost_a_teammate(self) -> bool:
        others = [0] if self._channel.number else range(1, self._channel.size)
        links = zip(others, self._channel.sockets, strict=True)
        return any(is_ready(sock, select.POLLRDHUP) and not self._rows[n, HAS_LEFT] for n, sock in links)

    def leave(self) -> None:
        self._own[HAS_LEFT] = not self._channel.why_broken
        self._stopped.set()
        with self._counting:
            self._groups = {}

    def _leads(self) -> list[int]:
        """By how many collectives each trainer that shares a group with this one is ahead in it."""
        if self._have_differed or not self._has_stepped:
            return [0]
        columns = enumerate(self._groups.values(), COLLECTIVES)
        return [int(self._rows[n, at] - self._own[at]) for at, numbers in columns for n in numbers]

    def _count_collectives(self) -> None:
        with self._counting:
            self._own[COLLECTIVES : COLLECTIVES + len(self._groups)] = [
                sum(group._get_backend(each)._get_sequence_number_for_group() for each in group._device_types)  # type: ignore[attr-defined]
                for group in self._groups
            ]

    def _watch(self) -> None:
        looks = 0
        while not (self._stopped.wait(LOOK_EVERY_S) or self._channel.why_broken):
            self._count_collectives()
            with self._counting:  # the sockets are closed only after `leave`
                looks += not self._stopped.is_set() and self.has_lost_a_teammate()
            if looks > GRACE_LOOKS:  # NCCL may wait for a dead peer for ever, and cannot be interrupted
                log.error(ENDED)
                os._exit(1)
