"""Captures SST's verbose log, to learn from it how many steps the writer made.

A writer under `Discard` may throw its last steps away. It tells its readers the number of the very last as
it closes, but no call returns that: it appears only in SST's verbose output. So while a stream is open that
output goes to files in memory, and Python's own goes where it did. A pipe would not do, since SST can print
without end while it holds the interpreter. If the line is not seen, the ledger says that the end is unknown.
"""

import faulthandler
import logging
import os
import re
import sys
from collections import deque
from typing import Self, TextIO

from headrace.core import memory_files

FINAL_STEP = re.compile(rb"[Tt]imestep (-?\d+) was the final timestep")
KEEPS_FIRST_STEP = b"FirstTimestepPrecious=True"
WAITS_FOR_NOBODY = b"RendezvousReaderCount=0"
USES_FFS = b"Writer is doing FFS-based marshalling"
USES_BP = b"Writer is doing BP-based marshalling"
LEVEL = 3  # a few lines a step
ROTATE_BYTES = 1 << 16


class VerboseLog:
    def __enter__(self) -> Self:
        self._steps: int | None = None
        self._files: deque[int] = deque()
        asked = os.environ.get("SstVerbose")  # noqa: SIM112
        self._is_wanted = asked is not None
        level = max(LEVEL, int(asked)) if asked and asked.isdecimal() else LEVEL
        self._variable = "SstVerbose" if self._is_wanted else "SstCPVerbose"
        self._value_before = os.environ.get(self._variable)
        os.environ[self._variable] = str(level)
        sys.stderr.flush()
        self._python, self._real = sys.stderr, os.dup(2)
        _switch_stderr(os.fdopen(self._real, "w", buffering=1, closefd=False))
        faulthandler.enable(self._real)  # or a crash inside ADIOS2 would leave no trace
        self._begin_file()
        return self

    def __exit__(self, *exception: object) -> None:
        sys.stderr.flush()
        _switch_stderr(self._python)
        os.dup2(self._real, 2)
        while self._files:
            self._end_file()
        faulthandler.disable()
        os.close(self._real)
        del os.environ[self._variable]  # or a writer that is started later would print all this too
        if self._value_before is not None:
            os.environ[self._variable] = self._value_before

    def trim(self) -> None:
        """Discard old output. The file before the present one stays, since a line may be on its way there."""
        if self._is_wanted or os.fstat(self._files[-1]).st_size > ROTATE_BYTES:
            self._begin_file()
            if len(self._files) > 2:
                self._end_file()

    @property
    def descriptor(self) -> int:
        """Of the file that takes the output, until the next `trim`."""
        return self._files[-1]

    @property
    def steps(self) -> int | None:
        """How many steps the writer made. It is known only once the writer has closed."""
        for file in self._files:
            self._scan(file)
        return self._steps

    @property
    def keeps_first_step(self) -> bool:
        """Of the writer's parameters, which are printed as a stream opens. Ask before the first `trim`."""
        return KEEPS_FIRST_STEP in self._scan(self.descriptor)

    @property
    def waits_for_readers(self) -> bool:
        """Likewise."""
        return WAITS_FOR_NOBODY not in self._scan(self.descriptor)

    @property
    def uses_ffs(self) -> bool:
        """Likewise."""
        return USES_FFS in self._scan(self.descriptor)

    @property
    def uses_bp(self) -> bool:
        """Likewise."""
        return USES_BP in self._scan(self.descriptor)

    def _begin_file(self) -> None:
        self._files.append(memory_files.create("headrace-sst"))
        os.dup2(self._files[-1], 2)

    def _end_file(self) -> None:
        text = self._scan(file := self._files.popleft())
        os.close(file)
        if self._is_wanted:
            os.write(self._real, text)

    def _scan(self, file: int) -> bytes:
        text = os.pread(file, os.fstat(file).st_size, 0)
        if found := FINAL_STEP.search(text):
            self._steps = int(found[1]) + 1
        return text


def _switch_stderr(stream: TextIO) -> None:
    """The log too, whose handler keeps the stream that it was made with."""
    for handler in logging.getLogger("headrace").handlers:
        if isinstance(handler, logging.StreamHandler) and handler.stream is sys.stderr:
            handler.setStream(stream)
    sys.stderr = stream
