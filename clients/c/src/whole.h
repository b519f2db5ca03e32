/* Kinds that the feeder cuts: "Declared kinds" in docs/ring.md. The arrays go into the ring whole, each in
 * its memory's order. Part of a mesh would be a part of space, so a copy that cannot be finished is given up.
 */
#pragma once
#include "fields.h"
#include "weights.h"
#include "writer.h"

/* How many axes the feeder cuts: 0 if the rank makes the samples itself. */
int hr_cut_axes(const headrace_declaration *declared);

headrace_status hr_check_declaration(const headrace_declaration *declared);

headrace_status hr_check_origin(const headrace_declaration *declared, const int64_t *origin, int axes);

/* Checks the arrays against the declaration, and says how many samples they will make. From here on, each
 * has the axes that are cut first. With a `domain` it says none, and hr_place_box counts them. */
headrace_status hr_count_pieces(Fields *fields, const headrace_declaration *declared, int64_t *samples);

/* As Whole.check_axes in producer/whole.py: fails if the first axes look like channels. */
headrace_status hr_check_axes(const Fields *fields, const headrace_declaration *declared);

/* The size of the chunk that the arrays need. */
int64_t hr_whole_bytes(const Fields *fields, const headrace_declaration *declared);

/* Adds one chunk for `keep` samples, or none, and fills in `kept` or else `cut_reason`. Returns the share of the
 * copy that was made. */
double hr_copy_whole(Writer *writer, const Fields *fields, const headrace_declaration *declared,
                     const int64_t *origin, const Weights *weights, PutEntry *entry, int64_t keep, double stop_at);

/* For a box that is not copied: adds a chunk of no priorities with its sizes and origin, if there is room. */
void hr_copy_placing(Writer *writer, const Fields *fields, const headrace_declaration *declared,
                     const int64_t *origin);

bool hr_is_matched_by_id(const headrace_declaration *declared);
