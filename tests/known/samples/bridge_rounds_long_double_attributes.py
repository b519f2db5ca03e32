"""Through the bridge, a `long double` attribute arrives rounded to seven digits.

Promised: samples arrive exact, with their units.

What happens: a writer gives `unitSI` as 1.23456789012 in a `long double`. The trainer sees 1.234568. The control
writes a `double`.

Cause: ADIOS2's Python bindings give such an attribute only as text, which they round (bridge/step.py).
"""

import subprocess
import sys

import _common as common

UNIT = 1.23456789012
WRITER = f"""
#include <adios2.h>
int main(int, char **argv) {{
    adios2::ADIOS adios;
    adios2::IO io = adios.DeclareIO("output");
    io.SetEngine("SST");
    io.SetParameters({{{{"NetworkInterface", "lo"}}, {{"DataTransport", "WAN"}}}});
    auto u = io.DefineVariable<double>("u", {{4}}, {{0}}, {{4}});
    io.DefineAttribute<{"double" if "control" in sys.argv else "long double"}>("unitSI", {UNIT}, "u");
    adios2::Engine engine = io.Open(argv[1], adios2::Mode::Write);
    const double values[4] = {{1, 2, 3, 4}};
    for (int step = 0; step < 3; step++) {{
        engine.BeginStep();
        engine.Put(u, values);
        engine.EndStep();
    }}
    engine.Close();
}}
"""
FILE = 'wait_s = 30\n[kinds.fields]\ntake = ["u"]\n[sst]\nNetworkInterface = "lo"\nDataTransport = "WAN"\n'


def check(tmp):
    (tmp / "bridge.toml").write_text(FILE)
    writer = subprocess.Popen([common.compile_adios2(tmp, WRITER), tmp / "sim"])
    try:
        bridge = [sys.executable, "-m", "headrace", "bridge", tmp / "sim", tmp / "bridge.toml"]
        samples, *_ = common.run(tmp, bridge)
    finally:
        writer.kill()
        writer.wait()
    unit = samples[0]["attributes"]["u"]["unitSI"]
    return int(unit != UNIT), f"unitSI was written as {UNIT}, and arrived as {unit}"


common.main(check)
