#include "budget.h"

#include <string.h>
#include <xxhash.h>

#define MARGIN 1.25 /* on a need that must be met in full */
#define LEAST_NEED_S 1e-9

static int place_of(const Budget *budget, const Kind *kind) {
    return (int)(XXH3_64bits_withSeed(kind->name, strlen(kind->name), budget->turns) % PLACES);
}

static bool is_forgotten(const Budget *budget, const Kind *kind) {
    return budget->forgets && kind->charged_in == budget->number - 1;
}

/* What the kind needed last time, if it is due in this step and still to come. */
static double owed_s(const Budget *budget, const Kind *kind) {
    return kind->due_in == budget->number && !is_forgotten(budget, kind) ? budget->part * kind->need_s : 0;
}

void hr_next_budget(Budget *next, const Budget *budget, const Kind *kinds, uint64_t random) {
    *next = (Budget){.deadline_s = budget->deadline_s,
                     .number = budget->number + 1,
                     .longest_s = MAX(budget->longest_s, budget->needed_s),
                     .part = 1,
                     .forgets = budget->starved && budget->spent_s < budget->deadline_s / 2};
    double due_s = 0;
    for (const Kind *kind = kinds; kind; kind = kind->next) due_s += owed_s(next, kind);
    if (due_s > next->longest_s) next->part = next->longest_s / due_s;
    bool has_whole = false;
    for (const Kind *kind = kinds; kind; kind = kind->next) {
        has_whole |= kind->is_whole && owed_s(next, kind);
        next->owed_kinds += owed_s(next, kind) > 0;
        next->all_owed_s += owed_s(next, kind);
        next->most_owed_s = MAX(next->most_owed_s, owed_s(next, kind));
    }
    if (!has_whole || MARGIN * next->all_owed_s <= budget->deadline_s) return;
    next->turns = random;
    for (; kinds; kinds = kinds->next) next->owed_by_place_s[place_of(next, kinds)] += owed_s(next, kinds);
}

void hr_adopt_budget(Budget *budget, const Budget *next, Kind *kinds) {
    *budget = *next;
    for (; budget->forgets && kinds; kinds = kinds->next)
        if (is_forgotten(budget, kinds)) kinds->due_in = 0;
}

bool hr_has_put(const Budget *budget, const Kind *kind) {
    return kind->need_s && kind->charged_in == budget->number;
}

double hr_allowance_s(const Budget *budget, const Kind *kind) {
    double left_s = budget->deadline_s - budget->spent_s, own_s = owed_s(budget, kind);
    if (budget->turns && own_s) {
        for (int place = place_of(budget, kind); place--;) left_s -= MARGIN * budget->owed_by_place_s[place];
        return left_s;
    }
    double later_s = budget->all_owed_s - own_s;
    if (later_s <= 0 || budget->owed_kinds == (own_s > 0)) return left_s; /* the sum has been rounded */
    if (!own_s) own_s = budget->most_owed_s;
    return MAX(left_s - later_s, left_s * own_s / (own_s + later_s));
}

void hr_charge(Budget *budget, Kind *kind, double spent_s, double done) {
    double own_s = owed_s(budget, kind);
    budget->owed_kinds -= own_s > 0;
    budget->all_owed_s -= own_s;
    if (budget->turns) budget->owed_by_place_s[place_of(budget, kind)] -= own_s;
    budget->spent_s += spent_s;
    budget->starved |= !done;
    double untried_s = budget->turns && own_s ? own_s : MAX(budget->deadline_s, budget->most_s);
    kind->due_in = kind->need_s ? 2 * budget->number - kind->charged_in : !budget->number;
    kind->need_s = MAX(LEAST_NEED_S, done ? spent_s / done : MAX(spent_s, untried_s));
    kind->charged_in = budget->number;
    budget->needed_s += kind->need_s;
    budget->most_s = MAX(budget->most_s, kind->need_s);
}
