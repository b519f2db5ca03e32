"""Through the plugin, each rank's block of a joined array claims to lie at the array's start.

Promised (`Producer.declare`): a tile has its own position.

What happens: two ranks each add one row to an array that ADIOS2 joins along its first axis. Both rows are
trained on with the position (0, 0), where ADIOS2's readers have one at (0, 0) and the other at (1, 0).

Cause: a block's place depends on the sizes of the lower ranks' blocks, and the plugin waits for no other
rank. So `match_blocks` in clients/adios2/intake.cpp counts from the rank's own first block.

`control` writes a global array instead.
"""

import sys

import _common as common

WRITER = """
#include <adios2.h>
#include <cstdlib>
int main(int, char **argv) {
    size_t rank = std::atoi(std::getenv("HEADRACE_RANK"));
    adios2::ADIOS adios(argv[1]);
    adios2::IO io = adios.DeclareIO("output");
    auto u = std::string(argv[2]) == "joined" ? io.DefineVariable<float>("u", {adios2::JoinedDim, 4}, {}, {1, 4})
                                              : io.DefineVariable<float>("u", {2, 4}, {rank, 0}, {1, 4});
    adios2::Engine engine = io.Open("output.bp", adios2::Mode::Write);
    std::vector<float> row(4, rank);  // so that a sample shows which row it is
    engine.BeginStep();
    engine.Put(u, row.data());
    engine.EndStep();
    engine.Close();
}
"""


def check(tmp):
    plugin = {"ADIOS2_PLUGIN_PATH": str(common.build(tmp, plugin=True) / "adios2")}
    xml = common.plugin_xml(tmp / "adios2.xml", output={"kinds.k.take": "u", "kinds.k.tile": "1, 4"})
    writer = [common.compile_adios2(tmp, WRITER), xml, "global" if "control" in sys.argv else "joined"]
    samples, _, _, logs = common.run(tmp, writer, plugin, ranks=2)
    places = {int(sample["fields"]["u"].max()): sample["position"] for sample in samples}
    if len(places) < 2 and not any("headrace:" in log for log in logs.values()):
        return 2, f"could not tell: only {places} arrived, and nothing was refused"
    return int(
        any(place != (row, 0) for row, place in places.items())
    ), f"the rows had the positions {places}"


common.main(check)
