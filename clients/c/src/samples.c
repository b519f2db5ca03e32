#include "samples.h"

#include <math.h>
#include <string.h>
#include <xxhash.h>

#include "stopwatch.h"

enum { MAX_CHUNK_RUNS = 1 << 17 }; /* a few milliseconds, even if each misses the cache */
enum { AHEAD_SAMPLES = 6 };

static int64_t gcd(int64_t a, int64_t b) { return b ? gcd(b, a % b) : a; }

Permutation hr_draw(uint64_t seed, int64_t rank, const PutEntry *entry, const char *kind) {
    static const int64_t fractions[] = {0x9E3779B9, 0x61C88647, 0x6A09E667, 0x95F61999,
                                        0xB504F333, 0x4AFB0CCD, 0xBB67AE85, 0x4498517B};
    struct {
        int64_t rank, incarnation, step;
        char kind[MAX_NAME_BYTES + 1];
    } name = {rank, entry->incarnation, entry->step, ""};
    seed += (uint64_t)entry->first;
    XXH128_hash_t key = XXH3_128bits_withSeed(&name, (size_t)(stpcpy(name.kind, kind) - (char *)&name), seed);
    int64_t count = MAX(entry->samples, 1), stride = MAX(1, count * fractions[key.low64 & 7] >> 32);
    while (gcd(stride, count) != 1) stride++;
    return (Permutation){count, (int64_t)(key.high64 % (uint64_t)count), stride,
                     (double)(key.low64 >> 32) / 0x1p32};
}

static int64_t index_of(const Permutation *permutation, int64_t priority) {
    return (permutation->stride * priority + permutation->start) % permutation->count;
}

static int64_t index_after(const Permutation *permutation, int64_t index) {
    index += permutation->stride;
    return index < permutation->count ? index : index - permutation->count;
}

int64_t headrace_index(const headrace_receipt *receipt, int64_t priority) {
    if (!receipt || priority < 0 || priority >= receipt->offered) return -1;
    return index_of(&(Permutation){receipt->offered, receipt->start, receipt->stride, 0}, priority);
}

static int64_t rows_of(const Field *field, int64_t index) {
    return field->given.offsets ? field->given.offsets[index + 1] - field->given.offsets[index] : 1;
}

/* The end of the priorities from `lo` that make one chunk in `room`, but at least one; and their size. */
static int64_t fit(const Fields *fields, const Permutation *permutation, int64_t lo, int64_t end, int64_t room,
                   int64_t *bytes) {
    int64_t hi = lo, size = 0, runs = 0;
    for (int64_t index = index_of(permutation, lo); hi < end; hi++, index = index_after(permutation, index)) {
        for (const Field *field = fields->list; field < fields->list + fields->count; field++) {
            int64_t rows = rows_of(field, index);
            size += rows * field->row_bytes + (field->given.offsets ? (int64_t)sizeof(uint32_t) : 0);
            runs += MAX(1, hr_count_runs(rows, field->strides[0], &field->row_route));
        }
        if (hi > lo && (size > room || runs > MAX_CHUNK_RUNS)) break;
        *bytes = size;
    }
    return hi;
}

static const char *start_of(const Field *field, int64_t index) {
    int64_t row = field->given.offsets ? field->given.offsets[index] : index;
    return (const char *)field->given.data + row * field->strides[0];
}

/* The processor cannot guess where the next priorities' samples lie. Unless this is inlined, GCC takes it for
 * a function with no effect, and drops it. */
__attribute__((always_inline)) static inline void fetch_ahead(const Field *field, int64_t index) {
    int64_t rows = field->strides[0] == field->row_route.run_bytes ? rows_of(field, index) : 1;
    int64_t bytes = MIN(AHEAD_BYTES, rows * field->row_route.run_bytes);
    const char *start = start_of(field, index);
    for (int64_t at = 0; at < bytes; at += LINE_BYTES) __builtin_prefetch(start + at, 0, 2);
}

static bool copy_column(Copier *copier, const Field *field, const Permutation *permutation, int64_t lo, int64_t hi) {
    if (!field->row_bytes || !field->given.shape[0]) return true;
    int64_t index = index_of(permutation, lo), ahead = index_of(permutation, lo + AHEAD_SAMPLES);
    for (; lo < hi; lo++, index = index_after(permutation, index), ahead = index_after(permutation, ahead)) {
        if (lo + AHEAD_SAMPLES < hi) fetch_ahead(field, ahead);
        if (!hr_copy(copier, start_of(field, index), rows_of(field, index), field->strides[0],
                     &field->row_route))
            return false;
    }
    return true;
}

static bool copy_chunk(Copier *copier, const Fields *fields, const Permutation *permutation, int64_t lo, int64_t hi) {
    const Field *end = fields->list + fields->count;
    for (const Field *field = fields->list; field < end; field++) {
        if (!field->given.offsets) continue;
        for (int64_t priority = lo, index = index_of(permutation, lo); priority < hi;
             priority++, index = index_after(permutation, index))
            copier->to = mempcpy(copier->to, &(uint32_t){(uint32_t)rows_of(field, index)}, sizeof(uint32_t));
    }
    for (const Field *field = fields->list; field < end; field++)
        if (!copy_column(copier, field, permutation, lo, hi)) return false;
    return true;
}

void hr_copy_samples(Writer *writer, const Fields *fields, const Permutation *permutation, PutEntry *entry,
                     int64_t allowed, double stop_at) {
    entry->cut_reason = CUT_RING_FULL;
    while (entry->kept < allowed) {
        if (hr_own_now_s() >= stop_at) {
            entry->cut_reason = CUT_DEADLINE;
            return;
        }
        int64_t bytes = 0, room = MIN(CHUNK_BYTES, hr_largest_free(&writer->extents));
        int64_t hi = fit(fields, permutation, entry->kept, allowed, room, &bytes);
        /* A chunk of several samples is short, and worth finishing. One sample may be of any size. */
        Copier copier = {.to = hr_add_chunk(writer, entry->kept, hi, bytes),
                         .stop_at = hi - entry->kept > 1 ? INFINITY : stop_at};
        if (!copier.to) return;
        if (copy_chunk(&copier, fields, permutation, entry->kept, hi)) entry->kept = hi;
        else hr_drop_last_chunk(writer);
    }
}
