"""How far a process was told that its run has got. It says so whenever it looks for a leader.

No disk can show that it is not an old copy of itself, and all the keepers' may be. But whatever a live
process was told has been in etcd, so an etcd that lacks it has gone back in time, and nobody may lead from it
(protocol/log/election.py). Several conversations carry a testimony, which is why it has a file of its own.
"""

from msgspec import Struct, msgpack
from msgspec.structs import replace

from headrace.core.bounds import Name
from headrace.core.columns import checksum
from headrace.core.records import CommitPointer

Extent = tuple[int, int, int, int]  # each of these only ever grows
NAMES = "commit", "version", "ledger segment", "term"
NOTHING: Extent = -1, -1, 0, 0


class Testimony(Struct, array_like=True, frozen=True):
    witness: Name = ""  # such as "Stager node-3"
    extent: Extent = NOTHING
    seal: int = 0  # one testimony can stop a run, so numbers that `of` did not give count for nothing
    founding: int = 0  # as in CommitPointer, or 0 if it was not told

    @staticmethod
    def of(
        witness: str,
        committed: int = -1,
        version: int = -1,
        segment: int = 0,
        term: int = 0,
        founding: int = 0,
    ) -> "Testimony":
        extent = committed, version, segment, term
        return Testimony(witness[:200], extent, checksum(msgpack.encode(extent)), founding)

    def joined(self, other: "Testimony") -> "Testimony":
        """All that the two know, in the name of the one that knows the later commit."""
        extent = tuple(map(max, self.extent, other.extent))
        if extent == self.extent or other.seal != checksum(msgpack.encode(other.extent)):
            return self
        further = max(self, other, key=lambda each: each.extent)
        is_one_run = 0 in (self.founding, other.founding) or self.founding == other.founding
        return replace(Testimony.of(further.witness, *extent), founding=further.founding * is_one_run)

    def is_of_another_run(self, founding: int, has_commit: bool) -> bool:
        """Until a run has a commit of its own, it may only be what is left of ours on emptied disks."""
        return has_commit and 0 not in (self.founding, founding) and self.founding != founding

    @property
    def version(self) -> int:
        return self.extent[1]

    def against(self, pointer: CommitPointer) -> str:
        """What it knows and that commit pointer lacks, as the start of a sentence. Empty if nothing."""
        for name, told, there in zip(NAMES, self.extent, _extent_of(pointer), strict=True):
            if told > there:
                end = f"end at {name} {there}" if there >= 0 else "have none"
                return f"{self.witness} was told of {name} {told}, but the keepers' records {end}"
        return ""

    def has_later_commit(self, pointer: CommitPointer) -> bool:
        """Only a commit is sure to be in most keepers' head.json before anybody is told of it (C3)."""
        return self.extent[0] > _extent_of(pointer)[0]


def _extent_of(pointer: CommitPointer) -> Extent:
    return (
        pointer.commit.file.number if pointer.commit else -1,
        pointer.decision.version if pointer.decision else -1,
        pointer.segment.number if pointer.segment else 0,
        pointer.term,
    )
