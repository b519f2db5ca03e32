"""Keeps a stream's attributes for the rank's next bridge.

SST sends attributes only with a step in which one is defined or changed, and a reader that joins later cannot
ask for them. So a bridge that has followed the stream from its first step notes them in the run directory.
One that joins later and finds no note cannot tell which it has missed, and its samples say so.
"""

import json
import logging
from contextlib import suppress
from pathlib import Path

from headrace.bridge.arrays import Attributes
from headrace.bridge.intake import GIVES_MEANING
from headrace.bridge.step import Step
from headrace.core.checksums import seal_json, unseal_json

log = logging.getLogger(__name__)


class RememberedAttributes:
    def __init__(self, path: Path, stream_id: int) -> None:
        self._path, self._stream_id = path, stream_id
        self._inherited = self._read()
        self._noted: dict[tuple[str, str], object] | None = None
        self._outdated: dict[str, Attributes] = {}

    def pass_over(self, step: Step) -> None:
        """For a step that is sent again. Its attributes stay in sight, though the note's are newer."""
        self._outdated = {owner: step.attributes(owner) for owner in step.owners}

    def complete(self, step: Step) -> bool:
        """Gives the step what earlier bridges heard. Returns whether it then has all that the writer sent."""
        if self._inherited is None and step.number == 0:
            self._inherited = {}
        if self._inherited is None:
            return False
        for owner, old in self._outdated.items():
            heard, noted = step.attributes(owner), self._inherited.get(owner, {})
            self._outdated[owner] = {
                name: old[name] for name in noted.keys() & old if heard.get(name) == old[name]
            }
        step.inherited, step.outdated = self._inherited, self._outdated
        owners = {owner: step.attributes(owner) for owner in step.owners.keys() | self._inherited.keys()}
        # Others, such as a time, may change in every step, and are not worth a write each.
        gist = {
            (owner, name): value if GIVES_MEANING.search(name) else None
            for owner, own in owners.items()
            for name, value in own.items()
        }
        if gist != self._noted:
            self._noted = gist
            self._write(owners)
        return True

    def forget(self) -> None:
        with suppress(OSError):
            self._path.unlink()

    def _read(self) -> dict[str, Attributes] | None:
        with suppress(OSError, ValueError):
            note = json.loads(unseal_json(self._path.read_bytes()))
            if note["stream"] == self._stream_id:
                return dict(note["attributes"])
        return None

    def _write(self, owners: dict[str, Attributes]) -> None:
        """In place: a note that is cut short fails its checksum, where an old one would mislead."""
        try:
            self._path.parent.mkdir(0o700, exist_ok=True)
            self._path.touch(0o600)
            note = {"stream": self._stream_id, "attributes": owners}
            self._path.write_bytes(seal_json(json.dumps(note).encode()))
        except OSError as error:
            self.forget()
            log.warning(
                "Cannot write %s (%s): a later bridge will lack attributes.", self._path, error.strerror
            )
