// Runs a program that programs.py has drawn, from its input, with whichever engine the XML file names.
//
//   drawn XML PREFIX TYPE ORDER
//
//   begin, end, perform (PerformPuts), write (PerformDataWrite), flush, reopen (the next file)
//   close (answer, and exit when the input ends)
//   fill BUFFER BYTES SALT, spans SALT (fill those that are open), scalar MODE VALUE
//   put NAME MODE BUFFER, then the shape, start, count, and the memory's start and count, each after its length
#include <adios2.h>
#include <complex>
#include <cstring>
#include <iostream>
#include <map>

// No two places hold the same, in one buffer or in two.
static void fill(void *memory, size_t bytes, uint64_t salt) {
    for (size_t at = 0; at < bytes; at += 8) {
        uint64_t word = (salt << 32 | at) * 0x9E3779B97F4A7C15;
        word ^= word >> 29;
        std::memcpy(static_cast<char *>(memory) + at, &word, std::min<size_t>(8, bytes - at));
    }
}

static std::istream &operator>>(std::istream &in, adios2::Dims &dims) {
    size_t length;
    in >> length;
    dims.resize(length);
    for (size_t &size : dims) {
        long given;
        in >> given;
        size = given < 0 ? adios2::JoinedDim : static_cast<size_t>(given);
    }
    return in;
}

template <class T> void run(adios2::IO io, const std::string &prefix) {
    int files = 0;
    auto open = [&] { return io.Open(prefix + std::to_string(files++) + ".bp", adios2::Mode::Write); };
    adios2::Engine engine = open();
    std::map<int, std::vector<char>> buffers;
    // With each its cells, since under BP5 a span's size() is that of the variable's span in an earlier step.
    std::vector<std::pair<typename adios2::Variable<T>::Span, size_t>> spans;
    auto scalar = io.DefineVariable<double>("time");
    std::string name, mode;
    auto launch = [&] { return mode == "sync" ? adios2::Mode::Sync : adios2::Mode::Deferred; };
    double time;
    int buffer;
    size_t bytes, salt;
    for (std::string call; std::cin >> call && call != "close";) {
        if (call == "begin") engine.BeginStep();
        if (call == "end") engine.EndStep();
        if (call == "perform") engine.PerformPuts();
        if (call == "write") engine.PerformDataWrite();
        if (call == "flush") engine.Flush();
        if (call == "reopen") {
            engine.Close();
            // BP5 would reuse a variable's spans, which still point to the engine that is gone.
            if (io.EngineType() == "BP5") {
                io.RemoveAllVariables();
                scalar = io.DefineVariable<double>("time");
            }
            engine = open();
        }
        if (call == "fill") {
            std::cin >> buffer >> bytes >> salt;
            buffers[buffer].resize(bytes);
            fill(buffers[buffer].data(), bytes, salt);
        }
        if (call == "spans") {
            std::cin >> salt;
            for (auto &[span, cells] : spans) fill(span.data(), cells * sizeof(T), salt++);
            spans.clear();
        }
        if (call == "scalar") {
            std::cin >> mode >> time;
            engine.Put(scalar, &time, launch());
        }
        if (call != "put") continue;
        adios2::Dims shape, start, count, corner, whole;
        std::cin >> name >> mode >> buffer >> shape >> start >> count >> corner >> whole;
        auto variable = io.InquireVariable<T>(name);
        if (!variable) variable = io.DefineVariable<T>(name, shape, start, count);
        if (!start.empty()) variable.SetShape(shape);
        variable.SetSelection({start, count});
        if (!start.empty()) variable.SetMemorySelection({corner, whole});
        if (mode == "span") spans.emplace_back(engine.Put(variable), count[0] * count[1]);
        else if (mode == "preset") engine.Put(variable, true, T(buffer + 1));
        else engine.Put(variable, reinterpret_cast<const T *>(buffers[buffer].data()), launch());
    }
    engine.Close();
    std::cout << 0 << std::endl;
    while (std::cin >> name) {}
}

int main(int, char **argv) {
    std::string type = argv[3], order = argv[4];
    // BP5 reads a memory selection by the language, whatever order the IO was declared with.
    adios2::ADIOS adios(argv[1], order == "F" ? "Fortran" : "C++");
    adios2::IO io = adios.DeclareIO("output");
    if (type == "f4") run<float>(io, argv[2]);
    if (type == "f8") run<double>(io, argv[2]);
    if (type == "i2") run<int16_t>(io, argv[2]);
    if (type == "c16") run<std::complex<double>>(io, argv[2]);
}
