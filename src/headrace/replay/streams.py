"""openPMD series and ADIOS2's BP files. Both are shown to the bridge's own code as a stream's steps would be,
so that they give the samples that a bridge or the plugin gave."""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any, cast

import numpy as np

from headrace.bridge.arrays import Array, Attributes, Frame, Values
from headrace.core.errors import HeadraceError
from headrace.replay.files import Reader, library, reading
from headrace.replay.settings import ReplaySettings

# HDF5 gives one of these as a single value if it has only one.
VECTORS = ("axisLabels", "gridGlobalOffset", "gridSpacing", "position")


@contextmanager
def _bp_steps(path: Path) -> Iterator[Iterator[Any]]:
    adios = library("adios2", path).bindings
    from headrace.bridge.step import Step

    def steps() -> Iterator[Step]:
        while engine.BeginStep(adios.StepMode.Read, 0.0) == adios.StepStatus.OK:
            yield Step(io, engine, empties_lists=False)
            engine.EndStep()

    io = (owner := adios.ADIOS()).DeclareIO("replay")
    engine = io.Open(str(path), adios.Mode.Read)
    try:
        yield steps()
    finally:
        engine.Close()
        del owner


def is_openpmd_bp(path: Path) -> bool:
    with _bp_steps(path) as steps:
        return any(step.attribute("/openPMD") is not None for step in [next(steps, None)] if step)


@contextmanager
def open_bp(settings: ReplaySettings, path: Path) -> Iterator[Reader]:
    """Frames must be asked for in order."""
    library("adios2", path)
    from headrace.bridge.plain import PlainFrames
    from headrace.bridge.scalars import StreamScalars

    scalars = StreamScalars(settings.bridge.scalars)
    plain = PlainFrames(settings.bridge, scalars, holds_steps_out=False)
    plain._counted = lambda count: 0  # type: ignore[method-assign]  # a file has no step that is missed
    with _bp_steps(path) as steps:
        numbers = [plain.of(step, 0, True).step if settings.step else None for step in steps]

    def frame(place: int, number: int) -> Frame:
        for step in steps:
            scalars.hear(step, step.number)
            if step.number == place:
                return plain.of(step, 0, True)._replace(step=number)
        raise HeadraceError(f"{path} has changed while it was read: start again.")

    with _bp_steps(path) as steps:
        yield Reader(numbers, frame)


@contextmanager
def open_openpmd(settings: ReplaySettings, path: Path) -> Iterator[Reader]:
    api = library("openpmd_api", path)
    library("adios2", path)
    if settings.step:
        raise HeadraceError("Remove `step` from the file of kinds: an openPMD iteration has its number.")
    # On a staggered grid, a record's components differ in size.
    options = {"defer_iteration_parsing": True, "verify_homogeneous_extents": False}
    series = api.Series(str(path), api.Access.read_only, options)
    indices, opened = sorted(series.iterations), list[Any]()

    def frame(place: int, number: int) -> Frame:
        while opened:
            opened.pop().close()
        opened.append(iteration := series.iterations[indices[place]].open())
        return Iteration(api, path, series, iteration).frame(number)

    try:
        yield Reader([*indices], frame)
    finally:
        series.close()


class Iteration:
    """An iteration, with the paths that it would have in a stream. It stands in for a bridge's `Step`."""

    number = 0

    def __init__(self, api: Any, path: Path, series: Any, iteration: Any) -> None:
        self._path, self._series = path, series
        self._attributes: dict[str, Any] = {}
        self.variables: dict[str, Any] = {}
        self.owners: defaultdict[str, list[str]] = defaultdict(list)
        self._note("", series, leaving_out=("meshesPath", "particlesPath"))
        self._note("/data", iteration)
        records = {f"/data/meshes/{name}": each for name, each in iteration.meshes.items()}
        for species, own in iteration.particles.items():
            records |= {f"/data/particles/{species}/{name}": each for name, each in own.items()}
        for at, record in records.items():
            self._note(at, record)
            for name, component in record.items():
                self._note(inner := at if name == api.Record_Component.SCALAR else f"{at}/{name}", component)
                self.variables[inner] = component

    def _note(self, owner: str, holder: Any, leaving_out: tuple[str, ...] = ()) -> None:
        for name in set(holder.attributes).difference(leaving_out, ("value", "shape")):
            value, dtype = holder.get_attribute(name), holder.attribute_dtypes[name]
            dtype = np.float64 if dtype == np.longdouble else dtype  # as a bridge reads it
            if name in VECTORS and not np.ndim(value):
                value = [value]
            is_number = np.asarray(value).dtype.kind in "biufc"
            self._attributes[f"{owner}/{name}"] = np.asarray(value, dtype)[()] if is_number else value
            self.owners[owner].append(f"{owner}/{name}")
        self.owners[owner] = sorted(set(self.owners[owner]))

    def frame(self, number: int) -> Frame:
        from headrace.bridge import openpmd

        own = {
            name: value for name, value in self.attributes("").items() if name in openpmd.SERIES_ATTRIBUTES
        }
        own |= {k: v for k, v in self.attributes("/data").items() if k in openpmd.ITERATION_ATTRIBUTES}
        arrays = partial(openpmd._arrays, cast(Any, self), "/data", number)
        return Frame(number, own, arrays, self._scalar, is_openpmd=True)

    def attribute(self, name: str) -> Any:
        return self._attributes.get(name)

    def attributes(self, owner: str) -> Attributes:
        from headrace.bridge.step import _plain

        return {
            name.rpartition("/")[2]: _plain(self._attributes[name], "") for name in self.owners.get(owner, ())
        }

    def array(self, name: str) -> Array:
        component = self.variables[name]
        shape = tuple(component.shape)
        if not component.constant and np.prod(shape):
            self._check_written(name, component)

        def fill(row: int, out: Values) -> None:
            with reading(f"{name!r} in {self._path}"):
                chunk = component.load_chunk([row, *[0] * (len(shape) - 1)], list(out.shape))
                self._series.flush()
            out[...] = chunk

        return Array(shape, np.dtype(component.dtype), fill)

    def _check_written(self, name: str, component: Any) -> None:
        """ADIOS2 leaves whatever was in memory in the cells that nobody wrote."""
        from headrace.bridge.step import WriterBlock, fill

        blocks = [
            WriterBlock(tuple(each.extent), tuple(each.offset)) for each in component.available_chunks()
        ]
        if not fill(blocks, tuple(component.shape)):
            raise HeadraceError(
                f"Some cells of {name!r} in {self._path} were never written: take other fields."
            )

    def _scalar(self, name: str) -> np.generic:
        for path in f"/data/{name}", name, f"/{name}":
            if isinstance(value := self.attribute(path), np.ndarray | np.generic) and value.size == 1:
                number: np.generic = value.flat[0]
                return number
        raise HeadraceError(f"An iteration of {self._path} has no number {name!r}: correct `scalars`.")
