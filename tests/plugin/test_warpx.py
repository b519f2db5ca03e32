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
