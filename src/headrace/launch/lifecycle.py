"""The life of one launch, as a pure machine: an event and the time go in, and effects come out.

`headrace run` and `headrace slurm` both follow it, through launcher.py.

    STARTING --> SIMULATING --> DRAINING --> OVER       the run closes by itself, or at `headrace stop`
        `------------`-------------`--> CLOSING --^     the launcher must leave, so it commits and closes

1. A process that fails is started again (supervisor.py). One that keeps failing stops no other.
2. A run is at a *dead end* when it can train no more: all its trainers, stagers or feeders keep failing, or
   most of its keepers, or its keepers report an error. No more of the simulation is started then, but what
   is running is left to finish, since its results are the user's whatever becomes of the model.
3. The launcher gives up when that has ended. Only a launch that has never trained gives up at once.
4. It commits before it gives up.

The launcher only reports what it saw. Whether that is a success is decided in watch/diagnosis.py.
"""

from collections import Counter, deque
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from enum import IntEnum, auto
from logging import ERROR, INFO, WARNING

from headrace.core.messages import Stop
from headrace.core.records import Phase, TrainOn
from headrace.launch.lifecycle_events import (
    AskTimeLeft,
    CloseEarly,
    EndSimulations,
    LaunchEffect,
    LaunchEvent,
    LaunchSeen,
    NoteFinished,
    NotePause,
    ReleaseStream,
    SimulationExit,
    SimulationId,
    SimulationStarted,
    StartSimulation,
    TellUser,
    TimeLeft,
)

HANDOVER_S = 3.0  # for feeders to report the last ranks' ends, before the launcher steps in
STOP_PATIENCE_S = 30.0  # how long draining may go without a new version before the rest is dropped
HOPELESS = 8  # members that fail with none finished, after which it must be the program that is wrong
UNLED_S = 15.0  # how long a closing goes on with no keeper in charge: enough for one to be restarted
ABANDON_S = 2.0  # how long somebody is kept waiting for the close of a run that has nothing to commit
LONGEST_CLOSING_S = 600.0  # that is shared out
EXIT_S = 10.0  # for a simulation that has been told to end
# The share of the time left by which each part of a closing must be over.
RESTART_FILE, DRAINING, BUSY_TRAINERS, EVERYTHING = 0.4, 0.6, 0.8, 0.9

LEFT_TO_FINISH = "The simulation is left to finish; `headrace stop`, or ending this launch, ends it sooner."
NO_KEEPERS = "Most keepers keep failing"


class LaunchStage(IntEnum):
    STARTING = auto()
    SIMULATING = auto()
    DRAINING = auto()
    CLOSING = auto()
    OVER = auto()  # the run has closed, or could not be closed


@dataclass(frozen=True, kw_only=True)
class LaunchRules:
    counts: Mapping[str, int]  # of each role's processes, and of the trainers
    roles_start_s: float  # the longest that the simulation is held back
    restarts: int = 0  # of a whole simulation that fails
    drain_s: float = 0.0  # in a closing
    warns: bool = False  # before a simulation is ended, it is warned and has time to write a restart file
    trains_on: bool = False  # run.toml asks for training after the drain
    # A job may be requeued, so it marks an early close as a pause. Its nodes are paid for, so it does not
    # train to the end on a simulation that has failed. Nobody waits at a terminal for it to give up.
    is_job: bool = False


def dead_end(failing: Mapping[str, str], counts: Mapping[str, int]) -> str:
    """Why the run can train no more, if so. `failing` has a complaint for each process, by its name."""
    for role, count in counts.items():
        complaints = [complaint for name, complaint in failing.items() if name.startswith(role)]
        if role == "keeper" and 2 * len(complaints) > count:
            return f"{NO_KEEPERS}: {complaints[0]}"
        if len(complaints) >= count > 0:
            return f"Every {role} keeps failing: {complaints[0]}"
    return ""


def gist(complaint: str) -> str:
    """What went wrong, without the advice and the log that follow it."""
    return complaint.partition("\n")[0].partition(": ")[0]


class Lifecycle:
    def __init__(
        self, rules: LaunchRules, to_run: Iterable[SimulationId] | None, now: float, has_worked: bool = False
    ) -> None:
        """`to_run` is None if others start the simulation. `has_worked`: a member has finished before."""
        self.stage, self.seen = LaunchStage.STARTING, LaunchSeen()
        self.running: set[SimulationId] = set()
        self.failures: dict[SimulationId, str] = {}  # of those whose latest start failed
        self.gave_up = ""  # why
        self.closing: Closing | None = None
        # What the run's end still had to do when it was cut short, which may be nothing. None if it was not.
        self.cut_short: str | None = None
        self._rules, self._has_worked, self._began_at = rules, has_worked, now
        self._owns_stream, self._waiting = to_run is not None, deque(to_run or ())
        self._starts, self._strikes = Counter[SimulationId](), Counter[SimulationId]()
        self._members_given_up = 0
        self._has_stream_ended, self._has_state = False, True
        self._told_of = ""  # the dead end
        self._stuck_since: float | None = None  # in a drain that will not end by itself

    @property
    def has_simulated(self) -> bool:
        return bool(self._starts)

    def step(self, event: LaunchEvent, now: float) -> list[LaunchEffect]:
        match event:
            case LaunchSeen():
                return list(self._look(event, now))
            case SimulationStarted(member):
                self._waiting.remove(member)
                self.running.add(member)
                self._starts[member] += 1
                self.failures.pop(member, None)
                return list(self._start_next())
            case CloseEarly():
                return list(self._close_early(event))
            case TimeLeft(seconds):
                return list(self._begin_closing(seconds, now))

    def find_ending(self, phase: Phase | None) -> None:
        """For a job that begins in that phase. Samples that a crash has lost do not by themselves fail it."""
        if phase is Phase.CLOSING:
            self.cut_short = "its programs had exited"
        elif phase is Phase.DRAINING:
            self.cut_short = self._work_left(has_samples=False)

    def _look(self, seen: LaunchSeen, now: float) -> Iterator[LaunchEffect]:
        self.seen = seen
        for ended in seen.exits:
            yield from self._judge(ended)
        if seen.phase is Phase.CLOSED:
            self.stage = LaunchStage.OVER
        elif self.stage is LaunchStage.CLOSING and self.closing:
            yield from self._go_on_closing(self.closing, now)
        elif self.stage < LaunchStage.CLOSING:
            yield from self._heed_dead_end()
        is_late = now >= self._began_at + self._rules.roles_start_s
        if self.stage is LaunchStage.STARTING and (seen.is_ready or is_late):
            self.stage = LaunchStage.SIMULATING
        if self.stage is LaunchStage.DRAINING:
            yield from self._see_to_the_drain(now)
        elif self.stage is LaunchStage.SIMULATING and self._owns_stream:
            yield from self._simulate()

    def _judge(self, ended: SimulationExit) -> Iterator[LaunchEffect]:
        member = ended.member
        self.running.discard(member)
        if self.closing and self.closing.is_pause:  # it was told to end, so its exit says nothing
            return
        may_restart = self.stage < LaunchStage.CLOSING and self.seen.phase is not Phase.CLOSED
        if ended.lost_a_node and may_restart:
            self._waiting.appendleft(member)
        elif ended.failure:
            self.failures[member] = ended.failure
            if may_restart:
                yield from self._strike(ended)
        # After a stop, a member's last samples were dropped, so it counts as not run.
        elif member is not None and self._is_open:
            self._has_worked = True
            yield NoteFinished(member)

    def _strike(self, ended: SimulationExit) -> Iterator[LaunchEffect]:
        self._strikes[ended.member] += 1
        if self._strikes[ended.member] <= self._rules.restarts:
            self._waiting.appendleft(ended.member)
            yield TellUser(WARNING, f"A start did not finish: {ended.failure}")
        elif ended.member is not None:
            # One member's failure stops no other, but a program that never works does.
            self._members_given_up += 1
            yield TellUser(ERROR, ended.complaint or ended.failure)
            if self._members_given_up >= HOPELESS and self._waiting and not self._has_worked:
                self._waiting.clear()
                so = "and none has finished, so no more are started."
                yield TellUser(ERROR, f"{self._members_given_up} members have failed {so}")
        elif self._rules.is_job:
            yield from self._close_early(CloseEarly(ended.complaint or ended.failure))

    @property
    def _is_open(self) -> bool:
        return self.seen.phase in (None, Phase.RUNNING) and self.seen.status.get("phase") in (None, "running")

    @property
    def _dead_end(self) -> str:
        return self.seen.status.get("error") or dead_end(self.seen.failing, self._rules.counts)

    def _heed_dead_end(self) -> Iterator[LaunchEffect]:
        why, seen = self._dead_end, self.seen
        cannot_stop = seen.status.get("error") and seen.is_stop_asked  # the close would never come
        if why and (cannot_stop or not (seen.has_trained and self.running)):
            yield from self._close_early(CloseEarly(why, has_state=seen.has_trained))
        elif why and gist(why) != self._told_of:
            yield TellUser(ERROR, f"{(seen.status.get('error') or gist(why)).rstrip('.')}. {LEFT_TO_FINISH}")
        self._told_of = gist(why)

    def _simulate(self) -> Iterator[LaunchEffect]:
        if self.running or (self._waiting and not self.seen.is_stop_asked):
            yield from self._start_next()
            return
        self.stage, self._has_stream_ended = LaunchStage.DRAINING, True
        yield TellUser(INFO, "The run has been stopped" if self._waiting else "The simulation has finished")
        yield ReleaseStream()

    def _start_next(self) -> Iterator[LaunchEffect]:
        if self._waiting and self._is_open and not (self.seen.is_stop_asked or self._dead_end):
            yield StartSimulation(self._waiting[0], self._starts[self._waiting[0]])

    def _see_to_the_drain(self, now: float) -> Iterator[LaunchEffect]:
        """Stop a run whose stream does not end with its ranks, or that no trainer is left to drain."""
        seen = self.seen
        if not seen.status or (seen.status["phase"] != "running" and seen.has_trainers):
            self._stuck_since = None
        elif self._stuck_since is None:
            self._stuck_since = now
        elif now >= self._stuck_since + HANDOVER_S:
            self._stuck_since = now
            # Trainers may take as long as they need, to start and over what is staged.
            yield Stop(None if seen.has_trainers else STOP_PATIENCE_S)

    def _close_early(self, why: CloseEarly) -> Iterator[LaunchEffect]:
        if self.stage is not LaunchStage.CLOSING and not self.closing:
            self.gave_up, self._has_state = why.failure, why.has_state
            self.stage = max(self.stage, LaunchStage.CLOSING)
            yield AskTimeLeft()

    def _begin_closing(self, seconds_left: float, now: float) -> Iterator[LaunchEffect]:
        is_ending = self._has_stream_ended or not self._is_open or self.seen.is_stop_asked
        is_pause = self._rules.is_job and not is_ending
        self.closing = Closing(self._rules, now, seconds_left, self._has_state, is_pause)
        if is_pause:
            yield NotePause()
            if self._rules.warns:
                yield EndSimulations(only_warn=True)

    def _go_on_closing(self, closing: "Closing", now: float) -> Iterator[LaunchEffect]:
        status = self.seen.status
        effects = closing.step(status, bool(self.running), now)
        # With our keepers down, whoever answered at their addresses would be somebody else's.
        is_unkept = closing.request and self._dead_end.startswith(NO_KEEPERS)
        if effects is None or is_unkept:
            self.stage = LaunchStage.OVER
            return
        ends_training = closing.request and not closing.request.drain
        is_cut = self._has_stream_ended and ends_training and status.get("phase") in ("running", "draining")
        if is_cut and not self.cut_short:
            self.cut_short = self._work_left(has_samples=status["samples"]["in_flight"] > 0)
        yield from effects

    def _work_left(self, has_samples: bool) -> str:
        if self._rules.trains_on:
            return "the run had trained on for as long as run.toml asks"
        return "the last samples were trained on" if has_samples else ""


class Closing:
    """Commits and closes the run in the time that a launcher has left.

    That time is shared out beforehand, so that nothing slow can take the commit's: not a simulation that is
    writing its restart file, not full buffers, and not a trainer that is busy with something else. If the run
    does not close in time it is left as after a crash, and can be resumed.
    """

    def __init__(
        self, rules: LaunchRules, now: float, left_s: float, has_state: bool, is_pause: bool
    ) -> None:
        self.is_pause = is_pause  # so the simulation is ended first
        self.request: Stop | None = None  # the latest
        self._rules, self._has_state = rules, has_state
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
            if self._ended_at is None and rules.warns and spent_s < RESTART_FILE * self._span_s:
                return []
            if self._ended_at is None:
                self._ended_at = now
                return [EndSimulations()]
            if now < self._ended_at + min(0.1 * self._span_s, EXIT_S):
                return []
        if self.request is None:
            self._drain_until = min(now + rules.drain_s, self._began_at + DRAINING * self._span_s)
        if self.request is None or (status and not status.get("error")):
            self._heard_at = now
        most_s = EVERYTHING * self._whole_s if self._has_state or rules.is_job else ABANDON_S
        if spent_s >= most_s or now > self._heard_at + UNLED_S:
            return None
        if status and not status["trainers"]:
            self._drain_until = now
        patience_s = self._span_s if rules.is_job else STOP_PATIENCE_S
        if not self._has_state:
            self.request = Stop(0.0, drain=False, deadline_s=0.0, train_on=TrainOn(0.0, 0))
        else:
            is_late = spent_s >= BUSY_TRAINERS * self._whole_s
            self.request = Stop(0.0 if is_late else patience_s, drain=now < self._drain_until)
        return [self.request]  # again and again, because a new leader has not heard it
