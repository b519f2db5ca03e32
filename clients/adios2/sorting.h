// Sorts a species' particles into the boxes that have their cells. A program's blocks of particles need not be
// those of its mesh, in number or in order. journal/particles-in-tiles.md has the choices.
#pragma once
#include "species.h"

namespace headrace_adios2 {

// A box's cells without its ghosts, counted as its `origin` is.
struct Extent {
    Numbers origin, sizes;
};

// Where a mesh's cells lie along one axis of the tile, as openPMD's attributes say.
struct GridAxis {
    std::string label;       // the component of `position` that runs along it
    double corner, spacing;  // in metres
    int64_t first_cell = 0;  // the number of the one that begins at `corner`
    double rounding = 0;     // of those two as they were written, relative to their size
    bool operator==(const GridAxis &other) const {
        return label == other.label && corner == other.corner && spacing == other.spacing;
    }
};

// Of the record at this path, whose arrays have `ndim` axes. One for each of `axes`.
std::vector<GridAxis> grid_of(adios2::IO io, const std::string &record, size_t ndim, const Numbers &axes);

using Fields = std::map<std::string, Block>;

// The species' fields for each box. With a `grid` the cells are worked out, and otherwise they were written.
// A particle that is in no box goes into one all the same, for the feeder to report. If time runs out, all are late.
std::vector<Fields> sort_into_boxes(const Kind &kind, const Frame &frame, const std::string &name,
                                    const Species &species, const std::vector<GridAxis> &grid,
                                    const std::vector<Extent> &boxes);

} // namespace headrace_adios2
