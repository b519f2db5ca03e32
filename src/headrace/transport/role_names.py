"""The names at which a node's feeder or stager listens, although another user may hold its usual one.

An abstract name has no owner, and anybody can read it while it is bound and take it once it is free. So a
role that finds a stranger at its usual name listens at *spare* ones, until the usual one is free again. There
is a spare name for each second of the clock, made with the secret, and callers try the present second's after
the usual one. A stranger can take only those that were bound before, and they are soon out of date.

The usual name also keeps a second role of that kind off the node. A role that lacks it puts up a *mark* for
that, which counts only if one of this user's processes holds it.
"""

import os
import socket
import time
from collections.abc import Callable
from contextlib import suppress

from headrace.core.errors import HeadraceError
from headrace.core.settings.run import Run, node_name
from headrace.transport import local, sockets

SECONDS_BEHIND, SECONDS_AHEAD = 1, 2  # of the spare names that are held, since callers and timers can be late
RENEW_S = 0.25


class RoleNames:
    def __init__(self, run: Run, role: str, node: str | None) -> None:
        """Raises HeadraceError if the node has that role already."""
        self._run, self._role, self._node = run, role, node
        self._usual = run.local_address(role, node)
        self._listening: dict[str, socket.socket] = {}
        self._mark: socket.socket | None = None
        # Each shows itself and then looks for another, so of two that start together one at least gives way.
        # It looks first too, or it would listen for a moment where the other's callers come.
        if not (self._has_twin() or self._listen(self._usual)):
            self._mark = socket.socket(socket.AF_UNIX)
            self._mark.bind("\0" + self._mark_for(str(os.fstat(self._mark.fileno()).st_ino)))
        if not (self._listening or self._mark) or self._has_twin():
            self.stop()
            for sock in self._listening.values():
                local.close(sock)
            raise HeadraceError(
                f"The node {node_name(node)!r} has a {role} already: stop it, or choose another --node."
            )

    def serve(
        self,
        after: Callable[[float, Callable[[], None]], object],
        take: Callable[[socket.socket], None],
        retire: Callable[[socket.socket], None],
    ) -> None:
        """`take` is given each listening socket, now or later, to own. `retire` is to close an old one."""

        def renew() -> None:
            if self._mark is None:
                return
            now = int(time.time())
            seconds = range(now - SECONDS_BEHIND, now + SECONDS_AHEAD + 1)
            wanted = [self._run.spare_address(self._role, self._node, second) for second in seconds]
            if sock := self._listen(self._usual):
                take(sock)
                self.stop()
                wanted = [self._usual]
            for address in wanted:
                if address not in self._listening and (sock := self._listen(address)):
                    take(sock)
            for address in self._listening.keys() - wanted:
                retire(self._listening.pop(address))
            after(RENEW_S, renew)

        for sock in self._listening.values():
            take(sock)
        renew()

    def stop(self) -> None:
        """Takes and retires no more sockets."""
        mark, self._mark = self._mark, None
        if mark:
            mark.close()

    def _listen(self, address: str) -> socket.socket | None:
        with suppress(HeadraceError):
            self._listening[address] = sockets.listen(address)
        return self._listening.get(address)

    def _mark_for(self, inode: str) -> str:
        return self._run.local_address(f"{self._role}-mark-{inode}", self._node)[1:]

    def _has_twin(self) -> bool:
        with suppress(OSError):  # /proc may be hidden
            if local.count_ours(self._mark_for) > (self._mark is not None):
                return True
        if self._usual in self._listening:
            return False
        with socket.socket(socket.AF_UNIX) as probe:
            probe.setblocking(False)
            probe.shutdown(socket.SHUT_RD)  # see local.py
            return probe.connect_ex("\0" + self._usual[1:]) == 0 and local.same_user(probe)
