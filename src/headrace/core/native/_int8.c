/* Packs, adds and widens blocks of the 8-bit wire in one pass, without the interpreter lock.
 *
 * int8.py has the format, is the way in, and writes the same bits in NumPy where this was not built. Build
 * with -ffp-contract=off: a fused multiply-add would round differently on the machines that have one.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

#define INLINE static inline __attribute__((always_inline))
#define EACH_VALUE for (int i = 0; i < VALUES; i++)

typedef float f32 __attribute__((aligned(1), may_alias));

enum { VALUES = 128, CODINGS = 4, LOST_SHARE = 8, AHEAD_BYTES = 2048, LINE = 64 };
enum { LEAST_TOP = 47 << 23, INFINITE = 0x7F800000, ONE_NAN = 0x7FC00000 };
typedef enum { PACK, ADD, WIDEN, KERNELS } Kernel;
static const int MANTISSAS[CODINGS] = {6, 4, 3, 2};
static const float RANGES[CODINGS] = {127.f, 1984.f, 245760.f, 7516192768.f};
static const uint32_t STRIDE = 0x9E3779B1, MIXER = 0x85EBCA77;

typedef struct __attribute__((packed, may_alias)) {
    int8_t codes[VALUES];
    int32_t step;
} Block;

typedef struct {
    Kernel kernel;
    const Py_buffer *inputs;
    Py_ssize_t count, values;
    void *out;
    float number; /* the factor of a packing, or the divisor of a sum */
    uint32_t seed;
} Job;

INLINE float from_bits(int32_t bits) {
    float value;
    memcpy(&value, &bits, sizeof value);
    return value;
}

INLINE int32_t to_bits(float value) {
    int32_t bits;
    memcpy(&bits, &value, sizeof bits);
    return bits;
}

INLINE int32_t size_bits(float value) { return to_bits(value) & INT32_MAX; }

INLINE uint32_t mix(uint32_t word) { return (word ^ word >> 15) * MIXER; }

/* The compiler vectorizes this, but not a `?:` whose sides might raise a floating-point exception. */
INLINE int32_t choose(int condition, int32_t yes, int32_t no) { return (yes & -condition) | (no & ~-condition); }

/* The processor's own prefetcher stops at the edge of each page. */
INLINE void prefetch(const void *from, size_t size) {
    for (size_t at = 0; at < size; at += LINE) __builtin_prefetch((void *)((uintptr_t)from + AHEAD_BYTES + at));
}

INLINE int is_too_coarse(const float *x, float step) {
    int32_t given = 0, kept = 0, least = to_bits(step);
    EACH_VALUE given += size_bits(x[i]) > 0, kept += size_bits(x[i]) >= least;
    return (given - kept) * LOST_SHARE > given;
}

INLINE void encode(const float *x, int8_t *restrict codes, float inverse, int mantissa, uint32_t key) {
    int32_t wide[VALUES];
    EACH_VALUE {
        float steps = from_bits(size_bits(x[i])) * inverse;
        int32_t exact; /* the code, with 16 bits of fraction */
        if (mantissa == MANTISSAS[0]) {
            exact = (int32_t)(steps * 65536.f);
        } else {
            int32_t even = Py_MIN(to_bits(steps), (128 + mantissa) << 23);
            exact = (int32_t)(from_bits(even) * 65536.f) + ((to_bits(steps) - even) >> (7 - mantissa));
        }
        int32_t code = Py_MIN((exact + (int32_t)(mix(key + (uint32_t)i * STRIDE) >> 16)) >> 16, 127);
        wide[i] = to_bits(x[i]) < 0 ? -code : code;
    }
    EACH_VALUE codes[i] = (int8_t)wide[i];
}

/* Returns the bits of the largest size. */
INLINE int32_t round_block(const float *x, Block *out, uint32_t seed) {
    int32_t top = 0;
    uint32_t key = seed * STRIDE;
    EACH_VALUE top = Py_MAX(top, size_bits(x[i])), key += (uint32_t)size_bits(x[i]);
    if (top == 0 || top >= INFINITE) {
        *out = (Block){.step = top ? ONE_NAN : 0};
        return top;
    }
    float largest = from_bits(Py_MAX(top, LEAST_TOP));
    int coding = 0;
    while (coding < CODINGS - 1 && is_too_coarse(x, largest / RANGES[coding])) coding++;
    out->step = (to_bits(largest / RANGES[coding]) & -CODINGS) | coding;
    float inverse = 1.f / from_bits(out->step);
    if (coding) encode(x, out->codes, inverse, MANTISSAS[coding], mix(mix(key)));
    else encode(x, out->codes, inverse, MANTISSAS[0], mix(mix(key)));
    return top;
}

INLINE void decode(const Block *block, f32 *restrict out, int adding) {
    float step = from_bits(block->step);
    int mantissa = MANTISSAS[block->step & (CODINGS - 1)];
    prefetch(block, sizeof *block);
    if (mantissa == MANTISSAS[0]) {
        EACH_VALUE out[i] = adding ? out[i] + block->codes[i] * step : block->codes[i] * step;
        return;
    }
    EACH_VALUE {
        int32_t code = block->codes[i], size = abs(code);
        int32_t spaced = ((size << (23 - mantissa)) + ((126 + mantissa) << 23)) | (code & INT32_MIN);
        float value = from_bits(choose(size < 2 << mantissa, to_bits((float)code), spaced)) * step;
        out[i] = adding ? out[i] + value : value;
    }
}

INLINE float pack(Job job) {
    int32_t top = 0;
    for (Py_ssize_t b = 0; b * VALUES < job.values; b++) {
        float x[VALUES];
        const f32 *source = (const f32 *)job.inputs[0].buf + b * VALUES;
        Py_ssize_t left = job.values - b * VALUES;
        prefetch(source, sizeof x);
        if (left >= VALUES) EACH_VALUE x[i] = source[i] * job.number;
        else EACH_VALUE x[i] = i < left ? source[i] * job.number : 0;
        int32_t own = round_block(x, (Block *)job.out + b, job.seed + (uint32_t)b);
        top = Py_MAX(top, own);
    }
    return from_bits(top);
}

INLINE void add(Job job) {
    for (Py_ssize_t b = 0; b * VALUES < job.values; b++) {
        float total[VALUES];
        decode((const Block *)job.inputs[0].buf + b, total, 0);
        for (Py_ssize_t t = 1; t < job.count; t++) decode((const Block *)job.inputs[t].buf + b, total, 1);
        if (job.number != 1) EACH_VALUE total[i] /= job.number;
        round_block(total, (Block *)job.out + b, job.seed + (uint32_t)b);
    }
}

INLINE void widen(Job job) {
    for (Py_ssize_t b = 0; b * VALUES < job.values; b++)
        decode((const Block *)job.inputs[0].buf + b, (f32 *)job.out + b * VALUES, 0);
}

INLINE float work(Job job) {
    switch (job.kernel) {
    case PACK: return pack(job);
    case ADD: add(job); return 0;
    default: widen(job); return 0;
    }
}

#ifdef __x86_64__
__attribute__((target("avx2"))) static float work_with_avx2(Job job) { return work(job); }
__attribute__((target("avx512bw"))) static float work_with_avx512(Job job) { return work(job); }
static float dispatch(Job job) {
    if (__builtin_cpu_supports("avx512bw")) return work_with_avx512(job);
    return __builtin_cpu_supports("avx2") ? work_with_avx2(job) : work(job);
}
#else
static float dispatch(Job job) { return work(job); }
#endif

static PyObject *check_and_work(Job job, Py_ssize_t out_bytes) {
    int sound = job.kernel < KERNELS && job.count > 0;
    if (sound) {
        Py_ssize_t packed = job.kernel == WIDEN ? job.inputs[0].len : out_bytes;
        Py_ssize_t blocks = packed / (Py_ssize_t)sizeof(Block);
        job.values = job.kernel == PACK ? job.inputs[0].len / 4 : blocks * VALUES;
        sound = packed % sizeof(Block) == 0 && (job.values + VALUES - 1) / VALUES == blocks;
        if (job.kernel == WIDEN) sound = sound && out_bytes == 4 * job.values;
        for (Py_ssize_t t = 0; job.kernel == ADD && t < job.count; t++) sound = sound && job.inputs[t].len == packed;
    }
    if (!sound) return PyErr_Format(PyExc_ValueError, "the inputs and the output differ in length");
    float largest;
    Py_BEGIN_ALLOW_THREADS
    largest = dispatch(job);
    Py_END_ALLOW_THREADS
    return PyFloat_FromDouble(largest);
}

/* run(kernel, tuple of inputs, out, number, seed) returns the largest size that was packed, and otherwise 0. */
static PyObject *run(PyObject *module, PyObject *arguments) {
    unsigned kernel, seed;
    float number;
    Py_buffer out;
    PyObject *arrays, *result = NULL;
    if (!PyArg_ParseTuple(arguments, "IO!w*fI", &kernel, &PyTuple_Type, &arrays, &out, &number, &seed)) return NULL;
    Py_ssize_t count = PyTuple_GET_SIZE(arrays), held = 0;
    Py_buffer *inputs = PyMem_New(Py_buffer, count);
    if (inputs) {
        while (held < count && !PyObject_GetBuffer(PyTuple_GET_ITEM(arrays, held), inputs + held, PyBUF_SIMPLE)) held++;
        if (held == count) result = check_and_work((Job){kernel, inputs, count, 0, out.buf, number, seed}, out.len);
    } else {
        PyErr_NoMemory();
    }
    while (held) PyBuffer_Release(inputs + --held);
    PyMem_Free(inputs);
    PyBuffer_Release(&out);
    return result;
}

static PyMethodDef methods[] = {{"run", run, METH_VARARGS, NULL}, {NULL, NULL, 0, NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_int8", .m_methods = methods};

PyMODINIT_FUNC PyInit__int8(void) { return PyModuleDef_Init(&definition); }
