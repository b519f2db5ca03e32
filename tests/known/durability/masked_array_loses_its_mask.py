"""`put` takes a masked array without a word, and the trainer is given the values that lay under the mask as data.

Promised (guarantees): each sample "arrives exact to the bit"; "a wrong argument raises at once". One sentence of
reference/simulation.md admits that "a masked array loses its mask"; neither page of guarantees does, and nothing warns.

What happens: a field has its land cells masked, over netCDF's fill value of 9.97e36, as netCDF4 returns every such variable.
`put` raises nothing, warns of nothing, and keeps every sample. The trainer gets the fill value as an ordinary number, with no
mask and no field that has one. Refusing the array, warning, filling with NaN or sending the mask would each do.

Cause: producer/gather.py, `as_array`, calls `np.asarray`, which drops the mask.

With `control`, the masked cells are filled with NaN before the put.
"""

import sys
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "samples"))
from _common import main, python, run

FILL = 9.969209968386869e36
SIMULATION = f"""
import sys, time, warnings
import numpy as np
import headrace

values = np.ones((32, 8), "f4")
values[:, :2] = {FILL}
field = np.ma.masked_equal(values, values[0, 0])
with headrace.Producer() as out, warnings.catch_warnings(record=True) as warned:
    warnings.simplefilter("always")
    for step in range(20):
        out.put(step, other=np.ones((32, 1), "f4"), kind="other")
        try:
            out.put(step, temperature=field.filled(np.nan) if "control" in sys.argv else field, kind="ocean")
        except (headrace.HeadraceError, TypeError, ValueError) as error:
            print("refused:", error)
        time.sleep(0.05)
    for warning in warned:
        print("warned:", warning.message)
"""


def check(tmp):
    samples, _, codes, logs = run(tmp, python(tmp, "simulate.py", SIMULATION, *sys.argv[1:]))
    if any(codes.values()) or not samples:
        return 2, f"could not tell: the ranks exited with {codes}"
    if any("mask" in log.lower() or "refused:" in log for log in logs.values()):
        return 0, "Right: the simulation was told"
    ocean = [s["fields"] for s in samples if s["kind"] == "ocean"]
    bare = [
        fields for fields in ocean if len(fields) == 1 and (fields["temperature"] == np.float32(FILL)).any()
    ]
    if not bare:
        return 0, f"Right: none of {len(ocean)} samples had a masked value as data"
    return (
        1,
        f"BUG: with no error or warning, {len(bare)} of {len(ocean)} samples were trained on as {bare[0]['temperature'][:4]}..., with no mask",
    )


main(check)
