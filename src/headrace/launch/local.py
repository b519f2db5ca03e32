"""`headrace.LocalRun`, which launches a whole run on this machine: the user's side of local_launcher.py."""

import contextlib
import logging
import os
import shutil
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, Self

from headrace.client import client
from headrace.client.close_detector import phase_on_disk
from headrace.client.exits import Exits, forget_stop, is_stop_asked
from headrace.core.errors import HeadraceError
from headrace.core.messages import Ask
from headrace.core.settings.retraining import awaits_retrain
from headrace.core.settings.run import Run, check_settled
from headrace.core.stored.records import Phase
from headrace.launch.attachment import Attachment, forget_attachment, open_first, settings_like
from headrace.launch.children import command_of, hold_stream
from headrace.launch.lifecycle import LEFT_TO_FINISH
from headrace.launch.local_launcher import LocalLauncher, LocalSpec
from headrace.launch.members import check_ensemble, check_ranks
from headrace.launch.move import give_keepers, note_format
from headrace.launch.record import Launch
from headrace.launch.rundir import (
    Settings,
    check_keepers_have_locks,
    check_not_live,
    claim_directory,
    claim_secret,
    create_run,
    free_keepers,
)
from headrace.launch.starts import claim_simulation
from headrace.launch.supervisor import Child, FirstFailure, signal_in
from headrace.launch.taken_ports import leave_taken_ports
from headrace.launch.team import team_command
from headrace.launch.trainers import begin_with_own_command
from headrace.storage.identity import check_formats
from headrace.transport.keepers import ask

log = logging.getLogger(__name__)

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


def _is_a_signals(error: object) -> bool:
    """A handler that exits does so with 128 and the signal's number."""
    code = error.code if isinstance(error, SystemExit) else None
    return isinstance(error, KeyboardInterrupt) or (isinstance(code, int) and signal_in(code) > 0)


class LocalRun:
    """A whole run on this machine, as a `with` block. It is what `headrace run` uses.

    Entering starts everything, a role or trainer that dies is started again, and leaving ends them all. They
    are named `keeper-N`, `feeder-N`, `stager-N`, `rank-N` and `trainer-N`, and each logs to `logs/NAME.log`.
    If the run is still open, leaving first closes any `Trainer` whose loop ran on the same thread. At Ctrl-C,
    or an exit with a signal's status, it also commits, saves the samples and closes the run.

    Args:
        run_dir: The run's directory, which is made if need be. If it has a run already, that goes on.
        simulation: The command for one rank, such as `[sys.executable, "sim.py"]`.
        ranks: How many to start. They are spread over the feeders in blocks.
        feeders: How many simulation nodes to play.
        training: The command for one trainer.
        trainers: How many to start. They are spread over the stagers in blocks.
        team: Make each of those trainers a team of this many processes, which start and end as one.
        stagers: How many training nodes to play.
        keepers: 1, 3 or 5. They take free ports, unless `run.toml` names at least as many.
        settings: What a new `run.toml` says, such as `{"staging": {"group_size": 4}}`.
        env: Variables to add for every process.
        restart_ranks: Whether ranks that die are started again too.
        mpi: The simulation's command, such as `mpirun -n 8 ./sim`, starts all `ranks` itself. It is run once,
            as `rank-0`.
        members: Run the simulation this many times, as an ensemble. Its processes have names like
            `rank-0.member-7`.
        at_once: How many members run side by side.
        attach: In place of a `simulation`, the directory of a run whose simulation this one shares. A new
            `run.toml` begins with that run's settings.
        debug: Give `trainer-0` this process's terminal, for `breakpoint()`. It is never started again, and
            the run waits for it without limit.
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
        team: int = 1,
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
        attach: str | os.PathLike[str] | None = None,
        debug: bool = False,
        wrap: Callable[[str, list[str]], Sequence[str]] = lambda name, argv: argv,
    ) -> None:
        if at_once < 1 or (at_once > 1 and not members):
            raise ValueError("Give `at_once` as 1 or more, and more than 1 only with `members`.")
        if min(ranks, feeders, trainers, stagers, members) < 0 or keepers not in (1, 3, 5):
            raise ValueError("Give 1, 3 or 5 keepers, and no negative number of anything.")
        if team < 1:
            raise ValueError("Give a team of 1 or more.")
        self.directory = Path(run_dir).absolute()
        simulation, training = command_of(simulation), command_of(training)
        ranks, trainers = ranks if simulation else 0, trainers if training else 0
        if (ranks and not feeders) or (trainers and not stagers):
            raise ValueError("Give the ranks at least one feeder, and the trainers at least one stager.")
        if attach and simulation:
            raise ValueError("Give either a simulation, or a run to attach to.")
        if debug and (team > 1 or not trainers):
            raise ValueError(
                "Give `debug` a training command, and no team: only one process can read the keys."
            )
        if mpi and feeders != 1:
            raise ValueError("Give one feeder to ranks that start together, since they share a node.")
        self._spec = LocalSpec(
            env={variable: str(value) for variable, value in (env or {}).items()},
            wrap=wrap,
            simulation=simulation,
            training=team_command(team, training),
            ranks=ranks,
            feeders=0 if attach else feeders,
            trainers=trainers,
            stagers=stagers,
            restart_ranks=restart_ranks,
            mpi=mpi,
            debug=debug,
            members=members if ranks else 0,
            at_once=min(at_once, members or 1),
        )
        self._keepers, self._settings = keepers, dict(settings or {})
        self._exits = contextlib.ExitStack()
        self._interrupted = ""
        self._attach = attach
        self._attachment: Attachment | None = None

    def __enter__(self) -> Self:
        with contextlib.ExitStack() as exits:
            is_new = self._prepare(exits)  # a launch that will be refused must change nothing
            # Read once, since run.toml may be edited for the next launch while this one goes on.
            self.opened = Run.open(self.directory)
            if not is_new:
                check_not_live(self.opened)
                self.opened = leave_taken_ports(self.opened, exits)
            forget_stop(self.opened)
            begin_with_own_command(self.opened, self._spec.training)
            while not self._launch_if_open(exits):
                pass
            self._exits = exits.pop_all()
        return self

    def __exit__(self, kind: object = None, error: object = None, traceback: object = None) -> None:
        programs = self._launcher.children("rank", "trainer")
        if isinstance(error, KeyboardInterrupt | SystemExit) and any(map(self._supervisor.pid, programs)):
            self._interrupted = "it was interrupted before it had seen its programs exit"
        with self._exits:
            if not self._launcher.has_closed:  # afterwards nothing could commit what such a trainer holds
                client.close_own_trainers(self.opened)
                if _is_a_signals(error):
                    self._launcher.close_at_signal()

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
        keepers = [keeper for keeper in self._launcher.children("keeper") if keeper.finished]
        judged = self._launcher.children("rank", "trainer") + keepers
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
        child = self._launcher.end_on_mistake(lambda: self._launch.has_trained() or has_trained())
        return (child.name, child.first_failure) if child and child.first_failure else None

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
        if not self._spec.training or not 0 <= stager < self._spec.stagers:
            raise ValueError(f"Give LocalRun a training command, and a stager below {self._spec.stagers}.")
        return self._launcher.add_trainer(stager, name).name

    @property
    def closed(self) -> bool:
        """Whether the run has closed. Raises HeadraceError once the launcher has given up.

        It does so if every trainer, stager or feeder keeps failing, or most keepers do. It first lets a
        simulation that is running finish, and commits.
        """
        finished, gave_up = self._launcher.has_closed, self._launcher.lifecycle.gave_up
        if gave_up and self._launcher.is_over.is_set():
            raise HeadraceError(gave_up)
        if self._supervisor.failure and not finished:
            raise HeadraceError(self._supervisor.failure)
        return finished and not gave_up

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
        self._launcher.reap()

    def heed_error(self, error: str) -> None:
        """Raise the error in a status, if it has one, unless the simulation is left to finish first.

        A stop ends that wait here, since such a run cannot close.
        """
        is_simulating = not all(rank.done for rank in self._launcher.children("rank"))
        if error and (is_stop_asked(self.directory) or not (is_simulating or awaits_retrain(error))):
            raise HeadraceError(error)
        if error and error != self._launcher.error:
            log.error("%s %s", error, LEFT_TO_FINISH)
        self._launcher.error = error

    def status(self) -> dict[str, Any]:
        """As `headrace.status`, but empty while there is nothing to tell."""
        with contextlib.suppress(HeadraceError, OSError):
            return client.status_of(self.opened)
        with contextlib.suppress(HeadraceError):  # what spoilt the records may also have stopped the keepers
            if error := ask(self.opened, Ask(), client.REPLY_S).error:
                return {"error": error}
        return {}

    def _prepare(self, exits: contextlib.ExitStack) -> bool:
        """Claims the directory, and checks that the run can be launched. Returns whether it is new."""
        spec, first = self._spec, open_first(self._attach) if self._attach else None
        exits.enter_context(claim_directory(self.directory))
        if spec.ranks:
            exits.enter_context(claim_simulation(self.directory))
        if is_new := not (self.directory / "run.toml").exists():
            self._settings = dict(settings_like(first, self._settings)) if first else self._settings
            run = dict(self._settings.get("run", {}))
            if "keepers" not in run:
                run["keepers"] = exits.enter_context(free_keepers(self._keepers))
            simulation: dict[str, Any] = {"ranks": spec.ranks}
            if spec.members:
                simulation = {"ranks": spec.members * spec.ranks, "ranks_per_member": spec.ranks}
            simulation |= self._settings.get("simulation", {})
            create_run(self.directory, {**self._settings, "run": run, "simulation": simulation})
        give_keepers(Run.open(self.directory), self._keepers, exits)
        check_settled(opened := Run.open(self.directory))
        check_keepers_have_locks(opened)
        check_formats(opened)
        note_format(opened)
        exits.enter_context(claim_secret(opened))
        if spec.members:
            check_ensemble(opened, spec.members, spec.ranks)
        check_ranks(opened, spec.ranks)
        if first:
            self._attachment = exits.enter_context(contextlib.closing(Attachment(opened, first)))
        elif spec.ranks:
            forget_attachment(opened)
        return is_new

    def _launch_if_open(self, exits: contextlib.ExitStack) -> bool:
        """False, with nothing left running, if the run turns out to be ending: that must come first."""
        spec, attachment = self._spec, self._attachment
        if (spec.ranks or attachment) and phase_on_disk(self.opened) in (Phase.DRAINING, Phase.CLOSING):
            self._finish_earlier_close()
        with contextlib.ExitStack() as attempt:
            launcher = attempt.enter_context(self._launched(spec, attachment))
            is_ending = launcher.has_crashed and self._launch.phase is not Phase.RUNNING
            is_owed = (
                not attachment.has_asked
                if attachment
                else spec.ranks and not launcher.lifecycle.has_simulated
            )
            if is_ending and is_owed and not is_stop_asked(self.directory):
                return False
            exits.enter_context(attempt.pop_all())
        return True

    @contextlib.contextmanager
    def _launched(self, spec: LocalSpec, attachment: Attachment | None = None) -> Iterator[LocalLauncher]:
        with contextlib.ExitStack() as exits:
            self._launch = Launch(self.opened)
            exits.callback(self._launch.leave)
            if self._launch.earlier_close and is_stop_asked(self.directory):
                raise HeadraceError("The run was stopped as it was being resumed: launch it again to go on.")
            exits.callback(hold_stream, self.directory, False)
            self._launcher = launcher = LocalLauncher(self._launch, spec, attachment)
            self._supervisor = launcher.supervisor
            exits.callback(lambda: launcher.finish(self._interrupted))
            joining = exits.enter_context(contextlib.ExitStack())
            exits.callback(launcher.leave)
            launcher.start()
            follower = threading.Thread(target=launcher.follow, name="headrace-follower", daemon=True)
            follower.start()
            # A thread that is still reading the ledger when Python exits can abort the process.
            joining.callback(follower.join)
            yield launcher

    def _finish_earlier_close(self) -> None:
        """Close a run that an earlier launch left draining, or it would close under the new simulation."""
        with self._launched(LocalSpec(env=self._spec.env, wrap=self._spec.wrap)):  # only the keepers
            warn_at = time.monotonic() + NO_KEEPER_S
            # If it had closed after all, they have opened it again.
            while not self.closed and phase_on_disk(self.opened) is not Phase.RUNNING:
                if error := (status := self.status()).get("error"):
                    raise HeadraceError(error)
                if status.get("live"):
                    warn_at = time.monotonic() + NO_KEEPER_S
                elif time.monotonic() > warn_at:
                    warn_at = time.monotonic() + 60
                    log.warning(no_keeper(self.opened))
                time.sleep(0.25)

    def _child(self, name: str) -> Child:
        if name not in self._supervisor.children:
            raise ValueError(f"There is no process {name!r}: use a name such as 'keeper-0', from pids().")
        return self._supervisor.children[name]
