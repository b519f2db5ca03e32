// Turns one kind's blocks of a step into puts: one for each box, with its variables, its origin and the
// scalars.
#pragma once
#include <list>
#include <optional>
#include <set>

#include "description.h"
#include "openpmd.h"
#include "sorting.h"

namespace headrace_adios2 {

// What the kind calls this variable, or nothing if the kind does not need it.
std::string name_in_kind(adios2::IO io, const std::string &iteration, const Kind &kind,
                         const std::string &variable);

// The arguments of one put.
struct Box {
    Fields fields;
    Fields particles;     // that lie in it. It has them even with a stand-in.
    Numbers origin;       // empty if each row is a sample
    int64_t identity = 0; // what it shares with its target, where its origin cannot tell
    int local_axis = -1;    // along which local blocks lie end to end
    int64_t local_rows = 0; // how far it reaches along that
    // A late box is only counted. So it has no fields, if an earlier one has the same shapes.
    const Box *stand_in = nullptr;
    // These are for a kind with a domain, which is put in each step.
    bool is_none = false;  // the rank has no block, so this has no fields
    bool is_first = false; // of an attempt at the step
};

// What the process remembers of a kind. It outlasts engines, since many programs open a new one for each
// step.
class Intake {
  public:
    // Call for each of the simulation's steps, also if the rank has nothing in it.
    void follow(int64_t step);
    void note_attributes(const Kind &kind, const Frame &frame) { description.note(kind, frame); }

    // Empty if this rank has no block of the kind in this step: but see `is_none`. They last until the next call.
    // `rank` counts within the simulation, or the ensemble's member.
    std::vector<Box> boxes(const Kind &kind, const Frame &frame, int64_t rank);

    // Whether the latest step has had a Put of this kind, and it is paired. A kind with a domain needs no Put.
    bool is_in_step() const { return parts > 0; }

    // Whether the frame is of an earlier step or, by what `repeated_step` says, another attempt at the latest.
    bool is_again(const Kind &kind, const Frame &frame, int64_t step) const;
    void go_back_to(int64_t step); // what it has had of that step, or later ones, is thrown away
    void note_io(const Frame &frame, bool had_puts) { ios[frame.io.Name()] |= had_puts; }

    // Gives the boxes identities that no thrown-away step's have, nor those of this step's other parts.
    void join_history(const Kind &kind, const Frame &frame, std::vector<Box> &boxes);

    // For a kind that has had boxes. It points into the kind.
    headrace_declaration declaration(const Kind &kind) const;

    // For a kind with a domain, if the rank's first box comes after its first step: its history until then.
    std::optional<History> missed_history() const;

  private:
    void begin_step();
    void join_domain(std::vector<Box> &boxes);
    void check_names(const Kind &kind, const Frame &frame, const std::string &root);
    Numbers find_constants(const Kind &kind, const Frame &frame, const std::string &root, const Arrays &arrays);
    void complete(const Kind &kind, const Frame &frame, const std::string &root, const Arrays &shared, Box &box);
    std::set<std::string> add_particles(const Kind &kind, const Frame &frame, const Arrays &written,
                                        const Numbers &window, std::vector<Box> &boxes);
    Block repeated(const Scalar &scalar, const Numbers &count);

    bool has_names = false, has_begun = false, has_cells_reversed = false;
    int64_t latest_step = 0, rewinds = 0; // the C client misses a rewind to steps that have no boxes
    Numbers tile, domain;
    // Of a kind with a domain, as the C client counts them once there has been a box:
    int64_t attempts = 0;
    History history = {}, earlier_history = {}; // with the present attempt, and without
    // Of the present attempt at the latest step:
    std::map<std::string, bool> ios; // those that have ended a frame, and whether with a Put of the kind
    int64_t parts = 0;               // the frames that had such a Put, if the kind is paired
    int64_t local_rows = 0;          // of their boxes together
    bool has_first_box = false;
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
