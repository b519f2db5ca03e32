"""Turns one kind of a stream's step into a put: checks its arrays, reads this bridge's rows, and declares the
cut.

Everything that could make a put fail is found here, so that a step goes in with all its kinds or none.
"""

import math
from typing import Any, NamedTuple

import numpy as np

from headrace.bridge.arrays import Array, Attributes, Frame, Values, listed
from headrace.bridge.description import STREAM_KEY, Description
from headrace.bridge.settings import Kind, RowShare, with_halo
from headrace.core.columns import MISSED, POSITION
from headrace.core.errors import HeadraceError
from headrace.producer.whole import Whole
from headrace.ring import declaration

RESERVED = ("self", "step", "kind", POSITION, MISSED, STREAM_KEY)


class PutArguments(NamedTuple):
    """The arguments of `Producer.declare`, and of `put`."""

    options: dict[str, Any]
    fields: dict[str, Values]
    layout: tuple[int, ...] = ()  # of the stream's whole array: see `Array.layout`

    @property
    def declared(self) -> declaration.Declaration:
        # The bridges have shared out the first axis, so there is no doubt that it is the mesh's.
        axes = range(len(tile)) if (tile := self.options.get("tile")) else None
        return declaration.declare(axes=axes, **self.options)

    @property
    def nbytes(self) -> int:
        return sum(values.nbytes for values in self.fields.values())


class Intake:
    def __init__(self, name: str, kind: Kind, share: RowShare) -> None:
        self.name, self._kind, self._share = name, kind, share
        self._description = Description(name, takes_all=not kind.take)
        self._layout: dict[str, tuple[str, tuple[int, ...]]] = {}
        self._tile = kind.tile
        self._paths: list[str] = []  # of its fields in the stream, before `rename`

    def read(self, frame: Frame) -> PutArguments | None:
        """None if the kind is optional and not in this frame, or is a mesh with no cells."""
        self._description.note(STREAM_KEY, frame.attributes)
        arrays = frame.arrays(self._kind)
        is_mesh = self._kind.tile or (frame.is_openpmd and not self._kind.species and not self._kind.bunch)
        if not arrays or (is_mesh and all(0 in array.shape for array in arrays.values())):
            return None
        names = self._new_names([*arrays, *self._kind.scalars])
        self._paths = list(names)
        arrays = {names[name]: array for name, array in arrays.items()}
        scalars = {names[name]: np.asarray(frame.scalar(name)) for name in self._kind.scalars}
        try:
            if is_mesh and not self._kind.tile:
                self._take_whole(next(iter(arrays.values())).shape)
            load = self._read(frame, arrays, scalars)
            load.fields.update(scalars)
            cut, origin, _, _ = load.declared
            if cut:
                Whole(cut, origin, load.fields)
        except (TypeError, ValueError) as error:
            raise HeadraceError(
                f"The kind {self.name!r} cannot go in at step {frame.step}. {error}"
            ) from None
        return load

    def _take_whole(self, shape: tuple[int, ...]) -> None:
        self._tile = self._tile or shape
        if shape != self._tile:
            raise ValueError(
                f"Give a `tile` to a mesh that changes its size: it was {self._tile}, and is now {shape}."
            )

    def _read(self, frame: Frame, arrays: dict[str, Array], scalars: dict[str, Values]) -> PutArguments:
        kind, first = self._kind, next(iter(arrays.values()))
        axes = len(self._tile or (1,))
        meshes = {(array.shape[:axes], array.blocks) for array in arrays.values()}
        if len(meshes) > 1 or len(first.shape) < axes:
            shapes = ", ".join(f"{name} {array.shape}" for name, array in arrays.items())
            raise ValueError(
                f"Take arrays that agree in their first {axes} axes and their blocks, not {shapes}."
            )
        every: dict[str, Array | Values] = {**arrays, **scalars}
        self._check_layout({name: (one.dtype.name, one.shape[axes:]) for name, one in every.items()})
        pairing = {"target_after": kind.target_after, "targets": kind.targets, "match": kind.matched_by}
        missed = {} if frame.has_all_attributes else {MISSED: True}
        options = {"attributes": self._attributes(frame, arrays) | missed, **pairing}
        if self._tile:
            return self._read_mesh(self._tile, arrays, options)
        rows = self._share.rows(first.shape[0], kind.bunch or 1, overlap=False)
        numbers = np.arange(rows.start, rows.stop)
        fields = {name: array.read(numbers) for name, array in arrays.items()}
        if kind.bunch or kind.target_after:
            layout = first.layout if kind.matched_by in (None, declaration.BY_ROW) else ()  # else ids tell
            return PutArguments(options | {"bunch": kind.bunch, "origin": (rows.start,)}, fields, layout)
        return PutArguments(options, fields | {POSITION: numbers[:, None]})

    def _read_mesh(
        self, tile: tuple[int, ...], arrays: dict[str, Array], options: dict[str, Any]
    ) -> PutArguments:
        kind, first = self._kind, next(iter(arrays.values()))
        halo, ghosts, periodic = (
            np.broadcast_to(value, len(tile)).tolist() for value in (kind.halo, kind.ghosts, kind.periodic)
        )
        declaration.Cut(tile, tuple(halo), tuple(ghosts), tuple(periodic)).check_edge(kind.edge)
        origin = self._window(first, len(tile))
        if first.blocks:
            if len(sizes := set(first.blocks) - {0}) > 1:
                raise ValueError(f"Write blocks of one size to tile them, not of {sorted(sizes)} rows.")
            arrays = {name: array.stacked() for name, array in arrays.items()}
            tile, origin = (1, *tile), [0, *origin]
            halo, ghosts, periodic = [0, *halo], [0, *ghosts], [False, *periodic]
        elif any(ghosts):
            raise ValueError("Remove `ghosts`: they are for local blocks, and a global array has none.")
        size = next(iter(arrays.values())).shape[0]
        if size < tile[0]:
            raise ValueError(f"Give a `tile` that fits in the mesh {first.shape}, not {tile}.")
        rows = self._share.rows(size, tile[0], overlap=True)
        numbers = with_halo(rows, size, halo[0], periodic[0])
        origin[0], ghosts[0], periodic[0] = origin[0] + rows.start, halo[0], False
        cut = {"tile": tile, "halo": halo, "ghosts": ghosts, "periodic": periodic, "origin": origin}
        cut |= {"edge": kind.edge, "whole": True}  # only the first axis is shared out
        fields = {name: array.read(numbers) for name, array in arrays.items()}
        return PutArguments(options | cut, fields, (*first.layout, *self._exact_window(arrays)))

    def _exact_window(self, arrays: dict[str, Array]) -> list[int]:
        """The bits of a moving mesh's offsets. Its origin does not show a move of less than a cell."""
        if not self._kind.moving:
            return []
        offsets = np.hstack([array.attributes.get("gridGlobalOffset", ()) for array in arrays.values()])
        return list((offsets.astype(np.float64) + 0.0).view(np.int64))  # the sum makes -0.0 into 0.0

    def _window(self, mesh: Array, axes: int) -> list[int]:
        """How many cells a moving mesh is from the coordinates' zero."""
        if not self._kind.moving:
            return [0] * axes
        offsets, spacings = (
            np.atleast_1d(mesh.attributes.get(key, ())) for key in ("gridGlobalOffset", "gridSpacing")
        )
        if not 0 < len(offsets) == len(spacings) <= axes or not spacings.all():
            raise ValueError(
                "Give a `moving` mesh a gridGlobalOffset and a gridSpacing for each axis of its tile."
            )
        # Whole and half cells are both usual, so neither may lie where rounding could go either way.
        cells = [
            math.floor(offset / spacing + 0.25) for offset, spacing in zip(offsets, spacings, strict=True)
        ]
        if mesh.attributes.get("dataOrder") == "F":  # which lists the fastest axis first
            cells.reverse()
        return [0] * (axes - len(cells)) + cells  # azimuthal modes come first, and have no spacing

    def _new_names(self, names: list[str]) -> dict[str, str]:
        rename = self._kind.rename
        if unknown := rename.keys() - set(names):
            raise HeadraceError(
                f"Rename only {listed(names)} in the kind {self.name!r}, not {listed(sorted(unknown))}."
            )
        renamed = {name: rename.get(name, name) for name in names}
        reserved = (*RESERVED, *{"origin"}.intersection(renamed[name] for name in self._kind.scalars))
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

    def _attributes(self, frame: Frame, arrays: dict[str, Array]) -> dict[str, Attributes]:
        own = {name: dict(array.attributes) for name, array in arrays.items()}
        if self._kind.moving:
            for attributes in own.values():
                attributes["gridGlobalOffset"] = [0.0] * np.size(attributes.get("gridGlobalOffset", ()))
        return self._description.of_step(own | {STREAM_KEY: frame.attributes}, self._paths)


def _describe(field: tuple[str, tuple[int, ...]] | None) -> str:
    if field is None:
        return "absent"
    dtype, components = field
    return f"{dtype} with further axes {components}" if components else dtype
