"""Finds the files, their formats, and the step of everything in them. It guesses no step.

Files that have the same steps are *strands*, whose fields are put together: `u_%T.npy` and `v_%T.npy`.
"""

import glob
import os
import re
from collections.abc import Iterator, Mapping
from contextlib import suppress
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from headrace.bridge.arrays import Array, Frame, choose, listed
from headrace.bridge.settings import Kind
from headrace.core.errors import HeadraceError
from headrace.replay import datasets, iterations
from headrace.replay.datasets import StepLayout
from headrace.replay.files import STEP_MARK, UNNUMBERED, Format, library, marked, reading

FORMATS = "openPMD, HDF5, ADIOS2 BP, .npy or .npz"
PIECES = re.compile(
    rf"({STEP_MARK.pattern}|\{{rank\}}|\{{member\}}|\*|\?)"
)  # of a name, that are not as typed


class SavedFile(NamedTuple):
    path: Path
    format: Format
    steps: list[int]


class Series:
    def __init__(
        self, patterns: list[str], marks: Mapping[str, int], layout: StepLayout, every: int | None
    ) -> None:
        """`marks` are what `{rank}` and the like stand for. `every` is the simulation's steps from one saved
        step to the next, where they are only counted."""
        self._layout, self._every, self._has_counted = layout, every, False
        by_name: dict[str, list[SavedFile]] = {}
        for pattern in patterns:
            filled = PIECES.sub(lambda piece: str(marks.get(piece[0], piece[0])), pattern)
            numbered: list[SavedFile] = []
            for step, path in _paths(filled):
                stem = _field_name(Path(pattern).stem, marks, path.stem)
                with reading(path):
                    file = self._survey(path, stem, step)
                if step is None:
                    by_name.setdefault(stem * (path.suffix.lower() == ".npy"), []).append(file)
                else:
                    numbered.append(file)
            if numbered:
                # Files of the same name in another folder go on from those, as after a restart.
                earlier, own = _steps_of(by_name.get(name := Path(pattern).name, [])), _steps_of(numbered)
                goes_on = not earlier or max(earlier) < min(own) or max(own) < min(earlier)
                by_name.setdefault(name if goes_on else pattern, []).extend(numbered)
        self._strands = [self._in_order(files) for files in by_name.values()]
        steps = list(map(_steps_of, self._strands))
        self.steps = steps[0]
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
        layout, steps, is_stream = self._layout, [], False
        for frame in (form := _format_of(path, stem, layout))(path):
            if frame.is_openpmd and layout.settings.step:
                raise HeadraceError(
                    "Remove `step` from the file of kinds: an openPMD iteration has its number."
                )
            if (is_stream := frame.is_stream) and (layout.axis is not None or layout.group):
                raise HeadraceError(f"{path} has steps of its own: leave --step-axis and --group out.")
            steps.append(frame.step)
        if not steps:
            raise HeadraceError(f"{path} has no step: check that its writer closed it.")
        if UNNUMBERED not in steps:
            return SavedFile(path, form, steps)
        if named is not None and len(steps) == 1:
            return SavedFile(path, form, [named])
        if named is None and (is_stream or layout.axis is not None):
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
        """Within a file, the steps may go back or come again, as the simulation's did."""
        files = sorted(files, key=lambda file: file.steps[0])
        for earlier, later in pairwise(files):
            if max(earlier.steps) >= min(later.steps):
                fix = "set `step` to the dataset with their numbers" if self._has_counted else "give only one"
                raise HeadraceError(
                    f"Both {earlier.path} and {later.path} reach step {min(later.steps)}: {fix}."
                )
        return files


def _steps_of(files: list[SavedFile]) -> list[int]:
    return [step for file in files for step in file.steps]


def _field_name(pattern: str, marks: Mapping[str, int], stem: str) -> str:
    """Of the one array in a file: its name without the step, the rank and the member."""
    wild = {"*": "(.*)", "?": "(.)"} | {mark: str(number) for mark, number in marks.items()}
    pieces = (
        wild.get(piece, r"\d+") if at % 2 else f"({re.escape(piece)})"
        for at, piece in enumerate(PIECES.split(pattern))
    )
    found = re.fullmatch("".join(pieces), stem)
    return datasets.name_of("".join(found.groups()) if found else stem)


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
    if path.is_dir():
        if not (path / "md.idx").exists():
            names = sorted(each.name for each in path.iterdir())
            raise HeadraceError(
                f"{path} is a directory, with {listed(names)}: name files in {FORMATS}, with %T or *."
            )
        library("adios2", path)
        from headrace.replay import bp

        return partial(bp.frames, layout.settings)
    match path.suffix.lower():
        case ".npy":
            return partial(datasets.in_npy, layout, stem)
        case ".npz":
            return partial(datasets.in_npz, layout)
        case ".json" | ".toml":
            return iterations.in_text
    if not (h5py := library("h5py", path)).is_hdf5(path):
        fix = "convert it to BP5, by adios2_reorganize" if path.suffix == ".bp" else f"save it as {FORMATS}"
        raise HeadraceError(f"{path} is in none of the formats that can be replayed: {fix}.")
    with h5py.File(path, "r", locking="best-effort") as file:
        # Some files call themselves openPMD, and are laid out otherwise. Their user says how.
        is_openpmd = "openPMD" in file.attrs and layout.axis is None and not layout.group
    return iterations.in_hdf5 if is_openpmd else partial(datasets.in_hdf5, layout)


def _frames(files: list[SavedFile]) -> Iterator[Frame]:
    for file in files:
        with reading(file.path):
            frames = file.format(file.path)
        for step in file.steps:
            with reading(file.path):
                frame = next(frames, None)
            if frame is None or frame.step not in (step, UNNUMBERED):
                raise HeadraceError(f"{file.path} has changed while it was read: start again.")
            yield frame._replace(step=step)
        with reading(file.path):
            next(frames, None)  # which closes it


def _joined(frames: tuple[Frame, ...]) -> Frame:
    step = frames[0].step

    def arrays(kind: Kind) -> dict[str, Array]:
        found: dict[str, Array] = {}
        for frame in frames:
            take = tuple(
                name for name in kind.take if frame.arrays(replace(kind, take=(name,), optional=True))
            )
            own = frame.arrays(replace(kind, take=take, optional=True)) if take or not kind.take else {}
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
