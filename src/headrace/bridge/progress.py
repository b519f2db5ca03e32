"""Keeps, for the rank's next bridge, how far a stream has been put.

A writer with `FirstTimestepPrecious` or a `ReserveQueueLimit` sends a new reader steps that an earlier one
has had. The ledger knows which those are, but only some time later.

The next bridge may be on another node, with a run directory of its own. So the note lies beside the stream's
contact file, which every bridge must see, and in the run directory only if it cannot be written there.
"""

import errno
import json
import os
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from headrace.core.errors import HeadraceError
from headrace.core.stored.checksums import seal_json, unseal_json


class Progress:
    def __init__(self, paths: Sequence[Path], stream_id: int) -> None:
        """`paths` are the places for the note, the best first."""
        self._paths, self._stream_id = paths, stream_id
        self._named: Path | None = None  # the note whose name has been synced
        self.due = 0  # the first step of the stream that no bridge of this rank has begun to put
        for path in paths:
            with suppress(OSError, ValueError), open(path, "rb", opener=open_own) as file:
                note = json.loads(unseal_json(file.read()))
                self.due = max(self.due, note["due"] if note["stream"] == stream_id else 0)

    def begin(self, number: int) -> None:
        """Call before the puts: the ledger reports a step that never comes, but not one that comes twice."""
        self.due = number + 1
        # Always of one length and in one write, so that a bridge that is killed leaves a whole note.
        note = seal_json(f'{{"stream": {self._stream_id:20}, "due": {self.due:20}}}'.encode())
        for path in self._paths:
            try:
                return self._write(path, note)
            except OSError as error:
                why = error.strerror
        raise HeadraceError(
            f"Cannot write {path} ({why}), without which a later bridge would put this step again: "
            "make room there, or beside the stream."
        )

    def forget(self) -> None:
        for path in self._paths:
            with suppress(OSError):
                path.unlink()

    def _write(self, path: Path, note: bytes) -> None:
        """Synced, since the step's samples may outlive this node."""
        path.parent.mkdir(0o700, exist_ok=True)
        with open(open_own(path, os.O_WRONLY | os.O_CREAT), "wb", buffering=0) as file:
            file.write(note)
            os.fdatasync(file)
        if path != self._named:
            directory = os.open(path.parent, os.O_RDONLY)
            try:
                os.fsync(directory)
            finally:
                os.close(directory)
            self._named = path


def open_own(path: Path | str, flags: int) -> int:
    """The stream may be in a directory such as /tmp, where another user could have taken the name."""
    descriptor = os.open(path, flags | os.O_NOFOLLOW | os.O_NONBLOCK, 0o600)
    if os.fstat(descriptor).st_uid != os.geteuid():
        os.close(descriptor)
        raise PermissionError(errno.EPERM, "it is another user's")
    return descriptor
