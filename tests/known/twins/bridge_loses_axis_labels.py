"""Known fault N25: through the bridge, a list of strings such as `axisLabels` does not arrive.

Promise (docs/guides/adios2-and-openpmd.md, "Units"): `samples.attributes[field]` has the attributes of the openPMD
component and its record. The guide admits: "A list of strings, such as `axisLabels`, does not arrive, because SST loses it."

What happens: a mesh has the labels z and x. The trainer's attributes have none, just as if the writer had set none, and no
log says so. SST gives the reader one empty string, so a bridge can know that something was lost; it is enough here if
its log names the attribute. The other half of N25, a `long double` with six digits, no longer shows, and is checked too.
The control writes the labels as one string.

Cause: src/headrace/bridge/step.py, `_plain`, drops the empty string in silence.
"""

import _rig

WRITER = f"""
import json, os
import numpy as np, openpmd_api as io
options = json.dumps({{"adios2": {{"engine": {{"parameters": json.loads(os.environ["PARAMETERS"])}}}}}})
series = io.Series("sim.sst", io.Access.create_linear, options)
for step in range(3):
    iteration, values = series.snapshots()[step], np.ones((16, 16))
    rho = iteration.meshes["rho"]
    rho.set_attribute("axisLabels", {"zx" if _rig.IS_CONTROL else ["z", "x"]!r})
    rho.set_attribute("third", np.longdouble(1) / 3)
    rho.reset_dataset(io.Dataset(values.dtype, values.shape))
    rho[:, :] = values
    iteration.close()
series.close()
"""


def check(tmp):
    got = _rig.through_bridge(tmp, WRITER, {"f": {"take": ["rho"]}})
    if len(got.samples) != 3:
        return 2, f"{len(got.samples)} of 3 samples arrived; {got.gist()}"
    heard = got.samples[0]["attributes"]["rho"]
    labels, third, is_logged = heard.get("axisLabels"), heard.get("third"), "axisLabels" in got.rank_logs
    is_right = third == 1 / 3 and (list(labels or ()) == ["z", "x"] or is_logged)
    return int(
        not is_right
    ), f"axisLabels is {labels!r}, and is named in a log: {is_logged}; a long double third is {third!r}"


_rig.main(check)
