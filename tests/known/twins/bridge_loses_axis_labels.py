"""4014. Through the bridge, a list of strings such as `axisLabels` reads `None`.

Promise: `samples.attributes[field]` has the attributes of an openPMD record. The control has `MarshalMethod=BP`.

Cause: by default, SST sends such a list as one empty string.
"""

import _rig

WRITER = """
import json, os
import numpy as np, openpmd_api as io
options = json.dumps({"adios2": {"engine": {"parameters": json.loads(os.environ["PARAMETERS"])}}})
series = io.Series("sim.sst", io.Access.create_linear, options)
iteration, values = series.snapshots()[0], np.ones((16, 16))
rho = iteration.meshes["rho"]
rho.set_attribute("axisLabels", ["z", "x"])
rho.reset_dataset(io.Dataset(values.dtype, values.shape))
rho[:, :] = values
iteration.close()
series.close()
"""


def check(tmp):
    sst = {"MarshalMethod": "BP"} if _rig.IS_CONTROL else {}
    got = _rig.through_bridge(tmp, WRITER, {"f": {"take": ["rho"]}}, top={"may_block_writer": True}, sst=sst)
    if not got.samples:
        return 2, got.gist()
    labels = got.samples[0]["attributes"]["rho"].get("axisLabels")
    return int(list(labels or ()) != ["z", "x"]), f"axisLabels is {labels!r}"


_rig.main(check)
