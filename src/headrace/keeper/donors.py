"""Who helps whom to catch up. Each donor serves a few, so a crowd of joiners grows fivefold at each step."""

from collections import Counter, deque
from collections.abc import Callable

from headrace.core.messages import Status
from headrace.core.records import Head

MAX_PER_DONOR = 4


class Donors:
    """Spreads the stagers that must catch up over those that can help, nearest first."""

    def __init__(self, statuses: dict[int, Status], head: Head) -> None:
        self._statuses, self._head = statuses, head
        self._load: Counter[int] = Counter()
        # Those who can give an update, or with 0 a snapshot, and have room; None if nobody can.
        self._free: dict[int, deque[int] | None] = {}
        self._oldest = min((status.version for status in statuses.values()), default=0)

    def of_update(self, asker: Status, mates: list[Status]) -> int | None:
        """0 if nobody has it; None if those that do are busy."""
        lacks = asker.lacks
        return self._pick(lacks, lambda s: _has(s, lacks) and s.lacks != lacks, mates, self._too_old(asker))

    def of_snapshot(self, asker: Status, mates: list[Status]) -> int | None:
        """0 for the checkpoint, if that is the current state and no trainer has it yet."""
        decision, commit = self._head.decision, self._head.commit
        saved = decision and commit and commit.file.number in (decision.version, decision.restores)
        version = decision.version if decision else -1
        donor = self._pick(
            0, lambda s: s.replicas > 0 and s.version == version, [asker, *mates], 0 if saved else None
        )
        if donor == 0:
            self._load[0] += 1
        return None if donor == 0 and self._load[0] > MAX_PER_DONOR else donor

    def _too_old(self, asker: Status) -> int | None:
        """The newest update may be held by stagers that have not had time to say so."""
        decision = self._head.decision
        newest = decision is not None and decision.restores is None and asker.lacks == decision.version
        return None if newest and self._oldest < asker.lacks else 0

    def _pick(
        self, what: int, able: Callable[[Status], bool], near: list[Status], otherwise: int | None
    ) -> int | None:
        if what not in self._free:  # once for all who ask, or a crowd of joiners would cost its square
            self._free[what] = deque(s.stager for s in self._statuses.values() if able(s)) or None
        if (free := self._free[what]) is None:
            return otherwise
        while free and self._load[free[0]] >= MAX_PER_DONOR:
            free.popleft()
        mates = (s.stager for s in near if able(s) and self._load[s.stager] < MAX_PER_DONOR)
        if donor := next(mates, free[0] if free else None):
            self._load[donor] += 1
        return donor


def _has(status: Status, version: int) -> bool:
    first, last = status.log
    return first <= version <= last or version in status.older
