"""The batch script's process: it places the roles, restarts the simulation, and decides how the job ends.

Every start is the same, be it the first, a requeue or a new sbatch: move the keepers to this job's nodes and
resume. No promise depends on how the job before ended: a clean end only saves the work since the last commit.

A run is closed for a pause just as it is for good, and a job can die in the middle of either. So one that
means a pause records that, and the next, once it has seen that closing through, begins again. So does a job
that is newly submitted, whatever the closing was for. But `headrace stop` outranks a pause. Any other close
is for good, and a requeue never undoes it.

What is staged and the reservoirs are only in memory, so no later job can go on with a drain or with training
on. If either is cut short, an ensemble pauses, to run again the members that were not trained on. Where there
are none, the job fails: it is for the user to say whether a finished simulation is run again.

lifecycle.py says what the job does when processes fail.
"""

import errno
import logging
import signal
import sys
import time
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack, closing
from dataclasses import dataclass
from pathlib import Path

from headrace.client.close_detector import committed_on_disk, phase_on_disk
from headrace.client.exits import (
    EXITS_FILE,
    LAUNCHER_LOCK,
    MOST_JOBS,
    Exits,
    forget_stop,
    handed_on,
    is_stop_asked,
    last_launch,
    note_unseen_close,
)
from headrace.core.errors import HeadraceError
from headrace.core.messages import Ask
from headrace.core.records import Phase
from headrace.core.run import Run, check_settled
from headrace.launch.launcher import Launcher, live_status, unheard_ranks
from headrace.launch.lifecycle import LaunchRules, LaunchStage, dead_end
from headrace.launch.lifecycle_events import CloseEarly, LaunchSeen, SimulationExit, SimulationId
from headrace.launch.members import MemberQueue, check_ensemble, check_ranks
from headrace.launch.move import former_keepers, has_begun, move_keepers, note_begun
from headrace.launch.reaper import LateStarts
from headrace.launch.record import Launch
from headrace.launch.rundir import claim_directory, free_keepers
from headrace.launch.slurm.allocation import Allocation, NodeRoles, count_trainer_nodes, place
from headrace.launch.slurm.node import NodeSpec
from headrace.launch.slurm.steps import TICK_S, Nodes, Simulation, end_steps
from headrace.launch.supervisor import Supervisor
from headrace.transport.keepers import ask
from headrace.transport.machine import RANKS_VARIABLE
from headrace.watch.overview import Watcher

log = logging.getLogger(__name__)

ASK_SLURM_EVERY_S = 5.0  # and only while something is amiss
LOCKS_S = 300.0  # a file server frees a dead node's locks only after a while
ROLES_START_S = 120.0

PATIENCE_S = 600.0  # with no keeper in charge, before the nodes are given back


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
    address: str
    warning: signal.Signals | None
    drain_s: float
    restarts: int
    requeues: int
    no_locks: bool


def run_job(directory: Path, options: Options) -> None:
    allocation, warnings = Allocation(), list[int]()
    signal.signal(signal.SIGUSR1, lambda number, frame: warnings.append(number))
    with ExitStack() as exits:
        run = Run.open(directory)
        if allocation.requeues and handed_on(run).jobs.get(allocation.id):
            return log.info("The run was stopped while this job was in the queue")
        exits.enter_context(claim_directory(run.directory, LOCKS_S if allocation.requeues else 0))
        supervisor = exits.enter_context(closing(Supervisor()))
        launch = _first_launch(run, allocation)
        while True:
            exits.callback(launch.leave)
            if launch.earlier_close and not _goes_on(launch):
                launch.leave()
                log.info("The run has ended, so this job has nothing more to do")
                exits.close()  # while the lock is held, a killed job's record looks like a live one's
                return _check_succeeded(run)
            job = SlurmJob(launch, options, allocation, supervisor, warnings)
            job.run_to_close()
            if failure := job.lifecycle.gave_up:
                job.finish(failure)
                raise HeadraceError(failure)
            if job.lifecycle.closing and not job.is_over:
                job.finish("" if allocation.requeues < options.requeues else "the job has no requeue left")
                return _requeue(allocation, options.requeues)
            job.finish()
            if job.is_over:
                return _check_succeeded(launch.run, launch.record.exits)
            log.info("That was the end of an earlier job; going on")
            launch = Launch(run := Run.open(directory), allocation.id)


def _first_launch(run: Run, allocation: Allocation) -> Launch:
    earlier, jobs, path = last_launch(run), handed_on(run).jobs, run.directory / EXITS_FILE
    if earlier is None and path.exists():
        raise HeadraceError(
            f"{path} is unreadable, so HEADRACE_RESTARTS is unknown: mend it, or delete it to count from 0."
        )
    # Slurm may requeue a job that has never run, and that is a new one too.
    if is_new := not (allocation.requeues and allocation.id in jobs):
        forget_stop(run)
    elif earlier and earlier.job == allocation.id:
        note_unseen_close(run)
    launch = Launch(run, allocation.id)
    if is_new:  # a run that the disks call running may be draining in etcd, and that close is not this job's
        jobs = dict([*launch.record.lasting.jobs.items(), (allocation.id, False)][-MOST_JOBS:])
        launch.record.hand_on(jobs=jobs, goes_on=phase_on_disk(run) is not None)
    return launch


def _goes_on(launch: Launch) -> bool:
    """Whether the run is to be opened again after its close."""
    return launch.record.lasting.goes_on and not is_stop_asked(launch.run.directory)


def _check_succeeded(run: Run, exits: Exits | None = None) -> None:
    seen = Watcher(run).look(exits)
    if not seen["succeeded"]:
        raise HeadraceError(seen["verdict"]["sentence"])


def _requeue(allocation: Allocation, most: int) -> None:
    if allocation.requeues >= most:
        raise HeadraceError(
            f"The job has been requeued {allocation.requeues} time(s): submit it again to go on."
        )
    log.info("Requeueing")
    allocation.requeue()


def _count_keepers(run: Run, allocation: Allocation) -> int:
    if has_begun(run):
        return len(run.config.run.keepers)
    return 3 if len(allocation.nodes) >= 3 else 1


class SlurmJob(Launcher):
    def __init__(
        self,
        launch: Launch,
        options: Options,
        allocation: Allocation,
        supervisor: Supervisor,
        warnings: list[int],
    ) -> None:
        """Starts everything but the simulation. `warnings` grows when the time limit is near."""
        self._options, self._allocation, self._supervisor = options, allocation, supervisor
        self._warnings, run = warnings, launch.run
        trainer_nodes = count_trainer_nodes(allocation.components, options.trainer_nodes)
        self._placement = placement = place(
            allocation.nodes, _count_keepers(run, allocation), trainer_nodes, options.spare_nodes
        )
        if len(allocation.components) > 1:
            log.info("The first component's %d node(s) train, and the second's simulate", trainer_nodes)
        self._check_can_start(run)
        move_keepers(run, self._new_addresses(run), LOCKS_S)
        run = launch.run = Run.open(run.directory)
        keepers, training = ", ".join(run.config.run.keepers), run.config.training
        log.info("After %d requeue(s), the keepers are at %s", allocation.requeues, keepers)
        rules = LaunchRules(
            counts=placement.count_processes(options.trainers_per_node),
            roles_start_s=ROLES_START_S,
            restarts=options.restarts,
            drain_s=options.drain_s,
            warns=options.warning is not None,
            trains_on=bool(training.train_on_s or training.train_on_versions),
            is_job=True,
        )
        super().__init__(launch, rules, options.members)
        self.lifecycle.find_ending(launch.phase)
        (run.directory / "logs").mkdir(exist_ok=True)
        may_requeue = allocation.requeues < options.requeues
        spec = NodeSpec.of(run, placement, options.training, options.trainers_per_node, "", may_requeue)
        self._nodes = Nodes(supervisor, allocation, run, spec)
        self._simulations: list[Simulation] = []  # one, unless the run is an ensemble
        self._ask_slurm_at = 0.0
        self._training_failure = ""
        self._lacks_room = self._has_opened = False

    @property
    def is_over(self) -> bool:
        """Whether the run has closed for good, and not merely to be resumed by the next job."""
        return self._has_closed and not _goes_on(self.launch)

    def run_to_close(self) -> None:
        """Returns once the run has closed, or could not be, and the programs have had their time."""
        lifecycle = self.lifecycle
        while (stage := lifecycle.stage) is not LaunchStage.OVER:
            time.sleep(TICK_S)
            try:
                self._heed_warning()
                self.tick()
                if stage is LaunchStage.STARTING and stage < lifecycle.stage < LaunchStage.CLOSING:
                    self._check_is_led()
            except (HeadraceError, OSError) as error:
                if lifecycle.closing:
                    raise HeadraceError(str(error)) from None
                self.tell(CloseEarly(str(error)))
        version = committed_on_disk(self.run)
        saved = "no checkpoint" if version < 0 else f"version {version} committed"
        log.info("The run %s, with %s", "has closed" if self._has_closed else "could not be closed", saved)
        self._make_up_for_cut()
        if self.is_over or not lifecycle.closing:
            self._await_programs()
        if lifecycle.closing and not self.is_over:
            self.end_simulations(only_warn=False)
            for step in (*self._simulations, *[self._nodes] * self._has_closed):
                step.wait(lifecycle.closing.leave_at - time.monotonic())

    def finish(self, gave_up: str = "") -> None:
        """Record what this job saw, for the verdict."""
        self._training_failure = self._nodes.failure("trainer")
        self.note_exits()
        paused = not gave_up and not self.is_over
        if not gave_up and not paused:
            feeders = {f"feeder-{node}" for node in self._placement.simulation(self._allocation.nodes)}
            gave_up = self._nodes.failure("keeper") or unheard_ranks(feeders.intersection(self._nodes.failed))
            if (cut_short := self.lifecycle.cut_short) and not is_stop_asked(self.run.directory):
                gave_up = gave_up or f"the job ran out of time or lost its nodes before {cut_short}"
        self.launch.finish(gave_up, paused)

    def look(self) -> LaunchSeen:
        status, nodes = live_status(self.run), self._nodes
        nodes.look()
        ended = [simulation for simulation in self._simulations if simulation.code is not None]
        if not self.lifecycle.closing:  # which has no time to ask Slurm
            if not self._has_opened and status.get("phase") == "running":
                self._has_opened = True
                note_begun(self.run)
                self.launch.record.hand_on(goes_on=False)
            feeders = len(set(self._placement.feeders).intersection(self._allocation.nodes))
            is_amiss = not status.get("trainers") or status["feeders"] < feeders
            if nodes.code is not None and not self._has_closed:
                self._leave(f"Headrace's step has ended early.\n{nodes.child.tail()}")
            elif ended or (is_amiss and time.monotonic() > self._ask_slurm_at):
                self._check_nodes()
        # Nothing breaks if the simulation is first, but its early steps are dropped.
        is_ready = bool(status.get("trainers")) and status["feeders"] >= self._placement.simulating
        has_trainers = self.lifecycle.stage is not LaunchStage.DRAINING or nodes.has_trainers()
        return LaunchSeen(
            self._conclude(ended), None, status, nodes.failed, is_ready=is_ready, has_trainers=has_trainers
        )

    def start_simulation(self, member: SimulationId, restarts: int) -> bool:
        options, per_node = self._options, self._options.ranks_per_node
        ranks, variables = self._placement.simulating * per_node, {}
        if self.queue is not None and member is not None:
            ranks = self.run.config.simulation.ranks_per_member
            variables = self.queue.environment(member) | {RANKS_VARIABLE: str(per_node)}
        busy: Counter[str] = Counter()
        for simulation in self._simulations:
            busy.update(dict.fromkeys(simulation.nodes, simulation.ranks_per_node))
        nodes = self._placement.room_for(ranks, per_node, self._allocation.nodes, busy)
        if not nodes or self._warnings or not self.lifecycle.seen.status:
            return False
        # Slurm would bind the members that share a node to the same cores.
        srun = ["--cpu-bind=none"] * (ranks < per_node) + options.srun
        try:
            simulation = Simulation(
                self._supervisor, self._allocation, self.run, self.launch.record, nodes, min(ranks, per_node),
                srun, options.simulation, member, variables | self.launch.number_start(restarts),
            )  # fmt: skip
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                raise
            if not self._lacks_room:
                log.error("The simulation's next start is waiting: make room under %s.", self.run.directory)
            self._lacks_room = True
            return False
        self._simulations.append(simulation)
        self._lacks_room = False
        return True

    def end_simulations(self, only_warn: bool) -> None:
        for simulation in self._simulations:
            simulation.signal((only_warn and self._options.warning) or signal.SIGTERM)

    def program_failures(self) -> tuple[str | None, str]:
        failure = next(iter(self.lifecycle.failures.values()), "")
        return failure if self.lifecycle.has_simulated else None, self._training_failure

    def seconds_left(self) -> float:
        return self._allocation.seconds_left()

    @property
    def _has_closed(self) -> bool:
        return self.launch.phase is Phase.CLOSED

    def _leave(self, why: str) -> None:
        """This allocation can take the run no further, but another could."""
        if not self.lifecycle.closing:
            log.warning("%s", why)
            self.tell(CloseEarly())

    def _heed_warning(self) -> None:
        if self._warnings:
            self._leave("The time limit is near.")

    def _conclude(self, ended: list[Simulation]) -> list[SimulationExit]:
        self._simulations = [simulation for simulation in self._simulations if simulation not in ended]
        if (closing := self.lifecycle.closing) and closing.is_pause:  # they go on from their restart files
            return [SimulationExit(simulation.member) for simulation in ended]
        return [simulation.conclude(self._allocation.nodes) for simulation in ended]

    def _check_nodes(self) -> None:
        before, self._ask_slurm_at = self._allocation.nodes, time.monotonic() + ASK_SLURM_EVERY_S
        living = set(self._allocation.living_nodes())
        if failed := [node for node in before if node not in living]:
            log.warning("Slurm has given up on %s", ", ".join(failed))
        end_steps([simulation for simulation in self._simulations if not living.issuperset(simulation.nodes)])
        is_simulating = self.lifecycle.stage < LaunchStage.DRAINING and self.launch.phase in (
            None,
            Phase.RUNNING,
        )
        if shortage := self._placement.shortage(living, is_simulating):
            self._leave(shortage)

    def _check_is_led(self) -> None:
        if not self.lifecycle.seen.status:
            waiting = ask(self.run, Ask(), 1.0).waiting
            raise HeadraceError(
                f"No keeper has taken charge: see {self.run.directory}/logs/keeper-0.log. {waiting}".rstrip()
            )

    def _make_up_for_cut(self) -> None:
        """Turn the close into a pause, if running members again is a remedy."""
        if self.lifecycle.cut_short is None or not self._options.members or not self.is_over:
            return
        # A pause would forget a member that was given up.
        if is_stop_asked(self.run.directory) or self.launch.record.exits.simulation:
            return
        if MemberQueue(self.run, self._options.members).left:
            self.launch.record.hand_on(goes_on=True)

    def _await_programs(self) -> None:
        """Trainers may go on to evaluate, and ranks that did their part to write their own output.

        After the last close they have all the job's time. If Slurm ends it first, its record is left
        unfinished, which is a failure.
        """
        late_starts = LateStarts(self.run)
        self._end_unwanted(lambda each: not each.did_its_part())
        for simulation in self._simulations:
            log.info("Waiting for %s, whose ranks have closed their Producers", simulation.child.name)
        while (self._simulations or self._nodes.code is None) and (self.is_over or not self._warnings):
            time.sleep(TICK_S)
            exits = self._conclude([each for each in self._simulations if each.code is not None])
            self.tell(LaunchSeen(exits, Phase.CLOSED))
            self._end_unwanted(lambda each: each.member is None and late_starts.is_any_unfinished())
        if not self.is_over:
            self._heed_warning()

    def _end_unwanted(self, is_unwanted: Callable[[Simulation], bool]) -> None:
        """Their exits then say nothing."""
        unwanted = [each for each in self._simulations if each.code is None and is_unwanted(each)]
        end_steps(unwanted)
        self._simulations = [each for each in self._simulations if each not in unwanted]

    def _check_can_start(self, run: Run) -> None:
        allocation, options = self._allocation, self._options
        ranks, size = (
            self._placement.simulating * options.ranks_per_node,
            run.config.simulation.ranks_per_member,
        )
        if options.members:
            check_ensemble(run, options.members, size or options.ranks_per_node)
            if size > ranks or (size > options.ranks_per_node and size % options.ranks_per_node):
                raise HeadraceError(
                    f"A member's {size} ranks must fit on one node, or fill several of this job's: "
                    "change --ranks-per-node, or ask for more nodes."
                )
        else:
            check_ranks(run, ranks)
        check_settled(run)
        allocation.check_all_can_read(run.directory / "run.toml")
        if len(allocation.nodes) > 1 and not options.no_locks:
            allocation.check_all_see_lock(run.directory / LAUNCHER_LOCK)

    def _new_addresses(self, run: Run) -> list[str]:
        """Choose the keepers' addresses. Ports are never reused, so no address was ever another keeper's."""
        pattern, used = self._options.address, {a.rpartition(":")[2] for a in former_keepers(run)}
        hosts = [
            pattern.replace("{node}", node) if pattern else self._allocation.address(node)
            for node in self._placement.keepers
        ]
        while True:
            with free_keepers(len(hosts)) as free:
                ports = [address.rpartition(":")[2] for address in free]
            if used.isdisjoint(ports):
                return [f"{host}:{port}" for host, port in zip(hosts, ports, strict=True)]


def join_job(directory: Path, training: list[str], trainers_per_node: int) -> None:
    """A second job, whose nodes all train. It only follows the run, and may come and go at any time."""
    allocation, heard_at = Allocation(), time.monotonic()
    signal.signal(signal.SIGUSR1, lambda number, frame: sys.exit())  # the other job does the committing
    allocation.check_all_can_read(Run.open(directory).directory / "run.toml")
    nodes: Nodes | None = None
    with closing(Supervisor()) as supervisor:
        while not nodes or nodes.code is None:
            time.sleep(TICK_S)
            run = Run.open(directory)
            if live_status(run).get("phase") in ("running", "draining"):  # training on is part of the drain
                heard_at = time.monotonic()
                if not nodes or nodes.spec.keepers != run.config.run.keepers:
                    if nodes:  # the keepers have moved: their job crashed, and was requeued
                        end_steps([nodes])
                    placement = NodeRoles([], allocation.living_nodes(), [])
                    spec = NodeSpec.of(
                        run, placement, training, trainers_per_node, f".{allocation.id}", False
                    )
                    log.info("Adding %d trainer(s)", len(placement.trainers) * trainers_per_node)
                    nodes = Nodes(supervisor, allocation, run, spec)
            elif time.monotonic() > heard_at + PATIENCE_S and not (nodes and nodes.spec.has_closed(run)):
                raise HeadraceError("The run is not going on: submit this job again once it is.")
            if nodes:
                nodes.look()
                if why := dead_end(nodes.failed, nodes.spec.placement.count_processes(trainers_per_node)):
                    raise HeadraceError(why)
        if not nodes.spec.has_closed(Run.open(directory)):
            raise HeadraceError(f"Headrace's step has ended early.\n{nodes.child.tail()}")
        if failure := nodes.failure("trainer"):
            raise HeadraceError(f"The run has closed, but {failure}: see its log.")
    log.info("The run has closed")
