"""`Situation`, the figures that a diagnosis rests on, and `Finding`, the form of its conclusions."""

from dataclasses import dataclass
from functools import cached_property
from typing import Any, NamedTuple

from headrace.client.exits import Exits
from headrace.core.monitoring.metrics import ACTIVITIES, CurrentState, SinceOpened
from headrace.core.settings.config import Config
from headrace.core.stored.records import Commit, Reason
from headrace.protocol.log.log_state import FinalAttendance
from headrace.watch.panels import Cell


class Finding(NamedTuple):
    code: str  # docs/troubleshooting.md has an entry for each
    what: str
    evidence: str
    advice: str


@dataclass
class Situation:
    """Shares are of the last few steps or seconds or, for a finished run, of all of it."""

    status: dict[str, Any]
    current: CurrentState
    grid: list[list[Cell]]
    config: Config
    since_opened: SinceOpened
    exits: Exits | None  # if the run has closed under a launcher
    attendance: FinalAttendance | None = None  # if it has closed
    commit: Commit | None = None  # the latest
    diverging: dict[str, Any] | None = None  # see diverging.py, as for the next
    overflowed: dict[str, Any] | None = None

    @property
    def finished(self) -> bool:
        return bool(self.status["phase"] == "closed")

    @property
    def is_decided(self) -> bool:
        """Whether the run has closed, and no launcher has an exit to wait for or means to open it again."""
        return self.finished and (self.exits is None or self.exits.final)

    @property
    def is_trained(self) -> bool:
        """Whether the last checkpoint's history has an update. An older run tells only by its counts."""
        has_updates = self.commit.has_updates if self.commit else None
        return bool(self.status["samples"]["used"]) if has_updates is None else has_updates

    @cached_property
    def trainers(self) -> list[Cell]:
        return [cell for group in self.grid for cell in group if cell["state"] != "gone"]

    def in_state(self, state: str) -> list[Cell]:
        return [cell for group in self.grid for cell in group if cell["state"] == state]

    def count(self, key: str) -> int:
        return max(0, self.current.lately.counts.get(key, 0))

    @property
    def offered(self) -> int:
        """What came after a stop says nothing of the run's pace."""
        return max(0, self.count("offered") - self.count(f"dropped/{Reason.RUN_ENDED}"))

    def dropped(self, *reasons: Reason) -> float:
        """As a share of what was offered."""
        dropped = sum(self.count(f"dropped/{reason}") for reason in reasons)
        return min(1.0, dropped / self.offered) if self.offered else float(dropped > 0)

    @cached_property
    def time_shares(self) -> dict[str, float]:
        """Where the trainers' time goes. All are 0 while none has been measured."""
        spent_s = self.current.lately.spent_s
        total_s = sum(spent_s.values())
        return {what: spent_s.get(what, 0.0) / total_s if total_s > 0 else 0.0 for what in ACTIVITIES}

    @property
    def spare_share(self) -> float:
        """The share of the trainers' time that more fresh samples could have filled."""
        return self.time_shares["starved"] + self.time_shares["replaying"]


def plural(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"


def few(names: list[str]) -> str:
    """Names for a sentence, however many there are."""
    if len(names) > 3:
        return f"{', '.join(names[:2])} and {len(names) - 2:,} more"
    return " and ".join(filter(None, [", ".join(names[:-1]), names[-1]]))
