"""HDF5 and NumPy files: named arrays, with no notion of a step. The user says where the steps are."""

from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np

from headrace.bridge.arrays import Array, Frame, Values, choose, listed
from headrace.bridge.settings import Kind
from headrace.core.errors import HeadraceError
from headrace.replay.files import STEP_MARK, UNNUMBERED, library, marked, reading
from headrace.replay.settings import ReplaySettings

NUMBERS = "biufc"


@dataclass(frozen=True)
class Dataset:
    """An array of either library, or one member of its records."""

    values: Any  # in HDF5, a `CheckedDataset`
    member: str | None = None
    is_attribute: bool = False

    @property
    def shape(self) -> tuple[int, ...]:
        return (*(self.values.shape or ()), *self._dtype.shape)

    @property
    def dtype(self) -> np.dtype[Any]:
        """In this machine's order of bytes, as the simulation had it."""
        return self._dtype.base.newbyteorder("=")

    @property
    def _dtype(self) -> np.dtype[Any]:
        dtype: np.dtype[Any] = self.values.dtype if self.member is None else self.values.dtype[self.member]
        return dtype

    def read(self, *index: slice | int) -> Values:
        values = self.values[index]
        return np.asarray(values if self.member is None else values[self.member], self.dtype)


@dataclass(frozen=True)
class StepLayout:
    """Where a file has its steps: along an axis, in numbered groups, or else only one."""

    settings: ReplaySettings
    axis: int | None
    group: str | None


def in_hdf5(layout: StepLayout, path: Path) -> Iterator[Frame]:
    h5py, found, broken = library("h5py", path), dict[str, Dataset](), list[str]()
    from headrace.replay import holes

    def note_attributes(prefix: str, node: Any) -> None:
        for key in node.attrs:
            if node.attrs.get_id(key).dtype.kind in NUMBERS and node.attrs.get_id(key).shape is not None:
                found[f"{prefix}{key}"] = Dataset(np.asarray(node.attrs[key]), is_attribute=True)

    with holes.open_file(path) as file:
        note_attributes("", file)
        for name, node in holes.walk(file, ""):
            if node is None:
                broken.append(name)
                continue
            note_attributes(f"{name}/", node)
            if isinstance(node, h5py.Dataset):
                found.update(_members(name, holes.CheckedDataset(file, name, node)))
        if needed := [name for name in broken if _may_need(layout, name)]:
            raise holes.broken_link(needed[0], path)
        if layout.axis is not None:
            _check_last_step(layout.axis, path, _taken(layout, path, found))
        yield from _frames(layout, path, found)


def in_npz(layout: StepLayout, path: Path) -> Iterator[Frame]:
    found: dict[str, Dataset] = {}
    with np.load(path) as file:
        for name in file:
            try:
                found.update(_members(name, file[name]))
            except ValueError as error:
                if "allow_pickle" not in str(error):  # objects, such as a dictionary of inputs, are no fields
                    raise
    return _frames(layout, path, found)


def in_npy(layout: StepLayout, name: str, path: Path) -> Iterator[Frame]:
    return _frames(layout, path, dict(_members(name, np.load(path, mmap_mode="r"))))


def _members(name: str, values: Any) -> list[tuple[str, Dataset]]:
    if values.dtype.names:
        return [(f"{name}/{member}", Dataset(values, member)) for member in values.dtype.names]
    return [(name, Dataset(values))]


def _may_need(layout: StepLayout, link: str) -> bool:
    """Whether a step, or an array that is taken, may lie behind this link."""
    parts, pattern = link.split("/"), layout.group.strip("/").split("/") if layout.group else []
    for part, wanted in zip(parts, pattern, strict=False):
        if not (marked(wanted, [part]) if STEP_MARK.search(wanted) else part == wanted):
            return False
    own = "/".join(parts[len(pattern) :])
    return not own or _is_taken(layout, own) or any(name.startswith(f"{own}/") for name in _wanted(layout))


def _wanted(layout: StepLayout) -> list[str]:
    return [name.strip("/") for kind in layout.settings.kinds.values() for name in kind.take]


def _is_taken(layout: StepLayout, name: str) -> bool:
    takes_all = not all(kind.take for kind in layout.settings.kinds.values())
    return takes_all or any(f"{name}/".startswith(f"{wanted}/") for wanted in _wanted(layout))


def _frames(layout: StepLayout, path: Path, found: Mapping[str, Dataset]) -> Iterator[Frame]:
    if layout.group:
        steps = _in_groups(layout, layout.group.strip("/"), path, found)
    elif layout.axis is None:
        steps = [(UNNUMBERED, SavedStep(layout, path, found))]
    else:
        count = next(iter(_taken(layout, path, found))).shape[layout.axis]
        steps = [(UNNUMBERED, SavedStep(layout, path, found, at, count)) for at in range(count)]
    for number, step in steps:
        yield step.frame(step.number() if layout.settings.step else number)


def _in_groups(
    layout: StepLayout, pattern: str, path: Path, found: Mapping[str, Dataset]
) -> list[tuple[int, "SavedStep"]]:
    depth, by_group = pattern.count("/") + 1, dict[str, dict[str, Dataset]]()
    for name, each in found.items():
        parts = name.split("/")
        own = "/".join(parts[depth:]) or name_of(pattern)  # a dataset may be numbered itself
        by_group.setdefault("/".join(parts[:depth]), {})[own] = each
    if not (groups := marked(pattern, list(by_group))):
        raise HeadraceError(f"{path} has no group like {pattern!r}, but {listed(by_group)}: correct --group.")
    for (number, name), (later, other) in pairwise(groups):
        if number == later and not layout.settings.step:
            raise HeadraceError(f"Both {name!r} and {other!r} in {path} are step {number}: keep only one.")
    common = {
        name: each
        for name, each in found.items()
        if name in layout.settings.uncut or ("/" not in name and not np.prod(each.shape) > 1)
    }
    return [(number, SavedStep(layout, path, common | by_group[name])) for number, name in groups]


def name_of(pattern: str) -> str:
    """Of the one array that has this name with a step in it."""
    return STEP_MARK.sub("", pattern.rpartition("/")[2]).strip("_-. ") or "data"


def _taken(layout: StepLayout, path: Path, found: Mapping[str, Dataset]) -> list[Dataset]:
    """The arrays that the kinds take, which must have the same steps along the axis."""
    axis, arrays = layout.axis or 0, _arrays_among(layout, found)
    if not (shapes := {name: found[name].shape for name in arrays if _is_taken(layout, name)}):
        raise HeadraceError(
            f"{path} has none of {listed(_wanted(layout))}, but {listed(arrays)}: correct `take`."
        )
    counts = {
        shape[axis] if len(shape) > 1 and -len(shape) <= axis < len(shape) else 0 for shape in shapes.values()
    }
    if len(counts) > 1 or 0 in counts:
        raise HeadraceError(
            f"The arrays of {path} do not have the same steps along axis {axis}: "
            f"{listed(f'{name} {shape}' for name, shape in shapes.items())}. Correct --step-axis, name the "
            "fields in `take`, and those with one number a step in `scalars`."
        )
    return [found[name] for name in shapes]


def _check_last_step(axis: int, path: Path, taken: Collection[Dataset]) -> None:
    """Where steps share their storage, those that the writer did not live to write show only as zeros."""

    def is_blank(place: int) -> bool:
        return not any(each.read(*[slice(None)] * (axis % len(each.shape)), place).any() for each in taken)

    count = next(iter(taken)).shape[axis]
    if any(each.values.shows_steps(axis % len(each.shape)) for each in taken):
        return
    if 0 < (end := next((at + 1 for at in reversed(range(count)) if not is_blank(at)), 0)) < count:
        raise HeadraceError(
            f"{path} has only zeros after {end} of its {count} steps, as if those were never written: leave "
            "them out. If they are true, save each step in chunks of its own."
        )


def _arrays_among(layout: StepLayout, found: Mapping[str, Dataset]) -> list[str]:
    settings = layout.settings
    origins = (each.origin.strip("/") for each in settings.declared.values() if isinstance(each.origin, str))
    others = {settings.step, *settings.bridge.scalars, *settings.uncut, *origins}
    arrays = ((name, each) for name, each in found.items() if each.shape and not each.is_attribute)
    return [name for name, each in arrays if each.dtype.kind in NUMBERS and name not in others]


@dataclass(frozen=True)
class SavedStep:
    layout: StepLayout
    path: Path
    found: Mapping[str, Dataset]
    place: int | None = None  # along the axis of steps
    count: int = 0  # of those

    def frame(self, step: int) -> Frame:
        return Frame(step, {}, self._arrays, self._scalar, is_openpmd=False, is_stream=False)

    def number(self) -> int:
        value = np.asarray(self._scalar(name := str(self.layout.settings.step)))
        if value.shape or value.dtype.kind not in "iuf" or not 0 <= value < 1 << 62 or value % 1:
            raise HeadraceError(
                f"{name!r} is {value} in {self.path}: set `step` to a whole number from 0 on."
            )
        return int(value)

    def _arrays(self, kind: Kind) -> dict[str, Array]:
        if kind.species or kind.moving:
            raise HeadraceError(f"{self.path} is not openPMD: remove `species` and `moving` from its kinds.")
        return {
            name: self._array(name)
            for name in choose(_arrays_among(self.layout, self.found), kind, str(self.path))
        }

    def _array(self, name: str) -> Array:
        dataset, index = self.found[name], list[slice | int]()
        shape = list(dataset.shape)
        if self.place is not None:
            del shape[axis := (self.layout.axis or 0) % len(shape)]
            index = [*[slice(None)] * axis, self.place]

        def fill(row: int, out: Values) -> None:
            rows = slice(row, row + len(out))
            with reading(f"{name!r} in {self.path}"):
                out[...] = dataset.read(*index, rows) if len(index) == 1 else dataset.read(rows, *index[1:])

        return Array(tuple(shape), dataset.dtype, fill)

    def _scalar(self, name: str) -> Any:
        """One number or, for an `origin`, a few. Or an array that is not cut."""
        dataset = self.found.get(name.strip("/"))
        if dataset is None or dataset.dtype.kind not in NUMBERS:
            small = (key for key, each in self.found.items() if len(each.shape) < 2)
            raise HeadraceError(
                f"{self.path} has no number {name!r}, but {listed(small)}: correct the kinds."
            )
        settings = self.layout.settings
        with reading(f"{name!r} in {self.path}"):
            if name in settings.shared or (name in settings.uncut and np.prod(dataset.shape) > 1):
                return self._uncut(name, dataset)
            sizes = [size for size in dataset.shape if size != 1]
            if self.place is not None and sizes == [self.count] and not self._is_origin(name):
                return dataset.read(*[slice(None)] * dataset.shape.index(self.count), self.place).squeeze()[
                    ()
                ]
            return dataset.read().squeeze()[()]

    def _uncut(self, name: str, dataset: Dataset) -> Values:
        """Beside an axis of steps, only an attribute or a shared vector stays the same in all of them."""
        shape, axis = dataset.shape, self.layout.axis or 0
        if (
            self.place is None
            or dataset.is_attribute
            or (len(shape) < 2 and name in self.layout.settings.shared)
        ):
            return dataset.read()
        axis = axis if len(shape) > 1 else 0
        if not -len(shape) <= axis < len(shape) or shape[axis] != self.count:
            raise HeadraceError(
                f"{name!r} in {self.path} has the shape {shape}: give it {self.count} steps along axis "
                f"{axis}, or save it as an attribute."
            )
        return dataset.read(*[slice(None)] * (axis % len(shape)), self.place)

    def _is_origin(self, name: str) -> bool:
        return any(each.origin == name for each in self.layout.settings.declared.values())
