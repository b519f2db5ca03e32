"""Turns one kind of a stream's step into a put: checks its arrays, reads this bridge's rows, and declares the
cut.

Everything that could make a put fail is found here, so that a step goes in with all its kinds or none.
"""

import json
import logging
import math
import re
from typing import Any, NamedTuple

import numpy as np

from headrace.bridge.arrays import Array, Attributes, Frame, Values, listed
from headrace.bridge.settings import Kind, RowShare, with_halo
from headrace.core.columns import MISSED, POSITION
from headrace.core.errors import HeadraceError
from headrace.producer.whole import Whole
from headrace.ring import declaration

log = logging.getLogger(__name__)

STREAM_KEY = "/"  # in `samples.attributes`, for those that belong to no field
MOST_STREAM_BYTES = 4096  # of those attributes, which travel with every block
MOST_FIELD_BYTES = declaration.MAX_ATTRIBUTES_BYTES - 2 * MOST_STREAM_BYTES
RESERVED = ("self", "step", "kind", POSITION, MISSED, STREAM_KEY)
# A difference of two large numbers may keep only half of their digits.
SINGLE_ROUNDING, ROUNDING = (float(np.finfo(dtype).eps) ** 0.5 for dtype in ("f4", "f8"))
GIVES_MEANING = re.compile("unit(?!y)|^grid|^position$", re.IGNORECASE)  # `immunity` is no unit


class PutArguments(NamedTuple):
    """The arguments of `Producer.declare`, and of `put`."""

    options: dict[str, Any]
    fields: dict[str, Values]
    layout: tuple[int, ...] = ()  # of the stream's whole array: see `Array.layout`

    @property
    def nbytes(self) -> int:
        return sum(values.nbytes for values in self.fields.values())


class Intake:
    def __init__(self, name: str, kind: Kind, share: RowShare) -> None:
        self.name, self._kind, self._share = name, kind, share
        self._attributes: dict[str, Attributes] = {}
        self._units: dict[tuple[str, str], object] = {}  # as first heard, also those with no room in a sample
        self._layout: dict[str, tuple[str, tuple[int, ...]]] = {}
        self._tile = kind.tile

    def read(self, frame: Frame) -> PutArguments | None:
        """None if the kind is optional and not in this frame, or is a mesh with no cells."""
        arrays = self._renamed(frame.arrays(self._kind))
        is_mesh = self._kind.tile or (frame.is_openpmd and not self._kind.species and not self._kind.bunch)
        if not arrays or (is_mesh and all(0 in array.shape for array in arrays.values())):
            return None
        try:
            if is_mesh and not self._kind.tile:
                self._take_whole(next(iter(arrays.values())).shape)
            load = self._read(frame, arrays)
            cut, origin, _, _ = declaration.declare(**load.options)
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

    def _read(self, frame: Frame, arrays: dict[str, Array]) -> PutArguments:
        kind, first = self._kind, next(iter(arrays.values()))
        axes = len(self._tile or (1,))
        meshes = {(array.shape[:axes], array.blocks) for array in arrays.values()}
        if len(meshes) > 1 or len(first.shape) < axes:
            shapes = ", ".join(f"{name} {array.shape}" for name, array in arrays.items())
            raise ValueError(
                f"Take arrays that agree in their first {axes} axes and their blocks, not {shapes}."
            )
        self._check_layout({name: (array.dtype.name, array.shape[axes:]) for name, array in arrays.items()})
        pairing = {"target_after": kind.target_after, "targets": kind.targets, "match": kind.matched_by}
        missed = {} if frame.has_all_attributes else {MISSED: True}
        options = {"attributes": self._steady_attributes(frame, arrays) | missed, **pairing}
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

    def _renamed(self, arrays: dict[str, Array]) -> dict[str, Array]:
        rename = self._kind.rename
        if arrays and (unknown := rename.keys() - arrays.keys()):
            raise HeadraceError(
                f"Rename only {listed(arrays)} in the kind {self.name!r}, not {listed(sorted(unknown))}."
            )
        renamed = {rename.get(name, name): array for name, array in arrays.items()}
        if len(renamed) < len(arrays) or renamed.keys() & RESERVED:
            raise HeadraceError(
                f"Use `rename` to give each field of the kind {self.name!r} a name of its own, "
                f"other than {listed(RESERVED)}."
            )
        return renamed

    def _check_layout(self, layout: dict[str, tuple[str, tuple[int, ...]]]) -> None:
        self._layout = self._layout or layout
        for name in sorted(layout.keys() | self._layout.keys()):
            was, now = (_describe(fields.get(name)) for fields in (self._layout, layout))
            if was != now:
                raise ValueError(f"Keep {name!r} as it began: it was {was}, and is now {now}.")

    def _steady_attributes(self, frame: Frame, arrays: dict[str, Array]) -> dict[str, Attributes]:
        """A kind keeps its first step's attributes, so those that give its values a meaning must stay."""
        own = {name: dict(array.attributes) for name, array in arrays.items()}
        if self._kind.moving:
            for attributes in own.values():
                attributes["gridGlobalOffset"] = [0.0] * np.size(attributes.get("gridGlobalOffset", ()))
        streams = {STREAM_KEY: frame.attributes}
        if not self._attributes:
            self._attributes = _shortest(own, MOST_FIELD_BYTES) | _shortest(streams, MOST_STREAM_BYTES)
        for name, attributes in (own | streams).items():
            for key, now in attributes.items():
                if GIVES_MEANING.search(key) and _differ(
                    was := self._units.setdefault((name, key), now), now, key, attributes
                ):
                    has_moved = key == "gridGlobalOffset" and name != STREAM_KEY
                    fix = "Set `moving = true` for" if has_moved else "Keep steady"
                    owner = "the stream" if name == STREAM_KEY else repr(name)
                    raise ValueError(f"{fix} the {key} of {owner}: it was {was}, and is now {now}.")
        return self._attributes


def _differ(was: Any, now: Any, key: str, beside: Attributes) -> bool:
    """By more than rounding. Codes work a spacing out again, from the ends of a window that has moved."""
    old, new = np.asarray(was), np.asarray(now)
    if old.shape != new.shape or old.dtype.kind != "f" or new.dtype.kind != "f":
        return bool(was != now)
    scale, spacing = abs(old), np.asarray(beside.get("gridSpacing"))
    if key == "gridGlobalOffset" and spacing.shape == old.shape and spacing.dtype.kind == "f":
        scale = abs(spacing)  # an offset may be zero, or many cells
    is_single = all(
        abs(each).max(initial=0) < 1e38 and (each == each.astype("f4")).all() for each in (old, new)
    )
    return bool((abs(new - old) > scale * (SINGLE_ROUNDING if is_single else ROUNDING)).any())


def _describe(field: tuple[str, tuple[int, ...]] | None) -> str:
    if field is None:
        return "absent"
    dtype, components = field
    return f"{dtype} with further axes {components}" if components else dtype


def _shortest(owners: dict[str, Attributes], room: int) -> dict[str, Attributes]:
    """The shortest attributes, as many as fit.

    A stream may carry its whole input file, and a mesh its coordinates.
    """
    kept: dict[str, Attributes] = {owner: {} for owner in owners}
    room, left_out = room - len(json.dumps(kept)), []
    sizes = [(len(json.dumps({key: own[key]})), owner, key) for owner, own in owners.items() for key in own]
    for size, owner, name in sorted(sizes):
        if (room := room - size) >= 0:
            kept[owner][name] = owners[owner][name]
        else:
            left_out.append(f"{owner}/{name}".lstrip("/"))
    if left_out:
        log.warning("There is no room for the attributes %s.", listed(sorted(left_out)))
    return kept
