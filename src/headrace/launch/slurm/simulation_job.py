"""A job that only simulates, `headrace slurm --only simulation`, and how the job that trains sees it.

The training's job has the keepers, so its time limit is an orderly close, and its reservoirs outlast this
job. This one never closes the run, and no close ends its simulation. Whenever the run is open under keepers
that its feeders do not know, it starts new feeders, which take the ranks' rings over. If other runs are
attached, the feeders go on through this run's close, and are started even while it is not open.

The two jobs share only the run's directory: run.toml says where the keepers are, and starts.json how the
simulation has ended.
"""

import logging
import time
from collections.abc import Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

from headrace.client.exits import is_stop_asked, last_launch
from headrace.client.outlasting import is_wanted_by_others
from headrace.core.errors import HeadraceError
from headrace.core.settings.config import Config
from headrace.core.settings.run import Run, check_settled, is_held
from headrace.launch.closing import UNLED_S
from headrace.launch.launcher import live_status, unheard_ranks
from headrace.launch.lifecycle import LaunchStage, Lifecycle, gist
from headrace.launch.lifecycle_events import LaunchSeen, SimulationExit, SimulationId, TrainingBegan
from headrace.launch.members import MemberQueue
from headrace.launch.slurm.allocation import Allocation
from headrace.launch.slurm.node import NodeSpec, look_every_s
from headrace.launch.slurm.placement import NodeRoles, place
from headrace.launch.slurm.shell import (
    ASK_SLURM_EVERY_S,
    LOCKS_S,
    JobShell,
    Options,
    requeue,
    time_limit_warnings,
)
from headrace.launch.slurm.steps import TICK_S, Nodes, end_steps
from headrace.launch.starts import SIMULATION_LOCK, STARTS_FILE, StartsWriter, claim_simulation, read_starts
from headrace.launch.supervisor import Supervisor

log = logging.getLogger(__name__)

SIGN_OFF_S = 10.0  # for feeders that have been told to drop what they hold
RAREST_ASKING_S = 60.0
WHOSE_ENDING = (
    "Job %s finished its simulation before this job began, so the run stays open for another, for --wait-s. "
    "To wait for a certain job however long it is queued, or to end with that one, give --simulation-job."
)


def run_simulation_job(directory: Path, options: Options) -> None:
    allocation, warnings, run = Allocation(), time_limit_warnings(), Run.open(directory)
    with (
        claim_simulation(run.directory, LOCKS_S if allocation.requeues else 0),
        closing(Supervisor()) as supervisor,
    ):
        starts = StartsWriter(run)
        if starts.before.finished_job == allocation.id:
            return log.info("The simulation has finished, so this job has nothing more to do")
        job = SimulationJob(run, options, allocation, supervisor, warnings, starts)
        starts.note(job=allocation.id, members=options.members, submitted_at=job.submitted_at)
        job.simulate()
        failure, is_stopped = job.lifecycle.gave_up, job.lifecycle.is_called_off
        is_pause = job.lifecycle.closing and not (failure or is_stopped)
        if not is_pause:
            failure = failure or next(iter(job.lifecycle.failures.values()), unheard_ranks(job.nodes.failed))
            job.nodes.hand_over(at_once=False)  # so that the feeders know that the close to come is the end
            starts.note(
                failure=gist(failure),
                members=0 if is_stopped else options.members,
                finished_job=starts.before.finished_job if failure else allocation.id,
            )
        is_handed_over = job.hand_over()
        if not is_pause and (error := starts.catch_up(options.wait_s)):
            log.warning("Cannot tell the training's job how the simulation ended (%s)", error.strerror)
        if is_pause:
            return requeue(allocation, options.requeues)
        if failure:
            raise HeadraceError(failure)
        if is_stopped:
            return None
        if not job.has_seen_trainers:
            raise HeadraceError(
                "The simulation has finished with no trainer running, so its samples were lost: "
                "submit the script with --only training too, and raise --wait-s if that job may be late."
            )
        if not is_handed_over:
            log.warning("No training job took the last steps, so they were not trained on")


def note_refusal(directory: Path, error: Exception) -> None:
    """For a simulation's job that fails before its simulation ends. The training's would wait for it."""
    if not (directory / "run.toml").exists():
        return
    run, allocation = Run(directory, Config(), b""), Allocation()  # that file may be what is wrong
    with claim_simulation(run.directory):
        before = (starts := StartsWriter(run)).before
        if before.job == allocation.id and before.failure is not None:
            return
        has_ended = before.job in ("", allocation.id) or before.failure is not None
        if has_ended or before.job not in (allocation.queue() or [before.job]):
            starts.note(job=allocation.id, failure=gist(str(error)) or repr(error))


class SimulationJob(JobShell):
    def __init__(
        self,
        run: Run,
        options: Options,
        allocation: Allocation,
        supervisor: Supervisor,
        warnings: list[int],
        starts: StartsWriter,
    ) -> None:
        placement = place(allocation.nodes, 0, options.spare_nodes)
        super().__init__(options, allocation, supervisor, warnings, placement, starts)
        self.check_simulation(run)
        check_settled(run)
        self.check_file_system(run.directory / SIMULATION_LOCK)
        rules = self.rules(roles_start_s=options.wait_s, keeps_run=False, awaits_training=options.members > 0)
        self.lifecycle = Lifecycle(rules, [] if options.members else [None], time.monotonic())
        self._queued_under: Sequence[str] = ()  # the keepers, which are new with each start of a training
        self._run, self._has_trainers, self.has_seen_trainers = run, False, False
        has_run = starts.before.job == allocation.id
        self.submitted_at = starts.before.submitted_at if has_run else allocation.submitted_at()
        self._was_open = is_open = live_status(run).get("phase") == "running"
        self.nodes, self._renew_at = self._start_nodes(is_open or is_wanted_by_others(run)), 0.0

    def simulate(self) -> None:
        while self.lifecycle.stage is not LaunchStage.OVER:
            time.sleep(TICK_S)
            self.heed_warning()
            self._starts.show_life()
            status = self._look()
            self._was_open = status["phase"] == "running" if status else self._was_open
            if not self.lifecycle.closing:
                self._follow_keepers(
                    status.get("phase") == "running" or (not status and is_wanted_by_others(self._run))
                )
            is_fed = status.get("feeders", 0) >= len(self._placement.simulation(self._allocation.nodes))
            exits = self.look_at_simulations(is_amiss=status.get("feeders", 0) < len(self._allocation.nodes))
            is_ready = is_fed and self._has_trainers
            if self._options.members and (is_ready := is_ready and status["phase"] == "running"):
                self._queue_members()
            is_stopped = self._options.members > 0 and is_stop_asked(self._run.directory, self.submitted_at)
            self.tell(LaunchSeen(exits, is_ready=is_ready, is_stop_asked=is_stopped))

    def hand_over(self) -> bool:
        """Wait for the feeders to send what the ranks have left, and to sign off. False if they could not."""
        is_taken = self._was_open and bool(self.nodes.spec.placement.feeders)
        sign_off_s = SIGN_OFF_S + look_every_s(len(self._allocation.nodes))
        drop_at = (heard_at := time.monotonic()) + self._options.wait_s
        if ending := self.lifecycle.closing:
            drop_at = min(heard_at + self._options.drain_s, ending.leave_at - sign_off_s)
        while self.nodes.code is None and self.nodes.spec.placement.feeders:
            status, now = self._look(), time.monotonic()
            heard_at = now if status else heard_at
            if self._warnings:
                drop_at = min(drop_at, now + self._options.drain_s)
            if status.get("open_feeders") == 0:
                break
            is_taken &= now <= min(heard_at + UNLED_S, drop_at)
            if now > min(heard_at + UNLED_S, drop_at + sign_off_s):
                break
            self.nodes.hand_over(at_once=now >= drop_at)
            time.sleep(TICK_S)
        end_steps([self.nodes, *self._simulations])
        return is_taken

    def start_simulation(self, member: SimulationId, restarts: int) -> bool:
        return self.launch_simulation(self._run, member, restarts)

    def _queue_members(self) -> None:
        if self._queued_under != (keepers := self._run.config.run.keepers):
            is_same = self._starts.before.checked_under == tuple(keepers)
            self._queued_under, self.queue = keepers, MemberQueue(self._run, self._options.members, is_same)
            self._starts.note(checked_under=tuple(keepers) if self.queue.are_notes_true else ())
            self.tell(TrainingBegan(self.queue.to_run, self.queue.has_succeeded))

    def _look(self) -> dict[str, Any]:
        with suppress(HeadraceError):  # it may be in the middle of an edit
            self._run = Run.open(self._run.directory)
        self.nodes.look()
        self.note_notice(self.nodes.has_notice)
        status = live_status(self._run)
        # Trainers that have stopped early are not waited for, as they are not in a job that has both sides.
        training = last_launch(self._run) if status and not status["trainers"] else None
        self._has_trainers = bool(status.get("trainers") or (training and training.have_trainers_finished))
        self.has_seen_trainers |= self._has_trainers and (training is None or training.has_trained)
        return status

    def _follow_keepers(self, is_open: bool) -> None:
        spec = self.nodes.spec
        is_behind = is_open and not (spec.placement.feeders and spec.keepers == self._run.config.run.keepers)
        if (is_behind or self.nodes.code is not None) and time.monotonic() >= self._renew_at:
            self._renew_at = time.monotonic() + ASK_SLURM_EVERY_S
            end_steps([self.nodes])
            try:
                self._allocation.living_nodes()
                self.nodes = self._start_nodes(is_open)
            except (HeadraceError, OSError) as error:
                log.warning("%s That will be tried again.", error)

    def _start_nodes(self, is_open: bool) -> Nodes:
        """With no feeders, the step still requeues the job if the script's node fails."""
        log.info("Starting the feeders" if is_open else "No training job has the run open")
        placement = self._placement if is_open else NodeRoles([], [], [])
        spec = NodeSpec.of(self._run, placement, [], 0, f".{self._allocation.id}", self.may_requeue)
        return Nodes(self._supervisor, self._allocation, self._run, spec)


class OtherJob:
    """The simulation's job, for a job that only trains.

    The run's files cannot tell a chain of pairs of jobs from a chain of training jobs for one simulation. So
    a simulation that had finished before this job began is its own only if the user has named it.
    """

    def __init__(
        self, run: Run, allocation: Allocation, submitted_at: float, named: str = "", earlier: str = ""
    ) -> None:
        """`named` is from --simulation-job. `earlier` had finished when this job first started.

        Unless it is named, one that had gone before `submitted_at` is ignored, so that both jobs can be
        submitted again, and start in any order.
        """
        self._run = run
        self._allocation = allocation
        self._submitted_at = submitted_at
        self._named = named
        self._earlier = earlier
        self._gone: set[str] = set()  # of the jobs that Slurm was last asked about
        self._ask_at = self._seen_at = time.monotonic()
        self._ending: SimulationExit | None = None
        self._members = 0
        self._has_said_why = False

    def ending(self) -> SimulationExit | None:
        """None while it runs, waits in the queue, or has yet to come."""
        with suppress(HeadraceError, OSError):  # the file system may be away for a while
            self._ending = self._look(time.monotonic())
        return self._ending

    def finished_members(self) -> int:
        """The size of its ensemble, once every member has exited with 0."""
        ending = self.ending()
        return self._members if ending and not ending.failure else 0

    def _look(self, now: float) -> SimulationExit | None:
        starts, named = read_starts(self._run), self._named
        is_current = starts.job and (self._run.directory / STARTS_FILE).stat().st_mtime >= self._submitted_at
        is_running = is_held(self._run.directory / SIMULATION_LOCK)
        if is_running:  # a job that has left the queue can be put back, under the same id
            self._ask_at = self._seen_at = now
            self._gone = set()
        if named and starts.job != named:
            if (
                is_running
                or named not in self._gone_jobs(starts.job, now)
                or read_starts(self._run) != starts
            ):
                return None
            if not is_current or starts.job == self._earlier:
                return SimulationExit(None, f"job {named} is neither in the queue nor the run's latest")
        elif not (named or is_current):
            return None
        elif not named and starts.job == self._earlier:
            if not self._has_said_why:
                self._has_said_why = True
                log.warning(WHOSE_ENDING, starts.job)
            return SimulationExit(None, f"job {starts.job} had finished already, and is no --simulation-job")
        if starts.failure is not None:
            self._members = starts.members
            return SimulationExit(None, starts.failure)
        # It may have finished while Slurm was asked.
        if (
            is_running
            or starts.job not in self._gone_jobs(starts.job, now)
            or read_starts(self._run) != starts
        ):
            return None
        return SimulationExit(None, f"job {starts.job} ended before its simulation did")

    def _gone_jobs(self, latest: str, now: float) -> set[str]:
        """Those that have left the queue, of that job and the named one. A long wait asks less often."""
        if now >= self._ask_at:
            queue = self._allocation.queue()
            self._gone = set() if queue is None else {latest, self._named} - queue
            longest_s = ASK_SLURM_EVERY_S if (self._named or latest) in self._gone else RAREST_ASKING_S
            self._ask_at = now + min(now - self._seen_at, longest_s)
        return self._gone
