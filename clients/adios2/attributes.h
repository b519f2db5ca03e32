// Reads an IO's attributes: as numbers, as text, and as the JSON that a kind is declared with.
#pragma once
#include <adios2.h>
#include <optional>

#include "common.h"

namespace headrace_adios2 {

// Each is empty if there is no such attribute, or it is of another sort.
struct Attribute {
    std::optional<Scalar> scalar;
    std::vector<double> numbers;
    bool is_real = false; // they are no integers
    std::string text;
    Names texts; // also of a list
    std::string json; // also empty for what JSON cannot hold, such as NaN or a complex number

    Attribute(adios2::IO io, const std::string &path);
};

std::string json_of(const std::string &text);

} // namespace headrace_adios2
