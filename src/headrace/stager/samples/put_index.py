"""Finds the kept blocks that have some samples of a span, in a time that grows with no put or reservoir."""

from bisect import bisect_left, insort

from headrace.core.samples import PutId, Span
from headrace.core.untracking import untrack
from headrace.stager.samples.blocks import StoredBlock


def _start(block: StoredBlock) -> int:
    return block.span.lo


class PutIndex:
    def __init__(self) -> None:
        self._lone: dict[PutId, StoredBlock] = {}  # most puts have one block here, and a list costs memory
        self._several: dict[PutId, list[StoredBlock]] = {}  # in order of their starts. They may overlap.
        self._longest: dict[PutId, int] = {}  # in samples, of those

    def add(self, block: StoredBlock) -> None:
        put = block.span.put
        if put not in self._several:
            if (first := self._lone.setdefault(put, block)) is block:
                return
            self._several[put], self._longest[put] = [self._lone.pop(put)], len(first.span)
            untrack(self._several[put])
        insort(self._several[put], block, key=_start)
        self._longest[put] = max(self._longest[put], len(block.span))

    def remove(self, block: StoredBlock) -> None:
        if self._lone.pop(put := block.span.put, None) is None:
            blocks = self._several[put]
            del blocks[blocks.index(block, bisect_left(blocks, block.span.lo, key=_start))]
            if not blocks:
                del self._several[put], self._longest[put]

    def overlapping(self, span: Span) -> list[StoredBlock]:
        if blocks := self._several.get(span.put):
            first = bisect_left(blocks, span.lo - self._longest[span.put] + 1, key=_start)
            blocks = blocks[first : bisect_left(blocks, span.hi, key=_start)]
        else:
            blocks = [self._lone[span.put]] if span.put in self._lone else []
        return [block for block in blocks if block.span.lo < span.hi and span.lo < block.span.hi]
