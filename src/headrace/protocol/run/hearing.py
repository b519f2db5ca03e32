"""Silence is a sign of a node's death only while others are heard (I17).

A leader that hears no stager and no feeder may be the one that is cut off. No round can be made then, so it
gains nothing by writing anybody off. It waits, and once somebody is heard each of the rest has its whole time
again. They may really have died together, so nobody is spared beyond `wait_for_node_s`.

Nor may that hold up a stop which has a deadline, or one that is asked of a run where all are silent already.
"""

from math import inf

from headrace.core.settings.config import Config
from headrace.core.stored.records import Phase
from headrace.protocol.log.commit_log import CommitLog


class Hearing:
    def __init__(self, commit_log: CommitLog, config: Config, now: float) -> None:
        self._commit_log, self._longest_s = commit_log, config.training.wait_for_node_s
        self._heard_at, self._heard_in = now, Phase.RUNNING
        self._deaf_until = -inf  # the end of the last time in which nobody was heard for so long:
        self._notable_s = config.run.lost_after_s / 2

    def hear(self, now: float) -> None:
        """Any stager or feeder."""
        if now - self._heard_at > self._notable_s:
            self._deaf_until = now
        self._heard_at, self._heard_in = now, self._commit_log.log_state.phase

    def excuses(self, silent_s: float, allowed_s: float, now: float) -> bool:
        """Whether a node that has been silent for longer than is allowed may yet be alive."""
        log_state = self._commit_log.log_state
        if log_state.phase is not Phase.RUNNING and (
            self._heard_in is Phase.RUNNING or log_state.stop_undo_at is not None
        ):
            return False
        is_deaf = now - self._heard_at > self._notable_s
        return silent_s < self._longest_s and (is_deaf or now - self._deaf_until < allowed_s)
