#include "uncut.h"

#include <stdlib.h>
#include <string.h>

#include "status.h"
#include "text.h"
#include "whole.h"

enum { MAX_SHARED_BYTES = 64 << 10 };

/* In a list with commas. NULL after the last. */
static const char *next_name(const char *name) {
    const char *comma = strchr(name, ',');
    return comma ? comma + 1 : NULL;
}

static int length_of(const char *name) { return (int)strcspn(name, ","); }

static bool is_named(const char *name, const char *listed) {
    return !strncmp(name, listed, (size_t)length_of(listed)) && !name[length_of(listed)];
}

/* The entry of `particles` whose species has this field, or NULL. */
static const char *species_of(const char *name, const char *particles) {
    while (particles && strncmp(name, particles, strcspn(particles, "/") + 1)) particles = next_name(particles);
    return particles;
}

headrace_status hr_check_uncut_names(const headrace_declaration *declared) {
    if (declared->shared && !hr_cut_axes(declared))
        return hr_fail(HEADRACE_BAD_ARGUMENT,
                       "Give `shared` only with `tile`, `bunch`, `target_after` or `max_weight`.");
    if (declared->particles && !declared->mesh_axes)
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Give `particles` only with a `tile`, for them to lie in.");
    if (declared->shared && !hr_is_plain_name(declared->shared))
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Give `shared` as names with commas between, in 1 to %d bytes.",
                       MAX_NAME_BYTES);
    for (const char *name = declared->particles; name; name = next_name(name)) {
        int slash = (int)strcspn(name, "/");
        if (!hr_is_plain_name(name) || !slash || slash + 1 >= length_of(name) ||
            species_of(name, declared->particles) != name)
            return hr_fail(HEADRACE_BAD_ARGUMENT,
                           "Name each species once in `particles`, with the field of its cells, as \"e/cell,i/cell\".");
    }
    return HEADRACE_OK;
}

Role hr_role_of(const headrace_field *given, const headrace_declaration *declared) {
    for (const char *name = declared->shared; name; name = next_name(name))
        if (is_named(given->name, name)) return ONCE;
    return species_of(given->name, declared->particles) ? PARTICLES : given->ndim ? MESH : ONCE;
}

static int by_role_and_name(const void *one, const void *other) {
    const Field *a = one, *b = other;
    return a->role != b->role ? (int)a->role - (int)b->role : strcmp(a->given.name, b->given.name);
}

static const Field *find(const Field *field, int count, const char *listed) {
    for (; count--; field++)
        if (is_named(field->given.name, listed)) return field;
    return NULL;
}

static headrace_status check_shared(Fields *fields, const headrace_declaration *declared) {
    int64_t bytes = 0;
    for (const char *name = declared->shared; name; name = next_name(name))
        if (!find(fields->scalars, fields->scalar_count, name))
            return hr_fail(HEADRACE_BAD_ARGUMENT, "Put `%.*s` too, since `shared` names it.", length_of(name), name);
    for (const Field *field = fields->scalars; field < fields->scalars + fields->scalar_count; field++) {
        if (field->given.offsets)
            return hr_fail(HEADRACE_BAD_ARGUMENT, "Give `%s` no offsets, since it is `shared`.", field->given.name);
        bytes += field->bytes;
    }
    fields->bytes -= bytes;
    if (bytes <= MAX_SHARED_BYTES) return HEADRACE_OK;
    return hr_fail(HEADRACE_BAD_ARGUMENT, "Keep the `shared` arrays within %d bytes: each sample gets a copy.",
                   MAX_SHARED_BYTES);
}

/* `species` is an entry of `particles`. */
static headrace_status check_ids(const Field *field, int count, const char *species, const char *match) {
    size_t start = strcspn(species, "/") + 1;
    for (; count--; field++)
        if (!strncmp(field->given.name, species, start) && !strcmp(field->given.name + start, match) &&
            field->given.ndim == 1 && strchr("iu", field->given.dtype[1]))
            return HEADRACE_OK;
    return hr_fail(HEADRACE_BAD_ARGUMENT, "Put a field '%.*s%s' with one integer a row, since `match` names it.",
                   (int)start, species, match);
}

headrace_status hr_check_particles(Fields *fields, const headrace_declaration *declared) {
    Field *first = fields->list + fields->count;
    for (const char *name = declared->particles; name; name = next_name(name)) {
        const Field *cells = find(first, fields->particle_count, name);
        if (!cells || cells->given.ndim != 2 || cells->given.shape[1] != declared->mesh_axes ||
            !strchr("iu", cells->given.dtype[1]))
            return hr_fail(HEADRACE_BAD_ARGUMENT,
                           "Put `%.*s` with %ld integers for each particle: its cell along each axis of the tile.",
                           length_of(name), name, declared->mesh_axes);
        if (declared->match) TRY(check_ids(first, fields->particle_count, name, declared->match));
    }
    for (Field *field = first; field < fields->scalars; field++) {
        const headrace_field *given = &field->given;
        const Field *cells = find(first, fields->particle_count, species_of(given->name, declared->particles));
        if (!given->ndim || given->offsets || given->shape[0] != cells->given.shape[0] || given->shape[0] > MAX_COUNT)
            return hr_fail(HEADRACE_BAD_ARGUMENT,
                           "Give `%s` a row for each particle, as its species' other fields have, and under 2**31.",
                           given->name);
        if (!field->row_bytes)
            return hr_fail(HEADRACE_BAD_ARGUMENT, "Give `%s` some bytes for each particle.", given->name);
        fields->particle_bytes += field->bytes;
        if (field == cells) field->index_bytes = given->shape[0] * (int64_t)sizeof(uint32_t);
    }
    for (int axis = 0; axis < declared->mesh_axes && fields->particle_bytes; axis++)
        if (fields->list->given.shape[axis] <= 2 * declared->ghosts[axis])
            return hr_fail(HEADRACE_BAD_ARGUMENT, "Put particles only with a box that has cells: this one is empty.");
    return HEADRACE_OK;
}

headrace_status hr_set_uncut_aside(Fields *fields, const headrace_declaration *declared) {
    for (Field *field = fields->list; field < fields->list + fields->count; field++) {
        field->role = hr_role_of(&field->given, declared);
        fields->scalar_count += field->role == ONCE;
        fields->particle_count += field->role == PARTICLES;
    }
    qsort(fields->list, (size_t)fields->count, sizeof(Field), by_role_and_name);
    fields->scalars -= fields->scalar_count;
    fields->count -= fields->scalar_count + fields->particle_count;
    if (fields->count) return check_shared(fields, declared);
    return hr_fail(HEADRACE_BAD_ARGUMENT, "Put an array to cut beside `%s`, for it to arrive with.",
                   fields->list->given.name);
}
