"""What the leader makes of all the keepers' heartbeats, its own included: which are unwell, and which have
the latest commit.

A run goes on while a minority of keepers is lost, so nothing else would show that the next loss stops it.
This is only for people: no decision rests on it.
"""

from dataclasses import dataclass
from typing import Any

from headrace.core.messages import Heartbeat
from headrace.core.stored.records import Commit
from headrace.core.stored.redundancy import CommitCopies
from headrace.core.transfer.files import transfer_time_s

GRACE_S = 3.0  # outlasts a pause of 2 s, and a keeper's restart


@dataclass(slots=True)
class _Patient:
    heard_at: float
    well_at: float  # when it last told of no trouble
    level_at: float  # when it last had the latest commit, and kept up with the ledger
    heartbeat: Heartbeat | None = None


class KeeperHealth:
    """For one term. `now` is by the clock of `Peers`."""

    def __init__(self, keepers: int, now: float) -> None:
        self._keepers = [_Patient(now, now, now) for _ in range(keepers)]

    def survey(self, heard: dict[int, tuple[Heartbeat, float]], commit: Commit | None, segment: int) -> None:
        """`heard` has each keeper's last heartbeat and when it came. The rest is as it was last published."""
        for index, (heartbeat, at) in heard.items():
            keeper = self._keepers[index]
            has_moved = keeper.heartbeat is not None and heartbeat.noted > keeper.heartbeat.noted
            keeper.heartbeat, keeper.heard_at = heartbeat, max(at, keeper.heard_at)
            if not heartbeat.copy.trouble:
                keeper.well_at = keeper.heard_at
            if _has(heartbeat, commit) and (has_moved or heartbeat.noted >= segment):
                keeper.level_at = keeper.heard_at

    def copies(self, commit: Commit | None, now: float) -> CommitCopies | None:
        """A copy that cannot be read just now does not count."""
        if commit is None:
            return None
        places = (
            each.heartbeat.copy.place
            for each in self._keepers
            if each.heartbeat and _has(each.heartbeat, commit)
            if _state_of(each, commit, now) not in ("silent", "disk_hung")
        )
        return CommitCopies(commit.file.number, tuple(places))

    def describe(self, commit: Commit | None, now: float) -> list[dict[str, Any]]:
        """As `headrace.status` has them."""
        return [{"index": n, "state": _state_of(each, commit, now)} for n, each in enumerate(self._keepers)]


def _has(heartbeat: Heartbeat, commit: Commit | None) -> bool:
    return commit is None or commit.file.digest in heartbeat.copy.checkpoints


def _state_of(keeper: _Patient, commit: Commit | None, now: float) -> str:
    if now > keeper.heard_at + GRACE_S:
        return "silent"
    if keeper.heartbeat and keeper.heard_at > keeper.well_at + GRACE_S:
        return keeper.heartbeat.copy.trouble
    is_behind = keeper.heard_at > keeper.level_at + GRACE_S + transfer_time_s(
        commit.file.nbytes if commit else 0
    )
    return "behind" if is_behind else "ok"
