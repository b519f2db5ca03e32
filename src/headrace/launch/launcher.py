"""The shell that both launchers share: it tells the lifecycle what is seen, and carries out the effects.

A subclass knows where processes run: local_launcher.py on this machine, and slurm/ on a job's nodes.
"""

import logging
import math
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Collection
from contextlib import suppress
from dataclasses import replace
from typing import Any

from headrace.client.exits import asked_stop, is_stop_asked
from headrace.client.outcome import RunState
from headrace.core.errors import HeadraceError
from headrace.core.messages import Ask, Stop
from headrace.core.settings.run import Run
from headrace.core.stored.records import Phase
from headrace.launch.attachment import Attachment
from headrace.launch.children import hold_stream
from headrace.launch.lifecycle import Lifecycle, gist
from headrace.launch.lifecycle_events import (
    AskTimeLeft,
    DismissTrainers,
    EndSimulations,
    LaunchEffect,
    LaunchEvent,
    LaunchRules,
    LaunchSeen,
    NoteFinished,
    NotePause,
    PassOnStop,
    ReleaseStream,
    SimulationId,
    SimulationStarted,
    StartSimulation,
    TellUser,
    TimeLeft,
)
from headrace.launch.members import MemberQueue
from headrace.launch.record import Launch
from headrace.transport.keepers import ask

log = logging.getLogger(__name__)

ANSWER_S, LOOK_EVERY_S = 1.0, 0.25


def live_status(run: Run) -> dict[str, Any]:
    """The leader's status, or an empty one if none answers. It never reads the ledger."""
    with suppress(HeadraceError, OSError):
        if answer := ask(run, Ask(), ANSWER_S).answer:
            return answer.status
    return {}


def unheard_ranks(failing: Collection[str]) -> str:
    """A feeder that is still failing at the close has lost its ranks' samples, of which no ledger knows."""
    feeder = min((name for name in failing if name.startswith("feeder")), default="")
    return feeder and f"{feeder} kept failing, so its ranks were not heard"


class Shell(ABC):
    """For any launcher, also one that only simulates."""

    lifecycle: Lifecycle
    queue: MemberQueue | None = None  # if it runs an ensemble

    @abstractmethod
    def start_simulation(self, member: SimulationId, restarts: int) -> bool:
        """False if there is no room for it now."""

    @abstractmethod
    def end_simulations(self, only_warn: bool) -> None:
        """Without waiting for their exits."""

    def time_left(self) -> TimeLeft:
        return TimeLeft(math.inf)

    def note_exits(self) -> None:  # noqa: B027
        """Called after each of the lifecycle's steps, before its effects."""

    def tell(self, event: LaunchEvent) -> None:
        events = [event]
        while events:
            effects = self.lifecycle.step(events.pop(0), time.monotonic())
            self.note_exits()  # before the run may close, in case the launcher does not live to see that
            events += filter(None, map(self.carry_out, effects))

    def carry_out(self, effect: LaunchEffect) -> LaunchEvent | None:
        """Returns the answer, if it has one."""
        match effect:
            case StartSimulation(member, restarts):
                return SimulationStarted(member) if self.start_simulation(member, restarts) else None
            case AskTimeLeft():
                return self.time_left()
            case EndSimulations(only_warn):
                self.end_simulations(only_warn)
            case NoteFinished(member) if self.queue is not None:
                self.queue.note_finished(member)
            case TellUser(level, text):
                log.log(level, "%s", text)
        return None


class Launcher(Shell):
    """One that has the run's keepers."""

    attachment: Attachment | None = None  # if its samples come from another run's simulation

    def begin(self, launch: Launch, rules: LaunchRules, members: int, simulates: bool) -> None:
        """Start the roles next, and then call `tick` until the lifecycle is over."""
        self.launch = launch
        launch.record.note(has_trainers=rules.counts["trainer"] > 0)
        rules = replace(rules, is_resumed=launch.record.exits.after_segment > 0)
        self.queue = queue = MemberQueue(self.run, members) if members else None
        if queue is None:
            self.lifecycle = Lifecycle(rules, [None] if simulates else None, time.monotonic())
        else:
            self.lifecycle = Lifecycle(rules, queue.to_run, time.monotonic(), queue.has_succeeded)
        # A job hears of its simulation's end, and so does an attached run.
        self._sees_simulation = simulates or rules.is_job or bool(self.attachment)
        hold_stream(self.run.directory, self._sees_simulation)
        self.note_simulating()

    @property
    def run(self) -> Run:
        return self.launch.run

    @abstractmethod
    def look(self) -> LaunchSeen:
        """What is seen of the processes and the leader. `tick` adds what the disk shows."""

    @abstractmethod
    def program_failures(self) -> tuple[str | None, str]:
        """The simulation's, or None if none has been started; and the trainers'."""

    @abstractmethod
    def dismiss_trainers(self) -> None:
        """Without waiting for their exits."""

    def tick(self) -> None:
        seen, launch = self.look(), self.launch  # first, so that no exit is later than the phase
        is_stopped = is_stop_asked(self.run.directory)
        if self.attachment:
            if launch.phase is Phase.RUNNING and launch.has_had_leader() and not is_stopped:
                self.attachment.ask_for_samples(self.run)
            seen = replace(seen, elsewhere=self.attachment.ending(is_fed=bool(seen.status.get("ranks"))))
        self.tell(
            replace(seen, phase=launch.phase, has_trained=launch.has_trained(), is_stop_asked=is_stopped)
        )

    def note_exits(self) -> None:
        self.launch.note(*self.program_failures(), self.members_that_exited_well())
        self.note_simulating()  # after its failure, if any
        self.launch.record.note(gave_up=gist(self.lifecycle.gave_up))

    def note_simulating(self, is_last_word: bool = False) -> None:
        if self._sees_simulation:
            is_all_ended = is_last_word and self.launch.phase not in (None, Phase.RUNNING)
            self.launch.record.note(is_simulating=self.lifecycle.is_simulating(is_all_ended))

    def await_shared_simulation(self, must_leave: Callable[[], bool]) -> None:
        """For an attached run that has closed: a stream that was stopped ends before its simulation does."""
        has_said = False
        while self.attachment and (first := self.attachment.outcome()).has_stream_ended:
            if first.simulation is not RunState.RUNNING or must_leave():
                return
            if not has_said:
                log.warning("Waiting for the first run's launcher to see its simulation exit")
            has_said = True
            time.sleep(LOOK_EVERY_S)

    def shared_failure(self, attachment: Attachment) -> str | None:
        """The simulation's, for an attached run. None leaves it to this run's own ledger."""
        if not (first := attachment.outcome()).has_stream_ended:
            return "" if self.lifecycle.seen.is_stop_asked else self.lifecycle.failures.get(None, "")
        return None if first.simulation is RunState.UNKNOWN else first.why

    def members_that_exited_well(self) -> Collection[int]:
        return () if self.queue is None else self.queue.exited_well

    def carry_out(self, effect: LaunchEffect) -> LaunchEvent | None:
        match effect:
            case ReleaseStream():
                hold_stream(self.run.directory, False)
            case NotePause():
                self.launch.record.hand_on(goes_on=True)
            case DismissTrainers():
                self.dismiss_trainers()
            case PassOnStop():
                self.carry_out(asked_stop(self.run.directory))
            case Stop():
                with suppress(HeadraceError, OSError):
                    ask(self.run, effect, ANSWER_S)
        return super().carry_out(effect)
