// Turns one kind's blocks of a step into puts: one for each box, with its variables, its origin and the
// scalars.
#pragma once
#include <list>
#include <set>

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

// One step of the simulation. An ADIOS2 step is one, unless it has several openPMD iterations.
struct Frame {
    adios2::IO io;
    const Settings &settings;
    Blocks &blocks;
    const SingleValues &single_values;
    size_t adios2_step;
    std::string iteration; // its path, or empty if this is not openPMD

    // A single value, or else an attribute. One that differs between blocks needs the block that it is for.
    Scalar scalar(const std::string &name, const Block *block = nullptr) const;
};

// What the kind calls this variable, or nothing if the kind does not need it.
std::string name_in_kind(adios2::IO io, const std::string &iteration, const Kind &kind,
                         const std::string &variable);

// The arguments of one put.
struct Box {
    std::map<std::string, Block> fields;
    Numbers origin;       // empty if each row is a sample
    int64_t identity = 0; // what it shares with its target, where its origin cannot tell
    // A late box is only counted. So it has no fields, if an earlier one has the same shapes.
    const Box *stand_in = nullptr;
};

// What the process remembers of a kind. It outlasts engines, since many programs open a new one for each
// step.
class Intake {
  public:
    // Call for each of the simulation's steps, also if the rank has nothing in it.
    void follow(int64_t step);

    // Empty if this rank has no block of the kind in this step. The boxes last until the next call.
    // `rank` counts within the simulation, or the ensemble's member.
    std::vector<Box> boxes(const Kind &kind, const Frame &frame, int64_t rank);

    // For a kind that has had boxes. It points into the kind.
    headrace_declaration declaration(const Kind &kind) const;

  private:
    void check_names(const Kind &kind, const Frame &frame, const std::string &root);
    void learn_attributes(const Kind &kind, const Frame &frame, const std::string &root, const Box &box);
    void check_units(const Frame &frame, const std::string &root) const;
    void complete(const Kind &kind, const Frame &frame, const std::string &root, Box &box);
    Block repeated(const Scalar &scalar, const Numbers &count);

    bool has_names = false, has_begun = false;
    int64_t latest_step = 0, rewinds = 0; // the C client misses a rewind to steps that have no boxes
    Numbers tile;
    std::set<std::string> components; // of openPMD, any of which may be constant in a step
    std::string attributes;
    // The JSON of attributes that must not change, by their path in the kind, or the stream's by name.
    std::map<std::string, std::string> units, stream_units;
    std::list<Scalar> scalars; // which this step's boxes point to
};

} // namespace headrace_adios2
