#include "blocks.h"

#include <cerrno>
#include <sys/uio.h>
#include <unistd.h>

namespace headrace_adios2 {
namespace {

constexpr size_t MAX_BLOCKS = 4096; // as many as a kind may have puts in a step

// ADIOS2's default engine copies a smaller block at once even if its Put is deferred, and programs rely on
// that.
constexpr int64_t LEAST_DEFERRED_BYTES = 4 * MB;

// False for a GPU's memory, which ADIOS2's own engines accept.
bool is_readable(const char *data) {
    char byte;
    iovec to{&byte, 1}, from{const_cast<char *>(data), 1};
    return process_vm_readv(getpid(), &to, 1, &from, 1, 0) == 1 || errno != EFAULT;
}

} // namespace

int64_t Block::bytes() const {
    int64_t bytes = type.bytes;
    for (int64_t size : count) bytes *= size;
    return bytes;
}

Block Block::contiguous(const Type &type, const Numbers &count) {
    Block block{type, {}, Numbers(count.size()), count, count};
    int64_t stride = type.bytes;
    for (size_t axis = count.size(); axis--; stride *= count[axis]) block.strides[axis] = stride;
    return block;
}

Buffers::BySize &Buffers::idle() {
    static BySize &buffers = *new BySize; // never destroyed, since an engine may outlive other statics
    return buffers;
}

char *Buffers::take(int64_t bytes) {
    auto fitting = idle().lower_bound(bytes);
    if (fitting != idle().end()) return taken.insert(idle().extract(fitting))->second.get();
    // It replaces one that is too small, so there are never more buffers than one step has needed.
    if (!idle().empty()) idle().erase(std::prev(fitting));
    bytes += bytes / 4; // for particles, whose number creeps up
    return taken.emplace(bytes, std::unique_ptr<char[]>(new char[static_cast<size_t>(bytes)]))->second.get();
}

void Buffers::give_back() { idle().merge(taken); }

void Blocks::add(const std::string &variable, Block block, bool is_deferred) {
    block.number = puts[variable]++;
    if (!block.bytes()) return;
    if (!block.type.dtype || block.count.size() > HEADRACE_MAX_AXES)
        throw Mistake("Leave " + quoted(variable) +
                      " out of `take`: a sample holds no text, no long double, and at most 8 axes.");
    if (!is_readable(block.data))
        throw Mistake("Leave " + quoted(variable) + " out of `take`, or put it from the host's memory.");
    std::vector<Block> &blocks = by_variable[variable];
    if (blocks.size() == MAX_BLOCKS)
        throw Mistake("Put " + quoted(variable) + " at most 4096 times between BeginStep and EndStep.");
    if (block.is_borrowed && (!is_deferred || block.bytes() < LEAST_DEFERRED_BYTES)) copy(block);
    blocks.push_back(std::move(block));
}

void Blocks::copy_borrowed() {
    for (auto &[variable, blocks] : by_variable)
        for (Block &block : blocks)
            if (block.is_borrowed) copy(block);
}

void Blocks::copy(Block &block) {
    block.is_borrowed = false;
    if ((block.is_late = hr_own_now_s() >= stop_at)) return;
    char *buffer = buffers.take(block.bytes());
    Route route = hr_plan_route(static_cast<int>(block.count.size()), block.count.data(),
                                block.strides.data(), block.type.bytes);
    Copier copier{buffer, stop_at, 0};
    block.is_late = !hr_copy(&copier, block.data, 1, 0, &route);
    hr_finish_copying();
    block.data = buffer;
    block.strides = Block::contiguous(block.type, block.count).strides;
}

void Blocks::clear() {
    by_variable.clear();
    puts.clear();
    buffers.give_back();
}

} // namespace headrace_adios2
