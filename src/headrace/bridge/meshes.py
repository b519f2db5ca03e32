"""A kind's meshes with their cut, and the part of them that each of several ranks reads.

Ranks split the first axis. With a domain each takes a plain box, since the feeders join those. Without one,
each takes whole tiles, and reads their halo from its neighbours' rows as ghosts.
"""

from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np

from headrace.bridge.arrays import Array, Values
from headrace.bridge.settings import Kind, RowShare, with_halo
from headrace.ring.declaration import Cut


class Mesh(NamedTuple):
    """All but `arrays` are the arguments of `Producer.declare`, with a value for each axis that is cut."""

    arrays: dict[str, Array]
    axes: list[int]
    tile: list[int]
    halo: list[int]
    ghosts: list[int]
    periodic: list[bool]
    origin: list[int]

    @staticmethod
    def of(
        kind: Kind, arrays: dict[str, Array], axes: list[int], tile: Sequence[int], origin: list[int]
    ) -> "Mesh":
        halo, ghosts, periodic = (
            np.broadcast_to(value, len(tile)).tolist() for value in (kind.halo, kind.ghosts, kind.periodic)
        )
        return Mesh(arrays, axes, list(tile), halo, ghosts, periodic, origin)

    @property
    def options(self) -> dict[str, Any]:
        return {name: value for name, value in self._asdict().items() if name != "arrays"}

    @property
    def _first(self) -> Array:
        return next(iter(self.arrays.values()))

    def by_blocks(self) -> "Mesh":
        """For local blocks, so that no tile crosses a seam."""
        if len(sizes := set(self._first.blocks or ()) - {0}) > 1:
            raise ValueError(f"Write blocks of one size to tile them, not of {sorted(sizes)} rows.")
        return Mesh(
            {name: array.stacked() for name, array in self.arrays.items()},
            [0, *(axis + (axis >= 0) for axis in self.axes)],
            [1, *self.tile],
            [0, *self.halo],
            [0, *self.ghosts],
            [False, *self.periodic],
            [0, *self.origin],
        )

    def check_fit(self, edge: str | None) -> None:
        """Before the rows are shared out, so that all ranks refuse alike."""
        Cut(tuple(self.tile), tuple(self.halo), tuple(self.ghosts), tuple(self.periodic)).check_edge(edge)
        if self._first.shape[self.axes[0]] < self.tile[0]:
            raise ValueError(
                f"Give a `tile` that fits in the mesh {self._first.shape}, not {tuple(self.tile)}."
            )

    def read_tiles(self, share: RowShare) -> tuple["Mesh", dict[str, Values]]:
        """The cut of this rank's part, and that part."""
        if share.ranks == 1:
            return self, self._read_all()
        size, halo = self._first.shape[0], self.halo[0]
        rows = share.rows(size, self.tile[0], overlap=True)
        own = self._replace(ghosts=[halo, *self.ghosts[1:]], periodic=[False, *self.periodic[1:]])
        return own._read(rows.start, with_halo(rows, size, halo, self.periodic[0]))

    def read_box(self, share: RowShare, coarsen: int) -> tuple["Mesh", dict[str, Values]]:
        """As `read_tiles`, for a kind with a domain. Each box has ghosts at both ends, as the array has."""
        if share.ranks == 1:
            return self, self._read_all()
        if any(self.axes[0] % len(array.shape) for array in self.arrays.values()):
            raise ValueError("Ranks share the arrays' first axis, which is not the mesh's: replay with one.")
        rows = share.rows(self._first.shape[0] - 2 * self.ghosts[0], coarsen, overlap=False)
        return self._read(rows.start, np.arange(rows.start, rows.stop + 2 * self.ghosts[0]))

    def _read_all(self) -> dict[str, Values]:
        return {name: array.read_all() for name, array in self.arrays.items()}

    def _read(self, start: int, numbers: Values) -> tuple["Mesh", dict[str, Values]]:
        own = self._replace(origin=[self.origin[0] + start, *self.origin[1:]])
        return own, {name: array.read(numbers) for name, array in self.arrays.items()}


def own_particles(
    fields: dict[str, Values],
    cells_of: Mapping[str, str],
    share: RowShare,
    domain: Sequence[int],
    coarsen: int,
) -> dict[str, Values]:
    """Those in this rank's box. A stray one goes to the nearest rank, whose feeder names it."""
    rows, own = share.rows(domain[0], coarsen, overlap=False), dict[str, Values]()
    for species, name in cells_of.items():
        cells = fields.get(f"{species}/{name}")
        its = {key: values for key, values in fields.items() if key.startswith(f"{species}/")}
        if cells is None or any(values.shape[:1] != cells.shape[:1] for values in its.values()):
            raise ValueError(f"Take '{species}/{name}', and only fields of {species!r} with as many rows.")
        along = (cells if cells.ndim == 1 else cells[:, 0]).clip(0, domain[0] - 1)
        is_own = (rows.start <= along) & (along < rows.stop)
        own |= {key: values[is_own] for key, values in its.items()}
    return own
