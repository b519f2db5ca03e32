/* A tensor's memory, as _tensors.c finds it. The first two structures are DLPack's, of its version 1. */
#include <stdint.h>

typedef struct {
    uint8_t code, bits;
    uint16_t lanes;
} Dtype;

typedef struct {
    char *data;
    int32_t device_type, device_id, ndim;
    Dtype dtype;
    int64_t *shape, *strides;
    uint64_t byte_offset;
} Description;

enum { ON_CPU = 1, FLOAT = 2, BFLOAT = 4, COMPLEX = 5 };

/* It holds only until any Python runs, or the interpreter lock is released: the script may then move the tensor. */
typedef struct {
    Description of;
    char *bytes;
    size_t size;
    int is_contiguous;
} View;

/* Whether it is a contiguous, real tensor on the CPU. If so, no Python has run. */
typedef int (*ViewOf)(PyObject *tensor, View *view);
#define VIEW_NAME "headrace.view_of"

static inline int is_of(const View *view, int code, int bits) {
    return view->of.dtype.code == code && view->of.dtype.bits == bits;
}

/* Between tensors. Other threads get their turn after every few megabytes. */
static inline void take_breath(size_t *done, size_t size) {
    if ((*done += size) < 8 << 20) return;
    *done = 0;
    PyEval_RestoreThread(PyEval_SaveThread());
}

/* Whether a tuple holds only tuples, all of one length. */
static inline int are_columns(PyObject *columns) {
    for (Py_ssize_t n = 0; n < PyTuple_GET_SIZE(columns); n++) {
        PyObject *column = PyTuple_GET_ITEM(columns, n);
        if (!PyTuple_Check(column) || PyTuple_GET_SIZE(column) != PyTuple_GET_SIZE(PyTuple_GET_ITEM(columns, 0))) return 0;
    }
    return 1;
}
