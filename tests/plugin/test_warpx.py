"""An unchanged WarpX gives whole fields through the plugin, and they equal its own HDF5 files.

Set HEADRACE_TEST_WARPX to the command, such as `mpirun -n 4 warpx.2d`, HEADRACE_TEST_WARPX_RANKS to 4, and
ADIOS2_PLUGIN_PATH to a plugin that was built against the ADIOS2 of that WarpX.
"""

import os
import shlex
from pathlib import Path

import numpy as np
import openpmd_api
import pytest

from tests.bridge.rig import Rig
from tests.clients.build import run

COMMAND, RANKS = os.environ.get("HEADRACE_TEST_WARPX"), int(os.environ.get("HEADRACE_TEST_WARPX_RANKS", 1))
TWO_BOXES = "amr.max_grid_size=48 amr.max_grid_size_x=64 amr.refine_grid_layout=0"


def written(series, step, prefix):
    meshes, time = series.iterations[step].meshes, series.iterations[step].time
    fields = {f"E/{axis}": meshes["E"][axis][:] for axis in "xyz"} | {"rho": meshes["rho"][:]}
    series.flush()
    return {prefix + name: values for name, values in (fields | {"time": np.array(time)}).items()}


@pytest.mark.skipif(not COMMAND, reason="HEADRACE_TEST_WARPX is not set")
@pytest.mark.parametrize("changed", ["", TWO_BOXES, f"{TWO_BOXES} live.openpmd_encoding=v"])
def test_its_fields_arrive_whole(tmp_path, changed):
    with Rig(tmp_path) as rig:
        running = rig.launch(settings={"simulation": {"ranks": RANKS}})
        env = os.environ | {"HEADRACE_RUN": str(rig.directory), "HEADRACE_NODE": "feeder-0"}
        env |= {"HEADRACE_START": "1", "OPENPMD_ADIOS2_PRETEND_ENGINE": "sst"}
        inputs = Path(__file__).with_name("warpx.inputs")
        run(*shlex.split(COMMAND), inputs, *changed.split(), env=env, cwd=tmp_path)
        assert rig.finish(running).totals()["dropped"] == {"no_target": 1}
        series = openpmd_api.Series(str(tmp_path / "diags/file/openpmd_%T.h5"), openpmd_api.Access.read_only)
        pairs = {
            (step, 0, 0): written(series, step, "") | written(series, step + 2, "target/")
            for step in range(0, 20, 2)
        }
        assert pairs[18, 0, 0]["E/x"].shape == (96, 64) and (pairs[18, 0, 0]["E/x"] != 0).mean() > 0.5
        rig.expect("fields", pairs)


def electrons(series, step):
    """By their ids. The cells are counted here from the positions, along the mesh's axes."""
    iteration = series.iterations[step]
    species, mesh = iteration.particles["electrons"], iteration.meshes["rho"]
    fields = {
        f"{record}/{axis}": species[record][axis][:] for record in ("position", "momentum") for axis in "xz"
    }
    fields |= {"momentum/y": species["momentum"]["y"][:]} | {
        name: species[name][:] for name in ("id", "mass")
    }
    series.flush()
    positions = np.stack([fields[f"position/{axis}"] for axis in mesh.axis_labels], 1)
    fields["cell"] = ((positions - mesh.grid_global_offset) // mesh.grid_spacing).astype("i8")
    return {name: values[np.argsort(fields["id"])] for name, values in fields.items()}


@pytest.mark.skipif(not COMMAND, reason="HEADRACE_TEST_WARPX is not set")
@pytest.mark.parametrize(
    ("changed", "by_id"), [("", False), (f"{TWO_BOXES} live.openpmd_encoding=v", False), ("", True)]
)
def test_its_tiles_have_their_particles(tmp_path, changed, by_id):
    """WarpX rounds its momenta anew for each output, so a second run writes the same output to HDF5."""
    kind, tile = "live.adios2_engine.parameters.kinds.fields", (40, 24)
    options = [*changed.split(), "live.write_species=1", f"{kind}.tile=40,24"]
    options += [
        f"{kind}.particles=electrons",
        f"{kind}.take=rho,electrons/momentum,electrons/id,electrons/mass",
    ]
    options += [f"{kind}.match=id", f"{kind}.halo=1", f"{kind}.periodic=true"] * by_id
    with Rig(tmp_path) as rig:
        running = rig.launch(settings={"simulation": {"ranks": RANKS}})
        env = os.environ | {"HEADRACE_RUN": str(rig.directory), "HEADRACE_NODE": "feeder-0"}
        env |= {"HEADRACE_START": "1", "OPENPMD_ADIOS2_PRETEND_ENGINE": "sst"}
        command = [*shlex.split(COMMAND), Path(__file__).with_name("warpx.inputs"), *options]
        run(*command, env=env | {"OMP_NUM_THREADS": "1"}, cwd=tmp_path)
        assert rig.finish(running).totals()["dropped"] == {"no_target": 9}
        as_file = ["live.openpmd_backend=h5", "live.openpmd_encoding=f", "live.file_prefix=diags/again"]
        run(*command, *as_file, env=os.environ | {"OMP_NUM_THREADS": "1"}, cwd=tmp_path)
        series = openpmd_api.Series(str(tmp_path / "diags/again/openpmd_%T.h5"), openpmd_api.Access.read_only)
        samples, rows = rig.samples("fields"), 0
        assert len(samples) == 90
        for sample in samples:
            sides = (
                np.arange(at - by_id, at + n + by_id) for at, n in zip(sample.position, tile, strict=True)
            )
            cells = np.ix_(*map(np.mod, sides, (96, 64)))
            for prefix, step in (("", sample.step), ("target/", sample.step + 2)):
                assert np.array_equal(sample.fields[f"{prefix}rho"], written(series, step, "")["rho"][cells])
                due, within = (
                    electrons(series, step),
                    electrons(series, sample.step if by_id else step)["cell"],
                )
                is_in = ((within >= sample.position) & (within - sample.position < tile)).all(1)
                order = np.argsort(sample.fields[f"{'' if by_id else prefix}electrons/id"])
                rows += len(order)
                for name, values in due.items():
                    assert np.array_equal(sample.fields[f"{prefix}electrons/{name}"][order], values[is_in])
        assert rows > 20 * 12_288
