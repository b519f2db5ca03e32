"""Checks a put whose values will not be copied, because it lost its draw or its step's time is spent.

Such puts can only add to the time that the simulation waits, and a step may have thousands. Whether plain
arrays are right depends only on their names, dtypes and shapes, so each such form is checked once.
"""

from collections.abc import Hashable, Mapping
from typing import Any, NamedTuple

import numpy as np

from headrace.core.columns import LENGTH, Ragged
from headrace.core.extents import aligned
from headrace.producer.gather import Fields, checked_rows
from headrace.producer.whole import Whole, flattened
from headrace.ring.declaration import Cut

MAX_FORMS = 1024


class Outline(NamedTuple):
    """What the record of a dropped put needs."""

    samples: int
    nbytes: int
    schema: bytes
    room_bytes: int  # that a copy of all would take
    sizes: tuple[int, ...] = ()  # of whole arrays, along the axes that are cut
    particle_bytes: int = 0  # of `nbytes`

    @staticmethod
    def of(fields: Fields | Whole) -> "Outline":
        if isinstance(fields, Whole):
            return Outline(
                fields.count,
                fields.nbytes,
                fields.schema,
                fields.room_bytes,
                fields.sizes,
                fields.particle_bytes,
            )
        return Outline(fields.count, fields.nbytes, fields.schema, aligned(fields.nbytes))


def has_plain_origin(values: Mapping[str, Any]) -> bool:
    """Whether reading it, if there is one, runs none of the caller's code."""
    return type(values.get("origin", 0)) in (tuple, list, int, np.ndarray)


class Outlines:
    def __init__(self) -> None:
        self._by_form: dict[Hashable, Outline] = {}  # without the bytes of ragged fields

    def of(self, cut: Cut | None, values: Mapping[str, Any]) -> Outline | None:
        """None unless all are arrays or numbers. Raises TypeError or ValueError if they are wrong."""
        form: list[Hashable] = [cut]
        if cut and cut.particles:
            values = flattened(cut, values)
        ragged = []
        for name, value in values.items():
            kind = type(value)
            if kind is np.ndarray or isinstance(value, np.generic):
                form += name, value.dtype, value.shape
            elif kind in (float, bool, complex) or (kind is int and abs(value) < 1 << 63):
                form += name, kind.__name__, None
            elif kind is Ragged and type(value.values) is type(value.offsets) is np.ndarray:
                rows, offsets = value.values, value.offsets
                form += name, (rows.dtype, offsets.dtype), (rows.ndim, rows.shape[1:], offsets.shape)
                ragged.append(name)
            elif foreign := _foreign_form(value):
                form += name, kind.__name__, foreign
            else:
                return None
        if (outline := self._by_form.get(key := tuple(form))) is None:
            fields = Whole(cut, (0,) * cut.axes, values) if cut else Fields(values, lambda: True)
            if len(self._by_form) == MAX_FORMS:
                self._by_form.clear()
            others = fields.nbytes - _ragged_bytes(values, ragged)
            outline = self._by_form[key] = Outline.of(fields)._replace(nbytes=others)
        if ragged:  # whose offsets must be read each time
            nbytes = outline.nbytes + _ragged_bytes(values, ragged)
            return Outline(outline.samples, nbytes, outline.schema, aligned(nbytes))
        return outline


def _foreign_form(value: Any) -> Hashable:
    """That of a tensor or the like, which is not read. None if it tells none, or has a masked cell."""
    dtype, shape = getattr(value, "dtype", None), getattr(value, "shape", None)
    if dtype is None or type(dtype).__hash__ is None or not isinstance(shape, tuple):
        return None
    if isinstance(value, np.ndarray) and np.count_nonzero(getattr(value, "mask", 0)):
        return None
    return dtype, shape, getattr(value, "is_cpu", True)


def _ragged_bytes(values: Mapping[str, Any], names: list[str]) -> int:
    nbytes = 0
    for name in sorted(names):
        rows, offsets = values[name].values, values[name].offsets
        row_bytes = rows.nbytes // max(1, len(rows))
        nbytes += checked_rows(name, offsets, len(rows)) * row_bytes + LENGTH.itemsize * (len(offsets) - 1)
    return nbytes
