// The blocks of one ADIOS2 step, from their Put until EndStep.
//
// A sample has several variables and the step's scalars, so nothing can go to the ring before EndStep. A
// deferred block waits where the simulation has it. One whose array may change before then waits in a buffer
// of the plugin's.
#pragma once
#include <map>
#include <memory>
#include <set>

#include "turns.h"

namespace headrace_adios2 {

constexpr int64_t ROWS_BETWEEN_LOOKS = 1 << 16; // at the clock, while a column is computed

// A number for each axis, which never changes. Copies share it: a step may have a million blocks, and most
// lie where another variable's do.
class Axes {
  public:
    Axes(Numbers given = {})
        : numbers(given.empty() ? nullptr : std::make_shared<Numbers>(std::move(given))) {}
    const Numbers &operator*() const { return numbers ? *numbers : NONE; }
    operator const Numbers &() const { return **this; }
    int64_t operator[](size_t axis) const { return (*numbers)[axis]; }
    size_t size() const { return (**this).size(); }
    bool empty() const { return !numbers; }
    auto begin() const { return (**this).begin(); }
    auto end() const { return (**this).end(); }
    bool operator==(const Axes &other) const { return numbers == other.numbers || **this == *other; }
    bool operator!=(const Axes &other) const { return !(*this == other); }

  private:
    inline static const Numbers &NONE = *new Numbers;
    std::shared_ptr<const Numbers> numbers;
};

// What one Put gave, with the slowest axis first.
struct Block {
    Type type;
    Axes shape; // of the global array; empty for a local block
    Axes start, count, strides;
    const char *data = nullptr;
    bool is_borrowed = false; // `data` is the simulation's
    bool is_late = false;     // there was no time to copy it, so `data` must not be read
    bool is_gathered = false; // it had to be copied before the step's end
    bool is_early = false;    // it was copied out of turn, while its step could still be a light one
    int joined_axis = -1;     // of a joined array, which is otherwise local: no rank knows its blocks' starts

    int64_t number = 0, among = 0; // which of its variable's Puts in the step it is, counting empty ones

    int64_t bytes() const;
    bool lies_as(const Block &other) const {
        return start == other.start && count == other.count && shape == other.shape &&
               joined_axis == other.joined_axis;
    }
    static Block contiguous(const Type &type, const Axes &count);
};

// Of a contiguous array. It shares the memory of `like`, if they are equal.
Axes strides_of(const Type &type, const Axes &count, const Axes &like = {});

// Whether two variables were put in the same blocks, in the same order.
bool lie_alike(const std::vector<Block> &one, const std::vector<Block> &other);

using Arrays = std::map<std::string, std::vector<Block>>; // by name

// Memory for one step. The process keeps it for the next, since fresh pages cost several times as much as a
// copy.
class Buffers {
  public:
    char *take(int64_t bytes);
    void give_back();
    ~Buffers() { give_back(); }

  private:
    // A large one is a mapping of our own. `fill` may map a file over it, which no allocator must get back.
    struct Release {
        size_t mapped_bytes;
        void operator()(char *memory) const;
    };
    using BySize = std::multimap<int64_t, std::unique_ptr<char, Release>>;
    static BySize &idle();
    BySize taken;
};

// Repeats a value all over one of those. What there is no time for gets pages that are filled as they are first written.
void fill(char *buffer, size_t bytes, const void *value, size_t value_bytes, double stop_at);

// A variable's Puts in a step.
//
// A step may have hundreds of variables in the same blocks, and no time for most. So a variable *follows* an
// earlier one for as long as it is put in the same blocks, and then need not list those that are late.
struct Written {
    std::string name;
    std::vector<Block> blocks; // without the empty ones
    int64_t puts = 0;          // with them
    bool is_spared = false;    // it takes no turns: see turns.h
    Numbers starts;            // of a leader's blocks, end to end, so that followers miss no cache
    const Written *leader = nullptr;
    size_t followed = 0; // of the leader's blocks

    // The leader's block that the next Put must lie as, if there is one.
    const Block *next_of_leader() const;
    Block block_like(const Block &of_leader) const;
    std::vector<Block> all_blocks() const; // with those that it has not listed
};

class Blocks {
  public:
    std::map<std::string, Written> by_variable;
    Buffers buffers;
    double stop_at = 0; // when copying must stop, by hr_own_now_s
    double may_buy_s = 0; // the time of which halving buys a part
    int64_t latest_step = -1; // that this engine has put

    Turns *turns = nullptr;
    Effort effort; // of this step's copying

    bool is_short() const { return effort.ran_out || turns->are_taken(); } // of time

    double bought_s() const { return may_buy_s * effort.bought_part(); }     // which is in `stop_at`

    // The block that the variable's next most likely lies as: another variable's, of the same number.
    const Block &likely_next(const Written &variable) const;
    void add(Written &variable, Block block, bool is_deferred);
    // In place of `add`, for a block that lies as `next_of_leader`. False if it is to be read after all.
    bool pass_over(Written &variable, bool is_deferred);
    void copy_borrowed();
    int64_t copy(Block &block); // into a buffer, to which it then points. Returns the bytes.
    void clear();

  private:
    bool would_copy(const Written &variable, int64_t bytes, int64_t number) const;
    void note_asked(int64_t bytes, int64_t number);
    void follow(Written &variable, const Block &block);
    void copy_in_turn(const Written &variable, Block &block);
    void drop_early();
    bool halve();
    std::vector<Block> latest; // by number
    const Written *latest_leader = nullptr;
};

} // namespace headrace_adios2
