"""HDF5 and NumPy files: named arrays, with no notion of a step. The user says where the steps are."""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from headrace.bridge.arrays import Array, Frame, Values, choose, listed
from headrace.bridge.settings import Kind
from headrace.core.errors import HeadraceError
from headrace.replay.files import STEP_MARK, Reader, library, marked, reading
from headrace.replay.holes import Holes
from headrace.replay.settings import ReplaySettings

NUMBERS = "biufc"
PACKING = ("scale_factor", "add_offset")  # netCDF's


@dataclass(frozen=True)
class Dataset:
    """An array of either library, or one member of its records."""

    values: Any
    member: str | None = None
    is_attribute: bool = False
    holes: Holes | None = None  # in HDF5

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


@contextmanager
def open_hdf5(layout: StepLayout, path: Path) -> Iterator[Reader]:
    h5py, found = library("h5py", path), dict[str, Dataset]()

    def visit(name: str, node: Any, above: tuple[Any, ...]) -> None:
        for key in node.attrs:
            if node.attrs.get_id(key).dtype.kind in NUMBERS and node.attrs.get_id(key).shape is not None:
                found[f"{name}{key}"] = Dataset(np.asarray(node.attrs[key]), is_attribute=True)
        if isinstance(node, h5py.Dataset):
            found.update(_members(name.rstrip("/"), node, Holes(node)))
        elif isinstance(node, h5py.Group):
            for key in node:  # links too, which h5py's own walk leaves out
                if (child := node.get(key)) is not None and child not in above:
                    visit(f"{name}{key}/", child, (*above, node))

    with h5py.File(path, "r", locking="best-effort") as file:
        visit("", file, ())
        yield _reader(layout, path, found)


@contextmanager
def open_npz(layout: StepLayout, path: Path) -> Iterator[Reader]:
    found: dict[str, Dataset] = {}
    with np.load(path) as file:
        for name in file:
            try:
                found.update(_members(name, file[name]))
            except ValueError as error:
                if "allow_pickle" not in str(error):  # objects, such as a dictionary of inputs, are no fields
                    raise
    yield _reader(layout, path, found)


@contextmanager
def open_npy(layout: StepLayout, name: str, path: Path) -> Iterator[Reader]:
    yield _reader(layout, path, dict(_members(name, np.load(path, mmap_mode="r"))))


def _members(name: str, values: Any, holes: Holes | None = None) -> list[tuple[str, Dataset]]:
    if values.dtype.names:
        return [(f"{name}/{member}", Dataset(values, member, holes=holes)) for member in values.dtype.names]
    return [(name, Dataset(values, holes=holes))]


def _reader(layout: StepLayout, path: Path, found: Mapping[str, Dataset]) -> Reader:
    numbers: list[int | None]
    if layout.group:
        pattern = layout.group.strip("/")
        depth, by_group = pattern.count("/") + 1, dict[str, dict[str, Dataset]]()
        for name, each in found.items():
            parts = name.split("/")
            own = "/".join(parts[depth:]) or name_of(pattern)  # a dataset may be numbered itself
            by_group.setdefault("/".join(parts[:depth]), {})[own] = each
        if not (groups := marked(pattern, list(by_group))):
            raise HeadraceError(
                f"{path} has no group like {pattern!r}, but {listed(by_group)}: correct --group."
            )
        common = {
            name: each
            for name, each in found.items()
            if name in layout.settings.uncut or ("/" not in name and not np.prod(each.shape) > 1)
        }
        moments = [SavedStep(layout, path, common | by_group[name]) for _, name in groups]
        numbers = [
            moment.number() if layout.settings.step else n
            for moment, (n, _) in zip(moments, groups, strict=True)
        ]
    else:
        places = [None] if layout.axis is None else range(count := _count_steps(layout, path, found))
        moments = [SavedStep(layout, path, found, at, 0 if at is None else count) for at in places]
        numbers = [moment.number() if layout.settings.step else None for moment in moments]
    return Reader(numbers, lambda place, step: moments[place].frame(step))


def name_of(pattern: str) -> str:
    """Of the one array that has this name with a step in it."""
    return STEP_MARK.sub("", pattern.rpartition("/")[2]).strip("_-. ") or "data"


def _count_steps(layout: StepLayout, path: Path, found: Mapping[str, Dataset]) -> int:
    axis, wanted = layout.axis or 0, [name for kind in layout.settings.kinds.values() for name in kind.take]
    takes_all = not all(kind.take for kind in layout.settings.kinds.values())
    arrays = _arrays_among(layout, found)
    taken = [n for n in arrays if takes_all or any(f"{n}/".startswith(f"{w.strip('/')}/") for w in wanted)]
    shapes = {name: found[name].shape for name in taken}
    if not shapes:
        raise HeadraceError(f"{path} has none of {listed(wanted)}, but {listed(arrays)}: correct `take`.")
    counts = {
        shape[axis] if len(shape) > 1 and -len(shape) <= axis < len(shape) else 0 for shape in shapes.values()
    }
    if len(counts) > 1 or 0 in counts:
        raise HeadraceError(
            f"The arrays of {path} do not have the same steps along axis {axis}: "
            f"{listed(f'{name} {shape}' for name, shape in shapes.items())}. Correct --step-axis, name the "
            "fields in `take`, and those with one number a step in `scalars`."
        )
    return counts.pop()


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
        return Frame(step, {}, self._arrays, self._scalar, is_openpmd=False)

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
        self._check_plain(name)
        dataset, index = self.found[name], list[slice | int]()
        shape = list(dataset.shape)
        if self.place is not None:
            del shape[axis := (self.layout.axis or 0) % len(shape)]
            index = [*[slice(None)] * axis, self.place]
        if dataset.holes:
            dataset.holes.check(f"{name!r} in {self.path}", max(0, len(index) - 1), self.place)

        def fill(row: int, out: Values) -> None:
            rows = slice(row, row + len(out))
            with reading(f"{name!r} in {self.path}"):
                out[...] = dataset.read(*index, rows) if len(index) == 1 else dataset.read(rows, *index[1:])

        return Array(tuple(shape), dataset.dtype, fill)

    def _check_plain(self, name: str) -> None:
        for key, neutral in zip(PACKING, (1, 0), strict=True):
            if (packing := self.found.get(f"{name}/{key}")) and (packing.read() != neutral).any():
                raise HeadraceError(f"{name!r} in {self.path} is packed with a {key}: save its true values.")

    def _scalar(self, name: str) -> Any:
        """One number or, for an `origin`, a few. Or an array that is not cut."""
        dataset = self.found.get(name.strip("/"))
        if dataset is None or dataset.dtype.kind not in NUMBERS:
            small = (key for key, each in self.found.items() if len(each.shape) < 2)
            raise HeadraceError(
                f"{self.path} has no number {name!r}, but {listed(small)}: correct the kinds."
            )
        self._check_plain(name.strip("/"))
        settings = self.layout.settings
        with reading(f"{name!r} in {self.path}"):
            if name in settings.shared or (name in settings.uncut and np.prod(dataset.shape) > 1):
                return self._uncut(name, dataset)
            values = dataset.read().squeeze()
        is_series = self.place is not None and values.shape == (self.count,) and not self._is_origin(name)
        return values[self.place] if is_series else values[()]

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
