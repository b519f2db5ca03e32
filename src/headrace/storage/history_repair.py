"""Keeps a good copy of each earlier checkpoint that the commit pointer lists, on this keeper's disk.

One that is lacking is fetched at once. The others are read through in turn, which replaces a damaged copy.
"""

import logging

from headrace.core.host import Host
from headrace.core.stored.records import FileRef
from headrace.storage.blobs import BlobStore
from headrace.storage.interfaces import Disk, PeerView
from headrace.storage.repair import CHECKPOINT_TICK_S, SCRUB_BYTES_PER_S, SCRUB_S

log = logging.getLogger(__name__)

RETRY_S = 1.0  # for one that could be neither read nor fetched, which may have been a passing fault


class HistoryRepair:
    def __init__(self, host: Host, disk: Disk, peers: PeerView, blobs: BlobStore) -> None:
        self._host, self._disk, self._peers, self._blobs = host, disk, peers, blobs
        self._unchecked: set[FileRef] = set()  # since `check_again`
        self._failed: dict[FileRef, bool] = {}  # those that we could not get, and whether a peer had each
        self.ruined: set[FileRef] = set()  # those of which every keeper has said that it has no good copy
        self._is_reading, self._scrub_at = False, host.now() + SCRUB_S
        self._retry_at = 0.0
        self._disk_has_hung = False  # since a file was last tried again for that
        self._asked: dict[FileRef, set[int]] = {}  # the keepers that were in reach when each of those failed
        self._scrubbed = -1  # the version whose turn it last was
        self.progress = 0  # grows with each file that `check_again` has had read, or that is mended at last
        self._tick()

    @property
    def caught_up(self) -> bool:
        return not (self._urgent() or self._failed)

    @property
    def has_all_that_is_left(self) -> bool:
        return not self._urgent() and self._failed.keys() <= self.ruined

    def check_again(self) -> None:
        self._unchecked = set(self._listed())

    def _listed(self) -> list[FileRef]:
        return [each.commit.file for each in self._peers.pointer.history[:-1]]

    def _urgent(self) -> list[FileRef]:
        in_reach = self._peers.fresh().keys()
        hopeful = {file for file, asked in self._asked.items() if in_reach - asked}
        settled = {*self._disk.checkpoints(), *self._failed} - self._unchecked - hopeful
        return [file for file in self._listed() if file not in settled]

    def _tick(self) -> None:
        self._host.after(CHECKPOINT_TICK_S, self._tick)
        self._disk_has_hung |= self._blobs.disk_hangs
        self._read_next()

    def _read_next(self) -> None:
        listed = self._listed()
        self._failed = {file: found for file, found in self._failed.items() if file in listed}
        self._asked = {file: asked for file, asked in self._asked.items() if file in self._failed}
        self.ruined &= {file for file, found in self._failed.items() if not found}
        if self._is_reading or not listed:
            return
        if urgent := self._urgent():
            self._read(urgent[-1])
        elif self._disk_has_hung and not self._blobs.disk_hangs:
            self._disk_has_hung = False
            if refused := [file for file, found in self._failed.items() if found]:
                self._read(refused[-1])  # only one, since the disk may be full as well
        elif self._host.now() >= self._scrub_at:
            file = next((each for each in listed if each.number > self._scrubbed), listed[0])
            self._scrubbed = file.number
            self._scrub_at = self._host.now() + max(SCRUB_S, file.nbytes / SCRUB_BYTES_PER_S)
            self._read(file)
        elif self._host.now() >= self._retry_at and (
            unreached := [file for file, found in self._failed.items() if not (found or file in self.ruined)]
        ):
            self._retry_at = self._host.now() + max(RETRY_S, unreached[0].nbytes / SCRUB_BYTES_PER_S)
            self._read(unreached[0])

    def _read(self, file: FileRef) -> None:
        asked = {*self._asked.get(file, ()), *self._peers.fresh()}

        def checked(found: bool, denied: bool, stored: bool) -> None:
            self._is_reading = False
            self.progress += file in self._unchecked or (stored and file in self._failed)
            self._unchecked.discard(file)
            if denied and file in self._listed() and file not in self._failed:
                log.error("No keeper has a good copy of the earlier checkpoint %s", file.name)
            if denied and file in self._failed:  # twice, since a read may fail by chance
                self.ruined.add(file)
            had_failed = self._failed.pop(file, None) is not None  # so it goes to the back of the line
            if not stored:
                self._failed[file], self._asked[file] = found, asked
            elif had_failed:  # the fault is over, so the rest need not await their turn
                self._unchecked |= self._failed.keys() - self.ruined
                self._failed = {each: False for each in self._failed if each in self.ruined}
            self._read_next()

        if not self._blobs.checkpoints.is_collecting(file):
            self._is_reading = True
            self._blobs.checkpoints.keep(file, checked)
