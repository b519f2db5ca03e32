"""Keeps, for the rank's next bridge, how far a stream has been put.

A writer with `FirstTimestepPrecious` or a `ReserveQueueLimit` sends a new reader steps that an earlier one
has had. The ledger knows which those are, but only some time later.
"""

import json
import logging
import os
from contextlib import suppress
from pathlib import Path

from headrace.core.checksums import seal_json, unseal_json

log = logging.getLogger(__name__)


class Progress:
    def __init__(self, path: Path, stream_id: int) -> None:
        self._path, self._stream_id, self._has_warned = path, stream_id, False
        self.due = 0  # the first step of the stream that no bridge of this rank has begun to put
        with suppress(OSError, ValueError):
            note = json.loads(unseal_json(path.read_bytes()))
            self.due = note["due"] if note["stream"] == stream_id else 0

    def begin(self, number: int) -> None:
        """Call before the puts: the ledger reports a step that never comes, but not one that comes twice."""
        self.due = number + 1
        # Always of one length and in one write, so that a bridge that is killed leaves a whole note.
        note = seal_json(f'{{"stream": {self._stream_id:20}, "due": {self.due:20}}}'.encode())
        try:
            self._path.parent.mkdir(0o700, exist_ok=True)
            with open(os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
                file.write(note)
        except OSError as error:
            if not self._has_warned:
                log.warning(
                    "Cannot write %s (%s): a later bridge may repeat steps.", self._path, error.strerror
                )
            self._has_warned = True

    def forget(self) -> None:
        with suppress(OSError):
            self._path.unlink()
