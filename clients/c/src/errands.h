/* Reads and writes a rank's notes in the run directory, each on a thread of its own, as producer/errands.py does. */
#pragma once
#include "common.h"

#define ERRAND_S 0.04
enum { MOST_NOTES_BYTES = 1 << 20 };

typedef struct Errand Errand;

/* `name` is that of a file in the run's `logs`. No failure here may stop a simulation. */
void hr_start_appending(const char *directory, const char *name, const char *line);

/* As that, but the line goes on with the number in the file `numbered`, or 0, and a full stop. */
void hr_start_appending_number(const char *directory, const char *name, const char *line, const char *numbered);

/* Sums the first numbers of the files in such a folder. The sum is 0 until it is known. Release the errand, which
 * may be NULL. */
Errand *hr_start_summing(const char *directory, const char *name);
int64_t hr_errand_sum(const Errand *errand);
void hr_release_errand(Errand *errand);

/* Each returns whether it has found a thread. Only the process's exit waits for a long one. */
bool hr_try_errand(void (*work)(void *), void *argument);
bool hr_try_long_errand(void (*work)(void *), void *argument);

void hr_await_errands(double most_s);
void hr_await_errands_at_exit(void);
void hr_forget_errands(void); /* in the child of a fork, which has none of their threads */
