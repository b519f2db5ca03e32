// One step of the simulation, as the kinds see it: its blocks, its scalars and its attributes.
#pragma once
#include "attributes.h"
#include "blocks.h"
#include "settings.h"

namespace headrace_adios2 {

// A scalar's Puts in the latest step that had any. If they differ, each belongs to one block.
struct ScalarPuts {
    size_t step_id;
    adios2::Dims start; // of the last, if it is a cell of a global array
    std::vector<Scalar> values;
    size_t unlike_first = 0; // how many of them
};

using SingleValues = std::map<std::string, std::shared_ptr<ScalarPuts>>; // by name

// An ADIOS2 step is one, unless it has several openPMD iterations.
struct Frame {
    adios2::IO io;
    const Settings &settings;
    Blocks &blocks;
    const SingleValues &single_values;
    size_t adios2_step;
    std::string iteration; // its path, or empty if this is not openPMD
    bool is_bare = false;  // the rank has put no array in it, and may not have defined any yet
    mutable std::optional<Names> paths{};

    const Names &attribute_paths() const; // of an iteration, only its own
    std::string root(const Kind &kind) const; // what comes before the names of the kind's arrays

    // A single value, or else an attribute. One that differs between blocks needs the block that it is for.
    Scalar scalar(const std::string &name, const Block *block = nullptr) const;
};

} // namespace headrace_adios2
