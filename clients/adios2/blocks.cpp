#include "blocks.h"

#include <algorithm>
#include <cerrno>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/uio.h>
#include <unistd.h>

namespace headrace_adios2 {
namespace {

// ADIOS2's default engine copies a smaller block at once even if its Put is deferred, and programs rely on
// that.
constexpr int64_t LEAST_DEFERRED_BYTES = 4 * MB;
constexpr int MOST_HALVINGS = 4;

// False for a GPU's memory, which ADIOS2's own engines accept.
bool is_readable(const char *data) {
    char byte;
    iovec to{&byte, 1}, from{const_cast<char *>(data), 1};
    return process_vm_readv(getpid(), &to, 1, &from, 1, 0) == 1 || errno != EFAULT;
}

constexpr size_t PATTERN_BYTES = 2 * MB; // a multiple of any page, and of any value

// A file with those bytes, or -1.
int pattern_file(const char *pattern) {
    rlimit limit; // going past it would bring SIGXFSZ
    if (getrlimit(RLIMIT_FSIZE, &limit) || limit.rlim_cur < PATTERN_BYTES) return -1;
    int file = memfd_create("headrace-span", MFD_CLOEXEC);
    if (file < 0 || write(file, pattern, PATTERN_BYTES) == PATTERN_BYTES) return file;
    return close(file), -1;
}

} // namespace

void fill(char *buffer, size_t bytes, const void *value, size_t value_bytes, double stop_at) {
    if (!bytes) return;
    std::memcpy(buffer, value, value_bytes);
    size_t at = value_bytes, head = std::min(bytes, PATTERN_BYTES + -reinterpret_cast<uintptr_t>(buffer) % PATTERN_BYTES);
    for (; at < head; at += std::min(at, head - at)) std::memcpy(buffer + at, buffer, std::min(at, head - at));
    int file = -1;
    for (; at < bytes; at += PATTERN_BYTES) {
        const char *pattern = buffer + head - PATTERN_BYTES;
        if (file < 0 && hr_own_now_s() >= stop_at) file = pattern_file(pattern);
        if (file < 0 || bytes - at < PATTERN_BYTES ||
            mmap(buffer + at, PATTERN_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_FIXED, file, 0) == MAP_FAILED)
            std::memcpy(buffer + at, pattern, std::min(PATTERN_BYTES, bytes - at));
    }
    if (file >= 0) close(file);
}

int64_t Block::bytes() const {
    int64_t bytes = type.bytes;
    for (int64_t size : count) bytes *= size;
    return bytes;
}

Axes strides_of(const Type &type, const Axes &count, const Axes &like) {
    bool is_like = like.size() == count.size();
    int64_t stride = type.bytes;
    for (size_t axis = count.size(); is_like && axis--; stride *= count[axis]) is_like = like[axis] == stride;
    if (is_like) return like;
    Numbers strides(count.size());
    stride = type.bytes;
    for (size_t axis = count.size(); axis--; stride *= count[axis]) strides[axis] = stride;
    return strides;
}

Block Block::contiguous(const Type &type, const Axes &count) {
    return {type, {}, Numbers(count.size()), count, strides_of(type, count)};
}

bool lie_alike(const std::vector<Block> &one, const std::vector<Block> &other) {
    return std::equal(one.begin(), one.end(), other.begin(), other.end(),
                      [](const Block &block, const Block &twin) { return block.lies_as(twin); });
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
    auto size = static_cast<size_t>(bytes);
    Release release{size > PATTERN_BYTES ? size : 0};
    void *memory = release.mapped_bytes ? mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)
                                        : new char[size];
    if (memory == MAP_FAILED) throw std::bad_alloc();
    return taken.emplace(bytes, std::unique_ptr<char, Release>(static_cast<char *>(memory), release))->second.get();
}

void Buffers::Release::operator()(char *memory) const {
    if (mapped_bytes) munmap(memory, mapped_bytes);
    else delete[] memory;
}

void Buffers::give_back() { idle().merge(taken); }

const Block *Written::next_of_leader() const {
    bool has_next = leader && followed < leader->blocks.size() && leader->blocks[followed].number == puts;
    return has_next ? &leader->blocks[followed] : nullptr;
}

Block Written::block_like(const Block &of_leader) const {
    auto listed = std::partition_point(blocks.begin(), blocks.end(),
                                       [&](const Block &block) { return block.number < of_leader.number; });
    if (listed != blocks.end() && listed->number == of_leader.number) return *listed;
    Block late = of_leader;
    late.type = blocks[0].type;
    late.is_borrowed = false;
    late.is_late = true;
    return late;
}

std::vector<Block> Written::all_blocks() const {
    if (!leader || followed == blocks.size()) return blocks;
    std::vector<Block> all;
    for (size_t at = 0; at < followed; at++) all.push_back(block_like(leader->blocks[at]));
    return all;
}

const Block &Blocks::likely_next(const Written &variable) const {
    static const Block none{};
    auto number = static_cast<size_t>(variable.puts);
    return latest.empty() ? none : latest[std::min(number, latest.size() - 1)];
}

void Blocks::add(Written &variable, Block block, bool is_deferred) {
    block.number = variable.puts;
    if (block.bytes()) follow(variable, block);
    variable.puts++;
    if (!block.bytes()) return;
    if (!block.type.dtype || block.count.size() > HEADRACE_MAX_AXES)
        throw Mistake("Leave " + quoted(variable.name) +
                      " out of `take`: a sample holds no text, no long double, and at most 8 axes.");
    bool is_copied = block.is_borrowed && (!is_deferred || block.bytes() < LEAST_DEFERRED_BYTES);
    bool is_read = !is_copied || would_copy(variable, block.bytes(), block.number);
    if (is_read && !is_readable(block.data))
        throw Mistake("Leave " + quoted(variable.name) + " out of `take`, or put it from the host's memory.");
    std::vector<Block> &blocks = variable.blocks;
    auto number = static_cast<size_t>(block.number);
    latest.resize(std::max(latest.size(), number + 1));
    if (!latest[number].lies_as(block)) latest[number] = block;
    if (is_copied) copy_in_turn(variable, block);
    if (blocks.empty()) blocks.reserve(latest.size());
    if (!variable.leader) variable.starts.insert(variable.starts.end(), block.start.begin(), block.start.end());
    blocks.push_back(std::move(block));
}

void Blocks::follow(Written &variable, const Block &block) {
    if (variable.blocks.empty()) variable.leader = latest_leader;
    if (const Block *next = variable.next_of_leader(); next && next->lies_as(block)) {
        variable.followed++;
    } else if (variable.leader || variable.blocks.empty()) {
        variable.blocks = variable.all_blocks();
        variable.leader = nullptr;
        for (const Block &own : variable.blocks)
            variable.starts.insert(variable.starts.end(), own.start.begin(), own.start.end());
        latest_leader = &variable;
    }
}

bool Blocks::pass_over(Written &variable, bool is_deferred) {
    const Block &next = *variable.next_of_leader();
    int64_t bytes = next.bytes() / next.type.bytes * variable.blocks[0].type.bytes;
    if ((is_deferred && bytes >= LEAST_DEFERRED_BYTES) || would_copy(variable, bytes, next.number)) return false;
    if (!variable.is_spared) note_asked(bytes, variable.puts);
    variable.puts++;
    variable.followed++;
    return true;
}

void Blocks::copy_borrowed() {
    for (auto &[name, variable] : by_variable)
        for (Block &block : variable.blocks)
            if (block.is_borrowed) copy_in_turn(variable, block);
}

bool Blocks::would_copy(const Written &variable, int64_t bytes, int64_t number) const {
    if (variable.is_spared) return !effort.is_over_for_spared;
    bool may_be_light = turns->may_be_light(effort.asked_bytes + static_cast<double>(bytes));
    return !effort.is_over && ((may_be_light && !effort.halvings) || turns->has_turn(number, effort.halvings));
}

void Blocks::note_asked(int64_t bytes, int64_t number) {
    bool was_light = effort.asked_bytes > 0 && turns->may_be_light(effort.asked_bytes);
    effort.asked_bytes += static_cast<double>(bytes);
    if (was_light && !turns->may_be_light(effort.asked_bytes)) drop_early();
    effort.most_puts = std::max(effort.most_puts, number + 1);
}

void Blocks::copy_in_turn(const Written &variable, Block &block) {
    block.is_late = !would_copy(variable, block.bytes(), block.number);
    block.is_borrowed = false;
    if (variable.is_spared) {
        if (!block.is_late) copy(block);
        if (block.is_late) effort.ran_out = effort.is_over_for_spared = true;
        return;
    }
    note_asked(block.bytes(), block.number);
    if (block.is_late) return;
    block.is_early = !turns->has_turn(block.number);
    block.is_gathered = true;
    const Block given = block;
    effort.copied_bytes += static_cast<double>(copy(block));
    if (!block.is_late) return;
    effort.ran_out = true;
    if ((effort.is_over = !halve())) return;
    effort.asked_bytes -= static_cast<double>(block.bytes());
    copy_in_turn(variable, block = given);
}

bool Blocks::halve() {
    if (effort.halvings == MOST_HALVINGS || effort.most_puts < 2 << effort.halvings || may_buy_s <= 0) return false;
    stop_at -= bought_s();
    effort.halvings++;
    stop_at += bought_s();
    for (auto &[name, variable] : by_variable)
        for (Block &block : variable.blocks)
            block.is_late |= block.is_gathered && !turns->has_turn(block.number, effort.halvings);
    return true;
}

// To keep them would favour the part of the domain that is put first.
void Blocks::drop_early() {
    for (auto &[name, variable] : by_variable)
        for (Block &block : variable.blocks) block.is_late |= block.is_early;
}

int64_t Blocks::copy(Block &block) {
    block.is_borrowed = false;
    if ((block.is_late = hr_own_now_s() >= stop_at)) return 0;
    char *buffer = buffers.take(block.bytes());
    Route route = hr_plan_route(static_cast<int>(block.count.size()), (*block.count).data(),
                                (*block.strides).data(), block.type.bytes);
    Copier copier{buffer, stop_at, 0};
    block.is_late = !hr_copy(&copier, block.data, 1, 0, &route);
    hr_finish_copying();
    block.data = buffer;
    block.strides = strides_of(block.type, block.count, block.strides);
    return copier.to - buffer;
}

void Blocks::clear() {
    by_variable.clear();
    latest.clear();
    latest_leader = nullptr;
    effort = {};
    buffers.give_back();
}

} // namespace headrace_adios2
