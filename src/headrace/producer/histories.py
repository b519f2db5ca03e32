"""Names the attempt that a box belongs to, alike on all ranks, though they never hear of each other.

A *history* of a kind with a `domain` lasts until the kind goes back. It is named by the step that it went
back to, and by how often it has gone there. So ranks that once differed agree again at their next rewind.
A process keeps its histories when it opens another Producer, and a refused put counts as far as it tells.

clients/c/src/histories.c does the same.
"""

from collections import defaultdict
from collections.abc import Hashable

COUNTERS, COUNTER_BITS = 61, 16  # steps share the counters


class KindHistory:
    def __init__(self) -> None:
        self.name = 0  # for the first
        self.step = -1  # the kind's latest
        self._returns: dict[int, int] = {}
        self._refused: str | None = None  # the part of the put that began that step, if it was refused
        self._is_taken = False  # some put since that step began

    def repeats_refused(self, step: int, part: str) -> bool:
        return bool(part) and (step, part) == (self.step, self._refused)

    def note_put(self, step: int, part: str) -> None:
        """For the kind's first put in a step or incarnation. `part` is empty if it has none."""
        if step != self.step or self._is_taken or self.repeats_refused(step, part):
            self._begin(step)
        self._is_taken = True

    def note_refusal(self, step: int, part: str, is_first: bool) -> None:
        """The other ranks' puts may have been taken. With no `part`, one that comes again is the same try."""
        is_another = step > self.step or (is_first if self._refused is None else part == self._refused)
        if step < self.step or (part and is_another):
            self._begin(step)
            self._refused = part

    def _begin(self, step: int) -> None:
        if step <= self.step:
            returns = self._returns[step % COUNTERS] = self._returns.get(step % COUNTERS, 0) + 1
            self.name = (step << COUNTER_BITS | returns % (1 << COUNTER_BITS)) % (1 << 63)
        self.step, self._refused, self._is_taken = step, None, False


Histories = defaultdict[str, KindHistory]  # by kind
_of_process: defaultdict[Hashable, Histories] = defaultdict(lambda: defaultdict(KindHistory))


def histories_of(rank: Hashable) -> Histories:
    """Those that this process has for one rank of one start of one run."""
    return _of_process[rank]
