/* The present step's time, by the rules of TimeBudget in producer/budget.py. */
#pragma once
#include "common.h"

typedef struct {
    int64_t number; /* counts steps, whatever their own numbers */
    double deadline_s;
    double spent_s;
    double excused_s; /* the rest of the block: see stopwatch.h */
    int64_t puts;
    int64_t expected_puts; /* as many as the step had in which its kinds were last put */
    int64_t brief_puts;    /* those that copied nothing */
    double brief_s;        /* what they took */
    double put_s;          /* what one of those takes, or 0 until that has been measured */
} Budget;

void hr_next_budget(Budget *budget);

/* What is left for copying. */
double hr_spare_s(const Budget *budget);
