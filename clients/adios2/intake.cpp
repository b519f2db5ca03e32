#include "intake.h"

#include <algorithm>
#include <numeric>
#include <string_view>
#include <utility>

#include "internals.h"
#include "overlaps.h"

namespace headrace_adios2 {
namespace {

// The axes along which samples are cut from this block: the tile's, or else the first.
Numbers cut_axes(const Kind &kind, size_t tile_axes, const std::string &name, const Block &block) {
    auto ndim = static_cast<int64_t>(block.count.size());
    Numbers axes = kind.axes;
    if (axes.empty()) {
        axes.resize(std::max<size_t>(1, tile_axes));
        std::iota(axes.begin(), axes.end(), 0);
    }
    for (int64_t &axis : axes) {
        if (axis < 0) axis += ndim;
        if (axis < 0 || axis >= ndim)
            throw Mistake("Give a `tile` and `axes` that " + quoted(name) + " has: its number of axes is " +
                          std::to_string(ndim) + ".");
    }
    return axes;
}

Numbers along(const Numbers &axes, const Numbers &values) {
    Numbers chosen;
    for (int64_t axis : axes) chosen.push_back(values[static_cast<size_t>(axis)]);
    return chosen;
}

// A rank sees only its own blocks. Refuses whatever would need another block's values, since those would be
// made up.
void check_seams(const Kind &kind, const Numbers &axes, const std::string &name, const Block &block) {
    for (size_t axis = 0; axis < block.count.size(); axis++) {
        bool is_joined = static_cast<int>(axis) == block.joined_axis; // any rank may add to it
        if (!is_joined && (block.shape.empty() || block.count[axis] == block.shape[axis])) continue;
        auto at = static_cast<size_t>(std::find(axes.begin(), axes.end(), static_cast<int64_t>(axis)) -
                                      axes.begin());
        std::string why =
            "a block has only a part of " + quoted(name) + " along axis " + std::to_string(axis) + ".";
        if (at == axes.size()) throw Mistake("Give a `tile` that cuts more axes: " + why);
        if (!kind.has_domain && at < kind.tile.size() && (kind.periodic[at] || kind.halo[at] > kind.ghosts[at]))
            throw Mistake("Give `ghosts` as wide as the `halo`, and no `periodic`, where " + why);
    }
}

// A joined array has the lower ranks' blocks first, and only to wait for those ranks would tell their sizes.
void refuse_joined(const Kind &kind, const Arrays &arrays) {
    for (const auto &[name, blocks] : arrays)
        if (blocks[0].joined_axis >= 0)
            throw Mistake("Set kinds." + kind.name + ".local to true, if `position` may count from each " +
                          "rank's first block: only rank 0 knows where its blocks lie in the joined array " +
                          quoted(name) + ". Otherwise write a global array, or use the bridge.");
}

// The cells along the axes that are cut. The ghosts at the ends of the global arrays lie outside it.
Numbers global_domain(const Kind &kind, size_t tile_axes, const Numbers &common, const Arrays &arrays) {
    Numbers domain(tile_axes, INT64_MAX);
    for (const auto &[name, blocks] : arrays) {
        if (blocks[0].shape.empty())
            throw Mistake("Write " + quoted(name) + " as a global array, or leave out `domain`: no rank knows " +
                          "where a local or joined block lies.");
        Numbers sizes = along(cut_axes(kind, tile_axes, name, blocks[0]), common.empty() ? *blocks[0].shape : common);
        for (size_t axis = 0; axis < tile_axes; axis++)
            domain[axis] = std::min(domain[axis], sizes[axis] - (kind.ghosts.empty() ? 0 : 2 * kind.ghosts[axis]));
    }
    return domain;
}

// The kind's openPMD components that are constant.
std::set<std::string> constants_of(const Kind &kind, const Frame &frame, const std::string &root) {
    std::set<std::string> names;
    for (const std::string &path : frame.attribute_paths())
        if (size_t end = path.rfind('/'); starts_with(path, root) && path.substr(end) == "/value")
            names.insert(name_in_kind(frame.io, frame.iteration, kind, path.substr(0, end)));
    names.erase("");
    return names;
}

// Each row's number in the whole array, as the field that says where a sample lies.
Block positions(int64_t first, int64_t rows, Blocks &blocks) {
    Block block = Block::contiguous(type_of<int64_t>(), Numbers{rows, 1});
    auto *values = reinterpret_cast<int64_t *>(blocks.buffers.take(block.bytes()));
    block.data = reinterpret_cast<char *>(values);
    for (int64_t row = 0; row < rows && !block.is_late; row++) {
        values[row] = first + row;
        block.is_late = row % ROWS_BETWEEN_LOOKS == 0 && hr_own_now_s() >= blocks.stop_at;
    }
    return block;
}

bool is_matched_by_id(const Kind &kind) {
    return !kind.match.empty() && kind.match != HEADRACE_BY_ROW && kind.particles.empty();
}

// A local block is known only by its place among the Puts. If their number changes, any may have moved up, so
// none is its former self. Rows that are matched by id cannot be mistaken for each other even then.
int64_t local_identity(const Kind &kind, const Block &block) {
    return ((is_matched_by_id(kind) ? 0 : block.among) << 32) + block.number;
}

// For each array, its blocks in the order of the boxes: by their starts and sizes if all the arrays are
// global, and else in the order of their Puts.
class Matched {
  public:
    struct Array {
        const std::string &name;
        const std::vector<Block> &blocks;
        Numbers axes;
        std::vector<size_t> order;
        bool is_as_before; // it lies as the array before it does, so what holds of that holds of it
        const Block &operator[](size_t box) const { return blocks[order[box]]; }
    };
    std::vector<Array> arrays;
    bool all_global;

    Matched(const Kind &kind, size_t tile_axes, const Arrays &given) {
        all_global =
            std::all_of(given.begin(), given.end(), [](auto &one) { return !one.second[0].shape.empty(); });
        for (const auto &[name, blocks] : given) {
            bool is_as_before = !arrays.empty() && lie_alike(blocks, arrays.back().blocks);
            Numbers axes = cut_axes(kind, tile_axes, name, blocks[0]);
            arrays.push_back({name, blocks, axes, is_as_before ? arrays.back().order : sorted(axes, blocks),
                              is_as_before});
        }
    }

  private:
    std::vector<size_t> sorted(const Numbers &axes, const std::vector<Block> &blocks) const {
        std::vector<size_t> order(blocks.size());
        std::iota(order.begin(), order.end(), 0);
        if (!all_global) return order;
        std::vector<std::pair<Numbers, Numbers>> keys;
        for (const Block &block : blocks)
            keys.emplace_back(along(axes, block.start), along(axes, block.count));
        std::stable_sort(order.begin(), order.end(),
                         [&](size_t one, size_t other) { return keys[one] < keys[other]; });
        return order;
    }
};

// Checks that the arrays' blocks agree, and gives the boxes of global arrays their origins. Returns each
// box's size along the axes that are cut.
std::vector<Numbers> measure(const Kind &kind, const Matched &matched, bool may_be_staggered,
                             std::vector<Box> &boxes) {
    const Matched::Array &first = matched.arrays[0];
    std::vector<Numbers> sizes(boxes.size()), largest(boxes.size());
    for (const Matched::Array &array : matched.arrays) {
        const Numbers &axes = array.axes;
        Mistake unlike("Put " + quoted(first.name) + " and " + quoted(array.name) +
                       " in the same blocks, or take them in different kinds.");
        if (array.blocks.size() != boxes.size()) throw unlike;
        for (size_t at = 0; at < boxes.size(); at++) {
            const Block &block = array[at];
            if (!matched.all_global && block.among == first[at].among && block.number != first[at].number)
                throw unlike;
            if (array.is_as_before) continue;
            check_seams(kind, axes, array.name, block);
            if (!block.shape.empty() && boxes[at].origin.empty()) boxes[at].origin = along(axes, block.start);
            if (!block.shape.empty() && boxes[at].origin != along(axes, block.start)) throw unlike;
            // On a staggered openPMD mesh, some components have one more node at the far end.
            Numbers size = along(axes, block.count);
            if (sizes[at].empty()) sizes[at] = largest[at] = size;
            for (size_t axis = 0; axis < axes.size(); axis++) {
                sizes[at][axis] = std::min(sizes[at][axis], size[axis]);
                largest[at][axis] = std::max(largest[at][axis], size[axis]);
                if (largest[at][axis] - sizes[at][axis] > may_be_staggered) throw unlike;
            }
        }
    }
    return sizes;
}

int64_t identity_of(const Numbers &words) {
    std::string_view bytes(reinterpret_cast<const char *>(words.data()), words.size() * sizeof words[0]);
    return static_cast<int64_t>(std::hash<std::string_view>()(bytes) >> 1 | 1);
}

// A block of a global array is known by where it starts, in an array of which size: the same cells of another
// grid are another part of the domain.
int64_t global_identity(const Matched &matched, size_t at, const Numbers &common, Numbers words) {
    const Matched::Array &first = matched.arrays[0];
    Numbers sizes = along(first.axes, common.empty() ? *first[at].shape : common);
    for (const Matched::Array &array : matched.arrays)
        for (size_t axis = 0; axis < sizes.size(); axis++)
            sizes[axis] = std::min(sizes[axis], array[at].shape[static_cast<size_t>(array.axes[axis])]);
    words.insert(words.end(), sizes.begin(), sizes.end());
    return identity_of(words);
}

// Stands for where a moving mesh is, exactly. Its origin does not show a move of less than a cell.
int64_t window_identity(adios2::IO io, const std::string &root, const std::set<std::string> &fields) {
    Numbers words;
    for (const std::string &field : fields)
        for (double offset : Attribute(io, root + record_of(field) + "/gridGlobalOffset").numbers) {
            offset += 0.0; // which makes -0.0 into 0.0
            std::memcpy(&words.emplace_back(), &offset, sizeof offset);
        }
    return identity_of(words);
}

Block cropped(Block block, const Numbers &axes, const Numbers &size, const Numbers &common) {
    Numbers count = common.empty() ? *block.count : common; // it has all of an axis that is not cut
    for (size_t axis = 0; axis < axes.size(); axis++) count[static_cast<size_t>(axes[axis])] = size[axis];
    if (count != *block.count) block.count = std::move(count);
    return block;
}

// `common` is the shape to which a staggered mesh is cropped, or empty.
std::vector<Box> match_blocks(const Kind &kind, const Frame &frame, size_t tile_axes, const Numbers &common,
                              const Arrays &arrays) {
    const Matched matched(kind, tile_axes, arrays);
    const Matched::Array &first = matched.arrays[0];
    std::vector<Box> boxes(first.blocks.size());
    bool may_be_staggered = !common.empty() || (!frame.iteration.empty() && tile_axes);
    std::vector<Numbers> sizes = measure(kind, matched, may_be_staggered, boxes);
    const Numbers ends = common.empty() ? common : along(first.axes, common);
    std::map<Numbers, const Box *> late_by_size;
    std::set<int64_t> identities;
    int64_t rows = 0; // a rank's local blocks lie end to end, and its joined ones along their axis
    for (size_t at = 0; at < boxes.size(); at++) {
        Box &box = boxes[at];
        for (size_t axis = 0; axis < ends.size(); axis++)
            sizes[at][axis] = std::min(sizes[at][axis], ends[axis] - box.origin[axis]);
        if (std::any_of(matched.arrays.begin(), matched.arrays.end(),
                        [&](auto &array) { return array[at].is_late; }))
            if (auto [earlier, is_new] = late_by_size.emplace(sizes[at], &box); !is_new)
                box.stand_in = earlier->second;
        if (!box.stand_in)
            for (const Matched::Array &array : matched.arrays)
                box.fields.emplace_hint(box.fields.end(), array.name,
                                        cropped(array[at], array.axes, sizes[at], common));
        if (kind.has_domain) continue; // its boxes find no targets of their own, and it begins after the ghosts
        for (size_t axis = 0; axis < box.origin.size() && axis < kind.ghosts.size(); axis++)
            box.origin[axis] += kind.ghosts[axis];
        if (!box.origin.empty()) {
            if (kind.target_after && !is_matched_by_id(kind))
                box.identity = global_identity(matched, at, common, box.origin);
            if (box.identity && !identities.insert(box.identity).second)
                throw Mistake("Start each block of " + quoted(first.name) +
                              " at a place of its own: that is how it finds its target.");
            continue;
        }
        if (kind.target_after) box.identity = local_identity(kind, first[at]);
        box.origin.resize(sizes[at].size());
        auto joined = std::find(first.axes.begin(), first.axes.end(), first[at].joined_axis);
        auto axis = static_cast<size_t>(joined == first.axes.end() ? 0 : joined - first.axes.begin());
        box.origin[axis] = rows;
        box.local_axis = static_cast<int>(axis);
        box.local_rows = sizes[at][axis] - (kind.ghosts.empty() ? 0 : 2 * kind.ghosts[axis]);
        rows += box.local_rows;
    }
    return boxes;
}

using Variables = std::map<std::string, const Written *>; // by their names in a kind

// The variable whose blocks all of these have, if some have not listed them all and no blocks overlap.
const Written *common_leader(const Variables &variables, const Kind &kind) {
    const Written *first = variables.begin()->second, *leader = first->leader ? first->leader : first;
    bool has_unlisted = false;
    for (const auto &[name, own] : variables) {
        if (own == leader) continue;
        if (own->leader != leader || own->followed != leader->blocks.size() || own->puts != leader->puts)
            return nullptr;
        has_unlisted |= own->blocks.size() < own->followed;
    }
    return has_unlisted && !has_overlaps(*leader, kind) ? leader : nullptr;
}

// As match_blocks, for variables that have a common leader. A late box costs no more for having many.
std::vector<Box> match_followers(const Kind &kind, const Frame &frame, size_t tile_axes,
                                 const Numbers &common, const Variables &variables, const Written &leader) {
    std::vector<size_t> in_time(static_cast<size_t>(leader.puts)); // variables, by a block's number
    for (const auto &[name, own] : variables)
        for (const Block &block : own->blocks) in_time[static_cast<size_t>(block.number)] += !block.is_late;
    Arrays one{{variables.begin()->first, leader.blocks}};
    for (Block &block : one.begin()->second) {
        block.is_late = in_time[static_cast<size_t>(block.number)] < variables.size();
        block.among = leader.puts;
    }
    std::vector<Box> boxes = match_blocks(kind, frame, tile_axes, common, one);
    for (Box &box : boxes) {
        if (box.stand_in) continue;
        const Block of_leader = box.fields.begin()->second;
        for (const auto &[name, own] : variables) {
            Block &block = box.fields[name] = own->block_like(of_leader);
            block.among = leader.puts;
            block.count = of_leader.count;
        }
    }
    return boxes;
}

void add_renamed(const Kind &kind, Fields &fields, const std::string &name, const Block &block) {
    if (!fields.emplace(kind.renamed(name), block).second)
        throw Mistake("Use `rename` to give each field a name of its own: two are " + quoted(kind.renamed(name)) + ".");
}

// If only as empty blocks.
bool has_puts(const Kind &kind, const Frame &frame) {
    const auto &written = frame.blocks.by_variable;
    return std::any_of(written.begin(), written.end(), [&](const auto &entry) {
        return !name_in_kind(frame.io, frame.iteration, kind, entry.first).empty();
    });
}

} // namespace

std::string name_in_kind(adios2::IO io, const std::string &iteration, const Kind &kind,
                         const std::string &variable) {
    if (iteration.empty()) return kind.takes(variable) ? variable : "";
    if (std::string name = openpmd::in_particles(io, iteration, kind, variable); !name.empty())
        return kind.takes(name) ? name : "";
    std::string root = openpmd::root(io, iteration, kind),
                name = variable.substr(std::min(root.size(), variable.size()));
    if (starts_with(variable, root) && !kind.species_of(name).empty()) {
        if (!kind.take.empty() && !std::count(kind.take.begin(), kind.take.end(), record_of(name))) return "";
        throw Mistake("Take the mesh " + quoted(record_of(name)) + " in another kind than the species of that name.");
    }
    return starts_with(variable, root) && (openpmd::is_field(kind, name) || openpmd::is_offset(kind, name))
               ? name
               : "";
}

void Intake::follow(int64_t step) {
    if (step == latest_step) return;
    begin_step();
    latest_step = step;
}

void Intake::begin_step() {
    ios.clear();
    parts = 0;
    local_rows = 0;
    has_first_box = false;
}

std::vector<Box> Intake::boxes(const Kind &kind, const Frame &frame, int64_t rank) {
    bool is_openpmd = !frame.iteration.empty();
    if (!is_openpmd && (kind.moving || !kind.species.empty()))
        throw Mistake("Give `species` and `moving` only for openPMD.");
    for (const std::string &entry : frame.is_bare ? Names() : kind.particles)
        if (is_openpmd != (entry == record_of(entry)))
            throw Mistake(is_openpmd ? "Give only the species' name in `particles`, as " + quoted(record_of(entry)) +
                                           ": with openPMD its cells come from its positions."
                                     : "Give the array of the cells in `particles`, as " + quoted(entry + "/cell") +
                                           ": only openPMD says where a position lies on the mesh.");
    std::string root = frame.root(kind);
    Variables variables;
    Arrays shared, particles;
    for (const auto &[variable, written] : frame.blocks.by_variable) {
        std::string name = name_in_kind(frame.io, frame.iteration, kind, variable);
        if (name.empty() || written.blocks.empty()) continue;
        if (kind.shares(name)) shared[name] = written.all_blocks();
        else if (!kind.species_of(name).empty()) particles[name] = written.all_blocks();
        else variables[name] = &written;
    }
    if (is_openpmd && !variables.empty() && frame.io.AttributeType("/openPMD").empty())
        throw Mistake("Let every rank write the attributes, which have the units and the constants: leave out "
                      "`attribute_writing_ranks`.");
    if (!has_names && !frame.is_bare && (!kind.optional || !variables.empty())) check_names(kind, frame, root);
    if (variables.empty()) {
        if (!particles.empty())
            throw Mistake("Write " + quoted(particles.begin()->first) + " only in steps and on ranks that have its " +
                          "part of the mesh: this rank has particles, and no block for them to lie in.");
        std::vector<Box> none(kind.has_domain && has_begun);
        for (Box &box : none) box.is_none = true;
        return none;
    }
    const Written *leader = common_leader(variables, kind);
    Arrays arrays; // with a leader, only their first blocks
    for (const auto &[name, own] : variables)
        for (Block &block : arrays[name] = leader ? std::vector{own->blocks[0]} : own->all_blocks())
            block.among = own->puts;
    if (rank && !kind.local && !kind.has_domain) refuse_joined(kind, arrays);
    settle_overlaps(arrays, kind, frame.blocks);

    // With no `tile`, an openPMD mesh is one sample, and so is a domain.
    bool is_whole = is_openpmd && kind.tile.empty() && kind.species.empty() && !kind.bunch && !kind.has_domain;
    size_t tile_axes = std::max(kind.tile.size(), kind.axes.size());
    if (!tile_axes && (is_whole || kind.has_domain)) tile_axes = arrays.begin()->second[0].count.size();
    for (const auto &[name, blocks] : arrays)
        if (is_whole && blocks[0].count != blocks[0].shape)
            throw Mistake("Give a `tile`, or set `domain` to global: a block has only a part of " + quoted(name) + ".");
    const Numbers common = is_openpmd ? find_constants(kind, frame, root, arrays) : Numbers();
    if (kind.has_domain) {
        Numbers global = global_domain(kind, tile_axes, common, arrays);
        if (!has_begun) domain = kind.domain.empty() ? global : kind.domain;
        if (kind.domain.empty() && global != domain)
            throw Mistake("Keep the shape of " + quoted(arrays.begin()->first) + ", since that is its `domain`.");
    }
    std::vector<Box> boxes = leader ? match_followers(kind, frame, tile_axes, common, variables, *leader)
                                    : match_blocks(kind, frame, tile_axes, common, arrays);
    const Numbers size = boxes[0].fields.begin()->second.count;
    if (!has_begun) tile = is_whole ? size : kind.tile.empty() ? domain : kind.tile;
    if (is_whole && size != tile) throw Mistake("Give a `tile` to a mesh that changes its size.");
    has_begun = true;
    std::set<std::string> fields;
    for (const auto &entry : arrays) fields.insert(entry.first);
    for (const auto &entry : constants) fields.insert(entry.first);
    scalars.clear();
    Numbers cells(tile.size()); // by which the window has moved
    if (kind.moving) {
        const auto &[name, blocks] = *arrays.begin();
        Numbers axes = cut_axes(kind, tile.size(), name, blocks[0]);
        cells = openpmd::window(frame.io, root + record_of(*fields.begin()), blocks[0].count.size(), axes);
        int64_t window = window_identity(frame.io, root, fields);
        for (Box &box : boxes) {
            for (size_t axis = 0; axis < axes.size(); axis++) box.origin[axis] += cells[axis];
            if (box.identity) box.identity = identity_of({box.identity, window});
        }
    }
    if (!kind.particles.empty()) fields.merge(add_particles(kind, frame, particles, cells, boxes));
    attributes = description.of_step(kind, frame, fields);
    for (Box &box : boxes) {
        if (!box.stand_in) complete(kind, frame, root, shared, box);
        else if (box.stand_in->origin.empty()) box.origin.clear();
    }
    return boxes;
}

bool Intake::is_again(const Kind &kind, const Frame &frame, int64_t step) const {
    if (step != latest_step) return step < latest_step;
    Repeat told = frame.settings.repeated_step;
    if (!is_in_step() || told == Repeat::part) return false;
    auto earlier = ios.find(frame.io.Name());
    if (told == Repeat::untold) return earlier != ios.end() && earlier->second && has_puts(kind, frame);
    return told == Repeat::attempt || earlier != ios.end();
}

void Intake::go_back_to(int64_t step) {
    if (latest_step < step) return;
    rewinds += latest_step > step || is_in_step();
    begin_step();
    latest_step = step;
}

void Intake::join_history(const Kind &kind, const Frame &frame, std::vector<Box> &boxes) {
    bool is_part = kind.has_domain || (kind.target_after && has_puts(kind, frame));
    note_io(frame, is_part);
    if (kind.has_domain) return join_domain(boxes);
    if (!is_part) return;
    // Local blocks have no place in an array, so their part must tell them from the step's others.
    bool is_by_io = frame.settings.repeated_step == Repeat::by_io;
    const int64_t part = is_by_io ? static_cast<int64_t>(std::hash<std::string>()(frame.io.Name()) >> 1) : parts;
    const int64_t first_row = is_by_io ? 0 : local_rows; // a block that has moved has no target
    for (Box &box : boxes) {
        bool is_local = box.local_axis >= 0;
        if (is_local) box.origin[static_cast<size_t>(box.local_axis)] += first_row;
        local_rows += box.local_rows;
        if (is_matched_by_id(kind)) // only the upper half is shared with targets: see docs/ring.md
            box.identity = ((rewinds + 1) << 32) + (parts % 1024 << 22) + (is_local ? box.identity : &box - boxes.data());
        else box.identity = identity_of({box.identity, is_local ? part : 0, rewinds});
    }
    parts++;
}

void Intake::join_domain(std::vector<Box> &boxes) {
    if (!parts++) {
        attempts++;
        earlier_history = history;
        hr_note_put(&history, latest_step, HEADRACE_NO_PART);
    }
    if (!boxes.empty()) boxes[0].is_first = !std::exchange(has_first_box, true);
}

std::optional<History> Intake::missed_history() const {
    return attempts > 1 ? std::optional(earlier_history) : std::nullopt;
}

// Returns the shape that a mesh's components have in common, if they have one.
Numbers Intake::find_constants(const Kind &kind, const Frame &frame, const std::string &root,
                               const Arrays &arrays) {
    std::vector<Numbers> shapes;
    for (const auto &entry : arrays) shapes.push_back(entry.second[0].shape);
    bool is_global_mesh = kind.species.empty() && !shapes[0].empty();
    constants.clear();
    for (const std::string &name : constants_of(kind, frame, root)) {
        if (arrays.count(name)) continue;
        std::optional<openpmd::Constant> constant = openpmd::constant(frame.io, root + name, frame.adios2_step);
        if (!constant) continue;
        auto like = arrays.begin();
        if (is_global_mesh && !constant->shape.empty()) {
            auto is_alike = [&](const auto &entry) {
                return !openpmd::common_shape({constant->shape, entry.second[0].shape}).empty();
            };
            like = std::find_if(arrays.begin(), arrays.end(), is_alike);
            // For Fortran's order the standard lists a shape in reverse, and openPMD-api does not.
            if (like == arrays.end() && Attribute(frame.io, root + record_of(name) + "/dataOrder").text == "F") {
                std::reverse(constant->shape.begin(), constant->shape.end());
                like = std::find_if(arrays.begin(), arrays.end(), is_alike);
            }
            shapes.push_back(constant->shape);
        }
        if (like == arrays.end())
            throw Mistake("Give the constant " + quoted(name) + " the shape of one of the kind's arrays, or " +
                          "leave it out of `take`.");
        constants.emplace(name, Filled{constant->value, like->first});
    }
    return is_global_mesh ? openpmd::common_shape(shapes) : Numbers();
}

// A rank may have no block of an array, so only a name that the program has not even defined is a mistake.
void Intake::check_names(const Kind &kind, const Frame &frame, const std::string &root) {
    adios2::IO io = frame.io;
    std::set<std::string> names;
    for (const auto &entry : io.AvailableVariables(true))
        if (starts_with(entry.first, root)) names.insert(entry.first.substr(root.size()));
    if (!frame.iteration.empty()) names.merge(constants_of(kind, frame, root));
    for (const std::string &wanted : kind.take.empty() && names.empty() ? Names{root} : kind.take)
        if (kind.species_of(wanted).empty() && // a species checks its own
            std::none_of(names.begin(), names.end(),
                         [&](const auto &name) { return is_under(name, wanted); }))
            throw Mistake("There is no " + quoted(wanted) + ", only " + listed(names) +
                          ": correct the kind, or set `optional` if its arrays are defined later or on some "
                          "ranks only.");
    has_names = true;
}

// Before `complete`. Returns the names of the species' fields, as they were written.
std::set<std::string> Intake::add_particles(const Kind &kind, const Frame &frame, const Arrays &written,
                                            const Numbers &window, std::vector<Box> &boxes) {
    if (tile.empty()) throw Mistake("Give `particles` only with a `tile` or a `domain`, for them to lie in.");
    const Numbers ghosts = kind.ghosts.empty() ? Numbers(tile.size()) : kind.ghosts;
    std::vector<GridAxis> grid;
    for (const auto &[name, block] : boxes[0].fields) {
        if (block.shape.empty())
            throw Mistake("Write " + quoted(name) + " as a global array, or leave out `particles`: no rank knows " +
                          "which cells a local or joined block has.");
        if (frame.iteration.empty()) continue;
        std::vector<GridAxis> own = grid_of(frame.io, frame.root(kind) + record_of(name), block.count.size(),
                                            cut_axes(kind, tile.size(), name, block));
        if (!grid.empty() && own != grid)
            throw Mistake("Take " + quoted(boxes[0].fields.begin()->first) + " and " + quoted(name) +
                          " in different kinds: their grids differ, so a particle has no one cell.");
        grid = own;
    }
    for (size_t axis = 0; axis < grid.size(); axis++)
        grid[axis].first_cell = window[axis] - (kind.has_domain ? ghosts[axis] : 0);
    has_cells_reversed = grid.empty() && internals::is_column_major(frame.io);
    std::vector<Extent> extents;
    for (const Box &box : boxes) {
        const auto &[name, block] = *(box.stand_in ? box.stand_in : &box)->fields.begin();
        Numbers sizes = along(cut_axes(kind, tile.size(), name, block), block.count);
        for (size_t axis = 0; axis < sizes.size(); axis++) sizes[axis] -= 2 * ghosts[axis];
        extents.push_back({box.origin, sizes});
    }
    std::set<std::string> names;
    for (const std::string &entry : kind.particles) {
        const Species species(kind, frame, record_of(entry), written);
        for (const auto &column : species.columns) names.insert(column.first);
        std::vector<Fields> sorted = sort_into_boxes(kind, frame, record_of(entry), species, grid, extents);
        for (size_t at = 0; at < boxes.size(); at++)
            for (auto &[name, block] : sorted[at]) add_renamed(kind, boxes[at].particles, name, block);
    }
    return names;
}

Block Intake::repeated(const Scalar &scalar, const Numbers &count) {
    return {scalar.type, {}, {}, count, Numbers(count.size()), scalars.emplace_back(scalar).bytes};
}

// Adds what is not a block to the box, and gives its fields the names that the trainer will see.
void Intake::complete(const Kind &kind, const Frame &frame, const std::string &root, const Arrays &shared, Box &box) {
    const Block first = box.fields.begin()->second;
    bool has_one_number = std::all_of(box.fields.begin(), box.fields.end(), [&](const auto &field) {
        return field.second.number == first.number && field.second.among == first.among;
    });
    for (const auto &[name, constant] : constants)
        box.fields[name] = repeated(constant.value, box.fields.at(constant.like).count);

    Fields fields;
    auto add = [&](const std::string &name, const Block &block) { add_renamed(kind, fields, name, block); };
    for (const auto &[name, block] : box.fields) {
        if (kind.species.empty()) {
            add(name, block);
            continue;
        }
        if (std::string offset = openpmd::offset_of(kind, name); box.fields.count(offset))
            add(name, openpmd::absolute(frame.io, root + name, block, root + offset, box.fields[offset],
                                        frame.blocks));
        else if (!openpmd::is_offset(kind, name)) add(name, block);
    }
    for (const std::string &name : kind.shared) {
        const Block *block = shared.count(name) && shared.at(name).size() == 1 ? &shared.at(name)[0] : nullptr;
        if (!block || (!block->shape.empty() && block->count != block->shape))
            throw Mistake("Put all of " + quoted(name) + " once in each step, on every rank that has a block, " +
                          "since it is `shared`.");
        add(name, *block);
    }
    for (const std::string &name : kind.scalars)
        add(name, repeated(frame.scalar(name, has_one_number ? &first : nullptr), {}));
    for (const auto &[name, renamed] : kind.rename)
        if (!fields.count(renamed) && !box.particles.count(renamed))
            throw Mistake("Rename only what the kind has, not " + quoted(name) + ".");
    if (tile.empty() && !kind.bunch && !kind.target_after && !kind.max_weight) {
        add("@position", positions(box.origin[0], first.count[0], frame.blocks));
        box.origin.clear();
    }
    box.fields = std::move(fields);
}

headrace_declaration Intake::declaration(const Kind &kind) const {
    headrace_declaration declared{};
    declared.mesh_axes = static_cast<int64_t>(tile.size());
    std::copy(tile.begin(), tile.end(), declared.tile);
    std::copy(domain.begin(), domain.end(), declared.domain);
    declared.coarsen = kind.coarsen;
    declared.shared = kind.shared.empty() ? nullptr : kind.shared_fields.c_str();
    declared.particles = kind.particles.empty() ? nullptr : kind.cells_fields.c_str();
    declared.cells_reversed = has_cells_reversed;
    declared.max_weight = kind.max_weight;
    std::copy(kind.halo.begin(), kind.halo.end(), declared.halo);
    std::copy(kind.ghosts.begin(), kind.ghosts.end(), declared.ghosts);
    for (size_t axis = 0; axis < kind.periodic.size(); axis++) // see check_seams
        declared.periodic[axis] = kind.periodic[axis] ? HEADRACE_WHOLE : 0;
    declared.axes = kind.axes.empty() ? nullptr : kind.axes.data();
    declared.edge = kind.repeats_edge ? HEADRACE_REPEAT : 0;
    declared.bunch = kind.bunch;
    declared.target_after = kind.target_after;
    declared.targets = kind.targets;
    declared.match = kind.match.empty() ? nullptr : kind.match.c_str();
    declared.attributes = attributes.c_str();
    return declared;
}

} // namespace headrace_adios2
