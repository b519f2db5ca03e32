"""The life of one launch, as a pure machine: an event and the time go in, and effects come out.

`headrace run` and `headrace slurm` both follow it, through launcher.py.

    STARTING --> SIMULATING --> DRAINING --> OVER       the run closes by itself, or at `headrace stop`
        `------------`-------------`--> CLOSING --^     the launcher must leave, so it commits and closes

1. A process that fails is started again (supervisor.py). One that keeps failing stops no other.
2. A run is at a *dead end* when it can train no more: all its trainers, stagers or feeders keep failing, or
   most of its keepers, or its keepers report an error. No more of the simulation is started then, but what
   is running is left to finish, since its results are the user's whatever becomes of the model.
3. The launcher gives up when that has ended, and, if it has trained, its trainers have had one more start.
4. It commits before it gives up.
5. Nor is a simulation ended for nodes that it does not run on. With most keepers' nodes lost, Headrace's
   processes regroup on the others. With every trainer node lost, the run stays open for a job that joins it.

The two sides may have a launcher each. The training's keeps the run, and ends the stream once the other has
ended. The simulation's is over when its simulation is, whatever the run does. But an ensemble's members can
wait, so they start only beside a training, and those whose samples a training's end has lost are run again.

The launcher only reports what it saw. Whether that is a success is decided in watch/diagnosis.py.
"""

import math
from collections import Counter, deque
from collections.abc import Iterable, Iterator, Mapping
from enum import IntEnum, auto
from logging import ERROR, INFO, WARNING

from headrace.core.messages import Stop
from headrace.core.settings.retraining import awaits_retrain
from headrace.core.stored.records import Phase
from headrace.launch.closing import Closing
from headrace.launch.lifecycle_events import (
    AskTimeLeft,
    CloseEarly,
    DismissTrainers,
    EndSimulations,
    LaunchEffect,
    LaunchEvent,
    LaunchRules,
    LaunchSeen,
    NoteFinished,
    NotePause,
    PassOnStop,
    Regroup,
    ReleaseStream,
    SimulationExit,
    SimulationId,
    SimulationStarted,
    StartSimulation,
    TellUser,
    TimeLeft,
    TrainingBegan,
)

HANDOVER_S = 3.0  # for feeders to report the last ranks' ends, before the launcher steps in
STOP_PATIENCE_S = 30.0  # how long draining may go without a new version before the rest is dropped
HOPELESS = 8  # members that fail with none finished, after which it must be the program that is wrong
REGROUP_S = 10.0  # between two tries
TRAINERS_START_S = 600.0  # for which a run with nothing to train on stays open for its first trainer

FINISHED = "The simulation has finished"
LEFT_TO_FINISH = "The simulation is left to finish; `headrace stop`, or ending this launch, ends it sooner."
MEND_THE_SCRIPT = ": mend the script, which is started again and again, or use `headrace retrain`"
NO_KEEPERS, NO_TRAINERS = "Most keepers keep failing", "Every trainer keeps failing"
NO_TRAINER_NODES = "Every trainer node has failed"
NO_TRAINING = "No trainer has come within --wait-s: submit the script with --only training, if you have not."


class LaunchStage(IntEnum):
    STARTING = auto()
    SIMULATING = auto()
    DRAINING = auto()
    CLOSING = auto()
    OVER = auto()  # the run has closed, or could not be closed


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
        # Members that were running as a training began. They are run again, but only once: a member may take
        # longer than a training job has.
        self._straddles, self._must_repeat = Counter[SimulationId](), set[SimulationId]()
        self._ready_at = now  # when the training was last seen
        self._has_stream_ended, self._has_state = False, True
        self._told_of = ""  # the dead end
        self._stuck_since: float | None = None  # in a drain that will not end by itself
        self._regroup_at = now
        self._failed_at = now  # a simulation elsewhere, if it is among the `failures`
        self._has_cut_stream = False
        self._is_interrupted = False
        self._pass_on_at: float | None = None  # a stop that is on record, unless the leader has heard it
        self._release_by: float | None = None  # while the stream is held open only for a first trainer

    @property
    def has_simulated(self) -> bool:
        return bool(self._starts)

    def is_simulating(self, is_all_ended: bool = False) -> bool:
        """As in `Exits`. `is_all_ended`: the stream is over, and so is whatever a stop had left running."""
        if self._has_cut_stream and not self.seen.is_stop_asked:
            return True
        return not is_all_ended and (not self._has_stream_ended if self.is_open else bool(self.running))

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
            case TrainingBegan():
                self._queue_anew(event)
                return []
            case CloseEarly():
                return list(self._close_early(event))
            case TimeLeft():
                return list(self._begin_closing(event, now))

    def find_ending(self, phase: Phase | None) -> None:
        """For a job that begins in that phase. Samples that a crash has lost do not by themselves fail it."""
        if phase is Phase.CLOSING:
            self.cut_short = "its programs had exited"
        elif phase is Phase.DRAINING:
            self.cut_short = self._work_left(has_samples=False)

    def _look(self, seen: LaunchSeen, now: float) -> Iterator[LaunchEffect]:
        self.seen, self._ready_at = seen, now if seen.is_ready else self._ready_at
        for ended in seen.exits:
            yield from self._judge(ended)
        if seen.phase is Phase.CLOSED:
            self.stage = LaunchStage.OVER
        elif self.stage is LaunchStage.CLOSING and self.closing:
            yield from self._go_on_closing(self.closing, now)
        elif self.stage < LaunchStage.CLOSING:
            yield from self._heed_lost_nodes(now) if self._lacks_nodes else self._heed_dead_end()
        is_late = now >= self._began_at + self._rules.roles_start_s
        if self.stage is LaunchStage.STARTING and (seen.is_ready or is_late or self.is_called_off):
            self.stage = LaunchStage.SIMULATING
            if self._rules.is_job and not self._owns_stream and not seen.status.get("ranks"):
                yield TellUser(INFO, "Waiting for the simulation's job; `headrace stop` ends that")
        if self.stage is LaunchStage.DRAINING:
            yield from self._see_to_the_drain(now)
        elif self.stage is LaunchStage.SIMULATING and self._owns_stream:
            yield from self._pass_on_stop(now)
            yield from self._simulate(now)
        elif self.stage is LaunchStage.SIMULATING:
            yield from self._follow_simulation(now)

    def _judge(self, ended: SimulationExit) -> Iterator[LaunchEffect]:
        member = ended.member
        self.running.discard(member)
        must_repeat = member in self._must_repeat
        if not ended.failure:  # after a failure it goes on from its restart files
            self._must_repeat.discard(member)
        if self._is_interrupted or (self.closing and self.closing.is_pause):
            return  # it was told to end, so its exit says nothing
        may_restart = self.stage < LaunchStage.CLOSING and self.seen.phase is not Phase.CLOSED
        if ended.lost_a_node and may_restart:
            self._waiting.appendleft(member)
        elif ended.failure:
            self.failures[member] = ended.failure
            if may_restart:
                yield from self._strike(ended)
        elif must_repeat:
            self._waiting.appendleft(member)
        # After a stop, a member's last samples were dropped, so it counts as not run.
        elif member is not None and self.is_open:
            self._has_worked = True
            yield NoteFinished(member)

    def _queue_anew(self, news: TrainingBegan) -> None:
        self._has_worked |= news.has_worked
        self._straddles.update(self.running - self._must_repeat)
        self._must_repeat |= {member for member in self.running if self._straddles[member] == 1}
        self._waiting = deque(
            member
            for member in news.to_run
            if member not in self.running
            and self._strikes[member] <= self._rules.restarts
            and (self._straddles[member] < 2 or member in self._waiting)
        )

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
    def is_open(self) -> bool:
        return self.seen.phase in (None, Phase.RUNNING) and self.seen.status.get("phase") in (None, "running")

    @property
    def is_called_off(self) -> bool:
        """Whether a stop has ended the training for which these members wait."""
        return self._rules.awaits_training and self.seen.is_stop_asked

    @property
    def _dead_end(self) -> str:
        return self.seen.status.get("error") or dead_end(self.seen.failing, self._rules.counts)

    @property
    def _lacks_nodes(self) -> bool:
        """Nodes that another job has added make up for the launcher's own. They leave as the run closes."""
        seen = self.seen
        has_no_stager = seen.status.get("phase") in ("running", "draining") and not seen.status.get("groups")
        return bool(seen.breakdown) or (seen.lacks_trainer_nodes and has_no_stager)

    def _heed_lost_nodes(self, now: float) -> Iterator[LaunchEffect]:
        breakdown = self.seen.breakdown
        if not self.running:
            yield TellUser(WARNING, breakdown or f"{NO_TRAINER_NODES}.")
            self._has_stream_ended |= self._owns_stream and not self._waiting
            could_go_on = breakdown or not self._has_stream_ended
            yield from self._close_early(CloseEarly("" if could_go_on else NO_TRAINER_NODES))
        elif breakdown and now >= self._regroup_at:
            self._regroup_at = now + REGROUP_S
            yield TellUser(WARNING, f"{breakdown} The simulation goes on, and the rest is started anew.")
            yield Regroup()
        elif not breakdown and self._told_of != NO_TRAINER_NODES:
            self._told_of = NO_TRAINER_NODES
            yield TellUser(
                ERROR, f"{NO_TRAINER_NODES}: submit the script again with --join. {LEFT_TO_FINISH}"
            )

    def _heed_dead_end(self) -> Iterator[LaunchEffect]:
        why, seen = self._dead_end, self.seen
        cannot_stop = seen.status.get("error") and seen.is_stop_asked  # the close would never come
        is_the_script = why.startswith(NO_TRAINERS)
        may_recover = is_the_script and seen.has_trained and seen.has_trainers and not self._waiting
        may_recover |= awaits_retrain(why)
        if why and (cannot_stop or not (self.running or may_recover)):
            yield from self._close_early(CloseEarly(why, has_state=seen.has_trained))
        elif why and gist(why) != self._told_of:
            trouble = (seen.status.get("error") or gist(why)).rstrip(".")
            yield TellUser(ERROR, f"{trouble}{MEND_THE_SCRIPT * is_the_script}. {LEFT_TO_FINISH}")
        self._told_of = gist(why)

    def _pass_on_stop(self, now: float) -> Iterator[LaunchEffect]:
        """`headrace stop` may reach no keeper, as from a login node, but its mark is seen here."""
        if not (self.seen.is_stop_asked and self.is_open and self._rules.keeps_run):
            self._pass_on_at = None
        elif self._pass_on_at is None:
            self._pass_on_at = now + HANDOVER_S
        elif now >= self._pass_on_at:
            self._pass_on_at = now + HANDOVER_S
            yield PassOnStop()

    def _simulate(self, now: float) -> Iterator[LaunchEffect]:
        if self.is_called_off:
            if not self.running:
                yield from self._end_stream("The run has been stopped")
        elif self._rules.awaits_training and not self.seen.is_ready:
            if not self.running and now >= self._ready_at + self._rules.roles_start_s:
                yield TellUser(WARNING, NO_TRAINING)
                yield from self._close_early(CloseEarly())
        elif self.running or (self._waiting and not self.seen.is_stop_asked):
            yield from self._start_next()
        else:
            yield from self._end_stream("The run has been stopped" if self._waiting else FINISHED)

    def _follow_simulation(self, now: float) -> Iterator[LaunchEffect]:
        ended, patience_s = self.seen.elsewhere, self._rules.successor_s
        if ended and ended.failure and not ended.is_for_good and not self.failures:
            self._failed_at = now
            limit = "" if patience_s == math.inf else f" within {patience_s:.0f} s, or this run is closed"
            yield TellUser(ERROR, f"The simulation has ended early ({ended.failure}): submit another{limit}.")
        self.failures = {None: ended.failure} if ended and ended.failure else {}
        if ended and not ended.failure:
            yield from self._end_stream("The stream has ended" if ended.is_for_good else FINISHED)
        elif ended and ended.is_for_good:
            yield from self._end_stream(f"The simulation has failed ({ended.failure})")
        elif ended and now >= self._failed_at + patience_s:
            yield from self._end_stream("No other simulation has come")
        elif self.seen.is_stop_asked and (self._rules.is_job or patience_s):  # no keeper may have heard it
            yield from self._end_stream("The run has been stopped")

    def _end_stream(self, why: str) -> Iterator[LaunchEffect]:
        self._has_stream_ended, rules = True, self._rules
        self.stage = LaunchStage.DRAINING if rules.keeps_run else LaunchStage.OVER
        yield TellUser(INFO, why)
        if rules.is_resumed and self._is_too_soon_for_trainers:
            self._release_by = self._began_at + TRAINERS_START_S
        elif rules.keeps_run:
            yield ReleaseStream()

    @property
    def _is_too_soon_for_trainers(self) -> bool:
        """With no sample to hold it up, the run would close before a trainer had been given its model."""
        seen, status = self.seen, self.seen.status
        is_held_up = status and (status["trainers"] or status["samples"]["in_flight"] > 0)
        return seen.has_trainers and not (
            seen.has_trained or is_held_up or seen.is_stop_asked or self.failures
        )

    def _start_next(self) -> Iterator[LaunchEffect]:
        is_in_vain = self.seen.is_stop_asked or self._dead_end or self._lacks_nodes
        if self._waiting and self.is_open and not is_in_vain:
            yield StartSimulation(self._waiting[0], self._starts[self._waiting[0]])

    def _see_to_the_drain(self, now: float) -> Iterator[LaunchEffect]:
        """Stop a run whose stream does not end with its ranks, or that no trainer is left to drain."""
        seen = self.seen
        if self._release_by is not None:
            if now >= self._release_by or not self._is_too_soon_for_trainers:
                self._release_by = None
                yield ReleaseStream()
        elif not seen.status or (seen.status["phase"] != "running" and seen.has_trainers):
            self._stuck_since = None
        elif self._stuck_since is None:
            self._stuck_since = now
        elif now >= self._stuck_since + HANDOVER_S and not awaits_retrain(seen.status.get("error")):
            self._stuck_since = now
            # Trainers may take as long as they need, to start and over what is staged.
            yield Stop(None if seen.has_trainers else STOP_PATIENCE_S)

    def _close_early(self, why: CloseEarly) -> Iterator[LaunchEffect]:
        if why.is_interrupt and not self._is_interrupted:
            self._is_interrupted = True
            yield from (EndSimulations(only_warn=True), DismissTrainers())
        if self.stage is not LaunchStage.CLOSING and not self.closing:
            self.gave_up, self._has_state = why.failure, why.has_state
            self.stage = max(self.stage, LaunchStage.CLOSING)
            yield AskTimeLeft()

    def _begin_closing(self, left: TimeLeft, now: float) -> Iterator[LaunchEffect]:
        is_ending = self._has_stream_ended or not self.is_open or self.seen.is_stop_asked
        is_pause, self._has_cut_stream = self._rules.is_job and not is_ending, not is_ending
        is_warned = self._rules.warns or left.is_notice
        self.closing = Closing(self._rules, now, left.seconds, self._has_state, is_pause, is_warned)
        if is_pause:
            yield NotePause()
            if is_warned:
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
        if DismissTrainers() in effects:
            yield TellUser(WARNING, "The close is still waiting, so the trainers are interrupted to commit.")
            if self._has_stream_ended and not self.cut_short:
                self.cut_short = "its trainers had finished"
        yield from effects

    def _work_left(self, has_samples: bool) -> str:
        if self._rules.trains_on:
            return "the run had trained on for as long as run.toml asks"
        return "the last samples were trained on" if has_samples else ""
