/* One step's time, shared among its kinds by the rules of producer/budget.py and order.py.
 *
 * Each of a kind's puts in a step counts as a kind here: see Series in kinds.h.
 * A kind's `need_s` is what it would have taken in full in the step whose budget has the number `charged_in`.
 * It is expected again in the one numbered `due_in`.
 */
#pragma once
#include "chains.h"
#include "kinds.h"

enum { PLACES = 256 }; /* in the order of turns. Kinds may share one, so that a put's work has a bound. */
enum { TARGETS = 0, NO_TIME = PLACES + 1 }; /* before and after those */

typedef struct {
    int64_t number;
    double whole_s, deadline_s; /* the second lacks what is still held back for counting: see turns.h */
    double spent_s, most_s;
    double excused_s;           /* the rest of the block: see stopwatch.h */
    double needed_s, longest_s; /* by this step so far, and by any before it */
    double part;                /* of their needs that the kinds are owed */
    bool starved;               /* some kind got no time */
    double discount;            /* of the last step's guesses. With 1, all its needs are forgotten. */
    uint64_t turns;             /* if not 0, the kinds take turns, in an order that this seeds */
    int timed;                  /* the kinds that got some time, with their needs and sizes */
    double timed_s, timed_owed_s, timed_bytes;
    int owed_series;             /* those that are due, and still to come */
    double all_owed_s, most_owed_s, owed_by_place_s[NO_TIME + 1];
    double most_by_place_s[NO_TIME + 1]; /* settled as the step begins, */
    int units_before[NO_TIME + 1];       /* as is this */
    double paired_margin;                /* and this, for targets that begin no window */
    int puts, failed;                    /* the second: turns that came to nothing */
    bool fits_targets;
    double share; /* of the needs, that there is time for */
    double distrust;                     /* the part of its time that it does not plan with */
    int unexpected;                      /* puts so far */
} Budget;

/* Changes only `next` and the places, so that a put may still be refused. */
void hr_next_budget(Budget *next, const Budget *budget, Series *all, const Chains *chains, int64_t step,
                    uint64_t random, double counting_s);
void hr_adopt_budget(Budget *budget, const Budget *next, Series *all);

/* Whether a paired put may begin windows. Ask before hr_allowance_s, which this changes. */
bool hr_has_time(Budget *budget, Series *series, Ticket ticket, int64_t step, bool is_target);
bool hr_lacks_turn(const Budget *budget, const Series *series);
double hr_allowance_s(const Budget *budget, const Series *series);

/* That a put which got time had of getting it. */
double hr_odds_of_time(const Budget *budget, const Series *series, int64_t step);

/* `done` is the fraction of the kind's copying that there was time for. */
void hr_charge(Budget *budget, Series *series, double spent_s, double done, int64_t bytes);

/* For a put that was only counted. */
void hr_charge_counting(Budget *budget, double spent_s);
