#include "openpmd.h"

#include <algorithm>
#include <cmath>

#include "internals.h"

namespace headrace_adios2::openpmd {
namespace {

const std::string &DATA = *new std::string("/data"), &OFFSET = *new std::string("positionOffset");

double unit(adios2::IO io, const std::string &path) {
    std::vector<double> numbers = Attribute(io, path + "/unitSI").numbers;
    return numbers.empty() ? 1 : numbers[0];
}

bool names_offsets(const Kind &kind) {
    return std::any_of(kind.take.begin(), kind.take.end(),
                       [](const auto &name) { return is_under(name, OFFSET); });
}

std::string folder_of(adios2::IO io, const std::string &iteration, const std::string &folder) {
    std::string given = Attribute(io, "/" + folder + "Path").text;
    return iteration + "/" + (given.empty() ? folder + "/" : given);
}

} // namespace

bool is_series(adios2::IO io) {
    return !io.AttributeType("/openPMD").empty() ||
           !io.AttributeType("__openPMD_internal/useModifiableAttributes").empty();
}

std::string iteration_of(const std::string &variable) {
    size_t first = DATA.size() + 1, end = variable.find_first_not_of("0123456789", first);
    return end != variable.npos && end > first && variable[end] == '/' ? variable.substr(0, end) : DATA;
}

std::string latest_iteration(adios2::IO io) {
    std::string latest = DATA;
    // In the alphabet, those with equally many digits are in order.
    for (std::string after = DATA + "/0";;) {
        std::string path = internals::next_attribute_path(io, after);
        std::string iteration = starts_with(path, DATA + "/") ? iteration_of(path) : DATA;
        if (iteration == DATA) return latest;
        if (iteration.size() >= latest.size()) latest = iteration;
        after = iteration + "/\xff";
    }
}

int64_t iteration_number(adios2::IO io, const std::string &iteration) {
    if (iteration != DATA) return number_in(iteration).value();
    std::optional<Scalar> number = Attribute(io, DATA + "/snapshot").scalar;
    if (!number || !number->type.as_integer)
        throw Mistake(
            "Write one iteration in a step, with openPMD-api 0.15 or later, and let every rank write "
            "attributes: leave out `attribute_writing_ranks`.");
    return number->type.as_integer(number->bytes);
}

std::optional<int64_t> number_in(const std::string &iteration) {
    if (iteration.size() <= DATA.size()) return {};
    return std::stoll(iteration.substr(DATA.size() + 1));
}

std::string root(adios2::IO io, const std::string &iteration, const Kind &kind) {
    return kind.species.empty() ? folder_of(io, iteration, "meshes") : particles_root(io, iteration) + kind.species + "/";
}

std::string particles_root(adios2::IO io, const std::string &iteration) { return folder_of(io, iteration, "particles"); }

std::string in_particles(adios2::IO io, const std::string &iteration, const Kind &kind, const std::string &path) {
    if (kind.particles.empty()) return "";
    std::string root = particles_root(io, iteration), name = path.substr(std::min(root.size(), path.size()));
    return starts_with(path, root) && !kind.species_of(name).empty() ? name : "";
}

bool is_in_step(adios2::IO io, const std::string &group, size_t adios2_step) {
    std::vector<double> written_in = Attribute(io, "__openPMD_groups" + group).numbers;
    return written_in.empty() || written_in[0] == static_cast<double>(adios2_step);
}

Names series_attributes(const std::string &iteration) {
    return {"/openPMD", "/openPMDextension", "/software",       "/softwareVersion",
            "/author",  "/comment",          iteration + "/dt", iteration + "/timeUnitSI"};
}

bool is_field(const Kind &kind, const std::string &component) {
    if (kind.species.empty()) return kind.takes(component);
    return kind.takes(component) && !is_under(component, "particlePatches") &&
           (!is_under(component, OFFSET) || names_offsets(kind));
}

bool is_offset(const Kind &kind, const std::string &component) {
    return !kind.species.empty() && is_under(component, OFFSET) && !names_offsets(kind) &&
           kind.takes("position" + component.substr(OFFSET.size()));
}

std::string offset_of(const Kind &kind, const std::string &component) {
    std::string record = record_of(component), offset = OFFSET + component.substr(record.size());
    return record == "position" && is_offset(kind, offset) ? offset : "";
}

std::optional<Constant> constant(adios2::IO io, const std::string &path, size_t adios2_step) {
    if (!is_in_step(io, path, adios2_step)) return {};
    std::optional<Scalar> value = Attribute(io, path + "/value").scalar;
    if (!value) throw Mistake("The constant " + quoted(path) + " is not a number: leave it out of `take`.");
    Constant found{*value, {}};
    for (double size : Attribute(io, path + "/shape").numbers) found.shape.push_back(static_cast<int64_t>(size));
    return found;
}

Numbers common_shape(const std::vector<Numbers> &shapes) {
    Numbers least = shapes[0], most = shapes[0];
    for (const Numbers &shape : shapes) {
        if (shape.size() != least.size()) return {};
        for (size_t axis = 0; axis < shape.size(); axis++) {
            least[axis] = std::min(least[axis], shape[axis]);
            most[axis] = std::max(most[axis], shape[axis]);
            if (most[axis] - least[axis] > 1) return {};
        }
    }
    return least;
}

Block absolute(adios2::IO io, const std::string &position_path, const Block &position,
               const std::string &offset_path, const Block &offset, Blocks &blocks) {
    if (position.count.size() != 1 || offset.count != position.count || !position.type.as_double ||
        !offset.type.as_double)
        throw Mistake("Write " + position_path + " and its offset as one real number for each particle.");
    Block sum = Block::contiguous(type_of<double>(), position.count);
    auto *values = reinterpret_cast<double *>(blocks.buffers.take(sum.bytes()));
    sum.data = reinterpret_cast<char *>(values);
    sum.is_late = position.is_late || offset.is_late;
    double position_unit = unit(io, position_path), offset_unit = unit(io, offset_path);
    for (int64_t row = 0; row < sum.count[0] && !sum.is_late; row++) {
        values[row] = position.type.as_double(position.data + row * position.strides[0]) * position_unit +
                      offset.type.as_double(offset.data + row * offset.strides[0]) * offset_unit;
        sum.is_late = row % ROWS_BETWEEN_LOOKS == 0 && hr_own_now_s() >= blocks.stop_at;
    }
    return sum;
}

Numbers window(adios2::IO io, const std::string &record, size_t ndim, const Numbers &axes) {
    std::vector<double> offsets = Attribute(io, record + "/gridGlobalOffset").numbers,
                        spacings = Attribute(io, record + "/gridSpacing").numbers;
    if (offsets.empty() || offsets.size() != spacings.size() || offsets.size() > ndim ||
        std::count(spacings.begin(), spacings.end(), 0))
        throw Mistake("Give a `moving` mesh a gridGlobalOffset and a gridSpacing for each axis of its tile.");
    if (Attribute(io, record + "/dataOrder").text == "F") { // which lists the fastest axis first
        std::reverse(offsets.begin(), offsets.end());
        std::reverse(spacings.begin(), spacings.end());
    }
    Numbers cells(ndim - offsets.size()), chosen; // azimuthal modes come first, and have no spacing
    // Whole and half cells are both usual, so neither may lie where rounding could go either way.
    for (size_t at = 0; at < offsets.size(); at++)
        cells.push_back(std::llrint(std::floor(offsets[at] / spacings[at] + 0.25)));
    for (int64_t axis : axes) chosen.push_back(cells[static_cast<size_t>(axis)]);
    return chosen;
}

} // namespace headrace_adios2::openpmd
