"""Keeps a stream's attributes for the rank's next bridge.

SST sends attributes only with a step in which one is defined or changed, and a reader that joins later cannot
ask for them. So a bridge that has followed the stream from its first step notes them in the run directory.
One that joins later and finds no note cannot tell which it has missed, and its samples say so.

Nor can any bridge tell whether one changed while none was there. So those from before it joined are left
out in the same way, unless the user has vouched for them with `fixed_units`.
"""

import json
import logging
from contextlib import suppress
from pathlib import Path

from headrace.bridge.arrays import Attributes
from headrace.bridge.step import Step
from headrace.core.stored.checksums import seal_json, unseal_json

log = logging.getLogger(__name__)


class RememberedAttributes:
    def __init__(
        self, path: Path, stream_id: int, *, fixed_units: bool, keeps_first_step: bool = False
    ) -> None:
        """A writer that `keeps_first_step` sends it to each reader, however old it is by then."""
        self._path, self._stream_id = path, stream_id
        self._fixed_units, self._keeps_first_step = fixed_units, keeps_first_step
        self._has_all: bool | None = None  # in this bridge's first step
        self._inherited = self._read()
        self._noted: dict[str, Attributes] | None = None
        self._outdated: dict[str, Attributes] = {}

    def pass_over(self, step: Step) -> None:
        """For a step that is sent again. Its attributes stay in sight, though the note's are newer."""
        self._outdated = {owner: step.attributes(owner) for owner in step.owners}

    def complete(self, step: Step) -> bool:
        """Gives the step what earlier bridges heard. Returns whether it then has all that the writer sent."""
        if self._inherited is None and step.number == 0:
            if self._keeps_first_step:
                self.pass_over(step)
            self._inherited = dict(self._outdated)
        noted = self._inherited or {}
        for owner, old in self._outdated.items():
            heard = step.attributes(owner)
            self._outdated[owner] = {
                name: value
                for name, value in old.items()
                if heard.get(name) == value and (name in noted.get(owner, {}) or not self._fixed_units)
            }
        step.outdated = self._outdated
        step.inherited = noted if self._fixed_units else {}
        if self._inherited is None:
            return False
        given = {owner: step.attributes(owner) for owner in step.owners.keys() | noted.keys()}
        owners = {owner: noted.get(owner, {}) | own for owner, own in given.items()}
        if self._has_all is None:
            self._has_all = given == owners
        if owners != self._noted:
            self._noted = owners
            self._write(owners)
        return self._has_all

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
