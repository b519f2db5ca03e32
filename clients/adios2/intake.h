// Turns one kind's blocks of a step into puts: one for each box, with its variables, its origin and the
// scalars.
#pragma once
#include <list>
#include <set>

#include "description.h"
#include "openpmd.h"
#include "parts.h"

namespace headrace_adios2 {

// What the kind calls this variable, or nothing if the kind does not need it.
std::string name_in_kind(adios2::IO io, const std::string &iteration, const Kind &kind,
                         const std::string &variable);

// Where a box of a paired kind lies, whatever a window has moved: the hash of its origin, or its range of rows.
struct Place {
    int64_t first = 0, last = 0;
};

// The arguments of one put.
struct Box {
    std::map<std::string, Block> fields;
    Numbers origin;       // empty if each row is a sample
    int64_t identity = 0; // what it shares with its target, where its origin cannot tell
    Place place;
    int local_axis = -1;    // along which local blocks lie end to end
    int64_t local_rows = 0; // how far it reaches along that
    // A late box is only counted. So it has no fields, if an earlier one has the same shapes.
    const Box *stand_in = nullptr;
};

// What the process remembers of a kind. It outlasts engines, since many programs open a new one for each
// step.
class Intake {
  public:
    // Call for each of the simulation's steps, also if the rank has nothing in it.
    void follow(int64_t step);
    void note_attributes(const Kind &kind, const Frame &frame) { description.note(kind, frame); }

    // Empty if this rank has no block of the kind in this step. The boxes last until the next call.
    // `rank` counts within the simulation, or the ensemble's member.
    std::vector<Box> boxes(const Kind &kind, const Frame &frame, int64_t rank);

    // Whether the step has had a frame before, which this one replaces and does not only add to.
    bool is_again(const Kind &kind, const Frame &frame, const std::vector<Box> &boxes);

    bool is_in_step = false; // whether the latest step has had a Put of the kind

    // For a frame with no array. Other ranks may be doing the step again.
    void note_empty(const Frame &frame);

    // Keeps the boxes from being the targets of steps that were thrown away.
    void join_history(const Kind &kind, const Frame &frame, std::vector<Box> &boxes, bool is_again);

    // For a kind that has had boxes. It points into the kind.
    headrace_declaration declaration(const Kind &kind) const;

  private:
    void begin_again();
    void check_names(const Kind &kind, const Frame &frame, const std::string &root);
    Numbers find_constants(const Kind &kind, const Frame &frame, const std::string &root, const Arrays &arrays);
    void complete(const Kind &kind, const Frame &frame, const std::string &root, Box &box);
    Block repeated(const Scalar &scalar, const Numbers &count);

    bool has_names = false, has_begun = false;
    int64_t latest_step = 0, rewinds = 0; // the C client misses a rewind to steps that have no boxes
    Numbers tile;
    std::vector<Place> places; // of the latest step's boxes
    int64_t local_rows = 0;    // of those boxes together
    Parts parts;
    std::set<std::string> values; // that came with the kind's latest Puts
    bool ends_empty = false, ended_empty = false; // this step and the one before: an IO came again, with no array
    struct Filled {
        Scalar value;
        std::string like; // the array whose blocks' sizes it takes
    };
    std::map<std::string, Filled> constants; // this step's openPMD components that are no arrays
    Description description;
    std::string attributes;
    std::list<Scalar> scalars; // which this step's boxes point to
};

} // namespace headrace_adios2
