/* Hands out pieces of the ring's data, and says which pages to give back to the system.
 *
 * The lowest free piece that fits is used, so the resident size follows the peak in use. Touching a page
 * again costs ten times its copy, so pages go back only after lying unused for several steps and several
 * seconds.
 */
#pragma once
#include "common.h"
#include "ring.h"

typedef struct {
    int64_t offset, bytes;
} Extent;

typedef struct {
    int64_t capacity; /* may be raised at any time */
    int64_t top;      /* everything from here on is free */
    int64_t in_use;
    int hole_count;
    Extent holes[SLOTS]; /* by offset; each is followed by a chunk, so there are no more than slots */
} Extents;

/* The room that so many bytes take. */
int64_t hr_aligned(int64_t bytes);
int64_t hr_largest_free(const Extents *extents);
bool hr_take_extent(Extents *extents, int64_t bytes, int64_t *offset);
/* The same, but at the very end if that is free, so that what is left stays in one piece. */
bool hr_take_last_extent(Extents *extents, int64_t bytes, int64_t *offset);
void hr_give_back(Extents *extents, Extent extent);

typedef struct {
    int64_t reserved, resident;
    int64_t peak, last_peak; /* of the present stretch of steps, and of the one before */
    int64_t steps;
    double began_at;
} Footprint;

/* `warmed` is the end of what the feeder touched before the first put. */
void hr_note_footprint(Footprint *footprint, bool new_step, int64_t top, double now, int64_t warmed);

/* Pages that are free, and that the caller should now release. There may be none. */
Extent hr_take_idle_pages(Footprint *footprint);
