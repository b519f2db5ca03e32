"""What a keeper needs beyond a Host: the consensus store and a disk. Both answer by callback, later."""

from collections.abc import Callable
from typing import Protocol

from headrace.core.columns import Bytes
from headrace.core.records import FileRef, Head

HEAD_KEY = "head"

Contents = tuple[int, dict[str, bytes]]  # the revision at which HEAD_KEY last changed (0 if never), and keys


class Store(Protocol):
    """etcd. Every call ends within a few seconds, with None if there was no answer."""

    leader: int | None  # the keeper whose member leads, as far as is known

    def read(self, prefix: str, done: Callable[[Contents | None], None]) -> None:
        """One linearizable view of the keys with this prefix, which is "" or HEAD_KEY."""

    def swap(
        self, revision: int, puts: dict[str, bytes], deletes: list[str], done: Callable[[int | None], None]
    ) -> None:
        """If HEAD_KEY is still at `revision`, change the keys, HEAD_KEY among them, all at once.

        Gives the new revision; 0 if HEAD_KEY had moved on; None if it may or may not have happened,
        or may yet.
        """


class Disk(Protocol):
    """One keeper's directory. A file is there whole and synced, or not at all."""

    def checkpoints(self) -> list[FileRef]:
        """Those that are there, going by the names. Answers at once."""

    def write(self, file: FileRef, data: Bytes, done: Callable[[bool], None]) -> None:
        """False if the data does not match the digest, or the disk fails."""

    def read(self, file: FileRef, done: Callable[[Bytes | None], None]) -> None:
        """None if it is missing or does not match its digest; a damaged copy leaves `files`."""

    def remove(self, file: FileRef) -> None: ...

    def note(self, head: Head, done: Callable[[bool], None]) -> None:
        """Replace head.json, and sync it."""

    def noted(self) -> Head | None:
        """What head.json held when the keeper started."""
