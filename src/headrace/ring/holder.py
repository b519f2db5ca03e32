"""A holder keeps a ring for the next feeder, when its rank ends while the node has none.

A ring is memory with no name, and goes with the last process that has it. So a rank that finds no feeder
starts a shell that only inherits the ring, and ends HOLD_S after the rank. It has a sign, as in handover.py,
by which a feeder finds it, takes the ring and ends it. It is nobody's child and has no other descriptor of
the rank's, so nothing waits for it.

A process that is killed must leave nothing behind. So a rank has a holder before its close only under a
launcher, which ends all that has its mark.

clients/c/src/holder.c does the same as `Holder`.
"""

import io
import math
import mmap
import os
import select
import signal
import socket
import subprocess
from collections.abc import Callable, Iterator
from contextlib import suppress

from headrace.core.handlers import tolerating
from headrace.core.settings.run import Run
from headrace.ring.handover import HELD, Doorbell, list_signs, open_ring, signed_ring_bytes

HOLD_S = 120
SCRIPT = f"cd /; {{ read dismissed || exec sleep {HOLD_S}; }} <&2 >&- 2>&- & echo $!"
MARK_PREFIX = "HEADRACE_LAUNCH_"  # see launch/process_tree.py


class Holder:
    """The rank's end. The holder's input is a pipe: a line dismisses it, and its end starts the HOLD_S."""

    def __init__(self, doorbell: Doorbell, start_errand: Callable[[Callable[[], object]], None]) -> None:
        self._doorbell, self._start_errand = doorbell, start_errand
        self._pipe: list[io.FileIO] = []  # both ends, so that writing draws no signal
        # With the rank's own value, it would be ended together with the rank.
        self._marks = {name: "holder" for name in os.environ if name.startswith(MARK_PREFIX)}

    def start(self, is_closing: bool) -> bool:
        """Returns whether it has begun an errand."""
        if self._pipe or not (is_closing or self._marks):
            return False
        with tolerating(OSError, ValueError):  # no descriptor is free, or a handler has closed the ring
            ring = io.FileIO(os.dup(self._doorbell.ring_fd))
            self._pipe = [io.FileIO(end, mode) for end, mode in zip(os.pipe(), "rw", strict=True)]
            reading = io.FileIO(os.dup(self._pipe[0].fileno()))
            self._start_errand(lambda: self._spawn(ring, reading))
        return True

    def dismiss(self) -> None:
        """A feeder has the ring."""
        for writing in self._pipe[1:]:
            writing.write(b"\n")
            self.close()

    def close(self) -> None:
        ends, self._pipe = self._pipe, []
        for end in ends:
            end.close()

    def _spawn(self, ring: io.FileIO, reading: io.FileIO) -> None:
        with ring, reading, tolerating(OSError, ValueError), socket.socket(socket.AF_UNIX) as sign:
            shell = subprocess.run(
                ["/bin/sh", "-c", SCRIPT, "headrace-holder"], env={"PATH": os.defpath, **self._marks},
                stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=reading,
                pass_fds=(ring.fileno(), sign.fileno()), start_new_session=True,
            )  # fmt: skip
            sign.bind(self._doorbell.holders_sign(f"{int(shell.stdout)}-{ring.fileno()}-0"))


def find_held_rings(run: Run, node: str | None) -> Iterator[tuple[int, mmap.mmap, str]]:
    """Those whose ranks have gone: each one's inode, memory and sign."""
    for sign in filter(_is_left, list_signs(run, node, math.inf, HELD)[0]):
        with suppress(OSError, ValueError):
            pipe, inode, memory = open_ring(run, sign)
            pipe.close()
            yield inode, memory, sign


def held_bytes(run: Run, node: str | None, most_s: float) -> int:
    """The memory that those take."""
    signs = list_signs(run, node, most_s, HELD)[0]
    return sum(nbytes for sign in signs if (nbytes := signed_ring_bytes(run, sign)) and _is_left(sign))


def end_holder(run: Run, sign: str) -> None:
    if signed_ring_bytes(run, sign) is not None:  # or else that number may be another process's by now
        with suppress(OSError):
            os.kill(int(sign.partition("-")[0]), signal.SIGKILL)


def _is_left(sign: str) -> bool:
    path = f"/proc/{sign.partition('-')[0]}/fd/0"
    with tolerating(OSError):
        if os.readlink(path).startswith("pipe:"):  # to open any other file might block
            with io.FileIO(os.open(path, os.O_RDONLY | os.O_NONBLOCK)) as pipe:
                poll = select.poll()
                poll.register(pipe, select.POLLHUP)
                return bool(poll.poll(0))
    return False
