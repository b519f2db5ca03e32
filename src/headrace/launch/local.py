"""`headrace.LocalRun`, which launches a whole run on this machine. It starts the same processes as a cluster
would, and gives each a node name of its own. policy.py says what it does when they fail.

The run has closed when a keeper exits with 0. Unlike the phase on disk, that cannot be left over from
an earlier run in the directory, and it needs no route to the keepers, which may be in a namespace.
"""

import contextlib
import logging
import os
import shutil
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any, Self

from headrace.client import client
from headrace.client.close_detector import last_close, phase_on_disk
from headrace.client.exits import Exits, forget_stop, is_stop_asked
from headrace.core.errors import HeadraceError
from headrace.core.memory_budget import ring_bytes
from headrace.core.messages import Ask, Stop
from headrace.core.records import FileRef, Phase
from headrace.core.run import Run, check_settled
from headrace.launch.children import ChildFactory, command_of, hold_stream
from headrace.launch.members import MemberQueue, check_ensemble
from headrace.launch.mistakes import shared_mistake
from headrace.launch.policy import (
    HANDOVER_S,
    LEFT_TO_FINISH,
    STOP_PATIENCE_S,
    Launch,
    dead_end,
    unheard_ranks,
)
from headrace.launch.reaper import reap
from headrace.launch.rundir import (
    Settings,
    check_not_live,
    claim_directory,
    claim_secret,
    create_run,
    free_keepers,
)
from headrace.launch.supervisor import STRIKES, TICK_S, Child, FirstFailure, Supervisor
from headrace.ring.endings import bytes_left_behind
from headrace.storage.identity import check_formats
from headrace.transport.keepers import ask
from headrace.transport.machine import NODES_VARIABLE, RANKS_VARIABLE, machine_bytes

log = logging.getLogger(__name__)

ROLES_START_S = 20.0  # the longest that ranks are held back
NO_KEEPER_S = 5.0  # how long an election may take before the user is told of it
ETCD_MB = 130  # it sets aside two log files of 64 MB


def no_keeper(run: Run) -> str:
    """Explain why no keeper is leading. It checks for a full disk, since no log could report that."""
    with contextlib.suppress(OSError):
        free_mb = shutil.disk_usage(run.directory).free // 10**6
        if free_mb < ETCD_MB * len(run.config.run.keepers):
            return (
                f"No keeper is in charge, and the disk has only {free_mb} MB free, "
                f"while each keeper's etcd takes {ETCD_MB}: make room under {run.directory}."
            )
    if waiting := ask(run, Ask(), client.REPLY_S).waiting:
        return f"No keeper is in charge. {waiting} Their logs are in {run.directory / 'logs'}."
    return f"No keeper is in charge: see the keepers' logs in {run.directory / 'logs'}."


class LocalRun:
    """A whole run on this machine, as a `with` block. It is what `headrace run` uses.

    Entering starts everything, whatever dies is started again, and leaving ends every process. The processes
    are named `keeper-N`, `feeder-N`, `stager-N`, `rank-N` and `trainer-N`, and each logs to `logs/NAME.log`.
    If the run is still open, leaving first closes any `Trainer` whose loop ran on the same thread.

    Args:
        run_dir: The run's directory, which is made if need be. If it has a run already, that goes on.
        simulation: The command for one rank, such as `[sys.executable, "sim.py"]`.
        ranks: How many to start. They are spread over the feeders in blocks.
        feeders: How many simulation nodes to play.
        training: The command for one trainer.
        trainers: How many to start. They are spread over the stagers in blocks.
        stagers: How many training nodes to play.
        keepers: 1, 3 or 5. They take free ports, if `run.toml` is new.
        settings: What a new `run.toml` says, such as `{"staging": {"group_size": 4}}`.
        env: Variables to add for every process.
        restart_ranks: Whether ranks that die are started again too.
        mpi: The simulation's command, such as `mpirun -n 8 ./sim`, starts all `ranks` itself. It is run once,
            as `rank-0`.
        members: Run the simulation this many times, as an ensemble. Its processes have names like
            `rank-0.member-7`.
        at_once: How many members run side by side.
        wrap: Gets each process's name and command, and may change the command: to put it in a namespace, say.
    """

    def __init__(
        self,
        run_dir: str | os.PathLike[str],
        *,
        simulation: Sequence[str] | None = None,
        ranks: int = 1,
        feeders: int = 1,
        training: Sequence[str] | None = None,
        trainers: int = 1,
        stagers: int = 1,
        keepers: int = 1,
        settings: Settings | None = None,
        env: Mapping[str, str] | None = None,
        # A failed rank goes on without a new launch. The gain was not measured. It is off because most ranks
        # cannot start again alone: turn it on if yours are independent, or have restart files. See
        # journal/launcher.md.
        restart_ranks: bool = False,
        mpi: bool = False,
        members: int = 0,
        at_once: int = 1,
        wrap: Callable[[str, list[str]], Sequence[str]] = lambda name, argv: argv,
    ) -> None:
        if at_once < 1 or (at_once > 1 and not members):
            raise ValueError("Give `at_once` as 1 or more, and more than 1 only with `members`.")
        if min(ranks, feeders, trainers, stagers, members) < 0 or keepers not in (1, 3, 5):
            raise ValueError("Give 1, 3 or 5 keepers, and no negative number of anything.")
        self.directory = Path(run_dir).absolute()
        self._simulation, self._training = command_of(simulation), command_of(training)
        self._ranks = ranks if self._simulation else 0
        self._trainers = trainers if self._training else 0
        if (self._ranks and not feeders) or (self._trainers and not stagers):
            raise ValueError("Give the ranks at least one feeder, and the trainers at least one stager.")
        if mpi and feeders != 1:
            raise ValueError("Give one feeder to ranks that start together, since they share a node.")
        self._mpi, self._members = mpi, members if self._ranks else 0
        self._at_once = min(at_once, self._members or 1)
        self._ranks_at_once = self._ranks * self._at_once
        self._queue: MemberQueue | None = None
        self._slots: dict[int, tuple[int, list[Child]]] = {}  # each running member, with its processes
        self._first_simulations: list[list[Child]] = []  # the processes of the first one in each slot
        self._feeders, self._stagers, self._keepers = feeders, stagers, keepers
        self._settings = dict(settings or {})
        self._env = {variable: str(value) for variable, value in (env or {}).items()}
        self._restart_ranks, self._wrap = restart_ranks, wrap
        self._exits = contextlib.ExitStack()
        self._leaving = threading.Event()
        self._recording = threading.Lock()  # both the user's thread and the follower note exits
        self._only_closes = False  # it is the first part of another launch: see _finish_earlier_close
        self._gave_up, self._has_given_up = "", threading.Event()  # why; and whether it has done closing
        self._interrupted = self._unheard = self._error = ""
        self._mistake = ""  # for which the run was ended. Its program may have been started again by then.

    def __enter__(self) -> Self:
        if not self._only_closes and (self.directory / "run.toml").exists():
            with contextlib.ExitStack() as claims:  # a launch that will be refused must change nothing
                self._prepare(claims)
                check_not_live(Run.open(self.directory))
        if not self._only_closes:
            forget_stop(self.directory)
        while not self._start():
            self._leaving.clear()
        return self

    def _start(self) -> bool:
        """False, with nothing left running, if the run turns out to be ending: that must come first."""
        if self._ranks and (self.directory / "run.toml").exists():
            self._finish_earlier_close(Run.open(self.directory))
        with contextlib.ExitStack() as exits:
            self._prepare(exits)
            everybody = (
                self._ranks_at_once + self._trainers + self._feeders + self._stagers + 2 * self._keepers
            )
            threads = len(os.sched_getaffinity(0)) // everybody
            self._make = ChildFactory(self.directory, threads, self._env, self._wrap)
            # Read once, since run.toml may be edited for the next launch while this one goes on.
            self.opened = opened = Run.open(self.directory)
            self._launch = launch = Launch(opened)
            exits.callback(launch.leave)
            if (to_reopen := launch.earlier_close) and is_stop_asked(self.directory):
                raise HeadraceError("The run was stopped as it was being resumed: launch it again to go on.")
            has_crashed = launch.phase is Phase.RUNNING
            self._queue = MemberQueue(opened, self._members) if self._members else None
            hold_stream(self.directory, bool(self._ranks))
            exits.callback(hold_stream, self.directory, False)
            self._supervisor = Supervisor(lambda: launch.phase)
            exits.callback(self._finish)
            joining = exits.enter_context(contextlib.ExitStack())
            exits.callback(self._supervisor.close)
            exits.callback(self._leaving.set)
            self._supervisor.add(
                *(self._make.keeper(index, to_reopen) for index in range(self._keepers)),
                *map(self._stager, range(self._stagers)),
                *(self._make.role("feeder", f"feeder-{i}", f"feeder-{i}") for i in range(self._feeders)),
                *(self._trainer(i, i * self._stagers // self._trainers, i) for i in range(self._trainers)),
            )
            if self._ranks:
                self._await_roles(opened, to_reopen, has_crashed)
                if has_crashed and launch.phase is not Phase.RUNNING and not is_stop_asked(self.directory):
                    return False
                if self._queue is not None:
                    self._tend_members(opened, self._queue)
                else:
                    self._supervisor.add(*self._ranks_in(slot=0))
            else:  # the caller may open a Producer next, and close it at once
                self._await_feeders(opened, time.monotonic() + ROLES_START_S)
            follower = threading.Thread(
                target=self._follow, args=(opened,), name="headrace-follower", daemon=True
            )
            follower.start()
            # A thread that is still reading the ledger when Python exits can abort the process.
            joining.callback(follower.join)
            self._exits = exits.pop_all()
        return True

    def __exit__(self, kind: object = None, error: object = None, traceback: object = None) -> None:
        programs = self._all("rank") + self._all("trainer")
        if isinstance(error, KeyboardInterrupt | SystemExit) and any(map(self._supervisor.pid, programs)):
            self._interrupted = "it was interrupted before it had seen its programs exit"
        with self._exits:
            if not self._keeper_finished():  # afterwards nothing could commit what such a trainer holds
                client.close_own_trainers(self.opened)

    def pid(self, name: str) -> int | None:
        """That process's id; `None` while it is down."""
        return self._supervisor.pid(self._child(name))

    def pids(self) -> dict[str, int]:
        """The ids of the processes that are running, by name."""
        return {name: pid for name in self._supervisor.children if (pid := self.pid(name))}

    def exit_codes(self) -> dict[str, int]:
        """The latest exit of each process that has had one; negative for a signal."""
        return {name: c.code for name, c in self._supervisor.children.items() if c.code is not None}

    def failures(self) -> dict[str, str]:
        """How each rank or trainer failed, if its latest exit was a failure, and each keeper with gaps.

        A trainer that was killed from outside is left out: the run is made to go on without it.
        """
        judged = self._all("rank") + self._all("trainer") + [c for c in self._all("keeper") if c.finished]
        return {child.name: how for child in judged if (how := child.failure())}

    @property
    def exits(self) -> Exits:
        """What this launcher has recorded, for the verdict. A full disk may have refused the file."""
        return self._launch.record.exits

    def log_tail(self, name: str) -> str:
        """The end of that process's log."""
        return self._child(name).tail()

    def end_on_mistake(self, has_trained: Callable[[], bool]) -> tuple[str, FirstFailure] | None:
        """If a program has shown a mistake (see mistakes.py), close the run and say which process failed.

        Nothing is drained. If the run does not close in time it is left as after a crash, and can be resumed.
        """

        def trained() -> bool:
            return self._launch.has_trained() or has_trained()

        # A trainer or a member that fails while another does not has a trouble of its own.
        trainers = self._all("trainer")
        child = shared_mistake([[trainer] for trainer in trainers], trained)
        if child is None and not (self._queue is not None and self._queue.has_succeeded):
            child = shared_mistake(self._first_simulations, trained)
        if child is None or child.first_failure is None:
            return None
        if self._launch.phase in (Phase.CLOSING, Phase.CLOSED):  # the others may be saving their results
            return None
        self._supervisor.stop_restarting()
        self._mistake = f"{child.name} exited with {child.first_failure.code}"
        if not (has_state := trained() and trainers != [child]):
            for program in trainers:
                if program.starts > 1:  # it would only fail again
                    self._supervisor.end(program)
        self._launch.commit_and_close(has_state, self._leaving)
        return child.name, child.first_failure

    def hold(self, name: str) -> None:
        """Do not start that process again when it dies, until `release`."""
        self._child(name).held = True

    def release(self, name: str) -> None:
        """Undo `hold`."""
        self._child(name).held = False

    def add_trainer(self, stager: int = 0, name: str | None = None) -> str:
        """Start one more trainer, on that stager, and return its process's name, which is always `trainer-N`.

        `name` is its `HEADRACE_NAME`, which may be taken already.
        """
        if not self._training or not 0 <= stager < self._stagers:
            raise ValueError(f"Give LocalRun a training command, and a stager below {self._stagers}.")
        trainers = self._all("trainer")
        taken = {int(trainer.env["LOCAL_RANK"]) for trainer in trainers if not trainer.done}
        child = self._trainer(len(trainers), stager, min(set(range(len(taken) + 1)) - taken), name)
        self._supervisor.add(child)
        return child.name

    @property
    def closed(self) -> bool:
        """Whether the run has closed. Raises HeadraceError once the launcher has given up.

        It does so if every trainer, stager or feeder keeps failing, or most keepers do. Unless nothing has
        been trained on, it first lets the simulation finish, and commits.
        """
        finished = self._keeper_finished()
        if self._has_given_up.is_set():
            raise HeadraceError(self._gave_up)
        if self._supervisor.failure and not finished:
            raise HeadraceError(self._supervisor.failure)
        return finished and not self._gave_up

    def wait(self, timeout_s: float | None = None) -> None:
        """Wait until the run has closed, and the ranks and trainers that took part have exited.

        It raises `HeadraceError` if the run cannot close, or has not within `timeout_s`.
        """
        began = asked = time.monotonic()
        while not self.closed:
            if timeout_s is not None and time.monotonic() > began + timeout_s:
                raise HeadraceError(
                    f"The run has not closed in {timeout_s} s: see {self.directory / 'logs'}."
                )
            if time.monotonic() > asked + 2:
                self.heed_error(self.status().get("error") or "")
                asked = time.monotonic()
            time.sleep(0.05)
        reap(self._supervisor, self.opened, self.exits.after_segment)
        self._finish()

    def heed_error(self, error: str) -> None:
        """Raise the error in a status, if it has one, unless the simulation is left to finish first.

        A stop ends that wait here, since such a run cannot close.
        """
        if error and (
            is_stop_asked(self.directory) or not (self._is_simulating() and self._launch.has_trained())
        ):
            raise HeadraceError(error)
        if error and error != self._error:
            log.error("%s %s", error, LEFT_TO_FINISH)
        self._error = error

    def status(self) -> dict[str, Any]:
        """As `headrace.status`, but empty while there is nothing to tell."""
        with contextlib.suppress(HeadraceError, OSError):
            return client.status_of(self.opened)
        with contextlib.suppress(HeadraceError):  # what spoilt the records may also have stopped the keepers
            if error := ask(self.opened, Ask(), client.REPLY_S).error:
                return {"error": error}
        return {}

    def _finish_earlier_close(self, run: Run) -> None:
        """Close a run that an earlier launch left draining, or it would close under the new simulation."""
        if phase_on_disk(run) not in (Phase.DRAINING, Phase.CLOSING):
            return
        keepers = LocalRun(self.directory, feeders=0, stagers=0, env=self._env, wrap=self._wrap)
        keepers._only_closes = True
        with keepers:
            warn_at = time.monotonic() + NO_KEEPER_S
            # If it had closed after all, they have opened it again.
            while not keepers.closed and phase_on_disk(run) is not Phase.RUNNING:
                if error := (status := keepers.status()).get("error"):
                    raise HeadraceError(error)
                if status.get("live"):
                    warn_at = time.monotonic() + NO_KEEPER_S
                elif time.monotonic() > warn_at:
                    warn_at = time.monotonic() + 60
                    log.warning(no_keeper(run))
                time.sleep(0.25)

    def _prepare(self, exits: contextlib.ExitStack) -> None:
        exits.enter_context(claim_directory(self.directory))
        if not (self.directory / "run.toml").exists():
            run = dict(self._settings.get("run", {}))
            if "keepers" not in run:
                run["keepers"] = exits.enter_context(free_keepers(self._keepers))
            simulation: dict[str, Any] = {"ranks": self._ranks}
            if self._members:
                simulation = {"ranks": self._members * self._ranks, "ranks_per_member": self._ranks}
            simulation |= self._settings.get("simulation", {})
            create_run(self.directory, {**self._settings, "run": run, "simulation": simulation})
        check_settled(opened := Run.open(self.directory))
        check_formats(opened)
        exits.enter_context(claim_secret(opened))
        config = opened.config
        if self._members:
            check_ensemble(opened, self._members, self._ranks)
        if 0 < config.simulation.ranks < self._ranks:
            raise HeadraceError(
                f"Set simulation.ranks to {self._ranks} in {self.directory}/run.toml, or start fewer ranks."
            )
        self._keepers = len(config.run.keepers)

    def _await_roles(self, run: Run, to_reopen: FileRef | None, has_crashed: bool) -> None:
        """A rank waits for nobody, so one that exits before its feeder listens loses its samples.

        And until a closed run is open again, `status` and `stop` would take the old close for this one's.
        After a crash, only a leader can say that the run is still open.
        """
        give_up_at = time.monotonic() + ROLES_START_S
        while has_crashed and not self._launch.has_had_leader() and time.monotonic() < give_up_at:
            if self._dead_end() or ask(run, Ask(), 0.5).error:
                break
            time.sleep(0.02)
        while to_reopen and last_close(run) == to_reopen and time.monotonic() < give_up_at:
            if self._dead_end():
                return
            time.sleep(0.02)
        self._await_feeders(run, give_up_at)

    def _await_feeders(self, run: Run, give_up_at: float) -> None:
        for feeder in self._all("feeder"):
            address = run.local_address("feeder", feeder.name)
            while time.monotonic() < give_up_at and not self._is_ready(run, feeder, address):
                if feeder.done or feeder.keeps_failing:
                    break
                if self._leaving.wait(0.02):
                    return

    def _is_ready(self, run: Run, feeder: Child, address: str) -> bool:
        """Not if it is paused with the memory that the next member needs, in the rings of earlier ones."""
        most_bytes = ring_bytes(run.config, machine_bytes() // self._feeders, 1) // 2
        return self._sees(feeder, address) and bytes_left_behind(run, feeder.name) <= most_bytes

    def _sees(self, child: Child, address: str) -> bool:
        """Whether that Unix socket is bound in the child's network namespace, which may not be ours."""
        listing = Path(f"/proc/{self._supervisor.pid(child)}/net/unix")
        try:
            return f" {address}\n".encode() in listing.read_bytes()
        except OSError:  # it is down
            return False

    def _stager(self, index: int) -> Child:
        child = self._make.role("stager", f"stager-{index}", f"stager-{index}")
        child.env.setdefault(NODES_VARIABLE, str(self._stagers))  # they share this machine's memory
        return child

    def _trainer(self, index: int, stager: int, local_rank: int, name: str | None = None) -> Child:
        child = self._make.trainer(f"trainer-{index}", self._training, f"stager-{stager}", local_rank)
        child.env["HEADRACE_NAME"] = name or child.name
        return child

    def _ranks_in(self, slot: int, member: int | None = None) -> list[Child]:
        """The processes of one simulation. `slot` is its place among those that run side by side."""
        children, suffix = [], "" if member is None else f".member-{member}"
        for rank in range(1 if self._mpi else self._ranks):
            node = f"feeder-{(slot * self._ranks + rank) * self._feeders // self._ranks_at_once}"
            child = self._make.process(f"rank-{rank}{suffix}", self._simulation, node=node)
            child.env["HEADRACE_RANKS"] = str(self._ranks)
            child.env.setdefault(NODES_VARIABLE, str(self._feeders))
            child.env.setdefault(RANKS_VARIABLE, str(-(-self._ranks_at_once // self._feeders)))
            if not self._mpi:  # or every rank would inherit the one number
                child.env["HEADRACE_RANK"] = str(rank)
            child.restart, child.env_of_start = self._restart_ranks, self._launch.number_start
            children.append(child)
        if len(self._first_simulations) < self._at_once:
            self._first_simulations.append(children)
        return children

    def _tend_members(self, run: Run, queue: MemberQueue) -> bool:
        """Start a member in each slot that has come free. Returns whether the ensemble goes on."""
        for slot in range(self._at_once):
            member, children = self._slots.get(slot, (None, []))
            if not all(child.done for child in children) or (member is None and not queue):
                continue
            if (phase := phase_on_disk(run)) not in (None, Phase.RUNNING):
                # After a stop, a member's last samples were dropped, so it counts as not run.
                return phase is Phase.CLOSED  # which may be the last launch's, if reopening is slow
            if self._slots.pop(slot, None) and member is not None:
                if any(child.code for child in children):
                    queue.note_failed()
                else:
                    queue.note_finished(member)
            if queue and not self._dead_end() and not self._error:
                self._await_feeders(run, time.monotonic() + ROLES_START_S)  # one may be restarting
                member = queue.take()
                self._slots[slot] = member, self._ranks_in(slot, member)
                for child in self._slots[slot][1]:
                    child.env |= queue.environment(member)
                self._supervisor.add(*self._slots[slot][1])
        return bool(queue or self._slots)

    def _child(self, name: str) -> Child:
        if name not in self._supervisor.children:
            raise ValueError(f"There is no process {name!r}: use a name such as 'keeper-0', from pids().")
        return self._supervisor.children[name]

    def _all(self, role: str) -> list[Child]:
        return [child for name, child in self._supervisor.children.items() if name.startswith(role)]

    def _keeper_finished(self) -> bool:
        return any(keeper.finished for keeper in self._all("keeper"))

    def _is_simulating(self) -> bool:
        return not all(rank.done for rank in self._all("rank"))

    def _dead_end(self) -> str:
        counts = {role: len(self._all(role)) for role in ("keeper", "stager", "feeder", "trainer")}
        return dead_end([child.name for child in self._supervisor.failing()], counts)

    def _note_exits(self) -> None:
        simulation, training = (
            next(
                filter(None, map(Child.failure, self._all(role))),
                self._mistake if self._mistake.startswith(role) else "",
            )
            for role in ("rank", "trainer")
        )
        members = self._queue.exited_well if self._queue is not None else ()
        self._launch.note(simulation if self._ranks else None, training, members)

    def _finish(self) -> None:
        with self._recording:
            self._note_exits()
            gaps = next((how for name, how in self.failures().items() if name.startswith("keeper")), "")
            self._launch.finish(self._gave_up or gaps or self._unheard or self._interrupted)

    def _give_up(self, why: str) -> None:
        culprits = [child for child in self._supervisor.failing() if child.name.partition("-")[0] in why]
        self._gave_up = f"{why}: {culprits[0].complaint() if culprits else 'see the logs.'}"
        try:
            # With our keepers down, whoever answered at their addresses would be somebody else's.
            has_state = self._launch.has_trained()
            if not dead_end([child.name for child in self._supervisor.failing()], {"keeper": self._keepers}):
                self._launch.commit_and_close(has_state, self._leaving)
            if has_state and self._launch.phase is Phase.CLOSED:
                reap(self._supervisor, self.opened, self.exits.after_segment)
                self._finish()
        finally:
            self._has_given_up.set()

    def _follow(self, run: Run) -> None:
        """The launcher's own thread, from the start to the last exit."""
        self._see_to_the_close(run)
        if self._keeper_finished():
            self._supervisor.stop_restarting()
        while not self._gave_up and not self._leaving.is_set():
            if all(child.done for child in self._all("rank") + self._all("trainer") + self._all("keeper")):
                return self._finish()  # for those who watch, as `wait` may be called much later
            with self._recording:
                self._note_exits()
            self._leaving.wait(0.25)

    def _see_to_the_close(self, run: Run) -> None:
        """End the stream once the ranks have exited, and stop the run if it does not then end by itself."""
        stuck_since, told_of, starts = None, set[str](), dict[str, int]()
        while not self._leaving.wait(TICK_S if self._queue else 0.25) and not self._keeper_finished():
            with self._recording:
                self._note_exits()
            why, is_simulating = self._dead_end(), self._is_simulating()
            if self._launch.gives_up(why, is_simulating) and self._launch.phase is not Phase.CLOSED:
                return self._give_up(why)
            failing = {child.name: child for child in self._supervisor.failing()}
            self._unheard = unheard_ranks(failing) if self._ranks else ""
            for child in failing.values():
                if child.name not in told_of:
                    told_of.add(child.name)
                    log.error("%s", child.complaint())
            if self._queue is not None and self._tend_members(run, self._queue):
                continue
            if not self._ranks or not all(rank.done for rank in self._all("rank")):
                continue
            hold_stream(self.directory, False)
            status = self.status()
            # Nobody will drain the stream if each trainer has gone, has no stager, or dies again and again.
            unattended = all(
                trainer.done
                or trainer.env["HEADRACE_NODE"] in failing
                or trainer.starts - starts.setdefault(trainer.name, trainer.starts) >= STRIKES
                for trainer in self._all("trainer")
            )
            if not status.get("live") or not (status["phase"] == "running" or unattended):
                stuck_since = None
            elif time.monotonic() > (stuck_since := stuck_since or time.monotonic()) + HANDOVER_S:
                with contextlib.suppress(HeadraceError, OSError):
                    # Trainers may take as long as they need, to start and over what is staged.
                    ask(run, Stop(STOP_PATIENCE_S if unattended else None), client.REPLY_S)
                stuck_since = None
