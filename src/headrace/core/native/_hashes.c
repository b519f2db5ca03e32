/* The 64-bit XXH3 hashes of several buffers, for one release of the interpreter lock.
 *
 * The xxhash package gives the lock up for each buffer, and threads that hash many small ones mostly wait to
 * get it back. hashing.py is the way in, and uses that package where this was not built.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "_xxh3.h"

AVX2 static uint64_t hash_of(const char *bytes, size_t size) {
    __m256i sums[2];
    begin_hash(sums);
    return end_hash(sums, bytes, size, size);
}

typedef struct {
    Py_buffer view;
    uint64_t hash;
} Item;

static PyObject *hash_items(Item *items, Py_ssize_t count) {
    for (Py_ssize_t i = 0; i < count; i++)
        if (items[i].view.len < LEAST_BYTES) return PyErr_Format(PyExc_ValueError, "a buffer is too short");
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t i = 0; i < count; i++) items[i].hash = hash_of(items[i].view.buf, (size_t)items[i].view.len);
    Py_END_ALLOW_THREADS
    PyObject *list = PyList_New(count);
    for (Py_ssize_t i = 0; list && i < count; i++) {
        PyObject *hash = PyLong_FromUnsignedLongLong(items[i].hash);
        if (hash) PyList_SET_ITEM(list, i, hash);
        else Py_CLEAR(list);
    }
    return list;
}

/* hashes(*buffers) returns a list. Call it only if usable() is true. */
static PyObject *hashes(PyObject *module, PyObject *buffers) {
    Py_ssize_t count = PyTuple_GET_SIZE(buffers), held = 0;
    Item *items = PyMem_New(Item, count);
    if (!items) return PyErr_NoMemory();
    while (held < count && !PyObject_GetBuffer(PyTuple_GET_ITEM(buffers, held), &items[held].view, PyBUF_SIMPLE)) held++;
    PyObject *result = held == count ? hash_items(items, count) : NULL;
    while (held) PyBuffer_Release(&items[--held].view);
    PyMem_Free(items);
    return result;
}

static PyObject *usable(PyObject *module, PyObject *unused) { return PyBool_FromLong(__builtin_cpu_supports("avx2")); }

static PyMethodDef methods[] = {
    {"hashes", hashes, METH_VARARGS, NULL}, {"usable", usable, METH_NOARGS, NULL}, {NULL, NULL, 0, NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_hashes", .m_methods = methods};

PyMODINIT_FUNC PyInit__hashes(void) { return PyModuleDef_Init(&definition); }
