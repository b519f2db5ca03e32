"""What writer.py and writer.cpp write, how they are configured, and the samples that should come of it."""

import numpy as np

MESH, BIG = [64, 12], [1024, 512]

OUTPUT = {
    "step": "cycle",
    "kinds.mesh.take": "T, u",
    "kinds.mesh.scalars": "time, nu",
    "kinds.mesh.rename": "T = temperature",
    "kinds.mesh.tile": "4, 6",
    "kinds.mesh.axes": "-2, -1",
    "kinds.window.take": "T",
    "kinds.window.tile": "4, 12",
    "kinds.window.halo": "1",
    "kinds.window.edge": "repeat",
    "kinds.window.ghosts": "1, 0",
    "kinds.window.periodic": "false, true",
    "kinds.window.target_after": "10",
    "kinds.window.targets": "2",
    "kinds.bunches.take": "id",
    "kinds.bunches.bunch": "4",
    "kinds.rows.take": "id",
    "kinds.big.take": "big",
    "kinds.big.tile": "512, 512",
}
FORTRAN = {"step": "cycle", "kinds.fortran.take": "f", "kinds.fortran.tile": "8, 4"}


def values(salt, step, shape):
    """Every value differs from every other, so a misplaced byte shows."""
    y, x = np.indices(shape)
    return salt * 1e10 + step * 1e7 + y * 2048 + x


def channels(step):
    return np.stack([values(2, step, MESH), values(3, step, MESH), np.full(MESH, 0.5)])


def blocks(rank):
    return slice(16 * rank, 16 * rank + 6), slice(16 * rank + 6, 16 * rank + 16)


def samples(rank, step, with_fortran):
    """The fields of each (kind, rank, step, *position)."""
    top, found = 16 * rank, {}
    for y in (top, top + 2, top + 6, top + 10, top + 12):  # a block's last tile is moved back to fit in it
        for x in (0, 6):
            found["mesh", y, x] = {
                "temperature": values(1, step, MESH)[y : y + 4, x : x + 6],
                "u": channels(step)[:, y : y + 4, x : x + 6],
                "time": np.float64(step / 4),
                "nu": np.float64(0.125),
            }
    for y in (top + 1, top + 7, top + 11):
        now, *later = (
            np.pad(values(1, its_step, MESH)[y - 1 : y + 5], [(0, 0), (1, 1)], "wrap")
            for its_step in (step, step + 10, step + 20)
        )
        found["window", y, 0] = {"T": now, "target/T": np.stack(later)}
    ids = np.arange(step, step + 8, dtype="i4")
    found |= {("bunches", lo): {"id": ids[lo:hi]} for lo, hi in ((0, 4), (4, 5), (5, 8))}
    found |= {("rows", row): {"id": ids[row]} for row in range(8)}
    found |= {("big", y, 0): {"big": values(4, step, BIG)[y : y + 512]} for y in (0, 512)}
    for y in (top, top + 8) if with_fortran else ():
        found |= {("fortran", y, x): {"f": values(5, step, MESH)[y : y + 8, x : x + 4]} for x in (0, 4, 8)}
    return {(kind, rank, step, *position): fields for (kind, *position), fields in found.items()}
