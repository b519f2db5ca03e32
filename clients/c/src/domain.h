/* Where a box lies in its kind's `domain`, and which tiles it owns: as ring/declaration.py and ring/anchors.py. */
#pragma once
#include "fields.h"

static inline bool hr_has_domain(const headrace_declaration *declared) { return declared->domain[0]; }

/* For a declaration whose tile and halo are sound. One with no `domain` and no `coarsen` passes. */
headrace_status hr_check_domain(const headrace_declaration *declared);

/* For an array that has the axes that are cut first. */
headrace_status hr_check_cells(const Field *field, int64_t cell_bytes, const headrace_declaration *declared);

/* As in ring/anchors.py. The second returns how many tiles a box owns along one axis, from `first`. */
double hr_gate(const headrace_declaration *declared, double share);
int64_t hr_owned(const headrace_declaration *declared, int axis, int64_t at, int64_t size, int64_t step,
                 int64_t *first);

/* Counts the samples that arrays at this origin own, and takes their ghosts off `fields->bytes`. With no box, both
 * are 0. The rank is only for the message. */
headrace_status hr_place_box(Fields *fields, const headrace_declaration *declared, const int64_t *origin, int64_t rank,
                             int64_t step, int64_t *samples);
