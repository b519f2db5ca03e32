"""Finds the kept blocks that have some samples of a span, in a time that grows with no put or reservoir."""

from array import array
from bisect import bisect_left, bisect_right

from headrace.core.samples import PutId, Span
from headrace.core.sharded import ShardedDict
from headrace.core.untracking import untrack
from headrace.stager.samples.blocks import StoredBlock


class _PutBlocks:
    """One put's, in order of their starts. They may overlap."""

    __slots__ = ("blocks", "longest", "starts")

    def __init__(self, first: StoredBlock) -> None:
        self.blocks, self.longest = [first], len(first.span)  # the second is in samples
        self.starts = array("q", [first.span.lo])  # to read them from the blocks would miss the cache
        untrack(self, self.blocks, self.starts)


class PutIndex:
    def __init__(self) -> None:
        self._lone = ShardedDict[PutId, StoredBlock]()  # most puts have one block, and a list costs memory
        self._several: dict[PutId, _PutBlocks] = {}

    def add(self, block: StoredBlock) -> None:
        span = block.span
        if (own := self._several.get(span.put)) is None:
            if span.put not in self._lone:
                self._lone[span.put] = block
                return
            own = self._several[span.put] = _PutBlocks(self._lone.pop(span.put))
        own.blocks.insert(at := bisect_right(own.starts, span.lo), block)
        own.starts.insert(at, span.lo)
        own.longest = max(own.longest, span.hi - span.lo)

    def remove(self, block: StoredBlock) -> None:
        if (own := self._several.get(put := block.span.put)) is None:
            self._lone.pop(put)
            return
        at = own.blocks.index(block, bisect_left(own.starts, block.span.lo))
        del own.blocks[at], own.starts[at]
        if not own.blocks:
            del self._several[put]

    def overlapping(self, span: Span) -> list[StoredBlock]:
        if own := self._several.get(span.put):
            first = bisect_left(own.starts, span.lo - own.longest + 1)
            blocks = own.blocks[first : bisect_left(own.starts, span.hi, first)]
        else:
            blocks = [self._lone[span.put]] if span.put in self._lone else []
        return blocks and [block for block in blocks if block.span.lo < span.hi and span.lo < block.span.hi]
