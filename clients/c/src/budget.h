/* One step's time, shared among its kinds by the rules of producer/budget.py.
 *
 * A kind's `need_s` is what it would have taken in full in this step, or 0 if it has not been put. Its
 * `needed_s` is the same for the step before.
 */
#pragma once
#include "kinds.h"

typedef struct {
    double deadline_s, spent_s;
    double excused_s; /* a part of `spent_s`: see stopwatch.h */
    bool has_whole;
    bool starved;   /* some kind got no time */
    bool forgets;   /* the last step's needs */
    uint64_t turns; /* if not 0, the kinds take turns, in an order that this seeds */
    bool is_ahead;  /* of the kinds' needs, which are still the last step's */
} Budget;

/* Changes nothing yet, so that a put may still be refused. */
Budget hr_next_budget(const Budget *budget, const Kind *kinds, uint64_t random);

bool hr_has_put(const Budget *budget, const Kind *kind);
double hr_allowance_s(const Budget *budget, const Kind *kinds, const Kind *kind);

/* `done` is the fraction of the kind's copying that there was time for. */
void hr_charge(Budget *budget, Kind *kinds, Kind *kind, double spent_s, double done);
