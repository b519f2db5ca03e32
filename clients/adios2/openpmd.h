// How openPMD-api lays a series out in ADIOS2's variables and attributes. bridge/openpmd.py reads the same
// layout.
//
// An iteration lies under /data/N, or under /data with its number in the attribute /data/snapshot. A
// component is a variable at its path or, if it is constant, the attribute `value` there.
#pragma once
#include "attributes.h"
#include "blocks.h"
#include "settings.h"

namespace headrace_adios2::openpmd {

bool is_series(adios2::IO io);

// The path of the iteration that has this variable.
std::string iteration_of(const std::string &variable);
std::string latest_iteration(adios2::IO io); // of which it has attributes
int64_t iteration_number(adios2::IO io, const std::string &iteration);

// Empty unless the iteration has its number in its path.
std::optional<int64_t> number_in(const std::string &iteration);

// What comes before the name of each of the kind's components.
std::string root(adios2::IO io, const std::string &iteration, const Kind &kind);
std::string particles_root(adios2::IO io, const std::string &iteration); // likewise, of each species

// What a kind with `particles` calls this path, if that is in one of those species. Else nothing.
std::string in_particles(adios2::IO io, const std::string &iteration, const Kind &kind, const std::string &path);

// False for a group that only an earlier step wrote.
bool is_in_step(adios2::IO io, const std::string &group, size_t adios2_step);

// The paths of the attributes that describe the whole series.
Names series_attributes(const std::string &iteration);

// Whether the kind has this component as a field, and whether it is instead added to a position.
bool is_field(const Kind &kind, const std::string &component);
bool is_offset(const Kind &kind, const std::string &component);
std::string offset_of(const Kind &kind, const std::string &component); // that is added to it, or nothing

struct Constant {
    Scalar value;
    Numbers shape;
};

// Attributes outlive their step, so this is empty for a constant that an earlier step wrote.
std::optional<Constant> constant(adios2::IO io, const std::string &path, size_t adios2_step);

// What is left of a mesh's components if those with one more node lose the last. Empty if they differ by more.
Numbers common_shape(const std::vector<Numbers> &shapes);

// Position plus offset, in SI and double precision, since their units and sizes may differ widely.
Block absolute(adios2::IO io, const std::string &position_path, const Block &position,
               const std::string &offset_path, const Block &offset, Blocks &blocks);

// How many cells a moving mesh is from the coordinates' zero, along each of the axes that are tiled.
Numbers window(adios2::IO io, const std::string &record, size_t ndim, const Numbers &axes);

} // namespace headrace_adios2::openpmd
