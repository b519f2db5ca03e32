// Reads an IO's attributes: as numbers, as text, and as the JSON that a kind is declared with.
#pragma once
#include <adios2.h>
#include <map>
#include <optional>

#include "common.h"

namespace headrace_adios2 {

// Each is empty if there is no such attribute, or it is of another sort.
struct Attribute {
    std::optional<Scalar> scalar;
    std::vector<double> numbers;
    std::string text;
    std::string json; // also empty for what JSON cannot hold, such as NaN or a complex number

    Attribute(adios2::IO io, const std::string &path);
};

Names attribute_paths(adios2::IO io);

// The JSON of each attribute, by its owner and then its name.
using Attributes = std::map<std::string, std::map<std::string, std::string>>;

inline const std::string &STREAM = *new std::string("/"); // the owner of those that belong to no field

// Keeps the shortest, as many as a declaration has room for. A program may attach its whole input file.
std::string to_json(const Attributes &attributes);

} // namespace headrace_adios2
