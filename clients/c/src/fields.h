/* Checks the arrays of one put. Nothing that is refused here has changed anything. */
#pragma once
#include "copy.h"

#define MAX_PUT_BYTES (INT64_C(1) << 55)

/* In a kind that is cut. ONCE is a scalar or a shared array. */
typedef enum { MESH, PARTICLES, ONCE } Role;

typedef struct {
    headrace_field given;
    Role role;
    int64_t index_bytes; /* after a species' cells: room for the feeder to sort them */
    int64_t strides[HEADRACE_MAX_AXES];
    int64_t item_bytes, row_bytes; /* one element, and one index of the first axis */
    int64_t samples, bytes;        /* if the array is not cut; a ragged one's bytes include its lengths */
    Route row_route;
} Field;

typedef struct {
    int count;
    Field *list; /* sorted by name, so that ranks agree */
    int64_t bytes;
    /* hr_set_uncut_aside takes these out of `count`. The particles' fields follow the mesh's in `list`. */
    int particle_count, scalar_count;
    int64_t particle_bytes; /* of `bytes` */
    Field *scalars;         /* with the shared arrays */
} Fields;

/* Free `list` even if this fails. If `stop_at` passes, some offsets stay unchecked, and nothing may be
 * copied. */
headrace_status hr_check_fields(Fields *fields, const headrace_field *given, int count, double stop_at);

/* Of all that the checks go by. 0 if that is more than the description, as with offsets, or cannot be read. */
uint64_t hr_outline_hash(const headrace_field *given, int count);

/* For one that has its `given`, and is otherwise 0. */
headrace_status hr_check_field(Field *field, double stop_at);

/* For arrays that are not cut: how many samples they all have. Each scalar becomes an array of as many. */
headrace_status hr_count_samples(Fields *fields, int64_t *samples);
