/* Adds, scales and widens stretches of a gradient in one pass, without the interpreter lock.
 *
 * NumPy has no bfloat16, and needs several passes for each term. sums.py is the way in, and writes the same
 * bits in NumPy where this was not built. The loops are plain C over blocks small enough to stay in
 * registers; the compiler vectorizes them, on x86-64 once for any processor and once for AVX2.
 */
#ifndef __clang__
/* Otherwise GCC turns the load of a first term into a memcpy through the stack, which halves the speed. */
#pragma GCC optimize("no-tree-loop-distribute-patterns")
#endif
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>
#include <stdint.h>
#include <string.h>
#ifdef __x86_64__
#include "_task.h"
#include "_xxh3.h"
#endif

#define INLINE static inline __attribute__((always_inline))

/* A payload may begin at any byte of a frame. */
typedef float f32 __attribute__((aligned(1), may_alias));
typedef double f64 __attribute__((aligned(1), may_alias));
typedef uint32_t u32 __attribute__((aligned(1), may_alias));
typedef uint16_t u16 __attribute__((aligned(1), may_alias));

enum { LANES = 32, PREFETCH_BYTES = 1024, LINE = 64, HASHED_BYTES = 8 << 10 };
typedef enum { ADD_F32, ADD_F64, ADD_PAIRS, SCALE_F32, SCALE_F64, NARROW, WIDEN, STREAM_F32, KERNELS } Kernel;
static const Py_ssize_t IN_BYTES[KERNELS] = {4, 8, 4, 4, 8, 4, 2, 4}, OUT_BYTES[KERNELS] = {4, 8, 4, 4, 8, 2, 4, 4};

typedef struct {
    Kernel kernel;
    const Py_buffer *inputs;
    Py_ssize_t count, elements;
    void *out;
    double number; /* the divisor of a sum, or the factor of a scaling */
    Py_ssize_t first; /* the element at which a sum begins */
} Job;

INLINE float from_bits(uint32_t bits) {
    float value;
    memcpy(&value, &bits, sizeof value);
    return value;
}

/* Which NaN an operation yields depends on the processor and on the order of the operands. */
#define ONE_NAN(value) ((value) == (value) ? (value) : NAN)

/* The upper half of the result is the nearest bfloat16, with ties to even. */
INLINE uint32_t rounded(float value) {
    uint32_t bits;
    value = ONE_NAN(value);
    memcpy(&bits, &value, sizeof bits);
    return bits + 0x7FFF + (bits >> 16 & 1);
}

/* The processor's own prefetcher stops at the edge of each page. */
INLINE void prefetch(const void *block, size_t size) {
    for (size_t at = 0; at < size; at += LINE) __builtin_prefetch((void *)((uintptr_t)block + PREFETCH_BYTES + at));
}

#define ADD_BLOCK(name, Real, Stored)                                   \
    INLINE void name(Job job, Py_ssize_t at, int n) {                   \
        Real sum[LANES];                                                \
        const Stored *term = (const Stored *)job.inputs[0].buf + at;    \
        prefetch(term, sizeof sum);                                     \
        for (int i = 0; i < n; i++) sum[i] = term[i];                   \
        for (Py_ssize_t t = 1; t < job.count; t++) {                    \
            term = (const Stored *)job.inputs[t].buf + at;              \
            prefetch(term, sizeof sum);                                 \
            for (int i = 0; i < n; i++) sum[i] += term[i];              \
        }                                                               \
        if (job.number != 1)                                            \
            for (int i = 0; i < n; i++) sum[i] /= (Real)job.number;     \
        Stored *out = (Stored *)job.out + at;                           \
        prefetch(out, sizeof sum);                                      \
        for (int i = 0; i < n; i++) out[i] = ONE_NAN(sum[i]);           \
    }
ADD_BLOCK(add_f32, float, f32)
ADD_BLOCK(add_f64, double, f64)

INLINE void add_pairs(Job job, Py_ssize_t at, int n) {
    float low[LANES], high[LANES];
    const u32 *term = (const u32 *)job.inputs[0].buf + at;
    prefetch(term, sizeof low);
    for (int i = 0; i < n; i++) low[i] = from_bits(term[i] << 16), high[i] = from_bits(term[i] & 0xFFFF0000);
    for (Py_ssize_t t = 1; t < job.count; t++) {
        term = (const u32 *)job.inputs[t].buf + at;
        prefetch(term, sizeof low);
        for (int i = 0; i < n; i++) low[i] += from_bits(term[i] << 16), high[i] += from_bits(term[i] & 0xFFFF0000);
    }
    if (job.number != 1)
        for (int i = 0; i < n; i++) low[i] /= (float)job.number, high[i] /= (float)job.number;
    u32 *out = (u32 *)job.out + at;
    for (int i = 0; i < n; i++) out[i] = rounded(low[i]) >> 16 | (rounded(high[i]) & 0xFFFF0000);
}

#define IN_BLOCKS(block, from, to, ...)                                            \
    do {                                                                           \
        Py_ssize_t at = from;                                                      \
        for (; at + LANES <= (to); at += LANES) block(__VA_ARGS__, at, LANES);     \
        block(__VA_ARGS__, at, (int)((to) - at));                                  \
    } while (0)

/* Each lane keeps the bits of its largest size. As integers those rise with the size, and NaN's are highest. */
#define SCALE(name, Real, Bits, SIZE, Source, Target, STORED)                      \
    INLINE void name##_block(Job job, Bits *lanes, Py_ssize_t at, int n) {         \
        Real scaled[LANES];                                                        \
        const Source *source = (const Source *)job.inputs[0].buf + at;             \
        Target *out = (Target *)job.out + at;                                      \
        prefetch(source, sizeof scaled);                                           \
        for (int i = 0; i < n; i++) scaled[i] = source[i] * (Real)job.number;      \
        for (int i = 0; i < n; i++) {                                              \
            Bits bits;                                                             \
            memcpy(&bits, scaled + i, sizeof bits);                                \
            lanes[i] = Py_MAX(lanes[i], bits & SIZE);                              \
        }                                                                          \
        for (int i = 0; i < n; i++) out[i] = STORED(scaled[i]);                    \
    }                                                                              \
    INLINE Real name##_largest(const Bits *lanes) {                                \
        Bits top = 0;                                                              \
        Real largest;                                                              \
        for (int i = 0; i < LANES; i++) top = Py_MAX(top, lanes[i]);               \
        memcpy(&largest, &top, sizeof largest);                                    \
        return largest;                                                            \
    }                                                                              \
    INLINE double name(Job job) {                                                  \
        Bits lanes[LANES] = {0};                                                   \
        IN_BLOCKS(name##_block, 0, job.elements, job, lanes);                      \
        return name##_largest(lanes);                                              \
    }
#define AS_BFLOAT16(value) (uint16_t)(rounded(value) >> 16)
SCALE(scale_f32, float, int32_t, INT32_MAX, f32, f32, ONE_NAN)
SCALE(scale_f64, double, int64_t, INT64_MAX, f64, f64, ONE_NAN)
SCALE(narrow, float, int32_t, INT32_MAX, f32, u16, AS_BFLOAT16)

/* As scale_f32, but past the cache: an ordinary store first reads its line from memory. */
INLINE double stream_f32(Job job) {
#ifdef __x86_64__
    Py_ssize_t at = -(uintptr_t)job.out % LINE / sizeof(float);
    if ((uintptr_t)job.out % sizeof(float) || job.elements < at) return scale_f32(job);
    float *source = job.inputs[0].buf, *out = job.out, scaled[LANES];
    int32_t lanes[LANES] = {0};
    scale_f32_block(job, lanes, 0, (int)at);
    for (; at + LANES <= job.elements; at += LANES) {
        Py_buffer block = {.buf = source + at};
        scale_f32_block((Job){job.kernel, &block, 1, LANES, scaled, job.number}, lanes, 0, LANES);
        for (int i = 0; i < LANES; i += 4) _mm_stream_ps(out + at + i, _mm_loadu_ps(scaled + i));
    }
    _mm_sfence(); /* or another process could hear of these values before it sees them */
    scale_f32_block(job, lanes, at, (int)(job.elements - at));
    return scale_f32_largest(lanes);
#else
    return scale_f32(job);
#endif
}

INLINE void widen(const u16 *packed, u32 *out, Py_ssize_t elements) {
    for (Py_ssize_t i = 0; i < elements; i++) out[i] = (uint32_t)packed[i] << 16;
}

INLINE double work(Job job) {
    switch (job.kernel) {
    case ADD_F32: IN_BLOCKS(add_f32, job.first, job.elements, job); return 0;
    case ADD_F64: IN_BLOCKS(add_f64, job.first, job.elements, job); return 0;
    case ADD_PAIRS: IN_BLOCKS(add_pairs, job.first, job.elements, job); return 0;
    case SCALE_F32: return scale_f32(job);
    case SCALE_F64: return scale_f64(job);
    case STREAM_F32: return stream_f32(job);
    case NARROW: return narrow(job);
    default: widen(job.inputs[0].buf, job.out, job.elements); return 0;
    }
}

#ifdef __x86_64__
__attribute__((target("avx2"))) static double work_with_avx2(Job job) { return work(job); }
static double dispatch(Job job) { return __builtin_cpu_supports("avx2") ? work_with_avx2(job) : work(job); }

/* Each part of the sum is hashed while it is in the core's nearest cache. */
AVX2 static void add_and_hash(Task *task) {
    Py_buffer *out = task->views + task->count - 1;
    Py_ssize_t unit = OUT_BYTES[task->code], at = 0;
    Job job = {(Kernel)task->code, task->views, task->count - 1, 0, out->buf, task->number};
    __m256i sums[2];
    begin_hash(sums);
    for (; out->len - at >= HASHED_BYTES + STRIPE; at += HASHED_BYTES, job.first = job.elements) {
        job.elements += HASHED_BYTES / unit;
        work_with_avx2(job);
        add_blocks(sums, (char *)out->buf + at, HASHED_BYTES);
    }
    job.elements = out->len / unit;
    work_with_avx2(job);
    task->hash = end_hash(sums, (char *)out->buf + at, (size_t)(out->len - at), (size_t)out->len);
}

/* adding(kernel, (*terms, out), divisor) returns a task, whose result is the sum's hash: see _task.h. */
static PyObject *adding(PyObject *module, PyObject *arguments) {
    int kernel;
    double divisor;
    PyObject *arrays;
    if (!PyArg_ParseTuple(arguments, "iO!d", &kernel, &PyTuple_Type, &arrays, &divisor)) return NULL;
    Task *task = new_task(add_and_hash, arrays, 1, kernel, divisor);
    if (!task) return NULL;
    Py_ssize_t size = task->views->len;
    int sound = kernel >= 0 && kernel <= ADD_PAIRS && task->count > 1 && size >= LEAST_BYTES && size % OUT_BYTES[kernel] == 0;
    for (Py_ssize_t i = 1; i < task->count; i++) sound &= task->views[i].len == size;
    return capsule_if(sound, task);
}
#else
static double dispatch(Job job) { return work(job); }
#endif

static PyObject *check_and_work(int kernel, const Py_buffer *inputs, Py_ssize_t count, Py_buffer *out, double number) {
    int sound = kernel >= 0 && kernel < KERNELS && count > 0 && out->len % OUT_BYTES[kernel] == 0;
    Job job = {(Kernel)kernel, inputs, count, sound ? out->len / OUT_BYTES[kernel] : 0, out->buf, number};
    for (Py_ssize_t i = 0; sound && i < count; i++) sound = inputs[i].len == job.elements * IN_BYTES[kernel];
    if (!sound) return PyErr_Format(PyExc_ValueError, "the inputs and the output differ in length");
    double largest;
    Py_BEGIN_ALLOW_THREADS
    largest = dispatch(job);
    Py_END_ALLOW_THREADS
    return PyFloat_FromDouble(largest);
}

/* run(kernel, tuple of inputs, out, number) returns the size of a scaling's largest product, and otherwise 0. */
static PyObject *run(PyObject *module, PyObject *arguments) {
    int kernel;
    double number;
    Py_buffer out;
    PyObject *arrays, *result = NULL;
    if (!PyArg_ParseTuple(arguments, "iO!w*d", &kernel, &PyTuple_Type, &arrays, &out, &number)) return NULL;
    Py_ssize_t count = PyTuple_GET_SIZE(arrays), held = 0;
    Py_buffer *inputs = PyMem_New(Py_buffer, count);
    if (inputs) {
        while (held < count && !PyObject_GetBuffer(PyTuple_GET_ITEM(arrays, held), inputs + held, PyBUF_SIMPLE)) held++;
        if (held == count) result = check_and_work(kernel, inputs, count, &out, number);
    } else {
        PyErr_NoMemory();
    }
    while (held) PyBuffer_Release(inputs + --held);
    PyMem_Free(inputs);
    PyBuffer_Release(&out);
    return result;
}

/* In the order of NumPy's `sum`. A float32's square is exact in float64, so a fused multiply changes nothing. */
static double pairwise_squares(const f32 *values, Py_ssize_t count) {
    if (count > 128) {
        Py_ssize_t half = count / 16 * 8;
        double first = pairwise_squares(values, half);
        return first + pairwise_squares(values + half, count - half);
    }
    double lanes[8] = {0};
    Py_ssize_t at = 0;
    prefetch(values, 128 * sizeof *values);
    for (; at + 8 <= count; at += 8)
        for (int i = 0; i < 8; i++) lanes[i] += (double)values[at + i] * values[at + i];
    double sum = ((lanes[0] + lanes[1]) + (lanes[2] + lanes[3])) + ((lanes[4] + lanes[5]) + (lanes[6] + lanes[7]));
    for (; at < count; at++) sum += (double)values[at] * values[at];
    return sum;
}

/* squares(float32 values, chunk, float64 out) writes the sum of the squares of each chunk of so many values. */
static PyObject *squares(PyObject *module, PyObject *arguments) {
    Py_buffer values, out;
    Py_ssize_t chunk;
    if (!PyArg_ParseTuple(arguments, "y*nw*", &values, &chunk, &out)) return NULL;
    Py_ssize_t count = values.len / (Py_ssize_t)sizeof(f32), chunks = out.len / (Py_ssize_t)sizeof(f64);
    int sound = chunk > 0 && chunks == count / chunk + (count % chunk > 0);
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t n = 0; sound && n < chunks; n++)
        ((f64 *)out.buf)[n] = pairwise_squares((const f32 *)values.buf + n * chunk, Py_MIN(chunk, count - n * chunk));
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&values), PyBuffer_Release(&out);
    return sound ? Py_NewRef(Py_None) : PyErr_Format(PyExc_ValueError, "the output needs a place for each chunk");
}

static PyMethodDef methods[] = {
#ifdef __x86_64__
    {"adding", adding, METH_VARARGS, NULL},
#endif
    {"run", run, METH_VARARGS, NULL}, {"squares", squares, METH_VARARGS, NULL}, {NULL, NULL, 0, NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_sums", .m_methods = methods};

PyMODINIT_FUNC PyInit__sums(void) { return PyModuleDef_Init(&definition); }
