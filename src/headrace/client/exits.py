"""What a launcher knows of its run and the ledger does not: how the user's processes exited, and whether
a close is the end.

The ledger knows only whether a rank closed its Producer. A simulation can crash before it opens one or
after it has closed one, and a trainer can fail after its loop. So a launcher keeps a small record from its
start until it has seen every exit, and holds a lock for as long. Until then nobody may say that the run has
succeeded. The finished record names its close, and is ignored after the run has been opened again.

A launcher's keepers die with it. So a close that it did not live to name is still its own, unless a keeper
has been started without it since, which notes that in the record.

`headrace stop` leaves a mark for launchers, since one may be about to open the run again. It leaves the mark
and then looks for a launcher, which takes its lock and then looks for the mark. So one sees the other.
"""

import contextlib
import fcntl
import os
import threading
import time
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from headrace.client.close_detector import last_close
from headrace.core.errors import HeadraceError
from headrace.core.records import FileRef
from headrace.core.run import Run

EXITS_FILE, LOCK_FILE, STOP_FILE = "exits.json", "exits.lock", "stop-asked"
PAUSE_FILE = "pausing"  # see launch/slurm/job.py
NAMES_VARIABLE = "HEADRACE_NAMES_FILE"
LOCK_PATIENCE_S = 2.0  # a reader holds the lock only for an instant


class Exits(msgspec.Struct, frozen=True):
    close: FileRef | None = None
    simulation: str | None = None  # what went wrong, such as "rank-0 exited with 3"; None if it ran none
    training: str = ""
    gave_up: str = ""  # why the launcher could not see the run to a sound end
    final: bool = True
    paused: bool = False  # the run was closed only so that its job could go back into Slurm's queue
    job: str = ""  # Slurm's id
    earlier_close: FileRef | None = None  # what this launch undoes
    resumed_at: tuple[int, int] | None = None  # after a crash: the latest version, and the samples offered
    after_segment: int = 0  # the last one before the simulation began
    members: tuple[int, ...] = ()  # those of an ensemble that exited with 0, once the stream has ended
    earlier: "Exits | None" = (
        None  # of the launch before, which holds if this one dies before opening the run
    )
    last_start: int = 0  # the highest HEADRACE_START that any launch has given
    taken_over: bool = False  # it died before the close, and the run went on by hand


class ExitsWriter:
    """The launcher's side. Its caller keeps other launchers out of the directory."""

    def __init__(self, run: Run, exits: Exits) -> None:
        self._directory, self._changing = run.directory, threading.Lock()
        self.before = _with_unseen_close(run, last_launch(run))
        earlier = self.before and _answering_for(exits.earlier_close, self.before)
        exits = replace(exits, last_start=self.before.last_start if self.before else 0)
        self.exits = replace(exits, final=False, earlier=earlier and replace(earlier, earlier=None))
        self._lock = _take_lock(run.directory / LOCK_FILE)
        self._write()

    def note(self, **news: Any) -> None:
        """Change those fields, unless the record is final."""
        with self._changing:
            if not self.exits.final and (exits := replace(self.exits, **news)) != self.exits:
                self.exits = exits
                self._write()
            if self.exits.final:
                self.release()

    def withdraw(self) -> None:
        """This launch has started nothing, so the record of the one before holds."""
        self.exits = replace(self.before or Exits(), job=self.exits.job, last_start=self.exits.last_start)
        self._write()
        self.exits = replace(self.exits, final=True)
        self.release()

    def release(self) -> None:
        lock, self._lock = self._lock, None
        if lock is not None:
            with contextlib.suppress(OSError):
                fcntl.flock(lock, fcntl.LOCK_UN)  # a fork of this process may have the descriptor too
            os.close(lock)

    def _write(self) -> None:
        draft = self._directory / f"{EXITS_FILE}.new"
        with contextlib.suppress(OSError):  # the launcher's own exit status does not depend on the file
            draft.touch(mode=0o600)
            with draft.open("wb") as file:
                file.write(msgspec.json.encode(self.exits))
                file.flush()
                os.fsync(file)
            draft.replace(self._directory / EXITS_FILE)


def last_launch(run: Run) -> Exits | None:
    with contextlib.suppress(OSError, msgspec.MsgspecError):
        return msgspec.json.decode((run.directory / EXITS_FILE).read_bytes(), type=Exits)
    return None


def note_unseen_close(run: Run) -> None:
    """For a job that was requeued: if the run closed just as it was killed, its record answers for that."""
    if (exits := _with_unseen_close(run, recorded := last_launch(run))) and exits != recorded:
        ExitsWriter(run, exits).release()


def note_keeper_without_launcher(run: Run) -> None:
    """For a keeper that is started by hand: a dead launcher does not answer for any close that is to come."""
    if not _is_locked(run.directory / LOCK_FILE) and (exits := last_launch(run)) and _awaits_close(exits):
        ExitsWriter(run, replace(_with_unseen_close(run, exits) or exits, taken_over=True)).release()


def _awaits_close(exits: Exits) -> bool:
    return not (exits.final or exits.close or exits.taken_over)


def _with_unseen_close(run: Run, exits: Exits | None) -> Exits | None:
    if exits and _awaits_close(exits) and (close := last_close(run)) not in (None, exits.earlier_close):
        return replace(exits, close=close)
    return exits


def recorded_exits(run: Run) -> Exits | None:
    """For a closed run. None if no launcher saw this close; not `final` if one has more to do."""
    is_launched, exits = _is_locked(run.directory / LOCK_FILE), last_launch(run)
    if exits is None or (is_launched and not exits.final):
        return exits
    if (exits := _answering_for(last_close(run), _with_unseen_close(run, exits) or exits)) is None:
        return None
    if not exits.final:
        return replace(exits, final=True, gave_up="it was killed before it had seen its programs exit")
    return replace(exits, final=False) if exits.paused and not is_stop_asked(run.directory) else exits


def _answering_for(close: FileRef | None, latest: Exits) -> Exits | None:
    return next((each for each in (latest, latest.earlier) if close and each and each.close == close), None)


def is_being_reopened(run: Run) -> bool:
    """Whether a launcher is about to undo the close that the disks show."""
    exits = last_launch(run) if _is_locked(run.directory / LOCK_FILE) else None
    return bool(exits and not exits.final and exits.earlier_close and exits.earlier_close == last_close(run))


def ask_launchers_to_stop(run: Run) -> None:
    try:
        (run.directory / STOP_FILE).touch(mode=0o600)
    except OSError as error:
        if (exits := last_launch(run)) and exits.job:
            raise HeadraceError(
                f"Cannot write in {run.directory} ({error.strerror}), so a requeued job would go on: "
                f"put that right, or run `scancel {exits.job}`."
            ) from None


def is_stop_asked(directory: Path) -> bool:
    return os.path.exists(directory / STOP_FILE)


def forget_stop(directory: Path) -> None:
    """A new launch begins. If another is under way this one will be refused, and the stop is the other's."""
    if not _is_locked(directory / LOCK_FILE):
        with contextlib.suppress(OSError):
            for start in directory.glob("jobs/*/") if is_stop_asked(directory) else ():
                (start / STOP_FILE).touch(mode=0o600)  # it still holds for a job that is in Slurm's queue
            (directory / STOP_FILE).unlink()


def was_job_stopped(directory: Path, job: str) -> bool:
    """By a stop that a later launch has since set aside for itself."""
    return any(directory.glob(f"jobs/{job}.*/{STOP_FILE}"))


def tell_launcher_of_name(name: str) -> None:
    """A trainer that chose its own name says so, or its launcher could not find it in the attendance."""
    if (path := os.environ.get(NAMES_VARIABLE)) and name != os.environ.get("HEADRACE_NAME"):
        with contextlib.suppress(OSError), open(path, "ab") as file:
            if name not in chosen_names(Path(path)):
                file.write(msgspec.json.encode(name) + b"\n")


def chosen_names(path: Path) -> list[str]:
    with contextlib.suppress(OSError, msgspec.MsgspecError):
        return msgspec.json.Decoder(str).decode_lines(path.read_bytes())
    return []


def _take_lock(path: Path) -> int | None:
    """A launch goes on without it if it must, as on a full disk or a file system with no locks."""
    try:
        lock = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
    except OSError:
        return None
    give_up_at = time.monotonic() + LOCK_PATIENCE_S
    while _is_refused(lock, fcntl.LOCK_EX) and time.monotonic() < give_up_at:
        time.sleep(0.01)
    return lock


def _is_locked(path: Path) -> bool:
    with contextlib.suppress(OSError), path.open("rb") as file:
        return _is_refused(file.fileno(), fcntl.LOCK_SH)
    return False


def _is_refused(descriptor: int, how: int) -> bool:
    try:
        fcntl.flock(descriptor, how | fcntl.LOCK_NB)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False
