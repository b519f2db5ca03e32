"""How many copies a commit has, and how many of those are independent.

Two copies are *independent* if they are on the own disks of two machines. They are not if they share a
machine or a file system. Of any other two nothing can be shown: two names may lead to one file server, and
that may be the other keeper's machine. So there is a least and a most.
"""

from collections.abc import Callable, Mapping, Sequence
from itertools import combinations
from typing import Annotated, Any

from msgspec import Meta, Struct

from headrace.core.bounds import Natural


class DiskPlace(Struct, frozen=True, array_like=True):
    """Where a keeper's directory is: see storage/volumes.py."""

    machine: Natural = 0  # names the running kernel, which containers share. 0 if it is not known.
    is_local: bool = False  # only one machine at a time can mount this kind of file system
    source: Natural = 0  # names what is mounted, if that is known and not local


class CommitCopies(Struct, frozen=True, array_like=True):
    """The keepers that had a checkpoint, and were in touch with the leader."""

    version: int
    places: Annotated[tuple[DiskPlace, ...], Meta(max_length=5)]


def _are_apart(one: DiskPlace, other: DiskPlace) -> bool:
    return all(each.is_local and each.machine for each in (one, other)) and one.machine != other.machine


def _may_be_apart(one: DiskPlace, other: DiskPlace) -> bool:
    return not (0 != one.machine == other.machine or 0 != one.source == other.source)


def _most_that(are_apart: Callable[[DiskPlace, DiskPlace], bool], places: Sequence[DiskPlace]) -> int:
    """A run has at most five keepers, so every subset is tried."""
    subsets = (subset for size in range(len(places) + 1) for subset in combinations(places, size))
    return max(len(subset) for subset in subsets if all(are_apart(*two) for two in combinations(subset, 2)))


def count_copies(copies: CommitCopies | None, committed: int) -> dict[str, int] | None:
    """As `headrace.status` has them. None unless they are those of that checkpoint."""
    if copies is None or copies.version != committed:
        return None
    return {
        "kept": len(copies.places),
        "independent": _most_that(_are_apart, copies.places),
        "independent_at_most": _most_that(_may_be_apart, copies.places),
    }


def describe_copies(status: Mapping[str, Any]) -> str:
    """For people, from `copies` and `committed`."""
    if status["committed"] < 0:
        return "no commit yet"
    if not (copies := status.get("copies")):
        return "the copies of the latest commit are not on record"
    kept, least, most = copies["kept"], copies["independent"], copies["independent_at_most"]
    text = f"the latest commit is on {kept} keeper{'s' * (kept != 1)}, with {least} independent "
    text += "copy" if least == 1 else "copies"
    if least < most:
        return f"{text} for sure; whether their file systems have a server in common is unknown"
    return f"{text}, as keepers share a machine or a file system" if least < kept else text
