// Makes the calls to ADIOS2 that its input spells out, through one scratch array.
//
//   begin, end, write (PerformDataWrite), end? (if a step is open), free (unmap the array), ack (answer)
//   put NAME ROWS VALUE (a deferred local block, of 1,024 columns)
//   at NAME SIZE START ROWS VALUE (the same, of a global array of SIZE rows), select (give blocks a memory
//   selection), perform, scalar NAME VALUE, reopen (a new file), series (say that this is openPMD),
//   local NAME VALUE (a local value), cell NAME START VALUE (one of a global array), attribute PATH VALUE,
//   join NAME AXIS ROWS VALUE (a block of an array that is joined along that axis), integer NAME VALUE,
//   io NAME (go on with that IO's engine), close, text PATH VALUE and pair PATH VALUE VALUE (attributes),
//   span NAME VALUE (an array of one cell), leave (let an exit handler close the engine),
//   filled NAME SIZE VALUE (a span with that first value), slab NAME SIZE (a cube's first layer, cell by cell)
#include <adios2.h>
#include <algorithm>
#include <fstream>
#include <iostream>
#include <map>
#include <sys/mman.h>
#include <unistd.h>

adios2::Engine left_open;

int main(int, char **argv) {
    std::atexit([] {
        if (left_open) left_open.Close();
    });
    const size_t columns = 1024, bytes = 1024 * columns * sizeof(float);
    adios2::ADIOS adios(argv[1]);
    adios2::IO io = adios.DeclareIO("output");
    adios2::Engine engine = io.Open("output.bp", adios2::Mode::Write);
    auto *scratch =
        static_cast<float *>(mmap(0, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    bool selects = false;
    std::map<std::string, adios2::Engine> others;
    for (std::string call; std::cin >> call;) {
        if (call == "begin") engine.BeginStep();
        if (call == "end" || (call == "end?" && engine.BetweenStepPairs())) engine.EndStep();
        if (call == "write") engine.PerformDataWrite();
        if (call == "free") munmap(scratch, bytes);
        if (call == "ack") std::cout << 0 << std::endl;
        if (call == "close") engine.Close();
        if (call == "leave") {
            left_open = engine;
            std::exit(0);
        }
        if (call == "select") selects = true;
        if (call == "perform") engine.PerformPuts();
        if (call == "series") io.DefineAttribute<std::string>("/openPMD", "1.1.0");
        if (call == "reopen") {
            engine.Close();
            engine = io.Open("next.bp", adios2::Mode::Write);
        }
        std::string name;
        size_t size, first, rows;
        float value;
        auto defined = [&](auto... dims) {
            auto found = io.InquireVariable<float>(name);
            return found ? found : io.DefineVariable<float>(name, adios2::Dims{dims}...);
        };
        if (call == "scalar" || call == "local") {
            std::cin >> name >> value;
            engine.Put(call == "local" ? defined(adios2::LocalValueDim) : defined(), value);
        }
        if (call == "io") {
            std::cin >> name;
            others[io.Name()] = engine;
            io = others.count(name) ? adios.AtIO(name) : adios.DeclareIO(name);
            engine = others.count(name) ? others[name] : io.Open(name + ".bp", adios2::Mode::Write);
        }
        if (std::string text; call == "text" && std::cin >> name >> text) io.DefineAttribute(name, text);
        if (float pair[2]; call == "pair" && std::cin >> name >> pair[0] >> pair[1])
            io.DefineAttribute(name, pair, 2);
        if (call == "span" && std::cin >> name >> value)
            engine.Put(defined(columns, size_t{0}, size_t{1}))[0] = value;
        if (call == "filled" && std::cin >> name >> size >> value) {
            float *cells = engine.Put(defined(size, size_t{0}, size), true, value).data();
            if (std::count(cells, cells + size, value) != long(size)) std::cerr << "it is not filled";
            std::ifstream maps("/proc/self/maps");
            while (maps >> name && name != "/memfd:headrace-span") {}
            if (maps) std::cerr << "filled lazily";
            if (cells < sbrk(0)) std::cerr << " in the program's heap";
        }
        if (call == "slab" && std::cin >> name >> size) {
            auto cube = io.DefineVariable<float>(name, {size, size, size}, {0, 0, 0}, {1, 1, 1});
            for (size_t at = 0; at < size * size; at++) {
                cube.SetSelection({{0, at / size, at % size}, {1, 1, 1}});
                engine.Put(cube, scratch);
            }
        }
        if (call == "integer") {
            std::cin >> name >> first;
            auto found = io.InquireVariable<size_t>(name);
            engine.Put(found ? found : io.DefineVariable<size_t>(name), first);
        }
        if (call == "cell") {
            std::cin >> name >> first >> value;
            auto cells = defined(columns, size_t{0}, size_t{1});
            cells.SetSelection({{first}, {1}});
            engine.Put(cells, value);
        }
        if (call == "attribute") {
            std::cin >> name >> value;
            io.DefineAttribute<float>(name, value, "", "/", true);
        }
        if (call != "put" && call != "at" && call != "join") continue;
        std::cin >> name;
        adios2::Dims shape, start;
        if (call == "at") {
            std::cin >> size >> first;
            shape = {size, columns};
            start = {first, 0};
        }
        size_t axis = 0;
        if (call == "join") std::cin >> axis;
        std::cin >> rows >> value;
        if (call == "join") (shape = {rows, columns})[axis] = adios2::JoinedDim;
        auto variable = io.InquireVariable<float>(name);
        if (!variable) variable = io.DefineVariable<float>(name, shape, start, {rows, columns});
        if (call == "at") variable.SetShape(shape);
        variable.SetSelection({start, {rows, columns}});
        if (selects) variable.SetMemorySelection({{0, 0}, {1024, columns}});
        std::fill_n(scratch, rows * columns, value);
        engine.Put(variable, scratch);
    }
    engine.Close();
}
