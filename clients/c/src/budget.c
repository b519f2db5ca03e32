#include "budget.h"

#include <string.h>
#include <xxhash.h>

#define MARGIN 1.25 /* on a need that must be met in full */
#define LEAST_NEED_S 1e-9

Budget hr_next_budget(const Budget *budget, const Kind *kinds, uint64_t random) {
    if (budget->starved && budget->spent_s < budget->deadline_s / 2)
        return (Budget){.deadline_s = budget->deadline_s, .forgets = true, .is_ahead = true};
    double needs_s = 0;
    for (; kinds; kinds = kinds->next) needs_s += kinds->need_s;
    bool take_turns = budget->has_whole && MARGIN * needs_s > budget->deadline_s;
    return (Budget){.deadline_s = budget->deadline_s, .turns = take_turns ? random : 0, .is_ahead = true};
}

bool hr_has_put(const Budget *budget, const Kind *kind) { return !budget->is_ahead && kind->need_s; }

static double needed_s(const Budget *budget, const Kind *kind) {
    return budget->forgets ? 0 : budget->is_ahead ? kind->need_s : kind->needed_s;
}

static uint64_t turn(const Budget *budget, const Kind *kind) {
    return XXH3_64bits_withSeed(kind->name, strlen(kind->name), budget->turns);
}

double hr_allowance_s(const Budget *budget, const Kind *kinds, const Kind *kind) {
    double left_s = budget->deadline_s - budget->spent_s, own_s = needed_s(budget, kind);
    double later_s = 0, most_s = 0, ahead_s = 0;
    for (const Kind *other = kinds; other; other = other->next) {
        if (other == kind || hr_has_put(budget, other)) continue;
        later_s += needed_s(budget, other);
        most_s = MAX(most_s, needed_s(budget, other));
        if (budget->turns && turn(budget, other) < turn(budget, kind)) ahead_s += needed_s(budget, other);
    }
    if (budget->turns && own_s) return left_s - MARGIN * ahead_s;
    if (!later_s) return left_s;
    if (!own_s) own_s = most_s;
    return MAX(left_s - later_s, left_s * own_s / (own_s + later_s));
}

void hr_charge(Budget *budget, Kind *kinds, Kind *kind, double spent_s, double done) {
    double most_s = budget->deadline_s;
    for (; kinds; kinds = kinds->next) {
        if (budget->is_ahead) {
            kinds->needed_s = needed_s(budget, kinds);
            kinds->need_s = 0;
        }
        most_s = MAX(most_s, kinds->need_s);
    }
    budget->is_ahead = false;
    budget->spent_s += spent_s;
    budget->starved |= !done;
    double untried_s = budget->turns && kind->needed_s ? kind->needed_s : most_s;
    kind->need_s = MAX(LEAST_NEED_S, done ? spent_s / done : MAX(spent_s, untried_s));
}
