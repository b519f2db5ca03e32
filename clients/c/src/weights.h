/* A put's `weight`, as a class for each of its samples: see producer/weights.py and ring/weights.py. */
#pragma once
#include "fields.h"

enum { MAX_WEIGHT = 1024, CLASSES = 11, MAX_WEIGHED = 1 << 22 };

typedef struct {
    headrace_field given;   /* with no name if it was left out */
    headrace_field *others; /* the put's fields */
    int64_t samples;        /* 0 unless it has been weighed */
    uint8_t *classes;       /* NULL if all are of `only_class` */
    uint8_t only_class;
    bool is_unread; /* so all count as 1, and none may be kept */
    int64_t counts[CLASSES];
} Weights;

/* Takes the field `weight` out of the put's. Free `others` and `classes`, even if a call fails. */
headrace_status hr_split_weight(Weights *weights, const headrace_field **given, int *count);

/* For a put that has samples, once its arrays are checked. Reading stops at `until`, by hr_own_now_s. */
headrace_status hr_weigh(Weights *weights, const Fields *fields, const headrace_declaration *declared,
                         const int64_t *origin, int64_t step, int64_t samples, double until);

/* A byte for each sample. */
void hr_write_classes(const Weights *weights, char *to);

/* How many of a put's samples are kept, in a step that has passed a gate with those odds. */
int64_t hr_kept(const Weights *weights, int64_t samples, double share, double gate, double dither);

double hr_mean_share(const Weights *weights, int64_t samples, double share);
