"""Which parts of the archive may have a rank's step, where ranks do not keep in step.

The manifest gives each part one range of steps. That is enough while all ranks are at about the same step.
If they drift apart, the ranges widen for ever, and one sample would be looked for in a share of all parts.
A range for each rank would make the manifest too large, so such a part has those in a file of its own.

That file also has the ranges of a run of parts that ends with its own: 1, 2, 4 or more, as in a Fenwick tree.
A search goes from the newest part backwards, and passes over a whole run that cannot have the step. So the
files that it reads grow only with the logarithm of the number of parts.
"""

from collections.abc import Callable, Iterable, Sequence

from msgspec import Struct

from headrace.core.stored.archive import ArchivePart
from headrace.core.stored.records import FileRef

# While a part's steps are all later than those of the part this far back, the manifest's ranges will do.
MOST_PARTS_A_STEP = 4

StepsByRank = dict[int, tuple[int, int]]  # the least and the greatest


class StepIndex(Struct, frozen=True, array_like=True):
    own: StepsByRank
    run: StepsByRank  # of all segments from `run_after` to the part's last
    run_after: int  # a segment's number, and not a part's place, since shrinking joins parts


Load = Callable[[FileRef], StepIndex | None]


def is_needed(steps: tuple[int, int] | None, before: Sequence[ArchivePart]) -> bool:
    """For a part with these steps, that follows those."""
    if steps is None or len(before) < MOST_PARTS_A_STEP:
        return bool(before and before[-1].index)
    earlier = before[-MOST_PARTS_A_STEP].steps
    return earlier is not None and steps[0] <= earlier[1]


def cover(ranges: Iterable[tuple[int, tuple[int, int]]]) -> StepsByRank:
    covering: StepsByRank = {}
    for rank, (least, greatest) in ranges:
        known = covering.get(rank, (least, greatest))
        covering[rank] = min(known[0], least), max(known[1], greatest)
    return covering


def build(own: StepsByRank, before: Sequence[ArchivePart], load: Load) -> StepIndex:
    place, run, left = len(before) + 1, own, len(before)
    while left > place - (place & -place) and (file := before[left - 1].index) and (index := load(file)):
        run, left = cover([*run.items(), *index.run.items()]), _before_run(before, left, index)
    return StepIndex(own, run, before[left - 1].last_segment if left else 0)


def search(
    parts: Sequence[ArchivePart],
    may_have: Callable[[ArchivePart], bool],
    has: Callable[[StepsByRank], bool],
    load: Load,
) -> list[ArchivePart]:
    """Those of the consecutive parts that pass `may_have` by the manifest, and `has` by their index."""
    found, left = [], len(parts)
    while left:
        part = parts[left - 1]
        if may_have(part):
            index = load(part.index) if part.index else None
            if index and not has(index.run):
                left = _before_run(parts, left, index)
                continue
            if index is None or has(index.own):
                found.append(part)
        left -= 1
    return found[::-1]


def _before_run(parts: Sequence[ArchivePart], left: int, index: StepIndex) -> int:
    """How many parts come before the run of the last of the first `left`. One that it cuts is among them."""
    left -= 1
    while left and (parts[left - 2].last_segment if left > 1 else 0) >= index.run_after:
        left -= 1
    return left
