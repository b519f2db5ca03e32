/* Times a rank's calls, and says how much of that is excused, by the rules of producer/budget.py.
 *
 * The kernel's counts are a thread's, so each thread has one account of what it was excused. */
#pragma once
#include <stdbool.h>

typedef struct {
    double since, excused_s; /* the time, and the thread's account, when the lap began */
} Stopwatch;

/* Begins a call. Returns the time. */
double hr_start(Stopwatch *watch);

/* For deadlines within one call: a clock that stands still while the thread is excused. */
double hr_own_now_s(void);

/* While the call may sleep, only what witness.h bears out is taken for a freeze. Set it back before the
 * call ends. Returns what it was. */
bool hr_may_sleep(bool may);

/* Returns our own seconds since the start or the last lap, and adds the rest to `excused_s`. */
double hr_lap(Stopwatch *watch, double *excused_s);
