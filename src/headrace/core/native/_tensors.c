/* Hashes, copies, joins and checks many small PyTorch tensors in one call. trainer/small_tensors.py is the way in.
 *
 * No address is ever remembered. PyTorch is asked for each one, through DLPack's table of C functions, just
 * before it is used, and the interpreter lock is held from then until it has been. Each call leaves the tensors
 * that are not small and plain to its caller.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "_tensors.h"
#ifdef __x86_64__
#include "_xxh3.h"
#endif

enum { MOST_WRITTEN = 3, DEEPEST = 8, AHEAD = 4, LINE = 64 };

typedef struct { /* DLPack's `DLPackExchangeAPI` */
    uint32_t major, minor;
    void *earlier, *allocate, *lend, *take;
    int (*describe)(void *tensor, Description *out);
} Exchange;

static const Exchange *exchange;
static PyObject *given; /* it owns the rest */
static PyObject *tensor_type, *parameter_type, *nbytes, *layout, *strided, *is_neg, *hash_of_buffer;
static Py_ssize_t large_bytes;

/* set_up(DLPack's table, Tensor, Parameter, Tensor.nbytes, Tensor.layout, strided, Tensor.is_neg, a function that
 * hashes a buffer, the least size that is not small) returns whether the rest may be called. */
static PyObject *set_up(PyObject *module, PyObject *arguments) {
    PyObject *table;
    if (!PyArg_ParseTuple(arguments, "OOOOOOOOn", &table, &tensor_type, &parameter_type, &nbytes, &layout, &strided,
                          &is_neg, &hash_of_buffer, &large_bytes))
        return NULL;
    Py_XSETREF(given, Py_NewRef(arguments));
    exchange = PyCapsule_IsValid(table, "dlpack_exchange_api") ? PyCapsule_GetPointer(table, "dlpack_exchange_api") : NULL;
    int are_getters = Py_TYPE(nbytes)->tp_descr_get && Py_TYPE(layout)->tp_descr_get;
    return PyBool_FromLong(are_getters && exchange && exchange->major == 1 && exchange->describe);
}

/* Views. Whatever PyTorch raises about a tensor only means that it is not plain. */

static int is_tensor(PyObject *value) {
    return (PyObject *)Py_TYPE(value) == tensor_type || (PyObject *)Py_TYPE(value) == parameter_type;
}

static PyObject *attribute(PyObject *getter, PyObject *tensor) { return Py_TYPE(getter)->tp_descr_get(getter, tensor, NULL); }

/* Takes the reference. A signal's exception, which a PyTorch mode can meet, stays set. */
static int is_result(PyObject *result, PyObject *expected) {
    if (!result && PyErr_ExceptionMatches(PyExc_Exception)) PyErr_Clear();
    Py_XDECREF(result);
    return result == expected;
}

static int has_own_sign(PyObject *value) { return is_tensor(value) && is_result(PyObject_CallOneArg(is_neg, value), Py_False); }

/* Its size comes first, since to ask for a large one's address would break its tripwire. */
static int is_small(PyObject *value) {
    if (!is_tensor(value) || PyErr_Occurred()) return 0;
    PyObject *size = attribute(nbytes, value);
    if (!size) return is_result(NULL, Py_None);
    int fits = PyLong_Check(size) && PyLong_AsSsize_t(size) < large_bytes;
    Py_DECREF(size);
    return fits && has_own_sign(value);
}

/* With any strides. */
static int any_view_of(PyObject *tensor, View *view) {
    Description *of = &view->of;
    if (!is_tensor(tensor)) return 0;
    if (exchange->describe(tensor, of)) return is_result(NULL, Py_None);
    if (of->device_type != ON_CPU || of->dtype.code == COMPLEX || of->dtype.bits % 8 || of->dtype.lanes != 1) return 0;
    int64_t values = 1;
    view->is_contiguous = 1;
    for (int axis = of->ndim; axis--; values *= of->shape[axis])
        view->is_contiguous &= !of->strides || of->shape[axis] == 1 || of->strides[axis] == values;
    view->bytes = of->data + of->byte_offset, view->size = (size_t)values * (of->dtype.bits / 8);
    return of->data && values;
}

static int view_of(PyObject *tensor, View *view) { return any_view_of(tensor, view) && view->is_contiguous; }

/* Copies a tensor's part from `axis` on, which has `values`. The innermost loop is left for the axis `longest`, of
 * which this is the first slice. `step` is then that axis's stride in C order. */
static void put_in_order(char *to, const char *from, const Description *of, int axis, int64_t values, int longest, int64_t step) {
    int64_t item = of->dtype.bits / 8;
    if (axis == of->ndim) {
        int64_t count = of->shape[longest], stride = of->strides[longest];
        if (item == 4) for (int64_t i = 0; i < count; i++) memcpy(to + i * step * 4, from + i * stride * 4, 4);
        else for (int64_t i = 0; i < count; i++) memcpy(to + i * step * 2, from + i * stride * 2, 2);
        return;
    }
    values /= of->shape[axis];
    if (axis == longest) return put_in_order(to, from, of, axis + 1, values, longest, values);
    for (int64_t i = 0; i < of->shape[axis]; i++)
        put_in_order(to + i * values * item, from + i * of->strides[axis] * item, of, axis + 1, values, longest, step);
}

/* Of a small tensor, only to be read, and only until the next. One that is not contiguous, as with `channels_last`,
 * is first put in C order. */
static int values_of(PyObject *tensor, View *view) {
    static char room[256 << 10] __attribute__((aligned(LINE)));
    if (!is_small(tensor) || !any_view_of(tensor, view)) return 0;
    if (view->is_contiguous) return 1;
    const Description *of = &view->of;
    if (view->size > sizeof room || (of->dtype.bits != 16 && of->dtype.bits != 32)) return 0;
    int longest = 0;
    for (int axis = 0; axis < of->ndim; axis++) longest = of->shape[axis] >= of->shape[longest] ? axis : longest;
    put_in_order(room, view->bytes, of, 0, (int64_t)view->size / (of->dtype.bits / 8), longest, 0);
    view->bytes = room;
    return 1;
}

/* Of small tensors. Python may run before the first view is taken, but not after. */
static int views_of(PyObject *const *tensors, Py_ssize_t count, View *views) {
    for (Py_ssize_t n = 0; n < count; n++)
        if (!is_small(tensors[n])) return 0;
    for (Py_ssize_t n = 0; n < count; n++)
        if (!view_of(tensors[n], views + n)) return 0;
    return 1;
}

static int are_same(const int64_t *one, const int64_t *other, int ndim) {
    for (int axis = 0; axis < ndim; axis++)
        if (!one || !other || one[axis] != other[axis]) return 0;
    return 1;
}

static int are_alike(const Description *one, const Description *other) {
    int is_same_kind = one->dtype.code == other->dtype.code && one->dtype.bits == other->dtype.bits;
    return is_same_kind && one->ndim == other->ndim && are_same(one->shape, other->shape, one->ndim);
}

/* Results. After an error these do nothing, so a loop need only look at `PyErr_Occurred`. */

static void add_number(PyObject *list, Py_ssize_t number) {
    PyObject *item = PyErr_Occurred() ? NULL : PyLong_FromSsize_t(number);
    if (item) PyList_Append(list, item), Py_DECREF(item);
}

static void add_bytes(PyObject *key, const void *bytes, size_t size) {
    Py_ssize_t at = PyByteArray_GET_SIZE(key);
    if (size && !PyByteArray_Resize(key, at + (Py_ssize_t)size)) memcpy(PyByteArray_AS_STRING(key) + at, bytes, size);
}

static void add_form(PyObject *key, const Description *of) {
    add_bytes(key, (int32_t[]){of->dtype.code, of->dtype.bits, of->ndim}, 3 * sizeof(int32_t));
    add_bytes(key, of->shape, (size_t)of->ndim * sizeof(int64_t));
}

static PyObject *unless_failed(PyObject *result) {
    if (PyErr_Occurred()) Py_CLEAR(result);
    return result;
}

#define EACH(n, tuple) for (Py_ssize_t n = 0; n < PyTuple_GET_SIZE(tuple) && !PyErr_Occurred(); n++)
#define ITEMS(tuple) PySequence_Fast_ITEMS(tuple)

/* Most of the time goes in waiting for PyTorch's own records, which lie all over the heap. A tensor's object points
 * to its record with one of its first two words. If it does not, this only fetches memory in vain. */
static inline __attribute__((always_inline)) void fetch(PyObject *tensor) {
    const uintptr_t *words = (const uintptr_t *)(tensor + 1);
    for (int word = 0; word < 2 && is_tensor(tensor); word++)
        for (int line = 0; words[word] > 1 && line < 4; line++) __builtin_prefetch((void *)(words[word] + LINE * line));
}

static inline __attribute__((always_inline)) void fetch_ahead(PyObject *tensors, Py_ssize_t n) {
    if (n + 2 * AHEAD < PySequence_Fast_GET_SIZE(tensors)) __builtin_prefetch(ITEMS(tensors)[n + 2 * AHEAD]);
    if (n + AHEAD < PySequence_Fast_GET_SIZE(tensors)) fetch(ITEMS(tensors)[n + AHEAD]);
}

#ifdef __x86_64__
AVX2 static uint64_t hash_of_long(const char *bytes, size_t size) {
    __m256i sums[2];
    begin_hash(sums);
    return end_hash(sums, bytes, size, size);
}
#endif

static PyObject *hash_of(const View *view) {
#ifdef __x86_64__
    if (view->size >= LEAST_BYTES && __builtin_cpu_supports("avx2"))
        return PyLong_FromUnsignedLongLong(hash_of_long(view->bytes, view->size));
#endif
    PyObject *copy = PyBytes_FromStringAndSize(view->bytes, (Py_ssize_t)view->size); /* that may release the lock */
    PyObject *hash = copy ? PyObject_CallOneArg(hash_of_buffer, copy) : NULL;
    Py_XDECREF(copy);
    return hash;
}

/* hashes(tensors) returns each one's hash or None, the places of the Nones, and a key to the others' forms. */
static PyObject *hashes(PyObject *module, PyObject *arguments) {
    PyObject *tensors;
    if (!PyArg_ParseTuple(arguments, "O!", &PyTuple_Type, &tensors)) return NULL;
    PyObject *found = PyList_New(0), *left = PyList_New(0), *key = PyByteArray_FromStringAndSize(NULL, 0);
    size_t done = 0;
    EACH(n, tensors) {
        View view;
        fetch_ahead(tensors, n);
        if (!values_of(ITEMS(tensors)[n], &view)) {
            add_number(left, n), PyList_Append(found, Py_None);
            continue;
        }
        add_form(key, &view.of);
        PyObject *hash = PyErr_Occurred() ? NULL : hash_of(&view);
        if (hash) PyList_Append(found, hash), Py_DECREF(hash);
        take_breath(&done, view.size);
    }
    return unless_failed(Py_BuildValue("NNN", found, left, key));
}

/* copy(targets, sources) copies those that have the same dtype, shape and strides, and returns the others' places. */
static PyObject *copy(PyObject *module, PyObject *arguments) {
    PyObject *targets, *sources;
    if (!PyArg_ParseTuple(arguments, "OO", &targets, &sources)) return NULL;
    if (!are_columns(arguments)) return PyErr_Format(PyExc_ValueError, "it takes two tuples of one length");
    PyObject *left = PyList_New(0);
    size_t done = 0;
    EACH(n, targets) {
        View views[2], *from = views, *to = views + 1;
        fetch_ahead(sources, n), fetch_ahead(targets, n);
        if (views_of((PyObject *[]){ITEMS(sources)[n], ITEMS(targets)[n]}, 2, views) && are_alike(&to->of, &from->of) &&
            are_same(to->of.strides, from->of.strides, to->of.ndim)) {
            memmove(to->bytes, from->bytes, to->size);
            take_breath(&done, to->size);
        } else {
            add_number(left, n);
        }
    }
    return unless_failed(left);
}

static void *ranges_for(PyObject *tensors, const Py_buffer *bounds) {
    if (bounds->len == PyTuple_GET_SIZE(tensors) * 2 * (Py_ssize_t)sizeof(int64_t)) return bounds->buf;
    return PyErr_Format(PyExc_ValueError, "each tensor needs a range");
}

/* join(out, tensors, ranges) puts each one's values in its range of a float32 array, which begins with the first
 * range. It returns the places of those that are neither float32 nor bfloat16, or have another length. */
static PyObject *join(PyObject *module, PyObject *arguments) {
    PyObject *tensors;
    Py_buffer out, bounds;
    if (!PyArg_ParseTuple(arguments, "w*O!y*", &out, &PyTuple_Type, &tensors, &bounds)) return NULL;
    const int64_t(*ranges)[2] = ranges_for(tensors, &bounds);
    PyObject *left = PyList_New(0);
    EACH(n, tensors) {
        View view;
        fetch_ahead(tensors, n);
        int64_t start = ranges[n][0] - ranges[0][0], count = ranges[n][1] - ranges[n][0];
        int is_plain = start >= 0 && (start + count) * 4 <= out.len && values_of(ITEMS(tensors)[n], &view);
        if (is_plain && is_of(&view, FLOAT, 32) && view.size == (size_t)count * 4) {
            memcpy((float *)out.buf + start, view.bytes, view.size);
        } else if (is_plain && is_of(&view, BFLOAT, 16) && view.size == (size_t)count * 2) {
            uint32_t *to = (uint32_t *)out.buf + start;
            for (int64_t i = 0; i < count; i++) to[i] = (uint32_t)((const uint16_t *)view.bytes)[i] << 16;
        } else {
            add_number(left, n);
        }
    }
    PyBuffer_Release(&out), PyBuffer_Release(&bounds);
    return unless_failed(left);
}

/* Only a copy that is seldom read goes here, so it is written past the cache. */
static void write_cold(char *to, const char *from, size_t size) {
    size_t at = 0;
#ifdef __x86_64__
    for (; (uintptr_t)to % LINE == 0 && at + LINE <= size; at += LINE) {
        __builtin_prefetch((void *)((uintptr_t)(from + at) + AHEAD_BYTES));
        for (int part = 0; part < LINE / 16; part++)
            _mm_stream_si128((__m128i *)(to + at) + part, _mm_loadu_si128((const __m128i *)(from + at) + part));
    }
#endif
    memcpy(to + at, from + at, size - at);
}

/* pack(block, tensors, ranges) puts each one's bytes in its range of the block. It returns the places of those that
 * have another size, and a key to the forms of the rest. One whose range is empty is not even looked at. */
static PyObject *pack(PyObject *module, PyObject *arguments) {
    PyObject *tensors;
    Py_buffer block, bounds;
    if (!PyArg_ParseTuple(arguments, "w*O!y*", &block, &PyTuple_Type, &tensors, &bounds)) return NULL;
    const int64_t(*ranges)[2] = ranges_for(tensors, &bounds);
    PyObject *left = PyList_New(0), *key = PyByteArray_FromStringAndSize(NULL, 0);
    size_t done = 0;
    EACH(n, tensors) {
        View view;
        int64_t start = ranges[n][0], stop = ranges[n][1];
        fetch_ahead(tensors, n);
        if (0 <= start && start < stop && stop <= block.len && has_own_sign(ITEMS(tensors)[n]) &&
            view_of(ITEMS(tensors)[n], &view) && view.size == (size_t)(stop - start)) {
            write_cold((char *)block.buf + start, view.bytes, view.size);
            add_form(key, &view.of);
            if (view.of.strides) add_bytes(key, view.of.strides, (size_t)view.of.ndim * sizeof(int64_t));
            take_breath(&done, view.size);
        } else {
            add_number(left, n);
        }
    }
    __sync_synchronize();
    PyBuffer_Release(&block), PyBuffer_Release(&bounds);
    return unless_failed(Py_BuildValue("NN", left, key));
}

static PyObject *count_of(PyObject *const *written, Py_ssize_t count) {
    View views[MOST_WRITTEN + 1];
    int has_steps = written[count] != Py_None;
    if (!views_of(written, count + has_steps, views) || views->size == sizeof(float)) return Py_NewRef(Py_None);
    for (Py_ssize_t n = 0; n < count; n++)
        if (!is_of(views + n, FLOAT, 32) || !are_alike(&views->of, &views[n].of)) return Py_NewRef(Py_None);
    if (has_steps && (!is_of(views + count, FLOAT, 32) || views[count].of.ndim)) return Py_NewRef(Py_None);
    return PyFloat_FromDouble(has_steps ? *(float *)views[count].bytes : 0);
}

/* counts(weights, *moments, counts of steps) takes tuples of one length. It returns each count's value, or 0 where
 * that is None. It gives None unless the other tensors in that place are float32, alike, and of several values. */
static PyObject *counts(PyObject *module, PyObject *columns) {
    Py_ssize_t width = PyTuple_GET_SIZE(columns);
    if (!are_columns(columns) || width < 2 || width > MOST_WRITTEN + 1)
        return PyErr_Format(PyExc_ValueError, "it takes a few tuples of one length");
    PyObject *found = PyList_New(0), *row[MOST_WRITTEN + 1];
    EACH(n, ITEMS(columns)[0]) {
        for (Py_ssize_t at = 0; at < width; at++) fetch_ahead(ITEMS(columns)[at], n), row[at] = ITEMS(ITEMS(columns)[at])[n];
        PyObject *count = count_of(row, width - 1);
        if (count) PyList_Append(found, count), Py_DECREF(count);
    }
    return unless_failed(found);
}

/* A bfloat16 is the upper half of a float32. */
static int is_finite(const View *view) {
    int has_top_exponent = 0;
    if (is_of(view, FLOAT, 32))
        for (size_t i = 0; i < view->size / 4; i++) has_top_exponent |= !(~((const uint32_t *)view->bytes)[i] & 0x7F800000);
    else if (is_of(view, BFLOAT, 16))
        for (size_t i = 0; i < view->size / 2; i++) has_top_exponent |= !(~((const uint16_t *)view->bytes)[i] & 0x7F80);
    else return 0;
    return !has_top_exponent;
}

/* suspects(tensors) returns the places of those that it has not found to be finite. */
static PyObject *suspects(PyObject *module, PyObject *arguments) {
    PyObject *tensors;
    if (!PyArg_ParseTuple(arguments, "O!", &PyTuple_Type, &tensors)) return NULL;
    PyObject *left = PyList_New(0);
    size_t done = 0;
    EACH(n, tensors) {
        View view;
        fetch_ahead(tensors, n);
        if (views_of(ITEMS(tensors) + n, 1, &view) && is_finite(&view)) take_breath(&done, view.size);
        else add_number(left, n);
    }
    return unless_failed(left);
}

/* extents(tensors) returns an int64 address and size for each contiguous one, large or small, and the others' places. */
static PyObject *extents(PyObject *module, PyObject *arguments) {
    PyObject *tensors;
    if (!PyArg_ParseTuple(arguments, "O!", &PyTuple_Type, &tensors)) return NULL;
    PyObject *found = PyByteArray_FromStringAndSize(NULL, 0), *left = PyList_New(0);
    EACH(n, tensors) {
        View view;
        fetch_ahead(tensors, n);
        if (view_of(ITEMS(tensors)[n], &view))
            add_bytes(found, (int64_t[]){(int64_t)(uintptr_t)view.bytes, (int64_t)view.size}, 2 * sizeof(int64_t));
        else add_number(left, n);
    }
    return unless_failed(Py_BuildValue("NN", found, left));
}

static int add_token(PyObject *key, int64_t kind, int64_t number) {
    add_bytes(key, &(int64_t){(int64_t)((uint64_t)number << 3) | kind}, sizeof(int64_t));
    return !PyErr_Occurred();
}

/* Runs no Python. */
static int trace(PyObject *value, PyObject *key, PyObject *tensors, int depth) {
    if (is_tensor(value)) return !PyList_Append(tensors, value) && add_token(key, 0, 0);
    if (PyLong_CheckExact(value)) {
        int overflows;
        long long number = PyLong_AsLongLongAndOverflow(value, &overflows);
        return !overflows && number == (int32_t)number && add_token(key, 1, number);
    }
    if (PyUnicode_CheckExact(value) && PyUnicode_IS_ASCII(value)) {
        add_token(key, 2, PyUnicode_GET_LENGTH(value)), add_bytes(key, PyUnicode_DATA(value), (size_t)PyUnicode_GET_LENGTH(value));
        return !PyErr_Occurred();
    }
    if (value == Py_None) return add_token(key, 3, 0);
    int is_sound = depth < DEEPEST;
    if (PyList_CheckExact(value)) {
        is_sound = is_sound && add_token(key, 4, PyList_GET_SIZE(value));
        for (Py_ssize_t n = 0; is_sound && n < PyList_GET_SIZE(value); n++) is_sound = trace(ITEMS(value)[n], key, tensors, depth + 1);
        return is_sound;
    }
    is_sound = is_sound && PyDict_CheckExact(value) && add_token(key, 5, PyDict_GET_SIZE(value));
    PyObject *name, *item;
    for (Py_ssize_t at = 0; is_sound && PyDict_Next(value, &at, &name, &item);)
        is_sound = !is_tensor(name) && trace(name, key, tensors, depth + 1) && trace(item, key, tensors, depth + 1);
    return is_sound;
}

/* outline(tree) returns a key that says all about it but what its tensors are, and those in the order met. It returns
 * None unless the tree is of lists, dictionaries, integers, ASCII strings, None and dense tensors. */
static PyObject *outline(PyObject *module, PyObject *tree) {
    PyObject *key = PyByteArray_FromStringAndSize(NULL, 0), *tensors = PyList_New(0);
    int is_sound = key && tensors && trace(tree, key, tensors, 0);
    for (Py_ssize_t n = 0; is_sound && n < PyList_GET_SIZE(tensors); n++)
        fetch_ahead(tensors, n), is_sound = is_result(attribute(layout, ITEMS(tensors)[n]), strided);
    if (is_sound) return Py_BuildValue("NN", key, tensors);
    Py_XDECREF(key), Py_XDECREF(tensors);
    return unless_failed(Py_NewRef(Py_None));
}

static PyMethodDef methods[] = {
    {"set_up", set_up, METH_VARARGS, NULL}, {"hashes", hashes, METH_VARARGS, NULL},
    {"copy", copy, METH_VARARGS, NULL}, {"join", join, METH_VARARGS, NULL},
    {"pack", pack, METH_VARARGS, NULL}, {"suspects", suspects, METH_VARARGS, NULL},
    {"counts", counts, METH_VARARGS, NULL}, {"extents", extents, METH_VARARGS, NULL},
    {"outline", outline, METH_O, NULL}, {NULL, NULL, 0, NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_tensors", .m_size = -1, .m_methods = methods};

PyMODINIT_FUNC PyInit__tensors(void) {
    PyObject *module = PyModule_Create(&definition), *capsule = PyCapsule_New((void *)view_of, VIEW_NAME, NULL);
    if (module && PyModule_AddObjectRef(module, "view_of", capsule)) Py_CLEAR(module);
    Py_XDECREF(capsule);
    return module;
}
