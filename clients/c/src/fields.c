#include "fields.h"

#include <stdlib.h>
#include <string.h>
#include <xxhash.h>

#include "status.h"
#include "stopwatch.h"
#include "text.h"

enum { OFFSETS_BETWEEN_LOOKS = 1 << 16 };

/* 0 unless the dtype is written just as NumPy would write it. */
static int64_t dtype_bytes(const char *dtype) {
    static const char *const wide[] = {"i2", "i4", "i8", "u2", "u4",  "u8",
                                       "f2", "f4", "f8", "c8", "c16", NULL};
    if (!dtype || strlen(dtype) < 3 || strlen(dtype) > 11 || dtype[2] == '0' ||
        dtype[2 + strspn(dtype + 2, "0123456789")])
        return 0;
    int64_t bytes = atol(dtype + 2);
    if (dtype[0] == '|') return strchr(bytes == 1 ? "biuSV" : "SV", dtype[1]) ? bytes : 0;
    const char *const *known = wide;
    while (*known && strcmp(*known, dtype + 1)) known++;
    return *known && strchr("<>", dtype[0]) ? bytes : 0;
}

static headrace_status check_shape(Field *field) {
    const headrace_field *given = &field->given;
    if (given->ndim < 0 || given->ndim > HEADRACE_MAX_AXES)
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Give `%s` from 0 to %d axes, not %ld.", given->name,
                       HEADRACE_MAX_AXES, given->ndim);
    int64_t bytes = field->item_bytes, if_not_empty = bytes;
    for (int64_t axis = given->ndim - 1; axis >= 0; axis--) {
        int64_t size = given->shape[axis];
        if (size < 0 || size > MAX_PUT_BYTES / if_not_empty)
            return hr_fail(HEADRACE_BAD_ARGUMENT,
                           "Check the shape of `%s`: axis %ld cannot have the size %ld.", given->name, axis,
                           size);
        field->strides[axis] = given->strides ? given->strides[axis] : bytes;
        field->row_bytes = bytes;
        bytes *= size;
        if_not_empty *= MAX(size, 1);
    }
    if (bytes && !given->data)
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Give `%s` its data, not NULL.", given->name);
    if (!given->ndim && (given->offsets || given->shape[0] || strchr("SV", given->dtype[1])))
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Give `%s` as one number, or set its `ndim`.", given->name);
    if (!given->ndim) return HEADRACE_OK;
    field->samples = given->shape[0];
    field->bytes = bytes;
    field->row_route =
        hr_plan_route((int)given->ndim - 1, given->shape + 1, field->strides + 1, field->item_bytes);
    return HEADRACE_OK;
}

static headrace_status check_offsets(Field *field, double stop_at) {
    const char *name = field->given.name;
    const int64_t *offsets = field->given.offsets, samples = field->given.samples,
                  rows = field->given.shape[0];
    if (samples < 0 || samples > MAX_COUNT)
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Give `%s` from 0 to %d samples, and one more offset.", name,
                       MAX_COUNT);
    bool sound = 0 <= offsets[0] && offsets[0] <= offsets[samples] && offsets[samples] <= rows;
    for (int64_t i = 1; sound && i <= samples && (i % OFFSETS_BETWEEN_LOOKS || hr_own_now_s() < stop_at);
         i++) {
        sound = offsets[i - 1] <= offsets[i];
        if (sound && offsets[i] - offsets[i - 1] > UINT32_MAX)
            return hr_fail(HEADRACE_BAD_ARGUMENT,
                           "Split the samples of `%s`: each must have fewer than 2**32 rows.", name);
    }
    if (!sound)
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Give `%s` offsets that never fall, within its %ld rows.", name,
                       rows);
    field->samples = samples;
    field->bytes = (offsets[samples] - offsets[0]) * field->row_bytes + samples * (int64_t)sizeof(uint32_t);
    return HEADRACE_OK;
}

headrace_status hr_check_field(Field *field, double stop_at) {
    const headrace_field *given = &field->given;
    if (!hr_is_plain_name(given->name))
        return hr_fail(
            HEADRACE_BAD_ARGUMENT,
            "Name each field with 1 to %d bytes of UTF-8, and no quote, backslash or control code.",
            MAX_NAME_BYTES);
    if (!(field->item_bytes = dtype_bytes(given->dtype)))
        return hr_fail(HEADRACE_BAD_ARGUMENT,
                       "Give `%s` a dtype from headrace.h, such as HEADRACE_FLOAT32, not '%s'.", given->name,
                       given->dtype ? given->dtype : "");
    TRY(check_shape(field));
    return given->offsets ? check_offsets(field, stop_at) : HEADRACE_OK;
}

static int by_name(const void *one, const void *other) {
    return strcmp(((const Field *)one)->given.name, ((const Field *)other)->given.name);
}

static const Field *first_array(const Fields *fields) {
    for (int i = 0; i < fields->count; i++)
        if (fields->list[i].given.ndim) return &fields->list[i];
    return NULL;
}

headrace_status hr_check_fields(Fields *fields, const headrace_field *given, int count, double stop_at) {
    *fields = (Fields){.count = count};
    if (!given || count < 1) return hr_fail(HEADRACE_BAD_ARGUMENT, "Put at least one field.");
    Field *list = fields->list = calloc((size_t)count, sizeof(Field));
    if (!list) return hr_no_memory();
    fields->scalars = list + count;
    for (int i = 0; i < count; i++) {
        list[i].given = given[i];
        TRY(hr_check_field(&list[i], stop_at));
        if ((fields->bytes += list[i].bytes) > MAX_PUT_BYTES)
            return hr_fail(HEADRACE_BAD_ARGUMENT,
                           "Check the shapes: no machine holds arrays as large as these.");
    }
    if (!first_array(fields))
        return hr_fail(HEADRACE_BAD_ARGUMENT,
                       "Put an array with a first axis beside `%s`, for it to arrive with.", given->name);
    qsort(list, (size_t)count, sizeof(Field), by_name);
    for (int i = 1; i < count; i++)
        if (!by_name(&list[i - 1], &list[i]))
            return hr_fail(HEADRACE_BAD_ARGUMENT, "Give each field a name of its own: two are `%s`.",
                           list[i].given.name);
    return HEADRACE_OK;
}

uint64_t hr_outline_hash(const headrace_field *given, int count) {
    uint64_t hash = 0;
    for (int i = 0; given && i < count; i++) {
        const headrace_field *one = &given[i];
        if (!one->name || !one->dtype || one->offsets || one->ndim < 0 || one->ndim > HEADRACE_MAX_AXES) return 0;
        hash = XXH3_64bits_withSeed(one->name, strlen(one->name), hash + 2 * (uint64_t)one->ndim + !one->data);
        hash = XXH3_64bits_withSeed(one->dtype, strlen(one->dtype), hash);
        hash = XXH3_64bits_withSeed(one->shape, (size_t)MAX(1, one->ndim) * sizeof *one->shape, hash);
    }
    return hash;
}

headrace_status hr_count_samples(Fields *fields, int64_t *samples) {
    const Field *first = first_array(fields);
    for (Field *scalar = fields->list; scalar < fields->list + fields->count; scalar++) {
        if (scalar->given.ndim) continue;
        scalar->given.ndim = 1; /* with a stride of 0 */
        scalar->samples = scalar->given.shape[0] = first->samples;
        scalar->row_bytes = scalar->item_bytes;
        scalar->row_route = hr_plan_route(0, NULL, NULL, scalar->item_bytes);
        fields->bytes += scalar->bytes = MIN(MAX_COUNT, scalar->samples) * scalar->item_bytes;
    }
    for (const Field *other = fields->list; other < fields->list + fields->count; other++)
        if (other->samples != first->samples)
            return hr_fail(HEADRACE_BAD_ARGUMENT,
                           "Give every field as many samples: `%s` has %ld, and `%s` has %ld.",
                           first->given.name, first->samples, other->given.name, other->samples);
    *samples = first->samples;
    return HEADRACE_OK;
}
