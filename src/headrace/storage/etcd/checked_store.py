"""etcd, believed only as far as its answers can be checked.

Raft makes the members agree on the order of swaps, but each applies them to a database file of its own, which
has no checksums. A member with a damaged file answers wrongly, and may even take a swap that the others
refuse. So:

- The commit pointer is stored with a checksum, and has the checksum of all the other keys in it.
- A keeper that has no confirmed pointer yet believes only what a majority of members say alike. From then on
  one member's answer will do, if it is sound and no older than that pointer. If not, all are asked again.
- The swap that begins a term counts only once a majority of members are seen to have it.
- Each keeper checks its own member now and then, and has it replaced if it is wrong and the others are right.
"""

import logging
import struct
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from msgspec import MsgspecError

from headrace.core.columns import checksum
from headrace.core.host import Host
from headrace.core.stored import migrations
from headrace.core.stored.records import CommitPointer
from headrace.protocol.log.swap import POINTER_KEY, Contents, checksum_of_others
from headrace.storage.interfaces import PeerView, StoreMembers

log = logging.getLogger(__name__)

CHECK_SOON_S, CHECK_EVERY_S = 0.5, 30.0
DAMAGED = (
    "etcd's database is damaged, and no keeper has a sound one: put back a keeper's etcd directory, "
    "or save the weights for a new run with `headrace export`."
)

# The commit pointer's value: a byte that begins no msgpack, the checksum of the rest, the revision that the
# swap replaced, and the pointer. Runs from before there were checksums have only the last.
SEALED, NUMBER = b"\xc1", struct.Struct("<Q")


def seal(pointer: bytes, replaces: int) -> bytes:
    rest = NUMBER.pack(replaces) + pointer
    return SEALED + NUMBER.pack(checksum(rest)) + rest


def unseal(value: bytes) -> tuple[bytes, int | None]:
    """What `seal` was given, or the value and None if it has no seal. Raises ValueError if it is damaged."""
    if not value.startswith(SEALED):
        return value, None
    rest = value[1 + NUMBER.size :]
    if len(rest) < NUMBER.size or value[1 : 1 + NUMBER.size] != NUMBER.pack(checksum(rest)):
        raise ValueError("the commit pointer does not match its checksum")
    return rest[NUMBER.size :], NUMBER.unpack_from(rest)[0]


def _follows(revision: int, replaced: int | None) -> bool:
    """Only swaps change etcd, so each makes the next revision."""
    return not replaced or revision == replaced + 1


class SoundAnswer(NamedTuple):
    """One member's answer, which matches its checksums."""

    contents: Contents  # without the seal
    serial: int
    vouched: bool  # the seal also bears out its revision, so it needs no second member to agree

    def is_good(self, least_serial: int) -> bool:
        return self.vouched and self.serial >= least_serial


def _check(stored: Contents, run_id: int, all_keys: bool = True) -> SoundAnswer | None:
    """None if it is damaged, or another run's."""
    revision, keys = stored
    if POINTER_KEY not in keys:
        return None if keys else SoundAnswer(stored, 0, vouched=True)
    try:
        encoded, replaced = unseal(keys[POINTER_KEY])
        pointer = migrations.decode(encoded, CommitPointer)
    except (ValueError, MsgspecError):
        return None
    if not pointer.is_of(run_id):
        return None
    if all_keys and replaced is not None and pointer.others != checksum_of_others(keys):
        return None
    vouched = replaced is not None and _follows(revision, replaced)
    return SoundAnswer((revision, keys | {POINTER_KEY: encoded}), pointer.serial, vouched)


class CheckedStore:
    """Implements interfaces.ConsensusStore."""

    def __init__(
        self, host: Host, members: StoreMembers, peers: PeerView, mend: Callable[[], None], run_id: int = 0
    ) -> None:
        """`mend` has this keeper's member replaced by a fresh copy of the others."""
        self._host, self._members, self._peers, self._mend = host, members, peers, mend
        self._majority, self._run_id = members.count // 2 + 1, run_id
        self.error = ""  # why nothing can be read until somebody steps in
        self._bidding = False  # from a read of all keys until a majority is seen to have a swap of ours
        self.own_is_sound = members.count == 1  # a lone member is checked whenever it is read
        if not self.own_is_sound:
            host.after(CHECK_SOON_S, self._check_own)

    @property
    def leader(self) -> int | None:
        return self._members.leader

    def read(self, prefix: str, done: Callable[[Contents | None], None]) -> None:
        least_serial = self._peers.pointer.serial

        def answered(stored: Contents | None) -> None:
            reading = stored and _check(stored, self._run_id, all_keys=not prefix)
            if stored is None:
                done(None)
            elif reading and reading.is_good(least_serial):
                self.error = ""
                done(reading.contents)
            else:
                self._read_from_all(done, least_serial)

        if not self._peers.confirmed or (prefix and self._bidding):
            self._read_from_all(done)
        else:
            self._members.read(prefix, answered)
        self._bidding |= not prefix and self._members.count > 1

    def swap(
        self, revision: int, puts: dict[str, bytes], deletes: list[str], done: Callable[[int | None], None]
    ) -> None:
        def answered(new: int | None) -> None:
            if new and self._bidding:
                return self._read_from_all(confirmed)
            # With a revision that the others do not have, the next swap would get in on this member alone.
            done(None if new and not _follows(new, revision) else new)

        def confirmed(contents: Contents | None) -> None:
            if contents is None:
                return done(None)
            got_in = contents[1].get(POINTER_KEY) == puts[POINTER_KEY]
            self._bidding &= not got_in
            done(contents[0] if got_in else 0)

        sealed = puts | {POINTER_KEY: seal(puts[POINTER_KEY], revision)}
        self._members.swap(revision, sealed, deletes, answered)

    def _read_from_all(
        self, done: Callable[[Contents | None], None], least_serial: int | None = None
    ) -> None:
        """Gives what a majority say alike or, with `least_serial`, any one good answer that is no older.

        It ends as soon as the answers so far settle that, so a paused member costs nothing.
        """
        count, ended = self._members.count, False
        silent, damaged, sound = set[int](), set[int](), dict[int, SoundAnswer]()

        def answered(member: int, stored: Contents | None) -> None:
            nonlocal ended
            if ended:
                return
            if stored is None:
                silent.add(member)
            elif reading := _check(stored, self._run_id):
                sound[member] = reading
            else:
                damaged.add(member)
            for reading in sound.values():
                alike = [other for other in sound if sound[other].contents == reading.contents]
                is_agreed = len(alike) >= self._majority or len(alike) + len(damaged) == count
                if is_agreed or (least_serial is not None and reading.is_good(least_serial)):
                    ended, self.error = True, ""
                    # One that is merely slower to answer stays in use, as it is usually etcd's leader.
                    is_wrong = least_serial is not None or self._members.current in damaged | sound.keys()
                    if is_wrong and self._members.current not in alike:
                        self._members.prefer(alike[0])
                    return done(reading.contents)
            if len(damaged) == count and not self.error:
                self.error = DAMAGED
                log.error(DAMAGED)
            if len(silent) + len(damaged) + len(sound) == count:
                done(None)

        for member in range(count):
            self._members.read_from(member, partial(answered, member))

    def _check_own(self) -> None:
        """The pointer that we knew before asking was in etcd by then, so no sound member has an older one."""
        least_serial, own = self._peers.pointer.serial, self._peers.index
        others: list[SoundAnswer | None] = []

        def own_answered(stored: Contents | None) -> None:
            reading = stored and _check(stored, self._run_id)
            if stored is not None:
                self.own_is_sound = reading is not None and reading.is_good(least_serial)
            if stored is None or self.own_is_sound:
                return self._host.after(CHECK_EVERY_S if self.own_is_sound else CHECK_SOON_S, self._check_own)
            if reading and reading.serial >= least_serial and stored == reading.contents:  # not yet sealed
                return self._host.after(CHECK_SOON_S, self._check_own)
            for member in self._peers.others:
                self._members.read_from(member, other_answered)

        def other_answered(stored: Contents | None) -> None:
            others.append(stored and _check(stored, self._run_id))
            if len(others) < len(self._peers.others):
                return
            if sum(other is not None and other.is_good(least_serial) for other in others) >= self._majority:
                log.error("etcd's database here is damaged, and will be replaced by a copy of the others'")
                self._mend()
            self._host.after(CHECK_SOON_S, self._check_own)

        self._members.read_from(own, own_answered)
