/* Reads and writes a rank's notes in the run directory, each on a thread of its own, as producer/errands.py does. */
#pragma once
#include "common.h"

#define ERRAND_S 0.04

typedef struct Errand Errand;

/* `name` is that of a file in the run's `logs`. No failure here may stop a simulation. */
void hr_start_appending(const char *directory, const char *name, const char *line);

/* Sums the sizes that such a file lists. The sum is 0 until it is known. Release the errand, which may be NULL. */
Errand *hr_start_summing(const char *directory, const char *name);
int64_t hr_errand_sum(const Errand *errand);
void hr_release_errand(Errand *errand);

void hr_start_errand(void (*work)(void *), void *argument);

void hr_await_errands(double most_s);
void hr_await_errands_at_exit(void);
void hr_forget_errands(void); /* in the child of a fork, which has none of their threads */

/* One that is detached, and takes no signal. False if there is no room for it. */
bool hr_start_thread(void *(*work)(void *), void *argument);
