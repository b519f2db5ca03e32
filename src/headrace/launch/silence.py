"""Restarts a trainer that has made no call for `training.hung_after_s`. Both launchers use it.

Silence cannot tell a hang from a long validation, so a trainer is not simply killed. It is interrupted, as by
Ctrl-C: one that can still run Python prints where it stood, commits its version and exits. A team holds the
first interrupt until its next call, so a second follows, and with it a request for every thread's stack. Only
a trainer that answers neither is killed. Each time, that trainer's limit doubles, so work that is only slow
gets done in the end.

A wait for samples or for the run is a call. Nothing is timed before a trainer joins, or after it leaves.
"""

import logging
import signal
from contextlib import suppress

from headrace.client.exits import PULSES
from headrace.core.settings.config import TrainingSettings
from headrace.core.stored.records import Phase
from headrace.launch.supervisor import Child, Supervisor

log = logging.getLogger(__name__)

LATE_LOOK_S = 2.0  # a look that is later still was frozen, probably with the trainer, as in a suspended job


class Silence:
    """One trainer's, as a pure machine."""

    def __init__(self, settings: TrainingSettings, now: float) -> None:
        self.limit_s = settings.longest_silence_s
        self.every_s = self.limit_s / PULSES  # between looks, and between the trainer's pulses
        self.looked_at = now
        self._grace_s = min(self.limit_s, settings.leave_timeout_s)  # from the first interrupt to the kill
        self._start, self._pulse = 0, 0  # as last seen
        self._silent_s = 0.0  # since the last pulse or signal
        self._signals: list[signal.Signals] = []  # that are still to be sent, once it has been interrupted
        self._interrupted_at = now

    @property
    def is_interrupted(self) -> bool:
        return bool(self._signals)

    def look(self, start: int, pulse: int, now: float) -> signal.Signals | None:
        """`start` counts the trainer's starts. `pulse` changes with its calls, and is 0 if none is due."""
        passed_s, self.looked_at = min(now - self.looked_at, self.every_s + LATE_LOOK_S), now
        is_calling = bool(pulse) and pulse != self._pulse
        has_carried_on = is_calling and now > self._interrupted_at + 2 * self._grace_s
        if start != self._start or has_carried_on:
            self._signals = []
        self._start, self._pulse = start, pulse
        self._silent_s = 0.0 if is_calling or not (pulse or self._signals) else self._silent_s + passed_s
        if self._silent_s < (self._grace_s / 2 if self._signals else self.limit_s + self.every_s):
            return None
        if not self._signals:
            self._signals = [signal.SIGINT, signal.SIGINT, signal.SIGKILL]
            self._interrupted_at, self.limit_s = now, 2 * self.limit_s
        self._silent_s = 0.0
        return self._signals.pop(0)


class SilenceWatch:
    def __init__(self, settings: TrainingSettings, supervisor: Supervisor) -> None:
        self._settings, self._supervisor = settings, supervisor
        self._silences: dict[str, Silence] = {}  # by the trainer's mark, which is new with a retrain

    def look(self, now: float) -> None:
        trainers = [child for child in self._supervisor.children.values() if child.is_trainer]
        trainers = [child for child in trainers if not child.has_terminal]  # it may stand at a breakpoint
        self._silences = {
            child.mark: self._silences.get(child.mark) or Silence(self._settings, now) for child in trainers
        }
        for child in trainers:
            silence = self._silences[child.mark]
            if now >= silence.looked_at + silence.every_s:
                self._look_at(child, silence, now)

    def _look_at(self, child: Child, silence: Silence, now: float) -> None:
        start, limit_s, was_interrupted = child.starts, silence.limit_s, silence.is_interrupted
        number = silence.look(start, _pulse_of(child), now)
        if number and self._supervisor.phase() in (Phase.RUNNING, Phase.DRAINING):
            if not was_interrupted:
                log.warning(
                    "%s has made no call for %.0f s, so it is restarted: %s shows where it stood. "
                    "If it was only busy, raise training.hung_after_s.",
                    child.name,
                    limit_s,
                    child.log,
                )
            elif number == signal.SIGINT:  # not with the first, as reading busy threads' stacks can crash
                self._supervisor.ask_for_stacks(child)
            self._supervisor.interrupt(child, start, number)
        elif was_interrupted and not (number or silence.is_interrupted):
            child.is_interrupted = False


def _pulse_of(child: Child) -> int:
    """See trainer/loop/pulse.py. Only a change counts, since a file server has a clock of its own."""
    with suppress(OSError):
        return child.joined_file.stat().st_mtime_ns if child.process else 0
    return 0
