"""Runs ledger/compaction.py in a process of its own, at low priority.

So it shares no interpreter lock and no memory with the keeper, which never loads its libraries, and if it
crashes or is ended for taking too much memory, the keeper goes on. The kernel kills it when the keeper dies.
It takes a second to start, so it is kept for as long as there is work every few seconds.

On busy cores a low priority leaves it a tenth of a core, and segments would fill the disks. So one that has
fallen behind makes way for another at the keeper's own priority.
"""

import logging
import os
import subprocess
import sys
import threading
from collections.abc import Callable
from contextlib import suppress

import msgspec

from headrace.core.settings.privacy import SAFE_PATH
from headrace.core.settings.run import Run
from headrace.core.stored.archive import Generation
from headrace.core.stored.records import CommitPointer
from headrace.storage.etcd.process import DIE_WITH_PARENT
from headrace.transport.host import RealHost

log = logging.getLogger(__name__)

LOOK_EVERY_S = 0.02
IDLE_S = 15.0
NICENESS = 10
STUCK_S, LEAST_WORK_S = 30.0, 0.1  # with less processor time than the second in the first, it hangs
# The compactor keeps well under this by design. The limit is for records that no honest writer makes, such
# as an event batch that inflates to a gigabyte, which must not take the memory of the keeper's machine.
MOST_MEMORY_BYTES = 4 << 30
# By default glibc gives each new thread an arena of its own, and each keeps what was freed in it. The
# compactor would then grow by over 100 MB with every generation.
ENVIRONMENT = {"MALLOC_ARENA_MAX": "1"} | SAFE_PATH

Process = subprocess.Popen[bytes]


class CompactorProcess:
    """Implements interfaces.Compactor."""

    def __init__(self, run: Run, index: int, host: RealHost) -> None:
        self._command = [sys.executable, "-m", "headrace.ledger.compaction", str(run.directory), str(index)]
        self._host = host
        self._idle: Process | None = None
        self._is_behind = self._hurries = False  # the latter is said of the latest process
        self._job: object = None  # stands for the latest call of `start`
        self._started: list[Process] = []  # and not yet seen to have exited
        self._closed, self._starting = False, threading.Lock()

    def start(self, pointer: CommitPointer, done: Callable[[Generation | None], None]) -> None:
        self._job = job = object()
        idle, self._idle = self._idle, None
        if self._is_behind and not self._hurries:
            self._end(idle)
            idle = None
        if idle is None:
            self._hurries = self._is_behind
        pulse = _Pulse()

        def watch(process: Process | None, said: bytes = b"") -> None:
            if self._job is not job:
                return self._end(process)
            if process and process.poll() is None and _within_its_memory(process) and pulse.beats(process):
                said += _read(process)
                if not said.endswith(b"\n"):
                    return self._host.after(LOOK_EVERY_S, lambda: watch(process, said))
            if generation := _parse(said):
                self._idle = process
                self._is_behind = (
                    pointer.segment is not None and generation.archive.through < pointer.segment.number
                )
                self._host.after(IDLE_S, lambda: self.cancel() if self._job is job else None)
            else:
                self._end(process)
            done(generation)

        self._host.in_thread(lambda: self._ask(idle, pointer), watch)

    def cancel(self) -> None:
        self._end(self._idle)
        self._job = self._idle = None

    def close(self) -> None:
        """Call as the keeper exits, so that none is at work once the keeper's lock is free."""
        with self._starting:
            self._closed = True
            for process in self._started:
                process.kill()
                process.wait()

    def _ask(self, process: Process | None, pointer: CommitPointer) -> Process | None:
        with self._starting:
            return None if self._closed else self._start_and_ask(process, pointer)

    def _start_and_ask(self, process: Process | None, pointer: CommitPointer) -> Process | None:
        try:
            if process is None or process.poll() is not None:
                # That goes by the thread that starts it, and the loop's workers last as long as the keeper.
                process = subprocess.Popen(
                    [
                        sys.executable,
                        "-I",
                        "-S",
                        "-c",
                        DIE_WITH_PARENT,
                        str(os.getpid()),
                        *self._command,
                        str(0 if self._hurries else NICENESS),
                    ],
                    bufsize=0,
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                    env=os.environ | ENVIRONMENT,
                )
                self._started = [*(old for old in self._started if old.poll() is None), process]
            assert process.stdin and process.stdout
            os.set_blocking(process.stdout.fileno(), False)
            process.stdin.write(pointer.to_json() + b"\n")
        except OSError as error:
            log.error("Cannot start the ledger's compactor: %s", error)
        return process

    def _end(self, process: Process | None) -> None:
        if process:
            process.kill()
            self._collect(process)
            for pipe in filter(None, (process.stdin, process.stdout)):
                pipe.close()

    def _collect(self, process: Process) -> None:
        """With no thread, since one that waits for a hung disk may never exit."""
        if process.poll() is None:
            self._host.after(10 * LOOK_EVERY_S, lambda: self._collect(process))


class _Pulse:
    """Tells a compactor that hangs from one that is slow. It counts looks, in case we were paused."""

    def __init__(self) -> None:
        self._looks, self._cpu_s = 0, 0.0

    def beats(self, process: Process) -> bool:
        self._looks += 1
        if self._looks > 1 and self._looks % round(STUCK_S / LOOK_EVERY_S):
            return True
        with suppress(OSError), open(f"/proc/{process.pid}/stat", "rb") as stat:
            ticks = sum(map(int, stat.read().rpartition(b")")[2].split()[11:13]))
            before, self._cpu_s = self._cpu_s, ticks / os.sysconf("SC_CLK_TCK")
            if self._looks > 1 and self._cpu_s - before < LEAST_WORK_S:
                log.error("Ending the ledger's compactor, which has hung for %.0f s: check the disk", STUCK_S)
                return False
        return True


def _within_its_memory(process: Process) -> bool:
    with suppress(OSError), open(f"/proc/{process.pid}/statm") as sizes:
        if int(sizes.read().split()[1]) * os.sysconf("SC_PAGE_SIZE") > MOST_MEMORY_BYTES:
            log.error(
                "Ending the ledger's compactor, which took over %d MB of memory", MOST_MEMORY_BYTES >> 20
            )
            return False
    return True


def _read(process: Process) -> bytes:
    assert process.stdout
    with suppress(OSError):
        return os.read(process.stdout.fileno(), 1 << 16)
    return b""


def _parse(said: bytes) -> Generation | None:
    with suppress(msgspec.MsgspecError):
        return msgspec.json.decode(said, type=Generation)
    return None
