/* What a rank needs of its run: a few settings, and two keys that are derived from the secret.
 *
 * They come from the same two files and the same variables as in core/settings/run.py, so no other process need be up.
 */
#pragma once
#include "common.h"
#include "headrace.h"

enum { KEY_BYTES = 32 };

typedef struct {
    unsigned char bytes[KEY_BYTES];
} Key;

typedef struct KindWeight {
    struct KindWeight *next;
    double weight;
    char kind[];
} KindWeight;

typedef struct {
    int64_t rank, ring_bytes, memory_bytes; /* the last is 0 if run.toml leaves it to the machine */
    int64_t ranks, ranks_per_member;        /* `rank` counts through all members: see core/settings/ensemble.py */
    int64_t start;                          /* the number in HEADRACE_START, or 0 */
    bool has_ring_mb, has_rank_weights;
    uint64_t seed;
    int64_t run_id, format; /* 0 if run.toml has none */
    char *first_keeper;     /* NULL if it has none */
    double deadline_s, held_out_share;
    int64_t held_out_steps;
    KindWeight *kind_weights;
    double rank_weight, least_rank_weight, least_kind_weight; /* the first is 0 if no range has this rank */
    Key address_key, ring_key;
    char *directory; /* the run's */
} Settings;

/* The arguments are headrace_open_member's. Free the settings even if this fails. */
headrace_status hr_read_settings(Settings *settings, const char *run, int64_t member, int64_t rank,
                                 const char *node);
void hr_free_settings(Settings *settings);

/* As DropSettings.weight in core/settings/config.py. */
double hr_weight(const Settings *settings, const char *kind);

/* Refuses pairs and windows that are too long for the stretches that are held out. NULL passes. */
headrace_status hr_check_held_out(const Settings *settings, const headrace_declaration *declared);

/* As check_spanning in producer/spanning.py. A declaration with no `domain` passes, and so does NULL. */
headrace_status hr_check_spanning(const Settings *settings, const headrace_declaration *declared);

/* 0 unless the run is an ensemble. */
int64_t hr_member(const Settings *settings);

headrace_status hr_sign(Key *signature, const void *key, size_t key_bytes, const void *text,
                        size_t text_bytes);
