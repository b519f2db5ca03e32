"""Whole arrays whose every cell follows from where and when it is, and what the API says is cut from them.

Nothing here slices a mesh: a tile is worked out from its cells' coordinates, so a trainer can verify it
alone. Tiles never divide the mesh, sizes change from step to step, and the pairs' origin moves now and then.
"""

from dataclasses import dataclass

import numpy as np

from observer.samples import MARKER, same, seeds
from observer.workload import Workload

TILE = (8, 6)
TILES_ACROSS = 4
BUNCH = 24
TARGET_AFTER = 3
MOVE_EVERY = 40  # steps
RULES = {
    "mesh": {"tile": TILE, "halo": (2, 1), "ghosts": (0, 1), "periodic": (True, False)},
    "bunches": {"bunch": BUNCH, "attributes": {"u": {"unitSI": 1e-6}}},
    "pairs": {
        "tile": TILE,
        "halo": (1, 3),
        "ghosts": (0, 1),
        "periodic": (False, True),
        "edge": "repeat",
        "target_after": TARGET_AFTER,
    },
}


def origin(kind: str, rank: int, step: int) -> tuple[int, ...]:
    if kind == "bunches":
        return (rank << 33,)
    return 1000 * rank, 7 * (step // MOVE_EVERY) if kind == "pairs" else -5


@dataclass(frozen=True)
class Whole:
    """What one rank puts of one declared kind in one step."""

    workload: Workload
    kind: str
    life: int
    rank: int
    step: int

    @property
    def count(self) -> int:
        if self.kind != "pairs" and self.step % 11 == 5:
            return 0
        rows = max(2, self.workload.samples_a_step(self.rank) // 5 // TILES_ACROSS)
        return TILES_ACROSS * (rows + (self.step % 2 if self.kind == "mesh" else 0))

    @property
    def sizes(self) -> tuple[int, ...]:
        """Without the ghosts."""
        if self.kind == "bunches":
            return (max(0, self.count * BUNCH - self.step % BUNCH),)
        return max(0, self.count // TILES_ACROSS * TILE[0] - 3), TILES_ACROSS * TILE[1] - 1

    def arrays(self) -> dict[str, np.ndarray]:
        ghosts = RULES[self.kind].get("ghosts", (0,))
        cells = [np.arange(size + 2 * g) for size, g in zip(self.sizes, ghosts, strict=True)]
        made = self._values(self.step, cells)
        return made | {"u": np.asfortranarray(made["u"])} if self.step % 2 else made

    def sample(self, index: int) -> tuple[list[int], dict[str, np.ndarray]]:
        """Its position, and its fields."""
        if self.kind == "bunches":
            starts, cells = [index * BUNCH], [np.arange(index * BUNCH, self.sizes[0])[:BUNCH]]
        else:
            corner = zip(divmod(index, TILES_ACROSS), TILE, self.sizes, strict=True)
            starts = [min(place * tile, size - tile) for place, tile, size in corner]
            cells = [self._cells(axis, start) for axis, start in enumerate(starts)]
        fields = self._values(self.step, cells)
        if self.kind == "pairs":
            later = self._values(self.step + TARGET_AFTER, cells)
            fields |= {f"target/{name}": values for name, values in later.items()}
        return [o + s for o, s in zip(origin(self.kind, self.rank, self.step), starts, strict=True)], fields

    def _cells(self, axis: int, start: int) -> np.ndarray:
        """Where in the array a tile and its halo are read, along one axis."""
        halo, ghosts, periodic = (RULES[self.kind][key][axis] for key in ("halo", "ghosts", "periodic"))
        size = self.sizes[axis]
        wanted = np.arange(start - halo, start + TILE[axis] + halo)
        nearest = wanted.clip(-ghosts, size + ghosts - 1)
        return ghosts + (np.where(wanted == nearest, wanted, wanted % size) if periodic else nearest)

    def _values(self, step: int, cells: list[np.ndarray]) -> dict[str, np.ndarray]:
        cell = cells[0] if len(cells) == 1 else cells[0][:, None] * 1000 + cells[1]
        noise = seeds(self.life + list(RULES).index(self.kind), self.rank, step, cell)
        return {
            "life": np.broadcast_to(np.int64(self.life), cell.shape),
            "marker": np.tile(np.frombuffer(MARKER, np.uint8), (*cell.shape, 1)),
            "u": np.stack([noise >> 16, noise & 0xFFFF], axis=-1).astype(np.float32),
        }


def lives(kind: str, samples) -> list[int]:
    return [int(_member(kind, samples["life"], row).flat[0]) for row in range(len(samples))]


def wrong_fields(workload: Workload, kind: str, samples) -> list[str]:
    """As `samples.wrong_fields`, with the position and the attributes."""
    wrong = set() if samples.attributes == RULES[kind].get("attributes", {}) else {"attributes"}
    for row, life in enumerate(lives(kind, samples)):
        whole = Whole(workload, kind, life, int(samples.rank[row]), int(samples.step[row]))
        position, fields = whole.sample(int(samples.index[row]))
        if samples.position[row].tolist() != position:
            wrong.add("position")
        wrong |= {name for name, due in fields.items() if not same(due, _member(kind, samples[name], row))}
    return sorted(wrong)


def _member(kind: str, field, row: int) -> np.ndarray:
    if kind == "bunches":
        return np.asarray(field.values)[int(field.offsets[row]) : int(field.offsets[row + 1])]
    return np.asarray(field)[row]
