/* Times a rank's calls, for the audit and for the deadline, by the rules of producer/budget.py.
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

/* While the call may sleep, idle time counts towards the deadline. Set it back before the call ends. */
void hr_may_sleep(bool may);

/* Returns our own seconds since the start or the last lap, and adds the rest to `excused_s`. */
double hr_lap(Stopwatch *watch, double *excused_s);

/* For the audit: of a step's calls, the time that they waited for a core, and that they neither ran nor waited. */
typedef struct {
    double waited_s, idle_s;
} OffCore;

/* Adds what this thread's laps have had of those since it last asked. */
void hr_add_off_core(OffCore *step);
