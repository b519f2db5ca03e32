"""The leader's answer to a trainer that asks to leave: whether its version is saved or undone.

Numbers go on through a restore, so a later commit alone does not show that a version is in the saved history.
And any trainer that leaves may be the last that could save a lost checkpoint again. So unless its commit was
made while it waited, it is let go only once the latest checkpoint has been read again (I16).
"""

from collections.abc import Callable

from headrace.core.messages import LeaveAnswer, Status
from headrace.core.messages.status import Leaver
from headrace.core.messages.trainers import VersionFate
from headrace.protocol.log.commit_log import CommitLog


class Leavers:
    def __init__(self, commit_log: CommitLog, has_looked: Callable[[float], bool]) -> None:
        """`has_looked` says whether the latest checkpoint has been read since a time."""
        self._commit_log, self._has_looked = commit_log, has_looked
        self.answers: dict[int, LeaveAnswer] = {}  # by trainer
        self._look_since: dict[Leaver, float | None] = {}  # None if its commit was still to come

    def survey(self, statuses: list[Status], is_checkpoint_missing: bool, now: float) -> None:
        before, self._look_since, self.answers = self._look_since, {}, {}
        for leaver in (leaver for status in statuses for leaver in status.node.leavers):
            fate = self._fate(leaver.version, leaver.state)
            since = self._look_since[leaver] = before.get(leaver, now if fate else None)
            if since is not None and fate in ("saved", "unknown"):
                if not self._has_looked(since):  # I16: a trainer goes only after a look at the checkpoint
                    continue
                fate = "damaged" if is_checkpoint_missing else fate
            if fate and not self._commit_log.is_leaving_pending:
                self.answers[leaver.trainer] = LeaveAnswer(leaver.version, leaver.state, fate)

    def _fate(self, version: int, state: int) -> VersionFate | None:
        """None while that version is neither committed nor undone."""
        commit_log = self._commit_log
        restored_at, checkpoint = commit_log.log_state.restore
        commit = commit_log.published.pointer.commit if commit_log.published else None  # as shown (C3)
        if (
            commit is None
            or commit.file.number < checkpoint
            or version > max(commit.file.number, restored_at)
        ):
            return None
        if version == restored_at or state in (commit.state, commit_log.states.get(checkpoint)):
            return "saved"
        if checkpoint < version < restored_at:  # I16: a later commit does not pass for an undone version's
            return "undone"
        on_record = commit.state if version == commit.file.number else commit_log.digest_on_record(version)
        if version < checkpoint or not on_record:  # only the ledger has the restores before the latest
            return "unknown"
        return "saved" if state in (0, on_record) else "outvoted"
