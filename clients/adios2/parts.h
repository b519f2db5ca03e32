// Several IOs may each write a part of a kind's step. A local or empty block has no place that would tell a
// further part from another attempt at the step, so its IO must.
#pragma once
#include <algorithm>
#include <map>
#include <utility>

#include "common.h"

namespace headrace_adios2 {

class Parts {
  public:
    void begin_step() {
        if (!now.empty()) before = std::exchange(now, {});
    }

    // A new IO that takes no other's place may be either. To lose a step's pairs does less harm than false ones.
    bool is_again(const std::string &io) const {
        int64_t part = number_of(io);
        return has(part) || (part == count && !before.empty());
    }

    // Returns the part's number, which is the same in every step.
    int64_t add(const std::string &io, bool begins_again) {
        int64_t part = number_of(io);
        count += part == count;
        if (numbers.size() < MOST_NAMES) numbers.emplace(io, part);
        if (begins_again) now.clear();
        if (!has(part)) now.push_back(part);
        return part;
    }

  private:
    static constexpr size_t MOST_NAMES = 1024;

    bool has(int64_t part) const { return std::count(now.begin(), now.end(), part); }

    // Some programs declare a new IO for each file. It follows the one that had its turn in the step before.
    int64_t number_of(const std::string &io) const {
        if (auto known = numbers.find(io); known != numbers.end()) return known->second;
        return now.size() < before.size() ? before[now.size()] : count;
    }

    std::map<std::string, int64_t> numbers; // by the IO's name
    Numbers now, before;                    // the parts of this step and of the one before, in order
    int64_t count = 0;
};

} // namespace headrace_adios2
