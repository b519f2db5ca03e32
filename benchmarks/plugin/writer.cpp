// A rank of a block-structured code with detailed chemistry. It prints each step's processor time, in ms.
#include <adios2.h>
#include <cstdio>
#include <ctime>
#include <unistd.h>

int main(int, char **argv) {
    const size_t variables = std::stoul(argv[1]), blocks = 3900, n = 8;
    adios2::ADIOS adios;
    adios2::IO io = adios.DeclareIO("output");
    io.SetEngine(argv[3] ? "plugin" : "NullCore");
    if (argv[3])
        io.SetParameters({{"PluginName", "headrace"}, {"PluginLibrary", argv[3]}, {"kinds.fields.tile", "8, 8, 8"}});
    std::vector<adios2::Variable<double>> all;
    for (size_t v = 0; v < variables; v++)
        all.push_back(io.DefineVariable<double>("Y" + std::to_string(v), {blocks * n, n, n}, {0, 0, 0}, {n, n, n}));
    std::vector<double> values(n * n * n, 1.0);
    adios2::Engine engine = io.Open("out.bp", adios2::Mode::Write);
    for (int step = 0; step < std::stoi(argv[2]); step++) {
        std::clock_t began = std::clock();
        engine.BeginStep();
        for (auto &variable : all)
            for (size_t b = 0; b < blocks; b++) {
                variable.SetSelection({{b * n, 0, 0}, {n, n, n}});
                engine.Put(variable, values.data());
            }
        engine.EndStep();
        std::printf("%.0f\n", 1e3 * static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC);
        usleep(300000);
    }
    engine.Close();
}
