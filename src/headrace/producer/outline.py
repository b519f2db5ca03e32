"""Checks a put whose values will not be copied, because its step's time is spent.

Such puts can only add to the time that the simulation waits, and a step may have thousands. Whether plain
arrays are right depends only on their names, dtypes and shapes, so each such form is checked once.
"""

from collections.abc import Hashable, Mapping
from typing import Any, NamedTuple

import numpy as np

from headrace.core.columns import Ragged
from headrace.producer.declaration import Cut, checked_origin
from headrace.producer.gather import Fields
from headrace.producer.whole import Whole

MAX_FORMS = 1024


class Outline(NamedTuple):
    """What the record of a dropped put needs."""

    samples: int
    nbytes: int
    schema: bytes


class Outlines:
    def __init__(self) -> None:
        self._by_form: dict[Hashable, Outline] = {}

    def of(self, cut: Cut | None, values: Mapping[str, Any]) -> Outline | None:
        """None unless all are NumPy's arrays or numbers. Raises TypeError or ValueError if they are wrong."""
        form: list[Hashable] = [cut]
        has_offsets = False
        for name, value in values.items():
            kind = type(value)
            if cut and name == "origin":
                if kind is not tuple:
                    return None
                checked_origin(cut, value)
            elif kind is np.ndarray or isinstance(value, np.generic):
                form += name, value.dtype, value.shape
            elif kind is float or (kind is int and abs(value) < 1 << 63):
                form += name, kind.__name__, None
            elif kind is Ragged and type(value.values) is type(value.offsets) is np.ndarray:
                has_offsets = True  # which must be read each time
            else:
                return None
        if not has_offsets and (outline := self._by_form.get(tuple(form))):
            return outline
        fields = Whole(cut, (0,) * cut.axes, values) if cut else Fields(values, lambda: True)
        outline = Outline(fields.count, fields.nbytes, fields.schema)
        if not has_offsets:
            if len(self._by_form) == MAX_FORMS:
                self._by_form.clear()
            self._by_form[tuple(form)] = outline
        return outline
