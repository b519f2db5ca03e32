"""The files in which stagers save samples at a close: their names, their format, and the folder for them.

A file is a run of frames: a `FileHead`, a `SavedBlock` for each block, and a `FileEnd`. A frame is its length
and checksum, and then MessagePack. A block's columns follow its frame, with a checksum of their own. Blocks
are in random order, so what comes before a cut or a damaged frame is still a fair draw. So a file
that its writer could not finish is read too.

A copy of a run has the original's record, which names the original's files. It may read those, but a run
deletes only what lies in its own directory, since nothing tells it from the clone of its machine. The rest is
for `headrace prune` (client/prune.py).
"""

import io
import os
import re
import struct
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import IO, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from headrace.core import durable
from headrace.core.bounds import Natural
from headrace.core.columns import Bytes, Columns, checksum
from headrace.core.errors import HeadraceError
from headrace.core.messages.past import Label, StandsFor
from headrace.core.settings.privacy import make_private
from headrace.core.settings.run import Run
from headrace.core.stored.eras import Era, SampleSave, SavePlace, Use, place_of
from headrace.storage.space import PatientFile

PREFIX = struct.Struct("<IQ")
MOST_FRAME_BYTES = 64 << 20
END_BYTES = 32
USUAL_FOLDER = "carry-over"
SPARE_BYTES = 16 << 20  # that a save gives back of a disk that it has filled, for the record of the close
WAITING_SHARE = 0.1  # of the time for a save, for each wait for earlier checkpoints to give way
NAME = re.compile(r"([0-9a-f]{16})-([0-9]{6,})-([0-9a-f]{16})\.(samples|partial)")


class FileName(NamedTuple):
    mark: int  # as in SampleSave
    job: int
    stager: int
    is_finished: bool = True

    def __str__(self) -> str:
        suffix = "samples" if self.is_finished else "partial"
        return f"{self.mark:016x}-{self.job:06d}-{self.stager:016x}.{suffix}"

    def is_of(self, save: SampleSave) -> bool:
        return (self.mark, self.job) == (save.mark, save.job)


def names_in(folder: Path) -> list[FileName]:
    found = map(NAME.fullmatch, os.listdir(folder)) if folder.exists() else ()
    return sorted(FileName(int(m[1], 16), int(m[2]), int(m[3], 16), m[4] == "samples") for m in found if m)


class FileHead(msgspec.Struct, tag=True):
    eras: tuple[Era, ...]
    stands_for: StandsFor


class SavedBlock(msgspec.Struct, array_like=True, tag=True):
    label: Label
    schema: bytes | Natural  # itself the first time, and then its place among the file's
    nbytes: Natural
    check: int


class FileEnd(msgspec.Struct, array_like=True, tag=True):
    is_whole: bool  # False if time ran out


class Piece(NamedTuple):
    """Kept samples on their way out."""

    label: Label
    schema: bytes
    parts: list[Bytes]


class Folder:
    """Where a run's files lie, as this machine sees it. Any call may block, or raise OSError."""

    def __init__(self, run: Run) -> None:
        elsewhere = os.path.expanduser(os.path.expandvars(run.config.staging.carry_over_dir))
        self._home, self._patience_s = run.directory, WAITING_SHARE * run.config.staging.carry_over_s
        name = f"run-{run.config.run.id}" + (f"-{run.config.run.founding}" if run.config.run.founding else "")
        self.path = self._home / (Path(elsewhere, name) if elsewhere else USUAL_FOLDER)
        is_inside = self.path.is_relative_to(self._home) and ".." not in Path(elsewhere).parts
        self.place = SavePlace(os.fsencode(self.path.relative_to(self._home) if is_inside else self.path))

    def folders(self, save: SampleSave) -> list[Path]:
        """Where its files may be: the user may have moved them, or changed the setting."""
        written = [self._home / os.fsdecode(save.place.folder)] if save.place else []
        return list(dict.fromkeys([self.path, self._home / USUAL_FOLDER, *written]))

    def find(self, save: SampleSave) -> dict[FileName, Path]:
        """One file for each writer. A folder that cannot be read is an error only if no other has any."""
        found: dict[FileName, Path] = {}
        errors = []
        for folder in self.folders(save):
            try:
                found = {name: folder / str(name) for name in names_in(folder) if name.is_of(save)} | found
            except OSError as error:
                errors.append(error)
        if errors and not found:
            raise errors[0]
        return {name: found[name] for name in {name.stager: name for name in sorted(found)}.values()}

    def copies(self, save: SampleSave, name: FileName) -> list[Path]:
        """Every file of that name, since one may have been cut short. The one that `find` gives is first."""
        paths = [folder / str(name) for folder in self.folders(save)]
        return list({path.resolve(): path for path in reversed(paths) if os.path.exists(path)}.values())[::-1]

    def own_files(self, save: SampleSave) -> list[tuple[FileName, Path]]:
        """Those that no other run can be in need of."""
        folders = [each for each in self.folders(save) if each.resolve().is_relative_to(self._home.resolve())]
        return [(name, each / str(name)) for each in folders for name in names_in(each) if name.is_of(save)]

    def open(self, path: Path) -> IO[bytes]:
        return path.open("rb")

    def create(self, name: FileName) -> IO[bytes]:
        try:
            make_private(self.path)
        except HeadraceError as error:
            raise OSError(str(error).removesuffix(".")) from None
        return io.BufferedWriter(PatientFile(self.path / str(name), self._patience_s))

    def finish(self, name: FileName, file: IO[bytes]) -> None:
        """Syncs a file that `create` gave, and only then gives it the name under which it is read."""
        file.flush()
        os.fsync(file)
        finished = self.path / str(name._replace(is_finished=True))
        durable.rename(self.path / str(name), finished, is_synced=True)
        durable.sync_folder(self.path.parent)

    def cut_short(self, name: FileName, file: IO[bytes]) -> bool:
        """For a file that could not be finished. Returns whether any of it is left."""
        path = self.path / str(name)
        with suppress(OSError):
            file.close()
        if not (nbytes := path.stat().st_size):
            path.unlink()
            return False
        with path.open("r+b", buffering=0) as left:
            left.truncate(nbytes - min(SPARE_BYTES, nbytes // 4))
            os.fsync(left)
        return True

    def remove(self, path: Path) -> None:
        path.unlink(missing_ok=True)


class WorthUnits:
    """Brings the worths of several saves to the unit of the first that is noted.

    Each save's samples stand for their whole era. So beside a full save, the few of a thin one would weigh as
    much as all the rest. Both are fair draws, so their mean worths should be the same.
    """

    def __init__(self) -> None:
        self._sums: dict[tuple[int, Use, int], list[float]] = {}  # of worths and samples, by job, use and era
        self._firsts: dict[tuple[Use, int], list[float]] = {}  # of those
        self._places: dict[tuple[int, Use, int], tuple[Use, int]] = {}  # by the era that a label names

    def note(self, job: int, label: Label, eras: Sequence[Era]) -> None:
        """`eras` are the run's now, some of which may have been merged since that job."""
        key = self._places.setdefault(
            (job, label.use, label.era), (label.use, eras[place_of(eras, label.era)].number)
        )
        sums = self._sums.setdefault((job, *key), [0.0, 0.0])
        sums[0] += (label.worth or 1.0) * len(label.span)
        sums[1] += len(label.span)
        self._firsts.setdefault(key, sums)

    def evened(self, job: int, label: Label) -> Label:
        """By what has been noted so far. Blocks are in random order, so a save's mean soon shows."""
        key = self._places.get((job, label.use, label.era))
        if key is None or (first := self._firsts[key]) is (own := self._sums[job, *key]):
            return label
        return replace(label, worth=(label.worth or 1.0) * first[0] / first[1] * own[1] / own[0])


class SampleWriter:
    """Writes a file of at most `most_bytes`. What would not fit is left out."""

    def __init__(self, file: IO[bytes], head: FileHead, most_bytes: float) -> None:
        self._file, self._room_bytes = file, most_bytes - END_BYTES
        self._schemas: dict[bytes, int] = {}
        if not self._write(head):
            raise OSError("staging.carry_over_mb is too small for any sample")

    def add(self, piece: Piece) -> None:
        schema, nbytes = self._schemas.get(piece.schema, piece.schema), sum(map(len, piece.parts))
        if self._write(SavedBlock(piece.label, schema, nbytes, checksum(*piece.parts)), *piece.parts):
            self._schemas.setdefault(piece.schema, len(self._schemas))

    def end(self, is_whole: bool) -> None:
        self._room_bytes += END_BYTES
        self._write(FileEnd(is_whole))

    def _write(self, frame: msgspec.Struct, *parts: Bytes) -> bool:
        encoded = msgspec.msgpack.encode(frame)
        if (nbytes := PREFIX.size + len(encoded) + sum(map(len, parts))) > self._room_bytes:
            return False
        self._room_bytes -= nbytes
        self._file.write(PREFIX.pack(len(encoded), checksum(encoded)) + encoded)
        for part in parts:
            self._file.write(part.data)
        return True


class SampleReader:
    """Yields a file's sound blocks, each with the offset of its columns. Then it says what was wrong."""

    def __init__(self, file: IO[bytes]) -> None:
        self._file = file
        self.head: FileHead | None = None
        self.is_damaged = False
        self.is_whole = False  # nothing is damaged, and its writer had time for all

    def __iter__(self) -> Iterator[tuple[Label, Columns, int]]:
        schemas: list[bytes] = []
        try:
            self.head = msgspec.msgpack.decode(self._frame(), type=FileHead)
            while isinstance(frame := _decode(self._frame()), SavedBlock):
                if isinstance(frame.schema, bytes):
                    schemas.append(frame.schema)
                schema = schemas[-1 if isinstance(frame.schema, bytes) else frame.schema]
                offset, data = self._file.tell(), np.frombuffer(self._file.read(frame.nbytes), np.uint8)
                if checksum(data) == frame.check:
                    yield frame.label, Columns(schema, len(frame.label.span), data), offset
                else:
                    self.is_damaged = True
            self.is_whole = frame.is_whole and not self.is_damaged
        except (ValueError, IndexError, struct.error, msgspec.MsgspecError):
            self.is_damaged = True

    def _frame(self) -> bytes:
        nbytes, check = PREFIX.unpack(self._file.read(PREFIX.size))
        if checksum(encoded := self._file.read(min(nbytes, MOST_FRAME_BYTES))) != check:
            raise ValueError("a frame does not match its checksum")
        return encoded


_decode = msgspec.msgpack.Decoder(SavedBlock | FileEnd).decode
