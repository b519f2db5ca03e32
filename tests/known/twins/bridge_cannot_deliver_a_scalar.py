"""The guide sends a simulation whose scalars are written by one rank to the bridge, which has no way to deliver any.

Promise (docs/guides/adios2-and-openpmd.md): the bridge is for the case that "a step's number or scalars are written by
one rank only".

What happens: the guide's `heat.py` writes `T` and `time`. `scalars = ["time"]` is refused as an unknown key;
`take = ["T", "time"]` is refused with "take only arrays"; and with no `take` the time is left out. openPMD's `time`
does not arrive either. So no sample has its time. The control gives `scalars` to the plugin, which delivers it.

Cause: src/headrace/bridge/settings.py, `Kind`, has no `scalars`, and bridge/step.py, `Step.array`, refuses single values.
"""

from pathlib import Path

import _rig

WRITER = (
    _rig.OPENING
    + """
with adios2.Stream(io, "sim", "w") as stream:
    for step in range(6):
        stream.begin_step()
        stream.write("T", np.ones((16, 16), "f4"), [16, 16], [0, 0], [16, 16])
        stream.write("time", 0.5 * step)
        stream.end_step()
"""
)
WAYS = {"take": ["T"], "scalars": ["time"]}, {"take": ["T", "time"]}, {}


def check(tmp):
    if "or scalars are written by one rank only" not in Path("docs/guides/adios2-and-openpmd.md").read_text():
        return 0, "the guide no longer offers the bridge for scalars"
    route, arrived = _rig.through_plugin if _rig.IS_CONTROL else _rig.through_bridge, []
    for way in WAYS:
        got = route(tmp, WRITER, {"f": way | {"tile": [16, 16]}})
        arrived.append(len(got.samples))
        if sum(bool(s["fields"].get("time") == 0.5 * s["step"]) for s in got.samples) == 6:
            return 0, f"with {way}, all 6 tiles have their time"
    if not any(arrived):
        return 2, f"nothing arrived; {got.gist()}"
    return (
        1,
        f"with `scalars`, with `take` and with neither, {arrived} of 6 tiles arrived, and none has its time",
    )


_rig.main(check)
