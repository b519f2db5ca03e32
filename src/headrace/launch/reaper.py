"""The reaper: once the run has closed, it waits for the user's processes that took part and ends the others.

A trainer may go on to evaluate its model, and a rank to write its own output: those are waited for, however
long they take and however idle they look. But a trainer that was still starting would wait for a stager for
ever, and a simulation that was stopped from outside might never end. A trainer says when it has reached its
stager, and the commit pointer of a closed run tells of the ranks. Every node of a job comes to `reap` at
once, so none may read the ledger. Only a local launcher, which alone has ranks, does.
"""

import logging
import math
import time
from collections.abc import Callable, Collection
from contextlib import suppress
from functools import cached_property

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.client.close_detector import latest_pointer
from headrace.client.exits import joined_processes
from headrace.core.errors import HeadraceError
from headrace.core.settings.config import SimulationSettings
from headrace.core.settings.ensemble import MEMBER_VARIABLE
from headrace.core.settings.run import Run
from headrace.core.stored.records import CommitPointer
from headrace.launch.supervisor import Child, Supervisor
from headrace.ledger.fold import Summary
from headrace.ledger.ledger import Ledger
from headrace.ledger.members import lives_since
from headrace.ledger.source import Source, await_keepers
from headrace.protocol.log.log_state import FinalAttendance
from headrace.ring.notes import all_notes
from headrace.transport.process_tree import ProcessStat

log = logging.getLogger(__name__)

GRACE_S = 3.0
IDLE_S = 20.0  # after which it says whom it waits for, and ends those that cannot be at work
BUSY_SHARE = 0.05
LOOK_EVERY_S = 1.0
CLOSING_S = 10.0  # from when feeders take no more rings, until the launcher has seen the close
LEFT_BEHIND = (
    "%s has exited, but has left busy processes behind, which are waited for. If they are daemons that will "
    "never end, run `kill %s`, and start them outside the run next time."
)
STILL_THERE = "The run has closed, and %s is waited for. If it will never exit, run `kill %s`."


class LateStarts:
    """Watches for a driver that was between two members at the close, and so looked as if it had finished."""

    def __init__(self, run: Run, after_segment: int) -> None:
        self._run, self._after_segment = run, after_segment
        self._may_drive = run.config.simulation.ranks_per_member > 0
        self._earlier = self._noted(written_before=time.time() - CLOSING_S)

    def ranks(self) -> set[int]:
        """Those that have not finished. A rank that opens a Producer now finds no feeder, and notes that."""
        late = {rank for rank, _ in self._noted() - self._earlier if rank < 1 << 31}
        return late and late - self._ended

    @cached_property
    def _ended(self) -> set[int]:
        """In this launch: the driver may be repeating an earlier one's members."""
        if summary := _summary(self._run):
            lives = lives_since(summary, lambda rank: self._after_segment)
            return {rank for rank, life in lives.items() if life.ending}
        attendance = _attendance(latest_pointer(self._run))
        return set(BitMap.deserialize(attendance.ended_ranks)) if attendance else set()

    def _noted(self, written_before: float = math.inf) -> set[tuple[int, int]]:
        notes = all_notes(self._run.directory, written_before) if self._may_drive else []
        return {(note.rank, note.incarnation) for note in notes if note.rank is not None}


def reap(
    supervisor: Supervisor, run: Run, after_segment: int = 0, meanwhile: Callable[[], None] = lambda: None
) -> None:
    """Wait for or end every process, and return when none is left. Its ranks began after that segment."""
    supervisor.stop_restarting()
    ranks, settings = list(filter(_is_rank, supervisor.children.values())), run.config.simulation
    late_starts = LateStarts(run, after_segment) if ranks else None
    if not _left_after(supervisor, GRACE_S):
        return
    attendance = _attendance(Source(run, await_keepers(run)).pointer)
    simulations = list(filter(_is_rank, supervisor.at_work()))
    if attendance and simulations and (summary := _summary(run)):
        if after_segment:
            attendance = _without_earlier_launches(attendance, summary, after_segment)
        for child in _still_setting_up(simulations, summary, attendance, after_segment, settings):
            supervisor.end(child)
    measured: dict[str, tuple[float, float]] = {}  # by name: when, and its processor time by then
    told: dict[str, str] = {}  # by name
    while left := _left_after(supervisor, LOOK_EVERY_S if measured else 0.0):
        meanwhile()
        late = late_starts.ranks() if late_starts else set()
        for child in left:
            now = time.monotonic()
            if child.name not in measured:
                measured[child.name] = now, _cpu_s(supervisor.processes(child))
            since, before_s = measured[child.name]
            if not _did_its_part(child, attendance, settings, late):
                if child.is_trainer and child.process and not child.ended:
                    log.warning("Ending %s, which had not joined the run by its close.", child.name)
                supervisor.end(child)
            elif now >= since + IDLE_S:
                measured[child.name] = now, (cpu_s := _cpu_s(processes := supervisor.processes(child)))
                if abs(cpu_s - before_s) < BUSY_SHARE * IDLE_S and (
                    why := _why_stuck(child, processes, ranks)
                ):
                    _end_idle(supervisor, child, why)
                elif processes and told.get(child.name) != (
                    text := STILL_THERE if child.process else LEFT_BEHIND
                ):
                    told[child.name] = text
                    log.warning(text, child.name, " ".join(str(each.pid) for each in processes))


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


def _is_rank(child: Child) -> bool:
    return "HEADRACE_RANKS" in child.env


def _are_peers(one: Child, other: Child) -> bool:
    return one.env.get(MEMBER_VARIABLE) == other.env.get(MEMBER_VARIABLE)


def _cpu_s(processes: list[ProcessStat]) -> float:
    return sum(each.cpu_s for each in processes)


def _still_setting_up(
    simulations: list[Child],
    summary: Summary,
    attendance: FinalAttendance,
    after_segment: int,
    settings: SimulationSettings,
) -> list[Child]:
    """Those that have opened no Producer in this launch, though the attendance may have them as finished.

    But beside ranks that have all finished, one that never had a Producer may be writing their output.
    """
    ever, now = summary.latest_lives(), lives_since(summary, lambda rank: after_segment)
    if not now:
        return simulations
    running = BitMap.deserialize(attendance.running_ranks)
    stopped = [child for child in simulations if _plays_any(child, running, settings)]
    return [
        child
        for child in simulations
        if not _plays_any(child, now, settings)
        and (_plays_any(child, ever, settings) or any(_are_peers(child, other) for other in stopped))
    ]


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


def _why_stuck(child: Child, processes: list[ProcessStat], ranks: list[Child]) -> str:
    """Of one that is idle. Empty if it may only be waiting, say for a file system, before it works on."""
    if any(each.is_frozen for each in processes):
        return "is frozen"
    if not child.process and joined_processes(child.joined_file).isdisjoint(each.pid for each in processes):
        return "has left only a daemon behind"
    if _is_rank(child) and any(other.ended and _are_peers(child, other) for other in ranks):
        return "has lost the other ranks to a stop"
    return ""


def _end_idle(supervisor: Supervisor, child: Child, why: str) -> None:
    log.warning("Ending %s, which %s, and has been idle for %.0f s since the close.", child.name, why, IDLE_S)
    supervisor.end(child)
    if child.ended:  # by doing its part, it has made up for an earlier start's failure
        child.failed_with = 0


def _did_its_part(
    child: Child, attendance: FinalAttendance | None, settings: SimulationSettings, late: set[int]
) -> bool:
    """`late` has the ranks that have lately started with no feeder."""
    if child.is_role:
        return child.joined_file.exists()  # see ask_to_be_spared
    if attendance is None:  # with no closed commit pointer in sight, it is given the benefit of the doubt
        return True
    if _is_rank(child):
        return not _plays_any(child, attendance.unfinished_ranks(settings.ranks) | BitMap(late), settings)
    started = time.time() - (time.monotonic() - child.started_at)
    # The file may have been cleared away with the logs, or refused by a full disk.
    return child.joined_file.exists() or attendance.trained_at.get(child.env["HEADRACE_NAME"], 0.0) > started
