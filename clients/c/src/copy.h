/* Copies strided arrays into the ring, without gaps, and looks at the clock about once a megabyte. */
#pragma once
#include "common.h"
#include "headrace.h"

enum { LINE_BYTES = 64, AHEAD_BYTES = 2048 }; /* of the cache, and how much to ask it for in advance */

/* A way through an array: nested loops, outermost first, around one unbroken run of bytes. */
typedef struct {
    int loops;
    int64_t counts[HEADRACE_MAX_AXES], strides[HEADRACE_MAX_AXES];
    int64_t runs, run_bytes;
} Route;

Route hr_plan_route(int axes, const int64_t *shape, const int64_t *strides, int64_t item_bytes);

/* How many separate runs `hr_copy` would move. They take time by the piece, not by the byte. */
int64_t hr_count_runs(int64_t count, int64_t stride, const Route *route);

typedef struct {
    char *to;
    double stop_at;
    int64_t credit; /* what may yet be copied before the next look at the clock */
} Copier;

/* Follows the route `count` times, each `stride` further on. Returns false if it gave up for lack of time. */
bool hr_copy(Copier *copier, const char *from, int64_t count, int64_t stride, const Route *route);

/* Call it before what was copied is published. */
void hr_finish_copying(void);
