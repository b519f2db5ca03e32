"""The batches that a trainer has: the one that is next, those with its loop, and those to be tried again."""

from msgspec.structs import replace

from headrace.core.messages import (
    BatchRef,
    Part,
    WantBatch,
)
from headrace.protocol.replica import replica_events as ev
from headrace.protocol.replica.replica_events import Effects

MAX_FILLERS_IN_A_ROW = 8  # a loop that has taken so many is keeping a batch that it will never step


class Batches:
    def __init__(self) -> None:
        self.limits = WantBatch(0)
        self._asked: WantBatch | None = None
        self.exhausted = False  # the stager has said that no batch is left but those held here
        self._next: BatchRef | None = None
        self._retries: list[BatchRef] = []  # their gradients overflowed, so they go before the next
        self.in_loop: dict[int, BatchRef] = {}  # handed to the loop, oldest first
        self.too_old: set[int] = set()  # of those, the ones that have been recalled
        self._fillers = 0  # handed to the loop since it last put one of those down

    @property
    def next_retry(self) -> int | None:
        """The number of the batch that overflowed and is handed out next, if there is one."""
        return self._retries[0].batch if self._retries else None

    def has(self, batch: int | None) -> bool:
        """Whether the loop holds it, or is to be handed it again."""
        return batch in self.in_loop or any(ref.batch == batch for ref in self._retries)

    @property
    def has_next(self) -> bool:
        return bool(self._retries or self._next)

    def set_limits(self, limits: WantBatch) -> list[BatchRef]:
        """Returns the batches to give back, as they were served under other limits."""
        if limits == self.limits:
            return []
        unused = ([self._next] if self._next else []) + self._retries
        self.limits, self._next, self._retries = limits, None, []
        return unused

    def ask(self) -> Effects:
        if not self.limits.size or self._asked or self._next:
            return []
        self._asked = self.limits
        return [self.limits]

    def ask_new_stager(self) -> Effects:
        self._asked = None
        return self.ask()

    def receive(self, ref: BatchRef) -> bool:
        """False if it is to be given back."""
        if is_wanted := self._is_within_limits(ref):
            self._next = ref
        self._asked, self.exhausted = None, False
        return is_wanted

    def recall(self, batch: int) -> BatchRef | None:
        """Returns it, if the loop has yet to take it."""
        self.too_old = (self.too_old | {batch}) & self.in_loop.keys()
        if (ref := self._next) is None or ref.batch != batch:
            return None
        self._next = None
        return ref

    def note_exhausted(self) -> None:
        self._asked, self.exhausted = None, True

    def _is_within_limits(self, ref: BatchRef) -> bool:
        """It may have been asked for by an earlier loop, with other limits."""
        samples, extents = samples_in(ref), (extent for part in ref.parts for extent in part.extents)
        limits = self.limits
        too_large = samples > 1 and 0 < limits.max_bytes < sum(hi - lo for lo, hi in extents)
        too_large |= limits.shares > 1 and limits.max_bytes > 0 and self._asked != limits  # for one share
        too_small = limits.exact and samples < limits.size and self._asked != limits
        return samples <= limits.size and not (too_large or too_small)

    def take_next(self) -> tuple[int, Effects]:
        """Hands one to the loop. A retry is copied afresh, as the loop may have changed the first copy."""
        effects: Effects = []
        if self._retries:
            taken = self._retries.pop(0)
            effects.append(ev.CopyBatch(taken))
        else:
            assert self._next is not None
            taken, self._next = self._next, None
        self.in_loop[taken.batch] = taken
        return taken.batch, effects

    def give_filler(self) -> Effects:
        """Keeps a loop that fetches ahead asking for batches until its last gradients' fates are known.

        Such a loop steps a batch only once it has another, or is told that there is none. Once told, it
        never asks again, and if a gradient then missed, nobody might be left to take its samples.
        """
        if not self.in_loop or self._fillers >= MAX_FILLERS_IN_A_ROW:
            return []
        self._fillers += 1
        ref = next(iter(self.in_loop.values()))
        return [ev.GiveFiller(replace(ref, parts=[replace(part, fresh=False) for part in ref.parts]))]

    def release(self, batch: int | None) -> BatchRef | None:
        """The loop has done with it. None if the stager that served it has gone."""
        if batch in self.in_loop:
            self._fillers = 0
        return None if batch is None else self.in_loop.pop(batch, None)

    def retry(self, ref: BatchRef) -> None:
        self._retries.append(ref)

    def forget(self) -> None:
        self._next, self._retries, self.in_loop, self.too_old = None, [], {}, set()


def samples_in(ref: BatchRef) -> int:
    return sum(len(part.span) for part in ref.parts)


def between(parts: list[Part], lo: int, hi: int) -> list[Part]:
    """The samples lo..hi-1 of them all. Their extents are not cut."""
    found = []
    for part in parts:
        span = part.span
        if (first := max(lo, 0)) < (stop := min(hi, len(span))):
            found.append(replace(part, span=replace(span, lo=span.lo + first, hi=span.lo + stop)))
        lo, hi = lo - len(span), hi - len(span)
    return found
