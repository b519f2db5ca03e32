/* Reads an array's address and strides from its descriptor, which Fortran itself has no words for. So a
 * section, such as a mesh without its ghost cells, is copied once, by the library and within the deadline.
 */
#include <stdint.h>
#include BINDING_HEADER

const void *headrace_fortran_locate(const CFI_cdesc_t *array, int64_t *strides) {
    for (int axis = 0; axis < array->rank; axis++) strides[axis] = array->dim[axis].sm;
    return array->base_addr;
}
