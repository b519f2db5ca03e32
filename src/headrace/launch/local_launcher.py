"""The launcher behind `LocalRun`. It starts the same processes as a cluster would, all on this machine, and
gives each a node name of its own.

It goes by the disk and by exits wherever it can, since it may have no route to its keepers: `wrap` can put
them in a namespace.
"""

import logging
import math
import os
import signal
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path

from headrace.client.close_detector import is_phase_unknown
from headrace.core.messages import Ask
from headrace.core.settings.attachments import on_one_stream
from headrace.core.settings.memory_budget import ring_bytes
from headrace.core.settings.retraining import awaits_retrain
from headrace.core.stored.records import Phase
from headrace.launch.attachment import Attachment
from headrace.launch.children import ChildFactory
from headrace.launch.launcher import LOOK_EVERY_S, Launcher, live_status, unheard_ranks
from headrace.launch.lifecycle import LaunchStage
from headrace.launch.lifecycle_events import CloseEarly, LaunchRules, LaunchSeen, SimulationExit, SimulationId
from headrace.launch.mistakes import shared_mistake
from headrace.launch.reaper import reap
from headrace.launch.record import Launch
from headrace.launch.supervisor import TICK_S, Child, Supervisor
from headrace.launch.team import team_size
from headrace.launch.terminal import DEBUG_VARIABLE
from headrace.launch.trainers import LaunchedTrainers
from headrace.ring.unread import bytes_left_behind
from headrace.transport.keepers import ask
from headrace.transport.machine import NODES_VARIABLE, RANKS_VARIABLE, machine_bytes

log = logging.getLogger(__name__)

ROLES_START_S = 20.0  # the longest that ranks are held back
EAGER_S = 0.02


@dataclass(frozen=True, kw_only=True)
class LocalSpec:
    """As `LocalRun` documents them. `ranks` and `trainers` are 0 where there is no command."""

    env: Mapping[str, str]
    wrap: Callable[[str, list[str]], Sequence[str]]
    simulation: Sequence[str] = ()
    training: Sequence[str] = ()
    ranks: int = 0
    feeders: int = 0
    trainers: int = 0
    stagers: int = 0
    restart_ranks: bool = False
    mpi: bool = False
    members: int = 0
    at_once: int = 1
    debug: bool = False


class LocalLauncher(Launcher):
    def __init__(self, launch: Launch, spec: LocalSpec, attachment: Attachment | None = None) -> None:
        """Call `start`, then run `follow` on a thread, and end with `leave`."""
        self._spec, self._keepers = spec, len(launch.run.config.run.keepers)
        counts = {"keeper": self._keepers, "stager": spec.stagers, "feeder": spec.feeders}
        self._counts = counts | {"trainer": spec.trainers}  # which `add_trainer` raises
        self.attachment = attachment
        patience_s = math.inf if attachment else 0.0  # it holds no nodes, and somebody is at its terminal
        rules = LaunchRules(counts=self._counts, roles_start_s=ROLES_START_S, successor_s=patience_s)
        self.has_crashed = launch.phase is Phase.RUNNING or is_phase_unknown(launch.run)
        self.begin(launch, rules, spec.members, simulates=spec.ranks > 0)
        everybody = spec.ranks * spec.at_once + sum(self._counts.values()) + self._keepers  # each has an etcd
        threads = len(os.sched_getaffinity(0)) // (everybody + spec.trainers * (team_size(spec.training) - 1))
        env = {**spec.env, DEBUG_VARIABLE: "1"} if spec.debug else spec.env
        self._make = ChildFactory(self.run.directory, threads, env, spec.wrap)
        self.supervisor = Supervisor(lambda: launch.phase, lambda: live_status(self.run))
        self._trainers = LaunchedTrainers(self.run, self.supervisor, spec.wrap)
        self.error = ""  # that the keepers report, as the user's thread last heard it
        self.is_over = threading.Event()  # the lifecycle is; and if it gave up, that is on record
        self._leaving = threading.Event()
        self._recording = threading.RLock()  # both the user's thread and the follower note exits
        self._reaping = threading.Lock()
        self._slots: dict[int, tuple[SimulationId, list[Child]]] = {}  # those that run side by side
        self._first_simulations: list[list[Child]] = []  # the processes of the first one in each slot
        self._told_of: set[str] = set()
        self._mistake = ""  # for which the run was ended. Its program may have been started again by then.
        self._asked: CloseEarly | None = None  # by the user's thread, of the follower

    def start(self) -> None:
        """Returns once the roles are ready, and the simulation has been started if it may be."""
        spec, make = self._spec, self._make
        stagers = [make.role("stager", f"stager-{i}", f"stager-{i}") for i in range(spec.stagers)]
        for stager in stagers:
            stager.env.setdefault(NODES_VARIABLE, str(spec.stagers))  # they share this machine's memory
        self.supervisor.add(
            *(make.keeper(index, self.launch.earlier_close) for index in range(self._keepers)),
            *stagers,
            *(make.role("feeder", f"feeder-{i}", f"feeder-{i}") for i in range(spec.feeders)),
            *(self._trainer(i, i * spec.stagers // spec.trainers, i) for i in range(spec.trainers)),
        )
        while self.lifecycle.stage is LaunchStage.STARTING:
            time.sleep(EAGER_S)
            self.tick()

    def follow(self) -> None:
        """From the start to the last exit."""
        lifecycle = self.lifecycle
        try:
            while lifecycle.stage is not LaunchStage.OVER:
                is_busy = self._spec.members or lifecycle.stage is LaunchStage.CLOSING
                is_draining = lifecycle.stage is LaunchStage.DRAINING
                if self._leaving.wait(TICK_S if is_busy and not is_draining else LOOK_EVERY_S):
                    return
                if self._asked:
                    self.tell(self._asked)
                self.tick()
            if lifecycle.gave_up and lifecycle.seen.has_trained and lifecycle.seen.phase is Phase.CLOSED:
                self.reap()
        finally:
            self.is_over.set()
        while not lifecycle.gave_up and not self._leaving.is_set():
            if self.has_closed:
                self.supervisor.stop_restarting()
                # Attached runs wait for a stopped simulation to end, and our `wait` may follow theirs.
                if lifecycle.running and on_one_stream(self.run.directory):
                    return self.reap()
            if all(child.done for child in self.children("rank", "trainer", "keeper")):
                self.await_shared_simulation(self._leaving.is_set)
                return self.finish()  # for those who watch, as `wait` may be called much later
            self.tell(replace(lifecycle.seen, exits=self._simulations_exits()))
            self._leaving.wait(LOOK_EVERY_S)

    def reap(self) -> None:
        with self._reaping:
            self._trainers.follow_orders()
            reap(self.supervisor, self.run, self.launch.record.exits.after_segment)
            self.await_shared_simulation(self._leaving.is_set)
            if not self._leaving.is_set():  # or else the last word is that of whoever leaves
                self.finish()

    def leave(self) -> None:
        self._leaving.set()
        self.supervisor.close()

    def finish(self, interrupted: str = "") -> None:
        with self._recording:
            self.note_exits()
            self.note_simulating(is_last_word=True)
            gaps = _first_failure([keeper for keeper in self.children("keeper") if keeper.finished])
            unheard = unheard_ranks(self.lifecycle.seen.failing) if self._spec.ranks else ""
            self.launch.finish(self.lifecycle.gave_up or gaps or unheard or interrupted)

    def children(self, *roles: str) -> list[Child]:
        return [child for name, child in self.supervisor.children.items() if name.startswith(roles)]

    @property
    def has_closed(self) -> bool:
        """A keeper exits only once the others have heard of the close too, which is later than the disk."""
        return any(keeper.finished for keeper in self.children("keeper"))

    def add_trainer(self, stager: int, name: str | None) -> Child:
        trainers = self.children("trainer")
        taken = {int(trainer.env["LOCAL_RANK"]) for trainer in trainers if not trainer.done}
        child = self._trainer(len(trainers), stager, min(set(range(len(taken) + 1)) - taken), name)
        self._counts["trainer"] += 1
        self.launch.record.note(has_trainers=True)
        self.supervisor.add(child)
        return child

    def end_on_mistake(self, has_trained: Callable[[], bool]) -> Child | None:
        # A trainer or a member that fails while another does not has a trouble of its own.
        trainers = self.children("trainer")
        is_retrained = (
            self._trainers.landed or self._trainers.out
        )  # a mistake there must not end the simulation
        child = None if is_retrained else shared_mistake([[trainer] for trainer in trainers], has_trained)
        if child is None and not (self.queue is not None and self.queue.has_succeeded):
            child = shared_mistake(self._first_simulations, has_trained)
        if child is None or child.first_failure is None or awaits_retrain(live_status(self.run).get("error")):
            return None
        if self.launch.phase in (Phase.CLOSING, Phase.CLOSED):  # the others may be saving their results
            return None
        self.supervisor.stop_restarting()
        self._mistake = f"{child.name} exited with {child.first_failure.code}"
        if not (has_state := has_trained() and trainers != [child]):
            for program in trainers:
                if program.starts > 1:  # it would only fail again
                    self.supervisor.end(program)
        self._asked = CloseEarly(has_state=has_state)
        self.is_over.wait()
        return child

    def close_at_signal(self) -> None:
        """Commit, save and close. A second signal raises, and leaves the run as after a crash."""
        if not self.is_over.is_set():
            log.warning("Committing and closing the run. Another Ctrl-C or SIGTERM ends it at once.")
            self.launch.record.note(is_interrupted=True)
            has_state = self.launch.has_trained() or bool(live_status(self.run))
            self._asked = CloseEarly(has_state=has_state, is_interrupt=True)
            self.is_over.wait()

    def look(self) -> LaunchSeen:
        self._trainers.tend()
        exits, stage = self._simulations_exits(), self.lifecycle.stage
        failing = {child.name: child.complaint() for child in self.supervisor.failing()}
        for name in failing.keys() - self._told_of:
            self._told_of.add(name)
            log.error("%s", failing[name])
        return LaunchSeen(
            exits,
            status=live_status(self.run) if stage >= LaunchStage.DRAINING else {},
            failing=failing,
            is_ready=stage is LaunchStage.STARTING and self._are_roles_ready(),
            has_trainers=self._has_trainers(failing),
        )

    def start_simulation(self, member: SimulationId, restarts: int) -> bool:
        slot = min(set(range(self._spec.at_once)) - self._slots.keys(), default=None)
        if slot is None:
            return False
        if member is not None:
            if self.error or self._awaits_reopening():
                return False
            give_up_at = time.monotonic() + ROLES_START_S
            while not self._are_feeders_ready() and time.monotonic() < give_up_at:  # one may be restarting
                if self._leaving.wait(EAGER_S) or self._asked:
                    return False
        ranks = [self._rank(rank, slot, member) for rank in range(1 if self._spec.mpi else self._spec.ranks)]
        if len(self._first_simulations) < self._spec.at_once:
            self._first_simulations.append(ranks)
        self._slots[slot] = member, ranks
        self.supervisor.add(*ranks)
        return True

    def end_simulations(self, only_warn: bool) -> None:
        for rank in self.children("rank"):
            if only_warn:
                self.supervisor.dismiss(rank, signal.SIGTERM)
            else:
                self.supervisor.end(rank)

    def dismiss_trainers(self) -> None:
        self._trainers.dismiss()

    def program_failures(self) -> tuple[str | None, str]:
        simulation, training = (
            _first_failure(self.children(role)) or (self._mistake if self._mistake.startswith(role) else "")
            for role in ("rank", "trainer")
        )
        if self.attachment:
            return self.shared_failure(self.attachment), training
        return simulation if self._spec.ranks else None, training

    def note_exits(self) -> None:
        with self._recording:
            super().note_exits()

    def _simulations_exits(self) -> list[SimulationExit]:
        ended = [slot for slot, (_, ranks) in self._slots.items() if all(rank.done for rank in ranks)]
        return [
            SimulationExit(member, _first_failure(ranks)) for member, ranks in map(self._slots.pop, ended)
        ]

    def _are_roles_ready(self) -> bool:
        """A rank waits for nobody, so one that exits before its feeder listens loses its samples.

        And until a closed run is open again, `status` and `stop` would take the old close for this one's.
        After a crash, only a leader can say that the run is still open.
        """
        has_stream = self._spec.ranks or self.attachment
        if has_stream and self._awaits_reopening():
            return False
        awaits_leader = has_stream and self.has_crashed and not self.launch.has_had_leader()
        if awaits_leader and not ask(self.run, Ask(), 0.5).error:
            return False
        return self._are_feeders_ready()

    def _awaits_reopening(self) -> bool:
        return self.launch.earlier_close is not None and self.launch.phase is None

    def _are_feeders_ready(self) -> bool:
        """Not if one is paused with the memory that the next member needs, in the rings of earlier ones."""
        most_bytes = ring_bytes(self.run.config, machine_bytes() // max(1, self._spec.feeders), 1) // 2
        is_lone = not self.run.config.simulation.ranks_per_member
        return all(
            self._listens(feeder) and (is_lone or bytes_left_behind(self.run, feeder.name) <= most_bytes)
            for feeder in self.children("feeder")
            if not (feeder.done or feeder.keeps_failing)
        )

    def _listens(self, feeder: Child) -> bool:
        """Whether its Unix socket is bound in its network namespace, which may not be ours."""
        listing = Path(f"/proc/{self.supervisor.pid(feeder)}/net/unix")
        with suppress(OSError):  # it is down
            return f" {self.run.local_address('feeder', feeder.name)}\n".encode() in listing.read_bytes()
        return False

    def _has_trainers(self, failing: Mapping[str, str]) -> bool:
        """Nobody will drain the stream if each trainer has gone, has no stager, or dies again and again."""
        trainers = self.supervisor.debugged() + self.children("trainer")
        if self.lifecycle.stage < LaunchStage.DRAINING:
            return not all(trainer.done for trainer in trainers)
        return not all(trainer.is_hopeless or trainer.env["HEADRACE_NODE"] in failing for trainer in trainers)

    def _trainer(self, index: int, stager: int, local_rank: int, name: str | None = None) -> Child:
        child = self._make.trainer(f"trainer-{index}", [*self._spec.training], f"stager-{stager}", local_rank)
        child.env["HEADRACE_NAME"] = name or child.name
        if self._spec.debug and not index:
            child.has_terminal, child.restart = True, False
        return self._trainers.enlist(child)

    def _rank(self, rank: int, slot: int, member: SimulationId) -> Child:
        spec, name = self._spec, f"rank-{rank}" + ("" if member is None else f".member-{member}")
        at_once = spec.ranks * spec.at_once
        node = f"feeder-{(slot * spec.ranks + rank) * spec.feeders // at_once}"
        child = self._make.process(name, [*spec.simulation], node=node, is_rank=True)
        child.env["HEADRACE_RANKS"] = str(spec.ranks)
        child.env.setdefault(NODES_VARIABLE, str(spec.feeders))
        child.env.setdefault(RANKS_VARIABLE, str(-(-at_once // spec.feeders)))
        if not spec.mpi:  # or every rank would inherit the one number
            child.env["HEADRACE_RANK"] = str(rank)
        if self.queue is not None and member is not None:
            child.env |= self.queue.environment(member)
        child.restart, child.env_of_start = spec.restart_ranks, self.launch.starts.number
        return child


def _first_failure(children: Sequence[Child]) -> str:
    return next(filter(None, map(Child.failure, children)), "")
