"""The one answer to how a run and its simulation stand: running, paused, finished, failed or unknown.

A close does not tell: a run is closed in the same way at its end, between two Slurm jobs, and by a launcher
that gives up. The launcher's record (exits.py) does, together with whether that launcher is still there, or
its job is still to come. `conclude` puts those together, and is pure. Attached runs, followers, `status` and
the launchers' exit statuses all go by it. watch/diagnosis.py adds what only the ledger knows, such as that
nothing was trained on.
"""

from collections.abc import Callable
from dataclasses import dataclass
from enum import StrEnum, auto

from msgspec.structs import replace

from headrace.client.close_detector import latest_pointer
from headrace.client.exits import (
    Exits,
    answering_for,
    handed_on,
    is_launched,
    is_reopening,
    is_stop_asked,
    last_launch,
    with_unseen_close,
)
from headrace.client.slurm_queue import QUEUE_AGE_S, was_any_queued
from headrace.core.settings.run import Run
from headrace.core.stored.records import FileRef, Phase

KILLED = "it was killed before it had seen its programs exit"
CUT_SHORT = "its launcher closed the run before the simulation had finished"
UNFED = "its training's job has gone, and no rank of the simulation's own is heard"


class RunState(StrEnum):
    RUNNING = auto()  # a launcher is at work on it
    PAUSED = auto()  # a job will go on with it
    FINISHED = auto()  # by itself, or at `headrace stop`
    FAILED = auto()
    UNKNOWN = auto()  # it is run by hand, or was interrupted, and only the user can say whether it goes on


@dataclass(frozen=True)
class SimulationApart:
    """The word of a job that only simulates."""

    failure: str | None  # empty if the simulation has finished, and None until it ends


@dataclass(frozen=True, kw_only=True)
class LaunchEvidence:
    phase: Phase | None  # on disk
    close: FileRef | None  # the final segment, if that phase is CLOSED
    record: Exits | None  # of the latest launch
    goes_on: bool  # as in `Lasting`
    is_launched: bool  # a launcher holds the directory's lock
    is_stop_asked: bool
    is_queued: Callable[[], bool | None]  # a job of the run's runs or waits. It costs a call to Slurm.
    apart: SimulationApart | None = None


@dataclass(frozen=True)
class RunOutcome:
    run: RunState
    simulation: RunState
    has_stream_ended: bool = False  # for good, though the simulation's exit may be yet to come
    why: str = ""  # the simulation has failed, or was interrupted
    exits: Exits | None = None  # that answer for the close. They are `final` once the run is decided.

    @property
    def goes_on(self) -> bool:
        """Whether more samples are to come, whatever close there has been."""
        return self.run in (RunState.RUNNING, RunState.PAUSED) and not self.has_stream_ended


def outcome_of(
    run: Run, queue_age_s: float = QUEUE_AGE_S, apart: SimulationApart | None = None
) -> RunOutcome:
    # A launcher writes its record before it moves the run on, and before it lets go of the lock.
    pointer, was_launched = latest_pointer(run), is_launched(run)
    record = last_launch(run)
    lasting = (record and record.lasting) or handed_on(run)
    if (later := latest_pointer(run)) and pointer and later.phase is not pointer.phase:
        return outcome_of(run, queue_age_s, apart)

    def is_queued() -> bool | None:
        assert record is not None
        jobs = {record.job, *(job for job, is_stopped in lasting.jobs.items() if not is_stopped)}
        return was_any_queued(run.directory, sorted(jobs), record.cluster, queue_age_s)

    seen = LaunchEvidence(
        phase=pointer.phase if pointer else None,
        close=pointer.segment if pointer and pointer.phase is Phase.CLOSED else None,
        record=record,
        goes_on=lasting.goes_on,
        is_launched=was_launched or is_launched(run),
        is_stop_asked=is_stop_asked(run.directory) or bool(record and lasting.jobs.get(record.job)),
        is_queued=is_queued,
        apart=apart,
    )
    return conclude(seen)


def conclude(seen: LaunchEvidence) -> RunOutcome:
    own = _by_the_runs_launcher(seen)
    if not (seen.apart and own.why) or (own.exits and own.exits.simulation):
        return own
    # The training's job has gone or given up, which does not end a simulation that has a job of its own.
    if (failure := seen.apart.failure) is None:
        return RunOutcome(own.run, RunState.UNKNOWN, False, UNFED, own.exits)
    return RunOutcome(own.run, RunState.FAILED if failure else RunState.FINISHED, True, failure, own.exits)


def _by_the_runs_launcher(seen: LaunchEvidence) -> RunOutcome:
    is_ending = seen.phase not in (None, Phase.RUNNING)
    if seen.record and seen.is_launched and not seen.record.final:
        return _under_launcher(seen, seen.record, is_ending)
    if not (exits := _record_that_holds(seen)):
        return RunOutcome(RunState.UNKNOWN, RunState.UNKNOWN, is_ending)
    # Slurm may requeue a job that was killed, which goes on unless the run has closed for good.
    awaits_job = exits.paused or (exits.job and not exits.final and (seen.goes_on or not is_ending))
    if awaits_job and not seen.is_stop_asked:
        if seen.is_queued() is not False:
            return RunOutcome(
                RunState.PAUSED, RunState.PAUSED, exits=replace(exits, paused=True, final=False)
            )
        why = f"job {exits.job} has left Slurm's queue before the simulation had finished"
        run = RunState.FAILED if seen.close else RunState.UNKNOWN
        exits = replace(exits, paused=False, final=True, gave_up=why)
        return RunOutcome(run, RunState.UNKNOWN, why=why, exits=exits)
    if not (is_ending or awaits_job or exits.is_simulating is False):
        return RunOutcome(RunState.UNKNOWN, RunState.UNKNOWN, why="its launcher has gone, and left it open")
    if _is_interrupted(exits, seen):
        run = RunState.FAILED if seen.close else RunState.UNKNOWN
        exits = exits if exits.final else replace(exits, final=True, gave_up=KILLED)
        return RunOutcome(run, RunState.UNKNOWN, why=CUT_SHORT, exits=exits)
    if exits.is_simulating and seen.is_stop_asked and (exits.paused or not exits.final):
        exits = replace(exits, is_simulating=False)
    simulation, why = _ended_simulation(exits)
    if not exits.final:
        exits = replace(exits, final=True, gave_up=KILLED)
    run = RunState.FAILED if why or exits.training or exits.gave_up else RunState.FINISHED
    return RunOutcome(run if seen.close else RunState.UNKNOWN, simulation, True, why, exits)


def _under_launcher(seen: LaunchEvidence, exits: Exits, is_ending: bool) -> RunOutcome:
    if not is_ending or is_reopening(exits, seen.close):
        return RunOutcome(RunState.RUNNING, RunState.RUNNING, exits=exits)
    if exits.job and seen.goes_on and not (seen.is_stop_asked or exits.gave_up):  # if it can requeue
        return RunOutcome(RunState.RUNNING, RunState.PAUSED, exits=exits)
    if exits.is_simulating and not exits.simulation:
        return RunOutcome(RunState.RUNNING, RunState.RUNNING, not _is_interrupted(exits, seen), exits=exits)
    simulation, why = _ended_simulation(exits)
    return RunOutcome(RunState.RUNNING, simulation, True, why, exits)


def _is_interrupted(exits: Exits, seen: LaunchEvidence) -> bool:
    """The stream has not ended for good, so attached runs wait for the next launch."""
    return bool(exits.is_interrupted and exits.is_simulating) and not (exits.simulation or seen.is_stop_asked)


def _record_that_holds(seen: LaunchEvidence) -> Exits | None:
    """None if the run has gone on by hand since."""
    if not (record := seen.record):
        return None
    if seen.close:
        return answering_for(seen.close, with_unseen_close(record, seen.close))
    return None if record.close or record.taken_over else record


def _ended_simulation(exits: Exits) -> tuple[RunState, str]:
    if why := exits.simulation or (CUT_SHORT if exits.is_simulating else ""):
        return RunState.FAILED, why
    has_word = exits.simulation is not None or exits.is_simulating is not None
    return RunState.FINISHED if has_word else RunState.UNKNOWN, ""
