#include "sorting.h"

#include <algorithm>
#include <array>
#include <cfloat>
#include <cmath>
#include <numeric>
#include <unordered_map>

#include "internals.h"

namespace headrace_adios2 {
namespace {

constexpr int64_t ROWS_AT_ONCE = 1 << 12; // between two looks at the clock
constexpr double ROUNDINGS = 8;           // that may lie between the simulation's cell and ours
constexpr double FARTHEST_CELL = 0x1p60;  // also that of a position which is no number

using Cell = std::array<int64_t, HEADRACE_MAX_AXES>;

// Finds the box that has a cell. Each is listed in the cubes that it touches, which are larger than any box.
class BoxFinder {
  public:
    static constexpr int64_t NONE = -1;

    explicit BoxFinder(const std::vector<Extent> &its_boxes) : boxes(its_boxes), axes(boxes[0].origin.size()) {
        for (const Extent &box : boxes)
            for (size_t axis = 0; axis < axes; axis++)
                while (box.sizes[axis] > int64_t{1} << bits[axis]) bits[axis]++;
        for (size_t at = boxes.size(); at--;)
            for (size_t corner = 0; corner < size_t{1} << axes; corner++) {
                Cell cell;
                for (size_t axis = 0; axis < axes; axis++)
                    cell[axis] = boxes[at].origin[axis] + (corner >> axis & 1 ? boxes[at].sizes[axis] - 1 : 0);
                std::vector<size_t> &listed = by_cube[cube_of(cell)];
                if (listed.empty() || listed.back() != at) listed.push_back(at);
            }
    }

    // Where boxes share their edge nodes, a cell is that box's in which its node is on the fewest far edges.
    int64_t find(const Cell &cell) {
        if (uint64_t cube = cube_of(cell); !near || cube != near_cube) {
            auto found = by_cube.find(near_cube = cube);
            near = found == by_cube.end() ? nullptr : &found->second;
            if (!near) return NONE;
        }
        int64_t best = NONE;
        size_t fewest = axes + 1;
        for (size_t at : *near) {
            if (!has(boxes[at], cell)) continue;
            size_t edges = far_edges(boxes[at], cell);
            if (!edges) return static_cast<int64_t>(at);
            if (edges < fewest) fewest = edges, best = static_cast<int64_t>(at);
        }
        return best;
    }

    // Among the cells that have, along each axis, the number of `low` or of `high`. It sets `cell` if it finds one.
    int64_t find_between(const Cell &low, const Cell &high, Cell &cell) {
        for (size_t corner = 0; corner < size_t{1} << axes; corner++) {
            Cell other{};
            for (size_t axis = 0; axis < axes; axis++) other[axis] = corner >> axis & 1 ? high[axis] : low[axis];
            if (int64_t box = find(other); box != NONE) return cell = other, box;
        }
        return NONE;
    }

  private:
    uint64_t cube_of(const Cell &cell) const { // two may have the same, which only makes a longer list
        uint64_t key = 0;
        for (size_t axis = 0; axis < axes; axis++) key = key * 1000003 + static_cast<uint64_t>(cell[axis] >> bits[axis]);
        return key;
    }

    bool has(const Extent &box, const Cell &cell) const {
        bool is_in = true;
        for (size_t axis = 0; axis < axes; axis++)
            is_in &= cell[axis] >= box.origin[axis] && cell[axis] < box.origin[axis] + box.sizes[axis];
        return is_in;
    }

    size_t far_edges(const Extent &box, const Cell &cell) const {
        size_t edges = 0;
        for (size_t axis = 0; axis < axes; axis++) edges += cell[axis] == box.origin[axis] + box.sizes[axis] - 1;
        return edges;
    }

    const std::vector<Extent> &boxes;
    size_t axes;
    std::array<int, HEADRACE_MAX_AXES> bits{};
    std::unordered_map<uint64_t, std::vector<size_t>> by_cube;
    const std::vector<size_t> *near = nullptr; // the last list, since the next particle is mostly near
    uint64_t near_cube = 0;
};

int64_t cell_at(double cells, const GridAxis &along) {
    return along.first_cell + static_cast<int64_t>(std::abs(cells) < FARTHEST_CELL ? std::floor(cells) : FARTHEST_CELL);
}

// Whether it looks rounded to single precision, whatever type it has now. One of few bits, as 0.5, is exact.
bool is_rounded(double number) {
    int exponent;
    double top_bits = std::ldexp(std::frexp(number, &exponent), 8);
    return std::abs(number) < FLT_MAX && number == static_cast<float>(number) && top_bits != std::floor(top_bits);
}

Block rows_of(const Column &column, int64_t rows) {
    Numbers count{rows};
    count.insert(count.end(), column.row.begin(), column.row.end());
    return Block::contiguous(column.type, count);
}

template <size_t BYTES> void scatter(char *to, const uint32_t *places, const char *from, int64_t stride, int64_t rows) {
    for (int64_t row = 0; row < rows; row++) std::memcpy(to + places[row] * BYTES, from + row * stride, BYTES);
}

class Sorter {
  public:
    Sorter(const Species &its_species, const std::vector<Extent> &boxes, Blocks &its_blocks)
        : counts(boxes.size()), species(its_species), blocks(its_blocks), finder(boxes), axes(boxes[0].origin.size()) {
        for (const auto &entry : species.columns)
            for (const Block &block : entry.second.blocks) is_late |= block.is_late;
        places = reinterpret_cast<uint32_t *>(take(species.rows * int64_t{sizeof *places}));
    }

    void place_by_cells(const Column &cells, bool are_reversed) {
        place([&](size_t at, int64_t row, int64_t) {
            const Block &block = cells.blocks[at];
            const char *from = block.data + row * block.strides[0];
            Cell cell{};
            for (size_t axis = 0; axis < axes; axis++, from += block.strides[1])
                cell[are_reversed ? axes - 1 - axis : axis] = cells.type.as_integer(from);
            return finder.find(cell);
        });
    }

    // Returns the cells. The simulation has rounded in its own way, so at a seam its choice of the rank holds.
    Column place_by_positions(const std::vector<const Column *> &positions, const std::vector<GridAxis> &grid) {
        Column cells{type_of<int64_t>(), {static_cast<int64_t>(axes)}, {}};
        auto *values = reinterpret_cast<int64_t *>(take(rows_of(cells, species.rows).bytes()));
        place([&](size_t at, int64_t row, int64_t number) {
            auto cell_near = [&](double roundings) {
                Cell cell{};
                for (size_t axis = 0; axis < axes; axis++) {
                    const GridAxis &along = grid[axis];
                    double x = reinterpret_cast<const double *>(positions[axis]->blocks[at].data)[row];
                    double rounding = std::max(species.rounding, along.rounding);
                    double off = roundings * rounding * (std::abs(x) + std::abs(along.corner));
                    if (roundings) x += std::clamp(off, -along.spacing, along.spacing);
                    cell[axis] = cell_at((x - along.corner) / along.spacing, along);
                }
                return cell;
            };
            Cell cell = cell_near(0);
            int64_t box = finder.find(cell);
            if (box == BoxFinder::NONE) box = finder.find_between(cell_near(-ROUNDINGS), cell_near(ROUNDINGS), cell);
            for (size_t axis = 0; axis < axes; axis++) values[static_cast<size_t>(number) * axes + axis] = cell[axis];
            return box;
        });
        for (int64_t rows : species.block_rows) {
            cells.blocks.push_back(rows_of(cells, rows));
            cells.blocks.back().data = reinterpret_cast<char *>(values);
            values += is_late ? 0 : static_cast<size_t>(rows) * axes;
        }
        return cells;
    }

    // Gives each box its rows of the column.
    void deal(const std::string &field, const Column &column, std::vector<Fields> &boxes) {
        const int64_t row_bytes = rows_of(column, 1).bytes();
        Block all = column.blocks.size() == 1 && is_in_order ? column.blocks[0] : rows_of(column, species.rows);
        if (!column.blocks.empty() && !column.blocks[0].strides[0]) all = column.blocks[0]; // a constant
        if (!all.data) all.data = gathered(column, row_bytes);
        for (size_t at = 0; at < boxes.size(); at++) {
            Block &own = boxes[at][field] = rows_of(column, counts[at]);
            own.strides = all.strides;
            own.data = all.data;
            if (!is_late) all.data += counts[at] * all.strides[0];
        }
    }

    Numbers counts; // by box
    bool is_late = false;

  private:
    bool is_in_time() { return !(is_late = is_late || (species.rows && hr_own_now_s() >= blocks.stop_at)); }
    char *take(int64_t bytes) { return blocks.buffers.take(is_in_time() ? bytes + 1 : 1); }

    // Calls `work(block, first row, rows, rows of earlier blocks)` for as long as there is time.
    template <class Work> void by_parts(int64_t each, Work work) {
        int64_t before = 0;
        for (size_t at = 0; at < species.block_rows.size(); before += species.block_rows[at++])
            for (int64_t row = 0; row < species.block_rows[at] && is_in_time(); row += each)
                work(at, row, std::min(each, species.block_rows[at] - row), before);
    }

    // `box_of` takes a block, a row of it, and that row's number in the species.
    template <class BoxOf> void place(BoxOf box_of) {
        int64_t box = 0;
        by_parts(ROWS_AT_ONCE, [&](size_t at, int64_t first, int64_t rows, int64_t before) {
            for (int64_t row = first; row < first + rows; row++) {
                if (int64_t found = box_of(at, row, before + row); found != BoxFinder::NONE) {
                    is_in_order &= found >= box;
                    box = found;
                }
                counts[places[before + row] = static_cast<uint32_t>(box)]++;
            }
        });
        std::vector<uint32_t> ends(counts.size());
        std::exclusive_scan(counts.begin(), counts.end(), ends.begin(), int64_t{0});
        by_parts(ROWS_AT_ONCE, [&](size_t, int64_t first, int64_t rows, int64_t before) {
            for (int64_t row = before + first; row < before + first + rows; row++) places[row] = ends[places[row]]++;
        });
        // Those that there was no time for must still count as offered.
        counts[0] += species.rows - std::accumulate(counts.begin(), counts.end(), int64_t{0});
    }

    char *gathered(const Column &column, int64_t row_bytes) {
        char *to = take(species.rows * row_bytes);
        const int64_t each = std::clamp<int64_t>(MB / std::max<int64_t>(1, row_bytes), 1, ROWS_AT_ONCE);
        by_parts(each, [&](size_t at, int64_t first, int64_t rows, int64_t before) {
            const int64_t stride = column.blocks[at].strides[0]; // a block with gaps was copied as it was put
            const char *from = column.blocks[at].data + first * stride;
            const uint32_t *own = places + before + first;
            if (row_bytes == 4) return scatter<4>(to, own, from, stride, rows);
            if (row_bytes == 8) return scatter<8>(to, own, from, stride, rows);
            for (int64_t row = 0; row < rows; row++)
                std::memcpy(to + own[row] * row_bytes, from + row * stride, static_cast<size_t>(row_bytes));
        });
        return to;
    }

    const Species &species;
    Blocks &blocks;
    BoxFinder finder;
    size_t axes;
    uint32_t *places;        // of each particle: at first its box, and then its row among those of all boxes
    bool is_in_order = true; // as it was written, so that one block need not be copied
};

} // namespace

std::vector<GridAxis> grid_of(adios2::IO io, const std::string &record, size_t ndim, const Numbers &axes) {
    Names labels = Attribute(io, record + "/axisLabels").texts;
    std::vector<double> offsets = Attribute(io, record + "/gridGlobalOffset").numbers,
                        spacings = Attribute(io, record + "/gridSpacing").numbers,
                        units = Attribute(io, record + "/gridUnitSI").numbers;
    if (units.size() == 1) units.resize(ndim, units[0]);
    if (Attribute(io, record + "/geometry").text != "cartesian" || labels.size() != ndim || offsets.size() != ndim ||
        spacings.size() != ndim || units.size() != ndim)
        throw Mistake("Give `particles` only to cartesian meshes with axisLabels, gridGlobalOffset, gridSpacing and "
                      "gridUnitSI for each axis: " + quoted(record) + " does not say where its cells are.");
    bool is_reversed = Attribute(io, record + "/dataOrder").text == "F"; // which lists the fastest axis first
    std::vector<GridAxis> grid;
    for (int64_t axis : axes) {
        size_t at = is_reversed ? ndim - 1 - static_cast<size_t>(axis) : static_cast<size_t>(axis);
        grid.push_back({labels[at], offsets[at] * units[at], spacings[at] * units[at]});
        if (is_rounded(offsets[at]) || is_rounded(spacings[at]) || is_rounded(units[at]))
            grid.back().rounding = FLT_EPSILON;
        if (!(grid.back().spacing > 0))
            throw Mistake("Give " + quoted(record) + " a gridSpacing and a gridUnitSI above 0.");
    }
    return grid;
}

std::vector<Fields> sort_into_boxes(const Kind &kind, const Frame &frame, const std::string &name,
                                    const Species &species, const std::vector<GridAxis> &grid,
                                    const std::vector<Extent> &boxes) {
    if (species.rows > MAX_COUNT) throw Mistake("Put under 2**31 particles of " + quoted(name) + " on a rank.");
    const std::string cells_field = kind.cells_of(name);
    const auto axes = static_cast<int64_t>(boxes[0].origin.size());
    Sorter sorter(species, boxes, frame.blocks);
    std::vector<Fields> sorted(boxes.size());
    if (grid.empty()) {
        auto cells = species.columns.find(cells_field);
        if (cells == species.columns.end() || !cells->second.type.as_integer || cells->second.row != Numbers{axes})
            throw Mistake("Put " + quoted(cells_field) + " with " + std::to_string(axes) +
                          " integers for each particle: its cell along each axis of the tile.");
        sorter.place_by_cells(cells->second, internals::is_column_major(frame.io));
    } else {
        if (species.columns.count(cells_field))
            throw Mistake("Leave " + quoted(cells_field) + " out of `take`: the cells are given that name.");
        std::vector<const Column *> positions;
        for (const GridAxis &along : grid) {
            auto position = species.columns.find(name + "/position/" + along.label);
            if (position == species.columns.end())
                throw Mistake("Write " + quoted(name + "/position/" + along.label) + ", since the mesh has an axis " +
                              quoted(along.label) + ".");
            positions.push_back(&position->second);
        }
        sorter.deal(cells_field, sorter.place_by_positions(positions, grid), sorted);
    }
    for (const auto &[field, column] : species.columns) sorter.deal(field, column, sorted);
    for (Fields &fields : sorted)
        for (auto &entry : fields) entry.second.is_late = sorter.is_late;
    return sorted;
}

} // namespace headrace_adios2
