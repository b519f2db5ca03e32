#include "attributes.h"

#include <charconv>
#include <cstdio>

namespace headrace_adios2 {

std::string json_of(const std::string &text) {
    std::string json = "\"";
    for (char letter : text) {
        char escaped[8] = {letter};
        if (letter == '"' || letter == '\\' || static_cast<unsigned char>(letter) < ' ')
            std::snprintf(escaped, sizeof escaped, "\\u%04x", letter);
        json += escaped;
    }
    return json + '"';
}

namespace {

using headrace_adios2::json_of;

template <class T> std::string json_of(const std::complex<T> &) { return "?"; }

template <class T> std::string json_of(const T &number) {
    char text[32];
    if constexpr (std::is_integral_v<T>) return std::to_string(number);
    else { // to_chars, unlike printf, ignores the simulation's locale
        std::string json(text, std::to_chars(text, text + sizeof text, static_cast<double>(number)).ptr);
        return json.find_first_of(".e") == json.npos ? json + ".0" : json;
    }
}

template <class T> void read(Attribute &out, const adios2::Attribute<T> &attribute) {
    std::vector<T> values = attribute.Data();
    for (const T &value : values) {
        out.json += (out.json.empty() ? "" : ",") + json_of(value);
        if constexpr (std::is_arithmetic_v<T>) out.numbers.push_back(static_cast<double>(value));
    }
    out.is_real = std::is_floating_point_v<T>;
    if (!attribute.IsValue()) out.json = "[" + out.json + "]";
    if (!hr_is_json_object(("{\"\":" + out.json + "}").c_str())) out.json.clear();
    if constexpr (std::is_same_v<T, std::string>) out.texts = values;
    if (values.size() != 1) return;
    if constexpr (std::is_same_v<T, std::string>) out.text = values[0];
    else if constexpr (std::is_same_v<T, long double>)
        out.scalar = Scalar::of(type_of<double>(), &out.numbers[0]);
    else out.scalar = Scalar::of(type_of<T>(), &values[0]);
}

} // namespace

Attribute::Attribute(adios2::IO io, const std::string &path) {
    const std::string type = io.AttributeType(path);
#define READ(T)                                                                                              \
    if (type == adios2::GetType<T>()) read(*this, io.InquireAttribute<T>(path));
    ADIOS2_FOREACH_ATTRIBUTE_STDTYPE_1ARG(READ)
}

} // namespace headrace_adios2
