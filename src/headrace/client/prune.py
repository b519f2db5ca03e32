"""`headrace prune`: finds the saved samples under `carry_over_dir` that a run has no more use for.

A run deletes only what lies in its own directory. Any other place may also serve a copy of the run, and
nothing tells a run from the clone of its machine. So the user names every copy that is still wanted.
"""

from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from headrace.core.errors import HeadraceError
from headrace.core.settings.run import Run
from headrace.core.stored.eras import SampleSave
from headrace.ledger.reading import read_log_state, read_saves
from headrace.ledger.source import Source
from headrace.storage.sample_files import FileName, Folder, names_in
from headrace.transport.keepers import Replies


class _SavesOnRecord(NamedTuple):
    """What one directory says of its saves."""

    folder: Path
    saves: list[SampleSave]
    may_be_open: bool
    replaced: Sequence[SampleSave] = ()  # the last few that it has done with


def spare_files(runs: Sequence[Run]) -> list[Path]:
    """Those in these runs' folders that none of them needs."""
    if any(run.config.run.id != runs[0].config.run.id for run in runs):
        raise HeadraceError("These directories are of different runs: give only one run, and its copies.")
    # The files first: a run that is then found closed has all of its own among them on record.
    folders = [Folder(run).path.resolve() for run in runs]
    files = [(folder, name) for folder in sorted(set(folders)) for name in names_in(folder)]
    records = list(map(_record_of, runs, folders))
    # Up to format 8, a run from `init --anew` saved among its predecessor's files. Its record tells its own.
    for run, record in zip(runs, records, strict=True):
        if (shared := record.folder.with_name(f"run-{run.config.run.id}")) not in folders:
            own = [*record.saves, *record.replaced]
            files += [(shared, name) for name in names_in(shared) if any(map(name.is_of, own))]
    return [
        folder / str(name) for folder, name in dict.fromkeys(files) if not _is_needed(folder, name, records)
    ]


def _record_of(run: Run, folder: Path) -> _SavesOnRecord:
    # The keepers that answer for a copy may be the original's, so what its own disks name is always kept.
    source = Source(run, Replies(None, []))
    own = source.follow(read_saves) if source.pointer else []
    if not source.pointer or source.pointer.close is None or source.doubts():
        if doubts := (source := Source.with_records(run, at_hand=True)).doubts():
            raise HeadraceError(f"{doubts[0]} Start the keepers, or copy their latest directories here.")
        return _SavesOnRecord(folder, own + source.follow(read_saves), may_be_open=True)
    return _SavesOnRecord(folder, own, False, source.follow(read_log_state).past.replaced)


def _is_needed(folder: Path, name: FileName, records: list[_SavesOnRecord]) -> bool:
    """A file of a later job than an open run has on record may be of a close that is under way.

    One of a later job than any that writes in its folder is of a copy that has gone on unseen.
    """

    def is_later(record: _SavesOnRecord) -> bool:
        return all(name.job > save.job for save in record.saves)

    return (
        any(name.is_of(save) and name.stager not in save.drawn for each in records for save in each.saves)
        or any(is_later(each) for each in records if each.may_be_open)
        or min((is_later(each) for each in records if each.folder == folder), default=False)
    )
