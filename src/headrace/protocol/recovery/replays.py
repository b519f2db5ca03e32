"""When no replica is left, new trainers make the lost versions again, in place of a restore (I20).

They load the last checkpoint as the version that had its state. From there on they are trainers that have
fallen behind: they apply the updates that stagers have kept (kept_updates.py), and each result is held
against the digest on record. If an update is gone, or a result differs, restores.py takes over.
"""

from headrace.core.messages import Snapshot, Status
from headrace.protocol.log.commit_log import CommitLog
from headrace.protocol.recovery.catch_up import can_load, has_update

MOST_REPLAYS = 8  # with no new version. Its updates or its weights may be what kills the trainers.


class Replays:
    def __init__(self, commit_log: CommitLog) -> None:
        """`commit_log` is only read."""
        self._commit_log = commit_log
        self.offered: Snapshot | None = None  # to the trainers that need one and can load it
        self._tries = (-1, 0)  # for which version, and how many

    @property
    def _start(self) -> Snapshot | None:
        """The checkpoint, as the latest version that has its state (I12)."""
        commit, (restored_at, _) = self._commit_log.pointer.commit, self._commit_log.log_state.restore
        return Snapshot(commit.file, max(commit.file.number, restored_at), commit.state) if commit else None

    @property
    def _tried(self) -> int:
        version, tries = self._tries
        return tries if version == self._commit_log.version else 0

    def has_updates(self, statuses: list[Status]) -> bool:
        """Whether one would save any version."""
        if self._tried >= MOST_REPLAYS:  # I20: no replay is tried for ever
            return False
        start = self._start
        return start is not None and any(has_update(each, start.version + 1) for each in statuses)

    def begin(self, statuses: list[Status]) -> Snapshot | None:
        """None if there can be none."""
        start = self._start
        if start and self.has_updates(statuses) and any(can_load(each, start) for each in statuses):
            self.offered, self._tries = start, (self._commit_log.version, self._tried + 1)
        return self.offered

    def rule_out(self) -> None:
        """For the current version."""
        self._tries = self._commit_log.version, MOST_REPLAYS

    def review(self, statuses: list[Status], is_of_use: bool) -> None:
        offered = self.offered
        if offered and not (
            is_of_use and offered == self._start and any(can_load(s, offered) for s in statuses)
        ):
            self.offered = None
