"""Reads openPMD meshes and particles, as openPMD-api lays them out in ADIOS2's variables and attributes.

A step names its iterations in `/data/snapshot`. A component is a variable at its path or, if it is constant,
the attributes `value` and `shape` there. Attributes outlive their step, so a table of groups tells in which
step each path was last written. openPMD-api's own reader hides the stream's step numbers, without which no
skip could be reported; journal/bridge.md has the comparison.
"""

from dataclasses import replace
from functools import partial

import numpy as np

from headrace.bridge.arrays import Array, Frame, Values, choose, listed
from headrace.bridge.scalars import StreamScalars
from headrace.bridge.settings import Kind
from headrace.bridge.step import Step
from headrace.core.errors import HeadraceError

LAYOUT, GROUPS = "__openPMD_internal/openPMD2_adios2_schema", "__openPMD_groups"
STANDARDS = ("1", "2")
SERIES_ATTRIBUTES = ("openPMD", "openPMDextension", "software", "softwareVersion", "author", "comment")
ITERATION_ATTRIBUTES = ("dt", "timeUnitSI")


def is_openpmd(step: Step) -> bool:
    return step.attribute("/openPMD") is not None or step.attribute(LAYOUT) is not None


def frames(step: Step, scalars: StreamScalars) -> list[Frame]:
    standard, snapshots = step.attribute("/openPMD"), step.attribute("/data/snapshot")
    if step.attribute(LAYOUT) or snapshots is None:
        raise HeadraceError(
            "This openPMD stream is in a layout that the bridge cannot read: "
            "write it with openPMD-api 0.15 or later, and its default ADIOS2 schema."
        )
    if str(standard).partition(".")[0] not in STANDARDS:
        raise HeadraceError(f"This stream follows openPMD {standard}: write it in version 1 or 2.")
    series = {name: value for name, value in step.attributes("").items() if name in SERIES_ATTRIBUTES}
    indices, found = np.atleast_1d(snapshots).tolist(), []
    has_one_path = step.attribute("/iterationEncoding") == "variableBased"
    # A series may close with a step that lists all its iterations, and has none of them.
    if has_one_path and len(indices) > 1 and _is_current(step, "/data"):
        raise HeadraceError(
            f"Step {step.number} of the stream has {len(indices)} iterations, each written over the last: "
            "use the `group_based` encoding, or write through `snapshots()` with `Access.create_linear`."
        )
    for index in indices:
        base = "/data" if has_one_path else f"/data/{index}"
        times = {name: value for name, value in step.attributes(base).items() if name in ITERATION_ATTRIBUTES}
        if _is_current(step, base):
            arrays, scalar = partial(_arrays, step, base, index), partial(scalars.read, step, base)
            found.append(Frame(index, series | times, arrays, scalar, is_openpmd=True))
    return found


def _arrays(step: Step, base: str, index: int, kind: Kind) -> dict[str, Array]:
    if kind.species is None:
        root = f"{base}/{step.attribute('/meshesPath') or 'meshes/'}"
        names = choose(_components(step, root), kind, f"Iteration {index}")
        return _cropped({name: _component(step, root, name) for name in names})

    particles = f"{base}/{step.attribute('/particlesPath') or 'particles/'}"
    root = f"{particles}{kind.species}/"
    offered = {name for name in _components(step, root) if not name.startswith("particlePatches/")}
    if not offered and not kind.optional:
        species = sorted({name.partition("/")[0] for name in _components(step, particles)})
        raise HeadraceError(
            f"Iteration {index} lacks the species {kind.species!r} and has {listed(species)}: "
            "correct the kind, or set `optional = true` if only some steps have it."
        )
    names = choose(offered, kind, f"The species {kind.species!r} in iteration {index}")
    if any(wanted.startswith("positionOffset") for wanted in kind.take):
        return {name: _component(step, root, name) for name in names}
    arrays = {name: _component(step, root, name) for name in names if not name.startswith("positionOffset")}
    for name, array in arrays.items():
        record, slash, axis = name.partition("/")
        if record == "position" and (offset := f"positionOffset{slash}{axis}") in offered:
            arrays[name] = _absolute(array, _component(step, root, offset))
    return arrays


def _components(step: Step, root: str) -> set[str]:
    constants = (
        path
        for path in step.owners
        if path.startswith(root) and _is_constant(step, path) and _is_current(step, path)
    )
    return {path.removeprefix(root) for path in (*step.variables, *constants) if path.startswith(root)}


def _is_constant(step: Step, path: str) -> bool:
    """SST carries no complex attribute, so of such a constant only the shape arrives."""
    if f"{path}/value" in step.owners[path]:
        return True
    shape = np.asarray(step.attribute(f"{path}/shape"))
    has_cells = shape.dtype.kind in "iu" and bool(shape.all())
    return has_cells and not any(name.startswith(f"{path}/") for name in (*step.variables, *step.owners))


def _is_current(step: Step, path: str) -> bool:
    written_in = step.attribute(GROUPS + path)
    return written_in is None or int(written_in) == step.number


def _component(step: Step, root: str, name: str) -> Array:
    """One component of a record. Its own attributes override the record's."""
    path = root + name
    attributes = step.attributes(root + name.partition("/")[0]) | step.attributes(path)
    attributes = {key: value for key, value in attributes.items() if key not in ("value", "shape")}
    if path in step.variables:
        return replace(step.array(path), attributes=attributes)
    value, shape = step.attribute(f"{path}/value"), step.attribute(f"{path}/shape")
    if not isinstance(value, np.generic) or shape is None:
        raise HeadraceError(
            f"The constant {path!r} is not a number with a shape, or is complex, which SST does not carry: "
            "write it as an array, or leave it out of `take`."
        )
    return Array(
        tuple(np.atleast_1d(shape).tolist()), value.dtype, lambda _, out: out.fill(value), attributes
    )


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


def _cropped(arrays: dict[str, Array]) -> dict[str, Array]:
    """Crop components to a common shape. On a staggered grid some have one more node at the far end."""
    shapes = [array.shape for array in arrays.values()]
    if len({len(shape) for shape in shapes}) != 1 or np.ptp(shapes, axis=0).max() != 1:
        return arrays
    shape = tuple(np.min(shapes, axis=0).tolist())

    def fill(array: Array, row: int, out: Values) -> None:
        out[...] = array.read(np.arange(row, row + len(out)))[tuple(map(slice, out.shape))]

    return {
        name: array if array.shape == shape else replace(array, shape=shape, fill=partial(fill, array))
        for name, array in arrays.items()
    }
