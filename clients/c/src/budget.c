#include "budget.h"

#include <xxhash.h>

#define MARGIN 1.25 /* on a need that must be met in full */
#define PUT_S 3e-6  /* about what a put takes that copies nothing */
#define MOST_HELD 0.875 /* of the deadline, for puts that are only counted */
#define FEW_PUTS 8
#define FAILED_PART 0.1
#define TRUST_KEPT 0.6
#define TRUST_GAINED 0.01
#define LEAST_TRUST 0.25
#define LEAST_NEED_S 1e-9
#define GOLDEN UINT64_C(0x9E3779B97F4A7C15)
enum { SPANS_A_PLACE = 3, EVEN_MOVES = 8, MANY_UNEXPECTED = 2048 };

/* Its own, whether or not it is a target. */
static int place_of(const Budget *budget, const Series *series, int64_t step) {
    Ticket ticket = series->ticket;
    if (series->unit->pulled_to) return series->unit->pulled_to;
    if (!ticket.span) return 1 + (int)(XXH3_64bits_withSeed(&series->hash, sizeof series->hash, budget->turns) % PLACES);
    uint64_t steps = SPANS_A_PLACE * (uint64_t)ticket.span, moves = ((uint64_t)step + ticket.box % steps) / steps;
    uint64_t start = XXH3_64bits((uint64_t[]){ticket.box, moves / EVEN_MOVES}, 16);
    return 1 + (int)(((start + moves % EVEN_MOVES * GOLDEN) >> 32) * PLACES >> 32);
}

static bool has_place(const Budget *budget, const Series *series) {
    return budget->turns && series->placed_in == budget->number;
}

static double margin_of(const Budget *budget, const Series *series) {
    return series->ticket.span ? budget->paired_margin : MARGIN;
}

/* As Order._least_s. */
static double least_s(const Budget *budget, double need_s) { return MIN(need_s, budget->most_by_place_s[0] / MARGIN); }

static bool is_forgotten(const Budget *budget, const Series *series) {
    return budget->discount == 1 && series->charged_in == budget->number - 1;
}

static double discounted_s(const Budget *budget, const Series *series) {
    return series->need_s * (series->is_guessed && series->charged_in == budget->number - 1 ? 1 - budget->discount : 1);
}

/* What the kind needed last time, if it is due in this step and still to come. */
static double owed_s(const Budget *budget, const Series *series) {
    bool is_due = series->due_in == budget->number && !is_forgotten(budget, series);
    return is_due ? budget->part * discounted_s(budget, series) : 0;
}

static double discount_of_guesses(const Budget *budget) {
    if (!budget->starved || budget->spent_s >= budget->deadline_s / 2) return 0;
    if (!budget->turns || !budget->timed) return 1;
    if (budget->timed < FEW_PUTS) {
        double alike_s = budget->timed_s / budget->timed * (budget->puts - budget->timed);
        return 1 - alike_s / MAX(alike_s, budget->needed_s - budget->timed_s);
    }
    return 2 * budget->timed_s < budget->timed_owed_s ? 1 - budget->timed_s / budget->timed_owed_s : 0;
}

static void seat(Budget *budget, Series *series, int place) {
    series->placed_in = budget->number;
    budget->owed_by_place_s[series->place = place] += owed_s(budget, series);
}

static void draw_order(Budget *budget, Series *all, const Chains *chains, int64_t step) {
    int units[NO_TIME] = {0};
    double costs_s[NO_TIME] = {0};
    double spare_s = (1 - budget->distrust) * (budget->deadline_s - PUT_S * budget->owed_series);
    budget->share = MAX(0, spare_s) / MARGIN / budget->all_owed_s;
    budget->paired_margin = MARGIN * (1 + (1 - budget->share) / SPANS_A_PLACE);
    for (Series *series = all; series; series = series->next) series->unit_s = series->pulled_to = 0;
    for (Series *series = all; series; series = series->next) series->unit->unit_s += owed_s(budget, series);
    for (Series *series = all; series; series = series->next) { /* as Order._pull_forward */
        int place = series->ticket.by_id ? place_of(budget, series, step) : NO_TIME;
        if (series->unit == series && place <= budget->share * PLACES && series->unit_s < spare_s)
            series->pulled_to = MAX(1, (int)(place * (1 - MARGIN * series->unit_s / spare_s)));
        series->unit_s = 0, series->is_awaited = false;
    }
    for (const Chain *chain = chains->list; chain < chains->list + chains->count; chain++)
        chain->series->unit->is_awaited |= hr_needs_step(chain, step);
    for (Series *series = all; series; series = series->next) {
        if (!owed_s(budget, series)) continue;
        int place = place_of(budget, series, step);
        units[place] += !series->unit->unit_s;
        series->unit->unit_s += owed_s(budget, series);
        costs_s[place] += owed_s(budget, series) * margin_of(budget, series);
        seat(budget, series, series->unit->is_awaited ? TARGETS : place);
    }
    budget->fits_targets = budget->owed_by_place_s[TARGETS] <= spare_s;
    budget->most_by_place_s[0] = spare_s;
    for (int place = 0; place < NO_TIME; place++) {
        budget->most_by_place_s[place + 1] = budget->most_by_place_s[place] - costs_s[place];
        budget->units_before[place + 1] = budget->units_before[place] + units[place];
    }
}

void hr_next_budget(Budget *next, const Budget *budget, Series *all, const Chains *chains, int64_t step,
                    uint64_t random, double counting_s) {
    *next = (Budget){.whole_s = budget->whole_s,
                     .deadline_s = budget->whole_s - MIN(counting_s, MOST_HELD * budget->whole_s),
                     .number = budget->number + 1,
                     .longest_s = MAX(budget->longest_s, budget->needed_s),
                     .part = 1,
                     .discount = discount_of_guesses(budget)};
    bool has_failed =
        budget->fits_targets && budget->puts > PLACES && budget->failed > MAX(FEW_PUTS, FAILED_PART * budget->timed);
    double trust = has_failed ? (1 - budget->distrust) * TRUST_KEPT : 1 - budget->distrust + TRUST_GAINED;
    next->distrust = 1 - MIN(1, MAX(LEAST_TRUST, trust));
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
    draw_order(next, all, chains, step);
}

void hr_adopt_budget(Budget *budget, const Budget *next, Series *all) {
    *budget = *next;
    for (; budget->discount && all; all = all->next) {
        if (is_forgotten(budget, all)) all->due_in = 0;
        else all->need_s = discounted_s(budget, all);
    }
    budget->discount = 0;
}

bool hr_has_time(Budget *budget, Series *series, Ticket ticket, int64_t step, bool is_target) {
    series->ticket = ticket;
    if (!budget->turns) return true;
    int place = place_of(budget, series, step);
    bool has_turn = budget->most_by_place_s[place] > least_s(budget, series->unit->unit_s);
    if (has_place(budget, series)) budget->owed_by_place_s[series->place] -= owed_s(budget, series);
    seat(budget, series, is_target ? TARGETS : has_turn ? place : NO_TIME);
    return has_turn;
}

bool hr_lacks_turn(const Budget *budget, const Series *series) {
    return has_place(budget, series) && (series->place == NO_TIME || budget->most_by_place_s[series->place] <= 0);
}

double hr_odds_of_time(const Budget *budget, const Series *series, int64_t step) {
    if (!has_place(budget, series)) return 1;
    double own_s = series->unit->unit_s;
    double enough_s = series->is_whole * least_s(budget, own_s) - margin_of(budget, series) * own_s;
    int last = place_of(budget, series, step) + 1;
    while (last < NO_TIME && budget->most_by_place_s[last + 1] >= enough_s) last++;
    double odds = (double)MAX(1, budget->units_before[last]) / budget->units_before[NO_TIME];
    return series->unit->pulled_to ? MAX(odds, budget->share) : odds;
}

double hr_allowance_s(const Budget *budget, const Series *series) {
    /* Any number of puts may follow those that nobody expected, and to count them takes time too. */
    double held_s = budget->deadline_s / 2 * MIN(budget->unexpected, MANY_UNEXPECTED) / MANY_UNEXPECTED;
    double left_s = budget->deadline_s - budget->spent_s - held_s, own_s = owed_s(budget, series);
    if (hr_lacks_turn(budget, series)) return 0;
    if (has_place(budget, series)) {
        for (int place = series->place; place--;) left_s -= budget->owed_by_place_s[place];
        if (series->place != TARGETS) left_s -= (MARGIN - 1) * budget->owed_by_place_s[TARGETS];
        return MIN(left_s, budget->most_by_place_s[series->place]);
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
    budget->unexpected += !own_s;
    if (has_place(budget, series)) budget->owed_by_place_s[series->place] -= own_s;
    budget->spent_s += spent_s;
    budget->starved |= !done;
    budget->puts++;
    budget->failed += !done && has_place(budget, series) && !hr_lacks_turn(budget, series) &&
                      budget->deadline_s - budget->spent_s < own_s;
    double untried_s = budget->turns && own_s ? own_s : guess_s(budget, spent_s, bytes);
    series->due_in = series->need_s ? 2 * budget->number - series->charged_in : !budget->number;
    series->need_s = MAX(LEAST_NEED_S, done ? spent_s / done : MAX(spent_s, untried_s));
    series->charged_in = budget->number;
    series->is_guessed = !done;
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
