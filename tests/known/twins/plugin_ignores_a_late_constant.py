"""Through the plugin, a constant component that the first iteration lacks is ignored for good, so positions are wrong.

Promise (docs/guides/adios2-and-openpmd.md): of `position` and `positionOffset` the trainer gets "Their sum as
`position`, in float64 and SI", and a constant component is "An array full of the constant"; through the plugin "As
from the bridge".

What happens: the writer adds a constant `positionOffset` from iteration 2 on, when its window begins to move. The
plugin goes on giving the bare `position`: 1.0 where the particle is at 21.0, 31.0 and so on, and the run exits with
0. The bridge gives the sums. Any other late constant is left out without a word, where the bridge stops with an
error. In the control the offset is there from the start, as 0.

Cause: clients/adios2/intake.cpp, `Intake::boxes`, fills `components` only in the kind's first step.
"""

import _rig

WRITER = (
    _rig.OPENPMD
    + f"""
for step, iteration in iterations(6):
    iteration.store("particles/e/position/x", np.ones(16))
    if step >= 2 or {_rig.IS_CONTROL}:
        iteration.make_constant("particles/e/positionOffset/x", 10 * step * (step >= 2), (16,))
"""
)


def check(tmp):
    got = _rig.through_plugin(tmp, WRITER, {"p": {"species": "e", "bunch": 16}})
    if got.code is None or not got.samples:
        return 2, f"nothing arrived; {got.gist()}"
    found = sorted((s["step"], float(s["fields"]["position/x"][0])) for s in got.samples)
    wrong = [(step, x) for step, x in found if x != 1 + 10 * step * (step >= 2)]
    return int(bool(wrong)), (
        f"{len(wrong)} of {len(found)} bunches have a wrong position, as (step, x) {wrong}; "
        f"the launcher exits with {got.code}"
    )


_rig.main(check)
