/* A rank's decisions, as in producer/rank.py: which samples of a put to keep, and when to stop copying. */
#pragma once
#include "budget.h"
#include "chains.h"
#include "gathered.h"
#include "memory.h"
#include "settings.h"
#include "stopwatch.h"

#define NO_STEP (-1)

typedef struct {
    Settings settings;
    Writer writer;
    Share share;
    Kinds kinds;
    Budget budget;
    Draws draws;
    Chains chains;
    Spells spells;
    bool was_brief; /* the latest put copied nothing, and came after many others of its step */
    int64_t step, step_bytes;
    int64_t counted_domains; /* as in producer/rank.py */
    int64_t asked;      /* how many draws headrace_wants has made */
    int64_t looks_left; /* that this step may spend on reclaiming */
    Stopwatch stopwatch; /* a put leaves its last lap for the caller to count */
    OffCore off_core;    /* in the present step */
    Gathering gathering; /* for the next put */
    bool has_forgotten_step; /* the present one, so a further put of it is another attempt */
} Rank;

/* Sets how much of the ring may be used from now on. It may read /proc. */
void hr_heed_share(Rank *rank);

/* What a paired box shares with its target. */
int64_t hr_box_at(const int64_t *origin, int axes);

/* The step's puts have so many more. The ring grows for them, if it may. */
void hr_expect_bytes(Rank *rank, int64_t bytes);

/* Nothing is published until the end, and nothing at all if it fails. */
headrace_status hr_put(Rank *rank, int64_t step, const char *kind, int64_t part, const int64_t *origin,
                       int origin_axes, const headrace_field *fields, int field_count, headrace_receipt *receipt);

/* It changes `*wants` only if it succeeds. */
headrace_status hr_wants(Rank *rank, int64_t step, const char *kind, bool *wants);
