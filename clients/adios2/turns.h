// Which blocks are gathered, where there is no time for all of a step's.
//
// Copying them as they come would drop the same ones in every step and, where variable follows variable, a
// part of every sample. So after steps that ran out of time, only the share that fits is tried. A block's
// turn goes by its number among its variable's Puts, so that a sample has all its variables or none.
//
// Light steps may come between the heavy ones, and a step's size is known only at its end. So each step is
// copied whole for as long as it could be a light one. Once it outgrows those, the turn holds from its start.
//
// A step that runs out all the same *halves* its turn, a few times at most. What it gives up need not be copied
// into the ring, so that buys some more time, and the part that is kept still lies all over the domain.
//
// The variables of a kind with a `domain` are *spared*. A sample needs blocks of many ranks, whose turns would
// differ. So those are gathered for as long as there is time, and the others take turns in what is left.
#pragma once
#include "common.h"

namespace headrace_adios2 {

struct Effort {
    double asked_bytes = 0, copied_bytes = 0;
    int64_t most_puts = 1; // of one variable
    bool ran_out = false;
    int halvings = 0;
    bool is_over = false; // it ran out after the last of those
    bool is_over_for_spared = false; // it ran out as one of their blocks was copied

    double bought_part() const; // of its time
};

class Turns {
  public:
    bool are_taken() const { return granted < places; }
    bool has_turn(int64_t number, int halvings = 0) const;
    bool may_be_light(double asked_bytes) const { return asked_bytes <= light_bytes; }
    // That a block had of a turn, in a step that took this effort. Ask before `learn`.
    double odds(const Effort &effort) const;

    // After a step's gathering. `span` is how many steps a sample's targets reach on, or 0.
    void learn(const Effort &effort, double spent_s, double allowed_s, int64_t step, int64_t span);

  private:
    // The numbers lie on a circle of `places`, `stride` apart, and it is the turn of `granted` from `first`
    // on.
    int64_t places = 1, stride = 1, granted = 1;
    double first = 0;     // as a part of the circle, which keeps its meaning when the places change
    bool ran_out = false; // in the latest step that was not light
    double fitting_bytes = 0; // in a step, while time is short
    double light_bytes = 0;   // somewhat more than the largest light step since then
    double heavy_bytes = 0;   // of the latest step that was not light, while time is short
    int64_t latest_step = 0;
    double kept_half = 0; // where it begins, as a part of the circle
};

} // namespace headrace_adios2
