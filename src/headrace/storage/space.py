"""How much room a disk has, and what it had none for. All of this may block, so it runs on threads.

A file system's own figures leave out quotas. So a refused write counts too, whatever they say.
"""

import errno
import io
import math
import os
import tempfile
import time
from collections import deque
from contextlib import suppress
from pathlib import Path
from typing import Any

from headrace.core.messages import DiskSpace
from headrace.core.stored.records import FileRef
from headrace.storage.interfaces import Want

NO_ROOM = errno.ENOSPC, errno.EDQUOT
MOST_SHORTFALLS = 64
# A save stops short of a disk's end while checkpoints give way, as the keepers must write to agree on that.
SAVE_WAITS_AT_BYTES, SAVE_WANTS_BYTES = 16 << 20, 32 << 20
PIECE_BYTES = 256 << 10  # the most that a save writes at once, and what a keeper tries in its stead
LOOK_EVERY_BYTES, RETRY_S = 4 << 20, 0.05


class SpaceGauge:
    def __init__(self, checkpoints: Path) -> None:
        self._checkpoints = checkpoints
        self.space: DiskSpace | None = None
        self._shortfalls = deque[tuple[Want, int]](maxlen=MOST_SHORTFALLS)

    def measure(self, is_at_quota: bool = False) -> None:
        with suppress(OSError):
            if (figures := os.statvfs(self._checkpoints)).f_blocks:
                taken = sum(path.stat().st_size for path in self._checkpoints.iterdir())
                free = 0 if is_at_quota else figures.f_bavail * figures.f_frsize
                # Some network file systems have no id, and are told apart by their sizes.
                self.space = DiskSpace(
                    taken, min(free, 1 << 62), (figures.f_fsid or figures.f_blocks) % (1 << 62)
                )

    def note_error(
        self, want: Want, unwritten_bytes: int, error: OSError, free_before: float = math.inf
    ) -> None:
        """If others took the room while it was written, its own shortfall is less than none."""
        if error.errno in NO_ROOM:
            if error.errno == errno.EDQUOT and want != "records":
                self.measure(is_at_quota=True)
            if (
                isinstance(want, FileRef)
                and free_bytes(self._checkpoints) < unwritten_bytes
                and free_before < math.inf
            ):
                unwritten_bytes = want.nbytes - int(free_before)
            self.note_shortfall(want, unwritten_bytes or 1)

    def note_shortfall(self, want: Want, nbytes: int) -> None:
        self._shortfalls.append((want, nbytes))

    def take_shortfalls(self) -> dict[Want, int]:
        """Never blocks."""
        return dict(self._shortfalls.popleft() for _ in range(len(self._shortfalls)))


def free_bytes(directory: Path) -> float:
    """Infinite if the file system does not say."""
    with suppress(OSError):
        if (figures := os.statvfs(directory)).f_blocks:
            return (figures.f_bavail if os.geteuid() else figures.f_bfree) * figures.f_frsize
    return float("inf")


def lacked_by_save(saves: Path, directory: Path) -> int:
    """What should be freed in a keeper's directory for the sake of a save that is under way, if anything."""
    lacking = int(max(0, SAVE_WANTS_BYTES - free_bytes(directory)))
    try:
        if not lacking:
            with tempfile.TemporaryFile(dir=directory, suffix=".partial") as trial:
                trial.write(bytes(PIECE_BYTES))
    except OSError as error:
        lacking = SAVE_WANTS_BYTES if error.errno in NO_ROOM else 0
    with suppress(OSError):  # only now, as that may be another disk, which hangs
        if lacking and saves.stat().st_dev == directory.stat().st_dev and any(saves.glob("*.partial")):
            return lacking
    return 0


class PatientFile(io.FileIO):
    """A new, private file of a save. Whenever room runs out it waits for more, until that is once in vain."""

    def __init__(self, path: Path, patience_s: float) -> None:
        super().__init__(path, "xb", opener=lambda name, flags: os.open(name, flags, 0o600))
        self._folder, self._patience_s, self._unlooked_bytes = path.parent, patience_s, 0

    def write(self, data: Any) -> int:
        give_up_at = time.monotonic() + self._patience_s
        if self._unlooked_bytes >= LOOK_EVERY_BYTES:
            self._unlooked_bytes = 0
            while free_bytes(self._folder) < SAVE_WAITS_AT_BYTES and self._wait(give_up_at):
                pass
        while True:
            try:
                written = super().write(memoryview(data)[:PIECE_BYTES])
            except OSError as error:
                if error.errno not in NO_ROOM or not self._wait(give_up_at):
                    raise
            else:
                self._unlooked_bytes += written
                return written

    def _wait(self, give_up_at: float) -> bool:
        if time.monotonic() >= give_up_at:
            self._patience_s = 0.0
            return False
        time.sleep(RETRY_S)
        return True
