/* Which puts of a crowded step are looked at, and which are only counted, by the rules of producer/turns.py. */
#pragma once
#include "kinds.h"

#define TURN_STRIDE 1013904243u /* in 2^32nds */

typedef struct {
    int64_t puts, looked_at; /* in this step */
    double counting_s, last_counting_s;
    bool has_thinned_kinds;
} Crowds;

/* What the next step should hold back for counting. */
double hr_expected_counting_s(const Crowds *crowds);

/* `number` is that of the step's budget. `time_share` is how much of the next step's time the counting will leave. */
void hr_end_crowds_step(Crowds *crowds, Kinds *kinds, int64_t number, double time_share);

/* For a kind's first put in a step. */
void hr_draw_thinning(Kind *kind, int64_t step, uint64_t random);

/* Whether all further puts of the step are only counted. */
bool hr_is_full(const Crowds *crowds);

/* Call it once for each put, which follows so many of its kind. */
bool hr_is_left_out(Crowds *crowds, const Kind *kind, int64_t earlier_puts);
