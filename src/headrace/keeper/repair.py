"""Every keeper, in the background, makes its disk hold a good copy of all that the head leads to.

It walks the chain of segments back until it meets ground that it has covered, so a keeper with an old or
empty disk catches up by the same path as one that missed a single file.
"""

import logging

import msgspec
from pyroaring import BitMap

from headrace.core.columns import Bytes
from headrace.core.host import Host
from headrace.core.records import FileRef
from headrace.keeper.interfaces import Disk
from headrace.keeper.peers import Peers
from headrace.keeper.vault import Vault

log = logging.getLogger(__name__)

EVERY_S = 0.25
SCRUB_S = 5.0
SCRUB_BYTES_PER_S = 20e6


class _Link(msgspec.Struct, array_like=True):
    """The start of a Segment."""

    number: int
    previous: FileRef | None


class Repair:
    def __init__(self, host: Host, disk: Disk, peers: Peers, vault: Vault) -> None:
        self._host, self._disk, self._peers, self._vault = host, disk, peers, vault
        self.ruined: FileRef | None = None  # the latest checkpoint, if no keeper has a good copy
        self._good = BitMap()
        self._to_check: list[FileRef] = []
        self._walking = self._scrubbing = False
        self._scrubbed: FileRef | None = None
        self._scrub_at = 0.0
        self._missing: FileRef | None = None  # the last segment that was found on no keeper
        self._tick()

    @property
    def caught_up(self) -> bool:
        head = self._peers.noted
        segments = head.segment.number if head.segment else 0
        return len(self._good) >= segments and self._scrubbed == (head.commit and head.commit.file)

    def _tick(self) -> None:
        self._host.after(EVERY_S, self._tick)
        head = self._peers.head
        if not self._walking:
            if head.segment and head.segment not in self._to_check:
                # The new end of the chain leads to every segment that was waiting just behind it.
                self._to_check = [file for file in self._to_check if file.number + 1 in self._good]
                self._to_check.append(head.segment)
            self._walk()
        due = self._host.now() > self._scrub_at
        if head.commit and not self._scrubbing and (due or head.commit.file != self._scrubbed):
            self._scrub(head.commit.file)

    def _walk(self) -> None:
        while self._to_check and self._to_check[-1].number in self._good:
            self._to_check.pop()
        self._walking = bool(self._to_check)
        if self._walking:
            self._vault.get(self._to_check[-1], self._on_segment)

    def _on_segment(self, data: Bytes | None, denied: bool) -> None:
        self._walking = False
        if data is not None:
            self._good.add(self._to_check.pop().number)
            if previous := msgspec.msgpack.decode(data.data, type=_Link).previous:
                self._to_check.append(previous)
            self._walk()
        elif denied and self._missing != self._to_check[-1]:
            self._missing = self._to_check[-1]
            log.error(
                "No keeper has a good copy of segment %s, so the ledger cannot be read", self._missing.name
            )

    def _scrub(self, file: FileRef) -> None:
        def checked(data: Bytes | None, denied: bool) -> None:
            self._scrubbing = False
            # A later commit may have come while we looked, and keepers then delete the earlier checkpoint.
            latest = self._peers.head.commit
            missing = data is None and latest is not None and latest.file == file
            if missing and denied and self.ruined != file:
                log.error("No keeper has a good copy of checkpoint %s", file.name)
            self.ruined = file if missing and (denied or self.ruined == file) else None
            if data is not None:
                self._scrubbed = file
                self._scrub_at = self._host.now() + max(SCRUB_S, file.nbytes / SCRUB_BYTES_PER_S)
            self._remove_old_checkpoints()

        self._scrubbing = True
        self._vault.get(file, checked)

    def _remove_old_checkpoints(self) -> None:
        """Only those behind the head on our own disk: a later one may be about to be committed."""
        if commit := self._peers.noted.commit:
            for file in self._disk.checkpoints():
                if file.number <= commit.file.number and file != commit.file:
                    self._disk.remove(file)
