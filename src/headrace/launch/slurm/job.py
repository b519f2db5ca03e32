"""The batch script's process in a job that trains: it places the roles, and decides how the job ends.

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

import logging
import math
import time
from collections.abc import Callable, Collection
from contextlib import ExitStack, closing
from dataclasses import replace
from pathlib import Path

import msgspec

from headrace.client.close_detector import committed_on_disk, is_phase_unknown, phase_on_disk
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
    stop_asked_at,
)
from headrace.core.errors import HeadraceError
from headrace.core.messages import Ask
from headrace.core.settings.run import NO_LOCKS_FILE, Run, check_settled
from headrace.core.stored.records import Phase
from headrace.launch.attachment import Attachment, forget_attachment, open_first, settings_like
from headrace.launch.launcher import Launcher, live_status, unheard_ranks
from headrace.launch.lifecycle import LaunchStage
from headrace.launch.lifecycle_events import (
    CloseEarly,
    LaunchEffect,
    LaunchEvent,
    LaunchSeen,
    Regroup,
    SimulationExit,
    SimulationId,
)
from headrace.launch.members import MemberQueue
from headrace.launch.move import former_keepers, has_begun, move_keepers, note_begun
from headrace.launch.reaper import IDLE_S, LateStarts
from headrace.launch.record import Launch
from headrace.launch.rundir import check_keepers_have_locks, claim_directory, create_run, free_keepers
from headrace.launch.slurm.allocation import Allocation
from headrace.launch.slurm.gone_nodes import tell_of_gone_nodes
from headrace.launch.slurm.node import NodeSpec, this_node
from headrace.launch.slurm.placement import NodeRoles, place, trainers_last
from headrace.launch.slurm.shell import (
    ASK_SLURM_EVERY_S,
    LOCKS_S,
    JobShell,
    Options,
    requeue,
    time_limit_warnings,
)
from headrace.launch.slurm.simulation_job import OtherJob
from headrace.launch.slurm.spare_keepers import SpareKeepers
from headrace.launch.slurm.steps import TICK_S, Nodes, Simulation, end_steps
from headrace.launch.starts import claim_simulation, read_starts
from headrace.launch.supervisor import Supervisor
from headrace.launch.trainers import begin_with_own_command, command_after_requeue
from headrace.transport.keepers import ask
from headrace.watch.overview import Watcher

log = logging.getLogger(__name__)

ROLES_START_S = 120.0
SUBMIT_BOTH = "so submit both jobs again"


def run_job(directory: Path, options: Options) -> None:
    allocation, warnings = Allocation(), time_limit_warnings()
    with ExitStack() as exits:
        first = options.attach and open_first(options.attach, is_requeued=allocation.requeues > 0)
        if first and not (directory / "run.toml").exists():
            with claim_directory(directory):
                create_run(directory, settings_like(first, {}))
        run = Run.open(directory)
        if _was_stopped_in_queue(run, allocation):
            return log.info("The run was stopped while this job was in the queue")
        for claim in [claim_directory] if options.only else [claim_directory, claim_simulation]:
            exits.enter_context(claim(run.directory, LOCKS_S if allocation.requeues else 0))
        attachment = exits.enter_context(closing(Attachment(run, first))) if first else None
        supervisor = exits.enter_context(closing(Supervisor()))
        launch, new_job = _first_launch(run, allocation)
        while True:
            exits.callback(launch.leave)
            if launch.earlier_close and not (new_job.goes_on if new_job else _goes_on(launch)):
                launch.leave()
                log.info("The run has ended, so this job has nothing more to do")
                exits.close()  # while the lock is held, a killed job's record looks like a live one's
                return _check_succeeded(run)
            try:
                job = SlurmJob(launch, options, allocation, supervisor, warnings, attachment)
            except (HeadraceError, OSError):
                launch.refuse()
                raise
            if new_job:
                new_job.take_over(launch, options)
            job.start()
            job.run_to_close()
            if failure := job.lifecycle.gave_up:
                job.finish(failure)
                raise HeadraceError(failure)
            if job.lifecycle.closing and not job.is_over:
                job.finish("" if job.may_requeue else "the job has no requeue left")
                return requeue(allocation, options.requeues)
            job.finish()
            if job.is_over:
                return _check_succeeded(launch.run, launch.record.exits)
            log.info("That was the end of an earlier job; going on")
            launch, new_job = Launch(run := Run.open(directory), allocation.id), None


def _was_stopped_in_queue(run: Run, allocation: Allocation) -> bool:
    if allocation.id in (jobs := handed_on(run).jobs):  # with no requeue, it is a later command of that job
        return allocation.requeues > 0 and jobs[allocation.id]
    stopped_at = handed_on(run).stopped_at
    if not (stopped_at or is_stop_asked(run.directory)) or phase_on_disk(run) is not Phase.CLOSED:
        return False
    return stopped_at >= (since := allocation.submitted_at()) or is_stop_asked(run.directory, since)


class NewJob:
    """A job that has not run before, and what it changes for the jobs that wait in the queue."""

    def __init__(self, run: Run, allocation: Allocation) -> None:
        self._id = allocation.id
        self._submitted_at = allocation.submitted_at()
        self._stop_asked_at = stop_asked_at(run.directory)
        self._has_run_begun = phase_on_disk(run) is not None or is_phase_unknown(run)
        was_queued = self._id not in handed_on(run).jobs and is_stop_asked(run.directory, self._submitted_at)
        # One that was in the queue at a stop only sees that stop through, as a requeued job does.
        self.goes_on = not (was_queued and self._has_run_begun)
        starts = read_starts(run)
        self._found_finished = starts.job if starts.failure == "" else ""

    def take_over(self, launch: Launch, options: Options) -> None:
        """Call it only once every check has passed: a job that is refused must change nothing."""
        run = launch.run
        if self.goes_on:
            if stop_asked_at(run.directory) == self._stop_asked_at:  # a stop during the checks holds
                forget_stop(run)
            begin_with_own_command(run, options.training, self._submitted_at, self._id)
        before = handed_on(run)
        jobs = dict([*before.jobs.items(), (self._id, False)][-MOST_JOBS:])
        times = before.submissions | {self._id: self._submitted_at}
        found = before.found_finished | {self._id: self._found_finished}
        launch.record.hand_on(
            jobs=jobs,
            # A run that the disks call running may be draining in etcd, and that close is not this job's.
            goes_on=self._has_run_begun,
            submitted_at=self._submitted_at,
            submissions={job: at for job, at in times.items() if job in jobs},
            found_finished={job: other for job, other in found.items() if other and job in jobs},
            stopped_at=before.stopped_at,
        )


def _first_launch(run: Run, allocation: Allocation) -> tuple[Launch, NewJob | None]:
    earlier, lasting, path = last_launch(run), handed_on(run), run.directory / EXITS_FILE
    if earlier is None and path.exists():
        raise HeadraceError(
            f"{path} is unreadable, so the run may have ended: mend it, or delete it to go on."
        )
    # Slurm may requeue a job that has never run, and that is a new one too.
    if not (allocation.requeues and allocation.id in lasting.jobs):
        new_job = NewJob(run, allocation)
        return Launch(run, allocation.id), new_job
    if earlier and earlier.job == allocation.id:
        note_unseen_close(run)
    launch = Launch(run, allocation.id)
    if allocation.id in lasting.submissions:  # another job may have started since
        launch.record.hand_on(submitted_at=lasting.submissions[allocation.id])
    return launch, None


def _goes_on(launch: Launch) -> bool:
    """Whether the run is to be opened again after its close."""
    return launch.record.lasting.goes_on and not is_stop_asked(launch.run.directory)


def _check_succeeded(run: Run, exits: Exits | None = None) -> None:
    seen = Watcher(run).look(exits)
    if not seen["succeeded"]:
        raise HeadraceError(seen["verdict"]["sentence"])


def _count_keepers(run: Run, allocation: Allocation) -> int:
    if has_begun(run):
        return len(run.config.run.keepers)
    return max(len(run.config.run.keepers), 3 if len(allocation.nodes) >= 3 else 1)


def _place(allocation: Allocation, options: Options) -> NodeRoles:
    if options.only:
        return NodeRoles([], allocation.nodes, [])
    nodes = trainers_last(allocation.components, this_node(), options.trainer_nodes)
    placement = place(nodes, options.trainer_nodes, options.spare_nodes)
    if this_node() not in placement.feeders:
        log.warning(
            "The script runs on %s, which trains, so that node's failure would end the simulation: "
            "make the simulation's component the first.",
            this_node(),
        )
    return placement


class SlurmJob(JobShell, Launcher):
    def __init__(
        self,
        launch: Launch,
        options: Options,
        allocation: Allocation,
        supervisor: Supervisor,
        warnings: list[int],
        attachment: Attachment | None = None,
    ) -> None:
        """Makes every check that may refuse the job, and moves the keepers. Call `start` next."""
        super().__init__(
            options, allocation, supervisor, warnings, _place(allocation, options), launch.starts
        )
        self.launch, self.attachment = launch, attachment
        self._check_can_start(launch.run)
        self._move_keepers(LOCKS_S)
        training = self.run.config.training
        rules = self.rules(
            roles_start_s=ROLES_START_S,
            drain_s=options.drain_s,
            trains_on=bool(training.train_on_s or training.train_on_versions),
            successor_s=options.wait_s,
        )
        self.begin(launch, rules, options.members, simulates=not options.only)
        self.lifecycle.find_ending(launch.phase)
        self._training_failure = ""
        self._tell_at = 0.0  # of nodes that are gone
        self._has_opened = self._has_heeded_cut = self._may_make_up = False

    def start(self) -> None:
        """Starts everything but the simulation."""
        options, allocation, lasting = self._options, self._allocation, self.launch.record.lasting
        if not options.only:
            forget_attachment(self.run)
        # A close that an earlier job began is seen through with the ending that led to it.
        is_open = self.launch.phase in (None, Phase.RUNNING)
        earlier = lasting.found_finished.get(allocation.id, "") if is_open else ""
        named = options.simulation_job if is_open else ""
        self._other_job = OtherJob(self.run, allocation, lasting.submitted_at, named, earlier)
        # An ensemble's own job that has finished can no longer make up for what this one's requeue has lost.
        members = self._other_job.finished_members() if options.only else 0
        self._lost_members = len(MemberQueue(self.run, members).left) if members else 0
        self._nodes = self._start_nodes()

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
                self.heed_warning()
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
        if self._may_make_up and not (self._has_closed and MemberQueue(self.run, self._options.members).left):
            self.launch.record.hand_on(goes_on=False)
        if self.is_over or not lifecycle.closing:
            self._await_programs()
            self.await_shared_simulation(lambda: bool(self._warnings))
        if lifecycle.closing and not self.is_over:
            self.end_simulations(only_warn=False)
            for step in (*self._simulations, *[self._nodes] * self._has_closed):
                step.wait(lifecycle.closing.leave_at - time.monotonic())

    def finish(self, gave_up: str = "") -> None:
        """Record what this job saw, for the verdict."""
        self._training_failure = self._nodes.failure("trainer")
        self.tell(replace(self.lifecycle.seen, exits=(), is_stop_asked=is_stop_asked(self.run.directory)))
        self.note_simulating(is_last_word=True)
        paused = not gave_up and not self.is_over
        if not gave_up and not paused:
            feeders = {f"feeder-{node}" for node in self._placement.simulation(self._allocation.nodes)}
            gave_up = self._nodes.failure("keeper") or unheard_ranks(feeders.intersection(self._nodes.failed))
            if (cut_short := self.lifecycle.cut_short) and not is_stop_asked(self.run.directory):
                gave_up = gave_up or f"the job ran out of time or lost its nodes before {cut_short}"
            if self._lost_members and not is_stop_asked(self.run.directory):
                gave_up = (
                    gave_up or f"a requeue lost samples of {self._lost_members} member(s), {SUBMIT_BOTH}"
                )
        self.launch.finish(gave_up, paused)

    def look(self) -> LaunchSeen:
        status, nodes, placement = live_status(self.run), self._nodes, self._placement
        nodes.look()
        self.note_notice(nodes.has_notice)
        if not (self.lifecycle.closing or self._has_opened) and status.get("phase") == "running":
            self._has_opened = True
            note_begun(self.run)
            self.launch.record.hand_on(goes_on=False)
        feeders = len(set(placement.feeders).intersection(self._allocation.nodes))
        awaited = status.get("awaited_nodes")
        silent = [keeper["index"] for keeper in status.get("keepers", ()) if keeper["state"] == "silent"]
        may_be_gone = self._spare_keepers.awaits_slurm(placement, self._allocation.nodes, silent)
        exits = self.look_at_simulations(
            is_amiss=bool(awaited) or may_be_gone or not status.get("trainers") or status["feeders"] < feeders
        )
        self._tell_of_gone_nodes(awaited)
        to_replace = silent if status.get("phase") in ("running", "draining") else []
        self._placement = self._spare_keepers.tend(placement, self._allocation.nodes, to_replace)
        lacks_nodes = set(placement.trainers).isdisjoint(self._allocation.nodes)
        is_in_doubt = self.lifecycle.stage is LaunchStage.DRAINING or nodes.failed
        if status.get("phase") == "running" and not (status["trainers"] or nodes.failed or lacks_nodes):
            self.launch.record.note(
                have_trainers_finished=not nodes.has_trainers(), has_trained=self.launch.has_trained()
            )
        return LaunchSeen(
            exits,
            status=status,
            failing=nodes.failed,
            # Nothing breaks if the simulation is first, but its early steps are dropped.
            is_ready=bool(status.get("trainers")) and status["feeders"] >= placement.simulating,
            has_trainers=bool(status.get("trainers"))
            if lacks_nodes
            else not is_in_doubt or nodes.has_trainers(),
            lacks_trainer_nodes=lacks_nodes,
            breakdown=self._breakdown(),
            elsewhere=self._other_job.ending() if self._options.only else None,
        )

    def start_simulation(self, member: SimulationId, restarts: int) -> bool:
        return bool(self.lifecycle.seen.status) and self.launch_simulation(self.run, member, restarts)

    def dismiss_trainers(self) -> None:
        self._nodes.interrupt_trainers()

    def carry_out(self, effect: LaunchEffect) -> LaunchEvent | None:
        if isinstance(effect, Regroup):
            end_steps([self._nodes])
            try:
                self._move_keepers(patience_s=0)
                self._nodes = self._start_nodes()
            except (HeadraceError, OSError) as error:  # a dead node may still have its locks
                log.warning("%s That will be tried again.", error)
        return super().carry_out(effect)

    def program_failures(self) -> tuple[str | None, str]:
        if self.attachment:
            return self.shared_failure(self.attachment), self._training_failure
        failure = next(iter(self.lifecycle.failures.values()), self.launch.inherited_failure)
        return failure if self.lifecycle.has_simulated or self._options.only else None, self._training_failure

    def note_exits(self) -> None:
        """If running members again may be a remedy for a cut, the close is a pause: followers must know."""
        super().note_exits()
        lifecycle, record = self.lifecycle, self.launch.record
        if lifecycle.cut_short is not None and self._options.members and not self._has_heeded_cut:
            # A pause would forget a member that was given up.
            self._has_heeded_cut, self._may_make_up = (
                True,
                not (record.lasting.goes_on or record.exits.simulation),
            )
            if self._may_make_up:
                record.hand_on(goes_on=True)

    def members_that_exited_well(self) -> Collection[int]:
        if self._options.only and self.lifecycle.stage >= LaunchStage.DRAINING:
            return range(self._other_job.finished_members())
        return super().members_that_exited_well()

    @property
    def _has_closed(self) -> bool:
        return self.launch.phase is Phase.CLOSED

    def _move_keepers(self, patience_s: float) -> None:
        allocation = self._allocation
        self._placement = self._placement.with_keepers(_count_keepers(self.run, allocation), allocation.nodes)
        move_keepers(self.run, self._new_addresses(self._placement.keepers), patience_s)
        self.launch.run = Run.open(self.run.directory)
        keepers = ", ".join(self.run.config.run.keepers)
        log.info("After %d requeue(s), the keepers are at %s", allocation.requeues, keepers)

    def _start_nodes(self) -> Nodes:
        options, allocation = self._options, self._allocation
        argv, cwd = options.training, None
        if allocation.requeues:
            argv, cwd = command_after_requeue(self.run, argv, allocation.id)
        spec = NodeSpec.of(self.run, self._placement, argv, options.trainers_per_node, "", self.may_requeue)
        nodes = Nodes(self._supervisor, allocation, self.run, msgspec.structs.replace(spec, training_cwd=cwd))
        self._spare_keepers = SpareKeepers(self.run, nodes.directory, lambda at: self._new_addresses([at])[0])
        return nodes

    def _tell_of_gone_nodes(self, awaited: list[str] | None) -> None:
        """Again and again, since a new leader has not heard it, and Slurm may give a node up later."""
        if awaited and time.monotonic() >= self._tell_at:
            self._tell_at = time.monotonic() + ASK_SLURM_EVERY_S
            tell_of_gone_nodes(self.run, self._allocation, self._nodes.spec, awaited)

    def _breakdown(self) -> str:
        if not self._placement.has_most_keepers(self._allocation.nodes):
            return "Most keepers' nodes have failed."
        if self._nodes.code is None or self._has_closed:
            return ""
        tail, lifecycle = self._nodes.child.tail(), self.lifecycle
        if lifecycle.stage is LaunchStage.STARTING and not (self._nodes.has_begun or self._warnings):
            nodes = len(self._allocation.nodes)
            if len(self._allocation.living_nodes()) == nodes:  # so other nodes would do no better
                raise HeadraceError(f"srun has started Headrace on no node: fix what it says.\n{tail}")
        return f"Headrace's step has ended early.\n{tail}\n"

    def _check_is_led(self) -> None:
        if not self.lifecycle.seen.status:
            waiting = ask(self.run, Ask(), 1.0).waiting
            raise HeadraceError(
                f"No keeper has taken charge: see {self.run.directory}/logs/keeper-0.log. {waiting}".rstrip()
            )

    def _await_programs(self) -> None:
        """Trainers may go on to evaluate, and ranks that did their part to write their own output.

        After the last close they have all the job's time. If Slurm ends it first, its record is left
        unfinished, which is a failure.
        """
        late_starts = LateStarts(self.run, self.launch.record.exits.after_segment)
        self._end_unwanted(lambda each: not each.did_its_part())
        for simulation in self._simulations:
            log.info("Waiting for %s, whose ranks have closed their Producers", simulation.child.name)
        tell_at = time.monotonic() + 2 * IDLE_S
        while (self._simulations or self._nodes.code is None) and (self.is_over or not self._warnings):
            time.sleep(TICK_S)
            self._nodes.show_life()
            if self._nodes.code is None and time.monotonic() > tell_at:
                tell_at = math.inf
                log.warning("Waiting for trainers to exit: %s names them", self._nodes.child.log)
            exits = self.conclude([each for each in self._simulations if each.code is not None])
            self.tell(LaunchSeen(exits, Phase.CLOSED))
            self._end_unwanted(lambda each: each.member is None and bool(late_starts.ranks()))
        if not self.is_over:
            self.heed_warning()

    def _end_unwanted(self, is_unwanted: Callable[[Simulation], bool]) -> None:
        """Their exits then say nothing."""
        unwanted = [each for each in self._simulations if each.code is None and is_unwanted(each)]
        end_steps(unwanted)
        self._simulations = [each for each in self._simulations if each not in unwanted]
        self.tell(LaunchSeen([SimulationExit(each.member) for each in unwanted], Phase.CLOSED))

    def _check_can_start(self, run: Run) -> None:
        self.check_simulation(run)
        check_settled(run)
        check_keepers_have_locks(run)
        self.check_file_system(run.directory / LAUNCHER_LOCK)
        if self._options.no_locks:
            (run.directory / NO_LOCKS_FILE).touch(mode=0o600)
        elif len(self._allocation.nodes) > 1:  # which has shown that they hold
            (run.directory / NO_LOCKS_FILE).unlink(missing_ok=True)

    def _new_addresses(self, nodes: list[str]) -> list[str]:
        """Choose the keepers' addresses. Ports are never reused, so no address was ever another keeper's."""
        pattern, used = self._options.address, {a.rpartition(":")[2] for a in former_keepers(self.run)}
        hosts = [
            pattern.replace("{node}", node) if pattern else self._allocation.address(node) for node in nodes
        ]
        while True:
            with free_keepers(len(hosts)) as free:
                ports = [address.rpartition(":")[2] for address in free]
            if used.isdisjoint(ports):
                return [f"{host}:{port}" for host, port in zip(hosts, ports, strict=True)]
