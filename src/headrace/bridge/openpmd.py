"""Reads openPMD meshes and particles, as openPMD-api lays them out in ADIOS2's variables and attributes.

A step names its iterations in `/data/snapshot`. A component is a variable at its path or, if it is constant,
the attributes `value` and `shape` there. Attributes outlive their step, so a table of groups tells in which
step each path was last written. openPMD-api's own reader hides the stream's step numbers, without which no
skip could be reported; journal/bridge.md has the comparison.
"""

import posixpath
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import replace
from functools import partial
from typing import Any, Protocol

import numpy as np

from headrace.bridge.arrays import Array, Attributes, Frame, Values, choose, listed
from headrace.bridge.settings import Kind
from headrace.core.errors import HeadraceError

LAYOUT, GROUPS = "__openPMD_internal/openPMD2_adios2_schema", "__openPMD_groups"
STANDARDS = ("1", "2")
SERIES_ATTRIBUTES = ("openPMD", "openPMDextension", "software", "softwareVersion", "author", "comment")
ITERATION_ATTRIBUTES = ("dt", "timeUnitSI")


class Paths(Protocol):
    """Arrays and attributes by their paths: a `Step`, or an iteration that was saved in another format."""

    number: int

    @property
    def variables(self) -> Collection[str]: ...
    @property
    def owners(self) -> Mapping[str, Sequence[str]]: ...
    def attribute(self, name: str) -> Any: ...
    def attributes(self, owner: str) -> Attributes: ...
    def shape(self, name: str) -> tuple[int, ...]: ...
    def array(self, name: str) -> Array: ...


Shape = tuple[int, ...]
Scalar = Callable[[str, str], np.generic]  # by an iteration's path and a name


def is_openpmd(step: Paths) -> bool:
    return step.attribute("/openPMD") is not None or step.attribute(LAYOUT) is not None


def frames(step: Paths, scalar: Scalar, indices: list[int] | None = None) -> list[Frame]:
    """`indices` are the iterations of a saved step that does not list them itself."""
    standard = step.attribute("/openPMD")
    snapshots = step.attribute("/data/snapshot") if indices is None else indices
    if step.attribute(LAYOUT) or snapshots is None:
        raise HeadraceError(
            "This openPMD stream is in a layout that the bridge cannot read: "
            "write it with openPMD-api 0.15 or later, and its default ADIOS2 schema."
        )
    if str(standard).partition(".")[0] not in STANDARDS:
        raise HeadraceError(f"This stream follows openPMD {standard}: write it in version 1 or 2.")
    indices = np.atleast_1d(snapshots).tolist()
    has_one_path = step.attribute("/iterationEncoding") == "variableBased"
    # A series may close with a step that lists all its iterations, and has none of them.
    if has_one_path and len(indices) > 1 and _is_current(step, "/data"):
        raise HeadraceError(
            f"Step {step.number} of the stream has {len(indices)} iterations, each written over the last: "
            "use the `group_based` encoding, or write through `snapshots()` with `Access.create_linear`."
        )
    bases = {index: "/data" if has_one_path else f"/data/{index}" for index in indices}
    return [frame(step, base, index, scalar) for index, base in bases.items() if _is_current(step, base)]


def frame(step: Paths, base: str, index: int, scalar: Scalar) -> Frame:
    """Of the iteration at the path `base`."""
    own = {name: value for name, value in step.attributes("").items() if name in SERIES_ATTRIBUTES}
    own |= {name: value for name, value in step.attributes(base).items() if name in ITERATION_ATTRIBUTES}
    return Frame(index, own, partial(_arrays, step, base, index), partial(scalar, base), is_openpmd=True)


def folder(step: Paths, base: str, what: str) -> str:
    """Of an iteration's "meshes" or "particles". Smilei keeps its meshes in the iteration itself."""
    return posixpath.normpath(f"{base}/{step.attribute(f'/{what}Path') or what}") + "/"


def _arrays(step: Paths, base: str, index: int, kind: Kind) -> dict[str, Array]:
    particles = folder(step, base, "particles")
    if kind.species is None:
        root = folder(step, base, "meshes")
        within = particles.removeprefix(root)  # if the particles lie among the meshes
        offered = {name for name in _components(step, root) if not (within and name.startswith(within))}
        names = choose(offered, kind, f"Iteration {index}")
        return _cropped(
            {name: _component(step, root, name, partial(_mesh_shape, step, root)) for name in names}
        )

    root = f"{particles}{kind.species}/"
    offered = {name for name in _components(step, root) if not name.startswith("particlePatches/")}
    if not offered and not kind.optional:
        species = sorted({name.partition("/")[0] for name in _components(step, particles)})
        raise HeadraceError(
            f"Iteration {index} lacks the species {kind.species!r} and has {listed(species)}: "
            "correct the kind, or set `optional = true` if only some steps have it."
        )
    names = choose(offered, kind, f"The species {kind.species!r} in iteration {index}")
    some = next(_shapes(step, root, [*names, *sorted(offered)]), None)

    def shape_of(_: str, own: Shape | None) -> Shape | None:
        """A constant has a row for each particle. FBPIC gives it the shape [1], and openPMD 2 none."""
        return some[:1] if some and own in (None, (1,)) else own

    component = partial(_component, step, root, shape_of=shape_of)
    if any(wanted.startswith("positionOffset") for wanted in kind.take):
        return {name: component(name) for name in names}
    arrays = {name: component(name) for name in names if not name.startswith("positionOffset")}
    for name, array in arrays.items():
        record, slash, axis = name.partition("/")
        if record == "position" and (offset := f"positionOffset{slash}{axis}") in offered:
            arrays[name] = _absolute(array, component(offset))
    return arrays


def _shapes(step: Paths, root: str, names: list[str]) -> Iterator[Shape]:
    """Of those components that are arrays."""
    return filter(None, (step.shape(root + name) for name in names if root + name in step.variables))


def _mesh_shape(step: Paths, root: str, name: str, own: Shape | None) -> Shape | None:
    """Of a constant. With `dataOrder = "F"` the standard lists its axes in reverse and openPMD-api does not,
    so the nearest array tells."""
    record = name.partition("/")[0]
    if own is not None and step.attribute(f"{root}{record}/dataOrder") != "F":
        return own
    others = sorted(path.removeprefix(root) for path in step.variables if path.startswith(root))
    siblings = [other for other in others if other.startswith(f"{record}/")]
    if own is None:
        return next(_shapes(step, root, siblings), None)
    for shape in _shapes(step, root, siblings + others):
        for option in own, own[::-1]:
            if _are_staggered([shape, option]):
                return option
    return own


def _components(step: Paths, root: str) -> set[str]:
    constants = (
        path
        for path in step.owners
        if path.startswith(root) and _is_constant(step, path) and _is_current(step, path)
    )
    return {path.removeprefix(root) for path in (*step.variables, *constants) if path.startswith(root)}


def _is_constant(step: Paths, path: str) -> bool:
    """SST carries no complex attribute, so of such a constant only the shape arrives."""
    if f"{path}/value" in step.owners[path]:
        return True
    shape = np.asarray(step.attribute(f"{path}/shape"))
    has_cells = shape.dtype.kind in "iu" and bool(shape.all())
    return has_cells and not any(name.startswith(f"{path}/") for name in (*step.variables, *step.owners))


def _is_current(step: Paths, path: str) -> bool:
    written_in = step.attribute(GROUPS + path)
    return written_in is None or int(written_in) == step.number


def _component(
    step: Paths, root: str, name: str, shape_of: Callable[[str, Shape | None], Shape | None]
) -> Array:
    """One component of a record. Its own attributes override the record's.

    `shape_of` gives a constant's shape, from its name and the shape that it claims.
    """
    path = root + name
    attributes = step.attributes(root + name.partition("/")[0]) | step.attributes(path)
    attributes = {key: value for key, value in attributes.items() if key not in ("value", "shape")}
    if path in step.variables:
        return replace(step.array(path), attributes=attributes)
    value, claimed = step.attribute(f"{path}/value"), step.attribute(f"{path}/shape")
    shape = shape_of(name, None if claimed is None else tuple(np.atleast_1d(claimed).tolist()))
    if not isinstance(value, np.generic) or shape is None:
        raise HeadraceError(
            f"The constant {path!r} is not a number with a shape, or is complex, which SST does not carry: "
            "write it as an array, or leave it out of `take`."
        )
    return Array(shape, value.dtype, lambda _, out: out.fill(value), attributes)


def _absolute(position: Array, offset: Array) -> Array:
    """Position plus offset, in double precision, since their units and sizes may differ widely."""
    if position.shape != offset.shape:
        raise HeadraceError(
            f"Write position and positionOffset alike, not {position.shape} and {offset.shape}."
        )

    def fill(row: int, out: Values) -> None:
        rows = np.arange(row, row + len(out))
        out[...] = 0
        for part in (position, offset):
            out += part.read(rows).astype(np.float64) * part.attributes.get("unitSI", 1.0)

    return Array(position.shape, np.dtype(np.float64), fill, position.attributes | {"unitSI": 1.0})


def _are_staggered(shapes: list[Shape]) -> bool:
    """Or equal."""
    return len({len(shape) for shape in shapes}) == 1 and bool(np.ptp(shapes, axis=0).max(initial=0) <= 1)


def _cropped(arrays: dict[str, Array]) -> dict[str, Array]:
    """Crop components to a common shape. On a staggered grid some have one more node at the far end."""
    shapes = [array.shape for array in arrays.values()]
    if not _are_staggered(shapes):
        return arrays
    shape = tuple(np.min(shapes, axis=0).tolist())

    def fill(array: Array, row: int, out: Values) -> None:
        out[...] = array.read(np.arange(row, row + len(out)))[tuple(map(slice, out.shape))]

    return {
        name: array if array.shape == shape else replace(array, shape=shape, fill=partial(fill, array))
        for name, array in arrays.items()
    }
