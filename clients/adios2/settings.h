// The engine's parameters, from ADIOS2's XML file or openPMD's JSON. docs/guides/adios2-and-openpmd.md
// explains each.
#pragma once
#include <map>
#include <tuple>

#include "common.h"

namespace headrace_adios2 {

struct Kind {
    std::string name, species, match;
    Names take, scalars;
    std::map<std::string, std::string> rename;
    bool optional = false, moving = false, local = false, repeats_edge = false;
    Numbers tile, axes, halo, ghosts, periodic; // the last three have a value for each axis of the tile
    int64_t bunch = 0, target_after = 0, targets = 0;
    bool has_domain = false;
    Numbers domain; // empty for `global`, which takes the arrays' shape
    int64_t coarsen = 1;
    Names shared;             // arrays that each sample gets whole
    std::string shared_fields; // their names after renaming, as the C client takes them
    std::string weight;       // the scalar that says what a box weighs
    int64_t max_weight = 0;
    // Species that each tile carries: openPMD's by their names, and any other by the array of its cells, as "e/cell".
    Names particles;
    std::string cells_fields; // as the C client takes them
    bool skips_empty = false; // the user's word that a rank with no Put of a species has no particles

    auto cut() const {
        return std::tie(tile, axes, halo, ghosts, periodic, repeats_edge, bunch, target_after, targets, match,
                        has_domain, domain, coarsen, shared_fields, max_weight, cells_fields);
    }

    // `E` takes `E` itself, and `E/x`, `E/y` and so on. With no `take`, every array is taken.
    // Of a species in `particles` it is what `take` names and where they are, or all if `take` names nothing.
    bool takes(const std::string &array) const;
    std::string species_of(const std::string &array) const; // of `particles`, or nothing
    std::string cells_of(const std::string &its_species) const;
    bool shares(const std::string &array) const;
    bool shares_field(const std::string &field) const; // by its name after renaming
    std::string renamed(const std::string &field) const;
};

bool is_under(const std::string &array, const std::string &wanted);

// What it means if a step's number comes again, in a later ADIOS2 step or in another IO.
enum class Repeat {
    untold,  // an IO that brings a paired kind again begins another attempt. Anything else is a mistake.
    attempt, // always another attempt
    part,    // never: each adds to the step
    by_io,   // another attempt if it is the same IO, and else a further part
};

struct Settings {
    std::vector<Kind> kinds; // those with a domain first, since other ranks need their boxes
    std::string step; // the variable that holds the simulation's step, or empty to count
    Repeat repeated_step = Repeat::untold;
    bool members_finish = false; // a driver goes on to another member only once this one has ended well
    bool may_count = false;      // the user's word that the program never goes back
    int64_t reserve_mb = 0;
    bool keep_flushed = false; // the program returns to openPMD iterations, so none ends before its step

    Settings() = default;
    explicit Settings(const std::map<std::string, std::string> &parameters);

    // Whether the variable is the step, or one of a kind's scalars.
    bool brings_as_scalar(const Kind &kind, const std::string &variable) const; // or as its samples' step
    bool is_scalar(const std::string &variable) const;
};

} // namespace headrace_adios2
