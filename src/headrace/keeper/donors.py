"""Who helps whom to catch up. Each donor serves a few, so a crowd of joiners grows fivefold at each step."""

from collections import Counter
from collections.abc import Callable

from headrace.core.messages import Status
from headrace.core.records import Head

MAX_PER_DONOR = 4


class Donors:
    """Spreads the stagers that must catch up over those that can help, nearest first."""

    def __init__(self, statuses: dict[int, Status], head: Head) -> None:
        self._statuses, self._head = statuses, head
        self._load: Counter[int] = Counter()

    def of_update(self, asker: Status, mates: list[Status]) -> int | None:
        """0 if nobody has it; None if those that do are busy."""
        return self._pick(
            lambda s: s.log[0] <= asker.lacks <= s.log[1] and s is not asker, mates, self._too_old(asker)
        )

    def of_snapshot(self, asker: Status, mates: list[Status]) -> int | None:
        """0 for the checkpoint, if that is the current state and no trainer has it yet."""
        decision, commit = self._head.decision, self._head.commit
        saved = decision and commit and commit.file.number in (decision.version, decision.restores)
        version = decision.version if decision else -1
        donor = self._pick(
            lambda s: s.replicas > 0 and s.version == version, [asker, *mates], 0 if saved else None
        )
        if donor == 0:
            self._load[0] += 1
        return None if donor == 0 and self._load[0] > MAX_PER_DONOR else donor

    def _too_old(self, asker: Status) -> int | None:
        """The newest update may be held by stagers that have not had time to say so."""
        decision = self._head.decision
        newest = decision is not None and decision.restores is None and asker.lacks == decision.version
        return None if newest and any(s.version < asker.lacks for s in self._statuses.values()) else 0

    def _pick(self, able: Callable[[Status], bool], near: list[Status], otherwise: int | None) -> int | None:
        anyone = False
        for candidates in (near, self._statuses.values()):
            for status in candidates:
                if able(status):
                    anyone = True
                    if self._load[status.stager] < MAX_PER_DONOR:
                        self._load[status.stager] += 1
                        return status.stager
        return None if anyone else otherwise
