// Blocks of a global array that overlap within a step. A reader of ADIOS2's files sees the value that was put
// last, and so must the trainer.
#pragma once
#include "blocks.h"
#include "settings.h"

namespace headrace_adios2 {

// Each array has a variable's blocks in the order of their Puts. Each takes the values of the later ones, and
// one that lies wholly within another goes. Of a block that overlaps another in part, only the inner
// cells count: a ghost cell is no correction of its neighbour.
void settle_overlaps(Arrays &arrays, const Kind &kind, Blocks &blocks);

// Whether that has anything to do, for a variable that follows none.
bool has_overlaps(const Written &variable, const Kind &kind);

} // namespace headrace_adios2
