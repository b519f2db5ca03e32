// Makes the calls to ADIOS2 that its input spells out, through one scratch array.
//
//   begin, end, write (PerformDataWrite), end? (if a step is open), free (unmap the array), ack (answer)
//   put NAME ROWS VALUE (a deferred local block, of 1,024 columns)
#include <adios2.h>
#include <algorithm>
#include <iostream>
#include <sys/mman.h>

int main(int, char **argv) {
    const size_t columns = 1024, bytes = 1024 * columns * sizeof(float);
    adios2::ADIOS adios(argv[1]);
    adios2::IO io = adios.DeclareIO("output");
    adios2::Engine engine = io.Open("output.bp", adios2::Mode::Write);
    auto *scratch =
        static_cast<float *>(mmap(0, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    for (std::string call; std::cin >> call;) {
        if (call == "begin") engine.BeginStep();
        if (call == "end" || (call == "end?" && engine.BetweenStepPairs())) engine.EndStep();
        if (call == "write") engine.PerformDataWrite();
        if (call == "free") munmap(scratch, bytes);
        if (call == "ack") std::cout << 0 << std::endl;
        if (call != "put") continue;
        std::string name;
        size_t rows;
        float value;
        std::cin >> name >> rows >> value;
        auto variable = io.InquireVariable<float>(name);
        if (!variable) variable = io.DefineVariable<float>(name, {}, {}, {rows, columns});
        variable.SetSelection({{}, {rows, columns}});
        std::fill_n(scratch, rows * columns, value);
        engine.Put(variable, scratch);
    }
    engine.Close();
}
