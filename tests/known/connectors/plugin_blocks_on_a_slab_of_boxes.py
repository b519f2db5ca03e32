"""The plugin blocks every step for seconds if a rank's boxes form a slab, well within the stated limit of blocks.

Promise: P1 in docs/reference/guarantees.md, "The simulation is never blocked for more than 500 ms a step".
docs/reference/simulation.md gives the limit: "Through the plugin it is about 40,000 blocks".

What happens: a cubic mesh is split among ranks along its first axis, and this rank puts its slab of one variable
as 1 x 160 x 160 = 25,600 small boxes, none of which overlap. Each step then takes about 4 s of processor time,
and no sample arrives. The same number of boxes as 160 x 160 x 1 (the control) takes about 0.2 s of it.

Cause: clients/adios2/overlaps.cpp, `overlapping`, sweeps along the axis on which the *global* array is cut most
finely. All of a slab's boxes have the same start there, so every box is compared with every other, and that
loop never looks at the deadline.
"""

import re

import _rig

WRITER = r"""
#include <adios2.h>
#include <chrono>
#include <cstdio>
#include <ctime>
#include <thread>
#include <vector>

static double now(clockid_t clock) { timespec t; clock_gettime(clock, &t); return t.tv_sec * 1e3 + t.tv_nsec / 1e6; }

int main(int, char **argv) {
    const size_t n = 160, box = 4, size = n * box;
    bool thin_first = argv[2][0] == '0';
    adios2::ADIOS adios(argv[1]);
    adios2::IO io = adios.DeclareIO("output");
    auto rho = io.DefineVariable<float>("rho", {size, size, size}, {0, 0, 0}, {box, box, box});
    std::vector<float> values(box * box * box, 1);
    adios2::Engine engine = io.Open("out.bp", adios2::Mode::Write);
    for (int step = 0; step < 4; step++) {
        double wall = now(CLOCK_MONOTONIC), work = now(CLOCK_THREAD_CPUTIME_ID);
        engine.BeginStep();
        for (size_t i = 0; i < size; i += box)
            for (size_t j = 0; j < size; j += box) {
                rho.SetSelection({thin_first ? adios2::Dims{0, i, j} : adios2::Dims{i, j, 0}, {box, box, box}});
                engine.Put(rho, values.data());
            }
        engine.EndStep();
        std::printf("took %.0f worked %.0f\n", now(CLOCK_MONOTONIC) - wall, now(CLOCK_THREAD_CPUTIME_ID) - work);
        std::this_thread::sleep_for(std::chrono::seconds(2));
    }
    engine.Close();
}
"""


def check(tmp):
    built, writer = _rig.build(tmp, plugin=True), _rig.compile_adios2(tmp, WRITER)
    xml = _rig.plugin_xml(
        tmp / "adios2.xml", output={"kinds.fields.take": "rho", "kinds.fields.tile": "4, 4, 4"}
    )
    got = _rig.run(
        tmp, [writer, xml, 2 if _rig.IS_CONTROL else 0], env={"ADIOS2_PLUGIN_PATH": str(built / "adios2")}
    )
    steps = [(int(a), int(b)) for a, b in re.findall(r"took (\d+) worked (\d+)", got.rank_logs)]
    if len(steps) != 4 or "headrace:" in got.rank_logs:
        return 2, f"the simulation did not run as planned: {got.rank_logs[-300:]} {got.output[-300:]}"
    took, worked = zip(*steps)
    line = f"steps of 25,600 boxes took {took} ms, of which {worked} on the processor; {len(got.samples)} samples arrived"
    return int(max(worked) > 500), line


_rig.main(check)
