"""N23. `periodic=True` on an axis that is split among ranks fills halos from the rank's own far edge.

Promise: "Bytes, dtype, shape and grouping arrive exact" (docs/reference/guarantees.md); `declare` refuses a halo
that would make up cells at a seam (docs/reference/simulation.md).

What happens: two ranks each have half of a periodic domain of 64 x 32 cells, which hold their own place. They declare
`periodic=True` and their `origin`. Nothing is refused, and every tile at a seam has halo cells from another place.
The control gives `ghosts` along the split axis, as docs/guides/python.md says to.

Cause: `Cut.check_edge` in src/headrace/ring/declaration.py takes `periodic` at its word, even beside an `origin` that is
not 0 along that axis, and `TileAxis.cells` (core/tiles.py) wraps round the array that was put.
"""

import numpy as np
from _rig import IS_CONTROL, main, python, run

SIMULATION = f"""
import numpy as np, headrace

domain = np.arange(64 * 32.0).reshape(64, 32)
with headrace.Producer() as out:
    ghosts, first = int({IS_CONTROL}), 32 * out.rank
    try:
        out.declare("mesh", tile=(16, 16), halo=1, ghosts=(ghosts, 0), periodic=(not ghosts, True), origin=(first, 0))
    except ValueError as error:
        open("refused", "w").write(str(error))
        raise
    for step in range(4):
        out.put(step, kind="mesh", phi=domain[np.arange(first - ghosts, first + 32 + ghosts) % 64])
"""


def check(tmp):
    got = run(tmp, python(tmp, "simulate.py", SIMULATION), "--ranks", 2, env={"KEEP": "phi"}).samples
    if (tmp / "refused").exists():
        return (2 if IS_CONTROL else 0), f"declare refused: {(tmp / 'refused').read_text()}"
    domain, around = np.arange(64 * 32.0).reshape(64, 32), np.arange(-1, 17)
    true = [domain[np.ix_((s["position"][0] + around) % 64, (s["position"][1] + around) % 32)] for s in got]
    wrong = sum((s["fields"]["phi"] != tile).any() for s, tile in zip(got, true))
    return (
        1 if wrong else 0 if got else 2
    ), f"{wrong} of {len(got)} tiles have halo cells from another place"


main(check)
