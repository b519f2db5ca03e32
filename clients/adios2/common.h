// What the plugin's files share: the C client, mistakes, and the types of numbers.
#pragma once
#include <complex>
#include <cstdint>
#include <cstring>
#include <set>
#include <stdexcept>
#include <string>
#include <vector>

extern "C" {
#include "copy.h"
#include "errands.h"
#include "gathered.h"
#include "stopwatch.h"
#include "text.h"
}

namespace headrace_adios2 {

using Numbers = std::vector<int64_t>;
using Names = std::vector<std::string>;

// The configuration does not fit what the simulation writes. The message names the fix. Like every exception,
// it is caught in engine.cpp, before it could reach the simulation.
struct Mistake : std::runtime_error {
    using std::runtime_error::runtime_error;
};

inline std::string quoted(const std::string &name) { return "'" + name + "'"; }
inline bool starts_with(const std::string &text, const std::string &start) { return !text.rfind(start, 0); }

inline std::string listed(const std::set<std::string> &names) {
    constexpr size_t MOST_NAMED = 20;
    std::string text;
    size_t count = 0;
    for (const std::string &name : names)
        if (count++ < MOST_NAMED) text += (text.empty() ? "" : ", ") + quoted(name);
    return count > MOST_NAMED ? text + " and more" : count ? text : "nothing";
}

// The record's name, for one of its components.
inline std::string record_of(const std::string &component) { return component.substr(0, component.find('/')); }

struct Type {
    const char *dtype = nullptr; // NULL for text and long double, which no sample can hold
    int64_t bytes = 0;
    double (*as_double)(const char *) = nullptr;   // for real numbers and integers
    int64_t (*as_integer)(const char *) = nullptr; // for integers
};

template <class To, class From> To convert(const char *bytes) {
    From number;
    std::memcpy(&number, bytes, sizeof number);
    return static_cast<To>(number);
}

template <class T> Type type_of() {
    constexpr int64_t bytes = sizeof(T);
    if constexpr (std::is_integral_v<T>) {
        const char *const dtypes[][4] = {{HEADRACE_UINT8, HEADRACE_UINT16, HEADRACE_UINT32, HEADRACE_UINT64},
                                         {HEADRACE_INT8, HEADRACE_INT16, HEADRACE_INT32, HEADRACE_INT64}};
        return {dtypes[std::is_signed_v<T>][__builtin_ctz(bytes)], bytes, convert<double, T>,
                convert<int64_t, T>};
    }
    if constexpr (std::is_same_v<T, float>) return {HEADRACE_FLOAT32, bytes, convert<double, T>};
    if constexpr (std::is_same_v<T, double>) return {HEADRACE_FLOAT64, bytes, convert<double, T>};
    if constexpr (std::is_same_v<T, std::complex<float>>) return {HEADRACE_COMPLEX64, bytes};
    if constexpr (std::is_same_v<T, std::complex<double>>) return {HEADRACE_COMPLEX128, bytes};
    return {nullptr, bytes};
}

// One number, of any type that a sample can hold.
struct Scalar {
    Type type;
    char bytes[sizeof(std::complex<double>)];

    static Scalar of(const Type &type, const void *number) {
        Scalar scalar{type, {}};
        std::memcpy(scalar.bytes, number, static_cast<size_t>(type.bytes));
        return scalar;
    }
};

} // namespace headrace_adios2
