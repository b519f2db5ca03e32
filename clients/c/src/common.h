/* Sizes and the clock. Names that several files share start with hr_, to keep clear of a simulation's own. */
#pragma once
#include <stdbool.h>
#include <stdint.h>
#include <sys/param.h>
#include <time.h>

#define MB (INT64_C(1) << 20)
#define CHUNK_BYTES (4 * MB)
#define MAX_COUNT INT32_MAX
#define MAX_NAME_BYTES 255

static inline double now_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (double)now.tv_sec + (double)now.tv_nsec * 1e-9;
}

static inline int64_t round_up(int64_t size, int64_t grain) { return (size + grain - 1) / grain * grain; }
