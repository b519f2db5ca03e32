"""The record of the simulation's starts, which belongs to whichever launcher runs the simulation.

That may be another than the one that has the keepers and keeps the record of the launch (client/exits.py). A
Slurm job that only simulates also says here how it has ended, for the job that trains.
"""

import os
import threading
import time
from contextlib import AbstractContextManager, suppress
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from headrace.client.close_detector import latest_pointer
from headrace.client.exits import handed_on, try_to_write
from headrace.client.outcome import SimulationApart
from headrace.core.bounded_files import read_whole
from headrace.core.errors import HeadraceError
from headrace.core.settings.attachments import first_of
from headrace.core.settings.run import Run, locked
from headrace.core.stored.migrations import former_launch_marks
from headrace.ring.layout import START_VARIABLE

STARTS_FILE, SIMULATION_LOCK = "starts.json", "simulation.lock"


class Starts(msgspec.Struct, frozen=True):
    last: int = 0  # the highest HEADRACE_START that has been given
    restarts: dict[str, int] = {}  # the next HEADRACE_RESTARTS of "simulation" or "member-N", unless it is 0
    job: str = ""  # Slurm's id, if the simulation was last run by a job of its own
    failure: str | None = None  # of that job's simulation: empty if it has finished, and None until it ends
    finished_job: str = ""  # the latest whose simulation finished. If it is requeued, it has nothing to do.
    members: int = 0  # of that job's ensemble
    submitted_at: float = 0.0  # that job, by the time of day. Slurm forgets it at a requeue.
    checked_under: tuple[str, ...] = ()  # the keepers whose ledger last bore out the finished members
    ranks: int = 0  # of the latest start, if a job made that of a whole simulation
    most_ranks: int = 0  # of any such start


def claim_simulation(directory: Path, patience_s: float = 0) -> AbstractContextManager[object]:
    return locked(directory / SIMULATION_LOCK, "its simulation is running, so end that first", patience_s)


def read_starts(run: Run) -> Starts:
    path = run.directory / STARTS_FILE
    try:
        return msgspec.json.decode(read_whole(path), type=Starts)
    except FileNotFoundError:
        return msgspec.convert(former_launch_marks(run.directory), Starts)
    except (OSError, msgspec.MsgspecError):
        raise HeadraceError(
            f"{path} is unreadable, so HEADRACE_RESTARTS is unknown: mend it, or delete it to count from 0."
        ) from None


def simulation_apart(run: Run) -> SimulationApart | None:
    """None unless it has a job of its own, which was still there when the training's was submitted."""
    with suppress(HeadraceError, OSError):
        is_current = (run.directory / STARTS_FILE).stat().st_mtime >= handed_on(run).submitted_at
        if is_current and (starts := read_starts(run)).job:
            return SimulationApart(starts.failure)
    return None


def ranks_left_out(run: Run) -> range:
    """Those that only an earlier start of its simulation had. The latest has taken that one's place."""
    with suppress(HeadraceError):
        starts = read_starts(Run.beside(first) if (first := first_of(run.directory)) else run)
        return range(starts.ranks or starts.most_ranks, starts.most_ranks)
    return range(0)


class StartsWriter:
    """To change anything, its caller must be inside `claim_simulation`."""

    def __init__(self, run: Run) -> None:
        self._run, self._path, self._changing = run, run.directory / STARTS_FILE, threading.Lock()
        self.before = read_starts(run)
        self._starts = replace(self.before, job="", failure=None, members=0, ranks=0)
        self._first = 0
        self._unwritten: OSError | None = None  # why the file is behind, if it is

    def number(self, restarts: int) -> dict[str, str]:
        """The variable for a simulation, or a rank, that this launch has started so many times before."""
        if not self._first:  # the ledger knows of numbers that were given by hand
            pointer = latest_pointer(self._run)
            self._first = 1 + max(self._starts.last, pointer.last_start if pointer else 0)
        if self._first + restarts > self._starts.last:
            self.note(last=self._first + restarts)
        return {START_VARIABLE: str(self._first + restarts)}

    def count(self, name: str) -> int:
        """HEADRACE_RESTARTS for a start that is about to be made.

        Raises OSError if it cannot be counted: the next would take itself for this one, and ignore its files.
        """
        counts = self._starts.restarts
        if error := self.note(restarts=counts | {name: counts.get(name, 0) + 1}):
            self.note(restarts=counts)
            raise error
        return counts.get(name, 0)

    def note_ranks(self, ranks: int) -> None:
        self.note(ranks=ranks, most_ranks=max(ranks, self._starts.most_ranks))

    def count_anew(self, name: str) -> None:
        self.note(restarts={other: n for other, n in self._starts.restarts.items() if other != name})

    def note(self, **news: Any) -> OSError | None:
        with self._changing:
            self._starts = replace(self._starts, **news)
            self._unwritten = try_to_write(self._path, self._starts)
            return self._unwritten

    def catch_up(self, patience_s: float) -> OSError | None:
        """Wait for a disk that has refused the latest note."""
        give_up_at = time.monotonic() + patience_s
        while self._unwritten and self.note() and time.monotonic() < give_up_at:
            time.sleep(1)
        return self._unwritten

    def show_life(self) -> None:
        """The file's time says until when its job was there."""
        with suppress(OSError):
            os.utime(self._path)
