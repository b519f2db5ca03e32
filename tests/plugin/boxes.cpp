// Writes the boxes that its input has, as blocks of global arrays.
//
//   boxes XML ORDER
//
//   end (the step, and answer), integer NAME VALUE, real NAME VALUE
//   series (say that this is openPMD), attribute PATH INTEGER, time PATH REAL (an attribute too)
//   reals PATH LENGTH VALUES, texts PATH LENGTH VALUES (attributes), define NAME TYPE and dimensions as for put
//   put NAME TYPE, then the shape, start and count, each after its length; and after one space, the values' bytes
#include <adios2.h>
#include <complex>
#include <iostream>

static adios2::Dims read_dims() {
    size_t length;
    std::cin >> length;
    adios2::Dims dims(length);
    for (size_t &size : dims) std::cin >> size;
    return dims;
}

template <class T> void put(adios2::IO io, adios2::Engine engine, const std::string &name) { // or only defines it
    adios2::Dims shape = read_dims(), start = read_dims(), count = read_dims();
    auto variable = io.InquireVariable<T>(name);
    if (!variable) variable = io.DefineVariable<T>(name, shape, start, count);
    if (!shape.empty()) variable.SetShape(shape);
    variable.SetSelection({start, count});
    if (!engine) return;
    std::vector<T> values(variable.SelectionSize() + 1);
    std::cin.ignore().read(reinterpret_cast<char *>(values.data()), (values.size() - 1) * sizeof(T));
    engine.Put(variable, values.data(), adios2::Mode::Sync);
}

template <class T> void put_value(adios2::IO io, adios2::Engine engine, const std::string &name) {
    T value;
    std::cin >> value;
    auto variable = io.InquireVariable<T>(name);
    engine.Put(variable ? variable : io.DefineVariable<T>(name), value);
}

template <class T> void define(adios2::IO io, const std::string &path) {
    T value;
    std::cin >> value;
    io.DefineAttribute<T>(path, value, "", "/", true);
}

template <class T> void define_list(adios2::IO io, const std::string &path) {
    size_t length;
    std::cin >> length;
    std::vector<T> values(length);
    for (T &value : values) std::cin >> value;
    io.DefineAttribute<T>(path, values.data(), length, "", "/", true);
}

int main(int, char **argv) {
    std::ios::sync_with_stdio(false);
    adios2::ADIOS adios(argv[1], argv[2] == std::string("F") ? "Fortran" : "C++");
    adios2::IO io = adios.DeclareIO("output");
    adios2::Engine engine = io.Open("output.bp", adios2::Mode::Write);
    std::cout << "open" << std::endl;
    for (std::string call, name, type; std::cin >> call;) {
        if (call == "end") {
            engine.EndStep();
            std::cout << "ended" << std::endl;
        }
        if (call == "series") io.DefineAttribute<std::string>("/openPMD", "1.1.0");
        if (call == "end" || call == "series") continue;
        std::cin >> name;
        if (call == "attribute") define<int64_t>(io, name);
        if (call == "time") define<double>(io, name);
        if (call == "integer") put_value<int64_t>(io, engine, name);
        if (call == "real") put_value<double>(io, engine, name);
        if (call == "reals") define_list<double>(io, name);
        if (call == "texts") define_list<std::string>(io, name);
        if (call != "put" && call != "define") continue;
        adios2::Engine to = call == "put" ? engine : adios2::Engine();
        std::cin >> type;
        if (type == "f4") put<float>(io, to, name);
        if (type == "f8") put<double>(io, to, name);
        if (type == "c8") put<std::complex<float>>(io, to, name);
        if (type == "i8") put<int64_t>(io, to, name);
        if (type == "i4") put<int32_t>(io, to, name);
        if (type == "u1") put<uint8_t>(io, to, name);
    }
    engine.Close();
}
