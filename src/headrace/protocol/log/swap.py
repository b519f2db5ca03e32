"""The compare-and-swap on etcd's commit pointer, by which everything durable changes.

`Swap` follows one swap until its outcome is known. A swap that got no answer may have happened, or may yet.
Sending it again is safe, since only one copy can find the old revision. If the repeat is refused, the commit
pointer itself says whether an earlier copy got in.

`SwapTiming` says when to start one, so that swaps which can wait do not delay those that decide versions.
"""

from collections import deque
from collections.abc import Mapping
from dataclasses import dataclass
from statistics import median

from headrace.core.columns import checksum

POINTER_KEY = "head"
GIVE_UP_AFTER_S = 3.0
# A try's deadline grows with what etcd has lately taken. One that is slow for all is no reason to resign.
LEAST_TRIES, LONGEST_TRY_S = 4, 5.0
SLOW_SWAP_S = 0.01  # a quicker swap is not worth scheduling
LONGEST_SWAP_S = 0.25  # that is allowed for: swaps also show the standbys that the leader is alive
REMEMBERED = 9

# The revision at which POINTER_KEY last changed (0 if never), and keys.
Contents = tuple[int, dict[str, bytes]]


def checksums_of(keys: Mapping[str, bytes]) -> dict[str, int]:
    """Of each key but the commit pointer, with its value."""
    return {key: checksum(key.encode(), b"\0", value) for key, value in keys.items() if key != POINTER_KEY}


def combined(checksums: Mapping[str, int]) -> int:
    return sum(checksums.values()) % 2**64


def checksum_of_others(keys: Mapping[str, bytes]) -> int:
    """The commit pointer carries this, so a key that is damaged, missing or old shows at the next read."""
    return combined(checksums_of(keys))


# Events.


@dataclass(slots=True)
class SwapAnswered:
    revision: int | None  # the new one; 0 if the swap was refused; None if etcd did not answer


@dataclass(slots=True)
class StoreRead:
    contents: Contents | None  # None if etcd did not answer


# Effects.


@dataclass(slots=True)
class CompareAndSwap:
    """Change these keys, POINTER_KEY among them, if that one is still at this revision."""

    revision: int
    puts: dict[str, bytes]
    deletes: list[str]


@dataclass(slots=True)
class ReadStore:
    prefix: str


@dataclass(slots=True)
class SwapEnded:
    """The outcome, which is an event for the machine that asked for the swap."""

    revision: int  # the new one, or 0 if the swap was refused or its outcome could not be learnt


SwapEffect = CompareAndSwap | ReadStore | SwapEnded


class Swap:
    def __init__(self, request: CompareAndSwap, sent_at: float = float("inf")) -> None:
        """The request has just been sent."""
        self.request, self._sent_at = request, sent_at
        self._doubted_at: float | None = None  # when etcd first failed to answer

    def step(self, event: SwapAnswered | StoreRead, now: float) -> SwapEffect:
        match event:
            case SwapAnswered(None):
                return self._retry(self.request, now)
            case SwapAnswered(revision):
                if revision or self._doubted_at is None:
                    return SwapEnded(revision or 0)
                return ReadStore(POINTER_KEY)
            case StoreRead(contents):
                if contents is None:
                    return self._retry(ReadStore(POINTER_KEY), now)
                revision, keys = contents
                # I1: an unanswered swap is not taken for done.
                if keys.get(POINTER_KEY) != self.request.puts[POINTER_KEY]:
                    return SwapEnded(0)
                return SwapEnded(revision)

    def _retry(self, effect: SwapEffect, now: float) -> SwapEffect:
        if self._doubted_at is None:
            self._doubted_at = now
        patience_s = max(GIVE_UP_AFTER_S, LEAST_TRIES * min(self._doubted_at - self._sent_at, LONGEST_TRY_S))
        return SwapEnded(0) if now - self._doubted_at > patience_s else effect


class SwapTiming:
    """Swaps go one at a time, and each waits for etcd to sync its log.

    On a shared file system that takes tens of milliseconds, so a version that comes just after a segment was
    named would wait for two syncs. A change that can wait therefore goes now only if it will be done before
    the next version is expected. Otherwise it goes in that version's own swap, and shares its sync.
    """

    def __init__(self) -> None:
        self._swaps_s: deque[float] = deque(maxlen=REMEMBERED)
        self._gaps_s: deque[float] = deque(maxlen=REMEMBERED)  # from a decision until the next is proposed
        self._decided_at: float | None = None  # None from a proposal until its decision

    @property
    def swap_s(self) -> float:
        return median(self._swaps_s or [0.0])

    def note_swap(self, seconds: float) -> None:
        self._swaps_s.append(seconds)

    def note_proposal(self, now: float) -> None:
        if self._decided_at is not None:
            self._gaps_s.append(now - self._decided_at)
        self._decided_at = None

    def note_decision(self, now: float) -> None:
        self._decided_at = now

    def wait_s(self, now: float) -> float:
        """How long a change should wait for a version to go with. It is never more than two swaps take."""
        swap_s = min(self.swap_s, LONGEST_SWAP_S)
        if swap_s < SLOW_SWAP_S or self._decided_at is None or not self._gaps_s:
            return 0.0
        due_at = self._decided_at + median(self._gaps_s)
        return 0.0 if now + swap_s <= due_at else max(0.0, due_at + swap_s - now)
