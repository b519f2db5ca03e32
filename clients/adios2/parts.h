// Several IOs may each write a part of a kind's step. A local or empty block has no place that would tell a
// further part from another attempt at the step, so its IO must.
#pragma once
#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "common.h"

namespace headrace_adios2 {

class Parts {
  public:
    void begin_step() {
        if (!now.empty()) before = std::exchange(now, {}), steps++;
    }
    void begin_again() { now.clear(); }

    bool has_written(const std::string &io) const {
        return std::any_of(now.begin(), now.end(), [&](const Part &part) { return part.io == io; });
    }
    // A new IO that takes no other's place may be a further part, or another attempt.
    bool is_extra(const std::string &io) const { return !before.empty() && !numbers.count(io) && number_of(io) == count; }
    // Whether the program keeps its IOs, so that it would hardly declare one to do a step again.
    bool has_lasting_io() const {
        return std::any_of(now.begin(), now.end(), [](const Part &part) { return part.is_lasting; });
    }

    // Whether it turns out only now that each file has an IO, so that the first step's may have been attempts.
    bool doubts_first_step(const std::string &io) const {
        if (steps != 1 || !now.empty() || numbers.count(io)) return false;
        std::set<std::string> stems;
        for (Part part : before) {
            auto is_digit = [](char letter) { return '0' <= letter && letter <= '9'; };
            stems.emplace(part.io.begin(), std::remove_if(part.io.begin(), part.io.end(), is_digit));
        }
        return stems.size() < before.size();
    }

    // Returns the part's number, which is the same in every step.
    int64_t add(const std::string &io) {
        int64_t number = number_of(io);
        count += number == count;
        if (!has_written(io)) now.push_back({io, number, numbers.count(io) > 0});
        if (numbers.size() < MOST_NAMES) numbers[io] = number;
        return number;
    }

  private:
    static constexpr size_t MOST_NAMES = 1024;

    struct Part {
        std::string io;
        int64_t number;
        bool is_lasting; // its IO has written before
    };

    // Some programs declare a new IO for each file. It follows the one that had its turn in the step before.
    int64_t number_of(const std::string &io) const {
        bool follows = now.size() < before.size() && !before[now.size()].is_lasting;
        int64_t number = numbers.count(io) ? numbers.at(io) : follows ? before[now.size()].number : count;
        auto has_it = [&](const Part &other) { return other.number == number && other.io != io; };
        return std::any_of(now.begin(), now.end(), has_it) ? count : number;
    }

    std::map<std::string, int64_t> numbers; // by the IO's name
    std::vector<Part> now, before;          // the parts of this step and of the one before, in order
    int64_t count = 0, steps = 0;
};

} // namespace headrace_adios2
