"""The part of a periodic axis that lies at origin 0 still sends halos from the wrong place (the rest of 4008).

Promise: a halo has its neighbours' values. What happens: two ranks each have 8 of 16 cells. Rank 1 is refused
when it declares, 10 s late; by then rank 0's wrong halos were trained on. Cause: ring/declaration.py,
`check_origin`, cannot tell that part from a whole. The control gives ghosts.
"""

import _rig

RANK = f"""
import time, numpy as np, headrace
with headrace.Producer() as out:
    time.sleep(10 * out.rank)
    ghosts, first = {int(_rig.IS_CONTROL)}, 8 * out.rank
    out.declare("k", tile=(8,), halo=1, ghosts=ghosts, periodic=True, origin=(first,))
    for step in range(1 if out.rank else 60):
        out.put(step, kind="k", u=np.arange(first - ghosts, first + 8 + ghosts) % 16)
        time.sleep(0.2)
"""


def check(tmp):
    got = _rig.run(tmp, _rig.python(tmp, "rank.py", RANK), "--ranks", 2, timeout_s=40)
    own = [s["fields"]["u"].tolist() for s in got.samples if s["rank"] == 0]
    wrong = [u for u in own if u != [15, *range(9)]]
    return (
        int(bool(wrong)) if own else 2
    ), f"{len(wrong)} of rank 0's {len(own)} samples are wrong: {wrong[:1]}"


_rig.main(check)
