/* For the ADIOS2 plugin, which has this library inside it. The plugin gathers a step's arrays before it can
 * put them, and the time that takes must count towards the step's deadline. */
#pragma once
#include "headrace.h"
#include "histories.h"

typedef struct {
    double spent_s, excused_s; /* see stopwatch.h */
    bool is_late; /* the arrays were not gathered in time: none is read, and the samples are dropped as
                     `deadline` */
    int64_t box;  /* unless 0, what the put shares with its target, where its origin cannot tell */
    int64_t bytes; /* unless 0, those of a late put, which then gives only some of its fields */
    double late_part; /* of the kind's boxes in this step, that lost in a draw */
    bool has_no_box;  /* of a kind that has a domain, and has been put before. No fields are given. */
} Gathering;

/* It holds for the next put. */
void hr_note_gathering(headrace *out, Gathering gathering);

/* For a kind that was declared with attributes: its later puts have these instead. */
headrace_status hr_revise_attributes(headrace *out, const char *kind, const char *attributes);

/* Before the first put of a kind with a domain, if other ranks have put it at earlier steps: this rank could not,
 * since only a box shows the fields. It then copies all steps that their windows may await. */
headrace_status hr_note_missed_steps(headrace *out, const char *kind, History missed);

/* Further values of a ring's `closed`: see ring/layout.py. */
#define HR_UNKNOWN ((headrace_ending)3)
#define HR_AT_REST 4

/* While it is at rest, a rank that vanishes may have ended well, by `_exit`. */
void hr_note_rest(headrace *out, bool is_at_rest);

int64_t hr_rank_in_member(const headrace *out);
bool hr_holds_steps_out(const headrace *out);
double hr_deadline_s(const headrace *out);
double hr_left_s(const headrace *out); /* in the step of the latest put */
