"""The files that `headrace replay` is given: a rank's known samples, one file a step, and their kinds."""

import json
from pathlib import Path
from typing import Any, NamedTuple

import h5py
import numpy as np

from check.clients import data
from check.clients import fields as spanning
from check.records import Event, Mix

BOX = data.boxes(0, many=False)[0]


class SavedPut(NamedTuple):
    arrays: dict[str, Any]  # by the names that a trainer sees
    scalars: dict[str, Any]
    due: Event  # what its record must say
    others: dict[str, Any]  # `origin` and `weight`, which the file of kinds names


def puts(mix: Mix, number: int, salt: int, history: int, step: int) -> dict[str, SavedPut]:
    """Of one step, by kind. `history` is the salt of the kinds that span ranks."""
    index = np.arange(1 + int(data.noise(salt, step)[0]) % 12)
    rows = {"x": data.rows(salt, step, index)[0], "mark": np.tile(data.MARK, (len(index), 1))}
    rows["pad"] = data.padding(salt, step, index, mix["pad_kb"])
    xs, ys = np.arange(BOX[1]), np.arange(BOX[2])
    mesh = {"u": data.cells(salt, step, 0, xs, ys)} | (data.uncut(salt, step, xs, ys) if mix["rich"] else {})
    ids, v = data.particles(salt, step)
    found = {
        "probes": SavedPut(rows, {}, {"n": len(index)}, {}),
        "mesh": SavedPut(mesh, {"many": 0, "box": 0}, {"n": len(data.corners(*BOX[1:])), "box": BOX}, {}),
        "parts": SavedPut({"id": ids, "v": v}, {}, {"n": -(-len(ids) // data.BUNCH)}, {}),
    }
    if mix["ghosts"]:
        found["ghosted"] = _ghosted(salt, step, mix["rich"])
    for kind in mix["fields"]:
        found[kind] = _spanning(mix, kind, number, history, step)
    for kind, put in found.items():
        put.due["saved"] = put.scalars["salt"] = history if kind in mix["fields"] else salt
        put.scalars["at"] = step / 2
    return found


def _ghosted(salt: int, step: int, is_rich: bool) -> SavedPut:
    origin, height, width = data.ghosted(step)
    u = np.moveaxis(data.cells(salt, step, 500, np.arange(height), np.arange(width + 2)), 0, -1)
    due: Event = {"n": len(data.corners(height, width))}
    others: dict[str, Any] = {"origin": origin}
    if is_rich:
        others["weight"] = data.weights(step, height, width)
        due["weight"] = float(others["weight"].sum()) / max(1, due["n"])
    return SavedPut({"u": u}, {}, due, others)


def _spanning(mix: Mix, kind: str, number: int, history: int, step: int) -> SavedPut:
    """A replay puts a kind once a step, so a rank's two boxes are one."""
    ranks = spanning.ranks_of(mix)
    own = spanning.slabs(step, number % ranks, ranks)
    slab = spanning.Slab(own[0].first, own[-1].stop)
    xs, ys = np.arange(*slab), np.arange(spanning.DOMAIN[1])
    arrays = {"u": data.field(kind, history, step, xs, ys)}
    if mix["rich"] and kind in data.RICH:
        arrays |= data.uncut(history, step, xs, ys, mix["by_id"])
    due = {"n": len(spanning.owned(kind, step, slab)), "slab": slab, "nudge": 0}
    return SavedPut(arrays, {"ranks": ranks}, due, {"origin": (slab.first, 0)})


def write_step(path: Path, saved: dict[str, SavedPut]) -> None:
    named = {
        f"{kind}/{name}": np.asarray(value)
        for kind, put in saved.items()
        for name, value in (put.arrays | put.scalars | put.others).items()
    }
    if path.suffix == ".npz":
        return np.savez(path, allow_pickle=False, **named)
    with h5py.File(path, "w") as file:
        file.update(named)


def write_kinds(path: Path, mix: Mix, saved: dict[str, SavedPut]) -> None:
    lines = []
    for kind, put in saved.items():
        table: dict[str, Any] = {
            "take": [f"{kind}/{name}" for name in put.arrays],
            "scalars": [f"{kind}/{name}" for name in put.scalars],
            "rename": {f"{kind}/{name}": name for name in put.arrays | put.scalars},
            **{name: f"{kind}/{name}" for name in put.others},
            **(data.RULES | spanning.RULES).get(kind, {}),
            **(data.RICH.get(kind, {}) if mix["rich"] else {}),
        }
        if "e/id" in put.arrays:
            table["match"] = "id"
        if "shared" in table:
            table["shared"] = [f"{kind}/{name}" for name in table["shared"]]
        if kind in spanning.RULES:
            table["domain"] = spanning.DOMAIN
        if kind in data.PAIRED:
            table |= {"target_after": data.AFTER, "targets": mix["targets"]}
        lines.append(f"[kinds.{kind}]\n")
        lines += [
            f"{key} = {json.dumps(value, separators=(',', ' = '))}\n"
            for key, value in table.items()
            if value is not None
        ]
    path.write_text("".join(lines))
