// The blocks of one ADIOS2 step, from their Put until EndStep.
//
// A sample has several variables and the step's scalars, so nothing can go to the ring before EndStep. A
// deferred block waits where the simulation has it. One whose array may change before then waits in a buffer
// of the plugin's.
#pragma once
#include <map>
#include <memory>

#include "common.h"

namespace headrace_adios2 {

constexpr int64_t ROWS_BETWEEN_LOOKS = 1 << 16; // at the clock, while a column is computed

// What one Put gave, with the slowest axis first.
struct Block {
    Type type;
    Numbers shape; // of the global array; empty for a local block
    Numbers start, count, strides;
    const char *data = nullptr;
    bool is_borrowed = false; // `data` is the simulation's
    bool is_late = false;     // there was no time to copy it, so `data` must not be read

    int64_t number = 0, among = 0; // which of its variable's Puts in the step it is, counting empty ones

    int64_t bytes() const;
    static Block contiguous(const Type &type, const Numbers &count);
};

// Memory for one step. The process keeps it for the next, since fresh pages cost several times as much as a
// copy.
class Buffers {
  public:
    char *take(int64_t bytes);
    void give_back();
    ~Buffers() { give_back(); }

  private:
    using BySize = std::multimap<int64_t, std::unique_ptr<char[]>>;
    static BySize &idle();
    BySize taken;
};

class Blocks {
  public:
    std::map<std::string, std::vector<Block>> by_variable; // without the empty ones
    std::map<std::string, int64_t> puts;                   // with them
    Buffers buffers;
    double stop_at = 0; // when copying must stop, by hr_own_now_s

    void add(const std::string &variable, Block block, bool is_deferred);
    void copy_borrowed();
    void copy(Block &block); // into a buffer, to which it then points
    void clear();
};

} // namespace headrace_adios2
