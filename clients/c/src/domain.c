#include "domain.h"

#include <stdio.h>
#include <string.h>
#include <xxhash.h>

#include "status.h"

#define MAX_DOMAIN_CELLS (INT64_C(1) << 56)

headrace_status hr_check_domain(const headrace_declaration *declared) {
    bool has_any = declared->coarsen != 0 && declared->coarsen != 1, has_each = declared->mesh_axes;
    for (int axis = 0; axis < HEADRACE_MAX_AXES; axis++) {
        has_any |= declared->domain[axis] != 0;
        has_each &= axis < declared->mesh_axes ? declared->domain[axis] > 0 : !declared->domain[axis];
    }
    if (!has_any) return HEADRACE_OK;
    if (!declared->mesh_axes)
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Give a `tile` too. For whole fields, it is the same as the `domain`.");
    if (!has_each)
        return hr_fail(HEADRACE_BAD_ARGUMENT,
                       "Give `domain` a size for each axis of a `tile`, and `coarsen` only with them.");
    if (declared->coarsen < 0) return hr_fail(HEADRACE_BAD_ARGUMENT, "Give `coarsen` in numbers from 1.");
    int64_t cells = 1, unit = MAX(1, declared->coarsen);
    for (int axis = 0; axis < declared->mesh_axes; axis++) {
        int64_t whole = declared->domain[axis], tile = declared->tile[axis], halo = declared->halo[axis];
        if (whole < MAX(tile, halo))
            return hr_fail(HEADRACE_BAD_ARGUMENT,
                           "Give a `tile` and a `halo` that are no larger than the `domain`: along one axis they "
                           "have %ld and %ld cells, and it has %ld.",
                           tile, halo, whole);
        if (whole > MAX_DOMAIN_CELLS / cells)
            return hr_fail(HEADRACE_BAD_ARGUMENT, "Give a `domain` of at most 2**56 cells.");
        cells *= whole;
        if (whole % unit || tile % unit || halo % unit)
            return hr_fail(HEADRACE_BAD_ARGUMENT,
                           "Give a `coarsen` that divides `domain`, `tile` and `halo` along every axis.");
        if (halo && !declared->periodic[axis] && !declared->edge)
            return hr_fail(HEADRACE_BAD_ARGUMENT,
                           "Say what the `halo` has beyond the `domain`: give `periodic`, or `edge` as \"repeat\" "
                           "(HEADRACE_REPEAT in C) at a wall.");
    }
    return HEADRACE_OK;
}

headrace_status hr_check_cells(const Field *field, int64_t cell_bytes, const headrace_declaration *declared) {
    if (declared->coarsen > 1 && !strchr("fc", field->given.dtype[1]))
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Give `%s` as floating-point numbers, since `coarsen` averages them.",
                       field->given.name);
    if (!hr_has_domain(declared) || cell_bytes) return HEADRACE_OK;
    return hr_fail(HEADRACE_BAD_ARGUMENT, "Give `%s` some bytes in each cell, since its kind has a `domain`.",
                   field->given.name);
}

/* How many tiles begin before that cell. The last is moved back to end at the edge. */
static int64_t corners_before(const headrace_declaration *declared, int axis, int64_t cell) {
    int64_t whole = declared->domain[axis], tile = declared->tile[axis];
    return round_up(cell > whole - tile ? whole : MAX(0, cell), tile) / tile;
}

int64_t hr_owned(const headrace_declaration *declared, int axis, int64_t at, int64_t size, int64_t step,
                 int64_t *first) {
    at -= (int64_t)(XXH3_64bits_withSeed(&step, sizeof step, (uint64_t)axis) % (uint64_t)declared->tile[axis]);
    *first = corners_before(declared, axis, at);
    return corners_before(declared, axis, at + size) - *first;
}

double hr_gate(const headrace_declaration *declared, double share) {
    int64_t tiles = 1;
    for (int axis = 0; axis < declared->mesh_axes; axis++) tiles *= corners_before(declared, axis, INT64_MAX);
    return MIN(1, (double)tiles * share * (double)MAX(1, declared->max_weight));
}

typedef struct {
    char text[22 * HEADRACE_MAX_AXES + 2];
} Tuple;

static Tuple tuple(const int64_t *numbers, const headrace_declaration *declared) {
    Tuple written;
    char *end = written.text;
    for (int axis = 0; axis < declared->mesh_axes; axis++) end += sprintf(end, axis ? ", %ld" : "(%ld", numbers[axis]);
    strcpy(end, ")");
    return written;
}

/* As Cut.box_sizes in ring/declaration.py. */
static headrace_status check_box(const headrace_declaration *declared, const int64_t *origin, const int64_t *inner,
                                 int64_t rank, int64_t step) {
    for (int axis = 0; axis < declared->mesh_axes; axis++) {
        int64_t at = origin[axis], whole = declared->domain[axis], cell[HEADRACE_MAX_AXES];
        if (inner[axis] < 0)
            return hr_fail(HEADRACE_BAD_ARGUMENT,
                           "Rank %ld, step %ld: Give arrays that have their `ghosts`, %ld at each end of an axis "
                           "that has only %ld cells.",
                           rank, step, declared->ghosts[axis], inner[axis] + 2 * declared->ghosts[axis]);
        if (at < 0 || at > whole - inner[axis]) {
            memcpy(cell, origin, (size_t)declared->mesh_axes * sizeof *cell);
            cell[axis] = at < 0 ? at : MAX(at, whole);
            return hr_fail(HEADRACE_BAD_ARGUMENT,
                           "Rank %ld, step %ld: Keep each box within the `domain` %s: this one, of %s cells at %s, "
                           "has the cell %s. `origin` counts from 0, ghosts are declared, and these axes are in "
                           "C's order.",
                           rank, step, tuple(declared->domain, declared).text, tuple(inner, declared).text,
                           tuple(origin, declared).text, tuple(cell, declared).text);
        }
        if (declared->coarsen > 1 && (at % declared->coarsen || inner[axis] % declared->coarsen))
            return hr_fail(HEADRACE_BAD_ARGUMENT,
                           "Rank %ld, step %ld: Give boxes whose origins and sizes `coarsen=%ld` divides: this one "
                           "has %s cells at %s.",
                           rank, step, declared->coarsen, tuple(inner, declared).text, tuple(origin, declared).text);
    }
    return HEADRACE_OK;
}

headrace_status hr_place_box(Fields *fields, const headrace_declaration *declared, const int64_t *origin, int64_t rank,
                             int64_t step, int64_t *samples) {
    const int64_t *sizes = fields->list->given.shape;
    int64_t inner[HEADRACE_MAX_AXES];
    for (int axis = 0; axis < declared->mesh_axes; axis++) {
        inner[axis] = sizes[axis] - 2 * declared->ghosts[axis];
        if (sizes[axis] && inner[axis]) continue;
        *samples = fields->bytes = 0;
        return HEADRACE_OK;
    }
    TRY(check_box(declared, origin, inner, rank, step));
    *samples = 1;
    for (int axis = 0; axis < declared->mesh_axes; axis++) {
        int64_t first;
        *samples *= hr_owned(declared, axis, origin[axis], inner[axis], step, &first);
        fields->bytes = (fields->bytes - fields->particle_bytes) / sizes[axis] * inner[axis] + fields->particle_bytes;
    }
    return HEADRACE_OK;
}
