"""What a batch script's process does in any job that follows the lifecycle: it heeds the time limit and
failed nodes, and runs the simulation's steps. job.py and simulation_job.py add the rest.
"""

import errno
import logging
import signal
import time
from collections import Counter
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import Any

from headrace.core.errors import HeadraceError
from headrace.core.settings.run import Run
from headrace.launch.launcher import Shell
from headrace.launch.lifecycle import LaunchStage
from headrace.launch.lifecycle_events import CloseEarly, LaunchRules, SimulationExit, SimulationId, TimeLeft
from headrace.launch.members import check_ensemble, check_ranks
from headrace.launch.slurm.allocation import Allocation
from headrace.launch.slurm.node_probe import NodeProbe
from headrace.launch.slurm.placement import NodeRoles
from headrace.launch.slurm.steps import Simulation, end_steps
from headrace.launch.starts import StartsWriter
from headrace.launch.supervisor import Supervisor, was_killed
from headrace.transport.machine import RANKS_VARIABLE

log = logging.getLogger(__name__)

ASK_SLURM_EVERY_S = 5.0  # and only while something is amiss
LOCKS_S = 300.0  # a file server frees a dead node's locks only after a while
UNANSWERED_S = 900.0  # for Slurm to give up on a node that runs no task, before the job looks for others


@dataclass(frozen=True, kw_only=True)
class Options:
    """The options of `headrace slurm`, which verbs.py describes."""

    simulation: list[str]
    srun: list[str]
    training: list[str]
    ranks_per_node: int
    members: int
    trainer_nodes: int
    trainers_per_node: int
    spare_nodes: int
    min_simulation_nodes: int
    address: str
    warning: signal.Signals | None
    drain_s: float
    restarts: int
    requeues: int
    no_locks: bool
    only: str
    wait_s: float
    simulation_job: str = ""
    attach: Path | None = None  # the run whose simulation this one shares


@cache
def time_limit_warnings() -> list[int]:
    """A list that grows when the time limit is near."""
    warnings = list[int]()
    signal.signal(signal.SIGUSR1, lambda number, frame: warnings.append(number))
    return warnings


def requeue(allocation: Allocation, most: int) -> None:
    if not allocation.is_running():
        return log.info("Slurm is ending the job, so it does not requeue itself")
    if not allocation.may_requeue(most):
        raise HeadraceError(
            f"The job has been requeued {allocation.requeues} time(s): submit it again to go on."
        )
    log.info("Requeueing")
    allocation.requeue()


class JobShell(Shell):
    def __init__(
        self,
        options: Options,
        allocation: Allocation,
        supervisor: Supervisor,
        warnings: list[int],
        placement: NodeRoles,
        starts: StartsWriter,
    ) -> None:
        self._options, self._allocation, self._supervisor = options, allocation, supervisor
        self._warnings, self._placement, self._starts = warnings, placement, starts
        self._simulations: list[Simulation] = []  # one, unless the run is an ensemble
        self._probes: dict[Simulation, NodeProbe] = {}  # of the nodes of those that have failed
        self._ask_slurm_at = 0.0
        self._lacks_room = False
        self._nodes_per_member = 0

    @property
    def may_requeue(self) -> bool:
        return self._allocation.may_requeue(self._options.requeues)

    def rules(self, **more: Any) -> LaunchRules:
        options = self._options
        counts, warns = (
            self._placement.count_processes(options.trainers_per_node),
            options.warning is not None,
        )
        return LaunchRules(counts=counts, restarts=options.restarts, warns=warns, is_job=True, **more)

    def check_file_system(self, held_lock: Path) -> None:
        self._allocation.check_all_can_read(held_lock.with_name("run.toml"))
        if len(self._allocation.nodes) > 1 and not self._options.no_locks:
            self._allocation.check_all_see_lock(held_lock)

    def check_simulation(self, run: Run) -> None:
        members, per_node = self._options.members, self._options.ranks_per_node
        ranks, size = self._placement.simulating * per_node, run.config.simulation.ranks_per_member
        if not members:
            return check_ranks(run, ranks)
        check_ensemble(run, members, size or per_node)
        self._nodes_per_member = size // per_node
        if size > ranks or (size > per_node and size % per_node):
            raise HeadraceError(
                f"A member's {size} ranks must fit on one node, or fill several of this job's: "
                "change --ranks-per-node, or ask for more nodes."
            )

    def launch_simulation(self, run: Run, member: SimulationId, restarts: int) -> bool:
        """False if there is no room for it now."""
        options, per_node = self._options, self._options.ranks_per_node
        ranks = run.config.simulation.ranks_per_member
        if member is None:
            ranks = (
                max(self._fewest_nodes, len(self._placement.simulation(self._allocation.nodes))) * per_node
            )
        busy: Counter[str] = Counter()
        for simulation in self._simulations:
            busy.update(dict.fromkeys(simulation.nodes, simulation.ranks_per_node))
        for probe in self._probes.values():
            busy.update(dict.fromkeys(probe.nodes, per_node))
        nodes = self._placement.room_for(ranks, per_node, self._allocation.nodes, busy)
        if not nodes or self._warnings:
            return False
        # Slurm would bind the members that share a node to the same cores.
        srun = ["--cpu-bind=none"] * (ranks < per_node) + options.srun
        variables = self._starts.number(restarts)
        if self.queue is not None and member is not None:
            variables |= self.queue.environment(member) | {RANKS_VARIABLE: str(per_node)}
        try:
            simulation = Simulation(
                self._supervisor, self._allocation, run, self._starts, nodes, min(ranks, per_node),
                srun, options.simulation, member, variables,
            )  # fmt: skip
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                raise
            if not self._lacks_room:
                log.error("The simulation's next start is waiting: make room under %s.", run.directory)
            self._lacks_room = True
            return False
        if member is None:
            self._starts.note_ranks(ranks)
        self._simulations.append(simulation)
        self._lacks_room = False
        return True

    def end_simulations(self, only_warn: bool) -> None:
        for simulation in self._simulations:
            if only_warn:
                simulation.warn(self._options.warning)
            else:
                simulation.signal(signal.SIGTERM)

    def time_left(self) -> TimeLeft:
        seconds = self._allocation.seconds_left()
        return TimeLeft(seconds, self._allocation.is_preempted or signal.SIGTERM in self._warnings)

    def heed_warning(self) -> None:
        if self._warnings:
            is_notice = signal.SIGTERM in self._warnings
            self._leave("Slurm is taking the job's nodes away." if is_notice else "The time limit is near.")

    def note_notice(self, has_notice: bool) -> None:
        """The notice of a preemption counts as the time limit's warning."""
        if has_notice and signal.SIGTERM not in self._warnings:
            self._warnings.append(signal.SIGTERM)

    def look_at_simulations(self, is_amiss: bool) -> list[SimulationExit]:
        """Those that have ended, once it is known why. `is_amiss`: there are signs that a node has failed."""
        probes, ended = self._probes, [each for each in self._simulations if each.code is not None]
        new = [each for each in ended if each not in probes]
        is_due = new or ((is_amiss or probes) and time.monotonic() > self._ask_slurm_at)
        self.heed_warning()
        if is_due and not self.lifecycle.closing:  # which has no time to ask Slurm
            self._check_nodes()
        if self.lifecycle.closing:
            while probes:
                probes.popitem()[1].close()
            return self.conclude(ended)
        for each in new:
            if not each.has_finished() and set(each.nodes) <= set(self._allocation.nodes):
                probes[each] = NodeProbe(self._allocation, each.nodes, was_killed(each.code or 0))
        for probe in probes.values():
            probe.look()
            if (
                time.monotonic() > probe.began_at + UNANSWERED_S
                and not self._simulations
                and self._needs_nodes
            ):
                self._leave("A simulation node runs no task, and Slurm has not given up on it.")
        known = [
            each for each in ended if each not in probes or probes[each].is_over or probes[each].has_missed
        ]
        exits = self.conclude(known)
        self._probes = {each: probe for each, probe in probes.items() if not probe.is_over}
        return exits

    def conclude(self, ended: list[Simulation]) -> list[SimulationExit]:
        self._simulations = [simulation for simulation in self._simulations if simulation not in ended]
        if (closing := self.lifecycle.closing) and closing.is_pause:  # they go on from their restart files
            return [SimulationExit(simulation.member) for simulation in ended]
        missed = [each for each in ended if each in self._probes and self._probes[each].has_missed]
        for each in missed:
            log.warning(
                "A node of %s does not answer: waiting for it, or for Slurm to give it up", each.child.name
            )
        return [each.conclude(() if each in missed else self._allocation.nodes) for each in ended]

    @property
    def _needs_nodes(self) -> bool:
        return self.lifecycle.stage < LaunchStage.DRAINING and self.lifecycle.is_open

    @property
    def _fewest_nodes(self) -> int:
        asked = self._options.min_simulation_nodes or self._placement.simulating
        return min(max(asked, self._nodes_per_member), self._placement.simulating)

    def _leave(self, why: str) -> None:
        """This allocation can take the run no further, but another could."""
        if not self.lifecycle.closing:
            log.warning("%s", why)
            self.tell(CloseEarly())

    def _check_nodes(self) -> None:
        before, self._ask_slurm_at = self._allocation.nodes, time.monotonic() + ASK_SLURM_EVERY_S
        living = set(self._allocation.living_nodes())
        # The notice ends the simulation too, perhaps with 0, and that may be seen first.
        self.note_notice(self._allocation.is_preempted)
        self.heed_warning()
        if failed := [node for node in before if node not in living]:
            log.warning("Slurm has given up on %s", ", ".join(failed))
        end_steps([simulation for simulation in self._simulations if not living.issuperset(simulation.nodes)])
        if self._needs_nodes and len(self._placement.simulation(living)) < self._fewest_nodes:
            self._leave("A simulation node has failed, and no spare is left.")
