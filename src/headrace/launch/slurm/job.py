"""The batch script's process: it places the roles, restarts the simulation, and decides how the job ends.

Every start is the same, be it the first, a requeue or a new sbatch: move the keepers to this job's nodes and
resume. No promise depends on how the job before ended: a clean end only saves the work since the last commit.

A run is closed for a pause just as it is for good, and a job can die in the middle of either. So one that
means a pause leaves a mark, and the next, once it has seen that closing through, begins again. So does a job
that is newly submitted, whatever the closing was for. But `headrace stop` outranks a pause. A close with no
mark is for good, and a requeue never undoes it.

What is staged and the reservoirs are only in memory, so no later job can go on with a drain or with training
on. If either is cut short, an ensemble pauses, to run again the members that were not trained on. Where there
are none, the job fails: it is for the user to say whether a finished simulation is run again.

policy.py says what the job does when processes fail.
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
from typing import Any

from headrace.client.client import GIVE_UP_S
from headrace.client.close_detector import phase_on_disk
from headrace.client.exits import (
    PAUSE_FILE,
    Exits,
    forget_stop,
    is_stop_asked,
    last_launch,
    note_unseen_close,
    was_job_stopped,
)
from headrace.core.errors import HeadraceError
from headrace.core.messages import Ask, Stop
from headrace.core.records import Phase
from headrace.core.run import Run, check_settled
from headrace.launch.children import hold_stream
from headrace.launch.members import MemberQueue, check_ensemble
from headrace.launch.move import former_keepers, has_begun, move_keepers, note_begun
from headrace.launch.policy import HANDOVER_S, STOP_PATIENCE_S, Launch, dead_end, unheard_ranks
from headrace.launch.reaper import LateStarts
from headrace.launch.rundir import LAUNCHER_LOCK, claim_directory, free_keepers
from headrace.launch.slurm.allocation import Allocation, NodeRoles, place
from headrace.launch.slurm.node import NodeSpec
from headrace.launch.slurm.steps import TICK_S, Nodes, Simulation, end_steps, has_run, members_run_to_the_end
from headrace.launch.supervisor import Supervisor
from headrace.ledger.source import pointers_on_disk
from headrace.transport.keepers import ask
from headrace.transport.machine import RANKS_VARIABLE
from headrace.watch.overview import Watcher

log = logging.getLogger(__name__)

LONGEST_S = 600.0
EXIT_S = 10.0  # for a step that has been told to end
# The share of the time left by which each stage of closing must be over.
RESTART_FILE, DRAINING, BUSY_TRAINERS, EVERYTHING = 0.4, 0.6, 0.8, 0.9

ASK_SLURM_EVERY_S = 5.0  # and only while something is amiss
LOCKS_S = 300.0  # a file server frees a dead node's locks only after a while
ROLES_START_S = 120.0

PATIENCE_S = 600.0  # with no keeper in charge, before the nodes are given back


class Closing:
    """Commits and closes the run in the time that a job has left.

    That time is shared out beforehand, so that nothing slow can take the commit's: not a simulation that is
    writing its restart file, not full buffers, and not a trainer that is busy with something else.
    """

    def __init__(self, seconds_left: float) -> None:
        self._began_at, self._span_s = time.monotonic(), min(seconds_left, LONGEST_S)
        self._whole_s = seconds_left  # only the job's own limit may cut the wait for the commit short
        self.cut_at: dict[str, Any] = {}  # the status when training was ended, if it had not ended by itself

    def end_simulations(self, simulations: list[Simulation], warning: signal.Signals | None) -> None:
        if warning:
            for simulation in simulations:
                simulation.signal(warning)
            for simulation in simulations:
                simulation.wait(self._left_s(RESTART_FILE))
        end_steps(simulations, min(0.1 * self._span_s, EXIT_S))

    def close(self, run: Run, nodes: Nodes, drain_s: float) -> None:
        """Drain, commit and close the run. Gives up if there is no leader, or no valid state to commit."""
        heard_at = time.monotonic()
        drain_until = heard_at + min(drain_s, self._left_s(DRAINING))
        drain = drain_until > heard_at
        while not nodes.spec.has_closed(run):
            if self._is_past(EVERYTHING) or time.monotonic() > heard_at + GIVE_UP_S:
                return
            # The request is repeated, because a new leader has not heard it.
            patience_s = 0.0 if self._is_past(BUSY_TRAINERS) else self._span_s
            answer = ask(run, Stop(patience_s, drain), 1.0).answer
            if answer and not answer.status.get("error"):
                heard_at = time.monotonic()
                if not drain and not self.cut_at and answer.status["phase"] in ("running", "draining"):
                    self.cut_at = answer.status
                drain = drain and heard_at < drain_until and bool(answer.status["trainers"])
            time.sleep(TICK_S)

    def await_trainers(self, nodes: Nodes) -> None:
        """At a pause, they have what time the requeue can spare."""
        nodes.wait(self._left_s(EVERYTHING))

    def _is_past(self, share: float) -> bool:
        return time.monotonic() >= self._began_at + share * self._whole_s

    def _left_s(self, share: float) -> float:
        return max(0.0, self._began_at + share * self._span_s - time.monotonic())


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


class Interrupted(Exception):
    """This allocation can take the run no further, but another could."""


def live_status(run: Run) -> dict[str, Any]:
    """The leader's status, or an empty one if there is no leader.

    Unlike `headrace.status`, it never reads the ledger.
    """
    answer = ask(run, Ask(), 1.0).answer
    return answer.status if answer else {}


def run_job(directory: Path, options: Options) -> None:
    allocation, warnings = Allocation(), list[int]()
    signal.signal(signal.SIGUSR1, lambda number, frame: warnings.append(number))
    with ExitStack() as exits:
        run = Run.open(directory)
        if allocation.requeues and was_job_stopped(run.directory, allocation.id):
            return log.info("The run was stopped while this job was in the queue")
        exits.enter_context(claim_directory(run.directory, LOCKS_S if allocation.requeues else 0))
        supervisor = Supervisor()
        exits.callback(supervisor.close)
        earlier = last_launch(run)  # Slurm may requeue a job that has never run, and that is a new one too
        if allocation.requeues and earlier and earlier.job == allocation.id:
            note_unseen_close(run)
        elif not (allocation.requeues and has_run(run, allocation)):  # if it has, another job ran meanwhile
            forget_stop(run.directory)
            if phase_on_disk(run) is not None:  # one that the disks call running may be draining in etcd
                (run.directory / PAUSE_FILE).touch()
        while True:
            launch = Launch(run := Run.open(directory), allocation.id)
            exits.callback(launch.leave)
            if launch.earlier_close and not _goes_on(run):
                launch.leave()
                log.info("The run has ended, so this job has nothing more to do")
                return _check_succeeded(run)
            job = SlurmJob(run, launch, options, allocation, supervisor, warnings)
            try:
                job.run_to_close()
            except Interrupted as why:
                log.warning("%s", why)
                job.commit_and_close()
                if not job.is_over:
                    job.finish(
                        "" if allocation.requeues < options.requeues else "the job has no requeue left"
                    )
                    return _requeue(allocation, options.requeues)
            except (HeadraceError, OSError) as error:
                job.commit_and_close()
                job.finish(str(error))
                raise HeadraceError(str(error)) from None
            job.finish()
            if job.is_over:
                return _check_succeeded(launch.run, launch.record.exits)
            log.info("That was the end of an earlier job; going on")


def _goes_on(run: Run) -> bool:
    """Whether the run is to be opened again after its close."""
    return (run.directory / PAUSE_FILE).exists() and not is_stop_asked(run.directory)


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


class SlurmJob:
    def __init__(
        self,
        run: Run,
        launch: Launch,
        options: Options,
        allocation: Allocation,
        supervisor: Supervisor,
        warnings: list[int],
    ) -> None:
        """Starts everything but the simulation. `warnings` grows when the time limit is near."""
        self._options, self._allocation, self._supervisor = options, allocation, supervisor
        self._launch, self._warnings = launch, warnings
        self._placement = placement = place(
            allocation.nodes, _count_keepers(run, allocation), options.trainer_nodes, options.spare_nodes
        )
        self._check_can_start(run)
        move_keepers(run, self._new_addresses(run), LOCKS_S)
        self._run = run = launch.run = Run.open(run.directory)
        self._queue = MemberQueue(run, options.members) if options.members else None
        log.info(
            "After %d requeue(s), the keepers are at %s",
            allocation.requeues,
            ", ".join(run.config.run.keepers),
        )
        self._cut_short = self._cut_by_requeue()  # what of the run's end was; None if nothing was disturbed
        (run.directory / "logs").mkdir(exist_ok=True)
        may_requeue = allocation.requeues < options.requeues
        spec = NodeSpec.of(run, placement, options.training, options.trainers_per_node, "", may_requeue)
        hold_stream(run.directory, True)
        self._nodes = Nodes(supervisor, allocation, run, spec)
        self._simulations: list[Simulation] = []  # one, unless the run is an ensemble
        self._failures: Counter[int | None] = Counter()  # by member
        self._starts: Counter[int | None] = Counter()  # likewise
        self._status: dict[str, Any] = {}
        self._ask_slurm_at = 0.0
        self._pause_mark = run.directory / PAUSE_FILE
        self._exits: dict[int | None, str] = {}  # by member: how its latest start failed, or nothing
        self._dead_end, self._lacks_room = "", False
        self._opened = self._finished = False  # the run has been seen running; the simulation has finished

    @property
    def is_over(self) -> bool:
        """Whether the run has closed for good, and not merely to be resumed by the next job."""
        return self._closed and not _goes_on(self._run)

    def run_to_close(self) -> None:
        """Run the simulation, and return once the run has closed."""
        self._await_roles()
        if self._queue is not None:
            self._run_members(self._queue)
        else:
            self._simulate()
        stop_at = time.monotonic() + HANDOVER_S
        while not self._closed:
            self._heed_warning()
            if self._finished and self._status and time.monotonic() > stop_at:
                # Trainers may take as long as they need, to start and over what is staged.
                ask(self._run, Stop(None if self._nodes.has_trainers() else STOP_PATIENCE_S), 1.0)
                stop_at = time.monotonic() + HANDOVER_S
            self._watch()
        self._report()
        self._make_up_for_cut()
        self._await_programs()

    def commit_and_close(self) -> None:
        """Commits and closes, if the keepers still can, in the time that the job has left."""
        closing = Closing(self._allocation.seconds_left())
        is_ending = self._finished or self._status.get("phase") in ("draining", "closing") or self._closed
        if not (is_ending or self._is_stopped):
            self._pause_mark.touch()
            closing.end_simulations(self._simulations, self._options.warning)
            self._simulations = []  # their exits say nothing, as they were told to
        closing.close(self._run, self._nodes, self._options.drain_s)
        self._report()
        if self._finished and closing.cut_at:
            self._cut_short = self._cut_short or self._work_left(closing.cut_at["samples"]["in_flight"] > 0)
        self._make_up_for_cut()
        if self.is_over:
            self._await_programs()
        else:
            closing.end_simulations(self._simulations, None)
            if self._closed:
                closing.await_trainers(self._nodes)

    def finish(self, gave_up: str = "") -> None:
        """Record what this job saw, for the verdict."""
        self._note_exits(self._nodes.failure("trainer"))
        paused = not gave_up and not self.is_over
        if not gave_up and not paused:
            feeders = {f"feeder-{node}" for node in self._placement.simulation(self._allocation.nodes)}
            gave_up = self._nodes.failure("keeper") or unheard_ranks(feeders.intersection(self._nodes.failed))
            if self._cut_short and not self._is_stopped:
                gave_up = gave_up or f"the job ran out of time or lost its nodes before {self._cut_short}"
        self._launch.finish(gave_up, paused)

    def _cut_by_requeue(self) -> str | None:
        """A job may find the run ending. Samples that are lost in a crash do not by themselves fail a run."""
        phase = phase_on_disk(self._run)
        if phase is Phase.CLOSING:
            return "its programs had exited"
        return self._work_left(has_samples=False) if phase is Phase.DRAINING else None

    def _work_left(self, has_samples: bool) -> str:
        training = self._run.config.training
        if training.train_on_s or training.train_on_versions:
            return "the run had trained on for as long as run.toml asks"
        return "the last samples were trained on" if has_samples else ""

    def _make_up_for_cut(self) -> None:
        """Turn the close into a pause, if running members again is a remedy."""
        if self._cut_short is None or not self._options.members or not self.is_over or self._is_stopped:
            return
        if self._launch.record.exits.simulation:  # a member was given up, which a pause would forget
            return
        if MemberQueue(self._run, self._options.members).left & members_run_to_the_end(self._run):
            self._pause_mark.touch()

    def _await_programs(self) -> None:
        """Trainers may go on to evaluate, and ranks that did their part to write their own output.

        After the last close they have all the job's time. If Slurm ends it first, its record is left
        unfinished, which is a failure.
        """
        late_starts = LateStarts(self._run)
        self._end_unwanted(lambda each: not each.did_its_part())
        for simulation in self._simulations:
            log.info("Waiting for %s, whose ranks have closed their Producers", simulation.child.name)
        while self._simulations or self._nodes.code is None:
            if not self.is_over:
                self._heed_warning()
            time.sleep(TICK_S)
            for ended in [each for each in self._simulations if each.code is not None]:
                self._simulations.remove(ended)
                if not self._has_finished(ended):
                    self._exits[ended.member] = ended.child.failure()
                    self._note_exits()
            self._end_unwanted(lambda each: each.member is None and late_starts.is_any_unfinished())
        if not self.is_over:
            self._heed_warning()

    def _end_unwanted(self, is_unwanted: Callable[[Simulation], bool]) -> None:
        """Their exits then say nothing."""
        unwanted = [each for each in self._simulations if each.code is None and is_unwanted(each)]
        end_steps(unwanted)
        self._simulations = [each for each in self._simulations if each not in unwanted]

    def _note_exits(self, training: str = "") -> None:
        simulation = next(filter(None, self._exits.values()), "") if self._exits else None
        self._launch.note(simulation, training, self._queue.exited_well if self._queue is not None else ())

    @property
    def _is_stopped(self) -> bool:
        return is_stop_asked(self._run.directory)

    @property
    def _may_start(self) -> bool:
        """Whether more of the simulation may be started now."""
        return self._status.get("phase") == "running" and not (self._dead_end or self._is_stopped)

    @property
    def _closed(self) -> bool:
        return self._nodes.spec.has_closed(self._run)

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
        elif 0 < run.config.simulation.ranks < ranks:
            raise HeadraceError(f"Set simulation.ranks to {ranks} in run.toml, or start fewer ranks.")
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

    def _await_roles(self) -> None:
        """Wait for the roles to start.

        Nothing breaks if the simulation is first, but its early steps are dropped.
        """
        give_up_at = time.monotonic() + ROLES_START_S
        while time.monotonic() < give_up_at and not self._warnings and not self._closed:
            self._watch()
            if self._status.get("trainers") and self._status["feeders"] >= self._placement.simulating:
                return
        if not self._status and not self._warnings and not self._closed:
            waiting = ask(self._run, Ask(), 1.0).waiting
            raise HeadraceError(
                f"No keeper has taken charge: see {self._run.directory}/logs/keeper-0.log. {waiting}".rstrip()
            )

    def _simulate(self) -> None:
        """Run the simulation, with restarts, until it has finished or the run has been stopped."""
        options = self._options
        while not self._closed:
            for ended in self._take_ended():
                if self._has_finished(ended):
                    return self._end_stream()
                if self._is_given_up(ended):
                    raise HeadraceError(ended.complaint())
            self._heed_warning()
            if not self._simulations and self._is_stopped:
                return self._end_stream("The run has been stopped")
            if not self._simulations and self._may_start:
                self._start(self._placement.simulation(self._allocation.nodes), options.ranks_per_node)
            self._watch()

    def _run_members(self, queue: MemberQueue) -> None:
        """Likewise for an ensemble, as many at a time as fit. One that keeps failing stops no other."""
        size, per_node = self._run.config.simulation.ranks_per_member, self._options.ranks_per_node
        while not self._closed:
            for ended in self._take_ended():
                assert ended.member is not None
                if self._has_finished(ended):
                    # After a stop, a member's last samples were dropped, so it counts as not run.
                    if phase_on_disk(self._run) is Phase.RUNNING:
                        queue.note_finished(ended.member)
                elif self._is_given_up(ended):
                    log.error("%s", ended.complaint())
                    queue.note_failed()
                else:
                    queue.put_back(ended.member)
            if not queue and not self._simulations:
                return self._end_stream()
            if not self._simulations and self._is_stopped:
                return self._end_stream("The run has been stopped")
            self._heed_warning()
            while queue and self._may_start and not self._warnings:
                busy: Counter[str] = Counter()
                for simulation in self._simulations:
                    busy.update(dict.fromkeys(simulation.nodes, simulation.ranks_per_node))
                if not (nodes := self._placement.room_for(size, per_node, self._allocation.nodes, busy)):
                    break
                member = queue.take()
                variables = queue.environment(member) | {RANKS_VARIABLE: str(per_node)}
                if not self._start(nodes, min(size, per_node), member, variables):
                    queue.put_back(member)
                    break
            self._watch()

    def _start(
        self,
        nodes: list[str],
        on_each: int,
        member: int | None = None,
        variables: dict[str, str] | None = None,
    ) -> bool:
        """False if the run's disk has no room for its notes, so that it must be tried again."""
        options = self._options
        # Slurm would bind the members that share a node to the same cores.
        srun = ["--cpu-bind=none"] * (on_each < options.ranks_per_node) + options.srun
        variables = (variables or {}) | self._launch.number_start(self._starts[member])
        self._starts[member] += 1
        try:
            simulation = Simulation(
                self._supervisor, self._allocation, self._run, nodes, on_each, srun, options.simulation,
                member, variables,
            )  # fmt: skip
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                raise
            if not self._lacks_room:
                log.error("The simulation's next start is waiting: make room under %s.", self._run.directory)
            self._lacks_room = True
            return False
        self._simulations.append(simulation)
        self._exits[member], self._lacks_room = "", False
        return True

    def _take_ended(self) -> list[Simulation]:
        if ended := [simulation for simulation in self._simulations if simulation.code is not None]:
            self._check_nodes()
            self._simulations = [simulation for simulation in self._simulations if simulation not in ended]
        return ended

    def _has_finished(self, ended: Simulation) -> bool:
        """Ask once, as it also notes that a member's next start is a fresh one."""
        if has_finished := set(ended.nodes) <= set(self._allocation.nodes) and ended.has_finished():
            ended.note_end()
        return has_finished

    def _is_given_up(self, ended: Simulation) -> bool:
        """Counts a failure, unless a node was lost, which is not the simulation's fault."""
        if set(ended.nodes) <= set(self._allocation.nodes):
            self._failures[ended.member] += 1
            unrun = f"the tasks of {ended.child.name} did not all run"
            self._exits[ended.member] = ended.child.failure() or unrun
            if self._failures[ended.member] > self._options.restarts:
                return True
            what = "The simulation" if ended.member is None else f"Member {ended.member}"
            log.warning("%s did not finish: its srun exited with %d", what, ended.code)
        return False

    def _end_stream(self, why: str = "The simulation has finished") -> None:
        log.info("%s", why)
        self._finished = True
        hold_stream(self._run.directory, False)

    def _heed_warning(self) -> None:
        if self._warnings:
            raise Interrupted("The time limit is near.")

    def _watch(self) -> None:
        """Sleep briefly, and raise if the job cannot go on."""
        time.sleep(TICK_S)
        self._status = status = live_status(self._run)
        if not self._opened and status.get("phase") == "running":
            self._opened = True
            note_begun(self._run)
            self._pause_mark.unlink(missing_ok=True)
        nodes, placement = self._nodes, self._placement
        nodes.look()
        self._note_exits()
        failing = dead_end(nodes.failed, placement.count_processes(self._options.trainers_per_node))
        self._dead_end = status.get("error") or (failing and f"{failing}: fix what their logs say.")
        cannot_stop = status.get("error") and self._is_stopped  # the close would never come
        if cannot_stop or self._launch.gives_up(self._dead_end, is_simulating=bool(self._simulations)):
            raise HeadraceError(self._dead_end)
        if nodes.code is not None and not self._closed:
            raise Interrupted(f"Headrace's step has ended early.\n{nodes.child.tail()}")
        feeders = len(set(placement.feeders).intersection(self._allocation.nodes))
        amiss = not status.get("trainers") or status["feeders"] < feeders
        if amiss and time.monotonic() > self._ask_slurm_at:
            self._check_nodes()

    def _check_nodes(self) -> None:
        before, self._ask_slurm_at = self._allocation.nodes, time.monotonic() + ASK_SLURM_EVERY_S
        living = set(self._allocation.living_nodes())
        if failed := [node for node in before if node not in living]:
            log.warning("Slurm has given up on %s", ", ".join(failed))
        end_steps([simulation for simulation in self._simulations if not living.issuperset(simulation.nodes)])
        has_ended = self._finished or phase_on_disk(self._run) in (Phase.DRAINING, Phase.CLOSING)
        if shortage := self._placement.shortage(living, is_simulating=not has_ended):
            raise Interrupted(shortage)

    def _report(self) -> None:
        self._note_exits()
        pointers = pointers_on_disk(self._run)
        version = max((pointer.commit.file.number for pointer in pointers if pointer.commit), default=None)
        saved = "no checkpoint" if version is None else f"version {version} committed"
        log.info("The run %s, with %s", "has closed" if self._closed else "could not be closed", saved)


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
                        nodes.end()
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
                    raise HeadraceError(f"{why}: fix what their logs say.")
        if not nodes.spec.has_closed(Run.open(directory)):
            raise HeadraceError(f"Headrace's step has ended early.\n{nodes.child.tail()}")
        if failure := nodes.failure("trainer"):
            raise HeadraceError(f"The run has closed, but {failure}: see its log.")
    log.info("The run has closed")
