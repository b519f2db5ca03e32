"""The bridge leaves a constant component of complex type out of the samples, without a word.

Promise (docs/guides/adios2-and-openpmd.md): `"E"` takes the fields `E/x`, `E/y` and `E/z`, and a constant component is
"An array full of the constant". What cannot arrive is refused, as in "is not a number with a shape".

What happens: a laser's complex envelope has `E/x` as an array and `E/y` as the constant 0. The samples have only `E/x`,
nothing is logged, and the run exits with 0. The plugin delivers both. In the control the mesh is real.

Cause: SST does not carry a complex attribute, so the component has a `shape` and no `value`. src/headrace/bridge/openpmd.py,
`_components`, knows a constant by its `value` alone.
"""

import _rig

WRITER = f"""
import json, os
import numpy as np, openpmd_api as io
options = json.dumps({{"adios2": {{"engine": {{"parameters": json.loads(os.environ["PARAMETERS"])}}}}}})
series = io.Series("sim.sst", io.Access.create_linear, options)
for step in range(4):
    iteration, values = series.snapshots()[step], np.ones((16, 16), "{"f8" if _rig.IS_CONTROL else "c16"}")
    E = iteration.meshes["E"]
    for axis in "xy":
        E[axis].reset_dataset(io.Dataset(values.dtype, values.shape))
    E["x"][:, :] = values
    E["y"].make_constant(values.dtype.type(0))
    iteration.close()
series.close()
"""


def check(tmp):
    got = _rig.through_bridge(tmp, WRITER, {"f": {"take": ["E"], "tile": [16, 16]}})
    if "E/y" in got.rank_logs and "Traceback" not in got.rank_logs:
        return 0, f"the bridge names the component; {got.gist()}"
    if len(got.samples) != 4:
        return 2, f"{len(got.samples)} of 4 tiles arrived; {got.gist()}"
    lacking = sum("E/y" not in s["fields"] for s in got.samples)
    return int(
        lacking > 0
    ), f"{lacking} of 4 tiles lack E/y, and no log says so; the launcher exits with {got.code}"


_rig.main(check)
