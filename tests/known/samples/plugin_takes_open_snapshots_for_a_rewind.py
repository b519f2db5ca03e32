"""Through the plugin, two `variable_based` openPMD series whose iterations are left open look like rewinds.

Promised: a pair is dropped as `no_target` only if its later step never comes, and `endings()` is true.

What happens: one series has every step, and the other every fifth. The program flushes each iteration, and
leaves it to `snapshots()` to close it as the next opens. The rank is `rewound`, and loses pairs.

Cause: openPMD-api writes such an iteration's number only as it ends the step, by when the other series'
later steps have gone in. The program here makes that library's calls to ADIOS2, since its wheel cannot load
the plugin.

`control` closes each iteration.
"""

import sys

import _common as common

WRITER = """
import sys
import numpy as np
from adios2 import bindings as adios

library, series, numbers = adios.ADIOS(sys.argv[1]), {}, {}
for name in ("often", "rare"):
    io = library.DeclareIO(name)
    io.DefineAttribute("/openPMD", "1.1.0")
    rho = io.DefineVariable("/data/meshes/rho", np.zeros((4, 4)), [4, 4], [0, 0], [4, 4])
    series[name] = io, io.Open(name, adios.Mode.Write), rho

def close_iteration(name):
    if name in numbers:
        io, engine, _ = series[name]
        io.RemoveAttribute("/data/snapshot")
        io.DefineAttribute("/data/snapshot", np.array([numbers.pop(name)]))
        engine.EndStep()

for step in range(21):
    for name in ["often", *["rare"] * (step % 5 == 0)]:
        close_iteration(name)
        _, engine, rho = series[name]
        numbers[name] = step
        engine.BeginStep()
        engine.Put(rho, np.full((4, 4), float(step)), adios.Mode.Sync)
        engine.PerformPuts()
        if "control" in sys.argv:
            close_iteration(name)
for name, (_, engine, _) in series.items():
    close_iteration(name)
    engine.Close()
"""


def check(tmp):
    plugin = {"ADIOS2_PLUGIN_PATH": str(common.build(tmp, plugin=True) / "adios2")}
    ios = {
        name: {f"kinds.{name}.tile": "4, 4", f"kinds.{name}.target_after": every}
        for name, every in [("often", 1), ("rare", 5)]
    }
    writer = common.python(tmp, "writer.py", WRITER, common.plugin_xml(tmp / "io.xml", **ios), *sys.argv[1:])
    samples, ledger, codes, logs = common.run(tmp, writer, plugin)
    if codes != {"rank-0": 0} or not samples:
        return 2, f"could not tell: {logs}"
    endings = list(ledger.endings().values())
    return int(
        len(samples) != 24 or endings != ["finished"]
    ), f"{len(samples)} of 24 pairs arrived; {endings}"


common.main(check)
