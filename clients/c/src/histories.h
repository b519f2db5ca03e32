/* Names the attempt that a box belongs to. producer/histories.py specifies it, and has these names. */
#pragma once
#include <stdbool.h>
#include <stdint.h>

enum { HISTORY_COUNTERS = 61 };

/* It begins zeroed. */
typedef struct {
    int64_t name, step;
    int64_t refused_part; /* negative if that put had none */
    bool has_begun, was_refused, is_taken;
    uint16_t returns[HISTORY_COUNTERS];
} History;

/* The process's own for that key, which is never freed. NULL if there is no memory. */
History *hr_history_of(uint64_t key);

bool hr_repeats_refused(const History *history, int64_t step, int64_t part);
void hr_note_put(History *history, int64_t step, int64_t part);
void hr_note_refusal(History *history, int64_t step, int64_t part, bool is_first);
