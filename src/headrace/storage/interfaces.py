"""What a keeper needs beyond a Host: etcd, a disk, its peers and a compactor. I/O answers by callback."""

from collections.abc import Callable, Collection
from typing import Literal, NamedTuple, Protocol

from headrace.core.columns import Bytes
from headrace.core.messages import DiskSpace
from headrace.core.stored.archive import Generation
from headrace.core.stored.records import CommitPointer, FileRef
from headrace.protocol.log.swap import Contents

LedgerKind = Literal["segment", "archive"]
# What a disk had no room for: a checkpoint, any other of a keeper's files, or the stagers' saved samples.
Want = FileRef | Literal["records", "save"]


class Mark(NamedTuple):
    """How far a keeper has got with checking its copy of the ledger."""

    whole_to: int = 0  # it had a good copy of every segment that keepers keep, up to this one
    scrub_next: FileRef | None = None
    archive_to: int = 0  # and of every file of the archive, up to this generation


class ConsensusStore(Protocol):
    """etcd. Every call ends within a few seconds, with None if there was no answer."""

    @property
    def leader(self) -> int | None:
        """The keeper whose member leads, as far as is known."""

    def read(self, prefix: str, done: Callable[[Contents | None], None]) -> None:
        """One linearizable view of the keys with this prefix, which is "" or POINTER_KEY."""

    def swap(
        self, revision: int, puts: dict[str, bytes], deletes: list[str], done: Callable[[int | None], None]
    ) -> None:
        """If POINTER_KEY is still at `revision`, change the keys, POINTER_KEY among them, all at once.

        Gives the new revision; 0 if POINTER_KEY had moved on; None if it may or may not have happened,
        or may yet.
        """


class StoreMembers(ConsensusStore, Protocol):
    """etcd as its members answer, unchecked. They have their keepers' indices."""

    count: int

    @property
    def current(self) -> int:
        """The member that `read` and `swap` go to."""

    def prefer(self, member: int) -> None:
        """Make it the current one, for as long as it answers."""

    def read_from(self, member: int, done: Callable[[Contents | None], None]) -> None:
        """As `read`, of all keys."""

    def move_lead(self, leader: int, successor: int) -> None:
        """Ask the member that leads to hand over. `leader` shows whether it has."""


class ChunkWriter(Protocol):
    """A file that is being written chunk by chunk. Nothing of it can be seen before it is finished."""

    def add(self, chunk: Bytes, done: Callable[[bool], None]) -> None:
        """False once the disk has failed."""

    def finish(self, done: Callable[[bool], None]) -> None:
        """True if the chunks match the file's digest, and it is now there and synced."""

    def abandon(self) -> None: ...


class Disk(Protocol):
    """One keeper's directory. A file is there whole and synced, or not at all."""

    def checkpoints(self) -> list[FileRef]:
        """Those that are there, going by the names. Answers at once."""

    def space(self) -> DiskSpace | None:
        """None if that is not known. Answers at once."""

    def take_shortfalls(self) -> dict[Want, int]:
        """What there was no room for since the last call, each with the bytes that were lacking."""

    def look_after_save(self) -> None:
        """If a stager is saving samples on this disk, and runs out of room, that becomes a shortfall."""

    def write(self, file: FileRef, data: Bytes, done: Callable[[bool], None]) -> None:
        """False if the data does not match the digest, or the disk fails."""

    def read(self, file: FileRef, done: Callable[[Bytes | None], None]) -> None:
        """None if it is missing or does not match its digest. A damaged copy is left where it is."""

    def begin(self, file: FileRef) -> ChunkWriter:
        """This and the next two are for checkpoints, which are too large to hold."""

    def verify(self, file: FileRef, done: Callable[[bool], None]) -> None:
        """As `read`, but says only whether the copy is good."""

    def read_chunk(
        self, file: FileRef, offset: int, nbytes: int, done: Callable[[Bytes | None], None]
    ) -> None:
        """Unchecked. None if the file is missing or too short."""

    def remove(self, file: FileRef) -> None: ...

    def note(self, pointer: CommitPointer, done: Callable[[bool], None]) -> None:
        """Replace head.json, and sync it."""

    def is_failing(self) -> bool:
        """Whether the last `write` or `note` was refused."""

    def noted(self) -> CommitPointer | None:
        """What head.json held when the keeper started."""

    def listing(self, kind: LedgerKind, done: Callable[[list[FileRef]], None]) -> None:
        """Going by names and sizes, in any order. The list is the caller's."""

    def prune(self, kind: LedgerKind, below: int, keep: Collection[FileRef]) -> None:
        """Delete every file whose number is below that, except for those to keep."""

    def mark(self, mark: Mark, done: Callable[[bool], None]) -> None:
        """Replace mark.json, and sync it. One at a time."""

    def marked(self) -> Mark:
        """What mark.json held when the keeper started."""


class PeerView(Protocol):
    """What a keeper knows of the other keepers, and of the commit pointer."""

    index: int  # our own
    others: dict[int, str]  # their addresses, by index
    copies: int  # how many keepers must have synced a file before anything names it

    @property
    def pointer(self) -> CommitPointer:
        """The newest that is known to have been in etcd."""

    @property
    def noted(self) -> CommitPointer:
        """The one on our own disk."""

    @property
    def confirmed(self) -> bool:
        """Whether a pointer has come from etcd or from a leader, and not only from a disk."""

    def fresh(self) -> dict[int, str]:
        """The addresses of the others that have been heard from lately."""


class Compactor(Protocol):
    """Makes the archive's next generation, away from the keeper's loop."""

    def start(self, pointer: CommitPointer, done: Callable[[Generation | None], None]) -> None:
        """One at a time. The new files are then on this keeper's disk. None if it failed."""

    def cancel(self) -> None:
        """After this, `done` is not called."""
