"""How far a process was told that its run has got. It says so whenever it looks for a leader.

No disk can show that it is not an old copy of itself, and all the keepers' may be. But whatever a live
process was told has been in etcd, so an etcd that lacks it has gone back in time, and nobody may lead from it
(protocol/log/election.py). Several conversations carry a testimony, which is why it has a file of its own.

A new run may be begun from an old one's run.toml and secret, and then looks just like the old one on emptied
disks, however far it has got. So a witness of another founding stops it too, unless that run is known to have
closed with all that the witness was told. Such a witness is a *sleeper*.

A run that goes on from a backup passes a paused witness's numbers in time. So a witness is also told a mark
of the term, and the commit pointer says where each of the latest terms ended.
"""

from collections.abc import Iterable, Iterator

from msgspec import Struct, msgpack

from headrace.core.bounds import Name
from headrace.core.columns import checksum
from headrace.core.stored.records import MARKS, CommitPointer, EarlierRun, TermStart, run_in

Extent = tuple[int, int, int, int]  # each of these only ever grows
NAMES = "commit", "version", "ledger segment", "term"
NOTHING: Extent = -1, -1, 0, 0
MOST_RUNS = 8  # from one run.toml and secret, that are kept in mind
MOST_WITNESSES = 16


class Testimony(Struct, array_like=True, frozen=True):
    witness: Name = ""  # such as "Stager node-3"
    extent: Extent = NOTHING
    seal: int = 0  # one testimony can stop a run, so numbers that `of` did not give count for nothing
    founding: int = 0  # the CommitPointer.lineage that came with its commit and segment, or 0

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
        return Testimony(witness[:200], extent, checksum(msgpack.encode((extent, founding))), founding)

    def joined(self, other: "Testimony") -> "Testimony":
        """All that two of one run know, in the name of the one that knows the later commit."""
        committed, version, segment, term = map(max, self.extent, other.extent)
        further = max(self, other, key=lambda each: each.extent)
        return Testimony.of(
            further.witness, committed, version, segment, term, self.founding or other.founding
        )

    def is_of_another_run(self, founding: int) -> bool:
        return 0 not in (self.founding, founding) and run_in(self.founding) != run_in(founding)

    def is_a_sleepers(self, founding: int, earlier: Iterable[EarlierRun]) -> bool:
        return run_in(self.founding) != run_in(founding) and any(
            run_in(run.founding) == run_in(self.founding) and all(map(int.__le__, self.extent, run.extent))
            for run in earlier
        )

    def is_of_a_lost_history(self, terms: tuple[TermStart, ...]) -> bool:
        """Whether it was told of more than its term had. A term that is not listed came before these."""
        marks, mark = [term.mark for term in terms], self.founding // MARKS
        later = terms[marks.index(mark) + 1 :] if mark in marks else terms
        committed, _, segment, _ = self.extent
        return bool(self.founding and later) and (
            committed > later[0].committed or segment > later[0].segment
        )

    @property
    def version(self) -> int:
        return self.extent[1]

    @property
    def term(self) -> int:
        return self.extent[3]

    def against(self, pointer: CommitPointer) -> str:
        """What it knows and that commit pointer lacks, as the start of a sentence. Empty if nothing."""
        for name, told, there in zip(NAMES, self.extent, _extent_of(pointer), strict=True):
            if told > there:
                end = f"end at {name} {there}" if there >= 0 else "have none"
                return f"{self.witness} was told of {name} {told}, but the keepers' records {end}"
        if self.is_of_another_run(pointer.founding):
            return f"{self.witness} was told of a run that did not close, and the keepers have begun anew"
        if self.is_of_a_lost_history(pointer.terms):
            return f"{self.witness} was told of records that the keepers have lost, and gone on without"
        return ""

    def has_later_commit(self, pointer: CommitPointer) -> bool:
        """Only a commit is sure to be in most keepers' head.json before anybody is told of it (C3)."""
        return self.extent[0] > _extent_of(pointer)[0]


class Witnesses:
    """All that has been testified, as one testimony for each of the latest lineages."""

    def __init__(self) -> None:
        self._by_founding: dict[int, Testimony] = {}

    def __iter__(self) -> Iterator[Testimony]:
        return iter(list(self._by_founding.values()))  # any thread may look

    def hear(self, word: Testimony) -> None:
        if word.seal != Testimony.of("", *word.extent, word.founding).seal:
            return
        self._by_founding[word.founding] = self._by_founding.get(word.founding, word).joined(word)
        if len(self._by_founding) > MOST_WITNESSES:
            del self._by_founding[next(iter(self._by_founding))]


def as_earlier(closed: CommitPointer) -> EarlierRun:
    return EarlierRun(closed.founding, _extent_of(closed))


def latest_runs(runs: Iterable[EarlierRun], besides: int = 0) -> tuple[EarlierRun, ...]:
    """Each at its last close, and without the one of that founding."""
    latest: dict[int, EarlierRun] = {}
    for run in runs:
        latest[run.founding] = max(run, latest.get(run.founding, run), key=lambda each: each.extent)
    return tuple(run for run in latest.values() if run.founding not in (0, besides))[-MOST_RUNS:]


def _extent_of(pointer: CommitPointer) -> Extent:
    return (
        pointer.commit.file.number if pointer.commit else -1,
        pointer.decision.version if pointer.decision else -1,
        pointer.segment.number if pointer.segment else 0,
        pointer.term,
    )
