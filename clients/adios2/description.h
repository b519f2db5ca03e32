// Decides, step by step, which attributes a kind's samples have. bridge/description.py has the rule.
//
// Ranks whose attributes differ never share a batch. So a rank also follows them through the steps in which
// it has no block, and comes to the same as its neighbours.
#pragma once
#include <set>

#include "frame.h"

namespace headrace_adios2 {

class Description {
  public:
    // Call it for every step.
    void note(const Kind &kind, const Frame &frame);

    // As JSON, for the step that was noted last. It is a Mistake if a unit or the grid has changed.
    const std::string &of_step(const Kind &kind, const Frame &frame, const std::set<std::string> &fields);

  private:
    struct Heard {
        Attribute first;
        std::string other; // the JSON of what it has changed to, or "null"
        size_t noted_in = 0;
        bool is_given = false; // to a sample
        bool is_dropped = false; // it is named like a unit, but has changed and is not this kind's
    };
    using Key = std::pair<std::string, std::string>; // an attribute's owner, and its name

    void note(adios2::IO io, const std::string &path, const std::string &owner, const std::string &name);
    void check_unit(const std::string &owner, const std::string &name, const Heard &unit) const;
    void write_shortest(const Kind &kind, const std::set<std::string> &owners);
    void tell(const Kind &kind, const char *before, const std::set<Key> &keys, const char *after);

    std::map<std::string, std::map<std::string, Heard>> heard; // by owner, as it was written
    std::map<Key, std::string> wanted;                         // in the latest step, by a sample's owners
    std::string json;                                          // of those that have room
    std::set<std::string> variables; // with attributes, which stay if a program removes them
    std::set<Key> told;
    size_t steps = 0, additions = 0, notices = 0;
};

} // namespace headrace_adios2
