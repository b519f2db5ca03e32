"""The reaper: once the run has closed, it waits for the user's processes that took part and ends the others.

A trainer may go on to evaluate its model, and a rank to write its own output: those are waited for.
But a trainer that was still starting would wait for a stager for ever, and a simulation that was
stopped from outside might never end. The commit pointer of a closed run tells them apart. Every node of a job
comes here at once, so none may read the ledger.
"""

import logging
import time
from pathlib import Path

from headrace.core.config import SimulationSettings
from headrace.core.ensemble import MEMBER_VARIABLE
from headrace.core.run import Run
from headrace.launch.process_tree import trees_of
from headrace.launch.supervisor import Child, Supervisor
from headrace.ledger.exits import NAMES_VARIABLE, chosen_names
from headrace.ledger.source import Source, await_keepers
from headrace.protocol.log_state import FinalAttendance

log = logging.getLogger(__name__)

GRACE_S = 3.0
IDLE_S = 20.0  # a process that missed the close, say while paused, is ended after idling this long
BUSY_SHARE = 0.05


def reap(supervisor: Supervisor, run: Run) -> None:
    """Wait for or end every process, and return when none is left."""

    def left_after(seconds: float) -> list[Child]:
        deadline = time.monotonic() + seconds
        while (
            left := [c for c in supervisor.children.values() if c.process]
        ) and time.monotonic() < deadline:
            time.sleep(0.02)
        return left

    supervisor.stop_restarting()
    if not (left := left_after(GRACE_S)):
        return
    pointer = Source(run, await_keepers(run)).pointer
    attendance = FinalAttendance.unpack(pointer.attendance) if pointer and pointer.attendance else None
    for child in left:
        if not _did_its_part(child, attendance, run.config.simulation):
            supervisor.end(child)
    while left:
        before = {child.name: _cpu_s(supervisor.pid(child)) for child in left}
        for child in (left := left_after(IDLE_S)):
            if abs(_cpu_s(supervisor.pid(child)) - before[child.name]) < BUSY_SHARE * IDLE_S:
                log.warning("Ending %s, which has been idle for %.0f s since the close.", child.name, IDLE_S)
                supervisor.end(child)
                if child.ended:  # by doing its part, it has made up for an earlier start's failure
                    child.failed_with = 0
        left = left_after(0.1)


def _did_its_part(child: Child, attendance: FinalAttendance | None, settings: SimulationSettings) -> bool:
    if child.is_role:
        return False
    if attendance is None:  # with no closed commit pointer in sight, it is given the benefit of the doubt
        return True
    if "HEADRACE_RANKS" in child.env:
        unfinished = attendance.unfinished_ranks(settings.ranks)
        first = int(child.env.get(MEMBER_VARIABLE, 0)) * settings.ranks_per_member
        if "HEADRACE_RANK" in child.env and settings.ranks_per_member and MEMBER_VARIABLE not in child.env:
            # It may be a driver that goes from member to member, so its place in each of them counts.
            rank, ranks = int(child.env["HEADRACE_RANK"]), int(child.env["HEADRACE_RANKS"])
            return not any(other % ranks == rank for other in unfinished)
        if "HEADRACE_RANK" in child.env:
            return first + int(child.env["HEADRACE_RANK"]) not in unfinished
        if MEMBER_VARIABLE in child.env:  # it started all of that member's ranks
            return not unfinished.range_cardinality(first, first + settings.ranks_per_member)
        return not unfinished
    started = time.time() - (time.monotonic() - child.started_at)
    names = [child.env["HEADRACE_NAME"], *chosen_names(Path(child.env[NAMES_VARIABLE]))]
    return any(attendance.trained_at.get(name, 0.0) > started for name in names)


def _cpu_s(leader: int | None) -> float:
    return sum(process.cpu_s for process in trees_of([leader]))
