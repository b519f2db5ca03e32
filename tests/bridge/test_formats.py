"""What an unmodified writer wrote is what the trainer gets: bytes, positions and units."""

from itertools import product
from pathlib import Path

import numpy as np
import pytest

from tests.bridge.rig import window
from tests.bridge.truth import BLOCK_ROWS, MESH, particles, values
from tests.meshes import reference

CORNERS = list(product((0, 4, 8, 12, 16, 18), (0, 6)))  # of 4 x 6 tiles: the last row is moved back

PLAIN = """
step = "cycle"
[kinds.fields]
take = ["phi", "flow"]
tile = [4, 6]
halo = [2, 1]
edge = "repeat"
periodic = [true, false]
target_after = 10
[kinds.particles]
take = ["xv", "kind"]
rename = { kind = "species" }
bunch = 4
[kinds.patches]
take = ["patch"]
tile = [4, 4]
halo = 1
edge = "repeat"
ghosts = 1
[kinds.rows]
take = ["n", "mask"]
[kinds.void]
take = ["void"]
tile = [4, 6]
"""

OPENPMD = """
[kinds.fields]
take = ["E"]
tile = [4, 6]
halo = 1
edge = "repeat"
[kinds.density]
take = ["rho"]
tile = [11, 12]
moving = true
[kinds.magnetic]
take = ["B/z"]
optional = true
[kinds.electrons]
species = "electrons"
bunch = 16
[kinds.ions]
species = "ions"
take = ["position", "positionOffset"]
"""


def test_three_bridges_share_global_arrays_and_local_blocks(rig):
    writer = rig.writer(RendezvousReaderCount=3)
    run = rig.launch(rig.bridge(PLAIN), ranks=3, feeders=2)
    writer.write(5)
    assert "libtorch" not in Path(f"/proc/{run.pid('rank-0')}/maps").read_text()
    writer.close()
    ledger, steps, rows = rig.finish(run), writer.written, sum(BLOCK_ROWS)

    def fields(step, corner, prefix=""):
        meshes = {"phi": values("phi", step, MESH, "f4"), "flow/u": values("u", step, (*MESH, 3), "c16")}
        return {
            prefix + name: window(m, corner, (4, 6), (2, 1), ("wrap", "edge")) for name, m in meshes.items()
        }

    attributes = rig.expect(
        "fields",
        {(s, *at): fields(s, at) | fields(s + 10, at, "target/") for s in steps[:-2] for at in CORNERS},
    )
    assert attributes == {"phi": {"unit": "V", "spacing": [0.1, 1 / 3]}, "flow/u": {}, "/": {"code": "plain"}}
    rig.expect(
        "particles",
        {
            (s, at): {
                "xv": values("xv", s, (rows, 6))[at : at + 4],
                "species": values("kind", s, rows, "i1")[at : at + 4],
            }
            for s in steps
            for at in range(0, rows, 4)
        },
    )
    patches = {s: values("patch", s, (40, 6), "u1").reshape(4, 1, 10, 6) for s in steps}
    rig.expect(
        "patches",
        {
            (s, block, at, 0): {"patch": patches[s][block, :, at : at + 6]}
            for s, block, at in product(steps, range(4), (0, 4))
        },
    )
    rig.expect(
        "rows",
        {
            (s, at): {"n": values("n", s, MESH)[at], "mask": values("mask", s, MESH, "u1")[at]}
            for s in steps
            for at in range(MESH[0])
        },
    )
    assert {sample.rank for sample in rig.samples("fields")} == {0, 1, 2}
    assert ledger.totals()["dropped"] == {"no_target": 2 * len(CORNERS)}
    assert (ledger.skipped_steps(), list(ledger.endings().values())) == ([], ["unknown"] * 3)


def test_each_bridge_of_an_ensemble_reads_its_own_stream_whole(rig):
    writers = [rig.writer(stream="s-0"), rig.writer(stream="s-1")]
    run = rig.launch(rig.bridge("[kinds.phi]\ntake = ['phi']\ntile = [22, 12]", "s-{rank}"), ranks=2)
    for steps, writer in enumerate(writers, 2):
        writer.write(steps)
        writer.close()
    assert rig.finish(run).skipped_steps() == []
    samples = rig.samples("phi")
    assert sorted((sample.rank, sample.step) for sample in samples) == [
        (0, 0),
        (0, 1),
        (1, 0),
        (1, 1),
        (1, 2),
    ]
    for sample in samples:
        assert sample.fields["phi"].tobytes() == values("phi", 100 + 5 * sample.step, MESH, "f4").tobytes()


@pytest.mark.parametrize("encoding", ["variable_based", "group_based"])
def test_two_bridges_share_an_openpmd_series(rig, encoding):
    writer = rig.writer(encoding, RendezvousReaderCount=2)
    run = rig.launch(rig.bridge(OPENPMD), ranks=2)
    writer.write(4)
    writer.close()
    ledger, steps = rig.finish(run), writer.written
    assert (ledger.skipped_steps(), ledger.totals()["dropped"]) == ([], {})

    def field(step):
        return {
            "E/x": values("Ex", step, (MESH[0], MESH[1] + 1), "f4")[:, :-1],
            "E/y": values("Ey", step, (MESH[0] + 1, MESH[1]), "f4")[:-1],
            "E/z": np.full(MESH, step + 0.1, "f4"),
        }

    units = rig.expect(
        "fields",
        {
            (s, *at): {name: window(mesh, at, (4, 6), (1, 1)) for name, mesh in field(s).items()}
            for s in steps
            for at in CORNERS
        },
    )
    assert [units[f"E/{axis}"]["position"] for axis in "xyz"] == [[0.5, 0], [0, 0.5], [0, 0]]
    assert [units[f"E/{axis}"]["unitSI"] for axis in "xyz"] == [1e9 / 7, 1e9 / 7, 1]
    grid = {
        key: units["E/z"][key] for key in ("gridSpacing", "gridGlobalOffset", "gridUnitSI", "unitDimension")
    }
    assert list(grid.values()) == [[0.1, 1 / 3], [-1.5, 2], 1e-6, [1, 1, -3, -1, 0, 0, 0]]
    assert (units["/"]["dt"], units["/"]["timeUnitSI"]) == (0.25, 1e-15)

    units = rig.expect(
        "density",
        {
            (s, 3 * s // 10 + at, -2): {"rho": values("rho", s, MESH)[at : at + 11]}
            for s in steps
            for at in (0, 11)
        },
    )
    assert units["rho"]["gridGlobalOffset"] == [0, 0]
    rig.expect("magnetic", {(s, 0, 0): {"B/z": np.full((4, 4), s / 3)} for s in steps[::2]})

    def electrons(step):
        count = particles(step)
        inside = {axis: values(axis, step, count, "f4").astype("f8") * 1e-7 for axis in "xy"}
        return {
            "position/x": inside["x"] + values("cell", step, count, "i4") * 3e-7,
            "position/y": inside["y"] + 5 * 3e-7,
            "charge": np.full(count, -1.0),
            "id": values("id", step, count, "u8"),
            "spin": values("spin", step, count, "i1"),
        }

    units = rig.expect(
        "electrons",
        {
            (s, at): {name: column[at : at + 16] for name, column in electrons(s).items()}
            for s in steps
            for at in range(0, particles(s), 16)
        },
    )
    assert (units["position/x"]["unitSI"], units["charge"]["unitSI"]) == (1, 1.602176634e-19)
    assert units["position/y"]["unitDimension"] == [1, 0, 0, 0, 0, 0, 0]
    rig.expect(
        "ions",
        {
            (s, at): {"position/x": values("ion", s, 9)[at], "positionOffset/x": np.int32(7)}
            for s in steps
            for at in range(9)
        },
    )


def test_a_species_is_paired_by_its_id_record(rig):
    writer = rig.writer("variable_based")
    run = rig.launch(
        rig.bridge("[kinds.e]\nspecies = 'electrons'\ntake = ['id', 'charge']\nbunch = 16\ntarget_after = 10")
    )
    writer.write(5)
    writer.close()
    ledger = rig.finish(run)

    def electrons(step):
        return {"id": values("id", step, particles(step), "u8"), "charge": np.full(particles(step), -1.0)}

    pairs = {
        (step, *position): fields
        for step in (0, 30)  # step 20 has no particles
        for position, fields in reference.matched(electrons(step), electrons(step + 10), "id", bunch=16)
    }
    assert set(np.concatenate([fields["@matched"] for fields in pairs.values()])) == {False, True}
    rig.expect("e", pairs)
    assert ledger.totals()["dropped"] == {"no_target": 3 + 5}


def test_a_bridge_makes_windows(rig):
    writer = rig.writer()
    kind = "[kinds.k]\ntake = ['phi']\ntile = [4, 6]\ntarget_after = 5\ntargets = 3"
    run = rig.launch(rig.bridge(f"step = 'cycle'\n{kind}"))
    writer.write(5)
    writer.close()
    ledger = rig.finish(run)
    states = [{"phi": values("phi", step, MESH, "f4")} for step in writer.written]
    windows = {
        (writer.written[first], *position): fields
        for first in (0, 1)
        for position, fields in reference.window(states[first : first + 4], tile=(4, 6))
    }
    rig.expect("k", windows)
    assert ledger.totals()["dropped"] == {"no_target": 3 * len(CORNERS)}
