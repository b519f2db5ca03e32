"""The reader's end of an SST stream. It finds the writer, and tells its closing from its death."""

import fcntl
import logging
import os
import re
import signal
import stat
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any, BinaryIO, Self

from adios2 import bindings as adios

from headrace.bridge import join_watch
from headrace.bridge.settings import BridgeSettings
from headrace.bridge.step import Step
from headrace.bridge.verbose_log import VerboseLog
from headrace.bridge.writer import FailureNote, StreamWriter
from headrace.bridge.writer_news import WriterNews
from headrace.core.columns import checksum
from headrace.core.errors import HeadraceError
from headrace.core.settings.joining import joining
from headrace.core.settings.privacy import check_parents, is_in_reach
from headrace.ring.layout import MAX_RELAYED
from headrace.transport.gate import UNLESS, may_be_open

log = logging.getLogger(__name__)

POLL_S = 0.1
REDIAL_S = 1.0
FIRST_STEP_S = 3.0  # a running writer sends one as it answers; one that has only just opened may not for long
# Preloading has the writer send a reader whole blocks unasked, and wait for one that is not listening.
PARAMETERS = {"SpeculativePreloadMode": "OFF", "OpenTimeoutSecs": "1"}
COLOURS = re.compile(r"\x1b\[[\d;]*m")


# A stream's contact file, STREAM.sst, in which its writer says where it listens.

OTHERS_READ = stat.S_IRGRP | stat.S_IROTH
BEHIND_GATE, OUTLIVES_READERS = stat.S_IXUSR, stat.S_IXGRP  # in its mode: see core/native/_gate.c
FILE_LOCK = struct.Struct("hhqqi4x")
# SST reads a coarse clock, a moment after we do.
EARLIEST_S, LATEST_S = 0.05, 0.5


class BrokenStreamError(HeadraceError):
    """Its writer went away without closing it."""


def stream_id(path: Path) -> int | None:
    """An id that differs each time that a writer starts, or None while there is no writer."""
    return _read_contact(path)[1]


def _read_contact(path: Path) -> tuple[bytes, int | None]:
    try:
        with path.open("rb") as file:
            text, written_at = (
                file.read(),
                os.fstat(file.fileno()).st_mtime_ns,
            )  # a port and an address may recur
    except FileNotFoundError:
        return b"", None
    except PermissionError:
        raise HeadraceError(f"Cannot read {path}: run the bridge and its writer as one user.") from None
    return text, checksum(text, b"%d" % written_at) % MAX_RELAYED if text else None


def check_private(path: Path) -> None:
    """SST asks a reader for nothing but what is in this file, and makes it with the simulation's umask.

    And whoever can put another in its place can feed the run.
    """
    try:
        if (facts := path.stat()).st_uid != os.geteuid():
            raise HeadraceError(f"{path} belongs to another user: run the bridge and its writer as one user.")
        is_readable = facts.st_mode & OTHERS_READ and is_in_reach(path.resolve().parent)
    except FileNotFoundError:  # its writer has just closed
        return
    except OSError as error:
        raise HeadraceError(f"Cannot look at {path} ({error.strerror}): choose another path.") from None
    if is_readable:
        raise HeadraceError(
            f"Other users can read {path}, and so the stream: start its writer again, "
            "through --writer or after `umask 077`."
        )
    check_parents(path)


def check_guarded(path: Path, may_block_writer: bool) -> bool:
    """Whether the gate would save the writer if this bridge died as it joins.

    Raises FileNotFoundError if the writer has just closed.
    """
    mode = path.stat().st_mode
    if not (mode & BEHIND_GATE or may_be_open()):
        raise HeadraceError(
            f"Anybody can stall the writer of {path} through its ports: start it again through --writer or "
            f"`headrace guard`, with LD_PRELOAD passed on to its ranks, {UNLESS}."
        )
    if not (mode & OUTLIVES_READERS or may_block_writer):
        raise HeadraceError(
            f"A bridge that is killed as it joins would crash or block the writer of {path}, which has no "
            "shared ADIOS2 behind the gate: accept that with `may_block_writer = true` in the bridge's file."
        )
    return bool(mode & OUTLIVES_READERS)


@contextmanager
def claim_name(path: Path) -> Iterator[None]:
    """Enters in a second in which this process may open the stream. Stay inside while reading it.

    SST names a process after its pid plus the time in seconds. A writer takes two readers of one name for
    the same, and that hangs or crashes them. So each reader locks the byte at its name in the contact file,
    which all of them can see, and waits for the next second if another has it.
    """
    with ExitStack() as exits:
        with suppress(OSError):  # a file system without locks: take the risk
            file = exits.enter_context(path.open("r+b"))
            while not _lock_name(file):
                time.sleep(EARLIEST_S)
        yield


def _lock_name(file: BinaryIO) -> bool:
    second, fraction = divmod(time.time(), 1)
    if not EARLIEST_S <= fraction <= LATEST_S:
        return False
    lock = FILE_LOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, os.getpid() + int(second), 1, 0)
    try:
        fcntl.fcntl(file, fcntl.F_OFD_SETLK, lock)
    except (BlockingIOError, PermissionError):
        return False
    return True


class SstStream:
    """An open SST stream. A process can have only one, since it uses the process's alarm signal."""

    def __init__(
        self,
        name: str,
        settings: BridgeSettings,
        verbose_log: VerboseLog,
        writer: StreamWriter | WriterNews | None,
        failure: FailureNote | None,
    ) -> None:
        self._writer, self._failure = writer, failure
        if not name.endswith(".sst") and os.path.exists(name) and not os.path.exists(f"{name}.sst"):
            log.warning("A bridge reads no file, such as %s: it waits for an SST stream of that name.", name)
        self._name, self._settings, self._verbose_log = name.removesuffix(".sst"), settings, verbose_log
        self.contact = Path(f"{self._name}.sst")
        self.length: int | None = None  # how many steps the writer made, once it has closed
        self._is_broken = False

    def __enter__(self) -> Self:
        with ExitStack() as exits:
            self._library = adios.ADIOS()
            self._io = self._library.DeclareIO("headrace")
            self._io.SetEngine("SST")
            for key, value in (PARAMETERS | self._settings.sst).items():
                self._io.SetParameter(key, str(value))
            exits.callback(signal.setitimer, signal.ITIMER_REAL, 0)
            self.id, self._engine = self._open(exits)
            self._is_awaited = self._verbose_log.waits_for_readers
            exits.callback(self._engine.Close)
            self._exits = exits.pop_all()
        return self

    def __exit__(self, *exception: object) -> None:
        self._exits.close()

    def steps(self) -> Iterator[Step]:
        """Yield steps until the writer closes. Call `release` for each."""
        if self._verbose_log.uses_ffs:  # ADIOS2 can crash in reading it
            raise HeadraceError(
                f"ADIOS2 cannot read {self._name} as FFS: write it with the default MarshalMethod."
            )
        empties_lists = not self._verbose_log.uses_bp
        while (status := self._begin_step()) == adios.StepStatus.OK:
            yield Step(self._io, self._engine, empties_lists)
            self._verbose_log.trim()
        if status != adios.StepStatus.EndOfStream:
            raise self.broken()
        self.length = self._verbose_log.steps

    def release(self) -> None:
        """Let the writer forget the present step."""
        self._engine.EndStep()

    def broken(self) -> BrokenStreamError:
        self._is_broken = True
        return BrokenStreamError(
            f"The writer of {self._name} went away without closing it: start both again."
        )

    def is_opened_again(self) -> bool:
        """After the close, or a break: waits until the writer has exited, or has opened a new stream of this
        name. A script may well start its solver again after a crash."""
        while self._writer and not self._writer.has_finished():
            if self._has_successor():
                return True
            time.sleep(POLL_S)
        if self._is_broken:
            raise self.broken()
        return False

    def is_writer_stuck(self) -> bool:
        """For a bridge that has failed: whether the writer has opened a new stream, and waits for readers."""
        with suppress(HeadraceError):
            return self._is_awaited and self._has_successor()
        return False

    def _has_successor(self) -> bool:
        return stream_id(self.contact) not in (None, self.id)

    def _begin_step(self) -> Any:
        # SST's own timeout can wait for ever, and no Python runs meanwhile. So the alarm ends the process.
        signal.setitimer(signal.ITIMER_REAL, self._settings.silence_s)
        try:
            return self._engine.BeginStep()
        except (RuntimeError, ValueError) as error:
            raise HeadraceError(
                f"ADIOS2 cannot read {self._name} ({_gist(error)}): write it with the default MarshalMethod."
            ) from None

    def _open(self, exits: ExitStack) -> tuple[int, Any]:
        """A dead writer's contact file may still be there, so a refusal is no reason to stop waiting."""
        contact, wait_s = self.contact, self._settings.wait_s
        give_up_at = time.monotonic() + wait_s
        while time.monotonic() < give_up_at:
            if self._writer and self._writer.has_finished():
                raise HeadraceError(
                    f"The writer exited before this bridge could join {contact}: have it write that stream, "
                    "wait for its readers (RendezvousReaderCount), and stay in the foreground."
                )
            if isinstance(self._writer, WriterNews):
                self._writer.check_not_over()
            if self._failure:
                self._failure.check()
            if stream_id(contact) is None:
                time.sleep(POLL_S)
                continue
            check_private(contact)
            with ExitStack() as claim:
                claim.enter_context(claim_name(contact))
                try:
                    if (found := stream_id(contact)) is not None:
                        check_private(contact)  # it may be a new writer's by now
                        engine = self._join(found, check_guarded(contact, self._settings.may_block_writer))
                        exits.push(claim.pop_all())
                        return found, engine
                except (RuntimeError, FileNotFoundError):
                    time.sleep(REDIAL_S)
                except ValueError as error:
                    raise HeadraceError(f"Correct the bridge's `[sst]` table ({_gist(error)}).") from None
        raise HeadraceError(f"No writer answered at {contact} in {wait_s:g} s: start it, or raise `wait_s`.")

    def _join(self, checked_id: int, may_give_up: bool) -> Any:
        """Only the gate keeps a writer from crashing as it answers a reader that has given up.

        ADIOS2 is given a copy of the contact file, or it could join a later writer than the one with this id.
        """
        output = self._verbose_log.descriptor
        watch = [sys.executable, "-I", "-S", join_watch.__file__, str(os.getpid()), str(output), self._name]
        pipes: dict[str, Any] = {"stdin": subprocess.PIPE, "stdout": sys.stderr, "pass_fds": [output]}
        with (
            tempfile.TemporaryDirectory(prefix="headrace-") as private,
            subprocess.Popen(watch, process_group=0, **pipes),
            joining() as ends,
        ):
            text, found = _read_contact(self.contact)
            if found != checked_id:
                raise FileNotFoundError(self.contact)
            Path(private, self.contact.name).write_bytes(text)
            signal.setitimer(signal.ITIMER_REAL, self._settings.silence_s if may_give_up else 0)
            try:
                engine = self._io.Open(str(Path(private, self.contact.stem)), adios.Mode.Read)
                if ends:  # `Open` returns before the writer has taken us on, which only a step shows
                    signal.setitimer(signal.ITIMER_REAL, 3 * FIRST_STEP_S)  # SST's own timeout may never come
                    if engine.BeginStep(adios.StepMode.Read, FIRST_STEP_S) == adios.StepStatus.OK:
                        engine.EndStep()
                    engine.Close()
                return engine
            finally:
                signal.setitimer(signal.ITIMER_REAL, 0)


def _gist(error: Exception) -> str:
    return " ".join(COLOURS.sub("", str(error)).partition("> : ")[2].split()) or type(error).__name__
