#include "overlaps.h"

#include <algorithm>
#include <numeric>

namespace headrace_adios2 {
namespace {

constexpr size_t MOST_OVERLAPS = 1 << 18, OR_FOR_EACH_BLOCK = 64; // 26 neighbours make a fifth as many

using Pairs = std::vector<std::pair<size_t, size_t>>;

int64_t end_of(const Block &block, size_t axis) { return block.start[axis] + block.count[axis]; }

size_t ghosts_axis(const Kind &kind, size_t at, int64_t ndim) {
    return kind.axes.empty() ? at : static_cast<size_t>(kind.axes[at] + (kind.axes[at] < 0) * ndim);
}

// For blocks that overlap.
bool share_inner_cells(const Block &one, const Block &other, const Kind &kind) {
    auto ndim = static_cast<int64_t>(one.count.size());
    for (size_t at = 0; at < kind.ghosts.size(); at++) {
        size_t axis = ghosts_axis(kind, at, ndim);
        if (axis >= one.count.size()) continue; // which is refused later
        int64_t first = std::max(one.start[axis], other.start[axis]);
        if (std::min(end_of(one, axis), end_of(other, axis)) - first <= 2 * kind.ghosts[at]) return false;
    }
    return true;
}

// The block without its ghosts.
Block inner_cells(Block block, const Kind &kind) {
    if (kind.ghosts.empty()) return block;
    Numbers start = block.start, count = block.count;
    auto ndim = static_cast<int64_t>(count.size());
    for (size_t at = 0; at < kind.ghosts.size(); at++) {
        size_t axis = ghosts_axis(kind, at, ndim);
        if (axis >= count.size()) continue;
        start[axis] += kind.ghosts[at];
        count[axis] -= 2 * kind.ghosts[at];
        if (!block.is_late) block.data += kind.ghosts[at] * block.strides[axis];
    }
    block.start = std::move(start);
    block.count = std::move(count);
    return block;
}

bool contains(const Block &outer, const Block &inner) {
    for (size_t axis = 0; axis < outer.count.size(); axis++)
        if (outer.start[axis] > inner.start[axis] || end_of(outer, axis) < end_of(inner, axis)) return false;
    return true;
}

// Finds each (later, earlier) that overlap. It halves the space wherever the blocks themselves part best, until
// few are left to compare.
class Search {
  public:
    Pairs pairs; // in order

    Search(const std::string &its_name, const std::vector<Block> &blocks)
        : name(its_name), count(blocks.size()), axes(blocks[0].count.size()) {
        for (const Block &block : blocks)
            for (size_t axis = 0; axis < axes; axis++) reaches.push_back({block.start[axis], end_of(block, axis)});
        Some all(count);
        std::iota(all.begin(), all.end(), 0);
        search(all, Numbers(axes, INT64_MIN));
        std::sort(pairs.begin(), pairs.end());
    }

  private:
    using Some = std::vector<size_t>;
    struct Reach {
        int64_t start, end;
    };
    static constexpr size_t FEW = 32;

    Reach reach(size_t block, size_t axis) const { return reaches[block * axes + axis]; }

    // The pairs whose shared cells begin at `low` or beyond. The others are found in another part.
    void search(const Some &some, Numbers low) {
        size_t best_axis = axes, least_work = some.size() * some.size() / 8 * 7;
        int64_t best_cut = 0;
        for (size_t axis = 0; axis < axes && some.size() > FEW; axis++) {
            std::vector<Reach> along;
            along.reserve(some.size());
            for (size_t block : some) along.push_back(reach(block, axis));
            auto middle = along.begin() + static_cast<ptrdiff_t>(along.size() / 2);
            std::nth_element(along.begin(), middle, along.end(), [](Reach a, Reach b) { return a.start < b.start; });
            for (int64_t cut : {middle->start, middle->end}) {
                size_t below = 0, above = 0;
                for (Reach one : along) below += one.start < cut, above += one.end > cut;
                if (size_t work = below * below + above * above; work < least_work)
                    least_work = work, best_axis = axis, best_cut = cut;
            }
        }
        if (best_axis == axes) return compare(some, low);
        Some below, above;
        for (size_t block : some) {
            if (reach(block, best_axis).start < best_cut) below.push_back(block);
            if (reach(block, best_axis).end > best_cut) above.push_back(block);
        }
        search(below, low);
        low[best_axis] = std::max(low[best_axis], best_cut);
        search(above, low);
    }

    void compare(const Some &some, const Numbers &low) {
        auto overlap = [&](size_t one, size_t other) {
            for (size_t axis = 0; axis < axes; axis++) {
                int64_t first = std::max(reach(one, axis).start, reach(other, axis).start);
                if (first < low[axis] || first >= std::min(reach(one, axis).end, reach(other, axis).end)) return false;
            }
            return true;
        };
        for (auto later = some.begin(); later != some.end(); ++later) {
            for (auto earlier = some.begin(); earlier != later; ++earlier)
                if (overlap(*later, *earlier)) pairs.emplace_back(*later, *earlier);
            if (pairs.size() > std::max(MOST_OVERLAPS, OR_FOR_EACH_BLOCK * count))
                throw Mistake("Put " + quoted(name) + " in blocks that overlap less often.");
        }
    }

    const std::string &name;
    size_t count, axes;
    std::vector<Reach> reaches; // by block, and then by axis
};

// Calls `visit(at, from, bytes)` for each run of cells that the blocks share, until it returns false. A
// block's last axis is always contiguous.
template <class Visit>
bool each_run(const Block &one, const Block &other, const char *at, const char *from, size_t axis,
              Visit visit) {
    int64_t first = std::max(one.start[axis], other.start[axis]),
            cells = std::min(end_of(one, axis), end_of(other, axis)) - first;
    at += (first - one.start[axis]) * one.strides[axis];
    from += (first - other.start[axis]) * other.strides[axis];
    if (axis + 1 == one.count.size()) return visit(at, from, static_cast<size_t>(cells * one.type.bytes));
    for (; cells--; at += one.strides[axis], from += other.strides[axis])
        if (!each_run(one, other, at, from, axis + 1, visit)) return false;
    return true;
}

// Blocks that share their edge nodes mostly agree, and then nothing is copied.
void overwrite(Block &earlier, const Block &later, bool &is_own_copy, Blocks &blocks) {
    auto in_time = [&] { return !(earlier.is_late |= later.is_late || hr_own_now_s() >= blocks.stop_at); };
    int64_t runs = 0;
    auto go_on = [&](size_t bytes) { return (bytes < 4096 && ++runs % 1024) || in_time(); };
    auto is_same = [&](const char *at, const char *from, size_t bytes) {
        return go_on(bytes) && !std::memcmp(at, from, bytes);
    };
    if (!in_time() || each_run(earlier, later, earlier.data, later.data, 0, is_same) || !in_time()) return;
    if (!is_own_copy) blocks.copy(earlier); // its memory is the simulation's, or serves other kinds too
    is_own_copy = true;
    if (!in_time()) return;
    auto write = [&](const char *at, const char *from, size_t bytes) {
        std::memcpy(const_cast<char *>(at), from, bytes);
        return go_on(bytes);
    };
    each_run(earlier, later, earlier.data, later.data, 0, write);
}

void settle(std::vector<Block> &array, const Pairs &pairs, const Kind &kind, Blocks &blocks) {
    std::vector<bool> is_gone(array.size()), is_own_copy(array.size());
    for (auto [later, earlier] : pairs) {
        if (is_gone[earlier]) continue;
        if (!is_gone[later] && contains(array[later], array[earlier])) {
            is_gone[earlier] = true;
            continue;
        }
        bool is_within = contains(array[earlier], array[later]), is_own = is_own_copy[earlier];
        overwrite(array[earlier], is_within ? array[later] : inner_cells(array[later], kind), is_own, blocks);
        is_own_copy[earlier] = is_own;
        if (is_within) is_gone[later] = true;
    }
    std::vector<Block> left;
    for (size_t at = 0; at < array.size(); at++)
        if (!is_gone[at]) left.push_back(std::move(array[at]));
    array = std::move(left);
}

Pairs pairs_to_settle(const std::string &name, const std::vector<Block> &array, const Kind &kind) {
    if (array.size() < 2 || array[0].shape.empty()) return {};
    Pairs pairs = Search(name, array).pairs;
    auto is_only_ghosts = [&](auto pair) {
        const Block &one = array[pair.first], &other = array[pair.second];
        return !contains(one, other) && !contains(other, one) && !share_inner_cells(one, other, kind);
    };
    pairs.erase(std::remove_if(pairs.begin(), pairs.end(), is_only_ghosts), pairs.end());
    return pairs;
}

void check_axes(const std::string &name, const std::vector<Block> &array) {
    for (const Block &block : array)
        if (block.count.size() != array[0].count.size())
            throw Mistake("Keep the number of axes of " + quoted(name) + ".");
}

} // namespace

bool has_overlaps(const Written &variable, const Kind &kind) {
    check_axes(variable.name, variable.blocks);
    return !pairs_to_settle(variable.name, variable.blocks, kind).empty();
}

void settle_overlaps(Arrays &arrays, const Kind &kind, Blocks &blocks) {
    std::vector<Block> searched; // most arrays lie as the one before does, and need no search of their own
    Pairs pairs;
    for (auto &[name, array] : arrays) {
        check_axes(name, array);
        if (!lie_alike(array, searched)) pairs = pairs_to_settle(name, searched = array, kind);
        if (!pairs.empty()) settle(array, pairs, kind, blocks);
    }
}

} // namespace headrace_adios2
