#include "copy.h"

#include <string.h>

#include "stopwatch.h"

/* A short run counts as a long one: it may cost a cache miss or a page fault, however little it moves. */
enum { CREDIT_BYTES = MB, LEAST_COST_BYTES = 256 };

#ifdef __x86_64__
#include <emmintrin.h>

enum { STREAMED_BYTES = 1024 };

/* memcpy reads the target into the cache first, unless the copy is far larger than a sample:
 * journal/handoff.md. */
static void move(char *to, const char *from, size_t bytes) {
    size_t at = 0;
    if (bytes >= STREAMED_BYTES) {
        memcpy(to, from, at = -(uintptr_t)to % LINE_BYTES);
        for (; at + LINE_BYTES <= bytes; at += LINE_BYTES) {
            if (at + AHEAD_BYTES < bytes) __builtin_prefetch(from + at + AHEAD_BYTES, 0, 2);
            for (size_t part = at; part < at + LINE_BYTES; part += sizeof(__m128i))
                _mm_stream_si128((void *)(to + part), _mm_loadu_si128((const void *)(from + part)));
        }
    }
    memcpy(to + at, from + at, bytes - at);
}

void hr_finish_copying(void) { _mm_sfence(); /* a release store does not order streaming ones */ }
#else
#define move memcpy
void hr_finish_copying(void) {}
#endif

Route hr_plan_route(int axes, const int64_t *shape, const int64_t *strides, int64_t item_bytes) {
    Route route = {.runs = 1, .run_bytes = item_bytes};
    for (int axis = 0; axis < axes; axis++)
        if (!shape[axis]) return (Route){0};
    while (axes && (shape[axes - 1] == 1 || strides[axes - 1] == route.run_bytes))
        route.run_bytes *= shape[--axes];
    for (int axis = 0; axis < axes; axis++) {
        if (shape[axis] == 1) continue;
        route.runs *= route.counts[route.loops] = shape[axis];
        route.strides[route.loops++] = strides[axis];
    }
    return route;
}

static bool is_one_run(int64_t stride, const Route *route) {
    return !route->loops && stride == route->run_bytes;
}

int64_t hr_count_runs(int64_t count, int64_t stride, const Route *route) {
    return is_one_run(stride, route) ? 1 : count * route->runs;
}

static bool may_spend(Copier *copier, int64_t cost) {
    if ((copier->credit -= cost) >= 0) return true;
    copier->credit = CREDIT_BYTES;
    return hr_own_now_s() < copier->stop_at;
}

static bool copy_run(Copier *copier, const char *from, int64_t bytes) {
    for (int64_t at = 0, piece; at < bytes; at += piece) {
        piece = MIN(bytes - at, CREDIT_BYTES);
        if (!may_spend(copier, MAX(piece, LEAST_COST_BYTES))) return false;
        move(copier->to, from + at, (size_t)piece);
        copier->to += piece;
    }
    return true;
}

/* Inlined for a constant size, so that each number costs a load and a store. */
static inline bool copy_numbers(Copier *copier, const char *from, int64_t count, int64_t stride,
                                size_t size) {
    for (int64_t i = 0; i < count;) {
        int64_t end = MIN(count, i + CREDIT_BYTES / LEAST_COST_BYTES);
        if (!may_spend(copier, (end - i) * LEAST_COST_BYTES)) return false;
        char *to = copier->to;
        for (; i < end; i++, to += size) memcpy(to, from + i * stride, size);
        copier->to = to;
    }
    return true;
}

static bool copy_loop(Copier *copier, const char *from, int64_t count, int64_t stride, const Route *route,
                      int loop) {
    bool innermost = loop == route->loops;
    if (innermost && route->run_bytes == 4) return copy_numbers(copier, from, count, stride, 4);
    if (innermost && route->run_bytes == 8) return copy_numbers(copier, from, count, stride, 8);
    for (int64_t i = 0; i < count; i++) {
        const char *next = from + i * stride;
        if (!(innermost
                  ? copy_run(copier, next, route->run_bytes)
                  : copy_loop(copier, next, route->counts[loop], route->strides[loop], route, loop + 1)))
            return false;
    }
    return true;
}

bool hr_copy(Copier *copier, const char *from, int64_t count, int64_t stride, const Route *route) {
    if (!route->run_bytes) return true;
    if (is_one_run(stride, route)) return copy_run(copier, from, count * stride);
    return copy_loop(copier, from, count, stride, route, 0);
}
