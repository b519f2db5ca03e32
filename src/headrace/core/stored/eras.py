"""Eras: the stretches of a run in which the same stagers and trainers took part.

All samples of one era have had the same chance to stay in a reservoir, through every save, load, copy and
lost node since. So whatever a stager holds of an era is a fair draw from it, and needs no weight of its own.
The leader counts each era's samples (protocol/log/past.py), and a stager draws from the eras in proportion
to those counts (stager/samples/reservoir.py). That is uniform over the whole run. See journal/carry-over.md.
"""

from bisect import bisect_right
from collections.abc import Iterable, Mapping, Sequence
from enum import IntEnum
from itertools import pairwise
from operator import attrgetter
from typing import Annotated, Any, NamedTuple

from msgspec import Meta, Struct

from headrace.core.bounds import Name, Natural, Seconds

Steps = tuple[int, int]  # the first and the last
Meaning = tuple[
    int, int
]  # checksums of what a script can see of a sample, and of its schema: see meanings.py
MOST_MEANINGS = 32  # that are on record for a job. A stager also learns those of the samples that it gets.
MOST_RANGES = 256  # of steps, in one score
MOST_KINDS, MOST_PORTION_RANGES = 32, 32  # in a list of portions, and in each
MOST_SHOWN_RANGES = 6


class Use(IntEnum):
    """What a kept sample is for. It indexes the pairs below."""

    REPLAY = 0
    EVALUATION = 1


class Era(Struct, frozen=True, array_like=True, gc=False):
    number: Natural = 0  # it also stands for the numbers up to the next era's, which were merged into it
    first_version: Natural = 0
    samples: tuple[Natural, Natural] = (0, 0)  # used, unless a restore undid that; and held out
    steps: Steps | None = None  # of those samples
    forgotten: tuple[bool, bool] = (False, False)  # no stager has any of them


class Portion(NamedTuple):
    """Some samples of one kind: they are of these members, and lie within these steps."""

    kind: Name | None  # None stands for any, where that is not on record
    members: tuple[Steps, ...]  # each as the first and the last. Empty if that is not on record.
    steps: tuple[Steps, ...]


class LeftOut(Struct, frozen=True, array_like=True, gc=False):
    """One era's saved samples that are not served, as the fresh ones mean something else: see meanings.py."""

    use: Use
    era: Natural
    samples: Annotated[int, Meta(ge=0, le=1 << 48)]  # of the era, for which those stand
    portions: tuple[Portion, ...]


class SavePlace(Struct, frozen=True, array_like=True, gc=False):
    """Where a close's files were written: see storage/sample_files.py."""

    folder: bytes  # from the run's directory, if it is in that


class SampleSave(Struct, frozen=True, array_like=True):
    """The files of one close. Their names begin with `mark` and `job`, and end with their writers' ids."""

    mark: Natural  # no other close has it, even in a copy of the run or after a backup was put back
    job: Natural
    files: Natural  # that their writers told of
    place: SavePlace | None = None  # format 6 does not say
    silent: tuple[Natural, ...] = ()  # stagers that may have written one without telling
    drawn: tuple[Natural, ...] = ()  # the writers of those that a later, whole save has drawn from


class Past(Struct, frozen=True, array_like=True):
    """What the leader tells the stagers of the run so far."""

    eras: tuple[Era, ...] = (Era(),)  # the last is open, and still grows
    mark: Natural = 0  # once the run is closing: that of the save to be made
    job: Natural = 0  # how often the run has been resumed
    consumers: Natural = 1  # the stagers among which new samples are shared
    save_s: Seconds = 0.0  # while the run closes: how long a save may take
    # Those with files still needed, oldest first. None once all stagers have loaded, until the close.
    saves: tuple[SampleSave, ...] | None = None
    replaced: tuple[SampleSave, ...] = ()  # at the close: the last few of which no file is needed
    meanings: tuple[Meaning, ...] = ()  # of what this job's ranks have put
    missing: tuple[Portion, ...] = ()  # the held-out samples that are forgotten or left out


class Kept(Struct, array_like=True, gc=False):
    """Samples of one era that a stager has used or held out since its last event batch."""

    era: Natural
    steps: Steps
    held_out: Annotated[int, Meta(ge=0, le=1 << 48)] = 0  # the used ones are counted by their versions
    portions: tuple[Portion, ...] = ()  # of those that were held out


class SaveLoad(Struct, frozen=True, array_like=True, gc=False):
    """What a stager has made of one earlier job's files, among those that were still needed."""

    job: Natural
    seen: Natural  # how many it found
    drawn: tuple[Natural, ...]  # the writers of those of which it took every sample


class Recollection(Struct, frozen=True, array_like=True, gc=False):
    """What a stager has of the past. It sends one when it has loaded the last save, and at each change."""

    open_era: Natural  # it speaks only of earlier ones
    lacks: tuple[tuple[Natural, ...], tuple[Natural, ...]]  # eras of which it has nothing, by use
    # The last close's files that it can see: the least of their writers, which names the disk, and how many.
    found: tuple[Natural, Natural] = (0, 0)
    has_file: bool = False  # it has written one at this close
    is_saved: bool = False  # with all that it meant to
    place: SavePlace | None = None  # where it writes. Format 6 does not say.
    loads: tuple[SaveLoad, ...] = ()  # once it has saved: what that has drawn from
    left_out: tuple[LeftOut, ...] = ()


_number = attrgetter("number")


def place_of(eras: Sequence[Era], number: int) -> int:
    """The index of the era that has this number, or that it was merged into."""
    return max(0, bisect_right(eras, number, key=_number) - 1)


def spanning(first: Steps | None, second: Steps | None) -> Steps | None:
    return (min(first[0], second[0]), max(first[1], second[1])) if first and second else first or second


def united(ranges: Iterable[Steps], most: int = MOST_RANGES) -> tuple[Steps, ...]:
    """In order, with those that overlap or adjoin made one. If they are too many, so are the nearest."""
    joined: list[Steps] = []
    for first, last in sorted(ranges):
        if joined and first <= joined[-1][1] + 1:
            joined[-1] = joined[-1][0], max(last, joined[-1][1])
        else:
            joined.append((first, last))
    if len(joined) <= most:
        return tuple(joined)
    by_gap = sorted(range(1, len(joined)), key=lambda at: joined[at - 1][1] - joined[at][0])
    cuts = 0, *sorted(by_gap[: most - 1]), len(joined)
    return tuple((joined[start][0], joined[end - 1][1]) for start, end in pairwise(cuts))


def gathered(portions: Iterable[Portion], most_steps: int = MOST_PORTION_RANGES) -> tuple[Portion, ...]:
    """One for each kind, with so many ranges of steps at most."""
    by_kind: dict[str | None, list[Portion]] = {}
    for each in dict.fromkeys(portions):
        by_kind.setdefault(each.kind, []).append(each)
    for kind in sorted(filter(None, by_kind))[MOST_KINDS:]:
        by_kind.setdefault(None, []).extend(by_kind.pop(kind))
    return tuple(
        Portion(
            kind,
            united((each for part in own for each in part.members), MOST_PORTION_RANGES)
            if all(part.members for part in own)
            else (),
            united((each for part in own for each in part.steps), most_steps),
        )
        for kind, own in sorted(by_kind.items(), key=lambda item: item[0] or "")
    )


def portion_of(kind: str, member: int, steps: Steps) -> Portion:
    return Portion(kind, ((member, member),), (steps,))


def stretches(eras: Iterable[tuple[bool, Steps | None]]) -> tuple[Steps, ...]:
    """The steps of each unbroken run of eras that are marked True."""
    runs: list[Steps | None] = [None]
    for is_marked, steps in eras:
        runs.append(spanning(runs.pop(), steps) if is_marked else None)
    return united(filter(None, runs))


def without(ranges: Iterable[Steps], gaps: Iterable[Steps | None]) -> tuple[Steps, ...]:
    """Members of an ensemble put the same steps, so a step is covered only if no lost era has it too."""
    for lo, hi in filter(None, gaps):
        sides = [side for a, b in ranges for side in ((a, min(b, lo - 1)), (max(a, hi + 1), b))]
        ranges = [(first, last) for first, last in sides if first <= last]
    return united(ranges)


def describe_steps(ranges: Iterable[Sequence[int]]) -> str:
    return ", ".join(f"{first} to {last}" if last > first else str(first) for first, last in ranges)


def describe_scored(samples: int | None, steps: Sequence[Sequence[int]]) -> str:
    """What a held-out loss was taken on, in a few words."""
    count = f"{samples:,} sample{'s' * (samples != 1)}" if samples else "samples"
    if len(steps) > MOST_SHOWN_RANGES:
        return f"{count} of steps {describe_steps(steps[:3])}, ... {describe_steps(steps[-2:])}"
    return f"{count} of steps {describe_steps(steps)}" if steps else count


def describe_forgotten(status: Mapping[str, Any]) -> list[str]:
    """A phrase for each use of which some samples are lost, from what `headrace.status` gives."""
    return [
        f"{lost['samples']:,} samples of steps {describe_steps(lost['steps']) or '?'} are no longer {use}"
        + (f", as saved {', '.join(map(repr, lost['kinds']))} are left out" if lost.get("kinds") else "")
        for use, lost in status.get("forgotten", {}).items()
    ]
