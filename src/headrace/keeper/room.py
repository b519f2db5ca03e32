"""Has earlier checkpoints give way when this keeper's disk has no room for something that matters more.

The leader sizes the history by the room that the keepers' heartbeats tell of. That cannot foresee other
files, a larger model, the stagers' saves or a quota. So a keeper whose disk refuses a write also names the
checkpoints that it can best do without. The leader takes those off the list, and every keeper deletes them.

That takes a segment. A disk that long has no room for one deletes its own copies first, and tells afterwards.
A minority of full disks holds up no commit, and so costs no checkpoint.
"""

import logging
import math
from collections.abc import Iterable

from headrace.core.messages import DiskRoom, DiskSpace
from headrace.core.settings.config import MB
from headrace.core.stored.checkpoints import in_order_of_going, precious
from headrace.core.stored.records import FileRef, KeptCheckpoint, Phase
from headrace.core.transfer.files import transfer_time_s
from headrace.keeper.peers import PeerLinks
from headrace.protocol.log.checkpoint_history import FULL_FOR_S
from headrace.protocol.log.peers import RoomMeasured
from headrace.storage.interfaces import Disk

log = logging.getLogger(__name__)

LOOK_EVERY_S = 0.1
PATIENCE_S = FULL_FOR_S
SETTLING_S = 1.0  # for it to show whether a disk that refuses a checkpoint takes anything at all
RECORDS_BYTES = 8 * MB  # that are freed for segments, the commit pointer and etcd


class RoomMaker:
    def __init__(self, disk: Disk, peers: PeerLinks) -> None:
        self._disk, self._peers = disk, peers
        self._looked_at = -math.inf
        self._refused: FileRef | None = None  # a checkpoint, until one fits or none is tried any more
        self._refused_since = self._refused_at = 0.0
        self._is_stuck = False  # the disk has no room even for records
        self._stuck_since = 0.0  # or since the last deletion for that
        self._space: DiskSpace | None = None  # as we tell it
        self._given_up: list[KeptCheckpoint] = []  # until they are off the list, and off our disk
        self._has_next = False
        self._ruined: tuple[int, ...] = ()

    @property
    def is_full(self) -> bool:
        return self._is_stuck or self._refused is not None

    def tick(self, ruined: Iterable[FileRef] = ()) -> None:
        """The leader is also told of the earlier checkpoints that are `ruined` on every keeper."""
        peers, now = self._peers, self._peers.clock()
        if now < self._looked_at + LOOK_EVERY_S:
            return
        self._looked_at, space, shortfalls = now, self._disk.space(), self._disk.take_shortfalls()
        self._ruined = tuple(sorted(file.number for file in ruined))
        committed = peers.pointer.commit.file.number if peers.pointer.commit else -1
        refused = [each for each in shortfalls if isinstance(each, FileRef) and each.number >= committed]
        self._note_refusal(refused[-1] if refused else None, now)
        self._is_stuck = self._disk.is_failing() and (self._is_stuck or "records" in shortfalls)
        if self._is_stuck:
            self._refused_since = now  # that says nothing of the checkpoint's size
        else:
            self._stuck_since = now
        self._has_next = any(each.number > committed for each in self._disk.checkpoints())
        if not self._has_next:  # which may never be committed
            self._space = space
        self._tell()
        if shortfalls and self._remove_unlisted(committed):
            pass  # that may be enough
        elif self._is_stuck:
            if peers.machine.lacking_room(now) and now >= self._stuck_since + PATIENCE_S:
                self._free_at_once(now)
        elif self._given_up:
            pass  # a refusal from before they went says nothing
        elif refused and now >= self._refused_since + SETTLING_S and peers.machine.lacking_room(now):
            nbytes = self._share_of(shortfalls[refused[-1]], refused[-1], now)
            self._make_room_for(nbytes, has_lasted=now >= self._refused_since + PATIENCE_S)
        elif "save" in shortfalls and peers.pointer.phase is Phase.CLOSING:
            self._given_up = self._spare(shortfalls["save"])
        present = {*self._disk.checkpoints(), *(each.commit.file for each in peers.pointer.history)}
        self._given_up = [each for each in self._given_up if each.commit.file in present]
        self._tell()
        if peers.pointer.phase is Phase.CLOSING:
            self._disk.look_after_save()

    def _note_refusal(self, file: FileRef | None, now: float) -> None:
        if file:
            self._refused_since = self._refused_since if self._refused else now
            self._refused, self._refused_at = file, now
        if (last := self._refused) and (
            now > self._refused_at + transfer_time_s(last.nbytes)
            or any(each.number > last.number or each == last for each in self._disk.checkpoints())
        ):
            self._refused = None

    def _tell(self) -> None:
        versions = tuple(each.version for each in self._given_up)
        room = DiskRoom(self._space, self.is_full, versions, self._ruined, self._has_next)
        self._peers.step(RoomMeasured(room))

    def _last_resorts(self) -> set[str]:
        """Whoever had a committed checkpoint still has one, and the one that its own commit pointer names."""
        commits = [each.file for each in (self._peers.pointer.commit, self._peers.noted.commit) if each]
        behind = [each for each in self._disk.checkpoints() if commits and each.number <= commits[0].number]
        return {each.name for each in (*commits, *sorted(behind, key=lambda file: file.number)[-1:])}

    def _remove_unlisted(self, committed: int) -> bool:
        """The repair removes nothing until this disk has the latest, which these may be keeping out."""
        kept = self._last_resorts() | {each.commit.file.name for each in self._peers.pointer.history}
        unlisted = [each for each in self._disk.checkpoints() if each.number < committed]
        unlisted = [each for each in unlisted if each.name not in kept and self._peers.confirmed]
        for file in unlisted:
            self._disk.remove(file)
        return bool(unlisted)

    def _spare(self, nbytes: int, with_precious: bool = False) -> list[KeptCheckpoint]:
        """The least worthy of those on our disk, up to so many bytes."""
        history = self._peers.pointer.history
        ours = {each.name for each in self._disk.checkpoints()} - self._last_resorts()
        order, spare = list(in_order_of_going(history)), list[KeptCheckpoint]()
        staying = [] if with_precious else [*precious(history), *order[-1:]]  # always one to go back to
        for each in order:
            if each.commit.file.name in ours and each not in staying and _bytes_of(spare) < nbytes:
                spare.append(each)
        return spare

    def _share_of(self, shortfall: int, file: FileRef, now: float) -> int:
        """What each keeper on our file system must free, for all the copies that a commit needs there."""
        machine = self._peers.machine
        rooms, sharers = machine.rooms(now), machine.sharers(machine.index, now)
        settled = sum(room.has_next if each in sharers else not room.is_full for each, room in rooms.items())
        further_copies = max(0, min(machine.copies - settled, len(sharers)) - 1)
        return max(1, math.ceil((shortfall + further_copies * file.nbytes) / len(sharers)))

    def _make_room_for(self, nbytes: int, has_lasted: bool) -> None:
        """Nothing goes for a checkpoint that would not fit even then."""
        if _bytes_of(spare := self._spare(nbytes, with_precious=has_lasted)) >= nbytes:
            self._given_up = spare

    def _free_at_once(self, now: float) -> None:
        """Seldom, and never the best: a user who is far beyond a quota gains nothing by it."""
        self._stuck_since = now
        for each in self._spare(RECORDS_BYTES):
            log.warning(
                "This keeper's disk is full, so it deletes the checkpoint of version %d", each.version
            )
            self._disk.remove(each.commit.file)
            self._given_up.append(each)


def _bytes_of(checkpoints: list[KeptCheckpoint]) -> int:
    return sum(each.commit.file.nbytes for each in checkpoints)
