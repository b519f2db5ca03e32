"""The samples that stagers saved at a run's last close, as a PyTorch dataset."""

import os
from bisect import bisect_right
from collections import defaultdict
from itertools import accumulate
from pathlib import Path
from typing import Any, NamedTuple
from warnings import warn

import numpy as np
import torch

from headrace.core.columns import LENGTH, Bytes, Columns, parse_schema
from headrace.core.errors import HeadraceError
from headrace.core.messages.past import Label
from headrace.core.samples import Permutation, SampleId, SampleSet
from headrace.core.settings.run import Run
from headrace.core.stored.eras import Era, SampleSave, Steps, Use, place_of, spanning, stretches, without
from headrace.core.stored.forgetting import ForgottenSteps
from headrace.core.stored.meanings import Meanings, is_unstated
from headrace.ledger.reading import read_log_state
from headrace.ledger.source import Source, await_keepers
from headrace.storage.sample_files import FileName, Folder, SampleReader, WorthUnits, names_in
from headrace.trainer.batch import Placement
from headrace.transport.keepers import Replies
from headrace.transport.machine import dump_no_memory


class SavedSpan(NamedTuple):
    """The samples of one block that no earlier file had: those with the priorities lo..hi-1."""

    label: Label
    lo: int
    hi: int
    schema: bytes
    path: Path
    offset: int
    nbytes: int
    job: int

    def is_of(self, kind: str | None) -> bool:
        return kind in (None, self.label.span.put.kind)


class SavedSamples(torch.utils.data.Dataset[dict[str, Any]]):
    """What the stagers saved at the run's last close: a fair draw from the stream, for work offline.

    An item is a dictionary of one sample's fields, as tensors, with `"@id"`, its `SampleId`, and `"@chance"`,
    the probability that it had of being here. A mean weighted by the inverse of that is the mean of all that
    was put in `steps`. A ragged field is the tensor of that sample's rows, and a tile has `"@position"`.

    Opening it reads the files once, to check them, and warns of any that is damaged. Items are read from the
    files, which the run's next close replaces. It turns this process's core dumps off.

    Args:
        run_dir: The run's directory. The default is `HEADRACE_RUN`.
        kind: Only samples of this kind. PyTorch's own `collate_fn` needs that, if kinds differ in fields.
        held_out: The held-out samples, in place of those that were trained on. The two are never mixed.
            A sample counts as trained on even if a retrain has undone that.

    Attributes:
        steps (tuple[tuple[int, int], ...]): The first and last step of each stretch that it is drawn from.
            Steps of which an ensemble has lost some members, or whose pairs or halos have since been declared
            otherwise, are left out, with a warning if their other samples are items.
    """

    def __init__(
        self,
        run_dir: str | os.PathLike[str] | None = None,
        *,
        kind: str | None = None,
        held_out: bool = False,
    ) -> None:
        dump_no_memory()
        run, use = Run.open(run_dir), Use.EVALUATION if held_out else Use.REPLAY
        folder, self._seed = Folder(run), run.config.run.seed
        try:
            files, forgotten = _files(run, folder)
            eras, saved = _survey(folder, files, use)
        except OSError as error:
            raise HeadraceError(f"Cannot read the samples in {folder.path} ({error.strerror}).") from None
        sound = [e for e in saved if not forgotten.has(e.label.span.put, e.label.attempt, e.schema)]
        self._eras, self._shares = eras, _shares(eras, use, saved, sound)
        saved, outdated = _split_by_meaning(sound)
        partial = {place_of(eras, each.label.era) for each in outdated if each.is_of(kind)}
        own: dict[int, Steps | None] = {}  # an era's steps are also those that were trained on
        for each in saved:
            at, step = place_of(eras, each.label.era), each.label.span.put.step
            if at not in partial:  # what is left of such an era is no fair draw from it
                own[at] = spanning(own.get(at), (step, step)) if held_out else eras[at].steps
        self.steps = stretches((at in own, own.get(at)) for at, era in enumerate(eras) if era.samples[use])
        lost = [era.steps for at, era in enumerate(eras) if era.samples[use] and at not in own]
        if run.config.simulation.ranks_per_member and (whole := without(self.steps, lost)) != self.steps:
            self.steps = whole
            warn("Some members' samples were lost: those outside `steps` are no fair draw.", stacklevel=2)
        self._saved = [each for each in saved if each.is_of(kind)]
        if any(place_of(eras, each.label.era) in partial for each in self._saved):
            warn(
                "Outdated pairs or halos are left out: those outside `steps` are no fair draw.", stacklevel=2
            )
        self._ends = list(accumulate(each.hi - each.lo for each in self._saved))
        if saved and not self._saved:
            kinds = sorted({each.label.span.put.kind for each in saved})
            raise ValueError(f"No sample of the kind {kind!r} was saved: use one of {kinds}.")

    def __len__(self) -> int:
        return self._ends[-1] if self._ends else 0

    def __getitem__(self, index: int) -> dict[str, Any]:
        index = range(len(self))[index]
        saved = self._saved[at := bisect_right(self._ends, index)]
        span, priority = saved.label.span, saved.hi - (self._ends[at] - index)
        put, fields, row = span.put, parse_schema(saved.schema), priority - span.lo
        try:
            columns = iter(_read_sample(saved, row))
        except (OSError, ValueError) as error:
            raise HeadraceError(
                f"Cannot read {saved.path} any more ({error}): open the samples again."
            ) from None
        rows = {field.name: next(columns).view(LENGTH).tolist() for field in fields if field.ragged}
        item: dict[str, Any] = {}
        for field, column in zip(fields, columns, strict=True):
            array = np.ndarray((*rows.get(field.name, ()), *field.shape), field.dtype, column.copy())
            item[field.name] = Placement().tensor(array)
        number = put.first + Permutation(self._seed, put).index(priority)
        item["@id"] = SampleId(put.rank, put.incarnation, put.step, put.kind, number)
        share = self._shares[place_of(self._eras, saved.label.era)] / saved.label.worth
        # A held-out sample's label has its era's mean chance, and its worth says how far its own differs.
        item["@chance"] = min(saved.label.chance * share, 1.0 if saved.label.use else saved.label.chance)
        return item


def _shares(
    eras: tuple[Era, ...], use: Use, saved: list[SavedSpan], sound: list[SavedSpan]
) -> dict[int, float]:
    """What was saved of an era stands for all of it, each sample by its worth.

    An era's count has what was forgotten since the last close, as that close's files do. An earlier job's
    files also have what was forgotten before it, so their forgotten samples stand for nothing.
    """

    def worths(spans: list[SavedSpan], from_job: int = 0) -> defaultdict[int, float]:
        found: defaultdict[int, float] = defaultdict(float)
        for each in (each for each in spans if each.job >= from_job):
            found[place_of(eras, each.label.era)] += (each.hi - each.lo) * each.label.worth
        return found

    job = max((each.job for each in saved), default=0)
    found, kept, last, last_kept = worths(saved), worths(sound), worths(saved, job), worths(sound, job)
    found.update({at: kept[at] * (last[at] / worth) for at, worth in last_kept.items() if worth})
    return {at: worth / max(1, eras[at].samples[use]) for at, worth in found.items()}


def _split_by_meaning(saved: list[SavedSpan]) -> tuple[list[SavedSpan], list[SavedSpan]]:
    """Those with their kind's latest meaning, and the outdated ones."""
    meanings, shapes = Meanings(), [(each.label.span.put.kind, each.schema) for each in saved]
    for each, shape in zip(saved, shapes, strict=True):
        meanings.note_saved(shape, each.job, says_coarsen=each.label.attempt is not None)
    latest, outdated = list[SavedSpan](), list[SavedSpan]()
    for each, shape in zip(saved, shapes, strict=True):
        is_outdated = not is_unstated(each.schema, each.label.load) and meanings.is_outdated(shape)
        (outdated if is_outdated else latest).append(each)
    return latest, outdated


def _files(run: Run, folder: Folder) -> tuple[list[tuple[FileName, Path]], ForgottenSteps]:
    """Those that the run's record names, the latest first; and the steps that it has forgotten."""
    # The keepers that answer for a copy may be the original's, so a close on its own disks comes first.
    source = Source(run, Replies(None, []))
    if not source.pointer or source.pointer.close is None or source.doubts():
        source = Source(run, await_keepers(run))
    log_state = source.follow(read_log_state)
    if source.pointer:
        saves = log_state.past.saves
        for doubt in source.doubts():
            warn(doubt, stacklevel=3)
    else:  # as on a training node, with no keeper's directory
        saves = list({SampleSave(name.mark, name.job, 0) for name in names_in(folder.path)})
        if len(saves) > 1:
            raise HeadraceError(
                f"{folder.path} has the samples of several closes, and {run.directory} no record of "
                "which are the run's: copy the keepers' directories here."
            )
    found = ((save, name) for save in reversed(saves) for name in folder.find(save))
    return [
        (name, path)
        for save, name in found
        if name.stager not in save.drawn
        for path in folder.copies(save, name)
    ], ForgottenSteps(log_state.forgetting.orders)


def _survey(
    folder: Folder, files: list[tuple[FileName, Path]], use: Use
) -> tuple[tuple[Era, ...], list[SavedSpan]]:
    """The eras as the latest file has them, and each saved sample once."""
    eras: tuple[Era, ...] = ()
    known, units, saved = SampleSet(), WorthUnits(), list[SavedSpan]()
    for name, path in files:
        with folder.open(path) as file:
            for label, columns, offset in (reader := SampleReader(file)):
                eras = eras or (reader.head.eras if reader.head else ())
                units.note(name.job, label, eras or (Era(),))
                for lo, hi in known.add(label.span) if label.use is use else ():
                    saved.append(
                        SavedSpan(label, lo, hi, columns.schema, path, offset, len(columns.data), name.job)
                    )
        eras = eras or (reader.head.eras if reader.head else ())
        if reader.is_damaged and name.is_finished:
            warn(f"{path} is damaged: only its sound samples are read.", stacklevel=3)
    if not eras:
        raise HeadraceError(
            f"{folder.path} has no saved samples: stagers write them as a run closes, unless "
            "staging.carry_over_mb is 0. If they ran on other machines, copy their files here."
        )
    return eras, [each._replace(label=units.evened(each.job, each.label)) for each in saved]


def _read_sample(saved: SavedSpan, row: int) -> list[Bytes]:
    """Its columns, and no more of its block. In a mapped file, a bad sector would kill the process."""
    count, data = len(saved.label.span), np.empty(saved.nbytes, np.uint8)
    with saved.path.open("rb") as file:

        def read(start: int, stop: int) -> Bytes:
            file.seek(saved.offset + start)
            if file.readinto(data[start:stop].data) != stop - start:
                raise ValueError("it was cut short")
            return data[start:stop]

        read(0, count * LENGTH.itemsize * sum(field.ragged for field in parse_schema(saved.schema)))
        return [read(*extent) for extent in Columns(saved.schema, count, data).extents(row, row + 1)]
