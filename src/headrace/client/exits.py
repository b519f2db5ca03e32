"""The record of a launch: what a launcher knows of its run and the ledger does not. That is how the user's
processes exited, and whether a close is the end. Others read it through outcome.py.

The ledger knows only whether a rank closed its Producer. A simulation can crash before it opens one or
after it has closed one, and a trainer can fail after its loop. So a launcher keeps a small record from its
start until it has seen every exit, and holds the directory's lock. Until then nobody may say that the run has
succeeded. The finished record names its close, and is ignored after the run has been opened again.

A launcher's keepers die with it. So a close that it did not live to name is still its own, unless a keeper
has been started without it since, which notes that in the record.

`headrace stop` leaves a mark for launchers, since one may be about to open the run again. It leaves the mark
and then looks for a launcher, which writes its record and then looks for the mark. So one sees the other.
The mark holds the stop's terms, which a launcher passes on if the command could reach no keeper.
"""

import contextlib
import os
import signal
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from headrace.client.close_detector import last_close
from headrace.client.slurm_queue import QUEUE_AGE_S, was_any_queued
from headrace.core import durable
from headrace.core.bounded_files import read_whole
from headrace.core.errors import HeadraceError
from headrace.core.host import Host
from headrace.core.messages import Stop
from headrace.core.settings.run import JOINED_VARIABLE, Run, are_locks_seen, is_held
from headrace.core.stored.migrations import former_launch_marks
from headrace.core.stored.records import FileRef

EXITS_FILE, LAUNCHER_LOCK, STOP_FILE = "exits.json", "launcher.lock", "stop-asked"
STACKS_SIGNAL = signal.SIGRTMIN + 5  # at which a launcher's trainer prints where each of its threads stands
PULSES = 20  # how often a trainer touches that file in `hung_after_s`
MOST_JOBS = 256  # that are remembered
DRAIN_S = 30.0  # at a stop, unless the user says otherwise
PLAIN_STOP = Stop(DRAIN_S, deadline_s=DRAIN_S, keeps_training=True)


class Lasting(msgspec.Struct, frozen=True):
    """The part of the record that each launch hands on to the next."""

    goes_on: bool = False  # a job that is requeued undoes the latest close, or the one that is under way
    jobs: dict[str, bool] = {}  # Slurm's that have run, the oldest first, and whether each was stopped
    submitted_at: float = 0.0  # the latest to start, by the time of day. Slurm forgets it at a requeue.
    submissions: dict[str, float] = {}  # the same, for each of them
    # For each of them, the simulation's job that had finished when it first started, if any.
    found_finished: dict[str, str] = {}
    stopped_at: float = 0.0  # the latest stop that a launch has since undone


class Exits(msgspec.Struct, frozen=True):
    close: FileRef | None = None
    simulation: str | None = None  # what went wrong, such as "rank-0 exited with 3"; None if it ran none
    training: str = ""
    gave_up: str = ""  # why the launcher could not see the run to a sound end
    final: bool = True
    paused: bool = False  # the run was closed only so that its job could go back into Slurm's queue
    job: str = ""  # Slurm's id
    has_trainers: bool = False  # of its own, which it replaces at `headrace retrain`
    earlier_close: FileRef | None = None  # what this launch undoes
    resumed_at: tuple[int, int] | None = None  # after a crash: the latest version, and the samples offered
    after_segment: int = 0  # the last one before the simulation began
    members: tuple[int, ...] = ()  # those of an ensemble that exited with 0, once the stream has ended
    earlier: "Exits | None" = (
        None  # of the launch before, which holds if this one dies before opening the run
    )
    taken_over: bool = False  # it died before the close, and the run went on by hand
    lasting: Lasting | None = None  # read it by `handed_on`
    # The simulation has neither come to its own end, nor been ended at a stop. So in a final record, it was
    # cut short. None if the launcher has no part in it.
    is_simulating: bool | None = None
    have_trainers_finished: bool = False  # each has exited with 0 while the run was open
    has_trained: bool = False  # and they had made an update by then
    cluster: str = ""  # the job's
    is_interrupted: bool = False  # a signal closed the run, and only the user can say whether it goes on


class ExitsWriter:
    """The launcher's side. Its caller keeps other launchers out of the directory."""

    def __init__(self, run: Run, exits: Exits) -> None:
        self._directory, self._changing = run.directory, threading.Lock()
        self.unwritten: OSError | None = None  # why the file is behind, if it is
        self.before = (before := last_launch(run)) and with_unseen_close(before, last_close(run))
        earlier = self.before and answering_for(exits.earlier_close, self.before)
        earlier = earlier and replace(earlier, earlier=None, lasting=None)
        self.exits, self.lasting = replace(exits, final=False, earlier=earlier), handed_on(run)
        self._write()

    def note(self, **news: Any) -> None:
        """Change those fields, unless the record is final."""
        with self._changing:
            if not self.exits.final and (exits := replace(self.exits, **news)) != self.exits:
                self.exits = exits
                self._write()
            elif self.unwritten:
                self._write()

    def hand_on(self, **news: Any) -> None:
        """Change those fields of what lasts."""
        with self._changing:
            if (lasting := replace(self.lasting, **news)) != self.lasting:
                self.lasting = lasting
                self._write()

    def withdraw(self) -> None:
        """This launch has started nothing, so the record of the one before holds."""
        self.exits = self.before or Exits()
        self._write()
        self.exits, self.unwritten = replace(self.exits, final=True), None

    def _write(self) -> None:
        self.unwritten = try_to_write(self._directory / EXITS_FILE, replace(self.exits, lasting=self.lasting))


def try_to_write(path: Path, record: object) -> OSError | None:
    """A full disk stops no launcher, whose own exit status does not depend on the file."""
    try:
        durable.write(path, msgspec.json.encode(record))
    except OSError as error:
        return error
    return None


def handed_on(run: Run) -> Lasting:
    exits = last_launch(run)
    return (exits and exits.lasting) or msgspec.convert(former_launch_marks(run.directory), Lasting)


def last_launch(run: Run) -> Exits | None:
    with contextlib.suppress(OSError, msgspec.MsgspecError):
        return msgspec.json.decode(read_whole(run.directory / EXITS_FILE), type=Exits)
    return None


def is_launched(run: Run) -> bool:
    """Whether a launcher is at work. Where its lock may not be seen, a job is until Slurm says otherwise."""
    if is_held(lock := run.directory / LAUNCHER_LOCK):
        return True
    exits = None if are_locks_seen(run.directory, lock) else last_launch(run)
    if not exits or not exits.job or exits.final:
        return False
    return was_any_queued(run.directory, [exits.job], exits.cluster, QUEUE_AGE_S) is not False


def note_unseen_close(run: Run) -> None:
    """For a job that was requeued: if the run closed just as it was killed, its record answers for that."""
    if (recorded := last_launch(run)) and (exits := with_unseen_close(recorded, last_close(run))) != recorded:
        ExitsWriter(run, exits)


def note_keeper_without_launcher(run: Run) -> None:
    """For a keeper that is started by hand: a dead launcher does not answer for any close that is to come."""
    exits = None if is_launched(run) else last_launch(run)
    if exits and not (exits.close or exits.taken_over):
        ExitsWriter(run, replace(with_unseen_close(exits, last_close(run)), taken_over=True))


def _awaits_close(exits: Exits) -> bool:
    return not (exits.final or exits.close or exits.taken_over)


def with_unseen_close(exits: Exits, close: FileRef | None) -> Exits:
    is_its_own = _awaits_close(exits) and close not in (None, exits.earlier_close)
    return replace(exits, close=close) if is_its_own else exits


def answering_for(close: FileRef | None, latest: Exits) -> Exits | None:
    return next((each for each in (latest, latest.earlier) if close and each and each.close == close), None)


def is_being_reopened(run: Run) -> bool:
    """Whether a launcher is about to undo the close that the disks show."""
    exits = last_launch(run) if is_launched(run) else None
    return exits is not None and is_reopening(exits, last_close(run))


def is_reopening(exits: Exits, close: FileRef | None) -> bool:
    return not exits.final and close is not None and exits.earlier_close == close


def ask_launchers_to_stop(run: Run, terms: Stop = PLAIN_STOP) -> None:
    try:
        (mark := run.directory / STOP_FILE).touch(mode=0o600)
        with contextlib.suppress(OSError):  # on a full disk, the mark alone will do
            mark.write_bytes(msgspec.json.encode(terms))
    except OSError as error:
        if (exits := last_launch(run)) and exits.job:
            raise HeadraceError(
                f"Cannot write in {run.directory} ({error.strerror}), so a requeued job would go on: "
                f"put that right, or run `scancel {exits.job}`."
            ) from None


def asked_stop(directory: Path) -> Stop:
    with contextlib.suppress(OSError, msgspec.MsgspecError):
        return msgspec.json.decode(read_whole(directory / STOP_FILE), type=Stop)
    return PLAIN_STOP


def stop_asked_at(directory: Path) -> float | None:
    with contextlib.suppress(OSError):
        return (directory / STOP_FILE).stat().st_mtime
    return None


def is_stop_asked(directory: Path, since: float = 0.0) -> bool:
    return (asked_at := stop_asked_at(directory)) is not None and asked_at >= since


def forget_stop(run: Run) -> None:
    """For a new launch, which holds the lock. The stop still holds for jobs that are in Slurm's queue."""
    if (asked_at := stop_asked_at(run.directory)) is None:
        return
    if (lasting := handed_on(run)).jobs:
        lasting = replace(lasting, jobs=dict.fromkeys(lasting.jobs, True), stopped_at=asked_at)
        try_to_write(run.directory / EXITS_FILE, replace(last_launch(run) or Exits(), lasting=lasting))
    with contextlib.suppress(OSError):
        (run.directory / STOP_FILE).unlink()


def tell_launcher_of_joining() -> None:
    """For a trainer that has reached its stager. It will hear of the close, so it is left to exit."""
    if (path := os.environ.get(JOINED_VARIABLE)) and os.getpid() not in joined_processes(Path(path)):
        with contextlib.suppress(OSError), open(path, "a") as file:
            file.write(f"{os.getpid()}\n")


def ask_to_be_spared(host: Host, is_needed: Callable[[], bool]) -> None:
    """For a role that may still be moving the last checkpoint after the close. It is then left to exit."""
    if is_needed():
        threading.Thread(target=tell_launcher_of_joining, daemon=True).start()  # the file system may hang
    else:
        host.after(0.5, lambda: ask_to_be_spared(host, is_needed))


def has_command_joined() -> bool:
    """Whether a launcher has started this process's command, and a trainer of it has reached a stager."""
    return os.path.exists(os.environ.get(JOINED_VARIABLE, ""))


def joined_processes(path: Path) -> set[int]:
    with contextlib.suppress(OSError, ValueError):
        return set(map(int, path.read_text().split()))
    return set()
