/* The constructors of fields.f90. They read an array's address and strides from its descriptor, which Fortran
 * itself has no words for. So a section, such as a mesh without its ghost cells, is copied once, by the
 * library and within the deadline.
 *
 * A temporary is gone once the constructor returns, so it is copied here, and kept for one step.
 */
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include BINDING_HEADER

#include "freed.h"

/* These are as in fields.f90. */
enum { MAX_NAME = 255, MAX_RANK = 15 };
enum { NONE, NO_ARRAY, BAD_COMPONENTS, BAD_OFFSETS, BAD_SCALAR, NO_MEMORY };
typedef struct {
    char name[MAX_NAME + 2], dtype[5];
    int mistake;
    const void *data, *offsets;
    int64_t ndim, shape[MAX_RANK];
    union {
        int64_t strides[MAX_RANK];
        struct {
            const void *data;
            size_t bytes;
        } original; /* of a single number that was copied to `scalar` */
    };
    int64_t samples;
    int64_t number; /* above 0 if it has a copy, and negated if its array is watched instead */
    int8_t scalar[16];
} Field;

typedef struct Copy {
    struct Copy *next;
    int64_t number, step;
    bool has_step; /* it belongs to the step of the first put that follows it */
    _Alignas(16) char values[];
} Copy;

static _Thread_local Copy *copies;
static _Atomic int64_t last_number;

#ifdef PASSES_TEMPORARIES
/* gfortran counts a temporary's elements from 0, and those of any variable that it passes from 1. */
static size_t temporary_bytes(const CFI_cdesc_t *array) {
    size_t bytes = array->rank ? array->elem_len : 0;
    for (int axis = 0; axis < array->rank; axis++) {
        const CFI_dim_t *own = &array->dim[axis];
        if (own->lower_bound || own->sm < 0) return 0;
        bytes += (size_t)(own->extent - 1) * (size_t)own->sm;
    }
    return bytes;
}

/* 0 for a single number, or an array with gaps. */
static size_t contiguous_bytes(const CFI_cdesc_t *array) {
    size_t bytes = array->rank ? array->elem_len : 0;
    for (int axis = 0; axis < array->rank; axis++) {
        if ((size_t)array->dim[axis].sm != bytes) return 0;
        bytes *= (size_t)array->dim[axis].extent;
    }
    return bytes;
}

/* How gfortran's own descriptor has begun since version 8. Strides count in spans, which are whole records. */
typedef struct {
    void *data;
    size_t offset, element_bytes;
    int32_t version, rank_and_type;
    ptrdiff_t span;
} OwnDescriptor;

/* A number's size comes from the dtype: for `transpose(cells%x)`, `element_bytes` is a whole cell's. */
void headrace_check_span_(const Field *field, const OwnDescriptor *array, int *is_unsure) {
    *is_unsure = array->span > atoi(field->dtype + 2);
}

static bool keep_copy(Field *field, size_t bytes) {
    Copy *copy = malloc(sizeof *copy + bytes);
    if (!copy) return false;
    *copy = (Copy){.next = copies, .number = ++last_number};
    copies = copy;
    field->data = memcpy(copy->values, field->data, bytes);
    field->number = copy->number;
    return true;
}

/* Whatever could be gone by the time of the put is copied, or watched. */
static bool guard(Field *field, const CFI_cdesc_t *array) {
    for (int axis = 0; axis < field->ndim; axis++)
        if (!field->shape[axis]) return true; /* nothing of it will be read */
    size_t bytes = temporary_bytes(array);
    if (bytes) return keep_copy(field, bytes);
    /* A single number's expression lies in a caller's frame, where nothing tells it from a variable. */
    if (!array->rank && (uintptr_t)field->data > (uintptr_t)__builtin_frame_address(0)) {
        field->original.data = field->data;
        field->original.bytes = array->elem_len;
        memcpy(field->scalar, field->data, array->elem_len);
        field->data = NULL;
        field->number = ++last_number;
    } else {
        field->number = -++last_number;
        hr_watch_array(field->data, contiguous_bytes(array), -field->number);
    }
    return true;
}
#endif

/* Those that have had their step, unless it is `*step`. */
static void free_copies_but(const int64_t *step) {
    for (Copy **link = &copies, *copy; (copy = *link);) {
        if (copy->has_step && (!step || copy->step != *step)) {
            *link = copy->next;
            free(copy);
        } else {
            link = &copy->next;
        }
    }
}

void headrace_free_copies(void) { free_copies_but(NULL); }

bool headrace_copies_are_fresh(const Field *fields, int count, int64_t step) {
    static _Thread_local int64_t latest_step = -1; /* a step may have thousands of puts, and of copies */
    if (step != latest_step) free_copies_but(&step);
    latest_step = step;
    for (Copy *copy = copies; copy && !copy->has_step; copy = copy->next) {
        copy->has_step = true;
        copy->step = step;
    }
    for (const Field *field = fields; field < fields + count; field++) {
        if (field->number <= 0 || !field->data) continue;
        const Copy *copy = copies;
        while (copy && copy->number != field->number) copy = copy->next;
        if (!copy) return false;
    }
    return true;
}

/* A number that has changed is either a variable, whose new value is meant, or an expression whose place has been
 * used again, and whose old value is meant. Nothing tells which, so neither is sent. */
bool headrace_numbers_are_unchanged(const Field *fields, int count) {
    for (const Field *field = fields; field < fields + count; field++)
        if (field->number > 0 && !field->data && memcmp(field->scalar, field->original.data, field->original.bytes))
            return false;
    return true;
}

bool headrace_arrays_exist(const Field *fields, int count) {
#ifdef PASSES_TEMPORARIES
    hr_stop_watching();
    for (const Field *field = fields; field < fields + count; field++)
        if (field->number < 0 && hr_was_freed(field->data, -field->number)) return false;
#endif
    return true;
}

static int describe(Field *field, const CFI_cdesc_t *array, const CFI_cdesc_t *offsets, int components) {
    int axes = array->rank;
    if (!array->base_addr) return NO_ARRAY;
    if (components < 0 || (components && components >= axes) || axes > MAX_RANK) return BAD_COMPONENTS;
    field->data = array->base_addr;
    field->ndim = axes;
    for (int axis = 0; axis < axes; axis++) {
        const CFI_dim_t *own = &array->dim[axes - 1 - (axis + components) % axes];
        field->shape[axis] = own->extent < 0 ? 0 : own->extent; /* as that of `x(5:2)` is */
        field->strides[axis] = own->sm;
    }
#ifdef PASSES_TEMPORARIES
    if (!guard(field, array)) return NO_MEMORY;
#endif
    if (!offsets) return NONE;
    if (!offsets->base_addr) return BAD_OFFSETS;
    field->offsets = offsets->base_addr;
    field->samples = offsets->dim[0].extent - 1;
    return !field->samples || (field->samples > 0 && offsets->dim[0].sm == sizeof(int64_t)) ? NONE
                                                                                            : BAD_OFFSETS;
}

static Field named(const CFI_cdesc_t *name, const char *dtype) {
    Field field = {0};
    const char *letters = name->base_addr;
    size_t length = name->elem_len;
    while (length && letters[length - 1] == ' ') length--;
    if (length) memcpy(field.name, letters, length > MAX_NAME ? MAX_NAME + 1 : length);
    strcpy(field.dtype, dtype);
    return field;
}

/* Fortran allows a C function only one interface, so each type has its own. */
#define CONSTRUCTOR(type, dtype)                                                                             \
    Field headrace_field_of_##type(const CFI_cdesc_t *name, const CFI_cdesc_t *array,                        \
                                   const CFI_cdesc_t *offsets, const int *components) {                      \
        Field field = named(name, dtype);                                                                    \
        field.mistake = describe(&field, array, offsets, components ? *components : 0);                      \
        return field;                                                                                        \
    }

CONSTRUCTOR(real32, "<f4")
CONSTRUCTOR(real64, "<f8")
CONSTRUCTOR(complex32, "<c8")
CONSTRUCTOR(complex64, "<c16")
CONSTRUCTOR(int8, "|i1")
CONSTRUCTOR(int16, "<i2")
CONSTRUCTOR(int32, "<i4")
CONSTRUCTOR(int64, "<i8")
