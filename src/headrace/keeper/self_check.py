"""A keeper's proof that it could stand in for another, on which `status` calls it `ok`.

A check begins with the newest commit pointer that the keeper knows. It is passed once the keeper's own member
of etcd has answered a read since then, which only an up-to-date voter can, and its disk has all that the
pointer names. Its heartbeats then carry that pointer's serial: see protocol/log/keeper_health.py.
"""

from collections.abc import Callable

from headrace.core.stored.records import CommitPointer
from headrace.keeper.peers import PeerLinks
from headrace.protocol.log.keeper_health import CHECK_EVERY_S

ReadOwnMember = Callable[[Callable[[bool], None]], None]  # calls back with whether it has answered


class SelfCheck:
    def __init__(
        self,
        peers: PeerLinks,
        read_own: ReadOwnMember,
        holds: Callable[[CommitPointer], bool],
        hurry: Callable[[], None],
    ) -> None:
        """`holds` says whether the disk has all that a pointer names, and `hurry` has it looked at now."""
        self._peers, self._read_own, self._holds, self._hurry = peers, read_own, holds, hurry
        self.passed = 0  # the serial of the last check that was
        self.etcd_answers = True  # at the last read
        self._goal: CommitPointer | None = None  # which etcd has, and the disk has yet to
        self._is_reading = False
        self._read_at, self._read_for = float("-inf"), 0  # the last read, and its pointer's serial

    def tick(self) -> None:
        peers = self._peers
        if self._goal and self._holds(self._goal):
            was_asked, self.passed, self._goal = self._is_asked, self._goal.serial, None
            if was_asked:
                peers.send_heartbeats()
        is_urgent = self._is_asked and not self._goal and peers.machine.question > self._read_for
        is_due = is_urgent or peers.clock() > self._read_at + CHECK_EVERY_S
        if is_due and peers.confirmed and not self._is_reading:
            self._read(peers.pointer)

    @property
    def _is_asked(self) -> bool:
        return self._peers.machine.question > self.passed

    def _read(self, pointer: CommitPointer) -> None:
        def answered(ok: bool) -> None:
            self._is_reading, self.etcd_answers = False, ok
            if ok:  # an earlier goal stays, or a keeper that trails a busy run would never reach any
                self._goal = self._goal or pointer
                self._read_for = self._goal.serial
                self.tick()

        self._is_reading, self._read_at, self._read_for = True, self._peers.clock(), pointer.serial
        if self._is_asked:
            self._hurry()
        self._read_own(answered)
