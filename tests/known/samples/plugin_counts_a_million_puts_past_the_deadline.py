"""With a million Puts in a step, the ADIOS2 plugin holds the step for more than 500 ms, only to count what it drops.

Promised (P1, docs/guides/adios2-and-openpmd.md): with the plugin "the simulation waits at most 500 ms a step". The
plugin accepts 4,096 blocks of each variable, and any number of variables.

A rank of a block-structured code with detailed chemistry writes 3,900 blocks of 8 x 8 x 8 cells for each of 400
variables. The plugin takes over 500 ms of processor time in a step, beyond what ADIOS2's null engine takes.

Cause: every drop is reported, so a block that there is no time to copy is still described and kept (`Engine::put`,
`Blocks::add` in clients/adios2), at about a microsecond each. No deadline bounds that.
"""

import _common as common

WRITER = r"""
#include <adios2.h>
#include <cstdio>
#include <ctime>
#include <unistd.h>
int main(int, char **argv) {
    const size_t blocks = 3900, variables = 400, n = 8;
    adios2::ADIOS adios(argv[1]);
    adios2::IO io = adios.DeclareIO("output");
    std::vector<adios2::Variable<double>> all;
    for (size_t v = 0; v < variables; v++)
        all.push_back(io.DefineVariable<double>("Y" + std::to_string(v), {blocks * n, n, n}, {0, 0, 0}, {n, n, n}));
    std::vector<double> values(n * n * n, 1.0);
    adios2::Engine engine = io.Open("out.bp", adios2::Mode::Write);
    for (int step = 0; step < 4; step++) {
        std::clock_t began = std::clock();
        engine.BeginStep();
        for (auto &variable : all)
            for (size_t b = 0; b < blocks; b++) {
                variable.SetSelection({{b * n, 0, 0}, {n, n, n}});
                engine.Put(variable, values.data());
            }
        engine.EndStep();
        std::printf("%.0f\n", 1e3 * (std::clock() - began) / CLOCKS_PER_SEC);
        sleep(1);
    }
    engine.Close();
}
"""


def check(tmp):
    built, writer = common.build(tmp, plugin=True), common.compile_adios2(tmp, WRITER)
    (tmp / "null.xml").write_text(
        '<adios-config><io name="output"><engine type="NullCore"/></io></adios-config>'
    )
    own_ms = min(map(float, common.shell(writer, tmp / "null.xml", cwd=tmp).split()))
    xml = common.plugin_xml(tmp / "plugin.xml", output={"kinds.fields.tile": "8, 8, 8"})
    _, ledger, _, logs = common.run(tmp, [writer, xml], {"ADIOS2_PLUGIN_PATH": built / "adios2"})
    added_ms = [round(float(line) - own_ms) for line in logs["rank-0"].splitlines() if line.isdecimal()]
    totals = ledger.totals()
    line = (
        f"the plugin added {added_ms} ms of processor time to the steps; "
        f"{totals['used']} of {totals['offered']} samples were used"
    )
    return (2 if len(added_ms) < 4 else int(sorted(added_ms)[1] > 500)), line


common.main(check)
