"""`headrace prune`: finds the saved samples under `carry_over_dir` that a run has no more use for.

A run deletes only what lies in its own directory. Any other place may also serve a copy of the run, and
nothing tells a run from the clone of its machine. So the user names every copy that is still wanted.
"""

from collections.abc import Sequence
from pathlib import Path

from headrace.core.errors import HeadraceError
from headrace.core.settings.run import Run
from headrace.core.stored.eras import SampleSave
from headrace.ledger.reading import read_saves
from headrace.ledger.source import Source
from headrace.storage.sample_files import FileName, Folder, names_in
from headrace.transport.keepers import Replies


def spare_files(runs: Sequence[Run]) -> list[Path]:
    """Those in these runs' folders that none of them needs."""
    saves = [_saves_of(run) for run in runs]
    if any(run.config.run.id != runs[0].config.run.id for run in runs):
        raise HeadraceError("These directories are of different runs: give only one run, and its copies.")
    return [
        folder / str(name)
        for folder in sorted({Folder(run).path.resolve() for run in runs})
        for name in names_in(folder)
        if not any(_is_needed(name, own) for own in saves)
    ]


def _saves_of(run: Run) -> list[SampleSave]:
    # The keepers that answer for a copy may be the original's, so what its own disks name is always kept.
    source = Source(run, Replies(None, []))
    own = source.follow(read_saves) if source.pointer else []
    if not source.pointer or source.pointer.close is None or source.doubts():
        if doubts := (source := Source.with_records(run, at_hand=True)).doubts():
            raise HeadraceError(f"{doubts[0]} Start the keepers, or copy their latest directories here.")
        return own + source.follow(read_saves)
    return own


def _is_needed(name: FileName, saves: list[SampleSave]) -> bool:
    """A file of a later job than any on record may be of a close that is under way."""
    is_later = all(name.job > save.job for save in saves)
    return is_later or any(name.is_of(save) and name.stager not in save.drawn for save in saves)
