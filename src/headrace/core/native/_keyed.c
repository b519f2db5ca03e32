/* The sums of a matrix's rows of 32-bit words, each word times its column's key, modulo 2^64.
 *
 * trainer/team/digest.py is the way in, and uses NumPy where this was not built.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#ifdef __x86_64__
#include <immintrin.h>
#else
#error "elsewhere NumPy does the work"
#endif

enum { LINE_WORDS = 16, AHEAD_BYTES = 2048 };

/* AVX2 multiplies only unsigned halves. So each word is raised by 2^31, and `raised` takes that off again. */
__attribute__((target("avx2"))) static uint64_t row_sum(const uint32_t *words, const uint64_t *keys, size_t count,
                                                        uint64_t raised, uint32_t *copy) {
    __m256i low = _mm256_setzero_si256(), high = low, sign = _mm256_set1_epi64x(1LL << 31);
    size_t at = 0;
    while (at + LINE_WORDS <= count) {
        __builtin_prefetch((void *)((uintptr_t)(words + at) + AHEAD_BYTES));
        for (int n = 0; n < LINE_WORDS / 4; n++, at += 4) {
            /* Volatile, so that each word is read once, and what is summed is what is copied. */
            __m128i four = *(const volatile __m128i_u *)(words + at);
            if (copy) _mm_storeu_si128((__m128i *)(copy + at), four);
            __m256i word = _mm256_cvtepu32_epi64(four) ^ sign;
            __m256i key = _mm256_loadu_si256((const __m256i *)(keys + at));
            low = _mm256_add_epi64(low, _mm256_mul_epu32(word, key));
            high = _mm256_add_epi64(high, _mm256_mul_epu32(word, _mm256_srli_epi64(key, 32)));
        }
    }
    uint64_t lanes[4];
    _mm256_storeu_si256((__m256i *)lanes, _mm256_add_epi64(low, _mm256_slli_epi64(high, 32)));
    uint64_t sum = lanes[0] + lanes[1] + lanes[2] + lanes[3] - raised;
    for (; at < count; at++) {
        uint32_t word = *(const volatile uint32_t *)(words + at);
        if (copy) copy[at] = word;
        sum += (word ^ 1U << 31) * keys[at];
    }
    return sum;
}

/* row_sums(words, keys, sums[, copy]) fills `sums`, and `copy` with the words. Call it only if usable() is true. */
static PyObject *row_sums(PyObject *module, PyObject *arguments) {
    Py_buffer words, keys, sums, copy = {0};
    if (!PyArg_ParseTuple(arguments, "y*y*w*|w*", &words, &keys, &sums, &copy)) return NULL;
    size_t columns = (size_t)keys.len / 8, rows = (size_t)sums.len / 8;
    int fits = columns && words.len % (4 * columns) == 0 && words.len / (4 * columns) == rows;
    fits = fits && (!copy.obj || copy.len == words.len);
    if (fits) {
        Py_BEGIN_ALLOW_THREADS
        uint64_t raised = 0;
        for (size_t at = 0; at < columns; at++) raised += ((const uint64_t *)keys.buf)[at] << 31;
        for (size_t row = 0; row < rows; row++)
            ((uint64_t *)sums.buf)[row] = row_sum((const uint32_t *)words.buf + row * columns, keys.buf, columns, raised,
                                                  copy.obj ? (uint32_t *)copy.buf + row * columns : NULL);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&words), PyBuffer_Release(&keys), PyBuffer_Release(&sums), PyBuffer_Release(&copy);
    if (!fits) return PyErr_Format(PyExc_ValueError, "the words are not a row of the keys' length for each sum");
    Py_RETURN_NONE;
}

static PyObject *usable(PyObject *module, PyObject *unused) { return PyBool_FromLong(__builtin_cpu_supports("avx2")); }

static PyMethodDef methods[] = {
    {"row_sums", row_sums, METH_VARARGS, NULL}, {"usable", usable, METH_NOARGS, NULL}, {NULL, NULL, 0, NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_keyed", .m_methods = methods};

PyMODINIT_FUNC PyInit__keyed(void) { return PyModuleDef_Init(&definition); }
