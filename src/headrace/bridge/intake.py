"""Turns one kind of a step into a put: checks its arrays, reads this rank's rows, and declares the cut.

Everything that could make a put fail is found here, so that a step goes in with all its kinds or none.
"""

import math
from typing import Any, NamedTuple

import msgspec
import numpy as np

from headrace.bridge.arrays import Array, Attributes, Frame, Values, listed
from headrace.bridge.description import STREAM_KEY, Description
from headrace.bridge.meshes import Mesh, own_particles
from headrace.bridge.settings import Declared, Kind, RowShare
from headrace.core.columns import MISSED, POSITION
from headrace.core.errors import HeadraceError
from headrace.producer.whole import Whole
from headrace.ring import declaration

RESERVED = ("self", "step", "kind", POSITION, MISSED, STREAM_KEY)
WEIGHT = "weight"
Shape = tuple[int, ...]


class PutArguments(NamedTuple):
    """The arguments of `Producer.declare`, and of `put`."""

    declared: declaration.Declaration
    fields: dict[str, Values]
    layout: tuple[int, ...] = ()  # of the stream's whole array: see `Array.layout`

    @property
    def nbytes(self) -> int:
        return sum(values.nbytes for values in self.fields.values())

    @property
    def reach(self) -> int:
        """How many of the simulation's steps it waits for its last target."""
        cut = self.declared.cut
        return cut.target_after * cut.later_steps if cut else 0

    @property
    def has_domain(self) -> bool:
        return bool(self.declared.cut and self.declared.cut.domain)

    @property
    def values(self) -> dict[str, Any]:
        """With a domain, a step that is done again shows by its part, which comes again."""
        return {"part": 0, **self.fields} if self.has_domain else self.fields


class Intake:
    def __init__(self, name: str, kind: Kind, share: RowShare, declared: Declared) -> None:
        self.name, self._kind, self._share, self._declared = name, kind, share, declared
        self._description = Description(name, takes_all=not kind.take)
        self._layout: dict[str, tuple[str, tuple[int, ...]]] = {}
        self._tile = kind.tile
        self._paths: list[str] = []  # of its fields in the stream, before `rename`
        self._is_a_bridges = declared == Declared()  # it has none of the further keys
        self._rename = kind.rename | ({declared.weight.strip("/"): WEIGHT} if declared.weight else {})
        self._shared = [self._rename.get(name, name) for name in declared.shared_names]
        self._uncut = {*self._shared, *[WEIGHT] * bool(declared.max_weight)}
        # Among bare arrays those are read by name, since they may be attributes or have no steps.
        cut = tuple(each for each in kind.take if each.strip("/") not in declared.uncut)
        self._bare_kind = msgspec.structs.replace(kind, take=cut or kind.take)

    def read(self, frame: Frame) -> PutArguments | None:
        """None if the kind is optional and not in this frame, or is a stream's mesh with no cells."""
        kind, declared = self._kind, self._declared
        self._check_sharing(frame)
        self._description.note(STREAM_KEY, frame.attributes)
        if not (arrays := frame.arrays(kind if frame.is_stream else self._bare_kind)):
            return None
        is_mesh = bool(
            kind.tile or declared.domain or (frame.is_openpmd and not (kind.species or kind.bunch))
        )
        if is_mesh and frame.is_stream and not declared.domain and all(0 in a.shape for a in arrays.values()):
            return None
        by_name = [*kind.scalars, *(name for name in declared.uncut if name not in (*arrays, *kind.scalars))]
        names = self._new_names([*arrays, *by_name], frame)
        self._paths = list(names)
        arrays = {names[name]: array for name, array in arrays.items()}
        scalars = {names[name]: np.asarray(frame.scalar(name)) for name in by_name}
        try:
            for name in kind.scalars:
                if (value := scalars[names[name]]).shape:
                    raise ValueError(f"Name only single numbers in `scalars`: {name!r} has {value.size}.")
            load = self._read(frame, arrays, scalars, is_mesh)
            if cut := load.declared.cut:
                unweighted = {k: v for k, v in load.fields.items() if k != WEIGHT or not cut.max_weight}
                Whole(cut, load.declared.origin, unweighted)
        except (TypeError, ValueError) as error:
            raise HeadraceError(
                f"The kind {self.name!r} cannot go in at step {frame.step}. {error}"
            ) from None
        return load

    def _check_sharing(self, frame: Frame) -> None:
        can_share = self._declared.domain is True or (frame.is_stream and self._is_a_bridges)
        if self._share.ranks > 1 and not can_share:
            raise HeadraceError(
                f"Several ranks would each put all of the kind {self.name!r}: replay it with one rank, give "
                "each its own files by {rank} in their name, or set `domain = true`."
            )

    def _read(
        self, frame: Frame, arrays: dict[str, Array], scalars: dict[str, Values], is_mesh: bool
    ) -> PutArguments:
        kind, declared = self._kind, self._declared
        species = tuple(f"{name}/" for name in declared.particles or ())
        particles = {name: array for name, array in arrays.items() if name.startswith(species)}
        uncut = {name: array for name, array in arrays.items() if name in self._uncut}
        cut = {name: array for name, array in arrays.items() if name not in particles and name not in uncut}
        if not cut:
            raise ValueError("Take an array to cut: all are `shared`, a `weight` or `particles`.")
        axes = self._axes(next(iter(cut.values())), is_mesh)
        sizes = _common_sizes(cut, axes)
        self._check_layout(
            {name: (one.dtype.name, _components(one.shape, axes)) for name, one in cut.items()}
            | {name: (one.dtype.name, one.shape[1:]) for name, one in particles.items()}
            | {name: (one.dtype.name, one.shape) for name, one in scalars.items() if name != WEIGHT}
        )
        options: dict[str, Any] = msgspec.structs.asdict(declared) | {
            "attributes": self._attributes(frame, arrays),
            "domain": declared.domain or None,
            "match": declared.match or kind.matched_by,
            "shared": self._shared,
            "target_after": kind.target_after,
            "targets": kind.targets,
            "bunch": kind.bunch,
        }
        del options[WEIGHT]
        if isinstance(declared.origin, str):
            options["origin"] = np.atleast_1d(frame.scalar(declared.origin)).tolist()
        if is_mesh:
            fields, layout = self._read_mesh(frame, cut, axes, sizes, options)
        else:
            fields, layout = self._read_rows(frame, cut, options)
        rows = {name: array.read_all() for name, array in particles.items()}
        if self._share.ranks > 1 and declared.particles:
            rows = own_particles(rows, declared.particles, self._share, options["domain"], declared.coarsen)
        fields |= rows | scalars | {name: array.read_all() for name, array in uncut.items()}
        return PutArguments(declaration.declare(**options), fields, layout)

    def _axes(self, first: Array, is_mesh: bool) -> list[int]:
        """Those that are cut."""
        if not is_mesh:
            return [0]
        if (axes := self._declared.axes) is not None:
            return [axes] if isinstance(axes, int) else list(axes)
        domain = self._declared.domain
        return list(range(len(self._kind.tile or (first.shape if isinstance(domain, bool) else domain))))

    def _read_rows(
        self, frame: Frame, arrays: dict[str, Array], options: dict[str, Any]
    ) -> tuple[dict[str, Values], tuple[int, ...]]:
        """Returns the fields and their layout, and completes `options`."""
        kind, first = self._kind, next(iter(arrays.values()))
        rows = self._share.rows(first.shape[0], kind.bunch or 1, overlap=False)
        numbers = np.arange(rows.start, rows.stop)
        fields = {name: array.read(numbers) for name, array in arrays.items()}
        if not (kind.bunch or kind.target_after or self._declared.max_weight):
            return fields | ({POSITION: numbers[:, None]} if frame.is_stream else {}), ()
        if options["origin"] is None:
            options["origin"] = (rows.start,)
        return fields, first.layout if kind.matched_by in (None, declaration.BY_ROW) else ()  # else ids tell

    def _read_mesh(
        self, frame: Frame, arrays: dict[str, Array], axes: list[int], sizes: Shape, options: dict[str, Any]
    ) -> tuple[dict[str, Values], tuple[int, ...]]:
        """As `_read_rows`."""
        kind, declared, first = self._kind, self._declared, next(iter(arrays.values()))
        if kind.moving and declared.domain:
            raise ValueError("Remove `domain` or `moving`: the cells of a domain must stay where they are.")
        if declared.domain is True and declared.origin is not None:
            raise ValueError("With `domain = true`, give no `origin`.")
        if frame.is_stream and self._is_a_bridges and np.any(kind.ghosts) and not first.blocks:
            raise ValueError("Remove `ghosts`: they are for local blocks, and a global array has none.")
        if declared.domain is True:
            options["domain"] = tuple((np.array(sizes) - 2 * np.array(kind.ghosts)).tolist())
        tile = kind.tile or options["domain"] or self._take_whole(sizes)
        if len(tile) != len(axes) or np.size(options["origin"] or axes) != len(axes):
            raise ValueError(f"Give `axes` and `origin` a number for each axis of the `tile` {tile}.")
        origin = np.add(self._window(first, axes), options["origin"] or 0).tolist()
        mesh = Mesh.of(kind, arrays, axes, tile, origin)
        if first.blocks and not (declared.domain or declared.particles):
            mesh = mesh.by_blocks()
        elif np.count_nonzero(first.blocks or ()) > 1:
            raise ValueError(
                "Write a global array, or leave out `domain` and `particles`: blocks have no place."
            )
        if declared.domain:
            mesh, fields = mesh.read_box(self._share, declared.coarsen)
        else:
            if frame.is_stream:
                mesh.check_fit(kind.edge)
            mesh, fields = mesh.read_tiles(self._share)
        options |= mesh.options | {"edge": kind.edge, "whole": declared.whole or declared.origin is None}
        if not frame.is_stream:  # where nothing says that the first axes are not channels
            options["axes"] = declared.axes
        return fields, (*first.layout, *self._exact_window(arrays))

    def _take_whole(self, shape: Shape) -> Shape:
        self._tile = self._tile or shape
        if shape != self._tile:
            raise ValueError(
                f"Give a `tile` to a mesh that changes its size: it was {self._tile}, and is now {shape}."
            )
        return shape

    def _exact_window(self, arrays: dict[str, Array]) -> list[int]:
        """The bits of a moving mesh's offsets. Its origin does not show a move of less than a cell."""
        if not self._kind.moving:
            return []
        offsets = np.hstack([array.attributes.get("gridGlobalOffset", ()) for array in arrays.values()])
        return list((offsets.astype(np.float64) + 0.0).view(np.int64))  # the sum makes -0.0 into 0.0

    def _window(self, mesh: Array, axes: list[int]) -> list[int]:
        """How many cells a moving mesh is from the coordinates' zero."""
        if not self._kind.moving:
            return [0] * len(axes)
        count = len(axes) if self._declared.axes is None else len(mesh.shape)  # that are no components
        offsets, spacings = (
            np.atleast_1d(mesh.attributes.get(key, ())) for key in ("gridGlobalOffset", "gridSpacing")
        )
        if not 0 < len(offsets) == len(spacings) <= count or not spacings.all():
            raise ValueError(
                "Give a `moving` mesh a gridGlobalOffset and a gridSpacing for each axis of its tile."
            )
        # Whole and half cells are both usual, so neither may lie where rounding could go either way.
        cells = [
            math.floor(offset / spacing + 0.25) for offset, spacing in zip(offsets, spacings, strict=True)
        ]
        if mesh.attributes.get("dataOrder") == "F":  # which lists the fastest axis first
            cells.reverse()
        cells = [0] * (count - len(cells)) + cells  # azimuthal modes come first, and have no spacing
        return [cells[axis] for axis in axes]

    def _new_names(self, names: list[str], frame: Frame) -> dict[str, str]:
        rename = self._rename
        if unknown := rename.keys() - set(names):
            raise HeadraceError(
                f"Rename only {listed(names)} in the kind {self.name!r}, not {listed(sorted(unknown))}."
            )
        renamed = {name: rename.get(name, name) for name in names}
        reserved: tuple[str, ...] = RESERVED if frame.is_stream and self._is_a_bridges else (POSITION,)
        reserved += tuple({"origin"}.intersection(renamed[name] for name in self._kind.scalars))
        if len(set(renamed.values()).difference(reserved)) < len(names):
            raise HeadraceError(
                f"Use `rename` to give each field of the kind {self.name!r} a name of its own, "
                f"other than {listed(reserved)}."
            )
        return renamed

    def _check_layout(self, layout: dict[str, tuple[str, tuple[int, ...]]]) -> None:
        self._layout = self._layout or layout
        for name in sorted(layout.keys() | self._layout.keys()):
            was, now = (_describe(fields.get(name)) for fields in (self._layout, layout))
            if was != now:
                raise ValueError(f"Keep {name!r} as it began: it was {was}, and is now {now}.")

    def _attributes(self, frame: Frame, arrays: dict[str, Array]) -> Attributes:
        given = self._declared.attributes or {}
        if not frame.is_stream:
            return given
        own = {name: dict(array.attributes) for name, array in arrays.items()}
        if self._kind.moving:
            for attributes in own.values():
                attributes["gridGlobalOffset"] = [0.0] * np.size(attributes.get("gridGlobalOffset", ()))
        written = self._description.of_step(own | {STREAM_KEY: frame.attributes}, self._paths)
        return written | given | ({} if frame.has_all_attributes else {MISSED: True})


def _common_sizes(arrays: dict[str, Array], axes: list[int]) -> Shape:
    """Along the axes that are cut."""
    if all(-len(array.shape) <= axis < len(array.shape) for array in arrays.values() for axis in axes):
        meshes = {(tuple(array.shape[axis] for axis in axes), array.blocks) for array in arrays.values()}
        if len(meshes) == 1:
            return meshes.pop()[0]
    which = f"first {len(axes)} axes" if axes == list(range(len(axes))) else f"axes {axes}"
    shapes = ", ".join(f"{name} {array.shape}" for name, array in arrays.items())
    raise ValueError(f"Take arrays that agree in their {which} and their blocks, not {shapes}.")


def _components(shape: Shape, axes: list[int]) -> Shape:
    return tuple(
        size for axis, size in enumerate(shape) if axis not in axes and axis - len(shape) not in axes
    )


def _describe(field: tuple[str, tuple[int, ...]] | None) -> str:
    if field is None:
        return "absent"
    dtype, components = field
    return f"{dtype} with further axes {components}" if components else dtype
