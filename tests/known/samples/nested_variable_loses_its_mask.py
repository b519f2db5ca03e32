"""A variable that gives a masked array when it is read, as netCDF4's does, loses its mask two lists deep.

Promised (docs/reference/simulation.md): "An array with masked cells is refused".

What happens: `put(x=[[variable]])` is accepted, and the trainer gets the fill value 9.97e36 as data. The control puts
`[variable]`, which is refused.

Cause: producer/gather.py, `_has_masked_cells` looks in a list's rows only for NumPy's arrays. Such a variable has no mask
until it is read, and NumPy drops it as it reads the list.
"""

import sys

import _common as common

SIMULATION = """
import sys, numpy as np, headrace

class Variable:
    def __array__(self, dtype=None, copy=None):
        return np.ma.masked_greater([1.0, 9.97e36], 1e30)

with headrace.Producer() as out:
    try:
        out.put(0, x=[Variable()] if "control" in sys.argv else [[Variable()]])
    except ValueError as error:
        print(error)
        out.put(0, x=np.ones((1, 2)))
"""


def check(tmp):
    samples, _, _, logs = common.run(tmp, common.python(tmp, "simulate.py", SIMULATION, *sys.argv[1:]))
    if (largest := max((sample["fields"]["x"].max() for sample in samples), default=0)) > 1e30:
        return 1, f"the trainer got {largest:.3g} as data"
    if "masked cells" in logs["rank-0"]:
        return 0, "the put was refused"
    return 2, f"could not tell: {logs}"


common.main(check)
