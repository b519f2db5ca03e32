"""What the ranks put. Each value follows from a life's salt, the step and its place, so a trainer can work it
out again.

The samples are awkward on purpose: Fortran-ordered, strided, ragged with empty members, and of six dtypes.
Tiles do not divide their meshes, and sizes and origins change.
"""

import mmap
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from check.clients import fields as spanning

Array = NDArray[Any]
Box = tuple[int, int, int]  # origin, height, width

MARK = np.frombuffer(bytes(b ^ 0x80 for b in b"a sample's bytes"), np.uint8)  # searched for on disk
TILE, BUNCH, AFTER = 8, 8, 2
GIANT_SAMPLES, GIANT_KB = 1100, 64
PAIRED = ("mesh", "parts", "field")  # the kinds that have targets
PROMISES = {"parts": ("I1", "I4"), "mesh": ("I2", "I3"), "ghosted": ("I2",)}  # of a sample, and a target
PROMISES |= dict.fromkeys(spanning.RULES, ("I9", "I9"))
ODD_SAMPLES = {"blown": 2, "deadly": 24}  # in a step, of the kinds that only an order has a rank put
UNITS = {"u": {"unit": "V"}}
RULES: dict[str, dict[str, Any]] = {
    "mesh": {
        "tile": (TILE, TILE),
        "axes": (-2, -1),
        "halo": (1, 1),
        "periodic": (True, True),
        "whole": True,
        "attributes": UNITS,
    },
    "parts": {"bunch": BUNCH, "match": "id"},
    "ghosted": {
        "tile": (TILE, TILE),
        "halo": (2, 3),
        "ghosts": (0, 1),
        "periodic": (False, True),
        "whole": True,
        "edge": "repeat",
    },
}

# What a mix that is `rich` adds. Ranks ask `wants` about the kinds that have particles.
WITH_PARTICLES = {"shared": ("p",), "particles": {"e": "cell"}}
RICH: dict[str, dict[str, Any]] = {
    "mesh": WITH_PARTICLES,
    "field": WITH_PARTICLES,
    "ghosted": {"max_weight": 2},
}


def noise(*parts: ArrayLike) -> Array:
    x = np.zeros(1, np.uint64)
    for part in parts:
        x = (x ^ np.asarray(part).astype(np.uint64)) * np.uint64(0x9E3779B97F4A7C15) + np.uint64(1)
        x ^= x >> np.uint64(29)
    return (x >> np.uint64(40)).astype(np.int32)


def rows(salt: int, step: int, index: ArrayLike) -> tuple[Array, list[Array]]:
    at = np.asarray(index)
    x = noise(salt, step, at[:, None, None], np.arange(3)[:, None], np.arange(5)).astype(np.float32)
    tails = noise(salt, step, at[:, None], np.arange(3)).astype(np.int16)
    return x, [tail[:n] for tail, n in zip(tails, noise(salt, step, at) % 4, strict=True)]


def padding(salt: int, step: int, index: ArrayLike, kb: int) -> Array:
    return noise(salt, step, index, 3)[:, None] + np.arange(256 * kb, dtype=np.int32)


def giant(salt: int, step: int) -> Array:
    """It is mapped, since malloc would keep its room, and that would be charged to the producer."""
    pages = mmap.mmap(-1, GIANT_SAMPLES * GIANT_KB << 10, mmap.MAP_PRIVATE)
    array: Array = np.ndarray((GIANT_SAMPLES, 256 * GIANT_KB), np.int32, pages)
    for index in range(GIANT_SAMPLES):
        array[index] = padding(salt, step, [index], GIANT_KB)
    return array


def odd_values(kind: str, salt: int, step: int, index: ArrayLike) -> Array:
    x = rows(salt, step, index)[0]
    x[:, 0, 0] = np.nan if kind == "blown" else 0
    return x


def boxes(step: int, many: bool) -> list[Box]:
    """One is missing now and then, one changes its size, and their order turns."""
    present = [(0, 16, 20)]
    if many:
        present += [(100, 8, 16)] * (step % 17 != 5) + [(200, 8 + 4 * (step // 23 % 2), 8)]
    return present[step % len(present) :] + present[: step % len(present)]


def ghosted(step: int) -> tuple[tuple[int, int], int, int]:
    """That mesh's origin, and its height and width without the ghosts. Now and then it is empty."""
    return (1 << 33, 7 * (step // 40) - 5), 0 if step % 11 == 5 else 13 - 5 * (step % 2), 15


def cells(salt: int, step: int, origin: int, xs: Array, ys: Array) -> Array:
    return noise(salt, step, np.arange(2)[:, None, None], origin + xs[:, None], ys)


def corners(height: int, width: int) -> list[tuple[int, int]]:
    down, across = ([min(at, size - TILE) for at in range(0, size, TILE)] for size in (height, width))
    return [(x, y) for x in down for y in across]


def particles(salt: int, step: int) -> tuple[Array, Array]:
    ids: Array = np.arange(36)
    ids = ids[noise(salt, step, ids) % 8 != 0]
    ids = ids[np.argsort(noise(salt, step, ids, 1), kind="stable")]
    return ids, noise(salt, step, ids, 2)


def field(kind: str, history: int, step: int, xs: Array, ys: Array) -> Array:
    """Of a kind that spans ranks. Its values are whole numbers, so a mean of four has only one rounding."""
    u = cells(history, step, 900, xs, ys)
    return u.astype(np.float32) if "coarsen" in spanning.RULES[kind] else u


def uncut(salt: int, step: int, xs: Array, ys: Array, has_ids: bool = False) -> dict[str, Array]:
    """The shared array, and the particles in these cells of the domain. A cell has none, one or two."""
    cells = np.stack(np.meshgrid(xs, ys, indexing="ij"), -1).reshape(-1, 2)
    cells = cells.repeat((noise(salt, step, *cells.T, 5) % 8 - 5).clip(0), 0)
    fields = {"p": noise(salt, step, np.arange(3), 4), "e/cell": cells, "e/v": noise(salt, step, *cells.T, 6)}
    if has_ids:  # one that is still there at the next target has moved down by a cell
        is_second = np.append(False, (cells[1:] == cells[:-1]).all(1))[: len(cells)]
        height, width = spanning.DOMAIN
        fields["e/id"] = 2 * ((cells[:, 0] - step // AFTER) % height * width + cells[:, 1]) + is_second
    return fields


def weights(step: int, height: int, width: int) -> Array:
    """Of the tiles of the mesh with ghosts."""
    return 1 + (np.arange(len(corners(height, width))).reshape(-1, -(-width // TILE)) + step) % 2


def ghosted_tile(step: int, position: ArrayLike) -> int:
    origin, *sizes = ghosted(step)
    return corners(*sizes).index(tuple(np.subtract(position, origin).tolist()))


def target_steps(step: int, targets: int | None) -> list[int]:
    return [step + AFTER * k for k in range(1, (targets or 1) + 1)]


def verify(
    kind: str, samples: Any, targets: int | None, kb: int, is_rich: bool = False, by_id: bool = False
) -> Iterator[tuple[str, str]]:
    """Yields a promise and a sentence for whatever in a batch's samples of one kind is not what was put."""
    fields = {name: samples[name] for name in samples.names}
    if samples.attributes != RULES.get(kind, {}).get("attributes", {}):
        yield "I2", f"{kind} has the attributes {samples.attributes}"
    for i, (step, index) in enumerate(zip(samples.step.tolist(), samples.index.tolist(), strict=True)):
        got = {name: _member(field, i) for name, field in fields.items()}
        salt = int(got["salt"])
        if kind in ("rows", "probes"):  # a file has no ragged arrays
            x, tails = rows(salt, step, [index])
            due = {"x": x[0], "mark": MARK, "pad": padding(salt, step, [index], kb)[0]}
            due |= {"tail": tails[0]} if kind == "rows" else {}
        elif kind == "giant":
            due = {"pad": padding(salt, step, [index], GIANT_KB)[0]}
        elif kind in ODD_SAMPLES:
            got["x"], due = (
                got["x"].view(np.uint32),
                {"x": odd_values(kind, salt, step, [index])[0].view(np.uint32)},
            )
        elif kind == "parts":
            due = _bunch(salt, step, index, targets)
        elif kind in spanning.RULES:
            got["position"], ranks = np.array(samples.position[i].tolist()), int(got["ranks"])
            slabs = spanning.slabs(step, int(samples.rank[i]) % ranks, ranks)
            corner = [at for slab in slabs for at in spanning.owned(kind, step, slab)][index]
            due = _joined(kind, salt, step, corner, targets)
        else:
            got["position"] = np.array(samples.position[i].tolist())
            if is_rich and kind == "ghosted":  # with weights, only its position says which tile it is
                index = ghosted_tile(step, got["position"])
            due = (
                _tile(salt, step, index, targets, bool(got["many"]))
                if kind == "mesh"
                else _ghosted(salt, step, index)
            )
        if is_rich and by_id and kind == "field":
            due |= _found_again(salt, step, due["position"], targets)
            order = np.argsort(got["e/id"])
            got |= {name: each[order] for name, each in got.items() if name.startswith(("e/", "target/e/"))}
        elif is_rich and "particles" in RICH.get(kind, ()):
            due |= _uncut(salt, step, due["position"], targets)
            _sort_particles(got)
        due["at"] = np.array(step / 2)
        if kind in PAIRED:
            later = target_steps(step, targets)
            due["target/at"] = _window([np.array(each / 2) for each in later], targets)
            due["target/salt"] = _window([np.array(salt) for _ in later], targets)
        for name, wanted in due.items():
            if got[name].dtype != wanted.dtype or not np.array_equal(got[name], wanted):
                of_target = name.startswith(("target/", "@"))
                promise = PROMISES.get(kind, ("I1",))
                yield (
                    promise[of_target],
                    f"{name} of {kind} is not what rank {int(samples.rank[i])} put at {step}, {index}",
                )


def _member(field: Any, i: int) -> Array:
    if hasattr(field, "offsets"):
        return np.asarray(field.values[int(field.offsets[i]) : int(field.offsets[i + 1])])
    return np.asarray(field[i])


def _window(states: list[Array], targets: int | None, axis: int = 0) -> Array:
    return np.stack(states, axis) if targets else states[0]


def _tile(salt: int, step: int, index: int, targets: int | None, many: bool) -> dict[str, Array]:
    (origin, height, width), (x, y) = [(box, at) for box in boxes(step, many) for at in corners(*box[1:])][
        index
    ]
    xs, ys = np.arange(x - 1, x + TILE + 1) % height, np.arange(y - 1, y + TILE + 1) % width
    return {
        "u": cells(salt, step, origin, xs, ys),
        "target/u": _window(
            [cells(salt, later, origin, xs, ys) for later in target_steps(step, targets)], targets
        ),
        "position": np.array([origin + x, y]),
        "box": np.array(origin),
    }


def _uncut(salt: int, step: int, corner: Array, targets: int | None) -> dict[str, Array]:
    xs, ys = corner[:, None] + np.arange(TILE)
    due, *later = (uncut(salt, at, xs, ys) for at in (step, *target_steps(step, targets)))
    due["target/p"] = _window([each["p"] for each in later], targets)
    due |= {f"target/{name}": np.concatenate([each[name] for each in later]) for name in ("e/cell", "e/v")}
    return due | ({"target/e/@counts": np.array([len(each["e/v"]) for each in later])} if targets else {})


def _found_again(salt: int, step: int, corner: Array, targets: int | None) -> dict[str, Array]:
    """By id. A particle has a target if it is then in the tile or its halo."""
    xs, ys = corner[:, None] + np.arange(TILE)
    own = uncut(salt, step, xs, ys, has_ids=True)
    order, names = np.argsort(own["e/id"]), ("e/cell", "e/v", "e/id")
    due = own | {name: own[name][order] for name in names}
    (xs, ys), by_target = map(np.unique, spanning.places("field", tuple(corner))), []
    for at in target_steps(step, targets):
        later = uncut(salt, at, xs, ys, has_ids=True)
        row_of = {each: row for row, each in enumerate(later["e/id"].tolist())}
        rows = np.array([row_of.get(each, -1) for each in due["e/id"].tolist()], int)
        found = {f"target/{name}": np.insert(later[name], len(row_of), 0, 0)[rows] for name in names}
        by_target.append(found | {"e/@matched": rows >= 0, "target/p": later["p"]})
    for name in by_target[0]:
        due[name] = _window([each[name] for each in by_target], targets, int(name != "target/p"))
    return due


def _sort_particles(got: dict[str, Array]) -> None:
    """By cell, within each step. No order is promised."""
    for species in ("e/", "target/e/"):
        cells = got[f"{species}cell"]
        counts = got.get(f"{species}@counts", np.array([len(cells)]))
        order = np.lexsort((cells[:, 1], cells[:, 0], np.arange(len(counts)).repeat(counts)))
        got |= {species + name: got[species + name][order] for name in ("cell", "v")}


def _ghosted(salt: int, step: int, index: int) -> dict[str, Array]:
    """Down, the halo repeats the edge. Across, it takes the ghost cell, and beyond that it wraps."""
    origin, height, width = ghosted(step)
    x, y = corners(height, width)[index]
    xs, ys = np.arange(x - 2, x + TILE + 2).clip(0, height - 1), np.arange(y - 3, y + TILE + 3)
    ys = 1 + np.where((ys >= -1) & (ys <= width), ys, ys % width)
    return {"u": np.moveaxis(cells(salt, step, 500, xs, ys), 0, -1), "position": np.add(origin, (x, y))}


def _joined(
    kind: str, salt: int, step: int, corner: tuple[int, ...], targets: int | None
) -> dict[str, Array]:
    def state(at: int) -> Array:
        u = field(kind, salt, at, *spanning.places(kind, corner))
        if c := spanning.RULES[kind].get("coarsen"):
            return np.asarray(u.reshape(2, u.shape[1] // c, c, -1, c).mean((2, 4), np.float64), u.dtype)
        return u

    due = {"u": state(step), "position": np.array(corner)}
    if kind in PAIRED:
        due["target/u"] = _window([*map(state, target_steps(step, targets))], targets)
    return due


def _bunch(salt: int, step: int, index: int, targets: int | None) -> dict[str, Array]:
    ids, v = (column[index * BUNCH : (index + 1) * BUNCH] for column in particles(salt, step))
    found = {later: np.isin(ids, particles(salt, later)[0]) for later in target_steps(step, targets)}
    return {
        "id": ids,
        "v": v,
        "@matched": _window(list(found.values()), targets, 1),
        "target/v": _window(
            [noise(salt, later, ids, 2) * there for later, there in found.items()], targets, 1
        ),
    }
