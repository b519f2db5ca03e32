#include "whole.h"

#include <math.h>
#include <stdlib.h>
#include <string.h>

#include "domain.h"
#include "status.h"
#include "text.h"
#include "uncut.h"
#include "weights.h"

#define MAX_NUMBER (INT64_C(1) << 61)
enum { MAX_SAMPLE_BYTES = 1 << 30, MAX_ATTRIBUTES_BYTES = 1 << 16, ALIGNMENT = 64 };

int hr_cut_axes(const headrace_declaration *declared) {
    return declared->mesh_axes ? (int)declared->mesh_axes
                               : declared->bunch || declared->target_after || declared->max_weight;
}

static bool within(int64_t number, int64_t least) { return least <= number && number <= MAX_NUMBER; }

/* As Declaration.check_placing in ring/declaration.py. */
static headrace_status check_wrapping(const headrace_declaration *declared, bool has_origin) {
    for (int axis = 0; axis < declared->mesh_axes && !hr_has_domain(declared); axis++) {
        int64_t periodic = declared->periodic[axis];
        bool is_whole = periodic == HEADRACE_WHOLE || (periodic == HEADRACE_UNPLACED && !has_origin);
        if (periodic && declared->halo[axis] > declared->ghosts[axis] && !is_whole)
            return hr_fail(HEADRACE_BAD_ARGUMENT,
                           "Give `ghosts` as wide as the `halo` along an axis that is split among ranks or boxes: "
                           "`periodic` wraps round this array alone, and it has an `origin`. If the array does "
                           "span that axis, say `whole` (in C, HEADRACE_WHOLE as `periodic`).");
    }
    return HEADRACE_OK;
}

headrace_status hr_check_declaration(const headrace_declaration *declared) {
    if (declared->mesh_axes < 0 || declared->mesh_axes > HEADRACE_MAX_AXES)
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Give `tile` at most %d axes.", HEADRACE_MAX_AXES);
    if (declared->mesh_axes && declared->bunch)
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Give `tile` for a mesh or `bunch` for particles, not both.");
    if (!within(declared->bunch, 0) || !within(declared->target_after, 0))
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Give `bunch` and `target_after` as numbers from 0 to 2**61.");
    if (declared->targets < 0 || declared->targets > HEADRACE_MAX_TARGETS ||
        (declared->targets && !declared->target_after))
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Give `targets` from 1 to %d, and only with `target_after`.",
                       HEADRACE_MAX_TARGETS);
    if (declared->match && (!declared->target_after ||
                            (declared->mesh_axes && !(hr_has_domain(declared) && declared->particles))))
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Give `match` only with `target_after`, and with no `tile` unless that "
                                              "has a `domain` and `particles`.");
    if (declared->target_after && (!declared->mesh_axes || declared->match) &&
        !(declared->match && hr_is_plain_name(declared->match)))
        return hr_fail(HEADRACE_BAD_ARGUMENT,
                       "Say how rows are paired: give `match` the name of an integer field of ids, or '%s' if "
                       "rows never change their order, come or go.",
                       HEADRACE_BY_ROW);
    if (declared->edge && (declared->edge != HEADRACE_REPEAT || !declared->mesh_axes))
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Give `edge` as \"repeat\" (HEADRACE_REPEAT in C), and only for meshes.");
    for (int axis = 0; axis < HEADRACE_MAX_AXES; axis++) {
        int64_t tile = declared->tile[axis], halo = declared->halo[axis], ghosts = declared->ghosts[axis];
        if (axis >= declared->mesh_axes && (tile || halo || ghosts || declared->periodic[axis]))
            return hr_fail(
                HEADRACE_BAD_ARGUMENT,
                "Give `tile`, `halo`, `ghosts` and `periodic` only for the mesh's axes: `mesh_axes` is %ld.",
                declared->mesh_axes);
        if (axis < declared->mesh_axes && !(within(tile, 1) && within(halo, 0) && within(ghosts, 0)))
            return hr_fail(HEADRACE_BAD_ARGUMENT,
                           "Give a `tile` of 1 or more along each axis, and nothing negative.");
        if (axis < hr_cut_axes(declared) ? !within(declared->origin[axis], -MAX_NUMBER)
                                         : declared->origin[axis] != 0)
            return hr_fail(HEADRACE_BAD_ARGUMENT,
                           "Give `origin` one number for each axis that is cut, which makes %d.",
                           hr_cut_axes(declared));
    }
    TRY(hr_check_domain(declared));
    if (declared->max_weight < 0 || declared->max_weight > MAX_WEIGHT ||
        declared->max_weight & (declared->max_weight - 1))
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Give `max_weight` as a power of two, from 1 to %d.", MAX_WEIGHT);
    TRY(hr_check_uncut_names(declared));
    for (int axis = 0; axis < declared->mesh_axes && declared->match; axis++)
        if (declared->tile[axis] < declared->domain[axis] && !declared->halo[axis])
            return hr_fail(HEADRACE_BAD_ARGUMENT,
                           "Give a `halo` of as many cells as a particle can move until its last target: `match` "
                           "looks for it in its tile and that halo.");
    for (int axis = 0; axis < declared->mesh_axes && !declared->edge; axis++)
        if (declared->halo[axis] > declared->ghosts[axis] && !declared->periodic[axis])
            return hr_fail(HEADRACE_BAD_ARGUMENT,
                           "Say what the `halo` has beyond the array: give `ghosts` as wide as it where a "
                           "neighbour has those cells, `periodic` where the array wraps round, or `edge` as "
                           "\"repeat\" (HEADRACE_REPEAT in C) at a wall.");
    bool has_axes = !declared->axes || declared->mesh_axes;
    for (int at = 0; declared->axes && at < declared->mesh_axes; at++) {
        has_axes &= -HEADRACE_MAX_AXES <= declared->axes[at] && declared->axes[at] < HEADRACE_MAX_AXES;
        for (int before = 0; before < at; before++) has_axes &= declared->axes[before] != declared->axes[at];
    }
    if (!has_axes)
        return hr_fail(HEADRACE_BAD_ARGUMENT,
                       "Give `axes` only with a `tile`, and a different axis for each of its sizes.");
    const char *attributes = declared->attributes;
    if (attributes && (strlen(attributes) > MAX_ATTRIBUTES_BYTES || !hr_is_json_object(attributes)))
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Give `attributes` as a JSON object of at most %d bytes.",
                       MAX_ATTRIBUTES_BYTES);
    return check_wrapping(declared, false);
}

headrace_status hr_check_origin(const headrace_declaration *declared, const int64_t *origin, int axes) {
    if (!hr_cut_axes(declared))
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Give `origin` only with `tile`, `bunch` or `target_after`.");
    if (axes != hr_cut_axes(declared))
        return hr_fail(HEADRACE_BAD_ARGUMENT,
                       "Give `origin` one number for each axis that is cut, which makes %d.",
                       hr_cut_axes(declared));
    for (int axis = 0; axis < axes; axis++)
        if (!within(origin[axis], -MAX_NUMBER))
            return hr_fail(HEADRACE_BAD_ARGUMENT, "Give `origin` in numbers from -2**61 to 2**61.");
    return check_wrapping(declared, true);
}

/* Changes only the description: the axes that are cut come first, and the rest keep their order. */
static headrace_status move_axes(Field *field, const headrace_declaration *declared) {
    const Field before = *field;
    int64_t ndim = field->given.ndim, order[HEADRACE_MAX_AXES], count = 0;
    bool is_cut[HEADRACE_MAX_AXES] = {false};
    for (; count < declared->mesh_axes; count++) {
        int64_t axis = declared->axes[count] + (declared->axes[count] < 0 ? ndim : 0);
        if (axis < 0 || axis >= ndim || is_cut[axis])
            return hr_fail(HEADRACE_BAD_ARGUMENT,
                           "Give every field the `axes` that were declared, which `%s` with %ld axes lacks. "
                           "If only some fields have components, count from the other end.",
                           field->given.name, ndim);
        is_cut[order[count] = axis] = true;
    }
    for (int64_t axis = 0; axis < ndim; axis++)
        if (!is_cut[axis]) order[count++] = axis;
    for (int64_t at = 0; at < ndim; at++) {
        field->given.shape[at] = before.given.shape[order[at]];
        field->strides[at] = before.strides[order[at]];
    }
    return HEADRACE_OK;
}

static headrace_status check_name(const char *name, const headrace_declaration *declared) {
    if (!strcmp(name, "@position") || !strcmp(name, "@matched") || (declared->particles && (strstr(name, "/@counts") || strstr(name, "/@matched"))) ||
        (declared->target_after && !strncmp(name, "target/", strlen("target/"))))
        return hr_fail(HEADRACE_BAD_ARGUMENT,
                       "Rename the field `%s`: the cutting adds fields with such names.", name);
    return HEADRACE_OK;
}

/* Adds the size of one cell or particle to `cell_bytes`. */
static headrace_status check_whole(Field *field, const Field *first,
                                   const headrace_declaration *declared, int64_t *cell_bytes) {
    const headrace_field *given = &field->given;
    int axes = hr_cut_axes(declared);
    if (given->offsets || given->ndim < axes)
        return hr_fail(
            HEADRACE_BAD_ARGUMENT,
            "Give `%s` as one whole array of %d axes or more: its kind was declared to be cut or paired.",
            given->name, axes);
    if (declared->axes) TRY(move_axes(field, declared));
    if (memcmp(given->shape, first->given.shape, (size_t)axes * sizeof(int64_t)))
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Give `%s` and `%s` the same size along the axes that are cut.",
                       first->given.name, given->name);
    TRY(check_name(given->name, declared));
    int64_t bytes = field->item_bytes;
    for (int axis = axes; axis < given->ndim; axis++) bytes *= given->shape[axis];
    *cell_bytes = MIN(MAX_PUT_BYTES, *cell_bytes + bytes);
    return hr_check_cells(field, bytes, declared);
}

static headrace_status check_ids(const Fields *fields, const char *name) {
    for (int i = 0; i < fields->count; i++) {
        const headrace_field *given = &fields->list[i].given;
        if (!strcmp(given->name, name) && given->ndim == 1 && strchr("iu", given->dtype[1]))
            return HEADRACE_OK;
    }
    return hr_fail(HEADRACE_BAD_ARGUMENT, "Put a field '%s' with one integer a row, since `match` names it.",
                   name);
}

headrace_status hr_count_pieces(Fields *fields, const headrace_declaration *declared,
                                int64_t *samples) {
    int64_t cell_bytes = 0, bunch = MAX(1, declared->bunch);
    TRY(hr_set_uncut_aside(fields, declared));
    for (const Field *field = fields->list + fields->count; field < fields->scalars + fields->scalar_count; field++)
        TRY(check_name(field->given.name, declared));
    for (int i = 0; i < fields->count; i++)
        TRY(check_whole(&fields->list[i], fields->list, declared, &cell_bytes));
    TRY(hr_check_particles(fields, declared));
    if (hr_is_matched_by_id(declared)) {
        TRY(check_ids(fields, declared->match));
        cell_bytes++; /* for "@matched" */
    }
    const int64_t *sizes = fields->list->given.shape;
    double sample_bytes = (double)MAX(1, cell_bytes) * (double)bunch * (double)MAX(1, declared->targets);
    *samples = declared->mesh_axes ? 1 : round_up(sizes[0], bunch) / bunch;
    for (int axis = 0; axis < declared->mesh_axes; axis++)
        if (hr_has_domain(declared) || !sizes[axis] || sizes[axis] == 2 * declared->ghosts[axis]) *samples = 0;
    for (int axis = 0; axis < declared->mesh_axes; axis++) {
        int64_t inner = sizes[axis] - 2 * declared->ghosts[axis], tile = declared->tile[axis];
        if (*samples && inner < tile)
            return hr_fail(HEADRACE_BAD_ARGUMENT,
                           "Give a mesh at least as large as its tile: it has %ld cells (less ghosts) where "
                           "the tile has %ld. If the mesh's axes are not the first, declare them as `axes`.",
                           inner, tile);
        if (*samples) *samples *= round_up(inner, tile) / tile;
        sample_bytes *= (double)((tile + 2 * declared->halo[axis]) / MAX(1, declared->coarsen));
    }
    if (sample_bytes <= MAX_SAMPLE_BYTES) return HEADRACE_OK;
    return hr_fail(HEADRACE_BAD_ARGUMENT,
                   "Declare a smaller `tile`, `halo` or `bunch`, or fewer `targets`: a sample may have at most "
                   "1 GiB, and its targets as much.");
}

headrace_status hr_check_axes(const Fields *fields, const headrace_declaration *declared) {
    int64_t axes = declared->mesh_axes;
    if (!axes || declared->axes || declared->tile[0] == 1 || hr_has_domain(declared)) return HEADRACE_OK;
    const headrace_field *first = &fields->list->given;
    const int64_t *last = first->shape + first->ndim - axes;
    for (int i = 0; i < fields->count; i++) {
        const headrace_field *given = &fields->list[i].given;
        if (given->ndim == axes || given->shape[0] >= given->shape[given->ndim - 1]) return HEADRACE_OK;
        if (memcmp(last, given->shape + given->ndim - axes, (size_t)axes * sizeof *last)) return HEADRACE_OK;
    }
    for (int axis = 0; axis < axes; axis++)
        if (last[axis] < declared->tile[axis]) return HEADRACE_OK;
    return hr_fail(HEADRACE_BAD_ARGUMENT,
                   "Declare which axes of `%s` to tile, as `axes`: one of length %ld would be tiled, and "
                   "seems to count channels.",
                   first->name, first->shape[0]);
}

/* The route that reads the array slowest axis first, and the strides of the copy that it makes. */
static Route plan_in_memory_order(const Field *field, int64_t *copied_strides) {
    int axes = (int)field->given.ndim, order[HEADRACE_MAX_AXES];
    for (int axis = 0; axis < axes; axis++) {
        int at = axis;
        for (; at && llabs(field->strides[order[at - 1]]) < llabs(field->strides[axis]); at--)
            order[at] = order[at - 1];
        order[at] = axis;
    }
    int64_t shape[HEADRACE_MAX_AXES], strides[HEADRACE_MAX_AXES], bytes = field->item_bytes;
    for (int at = axes - 1; at >= 0; at--) {
        shape[at] = field->given.shape[order[at]];
        strides[at] = field->strides[order[at]];
        copied_strides[order[at]] = bytes;
        bytes *= shape[at];
    }
    return hr_plan_route(axes, shape, strides, field->item_bytes);
}

static int64_t head_bytes(const Fields *fields, const headrace_declaration *declared) {
    int64_t words = 2 * hr_cut_axes(declared);
    for (const Field *field = fields->list; field < fields->scalars; field++)
        words += 1 + (field->role == PARTICLES) + field->given.ndim;
    int64_t bytes = words * 8;
    for (int i = 0; i < fields->scalar_count; i++)
        bytes += fields->scalars[i].given.ndim ? fields->scalars[i].bytes : fields->scalars[i].item_bytes;
    return round_up(bytes, ALIGNMENT);
}

static int64_t room_of(const Field *field) {
    return round_up(field->bytes, ALIGNMENT) + round_up(field->index_bytes, ALIGNMENT);
}

int64_t hr_whole_bytes(const Fields *fields, const headrace_declaration *declared) {
    int64_t bytes = head_bytes(fields, declared);
    for (const Field *field = fields->list; field < fields->scalars; field++)
        bytes += room_of(field);
    return bytes;
}

/* The sizes and the origin, with which a head begins. Returns their end. */
static void *write_placing(char *chunk, const Fields *fields, const headrace_declaration *declared,
                           const int64_t *origin) {
    size_t bytes = (size_t)hr_cut_axes(declared) * 8;
    return mempcpy(mempcpy(chunk, fields->list->given.shape, bytes), origin, bytes);
}

double hr_copy_whole(Writer *writer, const Fields *fields, const headrace_declaration *declared,
                     const int64_t *origin, const Weights *weights, PutEntry *entry, int64_t keep, double stop_at) {
    const Field *end = fields->scalars;
    int64_t bytes = hr_whole_bytes(fields, declared) + round_up(weights->samples, ALIGNMENT);
    int64_t values_at = head_bytes(fields, declared), at = values_at;
    char *chunk = hr_add_chunk(writer, 0, keep, bytes);
    if (!chunk) {
        entry->cut_reason = CUT_RING_FULL;
        return 0;
    }
    int64_t *head = write_placing(chunk, fields, declared, origin);
    for (const Field *field = fields->list; field < end; field++) {
        if (field->role == PARTICLES) *head++ = field->given.shape[0];
        *head++ = at;
        Route route = plan_in_memory_order(field, head);
        head += field->given.ndim;
        Copier copier = {.to = chunk + at, .stop_at = stop_at};
        if (!hr_copy(&copier, field->given.data, 1, 0, &route)) {
            hr_drop_last_chunk(writer);
            entry->cut_reason = CUT_DEADLINE;
            return (double)(copier.to - chunk - values_at) / (double)(bytes - values_at);
        }
        at += room_of(field);
    }
    Copier once = {.to = (char *)head, .stop_at = INFINITY};
    for (const Field *field = fields->scalars; field < fields->scalars + fields->scalar_count; field++) {
        const headrace_field *given = &field->given;
        if (!given->ndim) once.to = mempcpy(once.to, given->data, (size_t)field->item_bytes);
        else if (field->bytes) hr_copy(&once, given->data, given->shape[0], field->strides[0], &field->row_route);
    }
    hr_write_classes(weights, chunk + at);
    entry->kept = keep;
    return 1;
}

void hr_copy_placing(Writer *writer, const Fields *fields, const headrace_declaration *declared,
                     const int64_t *origin) {
    char *chunk = hr_add_chunk(writer, 0, 0, 16 * declared->mesh_axes);
    if (chunk) write_placing(chunk, fields, declared, origin);
}

bool hr_is_matched_by_id(const headrace_declaration *declared) {
    return declared->match && !declared->mesh_axes && strcmp(declared->match, HEADRACE_BY_ROW);
}
