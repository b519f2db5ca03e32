/* Describes a Fortran array to the C library.
 *
 * Its type, address and strides are read from its descriptor, which Fortran itself has no words for. So a
 * section, such as a mesh without its ghost cells, is copied once, by the library and within the deadline.
 * The axes are reversed, as HDF5 and netCDF do: `tiles(32, 16, n)` is `[n, 16, 32]`, and no value moves.
 *
 * journal/ways-in-without-guesses.md lists what gfortran passes for each sort of argument.
 */
#include <headrace.h>
#include <stddef.h>
#include <stdlib.h>
#include <string.h>
#include BINDING_HEADER

/* As in fields.f90. */
enum { EMPTY_OR_UNBOUNDED = -1, NONE, NO_ARRAY, BAD_TYPE, BAD_COMPONENTS, NO_LAST_BOUND, UNSURE_ADDRESS };
enum { BAD_SELECTION = 10, OTHER_RECORDS };

/* Where a component lies in each record of an array. It holds no address of the program's, so it cannot outlive one. */
typedef struct {
    const char *dtype;
    int64_t mistake, record_bytes, offset;
    int64_t ndim, shape[HEADRACE_MAX_AXES], strides[HEADRACE_MAX_AXES]; /* its own axes, in C's order */
} Selection;

static const char *dtype_of(const CFI_cdesc_t *array) {
    if (array->type == CFI_type_float) return HEADRACE_FLOAT32;
    if (array->type == CFI_type_double) return HEADRACE_FLOAT64;
    if (array->type == CFI_type_float_Complex) return HEADRACE_COMPLEX64;
    if (array->type == CFI_type_double_Complex) return HEADRACE_COMPLEX128;
    if (array->type == CFI_type_int64_t) return HEADRACE_INT64;
    if (array->type == CFI_type_int32_t) return HEADRACE_INT32;
    if (array->type == CFI_type_int16_t) return HEADRACE_INT16;
    return array->type == CFI_type_int8_t ? HEADRACE_INT8 : NULL;
}

static bool has_parts(const CFI_cdesc_t *array) {
    return array->type == CFI_type_struct || array->type == CFI_type_float_Complex ||
           array->type == CFI_type_double_Complex;
}

static bool is_logical(const CFI_cdesc_t *array) {
#ifdef CFI_type_Logical /* the standard has a name only for logical(c_bool) */
    return (array->type & CFI_type_mask) == CFI_type_Logical;
#else
    return array->type == CFI_type_Bool;
#endif
}

#ifdef FOR_GFORTRAN
/* How gfortran's own descriptor has begun since version 8. Strides count in spans, which are whole records. */
typedef struct {
    void *data;
    size_t offset, element_bytes;
    int32_t version;
    int8_t rank, type_and_attribute[3];
    ptrdiff_t span;
    struct {
        ptrdiff_t stride, lower, upper;
    } axes[];
} OwnDescriptor;

/* For an array with axes. gfortran counts a variable's elements from 1, and those of its own copies from 0. But an
 * assumed-size array keeps its lower bounds, and ends at -1. So `a(0:*)` looks just like an empty copy.
 *
 * A section of a pointer to a component has a wrong address, if another procedure associated the pointer.
 * Nothing tells it from the whole. */
void headrace_check_own_(const OwnDescriptor *array, int *mistake) {
    bool is_from_0 = true, is_empty = false;
    for (int axis = 0; axis < array->rank; axis++) {
        is_from_0 &= !array->axes[axis].lower;
        is_empty |= array->axes[axis].upper < array->axes[axis].lower;
    }
    if (array->axes[array->rank - 1].upper == -1) *mistake = is_from_0 ? EMPTY_OR_UNBOUNDED : NO_LAST_BOUND;
    else if (!is_empty && array->span > (ptrdiff_t)array->element_bytes) *mistake = UNSURE_ADDRESS;
}

/* For `transpose(cells%x)` and `transpose(psi%re)`, gfortran passes the transpose of the whole. */
static bool may_be_a_transposed_part(const CFI_cdesc_t *array) {
    int sort = array->type & CFI_type_mask;
    if (array->rank != 2 || (sort != CFI_type_struct && sort != CFI_type_Complex)) return false;
    const CFI_dim_t *first = &array->dim[0], *second = &array->dim[1];
    if (first->extent < 1 || second->extent < 1) return false;
    return labs(first->sm) > labs(second->sm) || (labs(first->sm) == labs(second->sm) && first->extent > 1);
}
#endif

/* A copy that the compiler made, or what a pointer or an allocatable holds, lies outside the record, and is refused. */
void headrace_select(const CFI_cdesc_t *record, const CFI_cdesc_t *component, Selection *selection) {
    *selection = (Selection){.dtype = dtype_of(component), .mistake = BAD_SELECTION};
    if (record->rank || !has_parts(record) || !selection->dtype || component->rank > HEADRACE_MAX_AXES) return;
    int64_t first = (int64_t)((uintptr_t)component->base_addr - (uintptr_t)record->base_addr), last = first;
    selection->offset = first;
    selection->record_bytes = (int64_t)record->elem_len;
    selection->ndim = component->rank;
    for (int axis = 0; axis < component->rank; axis++) {
        const CFI_dim_t *own = &component->dim[component->rank - 1 - axis];
        if (own->extent < 1) return;
        selection->shape[axis] = own->extent;
        selection->strides[axis] = own->sm;
        *(own->sm < 0 ? &first : &last) += (own->extent - 1) * own->sm;
    }
    bool is_inside = first >= 0 && last <= selection->record_bytes - (int64_t)component->elem_len;
    if (is_inside && component->elem_len < record->elem_len) selection->mistake = NONE;
}

/* Narrows a field of records to one of their components, whose axes come last. */
static int narrow(const CFI_cdesc_t *array, const Selection *selection, headrace_field *field, int64_t *strides) {
    if (selection->mistake) return (int)selection->mistake;
    if (!has_parts(array) || (int64_t)array->elem_len != selection->record_bytes) return OTHER_RECORDS;
    field->dtype = selection->dtype;
    field->data = (const char *)field->data + selection->offset;
    for (int axis = 0; axis < selection->ndim; axis++, field->ndim++) {
        if (field->ndim >= HEADRACE_MAX_AXES) continue; /* the library refuses it */
        field->shape[field->ndim] = selection->shape[axis];
        strides[field->ndim] = selection->strides[axis];
    }
    return NONE;
}

/* Sets all of `field` but its name and offsets. `strides` has room for HEADRACE_MAX_AXES. `selection` may be NULL.
 * Returns the mistake. */
int headrace_describe(const CFI_cdesc_t *array, const Selection *selection, int components, headrace_field *field,
                      int64_t *strides) {
    static const bool truths[] = {false, true};
    int axes = array->rank;
    *field = (headrace_field){.dtype = dtype_of(array), .data = array->base_addr, .ndim = axes, .strides = strides};
    if (!field->data) return NO_ARRAY;
#ifdef FOR_GFORTRAN
    if (may_be_a_transposed_part(array)) return UNSURE_ADDRESS;
#endif
    if (!axes && is_logical(array)) {
        field->dtype = HEADRACE_BOOL;
        field->data = &truths[*(const char *)array->base_addr != 0];
    }
    int mistake = selection ? narrow(array, selection, field, strides) : NONE;
    if (mistake) return mistake;
    /* gfortran describes a text in quotes as a single byte. */
    if (!field->dtype || (!axes && array->type == CFI_type_int8_t)) return BAD_TYPE;
    if (components < 0 || (components && components >= axes)) return BAD_COMPONENTS;
    for (int axis = 0; axis < axes && axis < HEADRACE_MAX_AXES; axis++) { /* the library refuses more */
        const CFI_dim_t *own = &array->dim[axes - 1 - (axis + components) % axes];
        field->shape[axis] = own->extent < 0 ? 0 : own->extent; /* as that of `x(5:2)` is */
        strides[axis] = own->sm;
    }
    /* `a(*)` has this extent, and in gfortran so has `x(2:0)`. */
    return axes && array->dim[axes - 1].extent == -1 ? EMPTY_OR_UNBOUNDED : NONE;
}

bool headrace_is_complex_array(const headrace_field *field) {
    return field->ndim && (!strcmp(field->dtype, HEADRACE_COMPLEX64) || !strcmp(field->dtype, HEADRACE_COMPLEX128));
}

/* Reverses a list of up to HEADRACE_MAX_AXES integers or, with a `rank` of 2, each of several. Returns how many
 * numbers a list has, or 0 if they are no such thing. */
int headrace_reverse(const CFI_cdesc_t *numbers, int rank, int64_t *reversed) {
    bool is_wide = numbers->type == CFI_type_int64_t;
    if (numbers->rank != rank || !(is_wide || numbers->type == CFI_type_int32_t)) return 0;
    CFI_index_t count = numbers->dim[0].extent, lists = rank == 2 ? numbers->dim[1].extent : 1;
    if (count < 1 || count > HEADRACE_MAX_AXES) return 0;
    for (CFI_index_t list = 0; list < lists; list++, reversed += count) {
        const char *first = (const char *)numbers->base_addr + list * numbers->dim[rank - 1].sm;
        for (CFI_index_t at = 0; at < count; at++) {
            const void *number = first + at * numbers->dim[0].sm;
            reversed[count - 1 - at] = is_wide ? *(const int64_t *)number : *(const int32_t *)number;
        }
    }
    return (int)count;
}
