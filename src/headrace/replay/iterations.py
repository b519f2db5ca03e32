"""openPMD series in HDF5, JSON and TOML. Each iteration is given the paths that it would have in a stream,
so that the bridge's own code chooses and joins its components.

HDF5 has those paths already, and is read through h5py. openPMD-api would skip a record that it cannot parse,
find no mesh of Smilei's, and give old memory for a chunk that was never written.
"""

import re
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from headrace.bridge import openpmd
from headrace.bridge.arrays import Array, Attributes, Frame, Values, as_json
from headrace.bridge.settings import Kind
from headrace.core.errors import HeadraceError
from headrace.replay.files import library, reading

# Any other list of one is a single value, since some writers have no other form for that.
VECTORS = ("axisLabels", "gridGlobalOffset", "gridSpacing", "position", "shape")
REFINED = re.compile(r"_lvl[1-9]\d*(/|$)")  # as WarpX names the meshes of its finer levels
# On a staggered grid, a record's components differ in size.
API_OPTIONS = {"defer_iteration_parsing": True, "verify_homogeneous_extents": False}
BASE = "/data"


class Iteration:
    """It has what `openpmd.Paths` asks for."""

    number = 0

    def __init__(self, path: Path) -> None:
        self._path = path
        self._attributes: dict[str, Any] = {}
        self.variables: dict[str, Callable[[], Array]] = {}
        self.owners: defaultdict[str, list[str]] = defaultdict(list)

    def note(self, owner: str, name: str, value: Any) -> None:
        if f"{owner}/{name}" not in self._attributes:
            self.owners[owner].append(f"{owner}/{name}")
        self._attributes[f"{owner}/{name}"] = _as_in_a_stream(np.asarray(value), name in VECTORS)

    def frame(self, index: int, add_records: Callable[[], None]) -> Frame:
        """`add_records` is called only if arrays are asked for, since a survey needs only the steps."""
        frame = openpmd.frame(self, BASE, index, self._scalar)

        def arrays(kind: Kind) -> dict[str, Array]:
            if not self.variables:
                add_records()
            return frame.arrays(kind)

        return frame._replace(arrays=arrays)

    def attribute(self, name: str) -> Any:
        return self._attributes.get(name)

    def attributes(self, owner: str) -> Attributes:
        return {name.rpartition("/")[2]: as_json(self.attribute(name)) for name in self.owners.get(owner, ())}

    def shape(self, name: str) -> tuple[int, ...]:
        return self.array(name).shape

    def array(self, name: str) -> Array:
        return self.variables[name]()

    def _scalar(self, base: str, name: str) -> np.generic:
        for path in f"{base}/{name}", name, f"/{name}":
            if isinstance(value := self.attribute(path), np.ndarray | np.generic) and value.size == 1:
                number: np.generic = value.flat[0]
                return number
        raise HeadraceError(f"An iteration of {self._path} has no number {name!r}: correct `scalars`.")


def _as_in_a_stream(value: Values, is_vector: bool) -> Any:
    """A text, a list of them, a NumPy scalar or an array; None if it is anything else, or not UTF-8."""
    value = value.reshape(()) if value.size == 1 and not is_vector else value.ravel()
    if value.dtype.kind in "biufc":
        return value.astype(np.float64 if value.dtype == np.longdouble else value.dtype.newbyteorder("="))[()]
    if not all(isinstance(text, str | bytes) for text in value.flat):
        return None
    try:
        texts = [(text if isinstance(text, bytes) else text.encode()).decode() for text in value.flat]
    except UnicodeError:
        return None
    return texts if value.ndim else texts[0]


def in_hdf5(path: Path) -> Iterator[Frame]:
    h5py = library("h5py", path)
    from headrace.replay import holes

    def note(iteration: Iteration, owner: str, node: Any) -> None:
        for name, value in node.attrs.items():
            iteration.note(owner, name, value)

    def array(name: str, node: Any) -> Array:
        if node is None:
            raise holes.broken_link(name, path)
        stored = holes.CheckedDataset(file, name, node, is_patch=bool(REFINED.search(name)))

        def fill(row: int, out: Values) -> None:
            with reading(f"{name!r} in {path}"):
                out[...] = stored[row : row + len(out)]

        return Array(stored.shape, stored.dtype.newbyteorder("="), fill)

    def add_records(iteration: Iteration, base: str) -> None:
        for name, node in holes.walk(file[base], "/"):
            if node is not None:
                note(iteration, BASE + name, node)
            if node is None or isinstance(node, h5py.Dataset):
                iteration.variables[BASE + name] = partial(array, base + name, node)

    with holes.open_file(path) as file:
        data = file.get(BASE, {})
        bases = sorted((int(name), f"{BASE}/{name}") for name in data if name.isdecimal())
        if (
            data and not bases and "snapshot" in data.attrs
        ):  # variable-based, of which HDF5 holds one iteration
            bases = [(np.ravel(data.attrs["snapshot"])[0].item(), BASE)]
        for index, base in bases:
            if (group := file.get(base)) is None:
                raise holes.broken_link(base, path)
            note(iteration := Iteration(path), "", file)
            note(iteration, BASE, group)
            if iteration.attribute("/meshesPath") == "":
                iteration.note("", "meshesPath", ".")
            yield iteration.frame(index, partial(add_records, iteration, base))


def in_text(path: Path) -> Iterator[Frame]:
    api = library("openpmd_api", path)
    library("adios2", path)
    from headrace.bridge.step import WriterBlock, fill

    def note(iteration: Iteration, owner: str, holder: Any) -> None:
        for name in set(holder.attributes) - {"meshesPath", "particlesPath"}:
            value = np.asarray(holder.get_attribute(name))
            is_number = value.dtype.kind in "biufc"
            iteration.note(owner, name, value.astype(holder.attribute_dtypes[name]) if is_number else value)

    def array(name: str, component: Any) -> Array:
        shape = tuple(component.shape)
        if not component.constant and np.prod(shape):
            chunks = component.available_chunks()
            if not fill([WriterBlock(tuple(each.extent), tuple(each.offset)) for each in chunks], shape):
                raise HeadraceError(
                    f"Some cells of {name!r} in {path} were never written: take other fields."
                )
        return Array(shape, np.dtype(component.dtype), partial(load, series, component))

    def add_records(iteration: Iteration, own: Any) -> None:
        for at, record, inner, component in components(api, own):
            note(iteration, f"{BASE}/{at}", record)
            note(iteration, f"{BASE}/{inner}", component)
            iteration.variables[f"{BASE}/{inner}"] = partial(array, inner, component)

    series = api.Series(str(path), api.Access.read_only, API_OPTIONS)
    try:
        for index in sorted(series.iterations):
            note(iteration := Iteration(path), "", series)
            note(iteration, BASE, own := series.iterations[index].open())
            yield iteration.frame(index, partial(add_records, iteration, own))
            own.close()
    finally:
        series.close()


def components(api: Any, iteration: Any) -> Iterator[tuple[str, Any, str, Any]]:
    """Of one of openPMD-api's iterations: a record's path and itself, and the same of each component."""
    records = {f"meshes/{name}": each for name, each in iteration.meshes.items()}
    for species, own in iteration.particles.items():
        records |= {f"particles/{species}/{name}": each for name, each in own.items()}
    for at, record in records.items():
        for name, component in record.items():
            yield at, record, at if name == api.Record_Component.SCALAR else f"{at}/{name}", component


def load(series: Any, component: Any, row: int, out: Values) -> None:
    chunk = component.load_chunk([row, *[0] * (out.ndim - 1)], list(out.shape))
    series.flush()
    out[...] = chunk
