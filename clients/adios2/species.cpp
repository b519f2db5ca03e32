#include "species.h"

#include <algorithm>
#include <cfloat>

#include "internals.h"
#include "openpmd.h"
#include "overlaps.h"

namespace headrace_adios2 {
namespace {

// Those of a global array by their starts, and any others in the order of their Puts.
std::vector<Block> in_order(const std::string &field, const std::vector<Block> &given, Blocks &blocks) {
    Arrays one{{field, given}};
    settle_overlaps(one, Kind(), blocks);
    std::vector<Block> array = std::move(one[field]);
    std::stable_sort(array.begin(), array.end(), [](auto &a, auto &b) { return *a.start < *b.start; });
    int64_t end = 0;
    for (const Block &block : array) {
        bool is_global = !block.shape.empty();
        const Axes &whole = is_global ? block.shape : array[0].count;
        if (block.count.empty() || block.joined_axis > 0 || (is_global && block.start[0] < end) ||
            !std::equal(block.count.begin() + 1, block.count.end(), whole.begin() + 1, whole.end()))
            throw Mistake("Put " + quoted(field) + " in blocks of whole rows, with one row for each particle.");
        end = block.start[0] + block.count[0];
    }
    return array;
}

bool have_same_rows(const std::vector<Block> &one, const std::vector<Block> &other) {
    return std::equal(one.begin(), one.end(), other.begin(), other.end(), [](const Block &a, const Block &b) {
        return a.count[0] == b.count[0] && (a.shape.empty() || b.shape.empty() || a.start[0] == b.start[0]);
    });
}

// With no blocks. Nothing for a single value.
template <class T> std::optional<Column> as_defined(const adios2::Variable<T> &variable, bool is_column_major) {
    const internals::Selection defined = internals::selection(&variable);
    if (defined.shape_id == adios2::ShapeID::GlobalValue || defined.shape_id == adios2::ShapeID::LocalValue) return {};
    const adios2::Dims &dims = defined.shape_id == adios2::ShapeID::LocalArray ? defined.count : defined.shape;
    if (dims.empty()) return {};
    return Column{type_of<T>(),
                  is_column_major ? Numbers(dims.rbegin() + 1, dims.rend()) : Numbers(dims.begin() + 1, dims.end()),
                  {}};
}

Column constant_column(const Scalar &value, const Numbers &block_rows, Blocks &blocks) {
    Column column{value.type, {}, {}};
    char *data = blocks.buffers.take(sizeof value.bytes);
    std::memcpy(data, value.bytes, sizeof value.bytes);
    for (int64_t rows : block_rows) column.blocks.push_back({value.type, {}, {}, Numbers{rows}, Numbers{0}, data});
    return column;
}

} // namespace

Species::Species(const Kind &its_kind, const Frame &its_frame, const std::string &its_name, const Arrays &written)
    : kind(its_kind), frame(its_frame), name(its_name) {
    bool is_openpmd = !frame.iteration.empty();
    if (is_openpmd) root = openpmd::particles_root(frame.io, frame.iteration);
    if (is_openpmd && !openpmd::is_in_step(frame.io, root + name, frame.adios2_step))
        throw Mistake("Write the species " + quoted(name) + " in each iteration that has the meshes.");
    add_written(written);
    if (is_openpmd) add_constants();
    if (!rows) add_defined();
    std::set<std::string> fields;
    for (const auto &entry : columns) fields.insert(entry.first);
    Names wanted{is_openpmd ? name + "/position" : kind.cells_of(name)};
    for (const std::string &taken : kind.take)
        if (kind.species_of(taken) == name) wanted.push_back(taken);
    for (const std::string &one : wanted)
        if (std::none_of(fields.begin(), fields.end(), [&](const auto &field) { return is_under(field, one); }))
            throw Mistake("The species " + quoted(name) + " has no " + quoted(one) + ", only " + listed(fields) +
                          ": correct the kind, or define its arrays also on ranks with no particles.");
    if (is_openpmd) add_offsets();
    else if (!rows && !kind.skips_empty && !frame.blocks.by_variable.count(kind.cells_of(name)))
        throw Mistake("Put " + quoted(kind.cells_of(name)) + " in each step that has the mesh, if only with no " +
                      "rows. Or set `skips_empty`, if a rank leaves it out only when it has no particles.");
}

void Species::add_written(const Arrays &written) {
    for (const auto &[field, given] : written) {
        if (!has(field)) continue;
        std::vector<Block> blocks = in_order(field, given, frame.blocks);
        if (!columns.empty() && !have_same_rows(blocks, columns.begin()->second.blocks))
            throw Mistake("Put " + quoted(columns.begin()->first) + " and " + quoted(field) +
                          " in the same blocks, with a row for each particle, or leave one out of `take`.");
        columns[field] = {blocks[0].type, Numbers(blocks[0].count.begin() + 1, blocks[0].count.end()), blocks};
    }
    if (columns.empty()) return;
    for (const Block &block : columns.begin()->second.blocks) rows += block_rows.emplace_back(block.count[0]);
}

void Species::add_constants() {
    for (const std::string &path : frame.attribute_paths()) {
        size_t end = path.rfind('/');
        if (!starts_with(path, root + name + "/") || path.substr(end) != "/value") continue;
        std::string field = path.substr(root.size(), end - root.size());
        if (!has(field) || columns.count(field)) continue;
        if (auto constant = openpmd::constant(frame.io, root + field, frame.adios2_step))
            columns[field] = constant_column(constant->value, block_rows, frame.blocks);
    }
}

void Species::add_defined() {
    adios2::IO io = frame.io;
    for (const auto &entry : io.AvailableVariables(true)) {
        const std::string &path = entry.first, field = path.substr(std::min(root.size(), path.size()));
        if (!starts_with(path, root) || !has(field) || columns.count(field) || frame.settings.is_scalar(path)) continue;
        if (!root.empty() && !openpmd::is_in_step(io, path.substr(0, path.rfind('/')), frame.adios2_step)) continue;
        const std::string type = io.VariableType(path);
        std::optional<Column> column;
#define DEFINED(T)                                                                                           \
    if (type == adios2::GetType<T>()) column = as_defined(io.InquireVariable<T>(path), internals::is_column_major(io));
        ADIOS2_FOREACH_PRIMITIVE_STDTYPE_1ARG(DEFINED)
        if (column && column->type.dtype) columns[field] = *column;
    }
}

// Leaves each position as its sum with the offset, as a kind with a `species` has it.
void Species::add_offsets() {
    const std::string positions = name + "/position", offsets = positions + "Offset";
    const double zero = 0;
    const Column no_offset = constant_column(Scalar::of(type_of<double>(), &zero), block_rows, frame.blocks);
    for (auto &[field, position] : columns) {
        if (!is_under(field, positions)) continue;
        std::string offset_field = offsets + field.substr(positions.size());
        const Column &offset = columns.count(offset_field) ? columns.at(offset_field) : no_offset;
        bool is_single = !std::strcmp(position.type.dtype, HEADRACE_FLOAT32) ||
                         !std::strcmp(offset.type.dtype, HEADRACE_FLOAT32);
        rounding = std::max(rounding, is_single ? double{FLT_EPSILON} : DBL_EPSILON);
        bool is_late = false; // and then thousands of further blocks must cost nothing
        for (size_t at = 0; at < position.blocks.size() && !is_late; at++) {
            position.blocks[at] = openpmd::absolute(frame.io, root + field, position.blocks[at], root + offset_field,
                                                    offset.blocks[at], frame.blocks);
            is_late = position.blocks[at].is_late;
        }
        position.type = type_of<double>();
    }
    for (auto column = columns.begin(); column != columns.end();)
        column = is_under(column->first, offsets) ? columns.erase(column) : std::next(column);
}

} // namespace headrace_adios2
