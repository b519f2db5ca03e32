"""The part of the lifecycle (lifecycle.py) in which a launcher that must leave closes its run early."""

from collections.abc import Mapping

from headrace.core.messages import Stop
from headrace.core.stored.records import TrainOn
from headrace.launch.lifecycle_events import DismissTrainers, EndSimulations, LaunchEffect, LaunchRules

BUSY_TRAINER_S = 30.0  # how long somebody at a terminal is kept waiting for a new version
UNLED_S = 15.0  # how long a closing goes on with no keeper in charge: enough for one to be restarted
ABANDON_S = 2.0  # how long somebody is kept waiting for the close of a run that has nothing to commit
LONGEST_CLOSING_S = 600.0  # that is shared out
EXIT_S = 10.0  # for a simulation that has been told to end
# The share of the time left by which each part of a closing must be over.
RESTART_FILE, DRAINING, BUSY_TRAINERS, EVERYTHING = 0.4, 0.6, 0.8, 0.9


class Closing:
    """Commits and closes the run in the time that a launcher has left.

    That time is shared out beforehand, so that nothing slow can take the commit's: not a simulation that is
    writing its restart file, not full buffers, and not a trainer that is busy with something else. If the run
    does not close in time it is left as after a crash, and can be resumed.
    """

    def __init__(
        self, rules: LaunchRules, now: float, left_s: float, has_state: bool, is_pause: bool, is_warned: bool
    ) -> None:
        """`is_warned`: the simulation has had a signal, and may be writing its restart file."""
        self.is_pause = is_pause  # so the simulation is ended first
        self.request: Stop | None = None  # the latest
        self.has_dismissed_trainers = False
        self._rules, self._has_state, self._is_warned = rules, has_state, is_warned
        self._began_at, self._span_s = now, min(left_s, LONGEST_CLOSING_S)
        self._whole_s = left_s  # only the job's own limit may cut the wait for the commit short
        self._ended_at: float | None = None  # the simulation
        self._heard_at = self._drain_until = now

    @property
    def leave_at(self) -> float:
        """Until then, trainers may finish their work after the close."""
        return self._began_at + EVERYTHING * self._span_s

    def step(
        self, status: Mapping[str, object], is_simulating: bool, now: float
    ) -> list[LaunchEffect] | None:
        """None once there is no hope of a close."""
        rules, spent_s = self._rules, now - self._began_at
        if self.is_pause and is_simulating:
            if self._ended_at is None and self._is_warned and spent_s < RESTART_FILE * self._span_s:
                return []
            if self._ended_at is None:
                self._ended_at = now
                return [EndSimulations()]
            if now < self._ended_at + min(0.1 * self._span_s, EXIT_S):
                return []
        if not rules.keeps_run:
            return None
        if self.request is None:
            self._drain_until = min(now + rules.drain_s, self._began_at + DRAINING * self._span_s)
        if self.request is None or (status and not status.get("error")):
            self._heard_at = now
        most_s = EVERYTHING * self._whole_s if self._has_state or rules.is_job else ABANDON_S
        if spent_s >= most_s or now > self._heard_at + UNLED_S:
            return None
        if status and not status["trainers"]:
            self._drain_until = now
        patience_s = self._span_s if rules.is_job else BUSY_TRAINER_S
        if not self._has_state:
            self.request = Stop(0.0, drain=False, deadline_s=0.0, train_on=TrainOn(0.0, 0))
        else:
            is_late = spent_s >= BUSY_TRAINERS * self._whole_s
            self.request = Stop(0.0 if is_late else patience_s, drain=now < self._drain_until)
        is_overdue = spent_s >= DRAINING * self._whole_s and status.get("waiting_for")
        if is_overdue and not self.has_dismissed_trainers:  # one that is busy elsewhere commits as it exits
            self.has_dismissed_trainers = True
            return [DismissTrainers(), self.request]
        return [self.request]  # again and again, because a new leader has not heard it
