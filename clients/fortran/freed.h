/* Which fields' arrays were freed before their put. */
#pragma once
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#pragma GCC visibility push(hidden)
/* Until this thread's next put. Each field has a number of its own, above 0. `bytes` is 0 for an array that cannot be a
 * result, as one with gaps cannot. */
void hr_watch_array(const void *data, size_t bytes, int64_t number);
void hr_stop_watching(void);
bool hr_was_freed(const void *data, int64_t number);
#pragma GCC visibility pop
