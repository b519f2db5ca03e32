"""The one way in which an HDF5 dataset is read. It refuses what cannot be shown to have been written.

For a chunk, a source or an external file that is not there, the library gives zeros, a fill value or the
reader's own old memory, and no error. So `CheckedDataset` looks at the storage before its first read,
and for fill values in every read. Cells that were skipped within a chunk, with no fill value, cannot be told
from zeros.
"""

import math
import os
from collections.abc import Iterator
from functools import cached_property
from itertools import product
from pathlib import Path
from typing import Any

import h5py
import numpy as np
from h5py import h5d, h5s, h5z

from headrace.bridge.arrays import Values
from headrace.core.errors import HeadraceError

PACKING = {"scale_factor": 1, "add_offset": 0}  # netCDF's, and the values that change nothing
FILL_ATTRIBUTES = ("_FillValue", "missing_value")
Slab = tuple[tuple[int, ...], ...]  # HDF5's start, stride, count and block


def open_file(path: Path) -> Any:
    return h5py.File(path, "r", locking="best-effort")


def walk(group: Any, prefix: str, above: tuple[Any, ...] = ()) -> Iterator[tuple[str, Any]]:
    """All that is under a group, by links too, which h5py's own walk leaves out. A broken link gives None."""
    for key in group:
        node = group.get(key)
        if node is not None and node in (group, *above):
            continue
        yield f"{prefix}{key}", node
        if isinstance(node, h5py.Group):
            yield from walk(node, f"{prefix}{key}/", (*above, group))


def broken_link(name: str, path: Path) -> HeadraceError:
    return HeadraceError(
        f"{name!r} in {path} is a link that cannot be followed: check that its file was copied whole."
    )


class CheckedDataset:
    """A dataset. One that a link leads to is opened for each read, since an index may link to thousands."""

    def __init__(self, file: Any, name: str, dataset: Any, *, is_patch: bool = False) -> None:
        """If it `is_patch`, it is likely to be written only in part, so that a zero shows nothing."""
        self.shape: tuple[int, ...] = dataset.shape or ()
        self.dtype: np.dtype[Any] = dataset.dtype
        self._file, self._name, self._is_patch = file, name, is_patch
        self._kept = dataset if dataset.id.fileno == file.id.fileno else None
        self._what = f"{name!r} in {file.filename}"

    @property
    def _dataset(self) -> Any:
        return self._file[self._name] if self._kept is None else self._kept

    def __getitem__(self, index: Any) -> Values:
        fills = self._fills
        values = np.asarray(self._dataset[index])
        if self._is_patch and not values.all():
            raise HeadraceError(
                f"{self._what} is a refined level, and HDF5 does not say whether its zeros were written: "
                "take other fields."
            )
        for fill in fills:
            if (values == fill).any():
                raise HeadraceError(
                    f"{self._what} has its fill value {fill}, which marks cells that were never written: "
                    "leave those steps out, or save such cells as NaN or with their true values."
                )
        return values

    def shows_steps(self, axis: int) -> bool:
        """Whether each place along this axis has storage of its own, and only once it is written."""
        dataset = self._dataset
        is_lazy = dataset.id.get_create_plist().get_alloc_time() != h5d.ALLOC_TIME_EARLY
        return bool(dataset.chunks and dataset.chunks[axis : axis + 1] == (1,) and is_lazy)

    @cached_property
    def _fills(self) -> set[Any]:
        return _check(self._dataset, self._what, [range(size) for size in self.shape])


def _check(dataset: Any, what: str, region: list[range]) -> set[Any]:
    """Raises unless that region has storage, and plain values. Returns those that stand for no value."""
    for key, neutral in PACKING.items():
        if np.any(dataset.attrs.get(key, neutral) != neutral):
            raise HeadraceError(f"{what} is packed with a {key}: save its true values.")
    if not all(region):
        return set()
    fills = _fills_of(dataset)
    if dataset.is_virtual:
        return fills | _check_sources(dataset, what)
    if dataset.external:
        _check_external(dataset, what)
    elif not dataset.id.get_storage_size():
        raise HeadraceError(f"{what} was never written: leave that file out, or it out of `take`.")
    elif dataset.chunks:
        _check_chunks(dataset, what, region)
    return fills


def _fills_of(dataset: Any) -> set[Any]:
    """By netCDF's convention, any byte may be a value unless an attribute says otherwise."""
    if dataset.dtype.kind not in "iuf":
        return set()
    named = [np.ravel(dataset.attrs.get(key, ())) for key in FILL_ATTRIBUTES]
    fills = {value for values in named if values.dtype.kind in "iuf" for value in values}
    if dataset.dtype.kind == "f":  # as it was rounded. Among integers, one that does not fit marks no cell.
        with np.errstate(over="ignore"):
            fills = set(map(dataset.dtype.type, fills))
    has_own = dataset.id.get_create_plist().fill_value_defined() == h5d.FILL_VALUE_USER_DEFINED
    if has_own and dataset.dtype.itemsize > 1 and dataset.fillvalue:
        fills.add(dataset.fillvalue)
    return fills


def _check_chunks(dataset: Any, what: str, region: list[range]) -> None:
    properties = dataset.id.get_create_plist()
    for code, *_ in map(properties.get_filter, range(properties.get_nfilters())):
        if not h5z.filter_avail(code):
            raise HeadraceError(
                f"{what} is compressed by HDF5's filter {code}: set HDF5_PLUGIN_PATH to a folder that has "
                "it, such as hdf5plugin's."
            )
    chunks = dataset.chunks
    if dataset.id.get_num_chunks() == math.prod(
        -(-n // c) for n, c in zip(dataset.shape, chunks, strict=True)
    ):
        return
    written = set[tuple[int, ...]]()
    dataset.id.chunk_iter(lambda chunk: written.add(chunk.chunk_offset))
    starts = (
        range(at.start - at.start % size, at.stop, size) for at, size in zip(region, chunks, strict=True)
    )
    if hole := next((corner for corner in product(*starts) if corner not in written), None):
        raise HeadraceError(
            f"{what} was never written at {hole} of its {dataset.shape}: after a crash, resize it to the "
            "steps that were. Otherwise write all its cells, or leave it out of `take`."
        )


def _check_external(dataset: Any, what: str) -> None:
    """Its bytes are in plain files, and what those lack reads as zeros."""
    left, prefix = dataset.nbytes, os.fsdecode(dataset.id.get_access_plist().get_efile_prefix())
    for name, offset, size in dataset.external:
        path, part = Path(prefix, name), min(size, left)
        if part and (not path.exists() or path.stat().st_size < offset + part):
            raise HeadraceError(f"{what} has a part in {path}, which is missing or cut short: copy it whole.")
        left -= part


def _check_sources(dataset: Any, what: str) -> set[Any]:
    fills, mapped = set[Any](), h5s.create_simple(dataset.shape)
    mapped.select_none()
    for space, file_name, name, source_space in dataset.virtual_sources():
        slabs = _slabs(space, dataset.shape)
        if "%b" in file_name + name:  # a source for each block along the axis that has no limit
            slabs = list(_blocks(slabs[0], space.get_regular_hyperslab()[2].index(h5s.UNLIMITED)))
        for number, part in enumerate([[slab] for slab in slabs] if "%b" in file_name + name else [slabs]):
            names = [each.replace("%b", str(number)).replace("%%", "%") for each in (file_name, name)]
            cells = sum(math.prod(count) * math.prod(block) for _, _, count, block in part)
            fills |= _check_source(dataset, what, names[0], names[1], source_space, cells)
        for start, stride, count, block in slabs:
            mapped.select_hyperslab(start, count, stride, block, h5s.SELECT_OR)
    if mapped.get_select_npoints() < dataset.size:
        raise HeadraceError(
            f"{what} has cells that no source gives: map them all, or leave it out of `take`."
        )
    return fills


def _check_source(dataset: Any, what: str, file_name: str, name: str, space: Any, cells: int) -> set[Any]:
    if not cells:
        return set()
    if not (path := _find_source(dataset, file_name)):
        raise HeadraceError(f"{what} has a part in {file_name}: copy that file too.")
    with open_file(path) as file:
        source, what = file.get(name), f"{name!r} in {file_name}, which is a part of {what},"
        if not isinstance(source, h5py.Dataset):
            raise HeadraceError(f"{what} is missing: check that its writer closed that file.")
        slabs = _slabs(space, source.shape)
        firsts = np.min([start for start, *_ in slabs], axis=0)
        ends = np.max(
            [np.add(at, np.multiply(by, np.subtract(n, 1))) + block for at, by, n, block in slabs], 0
        )
        given = sum(math.prod(count) * math.prod(block) for _, _, count, block in slabs)
        if given < cells or len(ends) != source.ndim or (ends > source.shape).any():
            raise HeadraceError(f"{what} has only the shape {source.shape}: map only what was written.")
        return _check(source, what, list(map(range, firsts.tolist(), ends.tolist())))


def _find_source(dataset: Any, name: str) -> Path | None:
    """Where the library looks, in its order."""
    own = Path(dataset.file.filename)
    if name == ".":
        return own
    prefixes = os.environ.get("HDF5_VDS_PREFIX", "").replace("${ORIGIN}", str(own.parent)).split(":")
    folders: list[str | Path] = [*filter(None, prefixes), own.parent, "", own.resolve().parent]
    first, relative = ([Path(name)], Path(name).name) if os.path.isabs(name) else ([], name)
    paths = [*first, *(Path(folder, relative) for folder in folders)]
    return next((path for path in paths if path.exists()), None)


def _slabs(space: Any, shape: tuple[int, ...]) -> list[Slab]:
    """A selection in an array of this shape. One that has no limit ends where the array does."""
    ones = (1,) * len(shape)
    if space.get_select_type() == h5s.SEL_ALL:
        return [((0,) * len(shape), ones, ones, shape)]
    if not space.is_regular_hyperslab():
        corners = space.get_select_hyper_blocklist()
        return [(tuple(low.tolist()), ones, ones, tuple((high - low + 1).tolist())) for low, high in corners]
    start, stride, count, block = map(list, space.get_regular_hyperslab())
    for axis, size in enumerate(shape[: len(start)]):
        if block[axis] == h5s.UNLIMITED:
            block[axis] = max(0, size - start[axis])
        if count[axis] == h5s.UNLIMITED:
            count[axis] = len(range(start[axis], size - block[axis] + 1, stride[axis]))
    return [(tuple(start), tuple(stride), tuple(count), tuple(block))]


def _blocks(slab: Slab, axis: int) -> Iterator[Slab]:
    start, stride, count, block = slab
    for number in range(count[axis]):
        at = (*start[:axis], start[axis] + number * stride[axis], *start[axis + 1 :])
        yield at, stride, (*count[:axis], 1, *count[axis + 1 :]), block
