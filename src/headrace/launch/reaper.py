"""The reaper: once the run has closed, it waits for the user's processes that took part and ends the others.

A trainer may go on to evaluate its model, and a rank to write its own output: those are waited for.
But a trainer that was still starting would wait for a stager for ever, and a simulation that was
stopped from outside might never end. The commit pointer of a closed run tells them apart. Every node of a job
comes to `reap` at once, so none may read the ledger. Only a local launcher, which alone has ranks, does.
"""

import logging
import math
import time
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.client.close_detector import latest_pointer
from headrace.client.exits import NAMES_VARIABLE, chosen_names
from headrace.core.config import SimulationSettings
from headrace.core.ensemble import MEMBER_VARIABLE
from headrace.core.errors import HeadraceError
from headrace.core.records import CommitPointer
from headrace.core.run import Run
from headrace.launch.supervisor import Child, Supervisor
from headrace.ledger.fold import Summary
from headrace.ledger.ledger import Ledger
from headrace.ledger.members import lives_since
from headrace.ledger.source import Source, await_keepers
from headrace.protocol.log.log_state import FinalAttendance
from headrace.ring.notes import all_notes

log = logging.getLogger(__name__)

GRACE_S = 3.0
IDLE_S = 20.0  # a process that missed the close, say while paused, is ended after idling this long
BUSY_SHARE = 0.05
LOOK_EVERY_S = 1.0
CLOSING_S = 10.0  # from when feeders take no more rings, until the launcher has seen the close
LEFT_BEHIND = (
    "%s has exited, but has left busy processes behind, which are waited for. If they are daemons that will "
    "never end, run `kill %s`, and start them outside the run next time."
)


class LateStarts:
    """Watches for a driver that was between two members at the close, and so looked as if it had finished."""

    def __init__(self, run: Run) -> None:
        self._run, settings = run, run.config.simulation
        # Only a driver that goes from member to member can be between two ranks that nobody has declared.
        self._may_drive = settings.ranks_per_member and not settings.ranks
        self._earlier = self._noted(written_before=time.time() - CLOSING_S)

    def ranks(self) -> set[int]:
        """A rank that opens a Producer now finds no feeder, and says so in a note."""
        return {rank for rank, _ in self._noted() - self._earlier}

    def is_any_unfinished(self) -> bool:
        attendance = _attendance(latest_pointer(self._run)) if (late := self.ranks()) else None
        return bool(attendance and attendance.unfinished_ranks(0, late))

    def _noted(self, written_before: float = math.inf) -> set[tuple[int, int]]:
        notes = all_notes(self._run.directory, written_before) if self._may_drive else []
        return {(note.rank, note.incarnation) for note in notes if note.rank is not None}


def reap(supervisor: Supervisor, run: Run, after_segment: int = 0) -> None:
    """Wait for or end every process, and return when none is left. Its ranks began after that segment."""
    supervisor.stop_restarting()
    late_starts = LateStarts(run)
    if not _left_after(supervisor, GRACE_S):
        return
    attendance = _attendance(Source(run, await_keepers(run)).pointer)
    simulations = [child for child in supervisor.at_work() if "HEADRACE_RANKS" in child.env]
    if attendance and simulations and (summary := _summary(run)):
        if after_segment:
            attendance = _without_earlier_launches(attendance, summary, after_segment)
        for child in _still_setting_up(simulations, summary, after_segment, run.config.simulation):
            supervisor.end(child)
    measured: dict[str, tuple[float, float]] = {}  # by name: when, and its processor time by then
    told_of: set[str] = set()
    while left := _left_after(supervisor, LOOK_EVERY_S if measured else 0.0):
        late = late_starts.ranks()
        for child in left:
            now = time.monotonic()
            if child.name not in measured:
                measured[child.name] = now, supervisor.cpu_s(child)
            since, before_s = measured[child.name]
            if not _did_its_part(child, attendance, run.config.simulation, late):
                supervisor.end(child)
            elif now >= since + IDLE_S:
                measured[child.name] = now, (cpu_s := supervisor.cpu_s(child))
                if abs(cpu_s - before_s) < BUSY_SHARE * IDLE_S:
                    _end_idle(supervisor, child)
                elif child.name not in told_of and (pids := supervisor.left_behind(child)):
                    told_of.add(child.name)
                    log.warning(LEFT_BEHIND, child.name, " ".join(map(str, pids)))


def have_ranks_finished(run: Run, member: int | None, after_segment: int) -> bool:
    """For a batch script: whether a simulation that began after that segment has closed all its Producers.

    The attendance also has the ranks of earlier starts, so the ledger has the last word.
    """
    settings, attendance = run.config.simulation, _attendance(latest_pointer(run))

    def is_its(rank: int) -> bool:
        return member is None or settings.member_of(rank) == member

    if (summary := _summary(run)) and attendance:
        attendance = _without_earlier_launches(attendance, summary, after_segment)
    if attendance and any(map(is_its, attendance.unfinished_ranks(settings.ranks))):
        return False
    if summary is None:
        return True  # it is given the benefit of the doubt
    lives = lives_since(summary, lambda rank: after_segment if is_its(rank) else math.inf)
    return {life.ending for life in lives.values()} == {"finished"}


def _left_after(supervisor: Supervisor, seconds: float) -> list[Child]:
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if any(child.process for child in supervisor.children.values()):
            time.sleep(0.02)
        elif supervisor.at_work():  # which reads all of /proc
            time.sleep(0.2)
        else:
            return []
    return supervisor.at_work()


def _attendance(pointer: CommitPointer | None) -> FinalAttendance | None:
    return FinalAttendance.unpack(pointer.attendance) if pointer and pointer.attendance else None


def _summary(run: Run) -> Summary | None:
    with suppress(HeadraceError):
        return Source.with_records(run, at_hand=True).follow(Ledger.of).summary
    return None


def _without_earlier_launches(
    attendance: FinalAttendance, summary: Summary, after_segment: int
) -> FinalAttendance:
    """A rank that was open as an earlier launch ended is not running in this one."""
    now = lives_since(summary, lambda rank: after_segment)
    running = BitMap(rank for rank in BitMap.deserialize(attendance.running_ranks) if rank in now)
    return replace(attendance, running_ranks=running.serialize())


def _still_setting_up(
    simulations: list[Child], summary: Summary, after_segment: int, settings: SimulationSettings
) -> list[Child]:
    """Those that opened Producers only in an earlier launch, or all if none has opened one in this.

    The attendance may have them as finished, or not at all. Beside ranks that put, one that never has is not
    setting up: it may be writing the simulation's own output.
    """
    ever, now = summary.latest_lives(), lives_since(summary, lambda rank: after_segment)
    if not now:
        return simulations
    return [c for c in simulations if _plays_any(c, ever, settings) and not _plays_any(c, now, settings)]


def _plays_any(simulation: Child, ranks: Collection[int] | BitMap, settings: SimulationSettings) -> bool:
    env = simulation.env
    first = int(env.get(MEMBER_VARIABLE, 0)) * settings.ranks_per_member
    if "HEADRACE_RANK" in env and settings.ranks_per_member and MEMBER_VARIABLE not in env:
        # It may be a driver that goes from member to member, so its place in each of them counts.
        return any(rank % int(env["HEADRACE_RANKS"]) == int(env["HEADRACE_RANK"]) for rank in ranks)
    if "HEADRACE_RANK" in env:
        return first + int(env["HEADRACE_RANK"]) in ranks
    if MEMBER_VARIABLE in env:  # it started all of that member's ranks
        return any(rank in ranks for rank in range(first, first + settings.ranks_per_member))
    return bool(ranks)


def _end_idle(supervisor: Supervisor, child: Child) -> None:
    log.warning("Ending %s, which has been idle for %.0f s since the close.", child.name, IDLE_S)
    supervisor.end(child)
    if child.ended:  # by doing its part, it has made up for an earlier start's failure
        child.failed_with = 0


def _did_its_part(
    child: Child, attendance: FinalAttendance | None, settings: SimulationSettings, late: set[int]
) -> bool:
    """`late` has the ranks that have lately started with no feeder."""
    if child.is_role:
        return False
    if attendance is None:  # with no closed commit pointer in sight, it is given the benefit of the doubt
        return True
    if "HEADRACE_RANKS" in child.env:
        return not _plays_any(child, attendance.unfinished_ranks(settings.ranks, late), settings)
    started = time.time() - (time.monotonic() - child.started_at)
    names = [child.env["HEADRACE_NAME"], *chosen_names(Path(child.env[NAMES_VARIABLE]))]
    return any(attendance.trained_at.get(name, 0.0) > started for name in names)
