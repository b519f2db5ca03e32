// One species of particles as a rank has written it in a step, for a kind whose tiles carry their particles.
//
// A rank with no particles must still give their fields, with no rows. So the fields are those that the IO has
// defined, and not only those that have blocks.
#pragma once
#include "frame.h"

namespace headrace_adios2 {

struct Column {
    Type type;
    Numbers row;               // its shape
    std::vector<Block> blocks; // as many as the species' other columns have, and with the same rows
};

class Species {
  public:
    // `written` has the step's blocks of all of the kind's species, by their names in the kind.
    Species(const Kind &kind, const Frame &frame, const std::string &name, const Arrays &written);

    std::map<std::string, Column> columns; // by their names in the kind
    Numbers block_rows;
    int64_t rows = 0;
    double rounding = 0; // of openPMD's positions as they were written, relative to their size

  private:
    void add_written(const Arrays &written);
    void add_constants();
    void add_defined();
    void add_offsets();
    bool has(const std::string &field) const { return kind.species_of(field) == name && kind.takes(field); }

    const Kind &kind;
    const Frame &frame;
    std::string name, root;
};

} // namespace headrace_adios2
