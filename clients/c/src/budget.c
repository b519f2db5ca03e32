#include "budget.h"

#include <xxhash.h>

#define MARGIN 1.25 /* on a need that must be met in full */
#define PUT_S 3e-6  /* about what a put takes that copies nothing */
#define MOST_HELD 0.875 /* of the deadline, for puts that are only counted */
#define FEW_PUTS 8
#define LEAST_NEED_S 1e-9

static int place_of(const Budget *budget, const Series *series) {
    return (int)(XXH3_64bits_withSeed(&series->hash, sizeof series->hash, budget->turns) % PLACES);
}

static bool is_forgotten(const Budget *budget, const Series *series) {
    return budget->forgets && series->charged_in == budget->number - 1;
}

/* What the kind needed last time, if it is due in this step and still to come. */
static double owed_s(const Budget *budget, const Series *series) {
    bool is_due = series->due_in == budget->number && !is_forgotten(budget, series);
    return is_due ? budget->part * series->need_s : 0;
}

static bool guessed_wrong(const Budget *budget) {
    if (budget->turns && budget->timed >= FEW_PUTS && 2 * budget->timed_s > budget->timed_owed_s) return false;
    return budget->starved && budget->spent_s < budget->deadline_s / 2;
}

void hr_next_budget(Budget *next, const Budget *budget, const Series *all, uint64_t random, double counting_s) {
    *next = (Budget){.whole_s = budget->whole_s,
                     .deadline_s = budget->whole_s - MIN(counting_s, MOST_HELD * budget->whole_s),
                     .number = budget->number + 1,
                     .longest_s = MAX(budget->longest_s, budget->needed_s),
                     .part = 1,
                     .forgets = guessed_wrong(budget)};
    double due_s = 0;
    for (const Series *series = all; series; series = series->next) due_s += owed_s(next, series);
    if (due_s > next->longest_s) next->part = next->longest_s / due_s;
    bool has_whole = false;
    for (const Series *series = all; series; series = series->next) {
        has_whole |= series->is_whole && owed_s(next, series);
        next->owed_series += owed_s(next, series) > 0;
        next->all_owed_s += owed_s(next, series);
        next->most_owed_s = MAX(next->most_owed_s, owed_s(next, series));
    }
    bool is_indivisible = has_whole || next->owed_series > PLACES;
    if (!is_indivisible || MARGIN * next->all_owed_s <= next->deadline_s) return;
    next->turns = random;
    for (; all; all = all->next) next->owed_by_place_s[place_of(next, all)] += owed_s(next, all);
    double most_s = next->deadline_s - PUT_S * next->owed_series;
    for (int place = 0; place < PLACES; most_s -= MARGIN * next->owed_by_place_s[place++])
        next->most_by_place_s[place] = most_s;
}

void hr_adopt_budget(Budget *budget, const Budget *next, Series *all) {
    *budget = *next;
    for (; budget->forgets && all; all = all->next)
        if (is_forgotten(budget, all)) all->due_in = 0;
}

double hr_allowance_s(const Budget *budget, const Series *series) {
    double left_s = budget->deadline_s - budget->spent_s, own_s = owed_s(budget, series);
    if (budget->turns && own_s) {
        for (int place = place_of(budget, series); place--;)
            left_s -= MARGIN * budget->owed_by_place_s[place];
        return MIN(left_s, budget->most_by_place_s[place_of(budget, series)]);
    }
    double later_s = budget->all_owed_s - own_s;
    if (later_s <= 0 || budget->owed_series == (own_s > 0)) return left_s; /* the sum has been rounded */
    if (!own_s) own_s = budget->most_owed_s;
    return MAX(left_s - later_s, left_s * own_s / (own_s + later_s));
}

/* For a kind that got no time, as TimeBudget._guess_s. */
static double guess_s(const Budget *budget, double spent_s, int64_t bytes) {
    double most_s = MAX(budget->deadline_s, budget->most_s);
    if (!budget->timed) return most_s;
    double guess_s = budget->timed_s * MAX(1.0 / budget->timed, (double)bytes / MAX(1, budget->timed_bytes));
    return spent_s < 2 * guess_s ? MIN(guess_s, most_s) : most_s;
}

void hr_charge(Budget *budget, Series *series, double spent_s, double done, int64_t bytes) {
    double own_s = owed_s(budget, series);
    budget->owed_series -= own_s > 0;
    budget->all_owed_s -= own_s;
    if (budget->turns) budget->owed_by_place_s[place_of(budget, series)] -= own_s;
    budget->spent_s += spent_s;
    budget->starved |= !done;
    double untried_s = budget->turns && own_s ? own_s : guess_s(budget, spent_s, bytes);
    series->due_in = series->need_s ? 2 * budget->number - series->charged_in : !budget->number;
    series->need_s = MAX(LEAST_NEED_S, done ? spent_s / done : MAX(spent_s, untried_s));
    series->charged_in = budget->number;
    budget->needed_s += series->need_s;
    budget->most_s = MAX(budget->most_s, series->need_s);
    if (!done) return;
    budget->timed++;
    budget->timed_s += series->need_s;
    budget->timed_owed_s += own_s;
    budget->timed_bytes += (double)bytes;
}

void hr_charge_counting(Budget *budget, double spent_s) {
    budget->spent_s += spent_s;
    budget->deadline_s = MIN(budget->whole_s, budget->deadline_s + spent_s);
}
