"""Finds the files, their formats, and the step of everything in them. It guesses no step.

Files that have the same steps are *strands*, whose fields are put together: `u_%T.npy` and `v_%T.npy`.
"""

import glob
import os
import re
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from headrace.bridge.arrays import Array, Frame, choose, listed
from headrace.bridge.settings import Kind
from headrace.core.errors import HeadraceError
from headrace.replay import datasets, streams
from headrace.replay.datasets import StepLayout
from headrace.replay.files import STEP_MARK, Format, library, marked, reading

FORMATS = "openPMD, HDF5, ADIOS2 BP, .npy or .npz"


class SavedFile(NamedTuple):
    path: Path
    format: Format
    steps: list[int]


class Series:
    def __init__(self, patterns: list[str], layout: StepLayout, every: int | None) -> None:
        """`every` is the simulation's steps from one saved step to the next, where they are only counted."""
        self._layout, self._every, self._has_counted = layout, every, False
        by_name: dict[str, list[SavedFile]] = {}
        for pattern in patterns:
            for step, path in _paths(pattern):
                stem = datasets.name_of(Path(pattern if step is not None else path).stem)
                with reading(path):
                    file = self._survey(path, stem, step)
                is_apart = step is not None or path.suffix.lower() == ".npy"
                by_name.setdefault(pattern if step is not None else stem * is_apart, []).append(file)
        self._strands = [self._in_order(files) for files in by_name.values()]
        steps = [[step for file in strand for step in file.steps] for strand in self._strands]
        self.steps, self.is_stream = steps[0], self._strands[0][0].format.is_stream
        for strand, own in zip(self._strands, steps, strict=True):
            if own != self.steps:
                odd = min(set(own) ^ set(self.steps), default=own[0])
                raise HeadraceError(
                    f"Of the files like {self._strands[0][0].path} and those like {strand[0].path}, only one "
                    f"has step {odd}: give fields that were saved at the same steps."
                )
        if every and not self._has_counted:
            raise HeadraceError("These files have their steps' numbers: leave --every out.")

    def frames(self) -> Iterator[Frame]:
        """Each is valid until the next."""
        for frames in zip(*map(_frames, self._strands), strict=True):
            yield frames[0] if len(frames) == 1 else _joined(frames)

    def _survey(self, path: Path, stem: str, named: int | None) -> SavedFile:
        layout = self._layout
        form = _format_of(path, stem, layout)
        if form.is_stream and (layout.axis is not None or layout.group):
            raise HeadraceError(f"{path} has steps of its own: leave --step-axis and --group out.")
        with form.open(path) as reader:
            steps = reader.steps
        if not steps:
            raise HeadraceError(f"{path} has no step: check that its writer closed it.")
        if None not in steps:
            return SavedFile(path, form, [step or 0 for step in steps])
        if named is not None and len(steps) == 1:
            return SavedFile(path, form, [named])
        if named is None and (form.is_stream or layout.axis is not None):
            self._has_counted = True
            return SavedFile(path, form, [place * (self._every or 1) for place in range(len(steps))])
        if named is not None:
            raise HeadraceError(
                f"{path} has {len(steps)} steps: set `step` to the dataset with their numbers."
            )
        example = re.sub(r"\d+(?=\D*$)", "%T", path.stem) + path.suffix
        by_name = f"if the number in its name is, give {path.with_name(example)}; " * (example != path.name)
        raise HeadraceError(
            f"{path} does not say what a step is: {by_name}if its arrays have an axis of steps, give "
            "--step-axis; if it has a group for each, give --group, as in step_%T; or set `step` in the file "
            "of kinds to the dataset with the step's number."
        )

    def _in_order(self, files: list[SavedFile]) -> list[SavedFile]:
        """Within a file, the steps may go back as the simulation's did."""
        files = sorted(files, key=lambda file: file.steps[0])
        for earlier, later in pairwise(files):
            if max(earlier.steps) >= min(later.steps):
                fix = "set `step` to the dataset with their numbers" if self._has_counted else "give only one"
                raise HeadraceError(
                    f"Both {earlier.path} and {later.path} reach step {min(later.steps)}: {fix}."
                )
        for file in files:
            if twice := [a for a, b in pairwise(file.steps) if a == b]:
                raise HeadraceError(
                    f"{file.path} has step {twice[0]} twice in a row: number its steps apart."
                )
        return files


def _paths(pattern: str) -> list[tuple[int | None, Path]]:
    """`headrace run` starts no shell, so wildcards are expanded here."""
    pattern = os.path.normpath(os.path.expanduser(pattern))
    if len(marks := STEP_MARK.findall(pattern)) > 1:
        raise HeadraceError(f"Write %T only once in {pattern}.")
    if marks:
        names = glob.glob(STEP_MARK.sub("*", glob.escape(pattern)))
        found: list[tuple[int | None, Path]] = [(step, Path(name)) for step, name in marked(pattern, names)]
    else:
        names = [pattern] if os.path.exists(pattern) else sorted(glob.glob(pattern))
        found = [(None, Path(name)) for name in names]
    if not found:
        raise HeadraceError(f"There is no file {pattern}: check its name, and the directory.")
    return found


def _format_of(path: Path, stem: str, layout: StepLayout) -> Format:
    openpmd = Format(partial(streams.open_openpmd, layout.settings), is_stream=True)
    if path.is_dir():
        if not (path / "md.idx").exists():
            names = sorted(each.name for each in path.iterdir())
            raise HeadraceError(
                f"{path} is a directory, with {listed(names)}: name files in {FORMATS}, with %T or *."
            )
        is_openpmd = streams.is_openpmd_bp(path)
        return openpmd if is_openpmd else Format(partial(streams.open_bp, layout.settings), is_stream=True)
    match path.suffix.lower():
        case ".npy":
            return Format(partial(datasets.open_npy, layout, stem), is_stream=False)
        case ".npz":
            return Format(partial(datasets.open_npz, layout), is_stream=False)
        case ".json" | ".toml":
            return openpmd
    if not (h5py := library("h5py", path)).is_hdf5(path):
        raise HeadraceError(f"{path} is in none of the formats that can be replayed: save it as {FORMATS}.")
    with h5py.File(path, "r", locking="best-effort") as file:
        is_openpmd = "openPMD" in file.attrs
    return openpmd if is_openpmd else Format(partial(datasets.open_hdf5, layout), is_stream=False)


def _frames(files: list[SavedFile]) -> Iterator[Frame]:
    for file in files:
        with ExitStack() as opened:
            with reading(file.path):
                reader = opened.enter_context(file.format.open(file.path))
            for place, step in enumerate(file.steps):
                with reading(file.path):
                    frame = reader.frame(place, step)
                yield frame


def _joined(frames: tuple[Frame, ...]) -> Frame:
    step = frames[0].step

    def arrays(kind: Kind) -> dict[str, Array]:
        found: dict[str, Array] = {}
        for frame in frames:
            own = frame.arrays(replace(kind, take=(), optional=True))
            if twice := sorted(found.keys() & own.keys()):
                raise HeadraceError(f"Two of the files have {listed(twice)} at step {step}: give only one.")
            found |= own
        return {name: found[name] for name in choose(found, kind, f"Step {step}")}

    def scalar(name: str) -> np.generic:
        for frame in frames[:-1]:
            with suppress(HeadraceError):
                return frame.scalar(name)
        return frames[-1].scalar(name)

    return frames[0]._replace(arrays=arrays, scalar=scalar)
