/* Which steps a rank copies of a kind that has a `domain`. producer/spanning.py specifies it, and has these names. */
#pragma once
#include "draws.h"
#include "histories.h"
#include "settings.h"
#include "weights.h"

#define MARGIN 2 /* on the gate */

typedef struct {
    int64_t incarnation, step; /* of the kind's last put. The first is 0 until there has been one. */
    History *history;          /* the process's. It is NULL until hr_prepare_spanning. */
    int64_t puts; /* in that step */
    double bytes; /* likewise */
    bool fits;    /* whether a window of the step before would */
    bool is_awaited;
    /* The steps that began the windows which are still open. Of those whose targets coincide, only the latest. */
    int64_t *begun, begun_count, begun_room;
    bool has_missed_steps; /* before its first put, at which other ranks may have begun windows */
    int64_t first_step;
} Spanning;

/* Of all a rank's kinds with a domain. */
typedef struct {
    int64_t first_step, span;
    double window_at;
    int64_t bytes, last_bytes;
} Spells;

/* For a box that is about to be copied. Returns the bytes of this spell and the last. */
int64_t hr_add_to_spell(Spells *spells, int64_t step, int64_t span, int64_t bytes, double now);

/* Before each put. It is all that can fail, and changes nothing else. */
headrace_status hr_prepare_spanning(Spanning *kind, const Settings *settings, const char *name);

/* Fills in the entry's `wanted`, `odds` and `box`, and its `cut_reason` for a lost draw. Returns whether the step
 * begins a window. `copied` is the share of its steps that the keep rate would have copied. */
bool hr_decide(Spanning *kind, const KindDraws *draws, const headrace_declaration *declared, const Writer *writer,
               double draw, double dither, const Weights *weights, int64_t part, PutEntry *entry, double *copied);

/* From 0 to 1, and the same on every rank of the member. */
double hr_common_draw(uint64_t seed, int64_t member, const char *kind, int64_t step);

/* Of a number from 0 to 1. */
double hr_root(double number, int64_t degree);
