"""The format-neutral view of one step of a stream: named arrays that can be read by rows."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from headrace.bridge.settings import Kind
from headrace.core.errors import HeadraceError

Values = NDArray[Any]
Attributes = dict[str, Any]
MOST_NAMED = 20


@dataclass(frozen=True)
class Array:
    """An array in a stream.

    Nothing is read until `fill(row, out)` reads from that row on into a contiguous `out`.
    """

    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    fill: Callable[[int, Values], None]
    attributes: Attributes = field(default_factory=dict)
    blocks: tuple[int, ...] | None = None  # for a local array, which is its blocks joined: the rows of each

    @property
    def layout(self) -> tuple[int, ...]:
        """If this changes, the same rows are another part of the domain, and no target for the old ones."""
        return (*self.shape, *(self.blocks or ()))

    def read(self, rows: NDArray[np.int64]) -> Values:
        """One request for each run of consecutive rows."""
        out = np.empty((len(rows), *self.shape[1:]), self.dtype)
        if out.size:
            starts = [0, *(np.flatnonzero(np.diff(rows) != 1) + 1).tolist()]
            for start, stop in zip(starts, [*starts[1:], len(rows)], strict=True):
                self.fill(int(rows[start]), out[start:stop])
        return out

    def read_all(self) -> Values:
        out = np.empty(self.shape, self.dtype)
        if out.size:
            self.fill(0, out)
        return out

    def stacked(self) -> "Array":
        """View a local array of equal blocks as one, with a new first axis over its non-empty blocks."""
        assert self.blocks
        rows, rest = max(self.blocks), self.shape[1:]
        return replace(
            self,
            shape=(self.shape[0] // rows, rows, *rest),
            fill=lambda block, out: self.fill(block * rows, out.reshape(-1, *rest)),
        )


class Frame(NamedTuple):
    """One step of the simulation."""

    step: int
    attributes: Attributes  # those that belong to no array
    arrays: Callable[[Kind], dict[str, Array]]  # empty for an optional kind that this step lacks
    scalar: Callable[[str], np.generic]
    is_openpmd: bool
    has_all_attributes: bool = True
    is_stream: bool = (
        True  # or else bare arrays, whose samples are a `Producer`'s, with no units of their own
    )


def choose(names: Iterable[str], kind: Kind, where: str) -> list[str]:
    """The names that the kind takes. `E` takes `E` itself, or else `E/x`, `E/y` and so on."""
    names = sorted(names)
    found = {
        wanted: [name for name in names if f"{name}/".startswith(f"{wanted.strip('/')}/")]
        for wanted in kind.take
    }
    chosen = sorted({name for matches in found.values() for name in matches}) if kind.take else names
    missing = [wanted for wanted, matches in found.items() if not matches]
    if (chosen and not missing) or (kind.optional and not chosen):
        return chosen
    raise HeadraceError(
        f"{where} lacks {listed(missing) if missing else 'any array'} and has {listed(names)}: "
        "correct the kind, or set `optional = true` if only some steps have its arrays."
    )


def as_json(value: Any, empty_text: str = "") -> Any:
    """An attribute's value, or None if JSON cannot carry it."""
    if isinstance(value, np.ndarray | np.generic):
        return value.tolist() if value.dtype.kind != "c" and np.isfinite(value).all() else None
    return empty_text if value == "" else value or None


def listed(names: Iterable[str]) -> str:
    shown = [repr(name) for name in names]
    more = f" and {len(shown) - MOST_NAMED} more" if len(shown) > MOST_NAMED else ""
    return ", ".join(shown[:MOST_NAMED]) + more or "nothing"
