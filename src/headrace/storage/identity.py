"""Which run a keeper's directory belongs to, and how far that run had got.

A run is founded once. Each keeper records the run's id, its keepers and its format in its own directory, and
nobody takes that directory for another run's. But a directory that is lost, or put back from a backup, takes
its records with it. So each keeper also notes how far the run has got *beside* its directory. While that note
is in sight, no keeper founds the run again, or leads it from an earlier commit pointer.
"""

import contextlib
import os
from collections.abc import Iterable
from pathlib import Path
from typing import TypeVar

import msgspec

from headrace.core.bounded_files import read_whole
from headrace.core.columns import checksum
from headrace.core.errors import HeadraceError
from headrace.core.settings.run import SETTLED_FILE, Run, SettledNote, settled_by
from headrace.core.stored import migrations
from headrace.core.stored.archive import Manifest
from headrace.core.stored.checksums import seal_json, unseal_json
from headrace.core.stored.migrations import FORMAT
from headrace.core.stored.records import CommitPointer, Phase
from headrace.protocol.log.election import HighWater
from headrace.storage.disk import read_pointer, replace_durably
from headrace.storage.etcd.recovery import startup_state_on_disk
from headrace.transport.keeper_addresses import keeper_addresses

IDENTITY_FILE = "identity.json"
BEGUN_FILE = "begun"  # left by `headrace move`, and by a Slurm job
MOST_KEEPERS = 5

T = TypeVar("T")


class Identity(msgspec.Struct, frozen=True):
    format: int
    id: int  # 0 if run.toml had none
    keepers: tuple[str, ...]  # as that keeper's etcd knows them


class HighWaterMark(msgspec.Struct, frozen=True):
    serial: int  # of a commit pointer that has been in etcd
    segment: int = 0  # the number of the last that it named
    # What the keeper's own head.json had by then. A crash can leave that behind the two above, never these.
    committed: int = 0  # the version of its checkpoint
    on_disk: int | None = None  # its last segment
    run: int = 0  # its id. Marks of format 6 and before have none.


def record_identity(run: Run, index: int) -> bool:
    """The caller holds that keeper's lock. False if the disk fails."""
    identity = Identity(FORMAT, run.config.run.id, keeper_addresses(run).current)
    known = _identity_in(run, index)
    if known and not identity.id:
        identity = msgspec.structs.replace(identity, id=known.id)
    # What an earlier format's settings mean depends on its number, so they are written anew before that goes.
    settings = settled_by(run, index) if not known or known.format < FORMAT else None
    if settings and not _write(run.keeper_directory(index) / SETTLED_FILE, SettledNote(settings)):
        return False
    return known == identity or _write(run.keeper_directory(index) / IDENTITY_FILE, identity)


def check_identity(run: Run, index: int) -> None:
    """For that keeper, before it writes anything. Another's directory only has to agree on their number."""
    check_keeper_count(run)
    if not (known := _founded_as(run, index)):
        return
    _check_belongs(run, index, known)
    _check_archive(run.keeper_directory(index))
    # With another list, etcd would find no quorum, or go on listing a member that never comes back.
    if _at_present(run, known) != keeper_addresses(run).current:
        raise _other_keepers(run, known)


def check_not_replaced(run: Run, index: int) -> None:
    if is_a_predecessors(run, index):
        raise HeadraceError(was_replaced(run, index))


def was_replaced(run: Run, index: int) -> str:
    return (
        f"Keeper {index} has been replaced by one at {keeper_addresses(run).current[index]}: leave this one "
        "stopped or, if that is gone too, start it with --replace-at and an address that no keeper has had."
    )


def recorded_address(run: Run, index: int) -> str:
    """Of the keeper that last had that directory. Nothing if that is not known."""
    known = _identity_in(run, index)
    return known.keepers[index] if known and _has_id(run, known) and index < len(known.keepers) else ""


def has_voted(run: Run, index: int, address: str) -> bool:
    """A replacement clears etcd's data before it records its address, and marks a learner before it runs."""
    if recorded_address(run, index) != address:
        return False
    state = startup_state_on_disk(run, index)
    return state.log is not None and not state.learner


def is_a_predecessors(run: Run, index: int) -> bool:
    return keeper_addresses(run).is_retired(recorded_address(run, index))


def _at_present(run: Run, known: Identity) -> tuple[str, ...]:
    return tuple(map(keeper_addresses(run).locate, known.keepers))


def check_directories(run: Run) -> None:
    """For whoever reads or moves all the keepers' directories that are in sight."""
    for index in run.keepers_in_sight():
        if known := _identity_in(run, index):
            _check_belongs(run, index, known)


def check_formats(run: Run) -> None:
    """A later Headrace's records may not decode, or may decode and mean something else."""
    for index in run.keepers_in_sight():
        if known := _identity_in(run, index):
            _check_format(run.keeper_directory(index), known)


def has_format_since(run: Run, first: int) -> bool:
    """Whether a keeper of that format, or of a later one, has been in one of the directories in sight."""
    known = (_identity_in(run, index) for index in run.keepers_in_sight())
    return any(each.format >= first for each in known if each)


def check_keeper_count(run: Run) -> None:
    for index in *run.keepers_in_sight(), *range(len(run.config.run.keepers), MOST_KEEPERS):
        known = _identity_in(run, index)
        differs = known and _has_id(run, known) and len(known.keepers) != len(run.config.run.keepers)
        if differs and (known := _founded_as(run, index)):
            raise _other_keepers(run, known)


def note_high_water(
    run: Run, index: int, pointer: CommitPointer, on_disk: CommitPointer | None = None
) -> bool:
    """`on_disk` is the pointer in that keeper's head.json, if it is another."""
    on_disk = on_disk or pointer
    mark = HighWaterMark(
        pointer.serial, _last_segment(pointer), _committed(on_disk), _last_segment(on_disk), run.config.run.id
    )
    return _write(_mark_path(run, index), mark)


def high_water(run: Run, keepers: Iterable[int] = range(MOST_KEEPERS)) -> HighWater:
    """Of the latest commit pointer that those keepers have noted here."""
    marks = marks_in_sight(run, keepers)
    return max((HighWater(mark.segment, mark.serial) for mark in marks), default=HighWater())


def marks_in_sight(run: Run, keepers: Iterable[int] = range(MOST_KEEPERS)) -> list[HighWaterMark]:
    return [mark for mark in _own_marks(run, keepers).values() if mark]


def is_outdated(run: Run, pointer: CommitPointer) -> bool:
    """Whether a keeper has noted here that the ledger goes further. Serials grow even after a close."""
    return any(mark.segment > _last_segment(pointer) for mark in marks_in_sight(run))


def is_superseded(pointer: CommitPointer, mark: HighWaterMark) -> bool:
    """For a copy on disk, which a crash may leave a segment behind: a commit or a resume has followed it."""
    reached = mark.segment if mark.on_disk is None else mark.on_disk
    was_resumed = pointer.phase is Phase.CLOSED and reached > _last_segment(pointer)
    return was_resumed or mark.committed > _committed(pointer)


def has_other_keepers(run: Run, index: int) -> bool:
    """Whether that directory was written for other addresses than run.toml has now."""
    known = _identity_in(run, index)
    return known is not None and _at_present(run, known) != keeper_addresses(run).current


def is_from_before_a_move(run: Run, index: int) -> bool:
    """With no move, a port may have been edited only to read the run. Earlier releases noted no move."""
    if is_a_predecessors(run, index):
        return True
    if run.config.run.was_moved:
        return has_other_keepers(run, index)
    known = _identity_in(run, index)
    return known is not None and _hosts(_at_present(run, known)) != _hosts(keeper_addresses(run).current)


def _hosts(keepers: Iterable[str]) -> list[str]:
    return [address.rpartition(":")[0] for address in keepers]


def unused_mark(run: Run, index: int) -> Path:
    """`headrace move` leaves it, and a keeper removes it. So it stays in the copy that was only gathered."""
    return run.keeper_directory(index) / "unused"


def was_founded(run: Run) -> bool:
    return bool(signs_of_founding(run))


def signs_of_founding(run: Run) -> list[Path]:
    """The files beside the keepers' directories which show that this run has begun."""
    signs, begun = list(_own_marks(run, range(MOST_KEEPERS))), run.directory / BEGUN_FILE
    return [*signs, begun] if begun.exists() and _is_own(run, _read(begun, HighWaterMark)) else signs


def mark_begun(run: Run) -> bool:
    return _write(run.directory / BEGUN_FILE, HighWaterMark(0, run=run.config.run.id))


def _own_marks(run: Run, keepers: Iterable[int]) -> dict[Path, HighWaterMark | None]:
    paths = (_mark_path(run, index) for index in keepers)
    marks = {path: _read(path, HighWaterMark) for path in paths if os.path.exists(path)}
    return {path: mark for path, mark in marks.items() if _is_own(run, mark)}


def _is_own(run: Run, mark: HighWaterMark | None) -> bool:
    """Unless it names another run, which once lay at this path. So a damaged one still shows a founding."""
    return not mark or mark.run == run.config.run.id or not (mark.run and run.config.run.id)


def _committed(pointer: CommitPointer) -> int:
    return pointer.commit.file.number if pointer.commit else 0


def _last_segment(pointer: CommitPointer) -> int:
    return pointer.segment.number if pointer.segment else 0


def _mark_path(run: Run, index: int) -> Path:
    return run.directory / f"reached-{index}.json"


def _has_id(run: Run, known: Identity) -> bool:
    return known.id == run.config.run.id or not (known.id and run.config.run.id)


def _check_format(directory: Path, known: Identity) -> None:
    if known.format > FORMAT:
        raise HeadraceError(f"{directory} was written by a later Headrace: use that version for this run.")


def _check_belongs(run: Run, index: int, known: Identity) -> None:
    _check_format(directory := run.keeper_directory(index), known)
    if not _has_id(run, known):
        raise HeadraceError(
            f"{directory} belongs to another run, with id = {known.id}: "
            f"move it away with reached-{index}.json, or put that run's run.toml back in {run.directory}."
        )


def _check_archive(directory: Path) -> None:
    """The first format had no number, and its archive changed. A damaged copy is the keeper's to mend."""
    if (pointer := read_pointer(directory)) and pointer.archive:
        file = pointer.archive.manifest
        try:
            if checksum(data := read_whole(directory / file.kind / file.name, file.nbytes)) == file.digest:
                migrations.decode(data, Manifest)
        except OSError:
            pass
        except msgspec.MsgspecError:
            raise HeadraceError(
                f"{directory} was written by another version of Headrace: use that version for this run, or "
                "export its weights with that and start a new run."
            ) from None


def _other_keepers(run: Run, known: Identity) -> HeadraceError:
    return HeadraceError(
        f"This run has keepers = {msgspec.json.encode(known.keepers).decode()}: put that back in "
        f"{run.directory / 'run.toml'}. Their number is fixed, and their addresses change only with "
        "`headrace move`, or with `headrace keeper --replace-at` for one that is gone."
    )


def _founded_as(run: Run, index: int) -> Identity | None:
    """Until a keeper has seen a leader, what it recorded binds nobody."""
    return _identity_in(run, index) if startup_state_on_disk(run, index).has_history else None


def _identity_in(run: Run, index: int) -> Identity | None:
    """None if it is missing or damaged. Its keeper then writes it again."""
    directory = run.keeper_directory(index)
    with contextlib.suppress(OSError, msgspec.MsgspecError):
        if (directory / IDENTITY_FILE).exists():
            return _read(directory / IDENTITY_FILE, Identity)
        return Identity(1, 0, migrations.first_keepers(directory))
    return None


def _read(path: Path, kind: type[T]) -> T | None:
    with contextlib.suppress(OSError, ValueError, msgspec.MsgspecError):
        return msgspec.json.decode(unseal_json(read_whole(path)), type=kind)
    return None


def _write(path: Path, record: msgspec.Struct) -> bool:
    return replace_durably(path, memoryview(seal_json(msgspec.json.encode(record))))
