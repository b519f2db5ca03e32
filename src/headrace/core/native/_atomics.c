/* An array of 8-byte words in shared memory, loaded with acquire order and stored with release order.
 *
 * Whoever loads a word that was stored so also sees all that its writer did before. Python has no way to say
 * that, and a processor such as ARM does not give it unasked. atomics.py is the way in.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdatomic.h>
#include <stdint.h>

_Static_assert(ATOMIC_LLONG_LOCK_FREE == 2 && sizeof(long long) == 8, "other processes would not see a lock");

typedef struct {
    PyObject_HEAD
    Py_buffer memory;
    int doubles; /* whether the words are read as doubles, or as signed integers */
} Words;

typedef union {
    long long integer;
    double real;
} Word;

static PyObject *create(PyTypeObject *type, PyObject *arguments, PyObject *keywords) {
    Words *self = (Words *)type->tp_alloc(type, 0);
    if (!self) return NULL;
    if (PyArg_ParseTuple(arguments, "w*p", &self->memory, &self->doubles)) {
        if ((uintptr_t)self->memory.buf % sizeof(Word) == 0) return (PyObject *)self;
        PyErr_SetString(PyExc_ValueError, "the words are not aligned, and so would not be atomic");
    }
    Py_DECREF(self);
    return NULL;
}

static void destroy(PyObject *self) {
    PyBuffer_Release(&((Words *)self)->memory);
    Py_TYPE(self)->tp_free(self);
}

static _Atomic long long *locate(Words *self, Py_ssize_t index) {
    if (0 <= index && index < self->memory.len / (Py_ssize_t)sizeof(Word))
        return (_Atomic long long *)self->memory.buf + index;
    PyErr_SetString(PyExc_IndexError, "there is no such word");
    return NULL;
}

static PyObject *load_word(PyObject *self, Py_ssize_t index) {
    _Atomic long long *place = locate((Words *)self, index);
    if (!place) return NULL;
    Word word = {.integer = atomic_load_explicit(place, memory_order_acquire)};
    return ((Words *)self)->doubles ? PyFloat_FromDouble(word.real) : PyLong_FromLongLong(word.integer);
}

static int store_word(PyObject *self, Py_ssize_t index, PyObject *value) {
    _Atomic long long *place = locate((Words *)self, index);
    if (!place) return -1;
    if (!value) return PyErr_SetString(PyExc_TypeError, "a word cannot be deleted"), -1;
    Word word;
    if (((Words *)self)->doubles) word.real = PyFloat_AsDouble(value);
    else word.integer = PyLong_AsLongLong(value);
    if (PyErr_Occurred()) return -1;
    atomic_store_explicit(place, word.integer, memory_order_release);
    return 0;
}

static PySequenceMethods items = {.sq_item = load_word, .sq_ass_item = store_word};
static PyTypeObject words_type = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "headrace.core.native._atomics.Words",
    .tp_basicsize = sizeof(Words),
    .tp_flags = Py_TPFLAGS_DEFAULT,
    .tp_new = create,
    .tp_dealloc = destroy,
    .tp_as_sequence = &items,
};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_atomics", .m_size = -1};

PyMODINIT_FUNC PyInit__atomics(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddType(module, &words_type)) Py_CLEAR(module);
    return module;
}
