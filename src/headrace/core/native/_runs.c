/* Copies scattered runs of bytes into one, without reading the target into the cache first.
 *
 * memcpy does that only for copies far larger than a sample, and is half as fast otherwise. columns.py is the
 * way in, and does the same in NumPy where this was not built.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

typedef struct {
    const char *source;
    const int64_t *starts, *sizes;
    Py_ssize_t count;
} Runs;

static void copy_plainly(Runs runs, char *to) {
    for (Py_ssize_t i = 0; i < runs.count; to += runs.sizes[i++])
        memcpy(to, runs.source + runs.starts[i], (size_t)runs.sizes[i]);
}

#ifdef __x86_64__
#include <immintrin.h>

enum { LINE = 64, AHEAD_LINES = 64 };

/* Walks the runs a little ahead of the copy: the processor cannot guess where the next one starts. */
typedef struct {
    Py_ssize_t run;
    int64_t at;
} Scout;

static inline void advance(Scout *scout, Runs runs) {
    if (scout->run == runs.count) return;
    _mm_prefetch(runs.source + runs.starts[scout->run] + scout->at, _MM_HINT_T1);
    scout->at += LINE;
    if (scout->at >= runs.sizes[scout->run]) *scout = (Scout){scout->run + 1, 0};
}

__attribute__((target("avx2"))) static void copy_streaming(Runs runs, char *to) {
    Scout scout = {0, 0};
    for (int line = 0; line < AHEAD_LINES; line++) advance(&scout, runs);
    for (Py_ssize_t i = 0; i < runs.count; to += runs.sizes[i++]) {
        const char *from = runs.source + runs.starts[i];
        size_t size = (size_t)runs.sizes[i], at = -(uintptr_t)to % LINE;
        if (at > size) at = size;
        memcpy(to, from, at); /* only whole lines of the target can be streamed */
        for (; at + LINE <= size; at += LINE) {
            const __m256i *in = (const __m256i *)(from + at);
            advance(&scout, runs);
            _mm256_stream_si256((__m256i *)(to + at), _mm256_loadu_si256(in));
            _mm256_stream_si256((__m256i *)(to + at) + 1, _mm256_loadu_si256(in + 1));
        }
        memcpy(to + at, from + at, size - at);
        if (size % LINE || (uintptr_t)to % LINE) advance(&scout, runs);
    }
    _mm_sfence(); /* streaming stores are unordered: another process could see a later store before them */
}

static void copy(Runs runs, char *to) {
    if (__builtin_cpu_supports("avx2")) copy_streaming(runs, to);
    else copy_plainly(runs, to);
}
#else
#define copy copy_plainly
#endif

static int fit(Runs runs, int64_t source_size, int64_t room) {
    for (Py_ssize_t i = 0; i < runs.count; i++) {
        int64_t start = runs.starts[i], size = runs.sizes[i];
        if (start < 0 || size < 0 || size > source_size - start || size > room) return 0;
        room -= size;
    }
    return room == 0;
}

/* The interpreter stays locked: to get it back from a busy thread would cost a rank 5 ms for each chunk. */
static PyObject *gather(PyObject *module, PyObject *arguments) {
    Py_buffer source, starts, sizes, out;
    if (!PyArg_ParseTuple(arguments, "y*y*y*w*", &source, &starts, &sizes, &out)) return NULL;
    Runs runs = {source.buf, starts.buf, sizes.buf, starts.len / (Py_ssize_t)sizeof(int64_t)};
    int sound = starts.len == sizes.len && fit(runs, source.len, out.len);
    if (sound) copy(runs, out.buf);
    PyBuffer_Release(&source);
    PyBuffer_Release(&starts);
    PyBuffer_Release(&sizes);
    PyBuffer_Release(&out);
    if (!sound) return PyErr_Format(PyExc_ValueError, "the runs leave the source, or do not fill the target");
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {{"gather", gather, METH_VARARGS, NULL}, {NULL, NULL, 0, NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_runs", .m_methods = methods};

PyMODINIT_FUNC PyInit__runs(void) { return PyModuleDef_Init(&definition); }
